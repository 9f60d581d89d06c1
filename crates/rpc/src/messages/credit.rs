//! The call by which the writers of a table share its stream lanes. See `journal/flow-control.md`.

use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{LaneId, TableId};
use tallyhouse_primitives::{NodeId, Signable, Signed};

use crate::Rpc;

/// The batches that one stream is about to sign.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Demand {
    pub table: TableId,
    /// The lane of rank 0 in the stream's order of lanes.
    pub first_lane: LaneId,
    /// The sequencer of `first_lane`. No other node accepts the request, so none can replay it.
    pub sequencer: NodeId,
    /// Distinguishes the streams of one key.
    pub stream_id: u64,
    /// The rows of each batch.
    pub row_counts: Vec<u32>,
    /// All unsaved rows of the stream, sent or not.
    pub unsaved_row_count: u64,
    /// The most lanes that the stream can use at a time.
    pub max_lane_count: u8,
}

impl Signable for Demand {
    const NAMESPACE: &'static str = "tallyhouse/demand/v6";
}

/// Asks for the lanes of batches. The signer needs the INSERT privilege.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RequestCredit(pub Signed<Demand>);

/// Advice, which no node enforces. Rows are saved exactly once in whichever lane their writer chooses.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Credit {
    /// The rank of the lane for each of [`Demand::row_counts`].
    pub ranks: Vec<u8>,
    /// The number of lanes that the table's streams need.
    pub lane_count: u8,
    /// The most rows that the stream should have sent and unsaved.
    pub window_row_count: u64,
}

impl Rpc for RequestCredit {
    const METHOD: &'static str = "/tallyhouse.v1.Ingest/RequestCredit";
    type Response = Credit;
}
