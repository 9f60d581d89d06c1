//! The keys and connections of the owner, the buyers and the writers.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use tallyhouse_client::{Client, ClientError, Connection, Profile};
use tallyhouse_ledger_types::{Table, TableName};
use tallyhouse_primitives::{Digest, Identity, SigningKey};
use tallyhouse_row_noise::NoiseSecret;
use tallyhouse_rpc::Pool;

use crate::oracle::Noise;

/// Clients share this many sets of connections, which bounds the driver's file descriptors.
const POOL_COUNT: usize = 4;
/// The buyer of the queries on an idle network.
pub const AUDITOR_NAME: &str = "auditor";

/// Opens clients. Each has its own connection, caches and state directory.
pub struct Participants {
    profile: Profile,
    pools: Vec<Pool>,
    state_directory: PathBuf,
    has_own_keys: bool,
}

pub fn format_buyer_name(index: usize) -> String {
    format!("buyer-{index}")
}

pub(super) fn format_writer_name(index: usize) -> String {
    format!("writer-{index}")
}

impl Participants {
    /// With `has_own_keys`, each client's key derives from the profile's secret key, so every
    /// machine that has the profile has the same clients. Otherwise all use the profile's key.
    pub fn new(profile: Profile, state_directory: &Path, has_own_keys: bool) -> Self {
        let pools = (0..POOL_COUNT)
            .map(|_| Pool::new(profile.genesis.clone(), None))
            .collect();
        Self {
            profile,
            pools,
            state_directory: state_directory.to_owned(),
            has_own_keys,
        }
    }

    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    pub fn qualify_name(&self, name: &str) -> TableName {
        TableName {
            namespace: self.profile.namespace,
            name: name.into(),
        }
    }

    fn derive_key(&self, name: &str) -> SigningKey {
        let seed = Digest::hash_value(
            "tallyhouse/bench-key/v1",
            &(self.profile.key.to_seed(), name),
        );
        if self.has_own_keys {
            SigningKey::from_seed(seed.0)
        } else {
            self.profile.key.clone()
        }
    }

    /// Returns what the perturbed columns of `table`, which has `writer_count` writers, depend on.
    pub fn describe_noise(&self, table: &Table, writer_count: usize, reads_flags: bool) -> Noise {
        let derive_secret =
            |key: &SigningKey| NoiseSecret::derive(key, &table.definition.get_first_name());
        let keys = (0..writer_count).map(|index| self.derive_key(&format_writer_name(index)));
        Noise {
            schema: table.definition.schema.clone(),
            bulk_secret: derive_secret(&self.profile.key),
            stream_secrets: keys.map(|key| derive_secret(&key)).collect(),
            reads_flags,
        }
    }

    pub fn derive_identity(&self, name: &str) -> Identity {
        self.derive_key(name).identity()
    }

    fn open_connection_with_key(&self, name: &str, key: SigningKey) -> Arc<Connection> {
        // Replayed names are the user's text, so the directory is named by a digest.
        let digest = Digest::hash_value("tallyhouse/bench-client/v1", name);
        let pool = self.pools[usize::from(digest.0[0]) % POOL_COUNT].clone();
        let directory = self.state_directory.join(digest.to_string());
        Arc::new(Connection::new(
            self.profile.genesis.clone(),
            pool,
            key,
            &directory,
        ))
    }

    pub fn open_connection(&self, name: &str) -> Arc<Connection> {
        self.open_connection_with_key(name, self.derive_key(name))
    }

    pub fn open_client(&self, name: &str) -> Result<Client, ClientError> {
        Client::new(self.open_connection(name), self.profile.namespace)
    }

    pub fn open_owner(&self) -> Result<Client, ClientError> {
        Client::new(
            self.open_connection_with_key("owner", self.profile.key.clone()),
            self.profile.namespace,
        )
    }
}
