//! Keeps a node's part of each open checkpoint in its data directory, until a backup has copied it.
//!
//! Objects are hard links, so they take no space until the node deletes their originals.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, BufWriter},
    path::{Path, PathBuf},
    sync::Arc,
};

use tallyhouse_ledger::State;
use tallyhouse_ledger_types::StateReader;
use tallyhouse_query_service::NoiseSecrets;
use tallyhouse_rpc::ServiceContext;
use tallyhouse_storage::Store;

use super::manifest::{
    Manifest, SNAPSHOT_FILE, copy_files, list_published, publish_directory, remove_published,
};
use crate::data_directory::{CHECKPOINT_DIRECTORY, NOISE_DIRECTORY, UNIT_DIRECTORY};

pub(crate) struct Stager {
    pub context: ServiceContext,
    pub store: Arc<Store>,
    pub secrets: Arc<NoiseSecrets>,
}

pub(super) fn get_staged_path(data_dir: &Path, height: u64) -> PathBuf {
    data_dir.join(CHECKPOINT_DIRECTORY).join(height.to_string())
}

impl Stager {
    pub async fn stage_checkpoints(self) {
        let (mut blocks, stager) = (self.context.chain.subscribe(), Arc::new(self));
        let mut staged_heights = None;
        loop {
            let heights = stager.list_needed_heights(&blocks.borrow_and_update().state);
            if staged_heights.replace(heights.clone()).as_ref() != Some(&heights) {
                let stager = stager.clone();
                let update = tokio::task::spawn_blocking(move || stager.update_directory(&heights));
                if let Ok(Err(error)) = update.await {
                    tracing::error!(%error, "cannot keep a checkpoint for this node's backup");
                }
            }
            if blocks.changed().await.is_err() {
                return;
            }
        }
    }

    fn list_needed_heights(&self, state: &State) -> Vec<u64> {
        let checkpoints = state.list_checkpoints().iter().filter(|checkpoint| {
            checkpoint.is_open(state.genesis(), state.header().timestamp_ms)
                && !checkpoint.attesting_nodes.contains(&self.context.node)
        });
        checkpoints.map(|checkpoint| checkpoint.height).collect()
    }

    /// A node that no longer has the block of a checkpoint may have deleted its objects, and skips it.
    fn update_directory(&self, heights: &[u64]) -> io::Result<()> {
        let data_dir = &self.context.data_dir;
        let paths = Vec::from_iter(heights.iter().map(|x| get_staged_path(data_dir, *x)));
        let parent = data_dir.join(CHECKPOINT_DIRECTORY);
        if parent.try_exists()? {
            let mut unneeded = list_published(&parent)?;
            unneeded.retain(|path| !paths.contains(path));
            unneeded.iter().try_for_each(|x| remove_published(x))?;
        }
        for (height, path) in heights.iter().zip(paths) {
            if let Some(block) = self.context.chain.get_at_height(*height) {
                publish_directory(&path, |directory| self.write_files(&block.state, directory))?;
            }
        }
        Ok(())
    }

    fn write_files(&self, state: &State, directory: &Path) -> io::Result<()> {
        let (manifest, data_dir) = (self.build_manifest(state), &self.context.data_dir);
        let [source, links] = [data_dir, directory].map(|parent| parent.join(UNIT_DIRECTORY));
        fs::create_dir(&links)?;
        for digest in &manifest.objects {
            Store::link_object(*digest, &source, &links)?;
        }
        File::open(links)?.sync_all()?;
        copy_files(
            &data_dir.join(NOISE_DIRECTORY),
            &directory.join(NOISE_DIRECTORY),
        )?;
        let mut writer = BufWriter::new(File::create(directory.join(SNAPSHOT_FILE))?);
        state.write_snapshot(&mut writer)?;
        writer.into_inner()?.sync_all()?;
        manifest.write(directory)
    }

    fn build_manifest(&self, state: &State) -> Manifest {
        let (node, mut objects) = (self.context.node, BTreeSet::new());
        let mut missing_count = self.secrets.count_incomplete_secrets();
        let mut holder_sets = BTreeSet::new();
        for table in state.list_table_ids() {
            if state
                .get_table_head(table)
                .is_some_and(|x| x.noise_key.is_some())
            {
                holder_sets.extend(state.list_coordinators(table).map(BTreeSet::from_iter));
            }
            for (segment, holders) in state.list_segments(table) {
                holder_sets.insert(holders.nodes.iter().copied().collect());
                if !holders.nodes.contains(&node) {
                    continue;
                }
                let units = state.list_segment_units(segment);
                if !units.iter().all(|x| self.store.has_synced_unit(x.content)) {
                    missing_count += 1;
                    continue;
                }
                let descendants = units
                    .iter()
                    .flat_map(|x| self.store.list_descendants(x.content));
                objects.extend(descendants.map(|(digest, _)| digest));
            }
        }
        Manifest {
            original_network_id: *state.genesis().original_network_id(),
            network_id: *state.genesis().network_id(),
            header: *state.header(),
            node,
            identity: self.context.key.identity(),
            objects: objects.into_iter().collect(),
            missing_count,
            holder_sets,
        }
    }
}
