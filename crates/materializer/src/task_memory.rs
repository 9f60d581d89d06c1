//! The division of [`Consumer::ViewDerivation`] among the kinds of tasks.
//!
//! The pool serves its waiters in order. Tasks of idle priority hold memory for many seconds, so the views
//! that queries wait for must never queue behind them.

use std::sync::Arc;

use tallyhouse_runtime::{Consumer, MemoryError, MemoryPool, Reservation};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TaskKind {
    Merge,
    BackgroundView,
    UrgentView,
}

/// Admits the tasks of one kind.
pub(crate) struct TaskMemory {
    memory: MemoryPool,
    kind: TaskKind,
    max_kib: u32,
    free_kib: Arc<Semaphore>,
}

pub(crate) type TaskReservation = (Reservation, OwnedSemaphorePermit);

impl TaskMemory {
    pub fn new(memory: MemoryPool, kind: TaskKind) -> Self {
        let eighths = match kind {
            TaskKind::Merge => 4,
            TaskKind::BackgroundView => 3,
            TaskKind::UrgentView => 1,
        };
        let max_kib = memory.get_limit(Consumer::ViewDerivation) / 8 * eighths / 1_024;
        let max_kib = max_kib.try_into().unwrap_or(u32::MAX);
        Self {
            memory,
            kind,
            max_kib,
            free_kib: Semaphore::new(max_kib as usize).into(),
        }
    }

    pub fn get_max_bytes(&self) -> usize {
        self.max_kib as usize * 1_024
    }

    /// Waits for the memory of one task. One that needs more than all tasks of its kind have runs alone.
    pub async fn reserve_memory(&self, byte_count: usize) -> Result<TaskReservation, MemoryError> {
        let kib_count = byte_count.div_ceil(1_024).min(self.max_kib as usize) as u32;
        let permit = self.free_kib.clone().acquire_many_owned(kib_count).await;
        let permit = permit.expect("the semaphore stays open");
        let (consumer, byte_count) = (Consumer::ViewDerivation, u64::from(kib_count) * 1_024);
        // Other consumers can have borrowed the memory for which a task of another kind waits.
        if self.kind == TaskKind::UrgentView
            && let Ok(reservation) = self.memory.try_reserve(consumer, byte_count)
        {
            return Ok((reservation, permit));
        }
        Ok((self.memory.reserve(consumer, byte_count).await?, permit))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_task_waits_only_for_those_of_its_own_kind() {
        let memory = MemoryPool::new(1 << 30);
        let kinds = [
            TaskKind::Merge,
            TaskKind::BackgroundView,
            TaskKind::UrgentView,
        ];
        let shares = kinds.map(|kind| TaskMemory::new(memory.clone(), kind));
        let (mut running, mut waiting) = (Vec::new(), Vec::new());
        for share in &shares {
            let first = share.reserve_memory(1 << 30).now_or_never();
            running.push(first.expect("no task of this kind is running").unwrap());
            let mut second = Box::pin(share.reserve_memory(1 << 30));
            assert!((&mut second).now_or_never().is_none());
            waiting.push(second);
        }
        drop(running);
        for task in waiting {
            assert!(task.await.is_ok());
        }
    }

    #[tokio::test]
    async fn an_urgent_task_passes_one_that_waits_for_borrowed_memory() {
        let memory = MemoryPool::new(1 << 30);
        let _borrowed = memory
            .try_reserve(Consumer::PartialResults, 120 << 20)
            .unwrap();
        let [merges, urgent] =
            [TaskKind::Merge, TaskKind::UrgentView].map(|x| TaskMemory::new(memory.clone(), x));
        let mut merge = Box::pin(merges.reserve_memory(1 << 30));
        assert!((&mut merge).now_or_never().is_none());
        assert!(matches!(
            urgent.reserve_memory(12 << 20).now_or_never(),
            Some(Ok(_))
        ));
    }
}
