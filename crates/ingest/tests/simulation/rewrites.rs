//! Rewrites of a mutable table with long texts, under crashes and lying signers.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyhouse_ledger::testing::derive_user_key;
use tallyhouse_ledger_types::{
    COMPACTION_DELAY_MS, LaneId, Operation, RewriteJob, RowId, SegmentId, SessionId, StateQuery,
    StateReader, TableHead, TableId,
};
use tallyhouse_primitives::{Geometry, NodeId};
use tallyhouse_row_noise::{check_perturbed_rows, read_seeds};
use tallyhouse_rpc::{ErrorCause, Misbehavior, messages::ingest::Batch};
use tallyhouse_schema::{Column, ColumnChange, DataType, Role, RowBatch, TableSchema, Value};
use tallyhouse_storage::{Mutation, RowSearch, VerifiedRows, pack_rows};

use crate::fixture::{Fixture, Writer, run_simulated};

const TIMEOUT: Duration = Duration::from_secs(600);
const RETRACTIONS: LaneId = LaneId::Retraction(0);
const LANES: [LaneId; 3] = [LaneId::Stream(0), LaneId::Late, LaneId::Bulk(0)];

/// A table of the unique numbers `0..next_number`, some of which have been deleted. Its writer keeps the
/// table's first schema.
struct MutableTable {
    fixture: Fixture,
    /// The id of each live number.
    expected: BTreeMap<i64, RowId>,
    next_number: i64,
    session_count: u8,
    /// The seed of each number, as it was first stored.
    seeds: BTreeMap<i64, i64>,
}

fn build_note(number: i64) -> String {
    format!("a text that is too long for its vector, of the row {number}.")
}

fn read_number(part: &VerifiedRows, row: usize) -> i64 {
    part.rows.get_vector(0).get_padded(row).as_i64()
}

impl MutableTable {
    async fn start(cluster_count: u16, max_faulty: u16, seed: u64) -> Self {
        let mut fixture = Fixture::start(cluster_count, 1, max_faulty, seed).await;
        let (owner, text) = (derive_user_key(0), DataType::Varchar { max_length: None });
        let columns = vec![
            Column {
                is_nullable: false,
                ..Column::new("number", DataType::Integer, Role::Identifier)
            },
            Column::new("note", text, Role::Identifier),
            Column {
                holds_writer: true,
                ..Column::new("firm", text, Role::Dimension)
            },
            Column::new("amount", DataType::SmallInt, Role::Measure),
        ];
        fixture.table = TableId(1);
        let mut this = Self {
            fixture,
            expected: BTreeMap::new(),
            next_number: 0,
            session_count: 0,
            seeds: BTreeMap::new(),
        };
        this.execute_operation(Operation::CreateMutableTable {
            name: "notes".into(),
            replication: Default::default(),
            schema: TableSchema::new(columns).unwrap(),
        })
        .await;
        this.execute_operation(Operation::RegisterValues {
            table: this.fixture.table,
            column: 2,
            values: vec![Value::Text(owner.identity().to_string())],
        })
        .await;
        this
    }

    async fn execute_operation(&mut self, operation: Operation) {
        let ledger = &mut self.fixture.network.ledger;
        (ledger.execute_operation(&derive_user_key(0), operation)).unwrap();
        self.fixture.network.advance_block().await;
    }

    fn get_head(&self) -> TableHead {
        (self
            .fixture
            .get_state()
            .get_table_head(self.fixture.table)
            .cloned())
        .unwrap()
    }

    fn get_job(&self) -> Option<RewriteJob> {
        (self.fixture.get_state().get_rewrite_job(self.fixture.table)).map(|x| RewriteJob::clone(x))
    }

