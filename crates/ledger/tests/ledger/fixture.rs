//! A chain with one table.

use std::ops::Range;

use tallyhouse_ledger::{testing::*, *};
use tallyhouse_ledger_types::*;
use tallyhouse_plan::{Aggregate, AggregatePolicy, Expr, QueryPlan, ViewDefinition};
use tallyhouse_primitives::{Digest, Identity, SigningKey};
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};

/// The rows of a segment in `Geometry::SMALLEST`.
pub const SEGMENT_ROWS: u32 = 1_024;
pub const STREAM: LaneId = LaneId::Stream(0);

pub struct Fixture {
    pub chain: TestChain,
    pub owner: SigningKey,
    pub table: TableId,
    session_count: u128,
}

pub fn build_schema() -> TableSchema {
    TableSchema::new(vec![
        Column::new(
            "kind",
            DataType::Varchar { max_length: None },
            Role::Dimension,
        ),
        Column::new("day", DataType::Date, Role::Time),
        Column::new("size", DataType::Integer, Role::Measure),
    ])
    .unwrap()
}

pub fn build_view() -> ViewDefinition {
    ViewDefinition {
        has_implicit_columns: false,
        has_row_keys: false,
        kind: tallyhouse_plan::ViewKind::Materialized,
        is_merged: false,
        sql: "SELECT kind, count(*) FROM events GROUP BY 1".into(),
        plan: QueryPlan {
            filter: Expr::TRUE,
            group_keys: vec![Expr::Value(0)],
            aggregates: vec![Aggregate::COUNT_ROWS],
            outer: None,
            suppression: None,
        },
    }
}

pub fn build_terms(price: u64) -> AggregateTerms {
    AggregateTerms {
        policy: AggregatePolicy::default(),
        price,
        query_budget: None,
    }
}

/// One day per 300 rows.
pub fn compute_days(rows: Range<u64>) -> DayRange {
    DayRange {
        first: (rows.start / 300) as i32,
        last: ((rows.end - 1) / 300) as i32,
    }
}

/// Returns the verified result of `read` on the proof of `query`.
pub fn read_proven<T>(state: &State, query: StateQuery, read: impl FnOnce(&ProvenState) -> T) -> T {
    state
        .prove(&[query])
        .unwrap()
        .verify(state.header(), read)
        .unwrap()
}

impl Fixture {
    pub fn new() -> Self {
        Self::from_config(build_genesis_config(10, 2))
    }

    pub fn from_config(config: GenesisConfig) -> Self {
        let mut chain = TestChain::from_config(config);
        let owner = derive_user_key(0);
        let table = chain.create_table(&owner, "events", build_schema());
        Self {
            chain,
            owner,
            table,
            session_count: 0,
        }
    }

    pub fn execute_as_owner(&mut self, operation: Operation) -> Result<(), Rejection> {
        self.chain.execute_operation(&self.owner, operation)
    }

    pub fn add_grant(&mut self, grantee: Grantee, grant: Grant) {
        self.execute_as_owner(Operation::Grant {
            table: self.table,
            grantee,
            grant,
        })
        .unwrap();
    }

    pub fn get_lane(&self, lane: LaneId) -> Lane {
        self.chain.state.get_lane(self.table, lane).unwrap()
    }

    pub fn get_head(&self) -> TableHead {
        self.chain.state.get_table_head(self.table).unwrap().clone()
    }

    /// Returns the first batch of a new session.
    pub fn build_batch(&mut self, writer: Identity, row_count: u32) -> BatchInfo {
        self.session_count += 1;
        let session = SessionId {
            expires_at_ms: self.chain.next_timestamp_ms + 60_000,
            nonce: self.session_count.to_le_bytes(),
        };
        BatchInfo {
            feed: None,
            upsert: None,
            writer,
            session,
            sequence: 0,
            preconditions: Default::default(),
            fence_count: 0,
            content_digest: Digest::default(),
            row_count,
        }
    }

    /// Returns a chunk of the owner's rows that extends `lane`, and advances `lane`.
    pub fn build_chunk(&mut self, lane: &mut Lane, row_count: u32) -> ChunkHeader {
        let batch = self.build_batch(self.owner.identity(), row_count);
        self.chain
            .build_synthetic_chunk(lane, vec![batch], compute_days)
    }

    pub fn commit_chunk(&mut self, chunk: ChunkHeader) -> Result<(), Rejection> {
        self.chain.commit_record(self.chain.certify_chunk(chunk))
    }

    pub fn append_batches(&mut self, lane: LaneId, batches: &[BatchInfo]) -> Result<(), Rejection> {
        let mut lane = self.get_lane(lane);
        self.commit_chunk(self.chain.build_synthetic_chunk(
            &mut lane,
            batches.to_vec(),
            compute_days,
        ))
    }

    pub fn append_rows(&mut self, lane: LaneId, row_count: u32) {
        let batch = self.build_batch(self.owner.identity(), row_count);
        self.append_batches(lane, &[batch]).unwrap();
    }
}

macro_rules! assert_error {
    ($result:expr, $pattern:pat) => {
        match $result {
            Err($pattern) => {}
            actual => panic!("expected Err({}), got {actual:?}", stringify!($pattern)),
        }
    };
}
pub(crate) use assert_error;
