//! Simulates the admission of a cluster to a network of 1,000 nodes, whose links alone limit their copies.
//!
//! `cargo run --release -p tallyhouse-ledger --example admission_time -- [SEGMENT_COUNT]`

use std::collections::BTreeMap;

use anyhow::Context;
use tallyhouse_ledger::testing::*;
use tallyhouse_ledger_types::*;
use tallyhouse_primitives::{Digest, Geometry, NodeId};
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};

/// 30 billion rows.
const DEFAULT_SEGMENT_COUNT: u32 = 28_610;
const SEGMENT_ROWS: u32 = 1 << 20;
const SEGMENTS_PER_BLOCK: usize = 32;
const BLOCK_MS: u64 = 200;
/// A segment of 60 MB, over a link of 91 MB/s.
const COPY_MS: u64 = 660;
const TABLE: TableId = TableId(0);

fn commit_block(chain: &mut TestChain, mut records: Vec<Record>) {
    let (state, height) = (&chain.state, chain.state.header().height);
    let nodes = state.membership().list_nodes().map(|(node, _)| node);
    let due_nodes = nodes.filter(|node| state.is_heartbeat_due(*node, height));
    records.extend(due_nodes.take(64).map(|node| chain.sign_heartbeat(node)));
    chain.next_timestamp_ms = state.header().timestamp_ms + BLOCK_MS;
    chain.commit_records(&records);
    chain.blocks.clear();
}

fn load_segments(chain: &mut TestChain, indexes: &[u32]) -> anyhow::Result<()> {
    let owner = derive_user_key(0);
    let get_session = |index: &u32| SessionId {
        expires_at_ms: SessionId::NEVER_EXPIRES,
        nonce: u128::from(*index).to_le_bytes(),
    };
    let reserve_segment = |id| {
        let (table, row_count, days) = (TABLE, SEGMENT_ROWS, DayRange::EMPTY);
        Operation::ReserveRows(ReservationRequest {
            table,
            id,
            row_count,
            days,
        })
    };
    let operations = indexes
        .iter()
        .map(get_session)
        .map(reserve_segment)
        .collect();
    let transaction = chain.sign_transaction(&owner, operations);
    commit_block(chain, vec![Record::Transaction(transaction)]);
    let build_append =
        |session| {
            let reservation = chain
                .state
                .get_reservation(TABLE, owner.identity(), session);
            let lane = reservation.context("the reservation has failed")?.parts[0].0;
            let batch = BatchInfo {
                preconditions: Default::default(),
                feed: None,
                upsert: None,
                writer: owner.identity(),
                session,
                sequence: 0,
                fence_count: 0,
                content_digest: Digest::default(),
                row_count: SEGMENT_ROWS,
            };
            let lane = &mut chain.state.get_lane(TABLE, lane)?;
            Ok(chain
                .certify_chunk(chain.build_synthetic_chunk(lane, vec![batch], |_| DayRange::EMPTY)))
        };
    let appends = indexes.iter().map(get_session).map(build_append);
    let appends = appends.collect::<anyhow::Result<_>>()?;
    commit_block(chain, appends);
    Ok(())
}

/// Returns the attestations of the copies that end within this block. Each node copies one at a time.
fn finish_copies(chain: &TestChain, free_at_ms: &mut BTreeMap<NodeId, u64>) -> Vec<Record> {
    let (state, header, mut records) = (&chain.state, chain.state.header(), Vec::new());
    let segments = state
        .get_rebalancing()
        .into_iter()
        .flat_map(|x| &x.copying_segments);
    for &segment in segments {
        let holders = state.get_reported_holders(segment).nodes;
        let replicas = state
            .list_replica_set(segment)
            .unwrap_or_default()
            .into_iter();
        let receivers = replicas.filter(|node| !holders.contains(node));
        for node in receivers.take(state.compute_holder_deficit(segment)) {
            let free_at_ms = free_at_ms.entry(node).or_default();
            if *free_at_ms <= header.timestamp_ms {
                *free_at_ms = (*free_at_ms).max(header.timestamp_ms - BLOCK_MS) + COPY_MS;
                let (row_count, expires_at_height) = (SEGMENT_ROWS.into(), header.height + 1);
                let attestation = HolderAttestation {
                    segment,
                    row_count,
                    expires_at_height,
                };
                records.push(Record::HolderAttestation(
                    chain.sign_as_node(node, attestation),
                ));
            }
        }
    }
    records
}

fn main() -> anyhow::Result<()> {
    let segment_count = std::env::args()
        .nth(1)
        .map_or(Ok(DEFAULT_SEGMENT_COUNT), |x| x.parse())?;
    let mut config = build_genesis_config(100, 10);
    (config.geometry, config.max_faulty_clusters) = (Geometry::DEFAULT, 10);
    config.parameters.rows_per_deposit_credit *= 10;
    let chain = &mut TestChain::from_config(config);
    let build_column = |index| Column::new(format!("c{index}"), DataType::Integer, Role::Dimension);
    let schema = TableSchema::new((0..30).map(build_column).collect())?;
    chain.create_table(&derive_user_key(0), "events", schema);
    for indexes in Vec::from_iter(0..segment_count).chunks(SEGMENTS_PER_BLOCK) {
        load_segments(chain, indexes)?;
    }

    let (cluster, start_ms) = (chain.admit_cluster(10), chain.state.header().timestamp_ms);
    let membership = chain.state.membership();
    let share = segment_count as usize * membership.append_quorum() / membership.cluster_count();
    // The share is uncertain by one run.
    let expected_count = share.saturating_sub(chain.genesis.parameters().run_length as usize);
    let (mut free_at_ms, mut held_count) = (BTreeMap::new(), 0);
    while held_count < expected_count && chain.state.get_rebalancing().is_some() {
        let attestations = finish_copies(chain, &mut free_at_ms);
        let is_own =
            |x: &&Record| matches!(x, Record::HolderAttestation(x) if x.node.cluster == cluster);
        held_count += attestations.iter().filter(is_own).count();
        commit_block(chain, attestations);
    }
    println!(
        "{segment_count} segments: the new cluster has copied {held_count} after {} s, where its links need {} s",
        (chain.state.header().timestamp_ms - start_ms) / 1_000,
        held_count as u64 * COPY_MS / 10 / 1_000,
    );
    Ok(())
}