    /// Sends `batch` to all candidates until it is saved, which it returns, or one refuses it for its rows.
    async fn save_batch(&mut self, writer: &Writer, batch: &Batch) -> bool {
        for _ in 0..300 {
            let candidates = self.fixture.get_lane(writer.lane).candidates.into_iter();
            let submit = |node| {
                (self.fixture).submit_batches(node, writer.lane, std::slice::from_ref(batch))
            };
            let calls = futures::future::join_all(Vec::from_iter(candidates.map(submit)));
            let results = self.fixture.network.run_until(calls).await;
            self.fixture.wait_for_seconds(1).await;
            if self.fixture.count_saved_batches(writer) > 0 {
                return true;
            }
            let mut errors = results.into_iter().filter_map(Result::err);
            if errors.any(|error| error.cause == Some(ErrorCause::RowRetracted)) {
                return false;
            }
        }
        panic!("the batch was neither saved nor refused");
    }

    async fn insert_rows(&mut self, lane: LaneId, row_count: i64) {
        self.session_count += 1;
        let (writer, state) = (
            Writer::new(0, lane, self.session_count),
            self.fixture.get_state(),
        );
        let numbers = self.next_number..self.next_number + row_count;
        let build_row = |number: i64| {
            let texts = [build_note(number), writer.key.identity().to_string()].map(Value::Text);
            let number = [Value::Integer(number.into())];
            [&number[..], &texts, &number].concat()
        };
        let table = state.get_table(self.fixture.table).unwrap();
        let rows = RowBatch::from_rows(4, numbers.clone().map(build_row)).encode(
            &table.definition.schema.to_input_schema(),
            state.get_dictionaries(table.id).unwrap(),
        );
        let batch = (self.fixture).sign_packed_rows(
            &writer,
            0,
            pack_rows(&rows.unwrap()),
            row_count as usize,
        );
        assert!(self.save_batch(&writer, &batch).await);
        // A pass may have closed the open segment before or after the batch.
        let parts = self.search_rows(false, |number| numbers.contains(&number));
        for part in &parts {
            (self.expected)
                .extend((0..part.ids.len()).map(|x| (read_number(part, x), part.ids[x])));
        }
        assert!(numbers.clone().all(|x| self.expected.contains_key(&x)));
        self.next_number = numbers.end;
    }

    /// Returns the stored rows or retractions with the numbers that `is_match` accepts, verified by their roots.
    fn search_rows(
        &self,
        is_retraction: bool,
        is_match: impl Fn(i64) -> bool,
    ) -> Vec<VerifiedRows> {
        let (state, table) = (self.fixture.get_state(), self.fixture.table);
        let schema = &state.get_table(table).unwrap().definition.schema.clone();
        let search_segment = |segment: SegmentId| {
            let (units, root) = (
                state.list_segment_units(segment),
                state.get_row_root(segment)?,
            );
            let search = RowSearch {
                geometry: Geometry::SMALLEST,
                schema,
                segment,
                units: &units,
                row_count: root.row_count,
                offsets: 0..root.row_count,
                selection: None,
                load_id: None,
                columns: [0].into(),
                is_match: &|read_column| is_match(read_column(0).unwrap().as_i64()),
            };
            let holders = state.get_holders(segment)?.nodes.iter();
            let results = holders.map(|x| search.find_rows(&self.fixture.network.nodes[x].store));
            let results = Vec::from_iter(results.filter_map(Result::ok).take(2));
            assert_eq!(results.len(), 2, "two holders must store segment {segment}");
            let dictionaries = state.get_dictionaries(table)?;
            Some(
                (results[0]
                    .0
                    .clone()?
                    .verify_rows(search.geometry, &root, schema, dictionaries))
                .unwrap(),
            )
        };
        let segments = state.list_segments(table).map(|(segment, _)| segment);
        (segments.filter(|x| x.lane.is_retraction() == is_retraction))
            .filter_map(search_segment)
            .collect()
    }

    /// Returns a batch that retracts the stored rows with `numbers`, under the roots of the current state.
    fn sign_deletion(&mut self, numbers: &[i64]) -> (Writer, Batch) {
        self.session_count += 1;
        let writer = Writer {
            key: derive_user_key(0),
            lane: RETRACTIONS,
            session: SessionId::for_mutations(
                0,
                false,
                SessionId::NEVER_EXPIRES,
                [self.session_count; 16],
            ),
        };
        let (state, table) = (self.fixture.get_state(), self.fixture.table);
        let requester = writer.key.identity();
        let parts = self.search_rows(false, |number| numbers.contains(&number));
        let mutation = Mutation {
            certified: self.fixture.network.ledger.certify_head(),
            roots: state
                .prove(&[StateQuery::Mutation { table, requester }])
                .unwrap(),
            parts: parts.into_iter().map(|part| part.proof).collect(),
            revisions: None,
        };
        let rows = mutation.pack(&state.get_table(table).unwrap().definition.schema);
        let batch = (self.fixture).sign_packed_rows(&writer, 0, rows, numbers.len());
        (writer, batch)
    }

