//! A mutable table whose rows the test keeps beside the ledger, and an honest signer of its rewrites.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_ledger::{State, testing::*};
use tallyhouse_ledger_types::*;
use tallyhouse_primitives::{Digest, Geometry, NodeId};
use tallyhouse_schema::{CohortId, Column, DataType, DayRange, Role, TableSchema};

use crate::fixture::{Fixture, SEGMENT_ROWS};

const GEOMETRY: Geometry = Geometry::SMALLEST;

/// A row, or a retraction of the row `id`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub id: RowId,
    pub day: i32,
    pub cohort: CohortId,
}

pub struct Model {
    pub fixture: Fixture,
    /// The rows of each unit that has ever been saved, by their lane and index.
    rows: BTreeMap<(LaneId, u64), Row>,
    /// Those that were appended and not retracted, including expired ones.
    pub expected: BTreeSet<Row>,
    change_count: u64,
    /// The rows that have no perturbed values, and those that had none when they were retracted.
    unperturbed_ids: [BTreeSet<RowId>; 2],
}

fn bound_days(rows: &[Row]) -> DayRange {
    (rows.iter().map(|row| DayRange::from_day(row.day))).fold(DayRange::EMPTY, DayRange::union)
}

impl Model {
    pub fn new(config: GenesisConfig) -> Self {
        let mut fixture = Fixture::from_config(config);
        let text = DataType::Varchar { max_length: None };
        let columns = vec![
            Column {
                holds_writer: true,
                ..Column::new("firm", text, Role::Dimension)
            },
            Column {
                is_nullable: false,
                ..Column::new("day", DataType::Date, Role::Time)
            },
            Column::new("size", DataType::Integer, Role::Measure),
        ];
        let operation = Operation::CreateMutableTable {
            name: "stays".into(),
            replication: Default::default(),
            schema: TableSchema::new(columns).unwrap(),
        };
        fixture.execute_as_owner(operation).unwrap();
        fixture.table = TableId(1);
        Self {
            fixture,
            rows: BTreeMap::new(),
            expected: BTreeSet::new(),
            change_count: 0,
            unperturbed_ids: Default::default(),
        }
    }

    pub fn get_state(&self) -> &State {
        &self.fixture.chain.state
    }

    pub fn get_schema(&self) -> TableSchema {
        let table = self.get_state().get_table(self.fixture.table).unwrap();
        table.definition.schema.clone()
    }

    pub fn get_job(&self) -> Option<RewriteJob> {
        (self.get_state().get_rewrite_job(self.fixture.table)).map(|x| RewriteJob::clone(x))
    }

    pub fn get_today(&self) -> i32 {
        get_utc_day(self.fixture.chain.next_timestamp_ms)
    }

    pub fn is_live(&self, row: &Row) -> bool {
        (self.get_state().get_retention(self.fixture.table))
            .is_none_or(|x| x.is_live(row.cohort, row.day))
    }

    fn read_segment(&self, segment: SegmentId) -> Vec<Row> {
        let units = self.get_state().list_segment_units(segment).into_iter();
        let indexes = units.flat_map(|x| x.id.first_row..x.id.first_row + u64::from(x.row_count));
        indexes.map(|x| self.rows[&(segment.lane, x)]).collect()
    }

    /// Returns a chunk with the `row_count` rows that `self.rows` has at the end of `id`.
    fn build_chunk(&mut self, mut lane: Lane, row_count: usize) -> ChunkHeader {
        let mut batch = (self.fixture).build_batch(self.fixture.owner.identity(), row_count as u32);
        let table = self.get_state().get_table(self.fixture.table).unwrap();
        batch.preconditions.schema_version = table.definition.get_schema_version();
        let id = lane.id;
        let get_days = |rows: std::ops::Range<u64>| {
            bound_days(&Vec::from_iter(rows.map(|x| self.rows[&(id, x)])))
        };
        (self.fixture.chain).build_synthetic_chunk(&mut lane, vec![batch], get_days)
    }

    fn append_to_lane(&mut self, id: LaneId, rows: &[Row]) {
        let (lane, table) = (self.fixture.get_lane(id), self.fixture.table);
        (self.rows).extend(
            (lane.row_count..)
                .map(|x| (id, x))
                .zip(rows.iter().copied()),
        );
        let mut chunk = self.build_chunk(lane, rows.len());
        let segments = chunk
            .units
            .iter()
            .map(|x| x.id.get_segment(GEOMETRY, table));
        let mut mutations = ChunkMutations {
            row_roots: vec![Digest::default(); BTreeSet::from_iter(segments).len()],
            ..ChunkMutations::default()
        };
        for row in rows.iter().filter(|_| id.is_retraction()) {
            let counts = (mutations.retracted_counts).entry(self.fixture.owner.identity());
            *counts.or_default().entry(row.day).or_default() += 1;
        }
        chunk.mutations = Some(mutations.into());
        self.fixture.commit_chunk(chunk).unwrap();
    }

