//! The memory for the bodies of requests and responses at a node.

use std::sync::Arc;

use tallyhouse_runtime::{Consumer, MemoryPool};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::RpcError;

/// A message of up to this size is not counted, so that large messages cannot block small ones.
const UNCOUNTED_BYTES: usize = 4 << 10;

/// The share of one method within the memory of its callers, who are either nodes or users.
pub(crate) struct MessageBudget {
    method: &'static str,
    method_kib: Arc<Semaphore>,
    method_limit_kib: u32,
    memory: MemoryPool,
    consumer: Consumer,
}

/// Releases its memory when it is dropped.
#[derive(Default)]
pub(crate) struct Reservation {
    _parts: Option<(OwnedSemaphorePermit, tallyhouse_runtime::Reservation)>,
}

fn convert_to_kib(byte_count: u64) -> u32 {
    byte_count.div_ceil(1 << 10).try_into().unwrap_or(u32::MAX)
}

impl MessageBudget {
    /// One method may use three quarters of the limit of `consumer`, or more for a single message.
    pub fn new(method: &'static str, memory: &MemoryPool, consumer: Consumer) -> Self {
        let method_kib = convert_to_kib(memory.get_limit(consumer) / 4 * 3);
        Self {
            method,
            method_kib: Arc::new(Semaphore::new(method_kib as usize)),
            method_limit_kib: method_kib,
            memory: memory.clone(),
            consumer,
        }
    }

    pub fn reserve_bytes(&self, byte_count: usize) -> Result<Reservation, RpcError> {
        if byte_count <= UNCOUNTED_BYTES {
            return Ok(Reservation::default());
        }
        let reservation = self.memory.try_reserve(self.consumer, byte_count as u64)?;
        let kib = convert_to_kib(byte_count as u64).min(self.method_limit_kib);
        let permit = self.method_kib.clone().try_acquire_many_owned(kib);
        let permit = permit.map_err(|_| {
            RpcError::overloaded(format!(
                "the node has no memory for another {} message of {byte_count} bytes",
                self.method
            ))
        })?;
        Ok(Reservation {
            _parts: Some((permit, reservation)),
        })
    }
}