    /// Repeats the deletion if a rewrite has moved its rows, as a client does.
    async fn delete_rows(&mut self, numbers: impl IntoIterator<Item = i64>) {
        let numbers = Vec::from_iter(numbers);
        numbers
            .iter()
            .for_each(|x| _ = self.expected.remove(x).unwrap());
        for _ in 0..20 {
            let (writer, batch) = self.sign_deletion(&numbers);
            if self.save_batch(&writer, &batch).await {
                return;
            }
        }
        panic!("the deletion is always refused");
    }

    async fn request_vacuum(&mut self) -> u64 {
        let (table, height) = (self.fixture.table, self.fixture.get_state().header().height);
        self.execute_operation(Operation::Vacuum { table }).await;
        height + 1
    }

    async fn wait_for_head(&mut self, is_done: impl Fn(&TableHead) -> bool) {
        let check_head = |x: &Fixture| is_done(x.get_state().get_table_head(x.table).unwrap());
        self.fixture.wait_until(TIMEOUT, check_head).await;
    }

    async fn run_vacuum(&mut self) {
        let height = self.request_vacuum().await;
        (self.wait_for_head(|head| head.rewrites.completed_height >= height)).await;
    }

    /// Checks that the stored rows less their retractions are the expected ones, with their first ids.
    fn check_rows(&self) {
        let mut live = BTreeMap::new();
        for part in self.search_rows(false, |_| true) {
            for (row, id) in part.ids.iter().enumerate() {
                assert_eq!(live.insert(read_number(&part, row), *id), None);
            }
        }
        for part in self.search_rows(true, |_| true) {
            for (row, label) in part.labels.iter().enumerate() {
                assert_eq!(live.remove(&read_number(&part, row)), label.source);
            }
        }
        assert!(live == self.expected);
    }

    /// Checks that no row has had two seeds, and that all have their noise if the table has switched to it.
    fn check_noise(&mut self) {
        let table = self.fixture.get_state().get_table(self.fixture.table);
        let schema = &table.unwrap().definition.schema.clone();
        for part in [false, true]
            .into_iter()
            .flat_map(|x| self.search_rows(x, |_| true))
            .collect::<Vec<_>>()
        {
            let seeds = read_seeds(schema, &part.rows).unwrap_or_default();
            if schema.row_noise().is_some() {
                assert!(!seeds.contains(&0));
                check_perturbed_rows(schema, &part.rows).unwrap();
            }
            for (row, seed) in seeds.into_iter().enumerate().filter(|x| x.1 != 0) {
                assert_eq!(
                    *self.seeds.entry(read_number(&part, row)).or_insert(seed),
                    seed
                );
            }
        }
        assert_eq!(
            BTreeSet::from_iter(self.seeds.values()).len(),
            self.seeds.len()
        );
    }

    /// Returns the nodes with a file that has the note of one of `numbers`.
    fn list_nodes_with_notes(&self, numbers: Range<i64>) -> Vec<NodeId> {
        let notes = Vec::from_iter(numbers.map(build_note));
        let has_note = |node: &NodeId| {
            let store = &self.fixture.network.nodes[node].store;
            store.list_objects().into_iter().any(|(digest, _)| {
                let bytes = store.read_object_range(digest, 0, usize::MAX).unwrap();
                let text = String::from_utf8_lossy(&bytes);
                notes.iter().any(|note| text.contains(note))
            })
        };
        Vec::from_iter(self.fixture.network.nodes.keys().copied().filter(has_note))
    }

    fn restart_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            self.fixture.network.crash_node(node);
            self.fixture.network.start_node(node);
        }
    }
}

