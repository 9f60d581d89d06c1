//! The stages that a piece passes at once: it goes to the client, into a batch of checks, and into the
//! final step. See `journal/streamed-answers.md`.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    channel::{mpsc, oneshot},
    future::{BoxFuture, Either, ready, select, try_join, try_join_all},
    stream::unfold,
};
use tallyhouse_rpc::RpcError;
use tokio::time::{Instant, timeout_at};

use super::{
    final_step::ProvedStep,
    history::Subtree,
    tree::{TreeProver, needs_merges},
};
use crate::{scheduler::join_jobs, units::PieceUnits, worker::PieceTask};

/// A batch of checks has the fixed cost of about eight pieces. A larger one would save little more, and
/// leave other threads idle.
const MAX_BATCH_PIECES: usize = 16;
/// The same for the partial results of a batch, whose check takes about 30 ms at this size.
const MAX_BATCH_BYTES: usize = 256 << 10;
/// The longest that a piece waits for others. Until its check it is in no cache, and may be forged.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(400);

/// The result of [`TreeProver::prove_final_step`], which has started.
type EarlyStep<'a> = BoxFuture<'a, Result<(Vec<Subtree>, ProvedStep), RpcError>>;

struct ConfirmedPieces {
    leaves: Vec<Subtree>,
    has_replacements: bool,
}

/// Divides `arrivals` into batches. `count_bytes` returns the size of an item.
fn collect_batches<T: Send>(
    arrivals: mpsc::UnboundedReceiver<T>,
    count_bytes: fn(&T) -> usize,
) -> impl Stream<Item = Vec<T>> + Send {
    unfold(arrivals, move |mut arrivals| async move {
        let mut batch = vec![arrivals.next().await?];
        let deadline = Instant::now() + MAX_BATCH_DELAY;
        while batch.len() < MAX_BATCH_PIECES
            && batch.iter().map(count_bytes).sum::<usize>() < MAX_BATCH_BYTES
            && let Ok(Some(item)) = timeout_at(deadline, arrivals.next()).await
        {
            batch.push(item);
        }
        Some((batch, arrivals))
    })
}

impl TreeProver {
    /// Returns the confirmed inputs of the final step over `scan`. That step starts while they are being
    /// checked, and is returned too unless an input was replaced or they need merges.
    pub async fn obtain_roots(
        self: &Arc<Self>,
        reused: Vec<Subtree>,
        tasks: Vec<Arc<PieceTask>>,
        scan: PieceUnits,
    ) -> Result<(Vec<Subtree>, Option<EarlyStep<'_>>), RpcError> {
        let reused = self.merge_history(reused).boxed().shared();
        let (arrival_sender, arrival) = oneshot::channel();
        let (confirmation_sender, confirmation) = oneshot::channel();
        let report_arrival = |leaves: &[Subtree]| _ = arrival_sender.send(leaves.to_vec());
        let inputs = try_join(
            reused.clone(),
            self.obtain_and_confirm(tasks, report_arrival),
        );
        let early_step = async move {
            let roots = [reused.await?, arrival.await.map_err(RpcError::internal)?].concat();
            if needs_merges(&roots) {
                return std::future::pending().await;
            }
            (self.prove_final_step(roots, scan, confirmation.shared())).await
        };
        // An error of the step counts only once its inputs are confirmed.
        let (inputs, early_step) = match select(inputs.boxed(), early_step.boxed()).await {
            Either::Left(outcome) => outcome,
            Either::Right((step, inputs)) => (inputs.await, ready(step).boxed()),
        };
        let (mut roots, pieces) = inputs?;
        roots.extend(pieces.leaves);
        _ = confirmation_sender.send(());
        let is_valid = !pieces.has_replacements && !needs_merges(&roots);
        Ok((roots, is_valid.then_some(early_step)))
    }

