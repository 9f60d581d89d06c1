//! The listener of a node.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future, stream};
use http_body_util::BodyExt;
use tallyhouse_ledger::Genesis;
use tallyhouse_primitives::{Identity, NodeId, SigningKey, codec};
use tokio::{
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tonic::{
    Status, Streaming,
    body::Body,
    codegen::http,
    server::Grpc,
    transport::{
        Server,
        server::{TcpConnectInfo, TlsConnectInfo},
    },
};

use super::{
    BODY_BYTES_KEY, BytesCodec, CONNECT_TIMEOUT, CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES,
    STREAM_WINDOW_BYTES, tls,
};
use crate::{Router, RpcError, budget::Reservation, router::AdmittedRequest};

const MAX_CONCURRENT_HANDSHAKES: usize = 512;
const MAX_STREAMS_PER_CONNECTION: u32 = 2_048;
/// The time in which a request's body must arrive, since it holds a concurrency permit.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// The interval and the timeout of the pings that find connections of vanished callers.
const PING_INTERVAL: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Answers calls on `listener` as the node `key`, until the future is dropped.
pub async fn serve_router(
    listener: TcpListener,
    genesis: Arc<Genesis>,
    key: SigningKey,
    router: Router,
) -> Result<(), RpcError> {
    let acceptor = TlsAcceptor::from(Arc::new(tls::build_server_config(&key)));
    let connections = stream::unfold(listener, async |listener| {
        Some((accept_connection(&listener).await, listener))
    });
    let incoming = connections
        .map(move |stream| timeout(CONNECT_TIMEOUT, acceptor.accept(stream)))
        .buffer_unordered(MAX_CONCURRENT_HANDSHAKES)
        .filter_map(|handshake| future::ready(handshake.ok().filter(io::Result::is_ok)));
    let nodes = genesis.list_nodes().map(|(id, node)| (node.identity, id));
    let nodes: Arc<std::collections::HashMap<Identity, NodeId>> = Arc::new(nodes.collect());
    let service = tower::service_fn(move |request: http::Request<Body>| {
        let peer = find_identity(&request).and_then(|identity| nodes.get(&identity).copied());
        let body_bytes = parse_body_bytes(&request).unwrap_or(0);
        let admission = router.admit_request(peer, request.uri().path(), body_bytes);
        async move { Ok::<_, Infallible>(answer_request(admission, body_bytes, request).await) }
    });
    Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        // Hedged requests are cancelled in bursts, which the default of 20 treats as an attack.
        .http2_max_pending_accept_reset_streams(Some(MAX_STREAMS_PER_CONNECTION as usize))
        .http2_keepalive_interval(Some(PING_INTERVAL))
        .http2_keepalive_timeout(Some(PING_INTERVAL))
        .serve_with_incoming(service, incoming)
        .await
        .map_err(RpcError::internal)
}

async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        let connection = listener.accept().await;
        match connection.and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream)) {
            Ok(stream) => return stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

fn find_identity(request: &http::Request<Body>) -> Option<Identity> {
    let connection = request.extensions().get::<TlsConnectInfo<TcpConnectInfo>>();
    tls::parse_identity(connection?.peer_certs()?.first()?)
}

fn parse_body_bytes(request: &http::Request<Body>) -> Option<usize> {
    request
        .headers()
        .get(BODY_BYTES_KEY)?
        .to_str()
        .ok()?
        .parse()
        .ok()
}

/// Part of a response. HTTP/2 buffers it for as long as the caller does not read.
struct ReservedBytes {
    bytes: Bytes,
    _reservation: Arc<OnceLock<Reservation>>,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

async fn answer_request(
    admission: Result<AdmittedRequest, RpcError>,
    body_bytes: usize,
    request: http::Request<Body>,
) -> http::Response<Body> {
    let reservation = Arc::new(OnceLock::new());
    let mut state = Some((admission, reservation.clone()));
    // A client-streaming service is called before the body is read, unlike a unary one.
    let service = tower::service_fn(move |request: tonic::Request<Streaming<Bytes>>| {
        let (admission, reservation) = state.take().expect("tonic calls the service once");
        async move {
            let result = read_and_handle(admission, request.into_inner()).await;
            let encode_error = |error| codec::encode(&Err::<(), _>(error)).into();
            let body = result.map_or_else(encode_error, |(body, reserved)| {
                reservation.get_or_init(|| reserved);
                body
            });
            Ok::<_, Status>(tonic::Response::new(body))
        }
    });
    let mut server = Grpc::new(BytesCodec).max_decoding_message_size(body_bytes);
    let attach_reservation = move |bytes| {
        let _reservation = reservation.clone();
        Bytes::from_owner(ReservedBytes {
            bytes,
            _reservation,
        })
    };
    let response = server.client_streaming(service, request).await;
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&attach_reservation))))
}

async fn read_and_handle(
    admission: Result<AdmittedRequest, RpcError>,
    mut messages: Streaming<Bytes>,
) -> Result<(Bytes, Reservation), RpcError> {
    let request = admission?;
    let body = timeout(BODY_TIMEOUT, messages.message())
        .await
        .map_err(|_| RpcError::unavailable(format!("no request body within {BODY_TIMEOUT:?}")))?
        .map_err(|status| RpcError::invalid(status.message()))?
        .ok_or_else(|| RpcError::invalid("the request has no body"))?;
    // The stream's buffer shares the body's allocation, and HTTP/2 would buffer further data for it.
    drop(messages);
    request.run_handler(body).await
}
