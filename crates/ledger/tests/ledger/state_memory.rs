//! The limit that the nodes' memory budgets put on the whole state.

use tallyhouse_ledger::{
    Complaint, DictionaryUsage, LaneId, Operation, Record, Rejection, State, StateReader, TableId,
    VersionReport,
    testing::{TestChain, derive_user_key},
};
use tallyhouse_primitives::ClusterId;
use tallyhouse_schema::{Column, DataType, Role, TableSchema, Value};

fn report_budgets(chain: &mut TestChain, budgets_mib: impl IntoIterator<Item = u64>) {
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
    let mut transfer_credit = |index| transfer_one_credit(&mut chain, 0, index);
    (1..500).try_for_each(&mut transfer_credit).unwrap();
    assert_memory_limit((500..600).try_for_each(&mut transfer_credit));
    transfer_credit(1).unwrap();
}

/// Also renews the heartbeats, with budgets of 1 MiB, for every hundredth `recipient`.
fn transfer_one_credit(
    chain: &mut TestChain,
    sender: u32,
    recipient: u32,
) -> Result<(), Rejection> {
    let operation = Operation::Transfer {
        recipient: derive_user_key(recipient).identity(),
        amount: 1,
    };
    if recipient.is_multiple_of(100) {
        report_budgets(chain, [1; 4]);
    }
    chain.execute_operation(&derive_user_key(sender), operation)
}

#[test]
fn budgets_of_inactive_nodes_do_not_count() {
    let mut chain = TestChain::new(4, 2);
    let table = create_table(&mut chain, "t");
    report_budgets(&mut chain, [9, 9, 9, 9, 9, 1, 1, 1]);
    assert_memory_limit(register_values(&mut chain, table, 2_000));
    for _ in 0..5 {
        report_budgets(&mut chain, [0, 0, 9, 9, 9]);
    }
    register_values(&mut chain, table, 2_000).unwrap();
    report_budgets(&mut chain, [u64::MAX, u64::MAX, 9, 9, 9]);
    assert_memory_limit(register_values(&mut chain, table, 16_000));
}

#[test]
fn accounts_and_tables_do_not_exclude_each_other() {
    let mut chain = TestChain::new(4, 1);
    let table = create_table(&mut chain, "t");
    register_values(&mut chain, table, 10_000).unwrap();
    report_budgets(&mut chain, [1; 4]);
    (1..100).for_each(|index| transfer_one_credit(&mut chain, 0, index).unwrap());
    chain
        .execute_operation(&derive_user_key(0), Operation::DropTable { table })
        .unwrap();
    assert_memory_limit((100..600).try_for_each(|index| transfer_one_credit(&mut chain, 0, index)));
    let table = create_table(&mut chain, "t");
    register_values(&mut chain, table, 1_000).unwrap();
}

#[test]
fn one_credit_that_passes_through_new_keys_fills_no_limit() {
    let mut chain = TestChain::new(4, 1);
    report_budgets(&mut chain, [1; 4]);
    for index in 0..700 {
        transfer_one_credit(&mut chain, index, index + 1).unwrap();
    }
    let accounts = (1..=700).map(|x| chain.state.get_account(derive_user_key(x).identity()));
    let stored = Vec::from_iter(accounts.filter(|account| account.received == 1));
    assert!((100..200).contains(&stored.len()), "{}", stored.len());
    assert_eq!(stored.iter().map(|x| x.balance).sum::<u64>(), 1);
}

#[test]
fn dropped_tables_and_withdrawn_escrows_fill_no_limit() {
    let (mut chain, owner) = (TestChain::new(4, 1), derive_user_key(0));
    for index in 0..300 {
        if index % 20 == 0 {
            report_budgets(&mut chain, [1; 4]);
        }
        let table = create_table(&mut chain, "t");
        let operations = [
            Operation::FundEscrows {
                table,
                clusters: (0..4).map(ClusterId).collect(),
                balance: 1,
            },
            Operation::CloseEscrows { table },
            Operation::DropTable { table },
        ];
        for operation in operations {
            chain.execute_operation(&owner, operation).unwrap();
        }
        chain.next_timestamp_ms += chain.genesis.parameters().escrow_withdrawal_delay_ms;
        chain
            .execute_operation(&owner, Operation::WithdrawEscrows { table })
            .unwrap();
    }
}

#[test]
fn complaints_of_one_node_fill_no_limit() {
    let mut chain = TestChain::new(4, 1);
    let table = create_table(&mut chain, "t");
    report_budgets(&mut chain, [1; 4]);
    let (node, _) = chain.genesis.list_nodes().next().unwrap();
    let records = Vec::from_iter((0..500).map(|index| {
        let complaint = Complaint {
            table,
            lane: LaneId::Bulk(index),
            epoch: 0,
            expires_at_height: chain.state.header().height + 1,
        };
        Record::Complaint(chain.sign_as_node(node, complaint))
    }));
    assert!(chain.commit_records(&records).iter().all(Result::is_ok));
    create_table(&mut chain, "u");
}

#[test]
fn default_budgets_admit_the_metadata_quota() {
    // The longest texts, texts of 16 bytes, and the shortest integers.
    for (thread_count, column_count, value_count) in
        [(1, 2, 253_000), (2, 28, 260_000), (4, 256, 132_128)]
    {
        let (mut chain, owner) = (TestChain::new(4, 1), derive_user_key(0));
        let columns = (0..column_count)
            .map(|index| Column::new(format!("c{index}"), DataType::Integer, Role::Dimension));
        let table = chain.create_table(&owner, "t", TableSchema::new(columns.collect()).unwrap());
        let operation = Operation::ReserveValues {
            table,
            nonce: [0; 16],
            overlap: None,
            usage: DictionaryUsage {
                value_counts: (0..column_count)
                    .map(|index| (index, value_count))
                    .collect(),
                byte_count: 125 << 20,
            },
        };
        report_budgets(&mut chain, [thread_count * 512; 4]);
        assert_memory_limit(chain.execute_operation(&owner, operation.clone()));
        report_budgets(&mut chain, [thread_count * 1_024; 4]);
        chain.execute_operation(&owner, operation).unwrap();
    }
}
