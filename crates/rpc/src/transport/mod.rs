//! gRPC over TLS 1.3, with opaque message bodies.

mod client;
mod connection;
mod server;
mod tls;

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};

pub(crate) use client::TlsTransport;
pub use server::serve_router;

/// The metadata that declares the length of a request's body, so that a node can refuse it unread.
const BODY_BYTES_KEY: &str = "tallyhouse-body-bytes";
/// Covers the bandwidth-delay product of 1 Gbit/s at a round trip of 64 ms.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
/// A small message waits behind at most one frame of a bulk message.
const MAX_FRAME_BYTES: u32 = 256 << 10;
/// Covers the TCP and the TLS handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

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
