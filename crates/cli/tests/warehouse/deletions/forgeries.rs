//! Provers, writers, holders and sequencers that cheat about deletions, and candidates without their disks.

use futures::future::join_all;
use tallyhouse_client::{HeaderChoice, TableSnapshot, retry_until};
use tallyhouse_ledger_types::{BatchInfo, Lane, LaneId, SessionId};
use tallyhouse_plan::{Aggregate, AggregateFunction, Cell, Expr, QueryPlan, StepFunction};
use tallyhouse_primitives::{IntVector, NodeId, codec};
use tallyhouse_rpc::{
    Misbehavior,
    credentials::decode_verifier_key,
    messages::{
        ingest::{Batch, ProposeChunk, SubmitBatches},
        mutation::{FindRows, RowRequest},
    },
};
use tallyhouse_schema::Layout;
use tallyhouse_storage::{Mutation, pack_rows, unpack_rows};
use tallyhouse_verifier::{Answer, CompiledQuery, NoCache, verify_answer};
use tokio::time::Instant;

use super::*;

const LANE: LaneId = LaneId::Retraction(0);
const STREAM_LANES: [LaneId; 3] = [LaneId::Late, LaneId::Stream(0), LaneId::Stream(1)];

fn get_first_cohort(table: &TableSnapshot) -> u16 {
    let mut cohorts = table
        .table
        .head
        .retention
        .iter()
        .flat_map(|x| x.cohorts.keys());
    cohorts.next().map_or(0, |id| *id as u16)
}

/// Returns the one row of `mutation`, with `value` in the first vector of `column`.
pub(super) fn change_value(
    table: &TableSnapshot,
    mutation: &Mutation,
    column: usize,
    value: u8,
) -> bytes::Bytes {
    let schema = &table.table.definition.schema;
    let mut rows = unpack_rows(&mutation.parts[0].rows, 1, schema, &table.dictionaries).unwrap();
    let vector = Layout::new(schema).columns()[column].list_vectors()[0];
    rows.vectors[usize::from(vector)] = IntVector::U8(vec![value]);
    pack_rows(&rows)
}

impl MutableFixture {
    /// Returns a deletion of the stored rows with `id` in `lane` that the holders show to `client`.
    pub(super) async fn find_rows(
        &self,
        client: &Client,
        lane: LaneId,
        id: i64,
    ) -> Result<Mutation, ClientError> {
        let (table, session) = (self.fixture.read_table(client).await, client.connection());
        let (height, table) = (table.header().height, table.table.id);
        let queries = vec![StateQuery::Mutation {
            table,
            requester: session.identity(),
        }];
        let read = session
            .read_state(HeaderChoice::AtHeight(height), queries, |x| {
                x.list_row_roots(table)
            })
            .await?;
        let mut parts = Vec::new();
        for (segment, root, nodes) in read.value.into_iter().filter(|x| x.0.lane == lane) {
            let filter = Expr::Value(0).apply_step(StepFunction::from_points(0, [(id.into(), 1)]));
            let (node, row_count) = (nodes[0], root.row_count);
            let request = FindRows(session.sign(RowRequest {
                node,
                segment,
                height,
                row_count,
                first_offset: 0,
                offsets: None,
                filter,
                load_id: None,
            }));
            let call = || async { Ok(session.pool().call(node, &request, TIMEOUT).await?) };
            parts.extend(retry_until(Instant::now() + TIMEOUT, call).await?.proof);
        }
        Ok(Mutation {
            certified: read.evidence.certified,
            roots: read.evidence.proof,
            parts: parts.iter().map(|x| codec::decode(x).unwrap()).collect(),
            revisions: None,
        })
    }

    pub(super) async fn find_row(&self, signer: usize, id: i64) -> Option<Mutation> {
        let searches =
            join_all(STREAM_LANES.map(|lane| self.find_rows(self.get_client(signer), lane, id)))
                .await;
        searches
            .into_iter()
            .map(Result::unwrap)
            .find(|x| !x.parts.is_empty())
    }

