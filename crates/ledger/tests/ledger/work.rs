//! The limit on the work of a block.

use tallyhouse_ledger::testing::{TestChain, derive_user_key};
use tallyhouse_ledger_types::{
    BatchInfo, BlockContext, LaneId, MAX_BLOCK_WORK, Operation, Record, SessionId, StateReader,
    TableId, Transaction,
};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema, Value};

#[test]
fn an_oversized_transaction_of_an_old_client_fits_beside_an_append_but_not_twice() {
    let (mut chain, owner) = (TestChain::new(4, 1), derive_user_key(0));
    let schema = TableSchema::new(vec![Column::new("x", DataType::Integer, Role::Dimension)]);
    let table = chain.create_table(&owner, "t", schema.unwrap());
    let batch = BatchInfo {
        feed: None,
        upsert: None,
        writer: owner.identity(),
        session: SessionId {
            expires_at_ms: SessionId::NEVER_EXPIRES,
            nonce: [0; 16],
        },
        sequence: 0,
        preconditions: Default::default(),
        fence_count: 0,
        content_digest: Digest::default(),
        row_count: 1,
    };
    let mut lane = chain.state.get_lane(table, LaneId::Stream(0)).unwrap();
    let chunk = chain.build_synthetic_chunk(&mut lane, vec![batch], |_| DayRange::EMPTY);
    let values = (0..60_000).map(Value::Integer).collect();
    let transaction = Transaction {
        nonce: Default::default(),
        order: None,
        expires_at_ms: 0,
        operations: vec![Operation::RegisterValues {
            table,
            column: 0,
            values,
        }],
    };
    let registration = Record::Transaction(owner.sign(chain.genesis.network_id(), transaction));
    let [append_work, registration_work] = [chain.certify_chunk(chunk), registration]
        .map(|x| x.estimate_work(chain.state.membership()));
    assert!(append_work + registration_work <= MAX_BLOCK_WORK);
    assert!(2 * registration_work > MAX_BLOCK_WORK);
}

/// Creates a table, and returns `chunk_count` consecutive appends of 1,024 new sessions each.
fn build_full_chunks(
    chain: &mut TestChain,
    name: &str,
    chunk_count: u128,
) -> (TableId, Vec<Record>) {
    let owner = derive_user_key(0);
    let schema = TableSchema::new(vec![Column::new("x", DataType::Integer, Role::Measure)]);
    let (table, writer) = (
        chain.create_table(&owner, name, schema.unwrap()),
        owner.identity(),
    );
    let mut lane = chain.state.get_lane(table, LaneId::Stream(0)).unwrap();
    let build_batch = |index: u128| BatchInfo {
        feed: None,
        upsert: None,
        writer,
        session: SessionId {
            expires_at_ms: SessionId::NEVER_EXPIRES,
            nonce: index.to_le_bytes(),
        },
        sequence: 0,
        preconditions: Default::default(),
        fence_count: 0,
        content_digest: Digest::default(),
        row_count: 1,
    };
    let chunks = (0..chunk_count).map(|index| {
        let batches = (1_024 * index..1_024 * (index + 1))
            .map(build_batch)
            .collect();
        chain.certify_chunk(chain.build_synthetic_chunk(&mut lane, batches, |_| DayRange::EMPTY))
    });
    (table, chunks.collect())
}

#[test]
fn sessions_of_a_dropped_table_are_deleted_over_several_blocks() {
    let (mut chain, owner) = (TestChain::new(4, 1), derive_user_key(0));
    let (table, chunks) = build_full_chunks(&mut chain, "t", 3);
    assert!(chain.commit_records(&chunks).iter().all(Result::is_ok));
    chain
        .execute_operation(&owner, Operation::DropTable { table })
        .unwrap();
    for expected_count in [2_048, 1_024, 0, 0] {
        assert_eq!(
            chain
                .state
                .get_contribution(table, owner.identity())
                .session_count,
            expected_count
        );
        chain.commit_records(&[]);
    }
}

#[test]
fn full_appends_starve_neither_a_transaction_nor_a_longer_lane() {
    let mut chain = TestChain::new(4, 1);
    let (_, long_lane) = build_full_chunks(&mut chain, "long", 25);
    for chunks in long_lane[..24].chunks(12) {
        chain.commit_records(chunks);
    }
    let (_, short_lane) = build_full_chunks(&mut chain, "short", 24);
    let transfer = Operation::Transfer {
        recipient: derive_user_key(1).identity(),
        amount: 1,
    };
    let expected = [
        long_lane[24].clone(),
        Record::Transaction(chain.sign_transaction(&derive_user_key(0), vec![transfer])),
    ];
    let offered = [&expected[..], &short_lane].concat();
    let (mut state, mut included) = (chain.state, Vec::new());
    for _ in 0..2 {
        let context = BlockContext {
            view: state.header().view + 1,
            timestamp_ms: state.header().timestamp_ms + 1,
        };
        let proposal = state.propose_block(context, &offered).unwrap();
        included.extend(proposal.block.records);
        state = proposal.state;
    }
    assert_eq!(expected.map(|record| included.contains(&record)), [true; 2]);
}
