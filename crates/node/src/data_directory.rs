//! Restricts a data directory to one process, one network and one node.
//!
//! A node deletes the blocks and rows that its own chain does not list, so it must never open a
//! directory that another network or node has written.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyhouse_consensus::{check_stored_network, read_stored_state};
pub(crate) use tallyhouse_ingest::UNIT_DIRECTORY;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{CertificateError, Genesis, SegmentId};
use tallyhouse_primitives::{Digest, NodeId};
pub(crate) use tallyhouse_query_service::NOISE_DIRECTORY;
use tallyhouse_rpc::sync_parent_directory;

use crate::NodeConfig;

pub(crate) const CHAIN_DIRECTORY: &str = "chain";
pub(crate) const CHECKPOINT_DIRECTORY: &str = "checkpoints";
const OWNER_FILE: &str = "owner.v1";
const REMEDY: &str =
    "Nothing was changed. Restore the original genesis and key, or set data_dir to a new directory";

/// The content of [`OWNER_FILE`], in TOML.
#[derive(PartialEq, Serialize, Deserialize)]
struct Owner {
    network: String,
    node: String,
    /// Distinguishes a damaged file from that of another owner.
    checksum: String,
}

impl Owner {
    fn new(network: String, node: String) -> Self {
        let checksum = Digest::hash_value("tallyhouse/directory-owner/v1", &(&network, &node));
        Self {
            network,
            node,
            checksum: checksum.to_string(),
        }
    }

    /// Returns `None` if the file is missing or damaged.
    fn read_file(path: &Path) -> Option<Self> {
        let owner: Self = toml::from_str(&fs::read_to_string(path).ok()?).ok()?;
        (owner == Self::new(owner.network.clone(), owner.node.clone())).then_some(owner)
    }

    fn write_file(&self, path: &Path) -> io::Result<()> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let temporary_path = path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(toml::to_string(self).map_err(io::Error::other)?.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        sync_parent_directory(path)
    }
}

/// Creates `config.data_dir` if needed, and excludes other processes until the result is dropped.
pub(crate) fn lock_data_directory(config: &NodeConfig) -> anyhow::Result<File> {
    let directory = config.data_dir.display();
    fs::create_dir_all(&config.data_dir)
        .and_then(|()| sync_parent_directory(&config.data_dir))
        .with_context(|| format!("cannot create {directory}"))?;
    let key_path = config.key.canonicalize();
    let key_path = key_path.with_context(|| format!("cannot read {}", config.key.display()))?;
    ensure!(
        !key_path.starts_with(config.data_dir.canonicalize()?),
        "key {} is inside data_dir {directory}, which is replaceable and the key is not",
        config.key.display()
    );
    let state_directory = config.get_state_directory();
    fs::create_dir_all(&state_directory)
        .with_context(|| format!("cannot create {}", state_directory.display()))?;
    ensure!(
        !(state_directory.canonicalize()?).starts_with(config.data_dir.canonicalize()?),
        "state_dir {} is inside data_dir {directory}, which it must outlive",
        state_directory.display()
    );
    let lock = File::open(&config.data_dir)?;
    lock.try_lock()
        .with_context(|| format!("another node uses data_dir {directory}"))?;
    Ok(lock)
}

/// Fails without writing if `data_dir` belongs to another network or node. Otherwise records its
/// owner.
pub(crate) fn bind_data_directory(
    data_dir: &Path,
    genesis: &Arc<Genesis>,
    node: NodeId,
) -> anyhow::Result<()> {
    // Rows cannot tell a damaged directory from another node's, so the chain has its own copy.
    let paths = [data_dir, &data_dir.join(CHAIN_DIRECTORY)].map(|parent| parent.join(OWNER_FILE));
    let directory = data_dir.display();
    let expected = Owner::new(genesis.network_id().to_string(), node.to_string());
    let stored = paths.iter().find_map(|path| Owner::read_file(path));
    let actual_node = match &stored {
        Some(actual) => {
            ensure!(
                actual.network == expected.network,
                "data_dir {directory} belongs to another network: {}, but the genesis file is \
                 that of network {}. {REMEDY}",
                actual.network,
                expected.network
            );
            actual.node.clone()
        }
        None => infer_owner(data_dir, genesis, node)?.to_string(),
    };
    ensure!(
        actual_node == expected.node,
        "data_dir {directory} belongs to node {actual_node}, but the key is that of node {node}. \
         {REMEDY}"
    );
    // A node also starts on a full disk. The next start then infers the owner again.
    for path in &paths {
        if Owner::read_file(path).as_ref() != Some(&expected)
            && let Err(error) = expected.write_file(path)
        {
            tracing::error!(%error, path = %path.display(), "cannot record the directory's owner");
        }
    }
    Ok(())
}

/// Identifies the node of a directory without an intact [`OWNER_FILE`], such as one of format 1, by
/// its content. Returns `node` if nothing contradicts it, and fails for another network.
fn infer_owner(data_dir: &Path, genesis: &Arc<Genesis>, node: NodeId) -> anyhow::Result<NodeId> {
    let chain_directory = data_dir.join(CHAIN_DIRECTORY);
    if !chain_directory.try_exists()? {
        return Ok(node);
    }
    let describe_failure = || format!("cannot read {}", chain_directory.display());
    let result = check_stored_network(&chain_directory, genesis).with_context(describe_failure)?;
    if let Err(error @ CertificateError::UnknownEpoch { .. }) = result {
        return Err(error).context(format!(
            "cannot tell whether data_dir {} is of this network: its owner and membership files are \
             damaged or missing, and no node has supplied the epoch of its chain. Start other nodes \
             or publish the seeds. If the genesis file has changed, restore it",
            data_dir.display()
        ));
    }
    if let Err(error) = result {
        bail!(
            "data_dir {} belongs to another network: network {} of the genesis file has not \
             signed its chain ({error}). {REMEDY}",
            data_dir.display(),
            genesis.network_id()
        );
    }
    // A disk that has damaged this file may have lost rows too, so they do not identify its node.
    if data_dir.join(OWNER_FILE).try_exists()? {
        return Ok(node);
    }
    let state =
        read_stored_state(&chain_directory, genesis.clone()).with_context(describe_failure)?;
    let is_stored = |digest: Digest| data_dir.join(format!("{UNIT_DIRECTORY}/{digest}")).exists();
    Ok(find_other_holder(&state, node, is_stored).unwrap_or(node))
}