    pub(super) fn sign_mutation(
        &self,
        table: &TableSnapshot,
        signer: usize,
        mutation: &Mutation,
        is_update: bool,
    ) -> Batch {
        let (session, rows) = (
            self.get_client(signer).connection(),
            mutation.pack(&table.table.definition.schema),
        );
        let info = BatchInfo {
            writer: session.identity(),
            session: SessionId::for_mutations(
                get_first_cohort(table),
                is_update,
                session.clock().now_ms() + 600_000,
                rand::random(),
            ),
            sequence: 0,
            feed: None,
            upsert: None,
            preconditions: Default::default(),
            // No fence hides another reason for a refusal.
            fence_count: u64::MAX,
            content_digest: Batch::compute_content_digest(&[0; 32], &rows),
            row_count: mutation.parts.iter().map(|x| x.offsets.len() as u32).sum(),
        };
        let signature = Batch::sign_info(
            session.key(),
            session.genesis().network_id(),
            table.table.id,
            &info,
        );
        Batch {
            info,
            salt: [0; 32],
            rows,
            signature,
        }
    }

    /// Returns the retraction lane, at a height that is newer than this call.
    async fn read_lane(&self) -> (Lane, u64) {
        let table = self.fixture.read_table(&self.writer).await;
        let (height, table) = (table.header().height, table.table.id);
        let queries = vec![StateQuery::Lane { table, lane: LANE }];
        let read =
            (self.writer.connection()).read_state(HeaderChoice::AtHeight(height), queries, |x| {
                x.find_lane(table, LANE)
            });
        (read.await.unwrap().value.unwrap(), height)
    }

    /// Checks that every candidate refuses a chunk of `batches` from the sequencer with `message`.
    pub(super) async fn assert_chunk_refused(&self, batches: Vec<Batch>, message: &str) {
        let propose = async |node: NodeId| {
            let (lane, height) = self.read_lane().await;
            let proposal = ProposeChunk {
                table: lane.table,
                lane: LANE,
                epoch: lane.epoch,
                parent: lane.head,
                inserted_count: lane.inserted_count,
                first_row: lane.row_count,
                height,
                seed: rand::random(),
                batches: batches.clone(),
                block_hints: Default::default(),
            };
            Ok(self
                .fixture
                .open_node_pool(lane.get_sequencer())
                .call(node, &proposal, TIMEOUT)
                .await?)
        };
        let (propose, deadline) = (&propose, Instant::now() + TIMEOUT);
        let calls = (self.fixture.network.list_nodes().into_iter())
            .map(|x| retry_until(deadline, move || propose(x)));
        for error in join_all(calls).await.into_iter().map(Result::unwrap_err) {
            assert!(
                error.message.contains(message),
                "{error}, expected {message}"
            );
        }
    }

    /// As [`Self::assert_chunk_refused`], and also when the writer submits `batch`.
    pub(super) async fn assert_batch_refused(
        &self,
        table: &TableSnapshot,
        batch: Batch,
        message: &str,
    ) {
        self.assert_chunk_refused(vec![batch.clone()], message)
            .await;
        self.assert_submission_refused(table, batch, message).await;
    }

    pub(super) async fn assert_submission_refused(
        &self,
        table: &TableSnapshot,
        batch: Batch,
        message: &str,
    ) {
        let request = SubmitBatches {
            table: table.table.id,
            lane: LaneId::Retraction(get_first_cohort(table)),
            min_height: table.header().height,
            batches: vec![batch],
        };
        for node in self.fixture.network.list_nodes() {
            let call = || async {
                Ok(self
                    .writer
                    .connection()
                    .pool()
                    .call(node, &request, TIMEOUT)
                    .await?)
            };
            let error = retry_until(Instant::now() + TIMEOUT, call)
                .await
                .unwrap_err();
            assert!(
                error.message.contains(message),
                "{error}, expected {message}"
            );
        }
    }

