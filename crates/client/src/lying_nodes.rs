//! The client against a network in which every node sends the same false or late reply.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use serde::Serialize;
use tallyhouse_commit::ProverKey;
use tallyhouse_ledger::{
    BatchInfo, LaneId, SessionId, State, StateQuery, StateReader, TableHead, TableId,
    testing::{TestChain, build_genesis_config, derive_user_key},
};
use tallyhouse_primitives::{Digest, Geometry, NodeId, codec};
use tallyhouse_rpc::{
    Clock, Pool, Rpc, RpcError, Transport,
    messages::{
        ingest::{GetReceipt, ReceiptProof},
        query::{AnswerQuery, CLIENT_HEDGE_DELAY, FetchAnswer, QueryReply},
        state::{HeaderChoice, ReadState, StateEvidence},
    },
};
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};
use tallyhouse_verifier::{ANSWER_FORMAT_VERSION, Answer, CompiledQuery};
use tallyhouse_witness::prove_final;
use tempfile::TempDir;
use tokio::{sync::watch, time::Instant};

use crate::{
    Client, ClientError, ErrorKind, QueryResponse, SavedAnswer, Session, StatementOptions,
    high_water::HighWaterMarks, holds::HoldStrength, write::receipt::fetch_receipt,
};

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
    /// The answer of the latest ticket.
    pending_answer: Mutex<Bytes>,
}

#[derive(Clone, Copy)]
struct Edits {
    evidence: fn(&mut StateEvidence),
    receipt: fn(&mut ReceiptProof),
    /// Gets the index of the request, and the encoded answer.
    answer: fn(usize, &mut [u8]),
    reply_delay: Duration,
    /// Runs while a query is being answered.
    during_query: fn(&Network),
    /// The time from the start to the last block. If it is positive, the start is at its parent.
    last_block_delay_ms: u64,
    /// The indexes of the requests for an answer that are refused for lack of capacity.
    refused_requests: &'static [usize],
    /// If set, replies are tickets, and the fetches of this many first tickets get no response.
    stalled_ticket_count: Option<u8>,
}

