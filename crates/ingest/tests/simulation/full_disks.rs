//! Lanes whose candidates have no disk space.

use tallyhouse_ledger::LaneId;

use crate::fixture::{Fixture, Writer, run_simulated};

const LANE: LaneId = LaneId::Stream(0);

/// A writer sends one batch and exits. The lane must be idle after `max_rotation_seconds`.
fn check_rotation_ends(full_disk_count: usize, max_rotation_seconds: u64) {
    run_simulated(async {
        let (mut fixture, writer) = (Fixture::start(4, 1, 1, 0).await, Writer::new(0, LANE, 0));
        fixture.save_batch(&writer, 1..10).await;
        let batch = [fixture.sign_batch(&writer, 1, 10..20)];
        for (index, (id, node)) in fixture.network.nodes.iter().enumerate() {
            node.disk.set_full(index < full_disk_count);
            tokio::spawn(fixture.submit_batches(*id, LANE, &batch[..usize::from(index < 2)]));
        }
        fixture.wait_for_seconds(max_rotation_seconds).await;
        let epoch = fixture.get_lane(LANE).epoch;
        assert!(epoch > 1);
        fixture.wait_for_seconds(120).await;
        assert_eq!(fixture.get_lane(LANE).epoch, epoch);
        (fixture.network.nodes.values()).for_each(|node| node.disk.set_full(false));
        fixture.save_batch(&writer, 10..20).await;
        assert_eq!(fixture.read_ids(), Vec::from_iter(1..20));
    });
}

#[test]
fn rotation_ends_when_every_disk_is_full() {
    check_rotation_ends(4, 20);
}

#[test]
fn rotation_ends_when_too_few_disks_have_space() {
    check_rotation_ends(2, 700);
}
