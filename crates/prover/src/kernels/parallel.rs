//! Splits work across the current rayon pool, only when it is large enough to gain.

use std::ops::Range;

use rayon::prelude::*;

/// Waking a thread takes tens of microseconds, so smaller batches run on the calling thread.
const MIN_BATCH_COST_NS: usize = 60_000;
/// Several batches per thread even out differences in speed.
const BATCHES_PER_THREAD: usize = 4;

/// Returns whether work of about `cost_ns` should be split.
pub fn is_worth_splitting(cost_ns: usize) -> bool {
    cost_ns >= 2 * MIN_BATCH_COST_NS && rayon::current_num_threads() > 1
}

/// Calls `process(first index, batch)` on consecutive batches of `items`, and returns the results.
pub fn map_batches<T: Send, R: Send>(
    items: &mut [T],
    item_cost_ns: usize,
    process: impl Fn(usize, &mut [T]) -> R + Sync,
) -> Vec<R> {
    let cost_ns = items.len().saturating_mul(item_cost_ns);
    let thread_count = match cost_ns >= MIN_BATCH_COST_NS {
        true => crate::pass_checkpoint(),
        false => 1,
    };
    if thread_count == 1 || !is_worth_splitting(cost_ns) {
        return vec![process(0, items)];
    }
    // The pool's other threads would take any further batches.
    let max_batch_count = match thread_count < rayon::current_num_threads() {
        true => thread_count,
        false => BATCHES_PER_THREAD * rayon::current_num_threads(),
    };
    let batch_count = (cost_ns / MIN_BATCH_COST_NS).min(max_batch_count);
    let batch_length = items.len().div_ceil(batch_count);
    (items.par_chunks_mut(batch_length).enumerate())
        .map(|(index, batch)| process(index * batch_length, batch))
        .collect()
}

/// Calls `process` on consecutive ranges that cover `0..count`, and returns the results.
pub fn map_ranges<R: Send>(
    count: usize,
    item_cost_ns: usize,
    process: impl Fn(Range<usize>) -> R + Sync,
) -> Vec<R> {
    map_batches(&mut vec![(); count], item_cost_ns, |start, batch| {
        process(start..start + batch.len())
    })
}
