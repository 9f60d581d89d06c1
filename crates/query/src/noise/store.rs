//! The noise secrets that a node holds, in memory and on disk.

use std::{collections::BTreeMap, fs, io, path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_commit::{Commitment, ProverKey};
use tallyhouse_ledger::TableId;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{RpcError, state_file::StateFile, sync_parent_directory};
use tallyhouse_witness::NoiseSecret;

/// A table, and the coordinator that proposed a secret for it. A fetched secret has none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SecretId(pub TableId, pub Option<NodeId>);

pub struct SecretStore {
    directory: PathBuf,
    prover_key: Arc<ProverKey>,
    secrets: Mutex<BTreeMap<SecretId, (Commitment, NoiseSecret)>>,
}

impl SecretId {
    fn to_file_name(self) -> String {
        match self {
            Self(table, Some(node)) => format!("{table}-{}-{}", node.cluster.0, node.index),
            Self(table, None) => table.to_string(),
        }
    }
}

impl SecretStore {
    /// Deletes damaged files, whose secrets the node then fetches again.
    pub fn open(directory: PathBuf, prover_key: Arc<ProverKey>) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        sync_parent_directory(&directory)?;
        let mut secrets = BTreeMap::new();
        for entry in fs::read_dir(&directory)? {
            let name = entry?.file_name();
            // An I/O error must not count as damage.
            fs::read(directory.join(&name))?;
            match StateFile::<(SecretId, NoiseSecret)>::read_value(
                &directory,
                &name.to_string_lossy(),
            ) {
                Ok(Some((id, secret))) => {
                    secrets.insert(id, (secret.compute_commitment(&prover_key), secret));
                }
                Ok(None) | Err(_) => {
                    tracing::warn!(?name, "deleting an unreadable noise secret");
                    fs::remove_file(directory.join(name))?;
                }
            }
        }
        Ok(Self {
            directory,
            prover_key,
            secrets: secrets.into(),
        })
    }

    pub fn get_secret(&self, table: TableId, commitment: Commitment) -> Option<NoiseSecret> {
        let secrets = self.secrets.lock();
        let entries = secrets.range(SecretId(table, None)..);
        let mut entries = entries.take_while(|(id, _)| id.0 == table);
        entries.find_map(|(_, (other, secret))| (*other == commitment).then_some(*secret))
    }

    /// Syncs `secret` to disk, and returns its commitment. It never replaces another secret, which
    /// this node may have signed for.
    pub fn save_secret(&self, id: SecretId, secret: NoiseSecret) -> Result<Commitment, RpcError> {
        let file = StateFile::lock(&self.directory, &id.to_file_name());
        let mut file = file.map_err(RpcError::unavailable)?;
        if file.value.is_some_and(|stored| stored != (id, secret)) {
            return Err(RpcError::unavailable(format!(
                "the coordinator has proposed another noise secret for table {}",
                id.0
            )));
        }
        (file
            .write_value(&(id, secret))
            .and_then(|()| file.sync_value()))
        .map_err(RpcError::unavailable)?;
        let commitment = secret.compute_commitment(&self.prover_key);
        self.secrets.lock().insert(id, (commitment, secret));
        Ok(commitment)
    }

    pub fn delete_secrets(
        &self,
        is_obsolete: impl Fn(TableId, Commitment) -> bool,
    ) -> io::Result<()> {
        let obsolete = Vec::from_iter(
            (self.secrets.lock())
                .extract_if(.., |id, (commitment, _)| is_obsolete(id.0, *commitment)),
        );
        (obsolete.iter())
            .try_for_each(|(id, _)| fs::remove_file(self.directory.join(id.to_file_name())))
    }
}
