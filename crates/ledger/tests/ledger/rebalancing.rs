//! The moves of assignments after a change of members, with simulated nodes that copy and attest.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_ledger_types::{MembershipAction::Apply, *};
use tallyhouse_primitives::{ClusterId, NodeId};

use crate::{
    fixture::*,
    membership::{start_network, upgrade_network, write_segments},
    upgrades::{install_release, reload_snapshot},
};

/// Bounds a rebalancing that does not end.
const MAX_BLOCK_COUNT: usize = 1_500;

/// Finalizes a block, a second after the last, with the heartbeats and attestations of the nodes that
/// `is_working` accepts. Returns the number of segments that lacked holders.
fn run_block(fixture: &mut Fixture, is_working: impl Fn(NodeId) -> bool) -> usize {
    let (chain, state) = (&fixture.chain, &fixture.chain.state);
    let height = state.header().height;
    let nodes = state.membership().list_nodes().map(|(node, _)| node);
    let due = nodes.filter(|node| is_working(*node) && state.is_heartbeat_due(*node, height));
    let (mut records, mut deficient_count) =
        (Vec::from_iter(due.map(|x| chain.sign_heartbeat(x))), 0);
    for (segment, holders) in state.list_segments(fixture.table) {
        let deficit = state.compute_holder_deficit(segment);
        deficient_count += deficit.min(1);
        let attestation = HolderAttestation {
            segment,
            row_count: fixture
                .get_lane(segment.lane)
                .count_segment_rows(chain.genesis.geometry(), segment.index),
            expires_at_height: height + 1,
        };
        let replicas = state.list_replica_set(segment).unwrap().into_iter();
        let copying = replicas
            .filter(|x| !holders.nodes.contains(x) && is_working(*x))
            .take(deficit);
        records.extend(
            copying.map(|x| Record::HolderAttestation(chain.sign_as_node(x, attestation.clone()))),
        );
    }
    fixture.chain.next_timestamp_ms += 900;
    fixture.chain.commit_records(&records);
    check_invariants(fixture);
    deficient_count
}

/// No segment has fewer than `f + 2` holders, and no assignment names a retired node.
fn check_invariants(fixture: &Fixture) {
    let (state, table) = (&fixture.chain.state, fixture.table);
    let membership = state.membership();
    let count_clusters =
        |nodes: &[NodeId]| BTreeSet::from_iter(nodes.iter().map(|x| x.cluster)).len();
    let mut assigned = [
        state.list_coordinators(table).unwrap(),
        state.list_merge_nodes(table),
    ]
    .concat();
    assigned.extend(
        state
            .list_lanes(table)
            .into_iter()
            .flat_map(|x| x.candidates),
    );
    assigned.extend(fixture.get_lane(LaneId::Stream(15)).candidates);
    for (segment, holders) in state.list_segments(table) {
        assert!(count_clusters(&holders.nodes) >= membership.append_quorum());
        assert_eq!(
            count_clusters(&state.list_replica_set(segment).unwrap()),
            membership.candidate_count()
        );
        assigned.extend(state.list_assigned_nodes(segment));
    }
    assert!(
        assigned
            .iter()
            .all(|x| membership.get_status(*x) != Some(MemberStatus::Retired))
    );
}

fn finish_rebalancing(fixture: &mut Fixture, is_working: impl Fn(NodeId) -> bool) {
    for _ in 0..MAX_BLOCK_COUNT {
        if fixture
            .chain
            .state
            .get_rebalancing()
            .is_none_or(|x| x.is_settled)
        {
            return;
        }
        run_block(fixture, &is_working);
    }
    panic!(
        "the rebalancing has not ended: {:?}",
        fixture.chain.state.get_rebalancing()
    );
}

/// Returns a network whose table has `2 * count` full segments and an open one.
fn prepare_network(version: u16, size: (u16, u16), count: usize) -> Fixture {
    let mut fixture = start_network(version, size);
    write_segments(&mut fixture, count);
    fixture.append_rows(STREAM, 10);
    upgrade_network(&mut fixture);
    run_block(&mut fixture, |_| true);
    fixture
}

fn count_copies<K: Ord>(fixture: &Fixture, get_key: fn(NodeId) -> K) -> BTreeMap<K, usize> {
    let mut counts = BTreeMap::new();
    for node in fixture
        .chain
        .state
        .list_segments(fixture.table)
        .flat_map(|(_, x)| &x.nodes)
    {
        *counts.entry(get_key(*node)).or_default() += 1;
    }
    counts
}

