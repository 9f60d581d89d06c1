//! One identity's connection to a network: verified state reads and transactions.

use std::{
    collections::{BTreeMap, VecDeque},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tallyhouse_ledger::{
    CertifiedHeader, Genesis, Header, Lane, LaneId, Operation, ProvenState, Record, StateQuery,
    StateReader, TableHead, TableId, Transaction, TransactionId,
};
use tallyhouse_primitives::{Identity, NodeId, Signable, Signed, SigningKey};
use tallyhouse_rpc::{
    Clock, Failover, Pool,
    messages::{
        chain::SubmitRecord,
        state::{HeaderChoice, ReadState, StateEvidence},
    },
    state_file::StateFile,
};
use tokio::{sync::MutexGuard, time::Instant};

use crate::{
    ClientError,
    high_water::{Advance, HighWaterMarks},
    holds::{Hold, HoldStrength, Holds},
    retry_until,
    tables::DictionaryCache,
    work_queue::WorkQueue,
};

/// The timeout of one call that needs no proving.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const READ_HEDGE_DELAY: Duration = Duration::from_millis(250);
const STATE_WAIT_MS: u32 = 2_000;
const HOLD_POLL_INTERVAL: Duration = Duration::from_millis(15);
const HOLD_EXPIRY_STEP_MS: u64 = 250;
const RESUBMIT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TRANSACTION_LIFETIME: Duration = Duration::from_secs(300);
const WRITE_HEIGHT_FILE: &str = "write.height";
const VERIFIED_HEADER_CAPACITY: usize = 64;

/// A height, a table, and the strength and expiry of a hold on its version at that height.
type HoldKey = (u64, TableId, HoldStrength, u64);

/// A value that was read from the state of a finalized header.
#[derive(Debug, Clone)]
pub struct StateRead<T> {
    pub value: T,
    pub evidence: StateEvidence,
}

/// Share it through an [`Arc`]. Every method may run concurrently.
pub struct Session {
    genesis: Arc<Genesis>,
    pool: Pool,
    key: SigningKey,
    clock: Clock,
    failover: Failover,
    /// One random node of each of `2f + 2` random clusters.
    read_nodes: Mutex<Vec<NodeId>>,
    verified_headers: Mutex<VecDeque<CertifiedHeader>>,
    marks: Arc<HighWaterMarks>,
    holds: Arc<Holds>,
    shared_holds: tokio::sync::Mutex<BTreeMap<HoldKey, Weak<Hold>>>,
    /// Held from a change of the marks until its answer is returned.
    report_lock: tokio::sync::Mutex<()>,
    /// Specific to this network.
    pub(crate) state_directory: PathBuf,
    pub(crate) dictionaries: DictionaryCache,
    pub(crate) work_queue: WorkQueue,
}

impl<T> StateRead<T> {
    pub fn header(&self) -> &Header {
        &self.evidence.certified.header
    }
}

impl Session {
    /// Sessions with one `key` and `state_directory` share their high-water marks, and so act as one
    /// client. With different keys, a query only includes the writes that were reported before it.
    pub fn new(genesis: Arc<Genesis>, pool: Pool, key: SigningKey, state_directory: &Path) -> Self {
        let state_directory = state_directory.join(genesis.network_id().to_string());
        let key_directory = state_directory.join(key.identity().to_string());
        Self {
            failover: Failover::new(genesis.max_faulty_clusters()).with_probes(pool.clone()),
            read_nodes: Mutex::new(choose_read_nodes(&genesis)),
            verified_headers: Mutex::default(),
            holds: Arc::new(Holds::new(key_directory.join("holds"))),
            marks: Arc::new(HighWaterMarks::new(key_directory)),
            shared_holds: Default::default(),
            report_lock: Default::default(),
            state_directory,
            dictionaries: DictionaryCache::default(),
            work_queue: WorkQueue::default(),
            clock: Clock::default(),
            genesis,
            pool,
            key,
        }
    }

    pub fn with_clock(self, clock: Clock) -> Self {
        Self { clock, ..self }
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    pub fn key(&self) -> &SigningKey {
        &self.key
    }

    pub fn identity(&self) -> Identity {
        self.key.identity()
    }

    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    pub fn failover(&self) -> &Failover {
        &self.failover
    }

    pub fn sign<T: Signable>(&self, message: T) -> Signed<T> {
        self.key.sign(self.genesis.network_id(), message)
    }

    /// Checks a certificate, or finds it among those checked recently.
    pub fn verify_header(&self, certified: &CertifiedHeader) -> Result<(), ClientError> {
        if self.verified_headers.lock().contains(certified) {
            return Ok(());
        }
        certified.verify(&self.genesis)?;
        let mut headers = self.verified_headers.lock();
        headers.push_front(certified.clone());
        headers.truncate(VERIFIED_HEADER_CAPACITY);
        Ok(())
    }

    /// Returns the choice of the latest header. It excludes headers in the second half of their
    /// lifetime, so that a lagging node is skipped before an answer at its header can expire.
    pub fn choose_recent_header(&self, is_release_point: bool, min_height: u64) -> HeaderChoice {
        let parameters = self.genesis.parameters();
        let max_age_ms = (parameters.max_header_age_ms / 2).max(2 * parameters.release_interval_ms);
        let min_timestamp_ms = self.clock.now_ms().saturating_sub(max_age_ms);
        HeaderChoice::Latest {
            is_release_point,
            min_height,
            min_timestamp_ms,
        }
    }

    /// Calls `attempt` on `nodes` with hedging, and returns the first success.
    pub async fn call_any<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        nodes: Vec<NodeId>,
        hedge_delay: Duration,
        attempt: impl Fn(NodeId) -> F,
    ) -> Result<T, ClientError> {
        let result = self.failover.call_hedged(nodes, hedge_delay, attempt).await;
        result.map_err(|errors| {
            ClientError::from_attempts(errors, self.genesis.max_faulty_clusters())
        })
    }

    /// As [`Self::call_any`], on nodes that any request may go to. A failure selects other nodes.
    pub async fn call_any_node<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        hedge_delay: Duration,
        attempt: impl Fn(NodeId) -> F,
    ) -> Result<T, ClientError> {
        let nodes = self.read_nodes.lock().clone();
        let result = self.call_any(nodes, hedge_delay, attempt).await;
        result.inspect_err(|_| *self.read_nodes.lock() = choose_read_nodes(&self.genesis))
    }

    /// Runs `read` on a verified proof of `queries`. It makes one hedged round of attempts, of a few
    /// seconds at most: see [`retry_until`].
    pub async fn read_state<T>(
        &self,
        header: HeaderChoice,
        queries: Vec<StateQuery>,
        read: impl Fn(&ProvenState<'_>) -> T,
    ) -> Result<StateRead<T>, ClientError> {
        let request = ReadState {
            header,
            wait_ms: STATE_WAIT_MS,
            queries,
        };
        // A minimum height may be that of the next block or release point, which all nodes await.
        let hedge_delay = match header {
            HeaderChoice::Latest {
                min_height: 1.., ..
            } => 2 * READ_HEDGE_DELAY,
            _ => READ_HEDGE_DELAY,
        };
        self.call_any_node(hedge_delay, |node| {
            self.read_state_from(node, &request, &read)
        })
        .await
    }

    /// Sends `request` to `node` once, and runs `read` on the verified response.
    pub async fn read_state_from<T>(
        &self,
        node: NodeId,
        request: &ReadState,
        read: impl Fn(&ProvenState<'_>) -> T,
    ) -> Result<StateRead<T>, ClientError> {
        let evidence = self.pool.call(node, request, CALL_TIMEOUT).await?;
        let header = &evidence.certified.header;
        self.verify_header(&evidence.certified)?;
        if !request.header.accepts_header(header) {
            return Err(ClientError::unavailable(format!(
                "node {node} answered from the header at height {}, expected {:?}",
                header.height, request.header
            )));
        }
        let value = evidence.proof.verify(header, read)?;
        Ok(StateRead { value, evidence })
    }

    /// Returns the verified state of a lane, with its current candidates and sequencer.
    pub async fn read_lane(
        &self,
        table: TableId,
        lane: LaneId,
        header: HeaderChoice,
    ) -> Result<Lane, ClientError> {
        let queries = vec![StateQuery::Lane { table, lane }];
        let read = self.read_state(header, queries, |state| state.find_lane(table, lane));
        Ok((read.await?.value).unwrap_or_else(|| Lane::new(&self.genesis, table, lane)))
    }

    /// Raises the high-water marks to `heads`, which were verified at `height`. Call it before
    /// reporting a receipt or an answer that names them.
    pub async fn advance_marks(
        &self,
        height: u64,
        heads: Vec<TableHead>,
    ) -> Result<Advance, ClientError> {
        let now = Instant::now();
        let deadline = now + Duration::from_millis(self.genesis.parameters().max_header_age_ms);
        Ok(self
            .advance_marks_after_holds(height, heads, now, deadline)
            .await?
            .0)
    }

    /// As [`Self::advance_marks`]. It waits for weak holds on older versions until `weak_deadline`, and
    /// for strong ones until `deadline`.
    pub(crate) async fn advance_marks_after_holds(
        &self,
        height: u64,
        heads: Vec<TableHead>,
        weak_deadline: Instant,
        deadline: Instant,
    ) -> Result<(Advance, MutexGuard<'_, ()>), ClientError> {
        loop {
            let phases = [
                (weak_deadline, HoldStrength::Weak),
                (deadline, HoldStrength::Strong),
            ];
            let phase = phases.into_iter().find(|(end, _)| Instant::now() < *end);
            let now_ms = self.clock.now_ms();
            if let Some((end, strength)) = phase
                && let Some((expiry_ms, mut hold)) =
                    self.holds.find_local_hold(&heads, strength, now_ms)
            {
                let expiry = Instant::now() + Duration::from_millis(expiry_ms - now_ms);
                _ = tokio::time::timeout_at(end.min(expiry), hold.changed()).await;
                continue;
            }
            let guard = self.report_lock.lock().await;
            let min_strength = phase.map(|(_, strength)| strength);
            let (marks, holds, heads) = (self.marks.clone(), self.holds.clone(), heads.clone());
            let now_ms = self.clock.now_ms();
            let task = tokio::task::spawn_blocking(move || {
                let lock = holds.try_pass(&heads, min_strength, now_ms)?;
                lock.map(|_lock| marks.advance_marks(height, &heads))
                    .transpose()
            });
            if let Some(advance) = task.await.map_err(ClientError::unavailable)?? {
                return Ok((advance, guard));
            }
            drop(guard);
            tokio::time::sleep(HOLD_POLL_INTERVAL).await;
        }
    }

    /// Returns the height of the newest write that any key has reported in this state directory.
    pub(crate) fn get_write_height(&self) -> Result<u64, ClientError> {
        let file = StateFile::lock(&self.state_directory, WRITE_HEIGHT_FILE)?;
        Ok(file.value.unwrap_or(0))
    }

    /// The file is not synced: after a power loss, every fresh header is newer than it.
    pub(crate) fn advance_write_height(&self, height: u64) -> Result<(), ClientError> {
        let mut file = StateFile::lock(&self.state_directory, WRITE_HEIGHT_FILE)?;
        Ok(file.write_value(&height.max(file.value.unwrap_or(0)))?)
    }

    /// Keeps later queries from reading the definitions as they were before `height`.
    pub(crate) async fn advance_catalog_mark(&self, height: u64) -> Result<(), ClientError> {
        let marks = self.marks.clone();
        let task = tokio::task::spawn_blocking(move || marks.advance_catalog_mark(height));
        task.await.map_err(ClientError::unavailable)?
    }

    /// Returns the height of a reported state that is newer than `head` at `height`.
    pub async fn find_newer_height(
        &self,
        height: u64,
        head: TableHead,
    ) -> Result<Option<u64>, ClientError> {
        let marks = self.marks.clone();
        let task = tokio::task::spawn_blocking(move || marks.find_newer_height(height, &head));
        task.await.map_err(ClientError::unavailable)?
    }

    /// Holds back the versions after `head` until about `expiry_ms`, and then does
    /// [`Self::find_newer_height`]. Concurrent statements share one hold, which spares them its files.
    pub(crate) async fn add_hold(
        &self,
        height: u64,
        head: TableHead,
        strength: HoldStrength,
        expiry_ms: u64,
    ) -> Result<(Arc<Hold>, Option<u64>), ClientError> {
        let expiry_ms = expiry_ms - expiry_ms % HOLD_EXPIRY_STEP_MS;
        let (key, mut shared) = (
            (height, head.table, strength, expiry_ms),
            self.shared_holds.lock().await,
        );
        shared.retain(|_, hold| hold.strong_count() > 0);
        if let Some(hold) = shared
            .get(&key)
            .and_then(Weak::upgrade)
            .filter(|x| x.is_active())
        {
            return Ok((hold, None));
        }
        let (marks, holds) = (self.marks.clone(), self.holds.clone());
        let task = tokio::task::spawn_blocking(move || {
            let hold = Arc::new(holds.add_hold(&head, strength, expiry_ms)?);
            marks
                .find_newer_height(height, &head)
                .map(|height| (hold, height))
        });
        let (hold, newer_height) = task.await.map_err(ClientError::unavailable)??;
        shared.extend(newer_height.is_none().then(|| (key, Arc::downgrade(&hold))));
        Ok((hold, newer_height))
    }

    /// Sends a record to one node. A node may acknowledge it and drop it, so each call tries others.
    pub(crate) async fn submit_record(&self, request: &SubmitRecord) -> Result<(), ClientError> {
        let submit = async |node| Ok(self.pool.call(node, request, CALL_TIMEOUT).await?);
        self.call_any(choose_read_nodes(&self.genesis), READ_HEDGE_DELAY, submit)
            .await
    }

    /// Executes `operations` atomically, and returns a finalized header that includes them.
    ///
    /// The transaction expires at `deadline`, so it cannot take effect long after a timeout.
    pub async fn execute_transaction(
        &self,
        operations: Vec<Operation>,
        deadline: Instant,
    ) -> Result<Header, ClientError> {
        let lifetime = deadline
            .saturating_duration_since(Instant::now())
            .min(MAX_TRANSACTION_LIFETIME);
        let expires_at_ms = self.clock.now_ms() + lifetime.as_millis() as u64;
        let signed = self.sign(Transaction {
            nonce: rand::random(),
            expires_at_ms,
            operations,
        });
        let id = TransactionId::compute(&signed);
        let request = SubmitRecord(Record::Transaction(signed));
        request.0.check(&self.genesis)?;

        let submit_repeatedly = async {
            loop {
                match self.submit_record(&request).await {
                    Err(error) if !error.is_retryable() => return error,
                    _ => tokio::time::sleep(RESUBMIT_INTERVAL).await,
                }
            }
        };
        let (header, result) = tokio::select! {
            outcome = self.wait_for_outcome(id, deadline) => outcome?,
            refusal = submit_repeatedly => return Err(refusal),
        };
        result.map(|()| header)
    }

    async fn wait_for_outcome(
        &self,
        id: TransactionId,
        deadline: Instant,
    ) -> Result<(Header, Result<(), ClientError>), ClientError> {
        let mut min_height = 0;
        loop {
            let read_outcome = || {
                let header = self.choose_recent_header(false, min_height);
                self.read_state(header, vec![StateQuery::Outcome(id)], |state| {
                    state.get_outcome(id)
                })
            };
            let read = retry_until(deadline, read_outcome).await.map_err(|error| {
                ClientError::new(error.kind, format!("the statement was not confirmed, and may or may not have taken effect: {error}"))
            })?;
            match &read.value {
                Some(outcome) => {
                    return Ok((*read.header(), outcome.result.clone().map_err(Into::into)));
                }
                None => min_height = read.header().height + 1,
            }
        }
    }
}

fn choose_read_nodes(genesis: &Genesis) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(genesis.list_nodes().map(|(node, _)| node));
    nodes.shuffle(&mut rand::rng());
    let mut clusters = std::collections::HashSet::new();
    nodes
        .into_iter()
        .filter(|node| clusters.insert(node.cluster))
        .take(genesis.candidate_count())
        .collect()
}