    /// Returns confirmed pieces over the units of `tasks`.
    pub fn obtain_pieces(
        self: &Arc<Self>,
        tasks: Vec<Arc<PieceTask>>,
    ) -> BoxFuture<'_, Result<Vec<Subtree>, RpcError>> {
        async { Ok(self.obtain_and_confirm(tasks, |_| {}).await?.leaves) }.boxed()
    }

    /// `report_arrival` receives the pieces of all `tasks`, some of which may be forged.
    async fn obtain_and_confirm(
        self: &Arc<Self>,
        tasks: Vec<Arc<PieceTask>>,
        report_arrival: impl FnOnce(&[Subtree]),
    ) -> Result<ConfirmedPieces, RpcError> {
        let (requests, task_count) = (&self.service.metrics.piece_requests, tasks.len());
        requests.inc_by(task_count as u64);
        let (sender, arrivals) = mpsc::unbounded();
        let receive_piece = move |task| self.receive_piece(task, sender.clone());
        let receipts = Vec::from_iter(tasks.into_iter().map(receive_piece));
        let receive_all = async {
            let leaves = join_jobs(receipts).await?.concat();
            // The parts of a divided piece count in its place, and only if they replace it.
            requests.inc_by(leaves.len().saturating_sub(task_count) as u64);
            report_arrival(&leaves);
            Ok(leaves)
        };
        // The last batch is checked beside the final step.
        let confirm_all = collect_batches(arrivals, |x: &Subtree| {
            x.checked.proved.secret.count_bytes()
        })
        .map(|leaves| self.confirm_batch(leaves))
        .buffer_unordered(rayon::current_num_threads())
        .try_concat();
        let (mut leaves, replacements) = try_join(receive_all, confirm_all).await?;
        let has_replacements = !replacements.is_empty();
        leaves.retain(|leaf| leaf.checked.is_confirmed());
        leaves.extend(replacements);
        Ok(ConfirmedPieces {
            leaves,
            has_replacements,
        })
    }

    async fn receive_piece(
        self: &Arc<Self>,
        task: Arc<PieceTask>,
        arrivals: mpsc::UnboundedSender<Subtree>,
    ) -> Result<Vec<Subtree>, RpcError> {
        let leaves = self.share_piece(task).await?;
        self.stream_pieces(&leaves);
        for leaf in &leaves {
            (arrivals.unbounded_send(leaf.clone())).map_err(RpcError::internal)?;
        }
        Ok(leaves)
    }

    /// Completes the checks of `leaves`, and returns confirmed replacements of those that are forged.
    async fn confirm_batch(
        self: &Arc<Self>,
        leaves: Vec<Subtree>,
    ) -> Result<Vec<Subtree>, RpcError> {
        let pieces = leaves.iter().map(|leaf| leaf.checked.clone()).collect();
        (self.service.complete_checks(&self.query.ticket, pieces)).await?;
        let (confirmed, forged): (Vec<_>, Vec<_>) =
            (leaves.into_iter()).partition(|leaf| leaf.checked.is_confirmed());
        for leaf in &confirmed {
            let (row_count, byte_count) = (leaf.piece.row_count, leaf.checked.byte_count);
            (self.table_memory.lock()).add_piece(&leaf.part, row_count, byte_count)?;
        }
        self.check_received_trees(&confirmed).await?;
        let replace_leaf =
            |leaf: Subtree| self.obtain_scan(leaf.part, Arc::unwrap_or_clone(leaf.piece));
        Ok(try_join_all(forged.into_iter().map(replace_leaf))
            .await?
            .concat())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_batch_ends_when_it_is_full_or_old_or_the_last() {
        let (sender, arrivals) = mpsc::unbounded();
        let send_pieces = async move {
            let small_sizes = [1; MAX_BATCH_PIECES + 2];
            for byte_count in small_sizes.into_iter().chain([MAX_BATCH_BYTES, 1]) {
                sleep(Duration::from_millis(5)).await;
                sender.unbounded_send(byte_count).unwrap();
            }
            sleep(2 * MAX_BATCH_DELAY).await;
            sender.unbounded_send(1).unwrap();
        };
        let lengths = collect_batches(arrivals, |x| *x).map(|batch| batch.len());
        let (lengths, ()) = tokio::join!(lengths.collect::<Vec<_>>(), send_pieces);
        assert_eq!(lengths, [MAX_BATCH_PIECES, 3, 1, 1]);
    }
}
