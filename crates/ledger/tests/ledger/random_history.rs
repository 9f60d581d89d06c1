//! Invariants over seeded histories of valid, invalid and replayed records.

use std::collections::{BTreeSet, HashSet};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyhouse_ledger::{testing::*, *};
use tallyhouse_ledger_types::*;
use tallyhouse_primitives::{ClusterId, Level, codec};
use tallyhouse_schema::Value;

use tallyhouse_fuzz::check_mutations;

use crate::fixture::*;

const USER_COUNT: u32 = 3;

struct History {
    rng: ChaCha8Rng,
    fixture: Fixture,
    records: Vec<Record>,
    batches: Vec<(LaneId, BatchInfo)>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut fixture = Fixture::from_config(build_genesis_config(5, 1));
        fixture.add_grant(Grantee::Public, Grant::Aggregate(build_terms(3)));
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            fixture,
            records: Vec::new(),
            batches: Vec::new(),
        }
    }

    fn draw_operation(&mut self, table: TableId) -> Operation {
        let rng = &mut self.rng;
        let recipient = derive_user_key(rng.random_range(0..USER_COUNT)).identity();
        let amount = *[0, 1, 77, 5_000, 900_000, u64::MAX].choose(rng).unwrap();
        let name = format!("name_{}", rng.random_range(0..4));
        let grantee = *[Grantee::Public, Grantee::Key(recipient)]
            .choose(rng)
            .unwrap();
        match rng.random_range(0..18) {
            0 => Operation::CreateTable {
                name,
                schema: build_schema(),
            },
            1 if table != self.fixture.table => Operation::DropTable { table },
            2 => Operation::AddDeposit { table, amount },
            3 => Operation::CreateView {
                table,
                name,
                definition: build_view(),
            },
            4 => Operation::DropView { table, name },
            5 => Operation::Grant {
                table,
                grantee,
                grant: Grant::Aggregate(build_terms(amount)),
            },
            6 => Operation::Grant {
                table,
                grantee,
                grant: Grant::Insert,
            },
            7 => Operation::Revoke {
                table,
                grantee,
                privilege: Privilege::Insert,
            },
            8 => Operation::RegisterValues {
                table,
                column: 0,
                values: vec![Value::Text(name)],
            },
            9 => Operation::Issue {
                recipient: derive_treasury_key().identity(),
                amount,
            },
            10 => Operation::Redeem { amount },
            11 => Operation::Transfer { recipient, amount },
            12 => Operation::CloseEscrows { table },
            13 => Operation::WithdrawEscrows { table },
            14 => Operation::ClaimRevenue { table },
            _ => Operation::FundEscrows {
                table,
                clusters: vec![ClusterId(0), ClusterId(1)],
                balance: amount,
            },
        }
    }

    /// Draws the first batch of a session, the successor of an earlier batch, or a duplicate.
    fn draw_chunk(&mut self, mut lane: Lane) -> Record {
        let writer = derive_user_key(self.rng.random_range(0..USER_COUNT)).identity();
        let new_batch = self
            .fixture
            .build_batch(writer, self.rng.random_range(1..1_500));
        let earlier = self.batches.iter().rev().find(|(id, _)| *id == lane.id);
        let batch = match earlier {
            Some(&(_, batch)) if self.rng.random() => BatchInfo {
                sequence: batch.sequence + self.rng.random_range(0..2),
                ..batch
            },
            _ => new_batch,
        };
        self.batches.push((lane.id, batch));
        let chain = &self.fixture.chain;
        chain.certify_chunk(chain.build_synthetic_chunk(&mut lane, vec![batch], compute_days))
    }

    fn draw_record(&mut self) -> Record {
        let state = self.fixture.chain.state.clone();
        let tables = Vec::from_iter(state.list_table_ids().chain([self.fixture.table; 2]));
        let table = *tables.choose(&mut self.rng).unwrap();
        let lane = *[STREAM, LaneId::Late, LaneId::Bulk(3)]
            .choose(&mut self.rng)
            .unwrap();
        let lane = state.get_lane(table, lane).unwrap();
        let nodes = state.placement().list_lane_order(table, lane.id);
        let [signer, node] = [(); 2].map(|()| *nodes.choose(&mut self.rng).unwrap());
        let mut segment = lane.get_open_segment(state.genesis().geometry());
        segment.index = self.rng.random_range(0..=segment.index);
        let expires_at_height = state.header().height + 50;
        let key = match self.rng.random_range(0..=USER_COUNT) {
            USER_COUNT => derive_treasury_key(),
            user => derive_user_key(user),
        };
        let chain = &self.fixture.chain;
        match self.rng.random_range(0..14) {
            0 if !self.records.is_empty() => self.records.choose(&mut self.rng).unwrap().clone(),
            1 | 2 => self.draw_chunk(lane),
            3 => {
                let complaint = Complaint {
                    table,
                    lane: lane.id,
                    epoch: lane.epoch,
                    skipped_count: 0,
                    expires_at_height,
                };
                Record::Complaint(chain.sign_as_node(signer, complaint))
            }
            4 => Record::LossReport(chain.sign_as_node(
                signer,
                LossReport {
                    segment,
                    node,
                    expires_at_height,
                },
            )),
            5 => {
                let row_count = lane.count_segment_rows(state.genesis().geometry(), segment.index);
                let attestation = HolderAttestation {
                    segment,
                    row_count,
                    expires_at_height,
                };
                Record::HolderAttestation(chain.sign_as_node(signer, attestation))
            }
            6 | 7 => {
                let answer_count = self.rng.random_range(0..30 * state.header().height);
                let cluster = ClusterId(self.rng.random_range(0..3));
                let voucher = Voucher {
                    table,
                    cluster,
                    answer_count,
                    amount: 3 * answer_count,
                };
                Record::Settlement(key.sign(state.genesis().network_id(), voucher))
            }
            _ => {
                let operations = (0..self.rng.random_range(1..3))
                    .map(|_| self.draw_operation(table))
                    .collect();
                Record::Transaction(self.fixture.chain.sign_transaction(&key, operations))
            }
        }
    }

    fn commit_random_block(&mut self) {
        if self.rng.random_ratio(1, 10) {
            self.fixture.chain.next_timestamp_ms += 400_000;
        }
        let records = Vec::from_iter((0..self.rng.random_range(0..16)).map(|_| self.draw_record()));
        self.fixture.chain.commit_records(&records);
        self.records.extend(records);
    }
}

