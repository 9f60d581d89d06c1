//! The plans that a client is requesting. An equal plan waits, and then finds their proofs in the caches.

use std::collections::HashMap;

use parking_lot::Mutex;
use tallyhouse_primitives::Digest;
use tokio::sync::watch;

/// The height of a header, and the id of a plan.
type RequestKey = (u64, Digest);

/// Each channel closes when its request ends.
#[derive(Default)]
pub(crate) struct PendingRequests(Mutex<HashMap<RequestKey, watch::Receiver<()>>>);

/// A request that equal ones wait for, until this is dropped.
pub(crate) struct RequestGuard<'a> {
    requests: &'a PendingRequests,
    key: RequestKey,
    _sender: watch::Sender<()>,
}

impl PendingRequests {
    /// Waits until the request in progress for `key` has ended. Without one, registers the caller's.
    /// Unlike with a lock, all waiters go on at once, so a failure is not repeated in sequence.
    pub async fn wait_or_register(&self, key: RequestKey) -> Option<RequestGuard<'_>> {
        let (_sender, own) = watch::channel(());
        let mut receiver = self.0.lock().entry(key).or_insert(own.clone()).clone();
        if receiver.same_channel(&own) {
            return Some(RequestGuard {
                requests: self,
                key,
                _sender,
            });
        }
        _ = receiver.changed().await;
        None
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.requests.0.lock().remove(&self.key);
    }
}
