//! The files that nodes and clients authenticate with: secret keys and the genesis file.

use std::{
    fmt::Display,
    fs::{self, File},
    io::{ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use tallyhouse_commit::VerifierKey;
use tallyhouse_ledger_types::{Genesis, GenesisConfig, check_address};
use tallyhouse_primitives::{SigningKey, codec};

const KEY_PREFIX: &str = "tallyhouse-secret-key-v1:";

#[derive(serde::Serialize, serde::Deserialize)]
struct GenesisFile {
    #[serde(flatten)]
    config: GenesisConfig,
    /// An encoded [`Restoration`](tallyhouse_ledger_types::Restoration), in hexadecimal digits.
    #[serde(skip_serializing_if = "Option::is_none")]
    restoration: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{}: {reason}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub reason: String,
}

impl FileError {
    /// Returns a function for `map_err` that attributes an error to `path`.
    pub fn attribute_to<E: Display>(path: &Path) -> impl Fn(E) -> Self {
        move |reason| Self {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}

/// Creates a file that only its owner can read. An existing file is never replaced.
pub fn write_key_file(path: &Path, key: &SigningKey) -> Result<(), FileError> {
    let write = || {
        let mut file = File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        writeln!(file, "{KEY_PREFIX}{}", hex::encode(key.to_seed()))?;
        file.sync_all()?;
        crate::sync_parent_directory(path)
    };
    write().map_err(FileError::attribute_to(path))
}

pub fn read_key_file(path: &Path) -> Result<SigningKey, FileError> {
    let text = fs::read_to_string(path).map_err(FileError::attribute_to(path))?;
    let digits = text.trim_end().strip_prefix(KEY_PREFIX);
    let seed = digits.and_then(|digits| hex::FromHex::from_hex(digits).ok());
    let reason = || format!("expected \"{KEY_PREFIX}\" and 64 hexadecimal digits");
    let seed = seed
        .ok_or_else(reason)
        .map_err(FileError::attribute_to(path))?;
    Ok(SigningKey::from_seed(seed))
}

pub fn write_genesis_file(path: &Path, genesis: &Genesis) -> Result<(), FileError> {
    let file = GenesisFile {
        config: genesis.to_file_config(),
        restoration: (genesis.restoration()).map(|x| hex::encode(codec::encode(x))),
    };
    let text = serde_json::to_string(&file).map_err(FileError::attribute_to(path))?;
    fs::write(path, text + "\n").map_err(FileError::attribute_to(path))
}

/// Returns the path of the optional list of addresses that accompanies the genesis file at `path`.
pub fn get_seeds_path(genesis_path: &Path) -> PathBuf {
    genesis_path.with_extension("seeds")
}

/// Reads one `host:port` from each line. `#` starts a comment, and a missing file is empty.
fn read_seeds_file(path: &Path) -> Result<Vec<String>, FileError> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.map_err(FileError::attribute_to(path))?,
    };
    let lines = text.trim_start_matches('\u{feff}').lines();
    let addresses = lines
        .filter_map(|line| line.split('#').next())
        .map(str::trim);
    let seeds = addresses
        .filter(|x| !x.is_empty())
        .map(|x| check_address(x).map(|()| x.to_owned()));
    (seeds.collect::<Result<_, _>>()).map_err(FileError::attribute_to(path))
}

/// Returns the seeds that are published now, or the initial ones if their file is invalid.
pub(crate) fn read_current_seeds(genesis: &Genesis) -> Vec<String> {
    let result = genesis.seeds_path().map(read_seeds_file).transpose();
    let seeds = result.inspect_err(|error| tracing::warn!(%error, "cannot read the seeds"));
    (seeds.ok().flatten()).unwrap_or_else(|| genesis.seeds().to_vec())
}

/// Reads a trusted genesis file, and its seeds. The proofs of possession are checked by the command that writes
/// it and by every validator, and are skipped here because they take 2 ms per cluster.
pub fn read_genesis_file(path: &Path) -> Result<Genesis, FileError> {
    let bytes = fs::read(path).map_err(FileError::attribute_to(path))?;
    let file: GenesisFile =
        serde_json::from_slice(&bytes).map_err(FileError::attribute_to(path))?;
    let mut genesis = Genesis::from_trusted(file.config).map_err(FileError::attribute_to(path))?;
    if let Some(digits) = file.restoration {
        let encoded = hex::decode(digits).map_err(FileError::attribute_to(path))?;
        let restoration = codec::decode(&encoded).map_err(FileError::attribute_to(path))?;
        genesis = (genesis.with_restoration(restoration)).map_err(FileError::attribute_to(path))?;
    }
    // The process may change its working directory.
    let seeds_path =
        std::path::absolute(get_seeds_path(path)).map_err(FileError::attribute_to(path))?;
    let genesis = (genesis.with_seeds(read_seeds_file(&seeds_path)?)).with_seeds_path(seeds_path);
    // Tests of rolling upgrades imitate a later release.
    #[cfg(feature = "byzantine")]
    if let Ok(Ok(version)) = std::env::var("TALLYHOUSE_TEST_FORMAT").map(|text| text.parse()) {
        return Ok(genesis.with_supported_version(version));
    }
    Ok(genesis)
}

pub fn decode_verifier_key(genesis: &Genesis) -> Result<VerifierKey, codec::DecodeError> {
    codec::decode(&genesis.config().verifier_key)
}