    /// Every node of the network is a candidate of every lane.
    async fn start_with_candidates() -> Self {
        let options = NetworkOptions {
            nodes_per_cluster: 1,
            ..NetworkOptions::default()
        };
        let mut this = Self::start(options, "").await;
        this.insert_rows(0..2_500, WRITER).await;
        this.insert_rows(2_500..2_600, OWNER).await;
        this
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn candidates_sign_only_the_first_exact_retraction_of_a_permitted_row() {
    let mut this = MutableFixture::start_with_candidates().await;
    let table = this.fixture.read_table(&this.writer).await;
    let valid = this.find_row(WRITER, 5).await.unwrap();
    let foreign = this.find_row(OWNER, 2_550).await.unwrap();
    assert!(this.find_row(WRITER, 2_550).await.is_none());
    let denials =
        join_all(STREAM_LANES.map(|lane| this.find_rows(&this.fixture.buyer, lane, 5))).await;
    assert!(
        denials
            .iter()
            .any(|x| x.as_ref().is_err_and(|x| x.kind == ErrorKind::Denied))
    );

    let change_mutation = |change: &dyn Fn(&mut Mutation)| {
        let mut mutation = valid.clone();
        change(&mut mutation);
        mutation
    };
    for (mutation, is_update, message) in [
        (
            change_mutation(&|x| x.parts[0].rows = change_value(&table, x, 3, 1)),
            false,
            "rows differ",
        ),
        (
            change_mutation(&|x| x.parts[0].offsets[0] += 1),
            false,
            "rows differ",
        ),
        (
            change_mutation(&|x| x.parts[0].offsets[0] += 1_024),
            false,
            "ascending offsets",
        ),
        (
            change_mutation(&|x| x.parts[0].segment.index = 9),
            false,
            "has no rows",
        ),
        (
            change_mutation(&|x| x.certified.header.height += 1),
            false,
            "signature",
        ),
        (
            change_mutation(&|x| x.parts.extend_from_within(..)),
            false,
            "twice",
        ),
        (
            change_mutation(&|x| x.revisions = Some(change_value(&table, x, 5, 2))),
            true,
            "writer_column",
        ),
        (
            change_mutation(&|x| x.revisions = Some(change_value(&table, x, 1, 99))),
            true,
            "dictionary code",
        ),
        (
            change_mutation(&|x| x.revisions = Some(change_value(&table, x, 3, 1))),
            false,
            "for UPDATE",
        ),
        (
            change_mutation(&|x| x.revisions = Some(change_value(&table, x, 6, 255))),
            true,
            "perturbed(dwell) does not follow",
        ),
        (
            change_mutation(&|x| x.revisions = Some(change_value(&table, x, 7, 1))),
            true,
            "changes the seed",
        ),
        (foreign, false, "than its writer"),
    ] {
        this.assert_batch_refused(
            &table,
            this.sign_mutation(&table, WRITER, &mutation, is_update),
            message,
        )
        .await;
    }
    let batches = [OWNER, WRITER].map(|signer| this.sign_mutation(&table, signer, &valid, false));
    this.assert_chunk_refused(batches.to_vec(), "twice").await;

    // The retraction of row 5 is in a full segment.
    this.delete_rows(WRITER, "WHERE id = 5", |x| x.id == 5)
        .await;
    this.delete_rows(WRITER, "WHERE id < 1200", |x| x.id < 1_200)
        .await;
    let retraction = this.find_rows(&this.writer, LANE, 5).await.unwrap();
    this.assert_batch_refused(
        &table,
        this.sign_mutation(&table, OWNER, &retraction, false),
        "has no rows",
    )
    .await;
    for node in this.fixture.network.list_nodes().into_iter().take(2) {
        this.assert_batch_refused(&table, batches[0].clone(), "another statement")
            .await;
        let network = &mut this.fixture.network;
        network.wipe_nodes(&[node]).unwrap();
        network.start_and_wait(TIMEOUT).await.unwrap();
    }
    this.assert_batch_refused(&table, batches[0].clone(), "another statement")
        .await;
    this.delete_rows(OWNER, "WHERE id < 1300", |x| x.id < 1_300)
        .await;
    this.check_row_counts().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_prover_counts_a_deleted_row_or_drops_a_live_one() {
    let mut this = MutableFixture::start(NetworkOptions::default(), "").await;
    this.insert_rows(0..300, WRITER).await;
    this.insert_rows(300..310, OWNER).await;
    this.delete_rows(WRITER, "WHERE id < 40", |x| x.id < 40)
        .await;
    assert_eq!(
        run_mutation(&this.writer, "UPDATE calls SET dwell = 0 WHERE id < 50").await,
        Ok(10)
    );
    let (fixture, genesis) = (&this.fixture, this.fixture.network.genesis());

    // A writer may count its own rows under any condition, and no others.
    let table = fixture.read_table(&this.writer).await;
    for (writer, is_allowed) in [(WRITER, true), (OWNER, false)] {
        let identity = this.get_client(writer).connection().identity();
        let filter = Expr::match_writer(
            &table.table.definition.schema,
            &table.dictionaries,
            identity,
        );
        let plan = QueryPlan::for_writer_count(filter.unwrap(), Expr::IsValid(4));
        assert!(
            CompiledQuery::new(genesis, &table.table, &plan)
                .unwrap()
                .circuit()
                .has_fixed_classes()
        );
        let result = fixture.send_plan(&this.writer, &plan).await;
        assert_eq!(
            result.err().map(|x| x.kind),
            (!is_allowed).then_some(ErrorKind::Denied)
        );
    }

    let (key, mut plan) = (
        decode_verifier_key(genesis).unwrap(),
        QueryPlan::for_row_count(Expr::TRUE),
    );
    for (mode, row_count) in [
        (None, 270),
        (Some(Misbehavior::CountDeletedRows), 320),
        (Some(Misbehavior::SubtractLiveRows), 250),
        (Some(Misbehavior::OmitSegment), 260),
    ] {
        if let Some(mode) = mode {
            fixture.set_misbehavior(&fixture.network.list_nodes(), mode);
        }
        // No cache has the answer to a longer plan.
        plan.aggregates
            .push(Aggregate::from_column(AggregateFunction::Sum, 3));
        let (table, _, reply) = fixture.send_plan(&fixture.owner, &plan).await.unwrap();
        let query = CompiledQuery::new(genesis, &table.table, &plan).unwrap();
        let result = Answer::decode(&query, &reply.answer).unwrap().result;
        assert_eq!(
            result.rows[0].cells[0],
            Cell::Value(row_count.into()),
            "{mode:?}"
        );
        let verdict = verify_answer(&key, table.header(), &query, &reply.answer, &NoCache);
        assert_eq!(verdict.is_ok(), mode.is_none(), "{mode:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_deletions_are_complete_while_two_clusters_hide_rows() {
    let options = NetworkOptions {
        cluster_count: 7,
        nodes_per_cluster: 1,
        max_faulty_clusters: Some(2),
        ..NetworkOptions::default()
    };
    let mut this = MutableFixture::start(options, "").await;
    this.insert_rows(0..5_000, WRITER).await;
    let (lane, _) = this.read_lane().await;
    this.fixture
        .set_misbehavior(&lane.candidates[..2], Misbehavior::HideRows);

    // The open segment grows meanwhile, so the holders prove rows under its earlier roots.
    let stream = async {
        for id in 5_000..5_015 {
            this.stream_rows(
                "calls",
                WRITER,
                build_batch(&create_rows(id..id + 1, WRITER)),
            )
            .await;
        }
    };
    let delete_multiples = async |(signer, divisor): (usize, i64)| {
        let sql = format!("DELETE FROM calls WHERE id % {divisor} = 0 AND id < 5000");
        run_mutation(this.get_client(signer), &sql).await.unwrap()
    };
    let deletions = join_all([(OWNER, 2), (WRITER, 2), (WRITER, 3)].map(delete_multiples));
    let ((), counts) = tokio::join!(stream, deletions);
    this.rows.retain(|x| x.id % 2 != 0 && x.id % 3 != 0);
    assert_eq!(counts.iter().sum::<u64>(), 5_000 - this.rows.len() as u64);
    this.rows.extend(create_rows(5_000..5_015, WRITER));
    this.check_row_counts().await;
    let expected: i64 = this.rows.iter().map(|row| row.id).sum();
    assert_eq!(
        query_lines(&this.fixture.owner, "SELECT sum(id) FROM calls").await,
        [expected.to_string()]
    );
}
