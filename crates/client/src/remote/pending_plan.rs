//! What waits for a plan: the statement's other plans, equal plans, and batches of verifications.

use tallyhouse_primitives::Digest;
use tallyhouse_rpc::messages::query::CLIENT_HEDGE_DELAY;
use tokio::{
    sync::{RwLock, RwLockReadGuard},
    time::timeout,
};

use crate::{
    pending_requests::{PendingRequests, RequestGuard},
    verification::BatchSlot,
};

pub(super) struct PendingPlan<'a> {
    /// Read-locked by each plan of the statement that awaits its reply.
    pending_replies: &'a RwLock<()>,
    reply_guard: Option<RwLockReadGuard<'a, ()>>,
    request_guard: Option<RequestGuard<'a>>,
    pub batch_slot: Option<BatchSlot>,
}

impl<'a> PendingPlan<'a> {
    pub async fn new(pending_replies: &'a RwLock<()>) -> Self {
        Self {
            pending_replies,
            reply_guard: Some(pending_replies.read().await),
            request_guard: None,
            batch_slot: None,
        }
    }

    /// Waits for an equal plan at the same `height`, whose proofs are then cached. A slow one is not
    /// awaited to its end, since the header would expire, and its coordinator shares the work anyway.
    pub async fn wait_for_equal_plan(
        &mut self,
        requests: &'a PendingRequests,
        height: u64,
        plan_id: Digest,
    ) {
        let registration = requests.wait_or_register((height, plan_id));
        self.request_guard = timeout(CLIENT_HEDGE_DELAY, registration)
            .await
            .ok()
            .flatten();
    }

    /// Records that this plan has its reply, and waits until the statement's other plans have theirs.
    pub async fn wait_for_other_replies(&mut self) {
        self.reply_guard = None;
        if self.pending_replies.try_write().is_err() {
            // Those plans may wait for a statement that waits for this one.
            self.request_guard = None;
            drop(self.pending_replies.write().await);
        }
    }

    /// Makes the statement's other plans wait for one more reply to this one.
    pub async fn expect_reply(&mut self) {
        self.reply_guard = Some(self.pending_replies.read().await);
    }
}

#[cfg(test)]
mod tests {
    use tokio::{task::yield_now, time::Instant};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn statements_that_each_request_one_of_their_common_plans_do_not_block_each_other() {
        let (requests, start) = (PendingRequests::default(), Instant::now());
        let statements = [RwLock::new(()), RwLock::new(())];
        let run_plan = async |statement_index: usize, id| {
            let mut plan = PendingPlan::new(&statements[statement_index]).await;
            plan.wait_for_equal_plan(&requests, 1, Digest([id; 32]))
                .await;
            yield_now().await;
            plan.wait_for_other_replies().await;
        };
        tokio::join!(
            run_plan(0, 0),
            run_plan(1, 1),
            run_plan(0, 1),
            run_plan(1, 0)
        );
        assert_eq!(Instant::now(), start, "a wait ended by its timeout");
    }
}
