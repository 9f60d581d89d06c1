//! Prints the cost of blocks, manifest proofs and snapshots for large tables.
//!
//! `cargo run --release -p tallyhouse-ledger --example ledger_costs`

use std::{hint::black_box, ops::Range, time::Instant};

use tallyhouse_ledger::{testing::*, *};
use tallyhouse_ledger_types::*;
use tallyhouse_primitives::{Digest, Geometry, codec};
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};

const SEGMENT_ROWS: u64 = 1 << 20;
const DAY_COUNT: u64 = 730;
const VECTOR_COUNT: usize = 35;

/// Returns the result of `run` and its shortest time in milliseconds.
fn measure_best_ms<T>(run_count: usize, mut run: impl FnMut() -> T) -> (T, f64) {
    let runs = (0..run_count).map(|_| {
        let start = Instant::now();
        (black_box(run()), start.elapsed().as_secs_f64() * 1e3)
    });
    runs.min_by(|left, right| left.1.total_cmp(&right.1))
        .expect("run_count is positive")
}

/// Returns a chunk of one batch from each of `writer_count` writers.
fn build_append(
    chain: &TestChain,
    lane: LaneId,
    writer_count: u32,
    row_count: u64,
    get_days: impl Fn(Range<u64>) -> DayRange,
) -> Record {
    let mut lane = chain
        .state
        .get_lane(TableId(0), lane)
        .expect("the table exists");
    let mut nonce = [0; 16];
    nonce.copy_from_slice(&Digest::hash_value("example", &lane).0[..16]);
    let batches = (0..writer_count).map(|writer| BatchInfo {
        feed: None,
        upsert: None,
        writer: derive_user_key(writer).identity(),
        session: SessionId {
            expires_at_ms: chain.next_timestamp_ms + 60_000,
            nonce,
        },
        sequence: 0,
        preconditions: Default::default(),
        fence_count: 0,
        content_digest: Digest::default(),
        row_count: row_count as u32 / writer_count,
    });
    chain.certify_chunk(chain.build_synthetic_chunk(&mut lane, batches.collect(), get_days))
}

/// Loads `segment_count` segments in day order, and half a segment into each of three tail lanes.
fn build_chain(segment_count: u64) -> TestChain {
    let config = GenesisConfig {
        geometry: Geometry::DEFAULT,
        ..build_genesis_config(60, 5)
    };
    let mut chain = TestChain::from_config(config);
    let build_column = |index| Column::new(format!("c{index}"), DataType::Integer, Role::Dimension);
    let schema = TableSchema::new((0..VECTOR_COUNT).map(build_column).collect());
    chain.create_table(
        &derive_user_key(0),
        "events",
        schema.expect("the schema is valid"),
    );
    for run in 0..segment_count / 8 {
        let get_day = |row| {
            ((run * 8 * SEGMENT_ROWS + row) * DAY_COUNT / (segment_count * SEGMENT_ROWS)) as i32
        };
        let get_days = |rows: Range<u64>| DayRange {
            first: get_day(rows.start),
            last: get_day(rows.end - 1),
        };
        let record = build_append(
            &chain,
            LaneId::Bulk(run as u16),
            1,
            8 * SEGMENT_ROWS,
            get_days,
        );
        chain.commit_record(record).expect("the chunk applies");
    }
    for lane in [LaneId::Stream(0), LaneId::Stream(1), LaneId::Late] {
        let record = build_append(&chain, lane, 1, 490_000, |_| {
            DayRange::from_day(DAY_COUNT as i32)
        });
        chain.commit_record(record).expect("the chunk applies");
    }
    chain
}

fn main() {
    for segment_count in [200, 2_000, 20_000] {
        let mut chain = build_chain(segment_count);
        let state = chain.state.clone();
        println!("{segment_count} segments of {VECTOR_COUNT} vectors, 60 clusters");
        for day_count in [7, 90, 731] {
            let days = Some(DayRange {
                first: DAY_COUNT as i32 + 1 - day_count,
                last: i32::MAX,
            });
            let query = ManifestQuery {
                table: TableId(0),
                days,
                column_days: Default::default(),
                merged_segments: Default::default(),
                vectors: (0..6).collect(),
                includes_views: false,
            };
            let (proof, prove_ms) = measure_best_ms(9, || {
                state.prove_manifest(&query).expect("the query is valid")
            });
            let (manifest, verify_ms) = measure_best_ms(9, || proof.verify(state.header(), &query));
            let (_, list_ms) = measure_best_ms(9, || state.list_units(query.table, days));
            println!(
                "  {day_count} days, 6 vectors: {} units, {} bytes, prove {prove_ms:.3} ms, \
                 verify {verify_ms:.3} ms, list with holders {list_ms:.3} ms",
                manifest.expect("the proof is valid").units.len(),
                codec::encode(&proof).len(),
            );
        }
        let get_days = |_| DayRange::from_day(DAY_COUNT as i32);
        let records =
            [0, 1].map(|index| build_append(&chain, LaneId::Stream(index), 20, 5_000, get_days));
        chain.commit_records(&records);
        chain.commit_records(&[]);
        let [.., block, empty_block] = chain.blocks.as_slice() else {
            unreachable!()
        };
        let (next, apply_ms) =
            measure_best_ms(99, || state.apply_block(block).expect("the block is valid"));
        let (_, empty_ms) = measure_best_ms(99, || next.apply_block(empty_block));
        let (_, check_ms) = measure_best_ms(9, || {
            block.check_records(&chain.genesis, chain.state.membership(), |_| false)
        });
        println!(
            "  block of 2 chunks, 40 batches: {} bytes, apply {apply_ms:.3} ms, signatures {check_ms:.3} ms; \
             empty block {empty_ms:.4} ms",
            codec::encode(block).len()
        );
        let (bytes, save_ms) = measure_best_ms(3, || codec::encode(&state.to_snapshot()));
        let (_, load_ms) = measure_best_ms(3, || {
            State::from_snapshot(
                chain.genesis.clone(),
                codec::decode(&bytes).expect("the snapshot decodes"),
            )
        });
        println!(
            "  snapshot: {} bytes, save {save_ms:.1} ms, load {load_ms:.1} ms",
            bytes.len()
        );
        let certified = chain.certify_head();
        let (_, finalization_ms) = measure_best_ms(9, || certified.verify(&chain.genesis).is_ok());
        let (_, genesis_ms) = measure_best_ms(3, || Genesis::new(chain.genesis.to_file_config()));
        let (_, trusted_ms) =
            measure_best_ms(3, || Genesis::from_trusted(chain.genesis.to_file_config()));
        println!(
            "  finalization {finalization_ms:.2} ms; genesis {genesis_ms:.1} ms, trusted {trusted_ms:.1} ms"
        );
    }
}
