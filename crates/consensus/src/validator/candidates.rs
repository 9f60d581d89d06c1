//! Blocks that have been proposed and are not final.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tallyhouse_ledger::{Block, Header, MAX_DESCENDANT_HEADERS, State};
use tallyhouse_primitives::{ClusterId, Digest};
use tallyhouse_rpc::{Pool, messages::sync::GetCandidate};
use tokio::{
    sync::{Notify, OnceCell},
    time::sleep,
};

use super::elect_leader;
use crate::{
    peers::{choose_validator, get_validator},
    replica::{Replica, copy_block},
    run_blocking,
};

/// The limit on one leader's blocks that the engine has not asked for.
const MAX_OFFERS_PER_LEADER: usize = 3;
/// The wait for a leader's broadcast before the block is fetched, and between attempts.
const FETCH_DELAY: Duration = Duration::from_millis(80);
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_FETCHES: usize = 3;
/// The engine can ask for a block shortly after a peer has delivered its finalization.
const RETAINED_FINAL_VIEWS: u64 = 16;

/// Identifies a block. The view locates it without a search.
pub(super) type BlockId = GetCandidate;

pub(super) struct Candidate {
    pub block: Block,
    /// `None` if the block is invalid.
    pub state: OnceCell<Option<Arc<State>>>,
    /// Set once the block is on stable storage.
    pub durability: OnceCell<()>,
}

pub(super) struct Candidates {
    replica: Arc<Replica>,
    /// The blocks that the engine has named, by digest.
    named: Mutex<HashMap<Digest, Arc<Candidate>>>,
    offers: Mutex<HashMap<ClusterId, VecDeque<(Digest, Block)>>>,
    arrival: Notify,
}

pub(super) fn get_parent_id(header: &Header) -> BlockId {
    BlockId {
        digest: header.parent,
        view: header.parent_view,
    }
}

impl Candidates {
    pub fn new(replica: Arc<Replica>, stored: Vec<Block>) -> Self {
        let candidates = Self {
            replica,
            named: Mutex::default(),
            offers: Mutex::default(),
            arrival: Notify::new(),
        };
        for block in stored {
            candidates.insert_block(block);
        }
        candidates
    }

    /// `block.has_matching_records()` must hold.
    pub fn insert_block(&self, block: Block) -> Arc<Candidate> {
        let mut named = self.named.lock();
        let candidate = named
            .entry(block.header.compute_digest())
            .or_insert_with(|| {
                let (state, durability) = (OnceCell::new(), OnceCell::new());
                Arc::new(Candidate {
                    block,
                    state,
                    durability,
                })
            });
        self.arrival.notify_waiters();
        candidate.clone()
    }

    /// Keeps a block that `sender` has broadcast, if it leads the block's view.
    pub fn offer_block(&self, sender: ClusterId, block: Block) {
        if elect_leader(&self.replica.genesis, block.header.view) != sender
            || !block.has_matching_records()
        {
            return;
        }
        let mut offers = self.offers.lock();
        let queue = offers.entry(sender).or_default();
        queue.push_front((block.header.compute_digest(), block));
        queue.truncate(MAX_OFFERS_PER_LEADER);
        self.arrival.notify_waiters();
    }

    pub fn get_named(&self, digest: &Digest) -> Option<Arc<Candidate>> {
        self.named.lock().get(digest).cloned()
    }

    /// Returns a named or recently finalized block, for a peer.
    pub fn find_block(&self, id: &BlockId) -> Option<Block> {
        if let Some(candidate) = self.get_named(&id.digest) {
            return Some(candidate.block.clone());
        }
        let recent = self.replica.get_chain()?.list_after(0);
        let index = recent
            .binary_search_by_key(&id.view, |block| block.header().view)
            .ok()?;
        Some(copy_block(&recent[index]))
    }

    pub fn prune_blocks(&self, finalized_view: u64) {
        let min_view = finalized_view.saturating_sub(RETAINED_FINAL_VIEWS);
        self.named
            .lock()
            .retain(|_, candidate| candidate.block.header.view >= min_view);
        for queue in self.offers.lock().values_mut() {
            queue.retain(|(_, block)| block.header.view >= min_view);
        }
    }