fn get_status(fixture: &Fixture, cluster: ClusterId) -> MemberStatus {
    fixture
        .chain
        .state
        .membership()
        .get_cluster(cluster)
        .unwrap()
        .status
}

fn apply_change(fixture: &mut Fixture, change: MembershipChange) {
    (fixture.chain)
        .execute_as_operator(change.get_cluster().unwrap(), Apply(change))
        .unwrap();
}

#[test]
fn every_initial_cluster_is_replaced_and_the_chain_replays() {
    for (version, size) in [(3, (4, 1)), (FORMAT_VERSION, (7, 2))] {
        let mut fixture = prepare_network(version, size, 6);
        for cluster in (0..size.0).map(ClusterId) {
            fixture.chain.admit_cluster(2);
            let is_expelled = cluster.0 % 2 == 1;
            match is_expelled {
                true => fixture
                    .chain
                    .approve_change(&MembershipChange::Expel(cluster))
                    .unwrap(),
                false => apply_change(&mut fixture, MembershipChange::Leave(cluster)),
            }
            write_segments(&mut fixture, 1);
            fixture.chain.state = reload_snapshot(&fixture.chain.state);
            finish_rebalancing(&mut fixture, |node| !is_expelled || node.cluster != cluster);
            assert_eq!(get_status(&fixture, cluster), MemberStatus::Retired);
        }
        let header = *fixture.chain.state.header();
        assert_eq!(header.epoch, 2 * u64::from(size.0));
        install_release(&mut fixture.chain, FORMAT_VERSION).unwrap();
        assert_eq!(*fixture.chain.state.header(), header);
    }
}

#[test]
fn all_new_nodes_copy_at_once_and_none_has_more_than_two_runs_to_copy() {
    let mut fixture = prepare_network(FORMAT_VERSION, (10, 1), 100);
    while run_block(&mut fixture, |_| true) > 0 {}
    fixture.chain.admit_cluster(20);
    (0..20).for_each(|_| _ = run_block(&mut fixture, |_| false));
    let (state, mut pending_counts) = (&fixture.chain.state, BTreeMap::<_, usize>::new());
    for (segment, holders) in state.list_segments(fixture.table) {
        let replicas = state.list_replica_set(segment).unwrap().into_iter();
        let receivers = replicas.filter(|node| !holders.nodes.contains(node));
        for node in receivers.take(state.compute_holder_deficit(segment)) {
            *pending_counts.entry(node).or_default() += 1;
        }
    }
    assert!(
        pending_counts.len() == 20 && pending_counts.values().all(|count| *count <= 4),
        "{pending_counts:?}"
    );
}

#[test]
fn doubling_the_clusters_evens_the_copies_and_keeps_runs_together() {
    let mut fixture = prepare_network(FORMAT_VERSION, (10, 1), 100);
    (0..10).for_each(|_| _ = fixture.chain.admit_cluster(2));
    finish_rebalancing(&mut fixture, |_| true);
    let counts = count_copies(&fixture, |node| node.cluster);
    assert!(
        counts.len() == 20 && counts.values().all(|x| (27..=33).contains(x)),
        "{counts:?}"
    );
    let counts = count_copies(&fixture, |node| node);
    assert!(
        counts.len() == 40 && counts.values().all(|x| (12..=18).contains(x)),
        "{counts:?}"
    );
    let mut run_holders = BTreeMap::new();
    for (_, holders) in fixture.chain.state.list_segments(fixture.table) {
        if let Some(number) = holders.number {
            assert_eq!(
                *run_holders.entry(number / 2).or_insert(&holders.nodes),
                &holders.nodes
            );
        }
    }
}

#[test]
fn draining_clusters_do_not_count_each_others_copies() {
    let mut fixture = prepare_network(FORMAT_VERSION, (6, 1), 6);
    let leaving = [0, 1].map(|index| fixture.get_lane(STREAM).candidates[index].cluster);
    for cluster in leaving {
        apply_change(&mut fixture, MembershipChange::Leave(cluster));
        (0..30).for_each(|_| _ = run_block(&mut fixture, |node| leaving.contains(&node.cluster)));
    }
    assert_eq!(
        leaving.map(|x| get_status(&fixture, x)),
        [MemberStatus::Draining; 2]
    );
    finish_rebalancing(&mut fixture, |_| true);
    assert_eq!(
        leaving.map(|x| get_status(&fixture, x)),
        [MemberStatus::Retired; 2]
    );
}

