//! The client against a network in which every node sends the same false or late reply.

mod concurrency;
mod membership;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::Serialize;
use tallyhouse_answer::{AgeLimit, Expectations, QueryResponse, SavedAnswer};
use tallyhouse_client_types::{ClientError, ErrorKind};
use tallyhouse_commit::ProverKey;
use tallyhouse_connection::{Connection, HighWaterMarks, HoldStrength};
use tallyhouse_ledger::{
    State,
    testing::{TestChain, build_genesis_config, derive_user_key},
};
use tallyhouse_ledger_types::{BatchInfo, LaneId, SessionId, StateQuery, StateReader, TableId};
use tallyhouse_primitives::{Digest, Geometry, NodeId, codec};
use tallyhouse_query_prover::prove_final;
use tallyhouse_rpc::{
    Clock, Pool, Rpc, RpcError, Transport,
    messages::{
        ingest::{GetReceipt, ReceiptProof},
        query::{AnswerQuery, CLIENT_HEDGE_DELAY, QueryReply},
        state::{HeaderChoice, ReadState, StateEvidence},
    },
};
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};
use tallyhouse_verifier::{ANSWER_FORMAT_VERSION, Answer, CompiledQuery};
use tallyhouse_writer::fetch_receipt;
use tempfile::TempDir;
use tokio::sync::watch;

use crate::{Client, StatementOptions};

/// The time that a read of the current state waits, since this network executes no transaction.
const BARRIER_MS: i64 = 2_000;
const LANE: LaneId = LaneId::Stream(0);
const SESSION: SessionId = SessionId {
    expires_at_ms: SessionId::NEVER_EXPIRES,
    nonce: [0; 16],
};

/// Answers from the newest block that is not ahead of `clock`, whatever header a request asks for.
struct Network {
    chain: TestChain,
    key: ProverKey,
    /// The state before the last block, which saves the first batch of [`SESSION`] in table `c`.
    parent: State,
    clock: Clock,
    directory: TempDir,
    edits: Edits,
    answer_count: watch::Sender<usize>,
    /// The flag `is_continuation` of each request for an answer.
    continuation_flags: Mutex<Vec<bool>>,
    /// The coordinator of each request for an answer.
    coordinators: Mutex<Vec<NodeId>>,
    state_queries: Mutex<Vec<StateQuery>>,
}

#[derive(Clone, Copy)]
struct Edits {
    /// Runs before the tables are created.
    prepare_chain: fn(&mut TestChain),
    evidence: fn(&mut StateEvidence),
    receipt: fn(&mut ReceiptProof),
    /// Gets the index of the request, and the encoded answer.
    answer: fn(usize, &mut [u8]),
    reply_delay: Duration,
    /// The indexes of the requests for an answer that are refused for lack of capacity.
    refused_requests: &'static [usize],
    /// Runs while a query is being answered.
    during_query: fn(&Network),
    /// The time from the start to the last block. If it is positive, the start is at its parent.
    last_block_delay_ms: u64,
    /// Whether an answer is proved from a source plan that its request does not name.
    adds_source_plan: bool,
}

const HONEST: Edits = Edits {
    prepare_chain: |_| (),
    evidence: |_| (),
    receipt: |_| (),
    answer: |_, _| (),
    reply_delay: Duration::ZERO,
    refused_requests: &[],
    during_query: |_| (),
    last_block_delay_ms: 0,
    adds_source_plan: false,
};

fn encode_reply(reply: impl Serialize) -> Bytes {
    codec::encode(&Ok::<_, RpcError>(reply)).into()
}

