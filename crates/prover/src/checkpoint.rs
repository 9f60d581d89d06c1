//! The points at which a scheduler can pause, narrow or cancel a proof. No lock is held at them.

use std::cell::OnceCell;

thread_local! {
    static HOOK: OnceCell<Box<dyn Fn() -> usize>> = const { OnceCell::new() };
}

/// Makes the calling thread run `hook` at every checkpoint. It may block or unwind, and returns the
/// number of threads that the proof should use. Only a thread's first call has an effect.
pub fn set_checkpoint_hook(hook: impl Fn() -> usize + 'static) {
    HOOK.with(|cell| _ = cell.set(Box::new(hook)));
}

/// Returns the number of threads to use until the next checkpoint.
pub fn pass_checkpoint() -> usize {
    HOOK.with(|cell| cell.get().map_or(usize::MAX, |hook| hook()))
}