#[test]
fn nodes_compact_by_themselves_and_delete_all_copies_of_the_deleted_rows() {
    run_simulated(async {
        let mut table = MutableTable::start(8, 1, 0).await;
        for lane in LANES.into_iter().flat_map(|lane| [lane; 2]) {
            table.insert_rows(lane, 1_000).await;
        }
        // The first segment stays, and the retractions fill more than one.
        for first in [1_024, 1_026] {
            table.delete_rows((first..6_000).step_by(8)).await;
        }
        let old_units = table.fixture.list_units();
        assert!(table.list_nodes_with_notes(1_024..1_025).len() >= 3);
        table
            .fixture
            .wait_for_seconds(COMPACTION_DELAY_MS / 1_000)
            .await;
        table
            .wait_for_head(|head| head.count_stored_rows() == 4_756)
            .await;
        table.check_rows();
        let (outputs, kept): (Vec<_>, Vec<_>) =
            (table.fixture.list_units().into_iter()).partition(|(x, _)| x.lane.is_rewritten());
        assert_eq!(kept.len(), 1);
        for (_, unit) in &outputs {
            let mut old_points = old_units.iter().flat_map(|(_, x)| &x.commitments);
            assert!(!old_points.any(|point| unit.commitments.contains(point)));
        }
        table.fixture.wait_for_seconds(90).await;
        for number in [1_024, 2_400, 4_800] {
            assert_eq!(table.list_nodes_with_notes(number..number + 1), []);
            assert!(table.list_nodes_with_notes(number + 1..number + 2).len() >= 3);
        }
        // Repair and the node's report on its storage cover the outputs.
        let (segment, _) = outputs[0];
        let holder = table
            .fixture
            .get_state()
            .get_holders(segment)
            .unwrap()
            .nodes[0];
        table
            .fixture
            .network
            .replace_disk(holder, Default::default());
        table.fixture.network.start_node(holder);
        assert!(!table.fixture.is_repaired());
        table
            .fixture
            .wait_until(TIMEOUT, Fixture::is_repaired)
            .await;
        table.fixture.wait_for_seconds(5).await;
        assert_eq!(
            table
                .fixture
                .get_health(holder)
                .await
                .incomplete_segment_count,
            0
        );
    });
}

#[test]
fn a_dropped_column_leaves_every_disk() {
    run_simulated(async {
        let mut table = MutableTable::start(4, 1, 0).await;
        table.insert_rows(LANES[0], 1_024).await;
        table.insert_rows(LANES[0], 10).await;
        let (id, changes) = (
            table.fixture.table,
            vec![ColumnChange::Drop {
                name: "note".into(),
            }],
        );
        (table.execute_operation(Operation::ChangeColumns { table: id, changes })).await;
        table.run_vacuum().await;
        table.delete_rows([5, 1_030]).await;
        table.check_rows();
        table.fixture.wait_for_seconds(90).await;
        assert_eq!(table.list_nodes_with_notes(1_020..1_034), []);
    });
}

#[test]
fn no_row_is_retracted_twice_across_a_rewrite() {
    run_simulated(async {
        let mut table = MutableTable::start(4, 1, 0).await;
        table.insert_rows(LANES[0], 100).await;
        table.insert_rows(LANES[1], 100).await;
        let [early, late] = [(); 2].map(|()| table.sign_deletion(&[1]));
        let moved = table.sign_deletion(&[101]);
        table.delete_rows([1, 101]).await;
        table.request_vacuum().await;
        // After the first job, only its output shows that the rows are retracted.
        table
            .wait_for_head(|head| head.rewrites.rewrite_count == 1)
            .await;
        let nodes = Vec::from_iter(table.fixture.network.nodes.keys().copied());
        table.fixture.network.lock_faults().is_chain_stopped = true;
        table.restart_nodes(nodes.clone());
        for (writer, batch) in [&early, &moved] {
            assert!(!table.save_batch(writer, batch).await);
        }
        table.fixture.network.lock_faults().is_chain_stopped = false;
        table.wait_for_head(|head| head.retraction_count == 0).await;
        table.restart_nodes(nodes);
        assert!(!table.save_batch(&late.0, &late.1).await);
        table.fixture.wait_for_seconds(10).await;
        table.check_rows();
    });
}

