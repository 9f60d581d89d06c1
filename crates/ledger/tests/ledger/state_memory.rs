//! The limit that the nodes' memory budgets put on the whole state.

use tallyhouse_ledger::{
    Operation, Record, Rejection, State, TableId, VersionReport,
    testing::{TestChain, derive_user_key},
};
use tallyhouse_schema::{Column, DataType, Role, TableSchema, Value};

fn report_budgets(chain: &mut TestChain, budgets_mib: [u64; 4]) {
    for _ in 0..=chain.genesis.compute_heartbeat_interval() {
        chain.commit_records(&[]);
    }
    let header = *chain.state.header();
    for ((node, _), budget_mib) in chain.genesis.clone().list_nodes().zip(budgets_mib) {
        let report = VersionReport {
            version: header.version,
            memory_budget_mib: Some(budget_mib),
            height: header.height,
        };
        chain
            .commit_record(Record::VersionReport(chain.sign_as_node(node, report)))
            .unwrap();
    }
}

fn create_table(chain: &mut TestChain, name: &str) -> TableId {
    let schema = TableSchema::new(vec![Column::new("x", DataType::Integer, Role::Dimension)]);
    chain.create_table(&derive_user_key(0), name, schema.unwrap())
}

fn register_values(chain: &mut TestChain, table: TableId, count: i128) -> Result<(), Rejection> {
    let values = (0..count).map(Value::Integer).collect();
    chain.execute_operation(
        &derive_user_key(0),
        Operation::RegisterValues {
            table,
            column: 0,
            values,
        },
    )
}

fn assert_memory_limit(result: Result<(), Rejection>) {
    let error = result.unwrap_err();
    assert!(error.to_string().contains("memory_budget_mib"), "{error}");
}

#[test]
fn limit_follows_the_budgets_of_all_but_f_clusters() {
    let mut chain = TestChain::new(4, 1);
    let table = create_table(&mut chain, "t");
    report_budgets(&mut chain, [0, 1, u64::MAX, 9]);
    register_values(&mut chain, table, 1_000).unwrap();
    let loaded = State::from_snapshot(chain.genesis.clone(), chain.state.to_snapshot()).unwrap();
    assert_memory_limit(register_values(&mut chain, table, 2_000));
    loaded.apply_block(chain.blocks.last().unwrap()).unwrap();
    report_budgets(&mut chain, [0, 2, 2, 2]);
    register_values(&mut chain, table, 2_000).unwrap();
}

#[test]
fn state_above_its_limit_accepts_known_values_and_can_shrink() {
    let mut chain = TestChain::new(4, 1);
    let [table, other_table] = ["t", "u"].map(|name| create_table(&mut chain, name));
    register_values(&mut chain, table, 10_000).unwrap();
    report_budgets(&mut chain, [1; 4]);
    register_values(&mut chain, table, 10_000).unwrap();
    assert_memory_limit(register_values(&mut chain, other_table, 1));
    chain
        .execute_operation(&derive_user_key(0), Operation::DropTable { table })
        .unwrap();
    register_values(&mut chain, other_table, 1).unwrap();
}

#[test]
fn new_accounts_are_limited_and_existing_ones_keep_working() {
    let mut chain = TestChain::new(4, 1);
    report_budgets(&mut chain, [1; 4]);
    let mut transfer_credit = |index| {
        let recipient = derive_user_key(index).identity();
        chain.execute_operation(
            &derive_user_key(0),
            Operation::Transfer {
                recipient,
                amount: 1,
            },
        )
    };
    (1..500).try_for_each(&mut transfer_credit).unwrap();
    assert_memory_limit((500..600).try_for_each(&mut transfer_credit));
    transfer_credit(1).unwrap();
}