impl Network {
    /// Returns a client of a network with the empty tables `a` and `b`, and the table `c`.
    fn start(edits: Edits) -> (Arc<Self>, Client) {
        let (key, owner) = (
            ProverKey::generate(Geometry::SMALLEST).unwrap(),
            derive_user_key(0),
        );
        let mut config = build_genesis_config(4, 1);
        config.verifier_key = codec::encode(key.verifier_key());
        let mut chain = TestChain::from_config(config);
        (edits.prepare_chain)(&mut chain);
        let schema = TableSchema::new(vec![Column::new("x", DataType::Integer, Role::Measure)]);
        let [.., table] =
            ["a", "b", "c"].map(|name| chain.create_table(&owner, name, schema.clone().unwrap()));
        let batch = BatchInfo {
            feed: None,
            upsert: None,
            writer: owner.identity(),
            session: SESSION,
            sequence: 0,
            preconditions: Default::default(),
            fence_count: 0,
            content_digest: Digest::default(),
            row_count: 1,
        };
        let (parent, mut lane) = (
            chain.state.clone(),
            chain.state.get_lane(table, LANE).unwrap(),
        );
        let chunk = chain.build_synthetic_chunk(&mut lane, vec![batch], |_| DayRange::EMPTY);
        let start_ms = chain.next_timestamp_ms;
        chain.next_timestamp_ms += edits.last_block_delay_ms;
        chain.commit_record(chain.certify_chunk(chunk)).unwrap();
        let network = Arc::new(Self {
            clock: Clock::from_tokio_time(start_ms),
            directory: TempDir::new().unwrap(),
            chain,
            key,
            parent,
            edits,
            answer_count: watch::Sender::new(0),
            continuation_flags: Mutex::default(),
            coordinators: Mutex::default(),
            state_queries: Mutex::default(),
        });
        let (genesis, namespace) = (network.chain.genesis.clone(), owner.identity());
        let pool = Pool::from_transport(network.clone());
        let connection = Connection::new(genesis, pool, owner, network.directory.path());
        let connection = Arc::new(connection.with_clock(network.clock.clone()));
        (network, Client::new(connection, namespace).unwrap())
    }

    /// Sets the clock to `lead_ms` before the last block or its parent.
    fn set_clock(&self, is_last_block: bool, lead_ms: i64) {
        let state = if is_last_block {
            &self.chain.state
        } else {
            &self.parent
        };
        let offset_ms = state.header().timestamp_ms as i64 - self.clock.now_ms() as i64;
        self.clock.add_offset(offset_ms - lead_ms);
    }

    fn get_state(&self) -> &State {
        match self.clock.now_ms() < self.chain.state.header().timestamp_ms {
            true => &self.parent,
            false => &self.chain.state,
        }
    }

    fn prove_state(&self, request: ReadState) -> StateEvidence {
        let (state, quorum) = (self.get_state(), self.chain.genesis.validators().quorum());
        let mut evidence = StateEvidence {
            certified: self.chain.certify_header(state.header(), quorum),
            proof: state.prove(&request.queries).unwrap(),
        };
        self.state_queries.lock().extend(request.queries);
        (self.edits.evidence)(&mut evidence);
        evidence
    }

    fn prove_receipt(&self, request: GetReceipt) -> ReceiptProof {
        let GetReceipt {
            table,
            lane,
            writer,
            session,
            ..
        } = request;
        let session = StateQuery::Session {
            table,
            writer,
            session,
        };
        let queries = [
            session,
            StateQuery::Lane { table, lane },
            StateQuery::Contribution { table, writer },
        ];
        let mut receipt = ReceiptProof {
            certified: self.chain.certify_head(),
            proof: self.chain.state.prove(&queries).unwrap(),
            parent: Some((*self.parent.header(), self.parent.prove(&queries).unwrap())),
        };
        (self.edits.receipt)(&mut receipt);
        receipt
    }

    fn reply_to_query(&self, call: AnswerQuery) -> Result<QueryReply, RpcError> {
        let index = self.continuation_flags.lock().len();
        self.continuation_flags.lock().push(call.is_continuation);
        self.coordinators
            .lock()
            .push(call.request.message.coordinator);
        if self.edits.refused_requests.contains(&index) {
            return Err(RpcError::over_capacity("an injected refusal"));
        }
        let mut reply = self.prove_answer(call);
        let mut encoded = reply.answer.to_vec();
        (self.edits.answer)(index, &mut encoded);
        reply.answer = encoded.into();
        Ok(reply)
    }

