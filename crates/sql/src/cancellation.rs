//! Cancellation of evaluation that runs on another thread.

use std::{
    cell::RefCell,
    sync::{Arc, Weak},
};

use crate::error::{Result, bail};

thread_local! {
    /// The guard of the work that this thread runs.
    static GUARD: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// Cancels its work when it is dropped.
#[derive(Default)]
pub struct CancellationGuard(Arc<()>);

/// Restores the thread's previous guard when it is dropped, also after a panic.
struct Registration(Option<Weak<()>>);

impl CancellationGuard {
    /// Returns `work`, in which evaluation fails once this guard is dropped.
    pub fn attach_work<T, F: FnOnce() -> T>(&self, work: F) -> impl FnOnce() -> T + use<T, F> {
        let guard = Arc::downgrade(&self.0);
        move || {
            let _registration = Registration(GUARD.replace(Some(guard)));
            work()
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        GUARD.set(self.0.take());
    }
}

/// Fails if the work that this thread runs is cancelled.
pub fn check_cancellation() -> Result<()> {
    if GUARD.with_borrow(|guard| {
        guard
            .as_ref()
            .is_some_and(|guard| guard.strong_count() == 0)
    }) {
        bail!(Cancelled, "the statement was cancelled");
    }
    Ok(())
}
