//! A cache of proofs that merges concurrent requests, and cancels work that nobody waits for.

use std::{collections::HashMap, sync::Arc, time::Duration};

use moka::sync::Cache;
use parking_lot::Mutex;
use tallyhouse_primitives::Digest;
use tallyhouse_rpc::RpcError;
use tokio::sync::watch;

/// A tail piece is useful for about a second, so idle entries expire long before a cache is full.
const IDLE_TIMEOUT: Duration = Duration::from_secs(900);

type ResultSender<T> = watch::Sender<Option<Result<Arc<T>, RpcError>>>;
type PendingResults<T> = Arc<Mutex<HashMap<Digest, ResultSender<T>>>>;

/// A cache of bounded size that runs one computation for concurrent requests of one key.
pub(crate) struct ProofCache<T> {
    values: Cache<Digest, (Arc<T>, u32)>,
    pending: PendingResults<T>,
}

/// The callers that wait for one computation.
pub(crate) struct Waiters<T> {
    key: Digest,
    sender: ResultSender<T>,
    pending: PendingResults<T>,
}

impl<T: Send + Sync + 'static> ProofCache<T> {
    pub fn new(capacity_bytes: u64) -> Self {
        let builder = Cache::builder()
            .max_capacity(capacity_bytes)
            .time_to_idle(IDLE_TIMEOUT);
        Self {
            values: builder.weigher(|_, (_, byte_count)| *byte_count).build(),
            pending: PendingResults::default(),
        }
    }

    pub fn get_value(&self, key: &Digest) -> Option<Arc<T>> {
        self.values.get(key).map(|(value, _)| value)
    }

    /// Returns whether the value of `key` is stored or being computed.
    pub fn has_key(&self, key: &Digest) -> bool {
        self.values.contains_key(key) || self.pending.lock().contains_key(key)
    }

    /// Returns the value of `key`. The future of `compute` returns a missing value with its size in
    /// bytes. It outlives its callers, so that a retry finds its result, except for the steps that
    /// it passes to [`Waiters::run_cancellable`].
    pub async fn get_or_compute<F>(
        &self,
        key: Digest,
        compute: impl FnOnce(Arc<Waiters<T>>) -> F,
    ) -> Result<Arc<T>, RpcError>
    where
        F: Future<Output = Result<(T, usize), RpcError>> + Send + 'static,
    {
        let (mut receiver, new_sender) = {
            let mut pending = self.pending.lock();
            if let Some(value) = self.get_value(&key) {
                return Ok(value);
            }
            let is_new = !pending.contains_key(&key);
            let sender = pending.entry(key).or_default();
            (sender.subscribe(), is_new.then(|| sender.clone()))
        };
        if let Some(sender) = new_sender {
            let (values, pending) = (self.values.clone(), self.pending.clone());
            let waiters = Arc::new(Waiters {
                key,
                sender,
                pending,
            });
            let computation = compute(waiters.clone());
            tokio::spawn(async move {
                let result = computation.await.map(|(value, byte_count)| {
                    let value = Arc::new(value);
                    let weight = byte_count.try_into().unwrap_or(u32::MAX);
                    values.insert(key, (value.clone(), weight));
                    value
                });
                waiters.unregister(&mut waiters.pending.lock());
                waiters.sender.send_replace(Some(result));
            });
        }
        let result = receiver.wait_for(Option::is_some).await;
        let result = result.ok().and_then(|result| result.clone());
        result.unwrap_or_else(|| Err(RpcError::internal("the computation of a proof panicked")))
    }
}

impl<T> Waiters<T> {
    /// Runs `step`, and drops it with an error once no caller waits. The computation must return
    /// that error. A later request for the key starts a new computation.
    pub async fn run_cancellable<R>(
        &self,
        step: impl Future<Output = Result<R, RpcError>>,
    ) -> Result<R, RpcError> {
        let wait_until_abandoned = async {
            loop {
                self.sender.closed().await;
                // Callers subscribe under this lock.
                let mut pending = self.pending.lock();
                if self.sender.is_closed() {
                    return self.unregister(&mut pending);
                }
            }
        };
        tokio::select! {
            biased;
            () = wait_until_abandoned => Err(RpcError::unavailable("all callers have cancelled")),
            result = step => result,
        }
    }

    fn unregister(&self, pending: &mut HashMap<Digest, ResultSender<T>>) {
        if (pending.get(&self.key)).is_some_and(|sender| sender.same_channel(&self.sender)) {
            pending.remove(&self.key);
        }
    }
}

impl<T> Drop for Waiters<T> {
    fn drop(&mut self) {
        self.unregister(&mut self.pending.lock());
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::pending};
    use tokio::sync::oneshot;

    use super::*;

    const KEY: Digest = Digest([1; 32]);

    #[tokio::test]
    async fn a_computation_outlives_its_first_caller() {
        let cache = ProofCache::new(100);
        let (sender, receiver) = oneshot::channel();
        let first = cache.get_or_compute(KEY, async |_| Ok((receiver.await.unwrap(), 1)));
        assert!(first.now_or_never().is_none());
        sender.send(1).unwrap();
        let second = cache.get_or_compute(KEY, async |_| Ok((2, 1)));
        assert_eq!(second.await, Ok(Arc::new(1)));
    }

    #[tokio::test]
    async fn a_cancellable_step_ends_with_its_last_caller() {
        let cache = ProofCache::new(100);
        let (sender, receiver) = oneshot::channel();
        let first = cache.get_or_compute(KEY, async |waiters| {
            let result = waiters.run_cancellable(pending()).await;
            sender.send(()).unwrap();
            result
        });
        assert!(first.now_or_never().is_none());
        receiver.await.unwrap();
        let second = cache.get_or_compute(KEY, async |_| Ok((2, 1)));
        assert_eq!(second.await, Ok(Arc::new(2)));
    }

    #[tokio::test]
    async fn a_panic_fails_its_callers_only() {
        let cache = ProofCache::new(100);
        let first = cache.get_or_compute(KEY, async |_| panic!("expected by the test"));
        assert!(first.await.is_err());
        let second = cache.get_or_compute(KEY, async |_| Ok((2, 1)));
        assert_eq!(second.await, Ok(Arc::new(2)));
    }
}