    /// Answers a query on an empty table, which needs no pieces.
    fn prove_answer(&self, call: AnswerQuery) -> QueryReply {
        let (request, state) = (call.request.message, self.get_state());
        (self.edits.during_query)(self);
        self.answer_count.send_modify(|count| *count += 1);
        let table = state.get_table(request.table).unwrap();
        let mut query = CompiledQuery::new(&self.chain.genesis, &table, &request.plan).unwrap();
        let source_plan = self.edits.adds_source_plan.then_some(request.plan);
        if let Some(plan) = &source_plan {
            query = query.with_source_plan(plan).unwrap();
        }
        let (result, final_proof) =
            prove_final(&self.key, query.circuit(), &query.context().0, &[]).unwrap();
        let answer = Answer {
            division: None,
            generations: None,
            format_version: ANSWER_FORMAT_VERSION,
            manifest: state.prove_manifest(query.manifest_query()).unwrap(),
            vectors: query.manifest_query().vectors.clone(),
            views: Default::default(),
            pieces: Vec::new(),
            result,
            long_texts: Vec::new(),
            source_plan,
            merges: Vec::new(),
            final_step: final_proof.into(),
        };
        QueryReply {
            slow_coordinators: Vec::new(),
            stages: Vec::new(),
            answer: codec::encode(&answer).into(),
            voucher: None,
            ticket: None,
        }
    }
}

impl Transport for Network {
    fn send_request(
        &self,
        _: NodeId,
        method: &'static str,
        body: Bytes,
        _: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        let reply = match method {
            ReadState::METHOD => Ok(encode_reply(
                self.prove_state(codec::decode(&body).unwrap()),
            )),
            GetReceipt::METHOD => Ok(encode_reply(
                self.prove_receipt(codec::decode(&body).unwrap()),
            )),
            AnswerQuery::METHOD => {
                (self.reply_to_query(codec::decode(&body).unwrap())).map(encode_reply)
            }
            _ => Err(RpcError::unavailable(method)),
        };
        Box::pin(async {
            tokio::time::sleep(self.edits.reply_delay).await;
            reply
        })
    }
}

fn start_before_last_block() -> (Arc<Network>, Client) {
    Network::start(Edits {
        last_block_delay_ms: 100_000,
        ..HONEST
    })
}

async fn run_query(client: &Client, sql: &str) -> Result<QueryResponse, ClientError> {
    client.query(sql, &StatementOptions::default()).await
}

async fn get_query_error(edits: Edits) -> ErrorKind {
    let (_, client) = Network::start(edits);
    let outcome = run_query(&client, "SELECT count(*) FROM a").await;
    outcome.expect_err("the answer was delivered").kind
}

#[tokio::test(start_paused = true)]
async fn an_answer_must_have_the_source_plan_of_its_request() {
    let edits = Edits {
        adds_source_plan: true,
        ..HONEST
    };
    assert_eq!(get_query_error(edits).await, ErrorKind::Verification);
}

