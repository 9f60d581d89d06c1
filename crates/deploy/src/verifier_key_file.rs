//! The file in which the verifier key travels from the ceremony to the genesis file.

use std::{fs, path::Path};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tallyhouse_commit::VerifierKey;
use tallyhouse_primitives::Digest;

#[derive(Serialize, Deserialize)]
struct KeyFile {
    checksum: String,
    key: VerifierKey,
}

fn compute_checksum(key: &VerifierKey) -> String {
    Digest::hash_value("tallyhouse/verifier-key-file/v1", key).to_string()
}

pub fn write_verifier_key_file(path: &Path, key: &VerifierKey) -> anyhow::Result<()> {
    let file = KeyFile {
        checksum: compute_checksum(key),
        key: key.clone(),
    };
    Ok(fs::write(path, serde_json::to_string(&file)? + "\n")?)
}

pub fn read_verifier_key_file(path: &Path) -> anyhow::Result<VerifierKey> {
    let text = fs::read_to_string(path)?;
    // Releases before 0.3.0 write only the key, as a string.
    if text.trim_start().starts_with('"') {
        return Ok(serde_json::from_str(&text)?);
    }
    let KeyFile { checksum, key } = serde_json::from_str(&text)?;
    let actual = compute_checksum(&key);
    ensure!(
        actual == checksum,
        "the verifier key is damaged: its checksum is {actual}, expected {checksum}"
    );
    Ok(key)
}
