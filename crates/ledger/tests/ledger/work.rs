//! The limit on the work of a block.

use tallyhouse_ledger::{
    BatchInfo, LaneId, MAX_BLOCK_WORK, Operation, Record, SessionId, Transaction,
    testing::{TestChain, derive_user_key},
};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema, Value};

#[test]
fn an_oversized_transaction_of_an_old_client_fits_beside_an_append_but_not_twice() {
    let (mut chain, owner) = (TestChain::new(4, 1), derive_user_key(0));
    let schema = TableSchema::new(vec![Column::new("x", DataType::Integer, Role::Dimension)]);
    let table = chain.create_table(&owner, "t", schema.unwrap());
    let batch = BatchInfo {
        writer: owner.identity(),
        session: SessionId {
            expires_at_ms: SessionId::NEVER_EXPIRES,
            nonce: [0; 16],
        },
        sequence: 0,
        content_digest: Digest::default(),
        row_count: 1,
    };
    let mut lane = chain.state.get_lane(table, LaneId::Stream(0)).unwrap();
    let chunk = chain.build_synthetic_chunk(&mut lane, vec![batch], |_| DayRange::EMPTY);
    let values = (0..60_000).map(Value::Integer).collect();
    let transaction = Transaction {
        nonce: Default::default(),
        expires_at_ms: 0,
        operations: vec![Operation::RegisterValues {
            table,
            column: 0,
            values,
        }],
    };
    let registration = Record::Transaction(owner.sign(chain.genesis.network_id(), transaction));
    let [append_work, registration_work] =
        [chain.certify_chunk(chunk), registration].map(|x| x.estimate_work(&chain.genesis));
    assert!(append_work + registration_work <= MAX_BLOCK_WORK);
    assert!(2 * registration_work > MAX_BLOCK_WORK);
}
