//! Stored snapshots that are large, unloadable or unreadable.

use tallyhouse_ledger::{AggregateTerms, Grant, Grantee, testing::build_genesis_config};
use tallyhouse_plan::{AggregatePolicy, Expr};

use super::*;

#[test]
fn snapshot_that_decodes_to_over_a_gibibyte_loads() {
    let mut config = build_genesis_config(4, 1);
    config.version = 2;
    let (mut chain, directory) = (TestChain::from_config(config), tempfile::tempdir().unwrap());
    let replica = create_replica(&chain);
    let table = create_table(&mut chain, "offers");
    let (depth, expression_count) = (60, 4_000);
    let expression = (0..depth).fold(Expr::IsValid(1), |operand, _| Expr::Not(operand.into()));
    for index in 0..=(1 << 30) / (depth * expression_count * size_of::<Expr>()) {
        let policy = AggregatePolicy {
            expressions: vec![expression.clone(); expression_count],
            ..AggregatePolicy::default()
        };
        let operation = Operation::Grant {
            table,
            grantee: Grantee::Key(derive_user_key(index as u32 + 1).identity()),
            grant: Grant::Aggregate(AggregateTerms {
                policy,
                price: 0,
                query_budget: None,
            }),
        };
        chain.blocks.clear();
        chain
            .execute_operation(&derive_user_key(0), operation)
            .unwrap();
    }
    let expected = *chain.state.header();
    fs::write(
        directory.path().join("snapshot.v1"),
        encode_snapshot(&take_head(&mut chain)),
    )
    .unwrap();
    drop(chain);
    Store::open(directory.path(), &replica).unwrap();
    assert_eq!(replica.get_header(), expected);
}

#[test]
fn snapshot_that_does_not_load_replaces_no_file() {
    let (mut chain, directory) = (TestChain::new(4, 1), tempfile::tempdir().unwrap());
    let replica = create_replica(&chain);
    let (store, _) = Store::open(directory.path(), &replica).unwrap();
    extend_replica(&mut chain, &replica, 4);
    let blocks = replica.get_chain().unwrap().list_after(0);
    store.write_snapshot(&blocks[0]).unwrap();
    store.write_blocks(1, &blocks[1..]).unwrap();
    let mismatched = Finalized {
        certified: blocks[3].certified.clone(),
        records: blocks[3].records.clone(),
        state: blocks[2].state.clone(),
    };
    assert!(store.write_snapshot(&mismatched).is_err());
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
    assert_eq!(
        reopen_store(&chain, directory.path()).0.get_header().height,
        4
    );
}

#[test]
fn unreadable_files_are_skipped() {
    let (mut chain, directory) = (TestChain::new(4, 1), tempfile::tempdir().unwrap());
    let replica = create_replica(&chain);
    let (store, _) = Store::open(directory.path(), &replica).unwrap();
    extend_replica(&mut chain, &replica, 4);
    let blocks = replica.get_chain().unwrap().list_after(0);
    store.write_snapshot(&blocks[1]).unwrap();
    store.write_blocks(2, &blocks[2..]).unwrap();
    for (name, expected_height) in [("0000000000.log-v1", 2), ("snapshot.v1", 0)] {
        // A directory can be opened, and fails every read.
        let path = directory.path().join(name);
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(directory.path(), path).unwrap();
        assert_eq!(
            check_stored_network(directory.path(), &chain.genesis).unwrap(),
            Ok(())
        );
        assert_eq!(
            reopen_store(&chain, directory.path()).0.get_header().height,
            expected_height
        );
    }
    let (store, _) = Store::open(directory.path(), &create_replica(&chain)).unwrap();
    store.write_snapshot(&blocks[3]).unwrap();
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    assert_eq!(
        reopen_store(&chain, directory.path()).0.get_header().height,
        4
    );
}

#[test]
fn file_without_read_permission_is_an_error_and_not_damage() {
    for name in ["0000000000.log-v1", "snapshot.v1"] {
        let (chain, directory) = (TestChain::new(4, 1), tempfile::tempdir().unwrap());
        // Not even root may open this file for reading.
        std::os::unix::fs::symlink("/proc/sys/vm/drop_caches", directory.path().join(name))
            .unwrap();
        let error = Store::open(directory.path(), &create_replica(&chain))
            .err()
            .unwrap();
        assert!(error.to_string().contains(name), "{error}");
    }
}
