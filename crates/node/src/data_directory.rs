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
use tallyhouse_ledger::{Genesis, State};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::sync_parent_directory;

use crate::NodeConfig;

pub(crate) const CHAIN_DIRECTORY: &str = "chain";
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
    let (path, directory) = (data_dir.join(OWNER_FILE), data_dir.display());
    let expected = Owner::new(genesis.network_id().to_string(), node.to_string());
    let stored = Owner::read_file(&path);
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
    if stored.is_none()
        && let Err(error) = expected.write_file(&path)
    {
        tracing::error!(%error, path = %path.display(), "cannot record the directory's owner");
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
    let is_stored = |digest: Digest| data_dir.join(format!("units/{digest}")).exists();
    Ok(find_other_holder(&state, node, is_stored).unwrap_or(node))
}

/// Returns a node whose segments are all stored, including one that is not assigned to `node`, if a
/// segment of `node` is not stored or `node` holds none.
fn find_other_holder(
    state: &State,
    node: NodeId,
    is_stored: impl Fn(Digest) -> bool,
) -> Option<NodeId> {
    let (mut incomplete_holders, mut other_holders) = (BTreeSet::new(), BTreeSet::new());
    let mut is_holder = false;
    for (segment, holders) in state
        .list_table_ids()
        .flat_map(|table| state.list_segments(table))
    {
        is_holder |= holders.nodes.contains(&node);
        let units = state.list_segment_units(segment);
        if !units.iter().all(|unit| is_stored(unit.content)) {
            incomplete_holders.extend(&holders.nodes);
        } else if !state.list_assigned_nodes(segment).contains(&node) {
            other_holders.extend(&holders.nodes);
        }
    }
    let other_holder = other_holders.difference(&incomplete_holders).next();
    other_holder
        .copied()
        .filter(|_| !is_holder || incomplete_holders.contains(&node))
}
