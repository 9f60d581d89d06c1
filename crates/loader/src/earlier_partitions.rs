//! Recognizes a file whose load started with other partition keys in its id.
//!
//! A key without a column, above a plain directory, is in a load's id only if it has a sibling then.
//! Siblings come and go, so the load is looked up with and without each such key.

use std::cmp::Reverse;

use tallyhouse_client::{ClientError, LoadHistory};
use tallyhouse_schema::TableSchema;

use crate::{
    CheckedFile, ReadOptions, columns::find_column, earlier_schemas::find_earlier_schema_load,
    error::quote_text, loaded_paths::LoadedPaths, partitions::PartitionKey,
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
pub(crate) fn list_key_selections(
    schemas: &[TableSchema],
    file: &CheckedFile,
) -> Vec<Vec<PartitionKey>> {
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
    let records = LoadedPaths {
        session: history.session(),
        table: &history.table().definition.name,
    };
    for selected in selections {
        // An id without a key also fits the equal files of other partitions.
        let unproved = (selected.iter().zip(&file.all_partition_keys))
            .filter(|(key, actual)| !key.is_in_load_id && actual.is_in_load_id)
            .filter(|(key, _)| records.read_record(&key.directory).is_none());
        let unproved = Vec::from_iter(unproved.map(|(_, actual)| actual));
        if !unproved.iter().all(|key| key.is_oldest_sibling()) {
            continue;
        }
        let load = find_started_load(history, schemas, file.select_keys(selected)).await?;
        match (load, unproved.first()) {
            (None, _) => {}
            (load, None) => return Ok(load),
            (Some(_), Some(key)) => {
                return Err(ClientError::invalid(format!(
                    "an earlier load had these rows under a directory without siblings, which may be {} or one that is gone; to skip or finish that load, repeat it once with the siblings moved away, or else load this file alone with --allow-duplicates",
                    quote_text(&key.directory_name)
                )));
            }
        }
    }
    check_linked_keys(history, schemas, file).await?;
    Ok(None)
}