fn assert_credits_are_conserved(state: &State) {
    let totals = state.get_totals();
    let tables = || (0..totals.created_table_count).map(TableId);
    let mut sum: u64 = tables()
        .map(|table| state.get_revenue(table).unwrap().unclaimed)
        .sum();
    for (key, account) in state.list_accounts() {
        let escrows = tables().flat_map(|table| state.list_escrows(table, key));
        assert_eq!(
            account.escrowed,
            escrows.map(|(_, escrow)| escrow.balance).sum::<u64>()
        );
        let usages = state
            .list_tables(key)
            .into_iter()
            .map(|(_, head)| state.get_table_usage(head.table).unwrap());
        assert_eq!(
            account.deposited,
            usages.map(|usage| usage.deposit).sum::<u64>()
        );
        let credits = account.balance + account.deposited + account.escrowed;
        let income = account.received + account.operator_revenue + account.contributor_revenue;
        assert_eq!(credits, income - account.sent - account.spent);
        sum += credits;
    }
    assert_eq!(sum, totals.issued - totals.redeemed);
}

/// Checks that each lane's units cover its rows once, and are held in distinct clusters.
fn assert_units_cover_lanes(state: &State, table: TableId) {
    let geometry = state.genesis().geometry();
    let mut units = state.list_units(table, None).unwrap().into_iter();
    for lane in state.list_lanes(table) {
        let mut row = 0;
        while row < lane.row_count {
            let StoredUnit { unit, holders } = units.next().unwrap();
            assert_eq!((unit.id.lane, unit.id.first_row), (lane.id, row));
            row += u64::from(unit.row_count);
            let is_full = unit.row_count as usize == geometry.row_capacity(unit.id.level);
            assert!(is_full || unit.id.level == Level::Page && row == lane.row_count);
            let clusters = BTreeSet::from_iter(holders.iter().map(|node| node.cluster));
            assert!(!holders.is_empty() && clusters.len() == holders.len());
        }
        assert_eq!(row, lane.row_count);
        assert_eq!(
            BTreeSet::from_iter(lane.candidates.iter().map(|node| node.cluster)).len(),
            4
        );
    }
    assert_eq!(units.next(), None);
}

