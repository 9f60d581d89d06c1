//! Recognizes a file whose load started before an `ALTER TABLE`.
//!
//! A load keeps the schema in which it started, so neither its id nor its batches depend on later
//! columns. A repeated file is found by the id that it would have had in each earlier schema.

use std::borrow::Cow;

use futures::{StreamExt, TryStreamExt, stream};
use tallyhouse_client::{ClientError, LoadHistory};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::TableSchema;

use crate::{
    CheckedFile, EmptyRows, ReadOptions,
    columns::{build_name_key, find_column},
    row_digest::count_added_columns,
};

const MAX_CONCURRENT_READS: usize = 16;

/// Returns whether the rows of `file` in the `earlier` schema are its own without the later columns.
fn can_truncate_columns(file: &CheckedFile, earlier: &TableSchema) -> bool {
    let (later, options) = (&file.schema, &file.options);
    let (shared, added) = later.columns().split_at(earlier.columns().len());
    let name_keys = Vec::from_iter(later.columns().iter().map(|x| build_name_key(&x.name)));
    let is_unique = |name: &str| {
        let key = build_name_key(name);
        name_keys.iter().filter(|other| **other == key).count() == 1
    };
    // Which records are rows can depend on the columns.
    !(options.ignores_extra_columns && options.empty_rows == Some(EmptyRows::Skip))
        && shared.iter().zip(earlier.columns()).all(|(new, old)| {
            new == old || new.name == old.name && !options.is_headerless && is_unique(&new.name)
        })
        && added.iter().all(|column| is_unique(&column.name))
        && (file.all_partition_keys.iter())
            .all(|key| find_column(later, &key.name) == find_column(earlier, &key.name))
}

/// Returns each version in which some options can read `file`, with its digest there, the newest first.
async fn list_digests(schemas: &[TableSchema], file: &CheckedFile) -> Vec<(usize, Digest)> {
    let options = ReadOptions {
        ignores_extra_columns: true,
        allows_missing_columns: true,
        rejects_total_row: false,
        ..file.options.clone()
    };
    let (mut reading, mut digests) = (Cow::Borrowed(file), Vec::new());
    for (version, schema) in schemas.iter().enumerate().rev() {
        if *schema != reading.schema && !can_truncate_columns(&reading, schema) {
            match file.check_again(schema, &options).await {
                Ok(earlier) => reading = Cow::Owned(earlier),
                Err(_) => continue,
            }
        }
        digests.push((version, reading.prefix_digests[count_added_columns(schema)]));
    }
    digests
}

/// Returns the index among `schemas` at which a load of `file` has started, and its rows there, unless
/// that is the last one. `file` has the last schema.
pub(crate) async fn find_earlier_schema_load(
    history: &LoadHistory,
    schemas: &[TableSchema],
    file: &CheckedFile,
) -> Result<Option<(usize, CheckedFile)>, ClientError> {
    if schemas.len() == 1 {
        return Ok(None);
    }
    let reads =
        stream::iter(list_digests(schemas, file).await).map(|(version, digest)| async move {
            let origin = history
                .find_load(file.derive_load_id(digest, version))
                .await;
            origin.map(|origin| origin.map(|_| (version, digest)))
        });
    let loads: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
    let newest = loads.into_iter().flatten().next();
    let Some((version, digest)) = newest.filter(|(version, _)| version + 1 < schemas.len()) else {
        return Ok(None);
    };
    // Only a command that would have been that load before the change counts as its repetition.
    let difference = match file.check_again(&schemas[version], &file.options).await {
        Ok(earlier) if earlier.rows_digest == digest => return Ok(Some((version, earlier))),
        Ok(_) => "it has other rows".to_owned(),
        Err(error) => error.to_string(),
    };
    Err(ClientError::invalid(format!(
        "a load before an ALTER TABLE had these rows, in the columns of that time; use --allow-duplicates to add all rows again. To skip or finish that load instead, the input must fit those columns: {difference}"
    )))
}
