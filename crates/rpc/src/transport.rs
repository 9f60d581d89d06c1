//! gRPC over TLS 1.3, with opaque message bodies.

mod client;
mod connection;
mod dialer;
mod server;
mod tls;

use std::{io, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use http_body_util::BodyExt;
use tokio::net::TcpStream;
use tonic::{
    Status,
    body::Body,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};

use crate::BodyObserver;

pub(crate) use client::TlsTransport;
pub use server::serve_router;

/// The metadata that declares the length of a request's body, so that a node can refuse it unread.
const BODY_BYTES_KEY: &str = "tallyhouse-body-bytes";
/// Covers the bandwidth-delay product of 1 Gbit/s at a round trip of 64 ms.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
/// The unit in which a body's progress is observed, and in which messages share a connection.
const MAX_FRAME_BYTES: u32 = 16 << 10;
/// `TC_PRIO_BULK` of Linux, which is below the default.
#[cfg(target_os = "linux")]
const BULK_PRIORITY: u32 = 2;
/// The round trip between two hosts up to which they can connect.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(3);
/// Applies to the TCP handshake, and again to the TLS handshake.
const CONNECT_TIMEOUT: Duration = MAX_ROUND_TRIP;

fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    // Pings and probes wait behind the kernel's unsent bytes, which can otherwise be megabytes.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream)
        .set_tcp_notsent_lowat(8 * MAX_FRAME_BYTES)
        .unwrap_or_else(|error| tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT"));
    // Other algorithms repeat the slow start after each idle period, which adds two round trips to a
    // reply of 50 KB.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream)
        .set_tcp_congestion(b"bbr")
        .unwrap_or_else(|error| tracing::debug!(%error, "cannot set TCP_CONGESTION"));
    // Validators' votes have their own sockets, which a priority queue of the interface then serves first.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream)
        .set_priority(BULK_PRIORITY)
        .unwrap_or_else(|error| tracing::debug!(%error, "cannot set SO_PRIORITY"));
    stream.set_nodelay(true)
}

fn observe_body(body: Body, mut observer: BodyObserver) -> Body {
    Body::new(body.map_frame(move |frame| {
        if let Some(data) = frame.data_ref() {
            observer.record_frame(data.len());
        }
        frame
    }))
}

/// Passes message bodies through unchanged.
struct BytesCodec;

impl Codec for BytesCodec {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, item: Bytes, destination: &mut EncodeBuf<'_>) -> Result<(), Status> {
        destination.put_slice(&item);
        Ok(())
    }
}

impl Decoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, source: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(source.copy_to_bytes(source.remaining())))
    }
}