#[test]
fn a_cluster_leaves_the_smallest_network_while_f_others_are_inactive() {
    for (cluster_count, faulty_count) in [(5, 1), (8, 2)] {
        let mut fixture = prepare_network(FORMAT_VERSION, (cluster_count, faulty_count), 6);
        let is_working = |node: NodeId| node.cluster.0 >= faulty_count;
        while fixture
            .chain
            .state
            .get_liveness()
            .is_none_or(|x| x.inactive_nodes.is_empty())
        {
            run_block(&mut fixture, is_working);
        }
        apply_change(&mut fixture, MembershipChange::Leave(ClusterId(3)));
        finish_rebalancing(&mut fixture, is_working);
        assert_eq!(get_status(&fixture, ClusterId(3)), MemberStatus::Retired);
    }
}

#[test]
fn a_drain_waits_for_room_and_a_full_node_sheds_its_segments() {
    let mut fixture = prepare_network(FORMAT_VERSION, (5, 1), 10);
    let set_limits = |fixture: &mut Fixture, cluster, limit_mib| {
        for index in 0..2 {
            let node = NodeId {
                cluster: ClusterId(cluster),
                index,
            };
            apply_change(fixture, MembershipChange::SetDiskLimit { node, limit_mib });
        }
    };
    // Only the open segment may remain.
    let is_relieved = |fixture: &Fixture| {
        count_copies(fixture, |node| node.cluster).get(&ClusterId(0)) <= Some(&1)
    };
    set_limits(&mut fixture, 0, Some(0));
    finish_rebalancing(&mut fixture, |_| true);
    assert!(is_relieved(&fixture));
    write_segments(&mut fixture, 6);
    assert!(!is_relieved(&fixture));
    (0..80).for_each(|_| _ = run_block(&mut fixture, |_| true));
    assert!(is_relieved(&fixture));

    set_limits(&mut fixture, 1, Some(0));
    apply_change(&mut fixture, MembershipChange::Leave(ClusterId(2)));
    (0..60).for_each(|_| _ = run_block(&mut fixture, |_| true));
    assert_eq!(get_status(&fixture, ClusterId(2)), MemberStatus::Draining);
    set_limits(&mut fixture, 1, None);
    finish_rebalancing(&mut fixture, |_| true);
    assert_eq!(get_status(&fixture, ClusterId(2)), MemberStatus::Retired);
    assert!(is_relieved(&fixture));
}

fn fill_disks(fixture: &mut Fixture, cluster: ClusterId) {
    for index in 0..2 {
        let (node, limit_mib) = (NodeId { cluster, index }, Some(0));
        apply_change(fixture, MembershipChange::SetDiskLimit { node, limit_mib });
    }
}

/// Reports both nodes of `cluster` for every full segment, as after an outage.
fn report_cluster(fixture: &mut Fixture, cluster: ClusterId) {
    let segments = Vec::from_iter(
        fixture
            .chain
            .state
            .list_segments(fixture.table)
            .map(|(x, _)| x),
    );
    for (segment, index) in segments.into_iter().flat_map(|x| [(x, 0), (x, 1), (x, 0)]) {
        let (chain, node) = (&fixture.chain, NodeId { cluster, index });
        let report = LossReport {
            segment,
            node,
            expires_at_height: chain.state.header().height + 2,
        };
        let reporters = [3, 4].map(|cluster| NodeId {
            cluster: ClusterId(cluster),
            index: 0,
        });
        let records = reporters.map(|x| Record::LossReport(chain.sign_as_node(x, report.clone())));
        fixture.chain.commit_records(&records);
        // Its repair leaves the cluster out.
        let copy = |fixture: &mut Fixture| {
            let state = &fixture.chain.state;
            let (holders, replicas) = (
                state.get_holders(segment)?,
                state.list_replica_set(segment).ok()?,
            );
            let node = replicas
                .into_iter()
                .find(|x| x.cluster != cluster && !holders.nodes.contains(x))?;
            let attestation = HolderAttestation {
                segment,
                row_count: state
                    .list_segment_units(segment)
                    .iter()
                    .map(|x| u64::from(x.row_count))
                    .sum(),
                expires_at_height: state.header().height + 2,
            };
            Some(Record::HolderAttestation(
                fixture.chain.sign_as_node(node, attestation),
            ))
        };
        if fixture.chain.state.compute_holder_deficit(segment) > 0 {
            let record = copy(fixture).unwrap();
            fixture.chain.commit_record(record).unwrap();
        }
    }
}