fn reload_state(state: &State) -> State {
    let snapshot = codec::decode(&codec::encode(&state.to_snapshot())).unwrap();
    State::from_snapshot(state.genesis().clone(), snapshot).unwrap()
}

#[test]
fn invariants_hold_and_followers_agree_across_snapshots() {
    for seed in 0..8 {
        let mut history = History::new(seed);
        (0..80).for_each(|_| history.commit_random_block());
        let Fixture { chain, table, .. } = history.fixture;
        let mut follower = State::from_genesis(chain.genesis.clone());
        let mut saved_batches = HashSet::new();
        let mut row_count = 0;
        for block in &chain.blocks {
            let parent = follower;
            follower = parent
                .apply_block(&codec::decode(&codec::encode(block)).unwrap())
                .unwrap();
            if block.header.height % 7 == 0 {
                follower = reload_state(&follower);
            }
            assert_credits_are_conserved(&follower);
            follower
                .list_table_ids()
                .for_each(|table| assert_units_cover_lanes(&follower, table));
            for record in &block.records {
                if let Record::Append(Certificate { message: chunk, .. }) = record {
                    let batch = chunk.batches[0];
                    assert!(saved_batches.insert((
                        chunk.table,
                        batch.writer,
                        batch.session,
                        batch.sequence
                    )));
                    row_count += if chunk.table == table {
                        chunk.count_rows()
                    } else {
                        0
                    };
                }
            }
            let head = follower.get_table_head(table).unwrap();
            assert_eq!(head.row_count, row_count, "seed {seed}");
            if let Some(old_head) = parent
                .get_table_head(table)
                .filter(|old_head| *old_head != head)
            {
                assert_eq!(
                    (head.version, head.previous),
                    (old_head.version + 1, old_head.compute_digest())
                );
            }
        }
        assert_eq!(
            follower.to_snapshot(),
            chain.state.to_snapshot(),
            "seed {seed}"
        );
        assert!(
            row_count > 0 && follower.get_revenue(table).unwrap().total > 0,
            "seed {seed}"
        );
    }
}

#[test]
fn changed_snapshot_is_rejected_or_has_another_header() {
    let mut history = History::new(1);
    (0..3).for_each(|_| history.commit_random_block());
    history.fixture.append_rows(LaneId::Stream(1), 600);
    let state = history.fixture.chain.state;
    let original = state.to_snapshot();
    check_mutations(&original, |snapshot| {
        if let Ok(loaded) = State::from_snapshot(state.genesis().clone(), snapshot) {
            assert!(loaded.header() != state.header() || loaded.to_snapshot() == original);
        }
    });
}

#[test]
fn changed_record_fails_its_check_and_executes_without_panic() {
    let mut history = History::new(2);
    (0..20).for_each(|_| history.commit_random_block());
    let mut applied_count = 0;
    for _ in 0..40 {
        let original = history.draw_record();
        let state = &history.fixture.chain.state;
        check_mutations(&original, |record| {
            assert_eq!(state.check_record(&record).is_ok(), record == original);
            applied_count += usize::from(state.simulate_record(&record).is_ok());
        });
    }
    assert!(applied_count > 1_000);
}
