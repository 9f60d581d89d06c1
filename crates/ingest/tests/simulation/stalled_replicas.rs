//! Replicas that answer probes, and never sign.

use std::time::Duration;

use tallyhouse_ledger::LaneId;

use crate::fixture::*;

#[test]
fn a_bulk_chunk_goes_to_other_replicas_in_place_of_stalled_ones() {
    for (cluster_count, max_faulty, indexes) in [
        (4, 1, &[0][..]),
        (4, 1, &[1]),
        (7, 2, &[0, 1]),
        (7, 2, &[0, 3]),
    ] {
        run_simulated(async {
            let mut fixture = Fixture::start(cluster_count, 1, max_faulty, 0).await;
            let writer = Writer::new(0, LaneId::Bulk(0), 0);
            let lane = fixture.get_lane(writer.lane);
            let mut replicas = lane.candidates.clone();
            replicas.retain(|node| *node != lane.get_sequencer());
            fixture.network.lock_faults().stalled_replicas =
                indexes.iter().map(|index| replicas[*index]).collect();
            for ids in [0..10, 10..20, 20..30] {
                let duration = fixture.save_batch(&writer, ids).await;
                assert!(
                    duration < Duration::from_secs(20),
                    "{indexes:?}: {duration:?}"
                );
            }
            assert_eq!(fixture.read_ids(), Vec::from_iter(0..30));
        });
    }
}
