//! The limit that the nodes' memory budgets put on the whole state.

use std::ops::Range;

use tallyhouse_ledger::{
    State,
    testing::{TestChain, add_clusters, build_genesis_config, derive_user_key, report_budgets},
};
use tallyhouse_ledger_types::{
    AggregateTerms, BatchInfo, Complaint, DictionaryUsage, Grant, GrantUpdate, Grantee, LaneId,
    Operation, Privilege, Record, Rejection, ReservationRequest, SESSION_RETENTION_MS, SessionId,
    StateReader, TableId, TransactionId, Voucher,
};
use tallyhouse_plan::{AggregatePolicy, DimensionUse};
use tallyhouse_primitives::{ClusterId, Digest, Level};
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema, Value};

const ENTRY_BYTES: usize = 768;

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
    let (node, _) = chain.state.membership().list_nodes().next().unwrap();
    let records = Vec::from_iter((0..500).map(|index| {
        let complaint = Complaint {
            table,
            lane: LaneId::Bulk(index),
            epoch: 0,
            skipped_count: 0,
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

pub fn execute_operations(
    chain: &mut TestChain,
    user: u32,
    operations: Vec<Operation>,
) -> Result<(), Rejection> {
    let signed = chain.sign_transaction(&derive_user_key(user), operations);
    let id = TransactionId::compute(&signed);
    chain.commit_record(Record::Transaction(signed))?;
    chain.state.get_outcome(id).unwrap().result
}

fn build_default_terms() -> AggregateTerms {
    AggregateTerms {
        policy: AggregatePolicy::default(),
        price: 1,
        query_budget: None,
    }
}

/// Returns a table of two dimensions, with PUBLIC grants of INSERT and AGGREGATE.
pub fn create_public_table(chain: &mut TestChain) -> TableId {
    let columns = ["x", "y"].map(|name| Column::new(name, DataType::Integer, Role::Dimension));
    let schema = TableSchema::new(columns.into()).unwrap();
    let table = chain.create_table(&derive_user_key(0), "public", schema);
    let grants = [Grant::Insert, Grant::Aggregate(build_default_terms())];
    let operations = grants.map(|grant| Operation::Grant {
        table,
        grantee: Grantee::Public,
        grant,
    });
    execute_operations(chain, 0, operations.into()).unwrap();
    table
}

fn update_public_terms(
    chain: &mut TestChain,
    table: TableId,
    update: fn(&mut AggregateTerms),
) -> Result<(), Rejection> {
    let grantee = Grantee::Public;
    let current = chain.state.get_aggregate_terms(table, grantee).unwrap();
    let mut terms = current.clone();
    update(&mut terms);
    let operation = Operation::UpdateGrant(GrantUpdate {
        table,
        grantee,
        expected_digest: Some(current.compute_digest()),
        terms,
        resets_claims: false,
    });
    chain.execute_operation(&derive_user_key(0), operation)
}

/// Checks that the PUBLIC grant of `table` can be narrowed and revoked, but not enlarged.
fn assert_grant_can_be_narrowed(chain: &mut TestChain, table: TableId) {
    let updates: [fn(&mut AggregateTerms); 4] = [
        |terms| terms.price = u64::MAX,
        |terms| terms.query_budget = Some(5),
        |terms| terms.policy.suppression.min_group_size = 1_000,
        |terms| terms.policy.dimension_sets = vec![[0].into()],
    ];
    for update in updates {
        update_public_terms(chain, table, update).unwrap();
    }
    let result = update_public_terms(chain, table, |terms| {
        terms.policy.dimension_sets = vec![[0].into(); 100]
    });
    assert!(matches!(result, Err(Rejection::LimitExceeded { .. })));
    let requested = DimensionUse {
        column: 1,
        breakdown_row_count: Some(0),
    };
    let claim = Operation::ClaimDimension { table, requested };
    execute_operations(chain, 1, vec![claim]).unwrap();
    let revocation = Operation::Revoke {
        table,
        grantee: Grantee::Public,
        privilege: Privilege::Aggregate,
    };
    execute_operations(chain, 0, vec![revocation, Operation::DropTable { table }]).unwrap();
}

#[test]
fn a_grant_can_be_narrowed_above_the_limit() {
    let mut chain = TestChain::new(4, 1);
    let table = create_public_table(&mut chain);
    register_values(&mut chain, table, 10_000).unwrap();
    report_budgets(&mut chain, [1; 4]);
    assert_grant_can_be_narrowed(&mut chain, table);
}

#[test]
fn one_key_can_be_restricted_under_a_public_grant_at_the_limit() {
    let mut chain = TestChain::new(4, 1);
    let (table, private_table) = (
        create_public_table(&mut chain),
        create_table(&mut chain, "t"),
    );
    report_budgets(&mut chain, [1; 4]);
    register_values(&mut chain, table, 1_500).unwrap();
    assert_memory_limit((1_501..1_600).try_for_each(|x| register_values(&mut chain, table, x)));
    let mut restrict_key = |table, user| {
        let operation = Operation::UpdateGrant(GrantUpdate {
            table,
            grantee: Grantee::Key(derive_user_key(user).identity()),
            expected_digest: None,
            terms: AggregateTerms {
                query_budget: Some(1),
                ..build_default_terms()
            },
            resets_claims: false,
        });
        execute_operations(&mut chain, 0, vec![operation])
    };
    assert_memory_limit(restrict_key(private_table, 1));
    restrict_key(table, 1).unwrap();
    assert_memory_limit((2..100).try_for_each(|user| restrict_key(table, user)));
}

#[test]
fn the_networks_quotas_are_listed_once_its_budget_is_known() {
    let mut chain = TestChain::new(4, 1);
    assert_eq!(chain.state.list_fullest_quotas(), []);
    report_budgets(&mut chain, [1; 4]);
    let quotas = chain.state.list_fullest_quotas();
    assert_eq!(quotas.len(), 3);
    assert!(
        quotas.iter().all(|quota| quota.limit < 1 << 20),
        "{quotas:?}"
    );
}

#[test]
fn a_grant_can_be_narrowed_at_the_metadata_quota() {
    let mut config = build_genesis_config(4, 1);
    config.parameters.table_deposit = 1;
    config.parameters.metadata_bytes_per_deposit_credit = 64;
    let mut chain = TestChain::from_config(config);
    let table = create_public_table(&mut chain);
    let result = (1..64).try_for_each(|count| register_values(&mut chain, table, count));
    assert!(result.unwrap_err().to_string().contains("its deposit"));
    assert_grant_can_be_narrowed(&mut chain, table);
}

fn fund_escrow(
    chain: &mut TestChain,
    table: TableId,
    buyer: u32,
    cluster: u16,
) -> Result<(), Rejection> {
    let operation = Operation::FundEscrows {
        table,
        clusters: vec![ClusterId(cluster)],
        balance: 1,
    };
    execute_operations(chain, buyer, vec![operation])
}

/// Settles `count` answers of one credit each with cluster 0.
pub fn settle_answers(
    chain: &mut TestChain,
    table: TableId,
    buyer: u32,
    count: u64,
) -> Result<(), Rejection> {
    let voucher = Voucher {
        table,
        cluster: ClusterId(0),
        answer_count: count,
        amount: count,
    };
    let signed = derive_user_key(buyer).sign(chain.genesis.network_id(), voucher);
    chain.commit_record(Record::Settlement(signed))
}

/// Adds accounts with credits until they exceed their limit under budgets of 1 MiB.
fn exceed_payment_limit(chain: &mut TestChain) {
    for first_index in [1_000, 1_200, 1_400] {
        let operations = (first_index..first_index + 200).map(|index| Operation::Transfer {
            recipient: derive_user_key(index).identity(),
            amount: 1,
        });
        execute_operations(chain, 0, operations.collect()).unwrap();
    }
    report_budgets(chain, [1; 4]);
}

#[test]
fn a_transfer_to_an_empty_account_is_limited() {
    let mut chain = TestChain::new(4, 1);
    transfer_one_credit(&mut chain, 0, 11).unwrap();
    transfer_one_credit(&mut chain, 11, 1).unwrap();
    exceed_payment_limit(&mut chain);
    assert_memory_limit(transfer_one_credit(&mut chain, 0, 11));
}

#[test]
fn above_the_limit_only_open_escrows_that_have_paid_are_refilled() {
    let mut chain = TestChain::new(4, 1);
    let table = create_public_table(&mut chain);
    let [paying_buyer, withdrawn_buyer, unfunded_buyer, closed_buyer] = [1, 2, 3, 4];
    for buyer in [paying_buyer, withdrawn_buyer, closed_buyer] {
        fund_escrow(&mut chain, table, buyer, 0).unwrap();
    }
    for buyer in [paying_buyer, unfunded_buyer] {
        settle_answers(&mut chain, table, buyer, 2).unwrap();
    }
    for buyer in [withdrawn_buyer, closed_buyer] {
        execute_operations(&mut chain, buyer, vec![Operation::CloseEscrows { table }]).unwrap();
    }
    chain.next_timestamp_ms += chain.genesis.parameters().escrow_withdrawal_delay_ms;
    let withdrawal = vec![Operation::WithdrawEscrows { table }];
    execute_operations(&mut chain, withdrawn_buyer, withdrawal.clone()).unwrap();
    exceed_payment_limit(&mut chain);

    assert_memory_limit(fund_escrow(&mut chain, table, withdrawn_buyer, 0));
    assert_memory_limit(fund_escrow(&mut chain, table, unfunded_buyer, 0));
    fund_escrow(&mut chain, table, paying_buyer, 0).unwrap();
    settle_answers(&mut chain, table, paying_buyer, 2).unwrap();
    assert_eq!(chain.state.get_revenue(table).unwrap().total, 2);
    execute_operations(&mut chain, closed_buyer, withdrawal).unwrap();
}

pub fn build_first_batch(writer: u32, nonce: u8) -> BatchInfo {
    BatchInfo {
        feed: None,
        upsert: None,
        writer: derive_user_key(writer).identity(),
        session: SessionId {
            expires_at_ms: SessionId::NEVER_EXPIRES,
            nonce: [nonce; 16],
        },
        sequence: 0,
        row_count: 1,
        preconditions: Default::default(),
        fence_count: 0,
        content_digest: Digest::default(),
    }
}

pub fn save_batch(chain: &mut TestChain, table: TableId, batch: BatchInfo) {
    let mut lane = chain.state.get_lane(table, LaneId::Stream(0)).unwrap();
    let chunk = chain.build_synthetic_chunk(&mut lane, vec![batch], |_| DayRange::EMPTY);
    chain.commit_record(chain.certify_chunk(chunk)).unwrap();
}

/// Runs `add_entries` for new keys without credits, with budgets of 1 MiB, until it is refused.
fn fill_with_free_keys(
    chain: &mut TestChain,
    mut add_entries: impl FnMut(&mut TestChain, u32) -> Result<(), Rejection>,
) {
    assert_memory_limit((100u32..400).try_for_each(|user| {
        if user.is_multiple_of(50) {
            report_budgets(chain, [1; 4]);
        }
        add_entries(chain, user)
    }));
}

#[test]
fn settlements_of_free_keys_are_limited_and_payments_continue() {
    let mut chain = TestChain::new(4, 1);
    let table = create_public_table(&mut chain);
    fill_with_free_keys(&mut chain, |chain, x| settle_answers(chain, table, x, 1));
    settle_answers(&mut chain, table, 100, 2).unwrap();
    save_batch(&mut chain, table, build_first_batch(500, 0));
    fund_escrow(&mut chain, table, 1, 0).unwrap();
    settle_answers(&mut chain, table, 1, 1).unwrap();
    execute_operations(&mut chain, 500, vec![Operation::ClaimRevenue { table }]).unwrap();
    let account = chain.state.get_account(derive_user_key(500).identity());
    assert_eq!(account.balance, 1);
    create_table(&mut chain, "t");
}

#[test]
fn sessions_of_free_keys_are_limited_and_other_writes_continue() {
    let mut chain = TestChain::new(4, 1);
    let table = create_public_table(&mut chain);
    fill_with_free_keys(&mut chain, |chain, writer| {
        let batch = build_first_batch(writer, 0);
        chain.state.check_batch(table, &batch)?;
        save_batch(chain, table, batch);
        Ok(())
    });
    let grant = Operation::Grant {
        table,
        grantee: Grantee::Key(derive_user_key(500).identity()),
        grant: Grant::Insert,
    };
    execute_operations(&mut chain, 0, vec![grant]).unwrap();
    // The owner, a key with credits, an existing session, and a key with its own grant.
    for writer in [0, 1, 100, 500] {
        (chain
            .state
            .check_batch(table, &build_first_batch(writer, 0)))
        .unwrap();
    }
    assert_memory_limit(chain.state.check_batch(table, &build_first_batch(100, 1)));
}

#[test]
fn row_reservations_of_free_keys_are_limited() {
    let mut chain = TestChain::new(4, 1);
    let table = create_public_table(&mut chain);
    fill_with_free_keys(&mut chain, |chain, writer| {
        let operation = Operation::ReserveRows(ReservationRequest {
            table,
            id: build_first_batch(writer, 0).session,
            row_count: 1,
            days: DayRange::EMPTY,
        });
        execute_operations(chain, writer, vec![operation])
    });
}

#[test]
fn lanes_that_free_keys_reserve_do_not_fill_the_limit_on_tables() {
    let mut chain = TestChain::new(4, 1);
    // As after the migration to format 4, a reservation now stores its lane.
    chain.change_membership(|_| {});
    let table = create_public_table(&mut chain);
    let row_count = chain.genesis.geometry().row_capacity(Level::Segment) as u32;
    let result = (100u32..600).try_for_each(|writer| {
        if writer.is_multiple_of(50) {
            // The earlier reservations are deleted, and their lanes stay.
            chain.next_timestamp_ms += SESSION_RETENTION_MS;
            report_budgets(&mut chain, [1; 4]);
        }
        let mut id = build_first_batch(writer, 0).session;
        id.expires_at_ms = chain.state.header().timestamp_ms + 1;
        let operation = Operation::ReserveRows(ReservationRequest {
            table,
            id,
            row_count,
            days: DayRange::EMPTY,
        });
        execute_operations(&mut chain, writer, vec![operation])
    });
    create_table(&mut chain, "other");
    assert_memory_limit(result);
}

#[test]
fn escrows_that_one_credit_leaves_behind_are_limited() {
    let mut chain = TestChain::new(4, 1);
    let table = create_public_table(&mut chain);
    fill_with_free_keys(&mut chain, |chain, buyer| {
        transfer_one_credit(chain, 0, buyer).unwrap();
        fund_escrow(chain, table, buyer, 0)?;
        settle_answers(chain, table, buyer, 1).unwrap();
        Ok(())
    });
}

/// Registers `values`, and reserves capacity for the later ones below `end`, as a load does.
fn register_load_batch(
    chain: &mut TestChain,
    table: TableId,
    values: Range<u32>,
    end: u32,
) -> Result<(), Rejection> {
    let later_count = end - values.end;
    let reservation = Operation::ReserveValues {
        table,
        nonce: [0; 16],
        usage: DictionaryUsage {
            value_counts: (later_count > 0)
                .then_some((0, later_count))
                .into_iter()
                .collect(),
            byte_count: 3 * u64::from(later_count),
        },
        overlap: None,
    };
    let registration = Operation::RegisterValues {
        table,
        column: 0,
        values: values.map(|x| Value::Integer(x.into())).collect(),
    };
    execute_operations(chain, 0, vec![reservation, registration])
}

#[test]
fn the_reservation_of_a_dropped_table_blocks_no_load() {
    let mut chain = TestChain::new(4, 1);
    let [table, other] = ["t", "u"].map(|name| create_table(&mut chain, name));
    report_budgets(&mut chain, [1; 4]);
    register_load_batch(&mut chain, table, 0..10, 1_400).unwrap();
    execute_operations(&mut chain, 0, vec![Operation::SoftDropTable { table }]).unwrap();
    register_load_batch(&mut chain, other, 0..10, 1_400).unwrap();
    register_load_batch(&mut chain, other, 10..1_400, 1_400).unwrap();
}

/// An open bug: journal/bugs/state-limit-stops-load-halfway.md.
#[test]
#[should_panic(expected = "the load failed halfway")]
fn rows_of_other_writes_do_not_stop_a_load_halfway() {
    let mut chain = TestChain::new(4, 1);
    let [table, other] = ["t", "u"].map(|name| create_table(&mut chain, name));
    report_budgets(&mut chain, [1; 4]);
    register_load_batch(&mut chain, table, 0..500, 1_500).unwrap();
    // Each batch adds units, which the limit never refuses.
    let row_count = chain.genesis.geometry().row_capacity(Level::Segment) as u32;
    for index in 0..20 {
        let batch = BatchInfo {
            row_count,
            ..build_first_batch(0, index)
        };
        save_batch(&mut chain, other, batch);
    }
    register_load_batch(&mut chain, table, 500..1_500, 1_500).expect("the load failed halfway");
}

#[test]
fn a_load_near_the_limit_adds_all_of_its_values_or_none() {
    let mut chain = TestChain::new(4, 1);
    let table = create_table(&mut chain, "t");
    report_budgets(&mut chain, [1; 4]);
    let mut load_values = |end: &u32| {
        if register_load_batch(&mut chain, table, 0..500, *end).is_err() {
            return false;
        }
        // The load's own rows also grow the table.
        save_batch(&mut chain, table, build_first_batch(0, 0));
        register_load_batch(&mut chain, table, 500..1_000, *end).unwrap();
        register_load_batch(&mut chain, table, 1_000..*end, *end).unwrap();
        true
    };
    let accepted_count = (1_001..2_200).rev().step_by(10).find(&mut load_values);
    assert!((1_500..1_600).contains(&accepted_count.unwrap()));
}

#[test]
fn of_concurrent_loads_above_the_limit_the_refused_one_adds_no_value() {
    for is_first_killed in [false, true] {
        let mut chain = TestChain::new(4, 1);
        let [first, second] = ["t", "u"].map(|name| create_table(&mut chain, name));
        report_budgets(&mut chain, [1; 4]);
        register_load_batch(&mut chain, first, 0..10, 1_400).unwrap();
        assert_eq!(
            register_load_batch(&mut chain, second, 0..10, 1_400),
            Err(Rejection::ValuesReserved)
        );
        if is_first_killed {
            chain.next_timestamp_ms += tallyhouse_ledger_types::VALUE_RESERVATION_LIFETIME_MS;
            report_budgets(&mut chain, [1; 4]);
            register_load_batch(&mut chain, second, 0..10, 1_400).unwrap();
            register_load_batch(&mut chain, second, 10..1_400, 1_400).unwrap();
        } else {
            register_load_batch(&mut chain, first, 10..1_400, 1_400).unwrap();
            assert_memory_limit(register_load_batch(&mut chain, second, 0..10, 1_400));
        }
    }
}

#[test]
fn free_keys_of_a_deleted_table_do_not_block_a_new_writer() {
    let mut chain = TestChain::new(4, 1);
    let table = create_public_table(&mut chain);
    fill_with_free_keys(&mut chain, |chain, x| settle_answers(chain, table, x, 1));
    execute_operations(&mut chain, 0, vec![Operation::DropTable { table }]).unwrap();
    let table = create_public_table(&mut chain);
    (chain.state.check_batch(table, &build_first_batch(500, 0))).unwrap();
}

/// An open bug: journal/bugs/entries-skip-state-limit.md.
#[test]
#[should_panic(expected = "other keys have used up the share")]
fn free_keys_do_not_block_a_new_writer_of_another_table() {
    let mut chain = TestChain::new(4, 1);
    let (table, other_table) = (
        create_public_table(&mut chain),
        create_table(&mut chain, "t"),
    );
    let operation = Operation::Grant {
        table: other_table,
        grantee: Grantee::Public,
        grant: Grant::Insert,
    };
    execute_operations(&mut chain, 0, vec![operation]).unwrap();
    fill_with_free_keys(&mut chain, |chain, x| settle_answers(chain, table, x, 1));
    (chain
        .state
        .check_batch(other_table, &build_first_batch(500, 0)))
    .expect("other keys have used up the share");
}

/// An open bug: journal/bugs/entries-skip-state-limit.md.
#[test]
#[should_panic(expected = "the entries exceed the budget")]
fn revoked_writers_do_not_outgrow_the_budget() {
    let mut chain = TestChain::new(4, 1);
    let table = create_table(&mut chain, "t");
    for writer in 100..800u32 {
        if writer.is_multiple_of(25) {
            report_budgets(&mut chain, [1; 4]);
        }
        let grantee = Grantee::Key(derive_user_key(writer).identity());
        let grant = Operation::Grant {
            table,
            grantee,
            grant: Grant::Insert,
        };
        _ = execute_operations(&mut chain, 0, vec![grant]);
        let batch = build_first_batch(writer, 0);
        if chain.state.check_batch(table, &batch).is_ok() {
            save_batch(&mut chain, table, batch);
        }
        let revocation = Operation::Revoke {
            table,
            grantee,
            privilege: Privilege::Insert,
        };
        execute_operations(&mut chain, 0, vec![revocation]).unwrap();
    }
    let writers = chain.state.list_contributions(table).into_iter();
    let entry_count: usize = writers.map(|(_, x)| 1 + x.session_count as usize).sum();
    assert!(
        entry_count * ENTRY_BYTES <= 1 << 20,
        "the entries exceed the budget"
    );
}

#[test]
fn dropped_tables_do_not_outgrow_the_budget() {
    let mut chain = TestChain::new(4, 1);
    let column = Column::new("x", DataType::Integer, Role::Dimension);
    let (name, schema) = (String::from("t"), TableSchema::new(vec![column]).unwrap());
    for _ in 0..20 {
        report_budgets(&mut chain, [1; 4]);
        let first_id = chain.state.get_totals().created_table_count;
        let operations = (first_id..first_id + 40).map(TableId).flat_map(|table| {
            let (name, schema) = (name.clone(), schema.clone());
            [
                Operation::CreateTable { name, schema },
                Operation::DropTable { table },
            ]
        });
        execute_operations(&mut chain, 0, operations.collect()).unwrap();
    }
    let dropped_tables = (chain.state).list_dropped_tables(derive_user_key(0).identity());
    let revenues = (dropped_tables.iter()).filter_map(|table| chain.state.get_revenue(*table));
    let byte_count = (dropped_tables.len() + revenues.count()) * ENTRY_BYTES;
    assert!(byte_count <= (1 << 20) / 10, "{byte_count} bytes");
}

/// An open bug: journal/bugs/metadata-quota-exceeds-small-nodes.md.
#[test]
#[should_panic(expected = "the metadata quota is refused")]
fn the_default_budget_of_one_thread_admits_the_metadata_quota_as_short_texts() {
    let (mut chain, owner) = (TestChain::new(4, 1), derive_user_key(0));
    let data_type = DataType::Varchar { max_length: None };
    let columns = (0..28).map(|index| Column::new(format!("c{index}"), data_type, Role::Dimension));
    let table = chain.create_table(&owner, "t", TableSchema::new(columns.collect()).unwrap());
    let operation = Operation::ReserveValues {
        table,
        nonce: [0; 16],
        overlap: None,
        usage: DictionaryUsage {
            value_counts: (0..28).map(|index| (index, 260_000)).collect(),
            byte_count: 125 << 20,
        },
    };
    report_budgets(&mut chain, [1_024; 4]);
    (chain.execute_operation(&owner, operation)).expect("the metadata quota is refused");
}

#[test]
fn lanes_that_a_new_table_stores_count_toward_the_limit() {
    let count_tables = |added_cluster_count| {
        let mut chain = TestChain::new(4, 1);
        chain.change_membership(|membership| add_clusters(membership, added_cluster_count, 1));
        report_budgets(&mut chain, std::iter::repeat(1));
        let create_table = |index: &usize| {
            let (name, schema) = (format!("t{index}"), crate::fixture::build_schema());
            let operation = Operation::CreateTable { name, schema };
            let result = chain.execute_operation(&derive_user_key(0), operation);
            result
                .map_err(|error| assert_memory_limit(Err(error)))
                .is_ok()
        };
        (0..150).take_while(create_table).count()
    };
    // A table has 5 entries, and after a change also 17 lanes.
    let (unchanged_count, changed_count) = (count_tables(0), count_tables(33));
    assert!(
        (1..unchanged_count / 3).contains(&changed_count),
        "{changed_count} of {unchanged_count}"
    );
}

#[test]
fn growth_evicts_the_oldest_dropped_tables_without_a_drop_delay() {
    let (mut chain, owner) = (TestChain::new(4, 1), derive_user_key(0));
    let tables = ["protected", "older", "newer"].map(|name| create_table(&mut chain, name));
    let live_table = create_table(&mut chain, "live");
    register_values(&mut chain, tables[1], 10_000).unwrap();
    let operation = Operation::SetDropDelay {
        name: chain
            .state
            .get_table(tables[0])
            .unwrap()
            .definition
            .name
            .clone(),
        drop_delay_ms: 3_600_000,
    };
    chain.execute_operation(&owner, operation).unwrap();
    report_budgets(&mut chain, [1; 4]);
    assert_memory_limit(register_values(&mut chain, live_table, 1));
    for table in tables {
        chain
            .execute_operation(&owner, Operation::SoftDropTable { table })
            .unwrap();
    }
    let list_stored = |chain: &TestChain| tables.map(|x| !chain.state.is_table_dropped(x));
    assert_memory_limit(register_values(&mut chain, live_table, 10_000));
    assert_eq!(list_stored(&chain), [true; 3]);
    register_values(&mut chain, live_table, 1).unwrap();
    assert_eq!(list_stored(&chain), [true, false, true]);
}