    pub fn insert_rows(&mut self, lane: LaneId, days: impl IntoIterator<Item = i32>) {
        let retention = self.get_state().get_retention(self.fixture.table);
        let cohort = (retention.and_then(Retention::get_current_cohort)).map_or(0, |(id, _)| id);
        let indexes = self.fixture.get_lane(lane).row_count..;
        let rows = Vec::from_iter(indexes.zip(days).map(|(index, day)| Row {
            id: RowId::new(lane, index),
            day,
            cohort,
        }));
        self.append_to_lane(lane, &rows);
        if self.get_schema().stored_noise().is_none() {
            self.unperturbed_ids[0].extend(rows.iter().map(|row| row.id));
        }
        self.expected.extend(rows);
    }

    pub fn delete_rows(&mut self, mut is_deleted: impl FnMut(&Row) -> bool) {
        let mut rows = Vec::from_iter(self.expected.iter().copied());
        rows.retain(|row| self.is_live(row) && is_deleted(row));
        // Retractions arrive in no order of their partitions.
        rows.sort_by_key(|row| (row.cohort, row.id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        for rows in rows.chunk_by(|left, right| left.cohort == right.cohort) {
            self.append_to_lane(LaneId::Retraction(rows[0].cohort as u16), rows);
        }
        rows.iter().for_each(|row| _ = self.expected.remove(row));
        let [row_ids, retracted_ids] = &mut self.unperturbed_ids;
        retracted_ids.extend(rows.iter().map(|x| x.id).filter(|x| row_ids.contains(x)));
    }

    fn build_outputs(
        &mut self,
        job: &RewriteJob,
        id: LaneId,
        mut rows: Vec<Row>,
    ) -> Vec<RewriteOutput> {
        let find_partition = |row: &Row| Partition::from_row_id(GEOMETRY, row.id);
        rows.sort_by_key(|row| (row.cohort, find_partition(row)));
        let cohorts = rows.chunk_by(|left, right| left.cohort == right.cohort);
        let segments = cohorts.flat_map(|rows| rows.chunks(SEGMENT_ROWS as usize));
        let build_output = |(index, rows): (u64, &[Row])| {
            let lane = Lane {
                row_count: index * u64::from(SEGMENT_ROWS),
                ..self.fixture.get_lane(id)
            };
            (self.rows).extend(
                (lane.row_count..)
                    .map(|x| (id, x))
                    .zip(rows.iter().copied()),
            );
            RewriteOutput {
                cohort: rows[0].cohort,
                partition: find_partition(&rows[0]),
                units: self.build_chunk(lane, rows.len()).units,
                row_root: Some(Digest::default()),
            }
        };
        Vec::from_iter((job.first_output_index..).zip(segments).map(build_output))
    }

    /// Returns what an honest node signs for `job`.
    pub fn build_rewrite(&mut self, job: &RewriteJob) -> Rewrite {
        let is_unexpired = |row: &Row| job.first_days.get(&row.cohort) <= Some(&row.day);
        let retractions = (job.retractions.iter()).flat_map(|x| self.read_segment(x.segment));
        let (mut matched, remaining): (BTreeSet<_>, BTreeSet<_>) = (retractions
            .filter(is_unexpired))
        .partition(|row| Some(Partition::from_row_id(GEOMETRY, row.id)) <= job.partition);
        let (mut kept_segments, mut rows) = (Vec::new(), Vec::new());
        for input in &job.rows {
            let mut selected = self.read_segment(input.segment);
            selected.retain(|row| !matched.remove(row) && is_unexpired(row));
            match selected.len() == SEGMENT_ROWS as usize && !job.retractions.is_empty() {
                true => kept_segments.push(input.segment),
                false => rows.extend(selected),
            }
        }
        assert_eq!(
            matched.first(),
            None,
            "the job lacks the row of a retraction"
        );
        Rewrite {
            table: job.table,
            epoch: job.epoch,
            kept_segments,
            rows: self.build_outputs(job, LaneId::Rewritten, rows),
            retractions: self.build_outputs(
                job,
                LaneId::RewrittenRetractions,
                Vec::from_iter(remaining),
            ),
        }
    }

    /// Returns the last `f + 2` signers of `job`, of which some hold none of its inputs.
    pub fn select_signers(&self, job: &RewriteJob) -> Vec<NodeId> {
        let mut signers = self.get_state().list_rewrite_signers(job);
        signers.split_off(signers.len() - self.get_state().membership().append_quorum())
    }

    pub fn commit_rewrite(
        &mut self,
        signers: &[NodeId],
        rewrite: Rewrite,
    ) -> Result<(), Rejection> {
        let certificate = self.fixture.chain.sign_certificate(signers, rewrite);
        self.fixture
            .chain
            .commit_record(Record::Rewrite(certificate))
    }

    /// Finishes the current job, if there is one, and returns it.
    pub fn run_job(&mut self) -> Option<RewriteJob> {
        let job = self.get_job()?;
        let rewrite = self.build_rewrite(&job);
        if self.get_schema().stored_noise().is_some() {
            for input in (job.rows.iter()).filter(|x| !rewrite.kept_segments.contains(&x.segment)) {
                for row in self.read_segment(input.segment) {
                    self.unperturbed_ids[0].remove(&row.id);
                }
            }
        }
        self.commit_rewrite(&self.select_signers(&job), rewrite)
            .unwrap();
        Some(job)
    }

    pub fn request_vacuum(&mut self) {
        let table = self.fixture.table;
        (self.fixture.execute_as_owner(Operation::Vacuum { table })).unwrap();
    }

    /// Runs jobs until none is left, and returns them.
    pub fn run_jobs(&mut self) -> Vec<RewriteJob> {
        let mut jobs = Vec::new();
        loop {
            // A pass that follows another starts in the next block.
            self.fixture.chain.commit_records(&[]);
            let Some(job) = self.run_job() else {
                return jobs;
            };
            jobs.push(job);
            assert!(jobs.len() < 1_000, "the pass does not end");
        }
    }

    /// Checks that the stored rows less their retractions are the expected ones, and the counts of the state.
    pub fn check_state(&mut self) {
        let (state, table, head) = (
            self.get_state(),
            self.fixture.table,
            self.fixture.get_head(),
        );
        let (mut counts, mut stored_count) = (BTreeMap::<Row, i64>::new(), 0);
        for (segment, holders) in state.list_segments(table) {
            let rows = self.read_segment(segment);
            assert_eq!(
                state.get_row_root(segment).unwrap().row_count as usize,
                rows.len()
            );
            assert!(holders.nodes.len() >= state.membership().append_quorum());
            if segment.lane.is_rewritten() {
                assert_eq!(state.compute_holder_deficit(segment), 0);
            }
            let unperturbed_ids = &self.unperturbed_ids[usize::from(segment.lane.is_retraction())];
            assert!(
                self.get_schema().row_noise().is_none()
                    || !rows.iter().any(|row| unperturbed_ids.contains(&row.id)),
                "segment {segment} lacks perturbed values"
            );
            stored_count += rows.len() as u64;
            for row in rows.into_iter().filter(|row| self.is_live(row)) {
                *counts.entry(row).or_default() +=
                    if segment.lane.is_retraction() { -1 } else { 1 };
            }
        }
        counts.retain(|_, count| *count != 0);
        let expected = self.expected.iter().filter(|row| self.is_live(row));
        assert!(counts == expected.map(|row| (*row, 1)).collect());
        let contribution = state.get_contribution(table, self.fixture.owner.identity());
        assert_eq!(
            [head.row_count, contribution.row_count],
            [counts.len() as u64; 2]
        );
        assert_eq!(head.count_stored_rows(), stored_count);
        assert!(
            std::mem::replace(&mut self.change_count, head.count_changes()) <= self.change_count
        );
    }

    /// Checks that a node that starts from a snapshot of the current state executes `steps` identically.
    pub fn check_replay(&mut self, steps: impl FnOnce(&mut Self)) {
        let (genesis, block_count) = (
            self.fixture.chain.genesis.clone(),
            self.fixture.chain.blocks.len(),
        );
        let mut state = State::from_snapshot(genesis, self.get_state().to_snapshot()).unwrap();
        steps(self);
        for block in &self.fixture.chain.blocks[block_count..] {
            state = state.apply_block(block).unwrap();
        }
    }
}

pub fn create_default_model() -> Model {
    Model::new(build_genesis_config(10, 2))
}