#[test]
fn a_full_node_sheds_its_segments_without_a_spare_cluster() {
    for (cluster_count, has_outage) in [(4, false), (5, true)] {
        let mut fixture = prepare_network(FORMAT_VERSION, (cluster_count, 1), 10);
        if has_outage {
            report_cluster(&mut fixture, ClusterId(1));
        }
        fill_disks(&mut fixture, ClusterId(0));
        finish_rebalancing(&mut fixture, |_| true);
        // Only the open segment may remain.
        let counts = count_copies(&fixture, |node| node.cluster);
        assert!(counts.get(&ClusterId(0)) <= Some(&1), "{counts:?}");
    }
}

#[test]
fn a_drain_uses_a_cluster_that_once_lost_its_copies() {
    let mut fixture = prepare_network(FORMAT_VERSION, (5, 1), 10);
    report_cluster(&mut fixture, ClusterId(1));
    fill_disks(&mut fixture, ClusterId(3));
    apply_change(&mut fixture, MembershipChange::Leave(ClusterId(0)));
    finish_rebalancing(&mut fixture, |_| true);
    assert_eq!(get_status(&fixture, ClusterId(0)), MemberStatus::Retired);
}

fn set_noise_key(fixture: &mut Fixture) -> NoiseCommitment {
    let (table, candidates) = (fixture.table, fixture.get_lane(STREAM).candidates);
    let message = NoiseCommitment {
        table,
        commitment: CompressedPoint([7; 48]),
    };
    let certificate = fixture.chain.sign_certificate(&candidates[..3], message);
    fixture
        .execute_as_owner(Operation::SetNoiseKey {
            certificate,
            nonce: [0; 32],
        })
        .unwrap();
    message
}

/// Checks that `cluster` leaves only after three active coordinators have attested `message`.
fn check_handover(fixture: &mut Fixture, cluster: ClusterId, message: NoiseCommitment) {
    apply_change(fixture, MembershipChange::Leave(cluster));
    for node in fixture.get_lane(STREAM).candidates.into_iter().take(3) {
        (0..30).for_each(|_| _ = run_block(fixture, |_| true));
        assert_eq!(get_status(fixture, cluster), MemberStatus::Draining);
        let record = Record::NoiseAttestation(fixture.chain.sign_as_node(node, message));
        fixture.chain.commit_record(record).unwrap();
    }
    finish_rebalancing(fixture, |_| true);
    assert_eq!(get_status(fixture, cluster), MemberStatus::Retired);
}

fn find_other_cluster(fixture: &Fixture) -> ClusterId {
    let state = &fixture.chain.state;
    let coordinators = state.list_coordinators(fixture.table).unwrap();
    let mut clusters = state
        .membership()
        .list_nodes()
        .map(|(node, _)| node.cluster);
    clusters
        .find(|cluster| coordinators.iter().all(|x| x.cluster != *cluster))
        .unwrap()
}

#[test]
fn a_coordinator_retires_only_after_active_ones_have_attested_the_noise_secret() {
    for version in [4, FORMAT_VERSION] {
        let mut fixture = start_network(version, (5, 1));
        install_release(&mut fixture.chain, version).unwrap();
        let message = set_noise_key(&mut fixture);
        let cluster = fixture.get_lane(STREAM).candidates[0].cluster;
        check_handover(&mut fixture, cluster, message);
    }
}

#[test]
fn each_departure_awaits_new_attestations_of_the_noise_secret_even_of_a_dropped_table() {
    let mut fixture = start_network(FORMAT_VERSION, (6, 1));
    let message = set_noise_key(&mut fixture);
    let cluster = find_other_cluster(&fixture);
    check_handover(&mut fixture, cluster, message);
    let drop = Operation::SoftDropTable {
        table: fixture.table,
    };
    fixture.execute_as_owner(drop).unwrap();
    let cluster = find_other_cluster(&fixture);
    check_handover(&mut fixture, cluster, message);
}

#[test]
fn format_4_awaits_the_noise_secret_only_if_a_coordinator_departs() {
    let mut fixture = start_network(4, (5, 1));
    install_release(&mut fixture.chain, 4).unwrap();
    set_noise_key(&mut fixture);
    let cluster = find_other_cluster(&fixture);
    apply_change(&mut fixture, MembershipChange::Leave(cluster));
    finish_rebalancing(&mut fixture, |_| true);
    assert_eq!(get_status(&fixture, cluster), MemberStatus::Retired);
}