    fn take_offer(&self, leader: ClusterId, digest: &Digest) -> Option<Block> {
        let mut offers = self.offers.lock();
        let queue = offers.get_mut(&leader)?;
        let index = queue.iter().position(|(offered, _)| offered == digest)?;
        queue.remove(index).map(|(_, block)| block)
    }

    /// Waits, without a timeout, for the block from its leader's broadcast or from a peer.
    pub async fn wait_for_block(&self, id: &BlockId, pool: &Pool) -> Arc<Candidate> {
        let leader = elect_leader(&self.replica.genesis, id.view);
        let broadcast = async {
            loop {
                let arrival = self.arrival.notified();
                if let Some(candidate) = self.get_named(&id.digest) {
                    return candidate;
                }
                if let Some(block) = self.take_offer(leader, &id.digest) {
                    return self.insert_block(block);
                }
                arrival.await;
            }
        };
        let fetches = (0..MAX_CONCURRENT_FETCHES)
            .map(|index| Box::pin(self.fetch_block(id, leader, index, pool)));
        tokio::select! {
            biased;
            candidate = broadcast => candidate,
            (block, ..) = futures::future::select_all(fetches) => self.insert_block(block),
        }
    }

    /// Asks peers until one has the block. Fetch 0 asks the leader, and later ones start later.
    async fn fetch_block(
        &self,
        id: &BlockId,
        leader: ClusterId,
        index: usize,
        pool: &Pool,
    ) -> Block {
        loop {
            sleep(FETCH_DELAY * (index as u32 + 1)).await;
            let peer = match index {
                0 => get_validator(leader),
                _ => choose_validator(&self.replica.genesis, leader),
            };
            if let Ok(Some(block)) = pool.call(peer, id, FETCH_TIMEOUT).await
                && block.header.compute_digest() == id.digest
                && block.has_matching_records()
            {
                return block;
            }
        }
    }

    /// Returns the blocks above the tip up to `target`, in ascending height, and the tip. Returns
    /// `None` if `target` does not extend the tip.
    async fn list_path(
        &self,
        target: &BlockId,
        pool: &Pool,
    ) -> Option<(Vec<Arc<Candidate>>, Arc<State>)> {
        let mut tips = self.replica.subscribe();
        let (mut path, mut id) = (Vec::new(), target.clone());
        let mut tip = tips.borrow_and_update().clone();
        while id.view > tip.header().view {
            // A validator that is far behind reaches `target` sooner by synchronization.
            tokio::select! {
                biased;
                candidate = self.wait_for_block(&id, pool), if path.len() < MAX_DESCENDANT_HEADERS => {
                    id = get_parent_id(&candidate.block.header);
                    path.push(candidate);
                }
                _ = tips.changed() => {
                    (path, id) = (Vec::new(), target.clone());
                    tip = tips.borrow_and_update().clone();
                }
            }
        }
        path.reverse();
        (id.digest == tip.header().compute_digest()).then_some((path, tip))
    }

    /// Executes the blocks above the tip up to `target`, and returns them with the state after
    /// `target`. Returns `None` if one is invalid, or if `target` does not extend the tip.
    pub async fn execute_path(
        &self,
        target: &BlockId,
        pool: &Pool,
    ) -> Option<(Vec<Arc<Candidate>>, Arc<State>)> {
        let (path, mut state) = self.list_path(target, pool).await?;
        for candidate in &path {
            let (parent, child) = (state, candidate.clone());
            let execute_block = move || {
                let result = parent.apply_block(&child.block);
                result
                    .inspect_err(|error| tracing::warn!(%error, "invalid block"))
                    .ok()
                    .map(Arc::new)
            };
            state = candidate
                .state
                .get_or_init(|| run_blocking(execute_block))
                .await
                .clone()?;
        }
        Some((path, state))
    }
}
