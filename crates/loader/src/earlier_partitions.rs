//! Recognizes a file whose load started with other partition keys in its id.
//!
//! Under `--ignore-extra-columns`, the id of a new load has all keys in the file's path. Otherwise, and in
//! release 0.4, it omits a key without a column, above a plain directory, that has no sibling then. Such an
//! id also fits the equal files of other partitions, so the `state_dir` records whose it is.

use std::{cmp::Reverse, collections::BTreeSet};

use tallyhouse_client::{ClientError, LoadHistory, hash_record};
use tallyhouse_primitives::{Digest, codec};
use tallyhouse_schema::TableSchema;

use crate::{
    CheckedFile, ReadOptions,
    columns::find_column,
    earlier_schemas::find_earlier_schema_load,
    error::quote_text,
    loaded_paths::{LoadedPaths, RecordKey},
    partitions::PartitionKey,
};

/// Each doubles the look-ups.
const MAX_OPTIONAL_KEYS: usize = 6;

/// Returns the index among `schemas` at which a load of `file` has started, and its rows there.
async fn find_started_load(
    history: &LoadHistory,
    schemas: &[TableSchema],
    file: CheckedFile,
) -> Result<Option<(usize, CheckedFile)>, ClientError> {
    let version = schemas.len() - 1;
    match (history.find_load(file.derive_load_id(file.rows_digest, version))).await? {
        Some(_) => Ok(Some((version, file))),
        None => find_earlier_schema_load(history, schemas, &file).await,
    }
}

/// Fails if release 0.4 loaded `file` without the keys of links in the working directory.
async fn check_linked_keys(
    history: &LoadHistory,
    schemas: &[TableSchema],
    file: &CheckedFile,
) -> Result<(), ClientError> {
    let Some(key) = file.source.partition_keys.iter().find(|x| x.is_from_link) else {
        return Ok(());
    };
    let mut unlinked = file.clone();
    unlinked.all_partition_keys.retain(|key| !key.is_from_link);
    let options = ReadOptions {
        allows_missing_columns: true,
        ..file.options.clone()
    };
    let Ok(earlier) = unlinked.check_again(&file.schema, &options).await else {
        return Ok(());
    };
    match find_started_load(history, schemas, earlier).await? {
        Some((_, earlier)) if earlier.rows_digest != file.rows_digest => {
            Err(ClientError::invalid(format!(
                "an earlier load had these rows without the key {}, which is a link in the working directory's path; to skip or finish that load, name the file by its path without links, or use --allow-duplicates to add all rows again",
                quote_text(&key.directory_name)
            )))
        }
        _ => Ok(()),
    }
}

/// Returns each set of keys that the id of `file` may have had.
fn list_key_selections(schemas: &[TableSchema], file: &CheckedFile) -> Vec<Vec<PartitionKey>> {
    let keys = &file.all_partition_keys;
    let is_optional = |index: &usize| {
        let lacks_column =
            |schema| find_column(schema, &ReadOptions::default(), &keys[*index].name).is_none();
        !keys[*index].is_adjacent && schemas.iter().any(lacks_column)
    };
    let optional = Vec::from_iter((0..keys.len()).filter(is_optional).take(MAX_OPTIONAL_KEYS));
    // An id with more keys is shared by fewer files.
    let mut subsets = Vec::from_iter(0..1u32 << optional.len());
    subsets.sort_by_key(|subset| Reverse(subset.count_ones()));
    let select_keys = |subset: u32| {
        let mut selected = keys.clone();
        for (bit, index) in optional.iter().enumerate() {
            selected[*index].is_in_load_id = subset >> bit & 1 == 1;
        }
        selected
    };
    subsets.into_iter().map(select_keys).collect()
}

/// Returns the record of a load whose id omits the same keys as that of `file`.
fn hash_omitted_keys(file: &CheckedFile) -> [u64; 2] {
    let omitted = (file.all_partition_keys.iter()).filter(|key| !key.is_in_load_id);
    let names = Vec::from_iter(omitted.map(|key| &key.directory_name));
    [hash_record(&codec::encode(&names)), 0]
}

/// Records that the load `id` is that of the partition of `file`, if the id omits keys and has no record.
pub(crate) fn record_partition(history: &LoadHistory, id: Digest, file: &CheckedFile) {
    let records = LoadedPaths::from_history(history);
    if file.all_partition_keys.iter().any(|key| !key.is_in_load_id)
        && records.read_record(RecordKey::Load(id)).is_none()
    {
        // Without the record, the file is refused once its directory has a sibling.
        _ = records.write_record(RecordKey::Load(id), hash_omitted_keys(file));
    }
}

/// As [`find_started_load`] for `file`, whose id omits keys, without the loads of other partitions. Fails
/// if the partition of such a load is unknown.
async fn find_load_without_keys(
    history: &LoadHistory,
    schemas: &[TableSchema],
    mut file: CheckedFile,
) -> Result<Option<(usize, CheckedFile)>, ClientError> {
    let records = LoadedPaths::from_history(history);
    let omitted = Vec::from_iter((file.all_partition_keys.iter()).filter(|key| !key.is_in_load_id));
    let partition = hash_omitted_keys(&file);
    // The first ids are those of the command's equal files that lack these keys.
    for (digest, index) in &mut file.copy_indexes {
        *index += file.equal_files.count_files(digest);
    }
    while let Some((version, earlier)) = find_started_load(history, schemas, file.clone()).await? {
        let id = earlier.derive_load_id(earlier.rows_digest, version);
        match records.read_record(RecordKey::Load(id)) {
            Some(recorded) if recorded == partition => return Ok(Some((version, earlier))),
            // One command numbered the equal files of all partitions together.
            Some(_) => {
                for digest in BTreeSet::from_iter(&file.prefix_digests) {
                    *file.copy_indexes.entry(*digest).or_default() += 1;
                }
            }
            None if let Some(key) = omitted.iter().find(|key| key.has_sibling()) => {
                return Err(ClientError::invalid(format!(
                    "an earlier load had these rows without the key of {}, from a directory without siblings that may have been another one; to record which, repeat that load once in a directory that has its name and no siblings",
                    quote_text(&key.directory_name)
                )));
            }
            None => return Ok(Some((version, earlier))),
        }
    }
    Ok(None)
}

/// As [`find_earlier_schema_load`], under each set of keys that the id of `file` may have had.
pub(crate) async fn find_partition_load(
    history: &LoadHistory,
    schemas: &[TableSchema],
    file: &CheckedFile,
) -> Result<Option<(usize, CheckedFile)>, ClientError> {
    let selections = list_key_selections(schemas, file);
    if selections.len() == 1 && !file.all_partition_keys.iter().any(|key| key.is_from_link) {
        return find_earlier_schema_load(history, schemas, file).await;
    }
    for keys in selections {
        let has_all_keys = (keys.iter().zip(&file.all_partition_keys))
            .all(|(key, own)| key.is_in_load_id || !own.is_in_load_id);
        let load = match has_all_keys {
            true => find_started_load(history, schemas, file.select_keys(keys)).await?,
            false => find_load_without_keys(history, schemas, file.select_keys(keys)).await?,
        };
        if load.is_some() {
            return Ok(load);
        }
    }
    check_linked_keys(history, schemas, file).await?;
    Ok(None)
}
