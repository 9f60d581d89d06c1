//! The memory for the bodies of requests and responses at a node.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::RpcError;

/// A message of up to this size is not counted, so that large messages cannot block small ones.
const UNCOUNTED_BYTES: usize = 4 << 10;

/// The share of one method within the budget of its callers, who are either nodes or users.
pub(crate) struct MessageBudget {
    method: &'static str,
    method_kib: Arc<Semaphore>,
    max_method_kib: u32,
    callers_kib: Arc<Semaphore>,
}

/// Releases its memory when it is dropped.
#[derive(Default)]
pub(crate) struct Reservation {
    _permits: Option<[OwnedSemaphorePermit; 2]>,
}

fn convert_to_kib(byte_count: u64) -> u32 {
    byte_count.div_ceil(1 << 10).try_into().unwrap_or(u32::MAX)
}

/// Returns the semaphore that all methods share for one class of callers: a third of the memory.
pub(crate) fn create_callers_semaphore(memory_budget_bytes: u64) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(
        convert_to_kib(memory_budget_bytes / 3) as usize
    ))
}

impl MessageBudget {
    /// One method may use a quarter of the memory.
    pub fn new(
        method: &'static str,
        memory_budget_bytes: u64,
        callers_kib: Arc<Semaphore>,
    ) -> Self {
        let max_method_kib = convert_to_kib(memory_budget_bytes / 4);
        Self {
            method,
            method_kib: Arc::new(Semaphore::new(max_method_kib as usize)),
            max_method_kib,
            callers_kib,
        }
    }

    /// A message that exceeds the method's whole share is admitted only while it is alone.
    pub fn reserve_bytes(&self, byte_count: usize) -> Result<Reservation, RpcError> {
        if byte_count <= UNCOUNTED_BYTES {
            return Ok(Reservation::default());
        }
        let kib = convert_to_kib(byte_count as u64).min(self.max_method_kib);
        let acquire = |semaphore: &Arc<Semaphore>| {
            semaphore.clone().try_acquire_many_owned(kib).map_err(|_| {
                RpcError::overloaded(format!(
                    "the node has no memory for another {} message of {byte_count} bytes",
                    self.method
                ))
            })
        };
        let _permits = Some([acquire(&self.method_kib)?, acquire(&self.callers_kib)?]);
        Ok(Reservation { _permits })
    }
}