const HONEST: Edits = Edits {
    evidence: |_| (),
    receipt: |_| (),
    answer: |_, _| (),
    reply_delay: Duration::ZERO,
    during_query: |_| (),
    last_block_delay_ms: 0,
    refused_requests: &[],
    stalled_ticket_count: None,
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
        let schema = TableSchema::new(vec![Column::new("x", DataType::Integer, Role::Measure)]);
        let [.., table] =
            ["a", "b", "c"].map(|name| chain.create_table(&owner, name, schema.clone().unwrap()));
        let batch = BatchInfo {
            writer: owner.identity(),
            session: SESSION,
            sequence: 0,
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
            pending_answer: Mutex::default(),
        });
        let (genesis, namespace) = (network.chain.genesis.clone(), owner.identity());
        let pool = Pool::from_transport(network.clone());
        let session = Session::new(genesis, pool, owner, network.directory.path());
        let session = Arc::new(session.with_clock(network.clock.clone()));
        (network, Client::new(session, namespace).unwrap())
    }

    fn open_marks(&self) -> HighWaterMarks {
        let directory = (self.directory.path()).join(self.chain.genesis.network_id().to_string());
        HighWaterMarks::new(directory.join(derive_user_key(0).identity().to_string()))
    }

    fn get_state(&self) -> &State {
        match self.clock.now_ms() < self.chain.state.header().timestamp_ms {
            true => &self.parent,
            false => &self.chain.state,
        }
    }

    fn prove_state(&self, request: ReadState) -> StateEvidence {
        let (state, quorum) = (self.get_state(), self.chain.genesis.validator_quorum());
        let mut evidence = StateEvidence {
            certified: self.chain.certify_header(state.header(), quorum),
            proof: state.prove(&request.queries).unwrap(),
        };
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
        let queries = [session, StateQuery::Lane { table, lane }];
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
        if self.edits.refused_requests.contains(&index) {
            return Err(RpcError::over_capacity("an injected refusal"));
        }
        let mut reply = self.prove_answer(call);
        let mut encoded = reply.answer.to_vec();
        (self.edits.answer)(index, &mut encoded);
        reply.answer = encoded.into();
        if self.edits.stalled_ticket_count.is_some() {
            *self.pending_answer.lock() = std::mem::take(&mut reply.answer);
            reply.ticket = Some([index as u8; 16]);
        }
        Ok(reply)
    }

    /// Answers a query on an empty table, which needs no pieces.
    fn prove_answer(&self, call: AnswerQuery) -> QueryReply {
        let (request, state) = (call.request.message, self.get_state());
        (self.edits.during_query)(self);
        self.answer_count.send_modify(|count| *count += 1);
        let table = state.get_table(request.table).unwrap();
        let query = CompiledQuery::new(&self.chain.genesis, &table, &request.plan).unwrap();
        let (result, final_proof) =
            prove_final(&self.key, query.circuit(), &query.context().0, &[]).unwrap();
        let answer = Answer {
            generations: None,
            format_version: ANSWER_FORMAT_VERSION,
            manifest: state.prove_manifest(query.manifest_query()).unwrap(),
            vectors: query.manifest_query().vectors.clone(),
            views: Default::default(),
            pieces: Vec::new(),
            result,
            long_texts: Vec::new(),
            source_plan: None,
            merges: Vec::new(),
            final_step: final_proof.into(),
        };
        QueryReply {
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
            FetchAnswer::METHOD => {
                let FetchAnswer([index, ..]) = codec::decode(&body).unwrap();
                if Some(index) < self.edits.stalled_ticket_count {
                    return Box::pin(std::future::pending());
                }
                Ok(encode_reply(&*self.pending_answer.lock()))
            }
            _ => Err(RpcError::unavailable(method)),
        };
        Box::pin(async {
            tokio::time::sleep(self.edits.reply_delay).await;
            reply
        })
    }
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
            .session()
            .read_state(choice, Vec::new(), |_| ())
            .await;
        assert_eq!(read.is_ok(), is_accepted, "{choice:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_expires_or_is_overtaken_on_its_way_is_not_delivered() {
    let overtake = |network: &Network| {
        let state = &network.chain.state;
        let mut head = state.get_table_head(TableId(0)).unwrap().clone();
        head.version += 1;
        network
            .open_marks()
            .advance_marks(state.header().height + 1, &[head])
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
async fn a_stalled_fetch_costs_one_hedge_delay() {
    let (network, client) = Network::start(Edits {
        stalled_ticket_count: Some(1),
        ..HONEST
    });
    let start = Instant::now();
    run_query(&client, "SELECT count(*) FROM a").await.unwrap();
    assert_eq!(start.elapsed(), CLIENT_HEDGE_DELAY);
    assert_eq!(*network.continuation_flags.lock(), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_lack_of_capacity_is_returned_without_a_delay() {
    let (network, client) = Network::start(Edits {
        refused_requests: &[0, 1],
        ..HONEST
    });
    let start = Instant::now();
    let outcome = run_query(&client, "SELECT count(*) FROM a").await;
    assert_eq!(outcome.unwrap_err().sqlstate, "53000");
    assert_eq!(start.elapsed(), Duration::ZERO);
    assert_eq!(*network.continuation_flags.lock(), [false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_has_a_reply_is_repeated_after_a_lack_of_capacity() {
    let (network, client) = Network::start(Edits {
        stalled_ticket_count: Some(1),
        refused_requests: &[1, 2],
        ..HONEST
    });
    run_query(&client, "SELECT count(*) FROM a").await.unwrap();
    assert_eq!(
        *network.continuation_flags.lock(),
        [false, true, true, true]
    );
}

#[tokio::test(start_paused = true)]
async fn equal_concurrent_statements_share_one_answer() {
    let (network, client) = Network::start(Edits {
        reply_delay: Duration::from_millis(100),
        ..HONEST
    });
    let queries = [(); 5].map(|()| run_query(&client, "SELECT count(*) FROM a"));
    for response in try_join_all(queries).await.unwrap() {
        let saved = response.saved_answer.unwrap();
        assert_eq!(
            saved
                .verify(&network.chain.genesis)
                .await
                .unwrap()
                .output
                .rows,
            response.output.rows
        );
    }
    assert_eq!(*network.answer_count.borrow(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_false_equation_rejects_only_its_own_answer_of_a_batch() {
    let (network, client) = Network::start(Edits {
        reply_delay: Duration::from_millis(100),
        // Only the pairing reads an answer's last point. This negates it.
        answer: |index, bytes| {
            let offset = bytes.len() - 48;
            bytes[offset] ^= if index == 1 { 0x20 } else { 0 };
        },
        ..HONEST
    });
    let texts = ["count(*)", "count(x)", "sum(x)"].map(|x| format!("SELECT {x} FROM a"));
    let responses = try_join_all(texts.iter().map(|sql| run_query(&client, sql))).await;
    for response in responses.unwrap() {
        let saved = response.saved_answer.unwrap();
        saved.verify(&network.chain.genesis).await.unwrap();
    }
    assert_eq!(*network.answer_count.borrow(), 4);
    assert_eq!(client.session().failover().list_avoided_nodes().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_hold_is_shared_until_it_is_passed_and_a_strong_one_delays_until_it_ends() {
    let (network, client) = Network::start(HONEST);
    let (session, state) = (client.session(), &network.chain.state);
    let build_head = |version| TableHead {
        version,
        ..state.get_table_head(TableId(0)).unwrap().clone()
    };
    let expiry_ms = network.clock.now_ms() + 5_000;
    let add_hold = async |version, strength| {
        session
            .add_hold(version, build_head(version), strength, expiry_ms)
            .await
            .unwrap()
    };
    let report = async |version| {
        session
            .advance_marks(version, vec![build_head(version)])
            .await
            .unwrap()
    };
    let (weak, _) = add_hold(1, HoldStrength::Weak).await;
    assert!(Arc::ptr_eq(&weak, &add_hold(1, HoldStrength::Weak).await.0));
    report(2).await;
    assert_eq!(add_hold(1, HoldStrength::Weak).await.1, Some(2));

    let (strong, start) = (add_hold(2, HoldStrength::Strong).await, Instant::now());
    let hold_time = Duration::from_millis(1_001);
    let release = async {
        tokio::time::sleep(hold_time).await;
        drop(strong);
    };
    tokio::join!(report(3), release);
    assert_eq!(start.elapsed(), hold_time);
}

#[tokio::test(start_paused = true)]
async fn an_answer_survives_a_reported_change_of_other_definitions() {
    let (network, client) = Network::start(Edits {
        during_query: |network| {
            network.clock.add_offset(500);
            let height = network.chain.state.header().height;
            network.open_marks().advance_catalog_mark(height).unwrap();
        },
        last_block_delay_ms: 500,
        ..HONEST
    });
    let response = run_query(&client, "SELECT count(*) FROM a").await.unwrap();
    assert_eq!(
        response.commitments[0].height,
        network.chain.state.header().height
    );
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
            min_height: 0,
            wait_ms: 1_000,
        };
        change_request(&mut request);
        let proven = fetch_receipt(client.session(), request, Duration::from_secs(1)).await;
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
