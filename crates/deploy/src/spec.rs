//! Builds a genesis file from operators' public keys.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{self, DeserializeOwned},
};
use tallyhouse_commit::VerifierKey;
use tallyhouse_ledger_types::{
    ClusterConfig, FORMAT_VERSION, Genesis, GenesisConfig, NodeConfig, Parameters,
    ValidatorPublicKey,
};
use tallyhouse_node::derive_validator_key;
use tallyhouse_primitives::{Identity, SigningKey, codec};
use tallyhouse_rpc::{Clock, credentials::write_key_file};

const KEY_FILE_VERSION: u16 = 1;

/// The content of a `.pub` file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PublicKeyFile {
    version: u16,
    #[serde(with = "hex")]
    identity: [u8; 32],
    /// Used if the key is that of a cluster's first node.
    #[serde(with = "hex")]
    validator_key: [u8; 96],
    #[serde(with = "hex")]
    proof_of_possession: [u8; 48],
}

/// The TOML input of `tallyhouse genesis`. Identities are in hexadecimal.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisSpec {
    pub(crate) treasury: String,
    pub(crate) max_faulty_clusters: Option<u16>,
    #[serde(default)]
    pub(crate) balances: BTreeMap<String, u64>,
    #[serde(default, deserialize_with = "deserialize_parameters")]
    pub(crate) parameters: Parameters,
    pub(crate) clusters: Vec<ClusterSpec>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClusterSpec {
    /// The account that receives the cluster's revenue. Defaults to the first node's identity.
    pub operator: Option<String>,
    pub consensus_address: String,
    pub nodes: Vec<NodeSpec>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NodeSpec {
    pub public_key: PathBuf,
    pub address: String,
}

/// [`Parameters`] itself gives some omitted fields the values that they had in earlier genesis files.
fn deserialize_parameters<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Parameters, D::Error> {
    let mut parameters = toml::Table::deserialize(deserializer)?;
    let defaults = toml::Table::try_from(Parameters::default()).map_err(de::Error::custom)?;
    for (name, value) in defaults {
        parameters.entry(name).or_insert(value);
    }
    parameters.try_into().map_err(de::Error::custom)
}

/// Writes a new secret key to `path`, and its public keys to `path` with `.pub` appended.
pub fn generate_key_files(path: &Path) -> anyhow::Result<Identity> {
    let key = SigningKey::generate();
    write_key_file(path, &key)?;
    let validator = derive_validator_key(&key).compute_public_key();
    let public = PublicKeyFile {
        version: KEY_FILE_VERSION,
        identity: key.identity().0,
        validator_key: validator.key,
        proof_of_possession: validator.proof_of_possession,
    };
    fs::write(path.with_added_extension("pub"), toml::to_string(&public)?)?;
    Ok(key.identity())
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let parse = || anyhow::Ok(toml::from_str(&fs::read_to_string(path)?)?);
    parse().with_context(|| format!("cannot read {}", path.display()))
}

fn parse_identity(text: &str) -> anyhow::Result<Identity> {
    let identity = text.parse().ok();
    identity.with_context(|| format!("identity is \"{text}\", expected 64 hexadecimal digits"))
}

fn check_address(address: &str) -> anyhow::Result<String> {
    tallyhouse_ledger_types::check_address(address)?;
    Ok(address.to_owned())
}

impl ClusterSpec {
    fn build_config(&self, directory: &Path) -> anyhow::Result<ClusterConfig> {
        let (mut nodes, mut validator_key) = (Vec::new(), None);
        for node in &self.nodes {
            let public: PublicKeyFile = read_toml(&directory.join(&node.public_key))?;
            let version = public.version;
            ensure!(
                version == KEY_FILE_VERSION,
                "key version is {version}, expected {KEY_FILE_VERSION}"
            );
            validator_key.get_or_insert(ValidatorPublicKey {
                key: public.validator_key,
                proof_of_possession: public.proof_of_possession,
            });
            let (identity, address) = (Identity(public.identity), check_address(&node.address)?);
            nodes.push(NodeConfig { identity, address });
        }
        Ok(ClusterConfig {
            validator_key: validator_key.context("a cluster has no nodes")?,
            operator: self
                .operator
                .as_deref()
                .map_or(Ok(nodes[0].identity), parse_identity)?,
            consensus_address: check_address(&self.consensus_address)?,
            nodes,
        })
    }
}

impl GenesisSpec {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        read_toml(path)
    }

    /// Relative paths of public keys start at `directory`.
    pub fn build_genesis(
        &self,
        directory: &Path,
        verifier_key: &VerifierKey,
    ) -> anyhow::Result<Genesis> {
        let clusters = self
            .clusters
            .iter()
            .map(|cluster| cluster.build_config(directory));
        let balances = self
            .balances
            .iter()
            .map(|(text, credits)| Ok((parse_identity(text)?, *credits)));
        let default_faulty = GenesisConfig::compute_default_max_faulty(self.clusters.len());
        Ok(Genesis::new(GenesisConfig {
            version: FORMAT_VERSION,
            timestamp_ms: Clock::default().now_ms(),
            clusters: clusters.collect::<anyhow::Result<_>>()?,
            max_faulty_clusters: self.max_faulty_clusters.unwrap_or(default_faulty),
            geometry: verifier_key.geometry(),
            verifier_key: codec::encode(verifier_key),
            treasury: parse_identity(&self.treasury)?,
            initial_balances: balances.collect::<anyhow::Result<_>>()?,
            parameters: self.parameters.clone(),
        })?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_parameters(text: &str) -> Result<Parameters, toml::de::Error> {
        let text = format!("treasury = ''\nclusters = []\nparameters = {{ {text} }}");
        toml::from_str(&text).map(|spec: GenesisSpec| spec.parameters)
    }

    #[test]
    fn omitted_parameters_have_the_defaults_of_a_new_network() {
        let expected = Parameters {
            max_clock_skew_ms: 1_000,
            ..Parameters::default()
        };
        assert_eq!(parse_parameters("max_clock_skew_ms = 1000"), Ok(expected));
        assert_eq!(parse_parameters("run_length = 4").unwrap().run_length, 4);
        for (text, name) in [
            ("run_size = 4", "run_size"),
            ("run_length = -1", "run_length"),
        ] {
            assert!(parse_parameters(text).unwrap_err().message().contains(name));
        }
    }
}