#[tokio::test(start_paused = true)]
async fn a_state_needs_a_certificate_and_the_requested_header() {
    let forged_time = Edits {
        evidence: |x| x.certified.header.timestamp_ms += 1,
        ..HONEST
    };
    assert_eq!(get_query_error(forged_time).await, ErrorKind::Verification);

    let (network, client) = Network::start(HONEST);
    let header = *network.chain.state.header();
    let choose_latest = |is_release_point, min_height, min_timestamp_ms| HeaderChoice::Latest {
        is_release_point,
        min_height,
        min_timestamp_ms,
    };
    for (choice, is_accepted) in [
        (
            choose_latest(false, header.height, header.timestamp_ms),
            true,
        ),
        (choose_latest(false, header.height + 1, 0), false),
        (choose_latest(false, 0, header.timestamp_ms + 1), false),
        (choose_latest(true, 0, 0), false),
        (HeaderChoice::AtHeight(header.height - 1), false),
    ] {
        let read = client
            .connection()
            .read_state(choice, Vec::new(), |_| ())
            .await;
        assert_eq!(read.is_ok(), is_accepted, "{choice:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_expires_or_is_overtaken_on_its_way_is_not_delivered() {
    let overtake = |network: &Network| {
        let (genesis, state) = (&network.chain.genesis, &network.chain.state);
        let directory = (network.directory.path()).join(genesis.network_id().to_string());
        let mut head = state.get_table_head(TableId(0)).unwrap().clone();
        head.version += 1;
        let marks = HighWaterMarks::new(directory.join(derive_user_key(0).identity().to_string()));
        marks
            .advance_marks(state.header().height + 1, &[head], ())
            .unwrap();
    };
    let events: [fn(&Network); 2] = [|network| network.clock.add_offset(9_001), overtake];
    for during_query in events {
        let edits = Edits {
            during_query,
            ..HONEST
        };
        assert_eq!(get_query_error(edits).await, ErrorKind::Unavailable);
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_answer_moves_to_a_newer_header_only_if_its_table_is_unchanged() {
    for (table, is_unchanged) in [("a", true), ("c", false)] {
        let (_, client) = Network::start(Edits {
            // Only the first answer is late, and only the empty version of `c` can be answered.
            during_query: |network| {
                if network.get_state().header() == network.parent.header() {
                    network.clock.add_offset(9_001);
                }
            },
            last_block_delay_ms: 9_001,
            ..HONEST
        });
        let outcome = run_query(&client, &format!("SELECT count(*) FROM {table}")).await;
        assert_eq!(outcome.is_ok(), is_unchanged, "table {table}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_verification_causes_no_hedge() {
    let (network, client) = Network::start(HONEST);
    let delay_verification = async {
        network
            .answer_count
            .subscribe()
            .wait_for(|count| *count > 0)
            .await
            .unwrap();
        tokio::time::advance(2 * CLIENT_HEDGE_DELAY).await;
    };
    let (result, ()) = tokio::join!(
        run_query(&client, "SELECT count(*) FROM a"),
        delay_verification
    );
    result.unwrap();
    assert_eq!(*network.answer_count.borrow(), 1);
}

#[tokio::test(start_paused = true)]
async fn each_plan_and_table_of_a_query_has_its_own_answer() {
    let (_, client) = Network::start(HONEST);
    let sql = "SELECT count(*) FROM a UNION ALL SELECT count(*) FROM b \
               UNION ALL SELECT count(x) FROM a";
    let mut saved = run_query(&client, sql).await.unwrap().saved_answer.unwrap();
    assert_eq!(saved.iter_encoded_answers_mut().count(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_saved_answer_needs_its_checksum_network_and_certificate() {
    let (network, client) = Network::start(HONEST);
    let response = run_query(&client, "SELECT count(*) FROM a").await.unwrap();
    let (saved, genesis) = (response.saved_answer.unwrap(), &network.chain.genesis);
    assert!(saved.verify(genesis).await.is_ok());
    let flip_bit = |mut bytes: Vec<u8>, part: &[u8]| {
        let start = bytes.windows(part.len()).position(|x| x == part).unwrap();
        bytes[start] ^= 0x20;
        bytes
    };
    assert!(SavedAnswer::from_bytes(&flip_bit(saved.to_bytes(), b"SELECT")).is_err());
    let signature = network.chain.certify_head().finalization.signature;
    for part in [&genesis.network_id().0[..], &signature] {
        let changed: SavedAnswer = codec::decode(&flip_bit(codec::encode(&saved), part)).unwrap();
        let error = changed.verify(genesis).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Verification);
    }
}

#[tokio::test(start_paused = true)]
async fn a_saved_answer_needs_a_table_and_a_time_that_fits_its_state() {
    let (network, client) = Network::start(HONEST);
    let response = run_query(&client, "SELECT count(*) FROM a").await.unwrap();
    let (saved, genesis) = (response.saved_answer.unwrap(), &network.chain.genesis);
    let age_limit = AgeLimit {
        max_age: Duration::from_secs(60),
        now_ms: network.clock.now_ms(),
    };
    let expectations = Expectations {
        age_limit: Some(age_limit),
        ..Expectations::default()
    };
    saved
        .verify_with_expectations(genesis, &expectations)
        .await
        .unwrap();
    let [mut constant, mut later, mut earlier] = [(); 3].map(|()| saved.clone());
    constant.sql = "WITH a AS (SELECT 7 AS x) SELECT count(*) FROM a".into();
    later.now_microseconds += 60_000_000;
    earlier.now_microseconds -= 61_000_000;
    for (changed, expected) in [
        (constant, "reads no table"),
        (later, "after its signed state"),
        (earlier, "now() is 61"),
    ] {
        let error = changed
            .verify_with_expectations(genesis, &expectations)
            .await
            .unwrap_err();
        assert_eq!(error.kind, ErrorKind::Verification);
        assert!(error.message.contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_receipt_needs_a_certificate_its_own_parent_and_progress() {
    let fetch = async |receipt, change_request: fn(&mut GetReceipt)| {
        let (_, client) = Network::start(Edits { receipt, ..HONEST });
        let mut request = GetReceipt {
            table: TableId(2),
            lane: LANE,
            writer: client.namespace(),
            session: SESSION,
            saved_count: 0,
            epoch: 0,
            fence_count: 0,
            min_height: 0,
            wait_ms: 1_000,
        };
        change_request(&mut request);
        let proven = fetch_receipt(client.connection(), request, Duration::from_secs(1)).await;
        (proven.map(|proven| proven.mark.next_sequence)).map_err(|error| error.kind)
    };
    assert_eq!(fetch(|_| (), |_| ()).await, Ok(1));
    let forgeries: [fn(&mut ReceiptProof); 2] = [
        |x| x.certified.header.timestamp_ms += 1,
        |x| x.parent.as_mut().unwrap().0.timestamp_ms += 1,
    ];
    for forgery in forgeries {
        assert_eq!(fetch(forgery, |_| ()).await, Err(ErrorKind::Verification));
    }
    let later_requests: [fn(&mut GetReceipt); 2] = [|x| x.min_height = 99, |x| x.saved_count = 1];
    for change in later_requests {
        assert_eq!(fetch(|_| (), change).await, Err(ErrorKind::Unavailable));
    }
}

#[tokio::test(start_paused = true)]
async fn definitions_and_first_reports_of_other_tables_wait_for_a_repeated_query() {
    let (network, client) = Network::start(HONEST);
    let (session, state) = (client.connection(), &network.chain.state);
    let [first, second] = [0, 1].map(|id| state.get_table_head(TableId(id)).unwrap().clone());
    let (height, delay) = (state.header().height, Duration::from_secs(5));
    let hold = session
        .add_hold(height, first.clone(), HoldStrength::Strong, u64::MAX)
        .await
        .unwrap();
    let deadline = tokio::time::Instant::now() + 2 * delay;
    let finish_query = async {
        tokio::time::sleep(delay).await;
        assert_eq!(
            session.find_newer_height(height, first.clone()).await,
            Ok(None)
        );
        drop(hold);
    };
    let (definition, report, ()) = tokio::join!(
        session.advance_catalog_mark(height + 1, deadline),
        session.advance_marks(height + 2, vec![second]),
        finish_query,
    );
    definition.and(report).unwrap();
    assert_eq!(
        session.find_newer_height(height, first).await,
        Ok(Some(height + 2))
    );
}

#[tokio::test(start_paused = true)]
async fn no_answer_is_older_than_a_reported_table() {
    let (network, client) = start_before_last_block();
    let sql = "SELECT count(*) FROM c";
    run_query(&client, sql).await.unwrap();
    network.set_clock(true, BARRIER_MS);
    let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
    let tables = client.report_tables(&[TableId(2)], deadline).await;
    assert_eq!(tables.unwrap()[0].head.row_count, 1);
    network.set_clock(false, 0);
    let error = run_query(&client, sql).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
}

#[tokio::test(start_paused = true)]
async fn no_answer_is_older_than_the_state_that_decided_a_statement() {
    for statement in [
        "DELETE FROM c",
        "INSERT INTO missing VALUES (1)",
        "ALTER TABLE missing DROP COLUMN x",
    ] {
        let (network, client) = start_before_last_block();
        let sql = "SELECT count(*) FROM c";
        run_query(&client, sql).await.unwrap();
        network.set_clock(true, BARRIER_MS);
        let outcome = run_query(&client, statement).await;
        let kind = outcome.err().map(|error| error.kind);
        assert_ne!(kind, Some(ErrorKind::Unavailable), "{statement}");
        network.set_clock(false, 0);
        let error = run_query(&client, sql).await.expect_err(statement);
        assert_eq!(error.kind, ErrorKind::Unavailable, "{statement}: {error}");
    }
}