#[test]
fn a_retraction_that_is_saved_during_a_job_names_the_moved_row() {
    run_simulated(async {
        let mut table = MutableTable::start(4, 1, 0).await;
        table.insert_rows(LANES[0], 100).await;
        table.delete_rows([1]).await;
        table.request_vacuum().await;
        table
            .wait_for_head(|head| head.rewrites.rewrite_count == 1)
            .await;
        let (writer, batch) = table.sign_deletion(&[2]);
        let sequencer = table.fixture.get_lane(RETRACTIONS).get_sequencer();
        (table
            .fixture
            .submit_batches(sequencer, RETRACTIONS, &[batch])
            .await)
            .unwrap();
        // Both certificates await the next block, which saves the chunk first.
        tokio::time::sleep(Duration::from_secs(1)).await;
        table.expected.remove(&2);
        table
            .wait_for_head(|head| head.rewrites.rewrite_count == 2)
            .await;
        assert_eq!(table.fixture.count_saved_batches(&writer), 1);
        table.check_rows();
        let (writer, batch) = table.sign_deletion(&[2]);
        assert!(!table.save_batch(&writer, &batch).await);
        table.run_vacuum().await;
        assert_eq!(table.get_head().count_stored_rows(), 98);
        table.check_rows();
    });
}

async fn run_random_scenario(seed: u64) {
    let (mut rng, max_faulty) = (StdRng::seed_from_u64(seed), 1 + seed as u16 % 2);
    let mut table = MutableTable::start(3 * max_faulty + 2, max_faulty, seed).await;
    for lane in LANES {
        table.insert_rows(lane, rng.random_range(100..700)).await;
    }
    let modes = [
        Misbehavior::FalseCommitment,
        Misbehavior::WithholdCertificate,
        Misbehavior::DropData,
    ];
    // They are among the first signers of the jobs on the streamed rows.
    let candidates = table.fixture.get_lane(LANES[0]).candidates;
    for node in &candidates[..max_faulty.into()] {
        let mode = modes[rng.random_range(0..modes.len())];
        table.fixture.network.nodes[node]
            .misbehavior
            .set_mode(Some(mode));
    }
    table
        .fixture
        .network
        .set_max_job_delay(Duration::from_millis(100));
    for step in 0..12 {
        if step == 4 {
            let change = ColumnChange::AddRowNoise {
                noise: Default::default(),
                measures: Default::default(),
                has_seed: true,
            };
            let (id, changes) = (table.fixture.table, vec![change]);
            (table.execute_operation(Operation::ChangeColumns { table: id, changes })).await;
        }
        match rng.random_range(0..4) {
            0 => {
                table
                    .insert_rows(LANES[rng.random_range(0..3)], rng.random_range(1..300))
                    .await
            }
            _ => {
                let numbers = table
                    .expected
                    .keys()
                    .copied()
                    .filter(|_| rng.random_ratio(1, 20));
                table.delete_rows(Vec::from_iter(numbers)).await;
            }
        }
        match table.get_job() {
            None => _ = table.request_vacuum().await,
            Some(job) => {
                let signers = table.fixture.get_state().list_rewrite_signers(&job);
                table.restart_nodes([signers[rng.random_range(0..signers.len())]]);
            }
        }
        table.check_rows();
        table.check_noise();
    }
    (table.wait_for_head(|head| head.rewrites.unperturbed_row_count.is_none())).await;
    table.check_noise();
    table.insert_rows(LANES[0], 10).await;
    table.run_vacuum().await;
    table.check_rows();
    table.check_noise();
    assert!(table.expected.keys().all(|x| table.seeds.contains_key(x)));
    assert_eq!(
        table.get_head().count_stored_rows(),
        table.expected.len() as u64
    );
}

#[test]
fn rows_survive_rewrites_and_get_their_noise_with_crashes_and_lying_signers() {
    for seed in crate::random::read_seed_range(0..4) {
        println!("seed {seed}");
        run_simulated(run_random_scenario(seed));
    }
}
