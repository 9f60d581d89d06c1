//! The definition of a call, and the table of a node's handlers.

use std::{collections::HashMap, panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::RwLock;
use serde::{Serialize, de::DeserializeOwned};
use tallyhouse_primitives::{NodeId, codec};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::RpcError;

/// The request type of a call.
pub trait Rpc: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The unique gRPC path, as in `/tallyhouse.v1.Chain/GetHeader`.
    const METHOD: &'static str;
    const MAX_REQUEST_BYTES: usize = 64 << 10;
    const MAX_RESPONSE_BYTES: usize = 1 << 20;
    /// The limit on requests in progress at one node. Nodes and users are counted separately, so
    /// that users cannot starve nodes. Further requests fail as overloaded before they are read.
    const MAX_CONCURRENT_REQUESTS: usize = 1_024;
    /// Whether a caller without a node key is denied before its request is read.
    const REQUIRES_NODE_KEY: bool = false;

    type Response: Serialize + DeserializeOwned + Send + 'static;
}

type Handler = Box<dyn Fn(Option<NodeId>, Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

struct Route {
    handler: Handler,
    max_request_bytes: usize,
    requires_node_key: bool,
    node_permits: Arc<Semaphore>,
    user_permits: Arc<Semaphore>,
}

/// A node's handlers. Clones share them, and handlers can be added while it is being served.
#[derive(Clone, Default)]
pub struct Router {
    routes: Arc<RwLock<HashMap<&'static str, Arc<Route>>>>,
}

/// A request that is within its concurrency limit, and whose body has not been read.
pub(crate) struct AdmittedRequest {
    route: Arc<Route>,
    peer: Option<NodeId>,
    _permit: OwnedSemaphorePermit,
}

impl Router {
    /// Answers `R` with `handler`. Its first argument is the authenticated calling node, or `None`
    /// for a user. Its future is dropped when the caller times out or disconnects, so work that
    /// must complete belongs in a spawned task. A panic becomes an internal error.
    ///
    /// # Panics
    ///
    /// If `R::METHOD` is already registered.
    pub fn register<R: Rpc, F>(
        &self,
        handler: impl Fn(Option<NodeId>, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response, RpcError>> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let encoded_handler = move |peer, body: Bytes| {
            let handler = handler.clone();
            let handle_request = async move {
                let request = codec::decode::<R>(&body).map_err(RpcError::invalid)?;
                drop(body);
                handler(peer, request).await
            };
            let encode_result = |outcome: Result<Result<R::Response, RpcError>, _>| {
                let result = outcome
                    .unwrap_or_else(|_| Err(RpcError::internal(format!("{} panicked", R::METHOD))));
                Bytes::from(codec::encode(&result))
            };
            let outcome = AssertUnwindSafe(handle_request).catch_unwind();
            outcome.map(encode_result).boxed()
        };
        let route = Route {
            handler: Box::new(encoded_handler),
            max_request_bytes: R::MAX_REQUEST_BYTES,
            requires_node_key: R::REQUIRES_NODE_KEY,
            node_permits: Arc::new(Semaphore::new(R::MAX_CONCURRENT_REQUESTS)),
            user_permits: Arc::new(Semaphore::new(R::MAX_CONCURRENT_REQUESTS)),
        };
        let previous = self.routes.write().insert(R::METHOD, Arc::new(route));
        assert!(previous.is_none(), "{} is registered twice", R::METHOD);
    }

    /// As [`Self::register`], and passes a clone of `service` as the first argument, so that
    /// `handler` can be an `async fn(self: Arc<Self>, peer, request)`.
    pub fn register_method<S: Clone + Send + Sync + 'static, R: Rpc, F>(
        &self,
        service: &S,
        handler: impl Fn(S, Option<NodeId>, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response, RpcError>> + Send + 'static,
    {
        let service = service.clone();
        self.register(move |peer, request| handler(service.clone(), peer, request));
    }

    /// Removes every handler, which releases the services that they hold.
    pub fn remove_handlers(&self) {
        self.routes.write().clear();
    }

    /// Handles an encoded request without a socket. An in-process [`Transport`](crate::Transport)
    /// returns this result.
    pub async fn dispatch_request(
        &self,
        peer: Option<NodeId>,
        method: &str,
        body: Bytes,
    ) -> Result<Bytes, RpcError> {
        Ok(self.admit_request(peer, method)?.run_handler(body).await)
    }

    pub(crate) fn admit_request(
        &self,
        peer: Option<NodeId>,
        method: &str,
    ) -> Result<AdmittedRequest, RpcError> {
        let route = self.routes.read().get(method).cloned().ok_or_else(|| {
            RpcError::unavailable(format!(
                "the node has no handler for {method}; it may be catching up with the chain"
            ))
        })?;
        let permits = match peer {
            Some(_) => &route.node_permits,
            None if route.requires_node_key => {
                return Err(RpcError::denied(format!("{method} requires a node key")));
            }
            None => &route.user_permits,
        };
        let permit = permits.clone().try_acquire_owned().map_err(|_| {
            RpcError::overloaded(format!(
                "the node has too many {method} requests in progress"
            ))
        })?;
        Ok(AdmittedRequest {
            route,
            peer,
            _permit: permit,
        })
    }
}

impl AdmittedRequest {
    pub(crate) fn max_request_bytes(&self) -> usize {
        self.route.max_request_bytes
    }

    /// Returns the encoding of a `Result<Response, RpcError>`.
    pub(crate) async fn run_handler(self, body: Bytes) -> Bytes {
        (self.route.handler)(self.peer, body).await
    }
}
