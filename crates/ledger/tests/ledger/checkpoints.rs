//! Who can start a checkpoint, and what a restored network accepts.

use std::{io::Cursor, sync::Arc};

use tallyhouse_ledger::{State, testing::*};
use tallyhouse_ledger_types::*;
use tallyhouse_primitives::{ClusterId, NodeId};

use crate::fixture::*;

const START: Operation = Operation::StartCheckpoint(());

fn execute_as_node(
    chain: &mut TestChain,
    cluster: u16,
    operation: Operation,
) -> Result<(), Rejection> {
    let (cluster, index) = (ClusterId(cluster), 0);
    chain.execute_operation(&derive_node_key(NodeId { cluster, index }), operation)
}

#[test]
fn faulty_clusters_cannot_replace_a_recent_checkpoint() {
    let mut config = build_genesis_config(7, 1);
    config.max_faulty_clusters = 2;
    let chain = &mut TestChain::from_config(config);
    let result = chain.execute_operation(&derive_user_key(0), START);
    assert_error!(result, Rejection::InvalidInput(_));
    execute_as_node(chain, 0, START).unwrap();
    let height = chain.state.header().height;
    let result = execute_as_node(chain, 0, Operation::AttestCheckpoint { height: height + 1 });
    assert_error!(result, Rejection::InvalidInput(_));
    for cluster in [0, 0, 1, 2, 3, 4] {
        assert_error!(execute_as_node(chain, 1, START), Rejection::InvalidInput(_));
        execute_as_node(chain, cluster, Operation::AttestCheckpoint { height }).unwrap();
    }
    execute_as_node(chain, 1, START).unwrap();

    assert_error!(execute_as_node(chain, 1, START), Rejection::InvalidInput(_));
    chain.next_timestamp_ms += CHECKPOINT_INTERVAL_MS;
    execute_as_node(chain, 1, START).unwrap();
    let counts = chain
        .state
        .list_checkpoints()
        .iter()
        .map(|x| x.attesting_nodes.len());
    assert_eq!(Vec::from_iter(counts), [5, 0, 0]);
}

#[test]
fn a_restored_network_accepts_no_header_of_epoch_0_but_that_of_its_genesis() {
    let mut chain = TestChain::new(4, 1);
    execute_as_node(&mut chain, 0, START).unwrap();
    let (header, mut snapshot) = (*chain.state.header(), Vec::new());
    chain.state.write_snapshot(&mut snapshot).unwrap();
    let restore_genesis = |nonce| {
        let restoration = Restoration {
            previous_network_id: *chain.genesis.network_id(),
            header,
            validators: chain.state.membership().list_validators(),
            nonce: [nonce; 16],
        };
        let original = Genesis::new(chain.genesis.to_file_config()).unwrap();
        Arc::new(original.with_restoration(restoration).unwrap())
    };
    let [genesis, other] = [0, 1].map(restore_genesis);
    assert_ne!(genesis.network_id(), other.network_id());
    let get_start = |x: &Genesis| x.restored_start().unwrap().change.boundary.clone();
    let (start, epochs) = (get_start(&genesis), EpochHistory::new(&genesis));
    assert_eq!(epochs.verify_header(&start), Ok(&start.header));
    assert!(
        EpochHistory::new(&chain.genesis)
            .verify_header(&start)
            .is_err()
    );

    let mut changed = start.clone();
    changed.header.state_root.0[0] ^= 1;
    let mut next_epoch = start.clone();
    next_epoch.header.epoch = 1;
    for certified in [chain.certify_head(), get_start(&other), changed, next_epoch] {
        assert!(epochs.verify_header(&certified).is_err(), "{certified:?}");
    }

    let state = State::read_checkpoint(genesis.clone(), &header, Cursor::new(snapshot)).unwrap();
    assert_eq!(*state.header(), start.header);
    assert!(!state.list_checkpoints()[0].is_open(&genesis, header.timestamp_ms));
    let record = chain.sign_transaction(&derive_user_key(0), Vec::new());
    assert_error!(
        state.check_record(&Record::Transaction(record)),
        Rejection::InvalidSignature(_)
    );
}
