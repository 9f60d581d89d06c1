//! The shards of the indexes of a run.

use tallyhouse_materializer::{PreparedView, generations::RunDerivation};
use tallyhouse_primitives::Digest;
use tallyhouse_views::Separator;

use crate::fixture::*;

const SEGMENT_COUNT: u32 = 5;

impl Fixture {
    pub fn with_run() -> Self {
        let mut fixture = Self::create_table(true);
        for first_row in (0..SEGMENT_COUNT).map(|index| 1_500 * i64::from(index)) {
            fixture.append_rows(first_row..first_row + 4_096);
        }
        fixture
    }

    fn with_run_derivation(&self, view: &PreparedView, derive: impl FnOnce(RunDerivation)) {
        derive(RunDerivation {
            key: &KEY,
            units: &self.store,
            view,
            dictionaries: self.chain.state.get_dictionaries(self.table.id).unwrap(),
            merge_id: Digest::default(),
            segments: &Vec::from_iter(self.units.iter().map(|unit| unit.content)),
        });
    }
}

#[test]
fn a_batch_yields_the_computed_shards_and_refuses_exactly_the_wrong_claims() {
    let fixture = Fixture::with_run();
    for view in (fixture.views.iter()).filter(|view| view.layout.get_rollup().is_none()) {
        fixture.with_run_derivation(view, |run| {
            let [buckets, other_buckets] = [(); 2].map(|()| run.partition_rows().unwrap());
            let indexes = [3, 0, 4, 1, 2];
            let shards = indexes.map(|index| run.compute_shard(index, &buckets).unwrap());
            let commitments = shards.iter().map(|shard| shard.commitments.clone());
            let mut claims = Vec::from_iter(indexes.into_iter().zip(commitments));
            claims[1].1.points.swap(0, 1);
            // The negated point.
            claims[3].1.points.last_mut().unwrap().0[0] ^= 0x20;
            let checked = run.check_shards(claims, &other_buckets).unwrap();
            let verdicts = (checked.iter().zip(&shards))
                .map(|(actual, expected)| Some(actual.as_ref()?.file == expected.file));
            assert_eq!(
                Vec::from_iter(verdicts),
                [Some(true), None, Some(true), None, Some(true)]
            );
        });
    }
}

/// The length of a prefix of the least or the greatest key would disclose how far that one row lies
/// from the others.
#[test]
fn only_the_two_ends_of_a_run_have_no_bound() {
    let fixture = Fixture::with_run();
    fixture.with_run_derivation(&fixture.views[DWELL_INDEX], |run| {
        let buckets = run.partition_rows().unwrap();
        for index in 0..SEGMENT_COUNT {
            let (id, bytes) = run.compute_shard(index, &buckets).unwrap().file.unwrap();
            fixture.files.write_bytes(id, &bytes).unwrap();
            let trees = fixture.files.read_view(id).unwrap().disclose_trees(2);
            let is_bounded = trees
                .segment_bounds
                .unwrap()
                .map(|x| x != Separator::default());
            assert_eq!(
                is_bounded,
                [index > 0, index + 1 < SEGMENT_COUNT],
                "shard {index}"
            );
        }
    });
}