/// Returns whether `node` may have a synced copy of `segment`, even one that awaits deletion.
fn may_store_segment(state: &State, segment: SegmentId, node: NodeId) -> bool {
    let placements = [state.genesis().initial_placement(), state.placement()];
    let mut nodes = (placements.map(|x| x.list_candidates(segment.table, segment.lane))).concat();
    nodes.extend(state.list_assigned_nodes(segment));
    nodes.extend(state.get_holders(segment).iter().flat_map(|x| &x.lost));
    let lane = state.get_lane(segment.table, segment.lane);
    nodes.extend(lane.into_iter().flat_map(|lane| lane.candidates));
    nodes.contains(&node)
}

/// Returns a holder that accounts for all stored segments, including one that is not assigned to
/// `node`, if a segment of `node` is not stored or `node` holds none.
fn find_other_holder(
    state: &State,
    node: NodeId,
    is_stored: impl Fn(Digest) -> bool,
) -> Option<NodeId> {
    let (mut stored_segments, mut incomplete_holders) = (Vec::new(), BTreeSet::<NodeId>::new());
    let (mut other_holders, mut is_holder) = (BTreeSet::new(), false);
    for (segment, holders) in state
        .list_table_ids()
        .flat_map(|table| state.list_segments(table))
    {
        is_holder |= holders.nodes.contains(&node);
        let units = state.list_segment_units(segment);
        if !units.iter().all(|unit| is_stored(unit.content)) {
            incomplete_holders.extend(&holders.nodes);
        } else if !units.is_empty() {
            stored_segments.push(segment);
            if !state.list_assigned_nodes(segment).contains(&node) {
                other_holders.extend(&holders.nodes);
            }
        }
    }
    let matches_content = |owner: &NodeId| {
        !incomplete_holders.contains(owner)
            && (stored_segments.iter()).all(|segment| may_store_segment(state, *segment, *owner))
    };
    match is_holder && !incomplete_holders.contains(&node) {
        true => None,
        false => other_holders.into_iter().find(matches_content),
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::testing::{TestChain, build_genesis_config, derive_user_key};
    use tallyhouse_ledger_types::{BatchInfo, LaneId, SessionId, TableId};
    use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};

    use super::*;

    const LANE: LaneId = LaneId::Stream(0);

    fn create_table(chain: &mut TestChain, index: u8) -> (TableId, Vec<NodeId>) {
        let schema = TableSchema::new(vec![Column::new("id", DataType::Integer, Role::Plain)]);
        let table = chain.create_table(&derive_user_key(0), &format!("t{index}"), schema.unwrap());
        (table, chain.state.get_lane(table, LANE).unwrap().candidates)
    }

    fn append_segment(chain: &mut TestChain, table: TableId, content: Digest) {
        let batch = BatchInfo {
            feed: None,
            upsert: None,
            writer: derive_user_key(0).identity(),
            session: SessionId {
                expires_at_ms: SessionId::NEVER_EXPIRES,
                nonce: [0; 16],
            },
            sequence: 0,
            preconditions: Default::default(),
            fence_count: 0,
            content_digest: content,
            row_count: 1_024,
        };
        let mut lane = chain.state.get_lane(table, LANE).unwrap();
        let mut chunk = chain.build_synthetic_chunk(&mut lane, vec![batch], |_| DayRange::EMPTY);
        chunk.units[0].content = content;
        chain.commit_record(chain.certify_chunk(chunk)).unwrap();
    }

    /// Returns a node with the contents of its segments, and the candidates of one other segment.
    fn build_chain() -> (TestChain, NodeId, Vec<Digest>, Vec<NodeId>) {
        let mut config = build_genesis_config(10, 1);
        config.max_faulty_clusters = 1;
        let mut chain = TestChain::from_config(config);
        let (table, other_nodes) = create_table(&mut chain, 0);
        append_segment(&mut chain, table, Digest::default());
        let node = chain.state.list_read_replicas(table).unwrap()[0];
        let mut own_segments = Vec::new();
        for index in 1..60 {
            let (table, candidates) = create_table(&mut chain, index);
            if candidates[0] == node {
                own_segments.push(Digest([index; 32]));
                append_segment(&mut chain, table, Digest([index; 32]));
            }
        }
        assert!(own_segments.len() > 1);
        (chain, node, own_segments, other_nodes)
    }

    #[test]
    fn a_segment_that_the_other_holder_never_had_identifies_an_incomplete_owner() {
        let (chain, node, own_segments, other_nodes) = build_chain();
        assert_eq!(
            find_other_holder(&chain.state, node, |x| x != own_segments[0]),
            None
        );
        let owner = find_other_holder(&chain.state, node, |x| x == Digest::default());
        assert!(other_nodes.contains(&owner.unwrap()));
    }
}
