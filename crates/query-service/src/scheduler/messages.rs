//! The calls between the schedulers of two nodes.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyhouse_primitives::{Digest, Signed, codec};
use tallyhouse_rpc::{
    Rpc,
    messages::query::{MAX_ANSWER_BYTES, MAX_QUERY_REQUEST_BYTES, QueryRequest},
};

use super::{load::LoadReport, machine::Demand};

/// Names a job within its query, and carries its inputs.
pub trait JobId: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: &'static str;
    const MAX_ENCODED_BYTES: usize = 64 << 10;
    type Output: Serialize + DeserializeOwned + Send + Sync + 'static;
}

/// Runs one job of a request that the buyer signed for the calling coordinator.
#[derive(Serialize, Deserialize)]
pub struct RunJob<I> {
    /// An encoded `Signed<QueryRequest>`, which a worker decodes once for all jobs of the query.
    pub request: Bytes,
    pub id: I,
    /// The name by which [`GetJobProgress`] finds the job.
    #[serde(with = "codec::Extension::<6>")]
    pub key: Option<Digest>,
    #[serde(with = "codec::Extension::<4>")]
    pub weight: Option<JobWeight>,
    /// The CPU time of the query's missing work, and of its steps after the pieces. They set its rank.
    pub query_cpu_ms: u32,
    /// The worker refuses the job behind a longer backlog.
    #[serde(with = "codec::Extension::<4>")]
    pub max_backlog_ms: Option<u32>,
    pub later_cpu_ms: u32,
}

/// How many answers depend on a job.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct JobWeight {
    pub waiters: SetWaiterCount,
    pub is_hedge: bool,
    pub is_continuation: bool,
}

#[derive(Serialize, Deserialize)]
pub struct JobReply<T> {
    pub output: Arc<T>,
    /// The CPU time that the job took, or 0 if its result was cached.
    pub cpu_us: u32,
    pub load: LoadReport,
}

impl<I> RunJob<I> {
    pub fn new(request: &Signed<QueryRequest>, id: I) -> Self {
        Self {
            request: codec::encode(request).into(),
            id,
            key: None,
            query_cpu_ms: 0,
            max_backlog_ms: None,
            later_cpu_ms: 0,
            weight: None,
        }
    }
}

impl<I: JobId> Rpc for RunJob<I> {
    const METHOD: &'static str = I::METHOD;
    const MAX_REQUEST_BYTES: usize = MAX_QUERY_REQUEST_BYTES + I::MAX_ENCODED_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_ANSWER_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 8_192;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = JobReply<I::Output>;
}

/// Returns a worker's load, and the state of the job with each of these keys.
#[derive(Serialize, Deserialize)]
pub struct GetWorkerLoad(pub Vec<Digest>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum JobState {
    Cached,
    Pending,
    Missing,
}

#[derive(Serialize, Deserialize)]
pub struct WorkerLoad {
    pub job_states: Vec<JobState>,
    pub load: LoadReport,
}

impl Rpc for GetWorkerLoad {
    const METHOD: &'static str = "/tallyhouse.v1.Query/GetWorkerLoad";
    const MAX_REQUEST_BYTES: usize = 64 << 10;
    const MAX_RESPONSE_BYTES: usize = 72 << 10;
    const REQUIRES_NODE_KEY: bool = true;
    const IS_IMMEDIATE: bool = true;
    type Response = WorkerLoad;
}

/// Returns a worker's load, and the progress of the job with this key.
#[derive(Serialize, Deserialize)]
pub struct GetJobProgress(pub Digest);

#[derive(Serialize, Deserialize)]
pub struct JobProgress {
    /// The CPU time that the job's task has got, if it is queued or running.
    pub cpu_ms: Option<u32>,
    pub load: LoadReport,
}

impl Rpc for GetJobProgress {
    const METHOD: &'static str = "/tallyhouse.v1.Query/GetJobProgress";
    const REQUIRES_NODE_KEY: bool = true;
    const IS_IMMEDIATE: bool = true;
    type Response = JobProgress;
}

/// Tells a worker how many requests wait for the calling coordinator's jobs of one plan.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct SetWaiterCount {
    pub plan_id: Digest,
    pub waiter_count: u32,
}

impl Rpc for SetWaiterCount {
    const METHOD: &'static str = "/tallyhouse.v1.Query/SetWaiterCount";
    const REQUIRES_NODE_KEY: bool = true;
    type Response = ();
}

/// Returns whether the node runs on the caller's machine, in which case it records the demand.
#[derive(Serialize, Deserialize)]
pub struct ShareDemand {
    pub(super) machine_id: Digest,
    pub(super) demand: Demand,
}

impl Rpc for ShareDemand {
    const METHOD: &'static str = "/tallyhouse.v1.Query/ShareDemand";
    const REQUIRES_NODE_KEY: bool = true;
    type Response = bool;
}
