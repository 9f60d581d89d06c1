//! The genesis file and the data directories of a restored network.

use std::{fs::File, sync::Arc};

use anyhow::{Context, ensure};
use tallyhouse_consensus::{read_stored_state, write_restored_chain};
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Genesis, Restoration};
use tallyhouse_rpc::credentials::{read_genesis_file, read_key_file};
use tallyhouse_storage::Store;

use super::{
    Backup, CopySummary, Manifest, copy_objects,
    manifest::{SNAPSHOT_FILE, copy_files},
};
use crate::{
    NodeConfig,
    data_directory::{
        CHAIN_DIRECTORY, NOISE_DIRECTORY, UNIT_DIRECTORY, bind_data_directory, lock_data_directory,
    },
};

impl Backup {
    fn read_state(&self, genesis: Arc<Genesis>, manifest: &Manifest) -> anyhow::Result<State> {
        let path = self.get_checkpoint_path(manifest).join(SNAPSHOT_FILE);
        let read = || {
            anyhow::Ok(State::read_checkpoint(
                genesis,
                &manifest.header,
                File::open(&path)?,
            )?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Returns the genesis of a new network that continues from the checkpoint of `previous` at `height`, or
    /// else from its latest. The seeds are the addresses of the checkpoint's nodes.
    pub fn build_restored_genesis(
        &self,
        previous: Arc<Genesis>,
        height: Option<u64>,
    ) -> anyhow::Result<Genesis> {
        let (mut manifests, previous_network_id) = (self.list_manifests()?, *previous.network_id());
        manifests.retain(|x| x.network_id == previous_network_id);
        let mut heights = Vec::from_iter(manifests.iter().map(|x| x.header.height));
        heights.dedup();
        let is_chosen = |x: &&Manifest| height.is_none_or(|height| height == x.header.height);
        let manifest = manifests.iter().rfind(is_chosen).with_context(|| {
            let directory = self.directory.display();
            format!("{directory} lacks that checkpoint of network {previous_network_id}; it has the heights {heights:?}")
        })?;
        let state = self.read_state(previous.clone(), manifest)?;
        let restoration = Restoration {
            previous_network_id,
            header: manifest.header,
            validators: state.membership().list_validators(),
            nonce: rand::random(),
        };
        let seeds = state.membership().list_nodes().map(|x| x.1.address.clone());
        let original = Genesis::new(previous.to_file_config())?;
        Ok((original.with_restoration(restoration)?).with_seeds(seeds.collect()))
    }

    /// Fills the data directory of a node whose genesis file restores one of its checkpoints. An interrupted
    /// call can be repeated. Damaged objects are left to the network's repair.
    pub fn restore_node(&self, config: &NodeConfig) -> anyhow::Result<CopySummary> {
        let genesis = Arc::new(read_genesis_file(&config.genesis)?);
        let restoration = genesis.restoration().with_context(|| {
            let path = config.genesis.display();
            format!("{path} restores no checkpoint; replace it by the output of `tallyhouse backup genesis`")
        })?;
        let identity = read_key_file(&config.key)?.identity();
        // The node's own record of the header replaces any trust in the author of the genesis file.
        let is_restored = |x: &Manifest| {
            (x.header, x.identity) == (restoration.header, identity)
                && x.network_id == restoration.previous_network_id
                && x.original_network_id == *genesis.original_network_id()
        };
        let manifest = self.list_manifests()?.into_iter().find(is_restored);
        let manifest = manifest.with_context(|| {
            format!(
                "{} has no checkpoint of the key {identity} that equals the one at height {} in the genesis \
                 file. Do not use that file unless f + 1 operators have restored network {} from their own \
                 backups. Then start this node with an empty data_dir",
                self.directory.display(),
                restoration.header.height,
                genesis.network_id(),
            )
        })?;
        let state = self.read_state(genesis.clone(), &manifest)?;

        let (_lock, data_dir) = (lock_data_directory(config)?, &config.data_dir);
        bind_data_directory(data_dir, &genesis, manifest.node)?;
        let chain_directory = data_dir.join(CHAIN_DIRECTORY);
        let height = read_stored_state(&chain_directory, genesis.clone())?
            .header()
            .height;
        ensure!(
            height == 0,
            "data_dir {} already has the restored chain, up to height {height}. Nothing was changed",
            data_dir.display()
        );
        let store = Store::open(&data_dir.join(UNIT_DIRECTORY))?;
        let summary = copy_objects(&self.store, &manifest.objects, &store)?;
        let secrets = self.get_checkpoint_path(&manifest).join(NOISE_DIRECTORY);
        copy_files(&secrets, &data_dir.join(NOISE_DIRECTORY))?;
        File::open(data_dir)?.sync_all()?;
        write_restored_chain(&chain_directory, state).map(|()| summary)
    }
}
