//! The threads on which the pieces of a wide answer are verified.

use std::{process, sync::LazyLock};

use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

use crate::AnswerError;

/// Fewer pieces take less time than the wake-up of another thread and its first allocations.
const MIN_PIECES_PER_THREAD: usize = 4;

/// A forked process has the pools of its parent without their threads. Rayon's own does not say who started it.
static POOL: LazyLock<Option<(u32, ThreadPool)>> = LazyLock::new(|| {
    let builder = ThreadPoolBuilder::new().thread_name(|index| format!("verify-{index}"));
    Some((process::id(), builder.build().ok()?))
});

/// Returns the result of `process_piece` for each of `pieces`, in their order, or one of the errors.
pub(crate) fn map_pieces<P: Send, T: Send>(
    pieces: Vec<P>,
    process_piece: impl Fn(P) -> Result<T, AnswerError> + Send + Sync,
) -> Result<Vec<T>, AnswerError> {
    if pieces.len() >= 2 * MIN_PIECES_PER_THREAD
        && let Some((_, pool)) = POOL.as_ref().filter(|(id, _)| *id == process::id())
    {
        let pieces = pieces.into_par_iter().with_min_len(MIN_PIECES_PER_THREAD);
        return pool.install(|| pieces.map(process_piece).collect());
    }
    pieces.into_iter().map(process_piece).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_pieces_keep_their_order_and_each_can_fail_the_answer() {
        let pieces = Vec::from_iter(0..100);
        assert_eq!(map_pieces(pieces.clone(), Ok).unwrap(), pieces);
        for forged in 0..100 {
            let verify = |x| (x != forged).then_some(x).ok_or(AnswerError::EmptyPiece);
            assert!(map_pieces(pieces.clone(), verify).is_err());
        }
    }
}
