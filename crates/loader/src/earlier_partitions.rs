//! Recognizes a file whose load started with other partition keys in its id.
//!
//! Under `--ignore-extra-columns`, the id of a new load has all keys in the file's path. Otherwise, and in
//! release 0.4, it omits a key without a column, above a plain directory, that has no sibling then. Such an
//! id also fits the equal files of other partitions, so the `state_dir` records whose it is.
//!
//! A load can thus fit several equal files of a command. They are matched to their loads together, so that no
//! two take the same one, and none starts a new load while another assignment would give it an earlier one.

use std::{
    borrow::Cow,
    cmp::Reverse,
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use tallyhouse_client::{ClientError, LoadHistory, hash_record};
use tallyhouse_primitives::{Digest, codec};
use tallyhouse_schema::TableSchema;

use crate::{
    CheckedFile, ReadOptions,
    columns::find_column,
    earlier_schemas::{
        find_earlier_schema_load, list_digests, list_readings, read_as_earlier_load,
    },
    error::quote_text,
    load::derive_copy_id,
    load_matching::{Edge, match_loads},
    loaded_paths::{LoadedPaths, RecordKey},
    partitions::PartitionKey,
    row_digest::count_added_columns,
};

/// Each doubles the look-ups.
const MAX_OPTIONAL_KEYS: usize = 6;

/// The hash of the keys that the id of a load omits.
type PartitionRecord = [u64; 2];

/// The version of a schema and a digest of rows in it. Its loads differ in their copy indexes.
type Series = (usize, Digest);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum RecordFilter {
    Any,
    Equal(Option<PartitionRecord>),
}

/// Why a file may continue a load, in the order in which files get their loads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// The load is known to be of its partition, and another file would save other rows or have its id.
    SamePartition,
    /// The load's id has all keys of the file. Such files come before those with more keys,
    /// because a command that has only them takes the first copy indexes.
    SameKeys,
    /// The load's id omits keys, which its record has.
    RecordedKeys,
    /// The load's id omits keys without siblings, which the file's own omits too or no record contradicts.
    LoneKeys,
    /// The same with siblings, which is an error.
    AmbiguousKeys,
}

type LoadEdge = Edge<(Series, RecordFilter), Evidence>;

/// The load of one file.
struct Assignment {
    copy_index: usize,
    /// For a started load, its series, the file's keys in its id, and why the file has it.
    earlier: Option<(Series, Vec<PartitionKey>, Evidence)>,
}

/// The loads of a group of equal files.
#[derive(Default)]
pub(crate) struct GroupPlan {
    /// One for each file, or none if each keeps its copy indexes.
    assignments: Vec<Assignment>,
    /// The records that fit one of the files.
    records: HashSet<PartitionRecord>,
    /// Whether the id of one of the files omits a key, or did before its column was added.
    has_omitted_keys: bool,
}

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

/// Returns whether an id may omit `key`.
fn is_optional_key(schemas: &[TableSchema], key: &PartitionKey) -> bool {
    let lacks_column = |schema| find_column(schema, &ReadOptions::default(), &key.name).is_none();
    !key.is_adjacent && schemas.iter().any(lacks_column)
}

/// Returns each set of keys that the id of `file` may have had.
fn list_key_selections(schemas: &[TableSchema], file: &CheckedFile) -> Vec<Vec<PartitionKey>> {
    let can_be_ignored = |key: &PartitionKey| {
        !key.is_adjacent && find_column(&file.schema, &file.options, &key.name).is_none()
    };
    if let Some(keys) = file
        .list_unread_keys()
        .filter(|x| x.iter().all(can_be_ignored))
    {
        return vec![keys, Vec::new()];
    }
    let keys = &file.all_partition_keys;
    let is_optional = |index: &usize| is_optional_key(schemas, &keys[*index]);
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

fn hash_keys<'a>(keys: impl Iterator<Item = &'a PartitionKey>) -> PartitionRecord {
    let names = Vec::from_iter(keys.map(|key| &key.directory_name));
    [hash_record(&codec::encode(&names)), 0]
}

/// Records that the load `id` is that of the partition of `file`, if its id or that of an equal file may omit
/// keys. An earlier record stays, unless this command has an equal file of that partition.
pub(crate) fn record_partition(history: &LoadHistory, id: Digest, file: &CheckedFile) {
    let records = LoadedPaths::from_history(history);
    let version = history.table().definition.alterations.earlier_schemas.len();
    let get_plan = |(group, _)| file.equal_files.get_plan(group, version);
    let plan = file.group_position.and_then(get_plan).unwrap_or_default();
    let keys = &file.all_partition_keys;
    let is_shared = match keys.is_empty() {
        true => plan.has_omitted_keys,
        false => plan.assignments.len() > 1 || keys.iter().any(|key| !key.is_in_load_id),
    };
    let is_outdated = match records.read_record(RecordKey::Load(id)) {
        Some(record) => plan.records.contains(&record),
        None => is_shared,
    };
    if is_outdated && file.list_unread_keys().is_none() {
        let record = hash_keys(keys.iter().filter(|key| !key.is_in_load_id));
        // Without the record, the file is refused once its directory has a sibling.
        _ = records.write_record(RecordKey::Load(id), record);
    }
}

/// Returns the records that a load of the partition of `file` may have, if it omits the same keys.
fn list_records(schemas: &[TableSchema], file: &CheckedFile) -> Vec<PartitionRecord> {
    if let Some(keys) = file.list_unread_keys() {
        return vec![hash_keys(keys.iter())];
    }
    // A record also has the keys with a column that had no sibling at the time.
    let keys = &file.all_partition_keys;
    let is_column = |index: &usize| {
        let key = &keys[*index];
        !key.is_adjacent
            && find_column(&file.schema, &file.options, &key.name).is_some()
            && (key.is_in_load_id || !is_optional_key(schemas, key))
    };
    let columns = Vec::from_iter((0..keys.len()).filter(is_column).take(MAX_OPTIONAL_KEYS));
    let hash_subset = |subset: u32| {
        let is_recorded = |index: &usize| match columns.iter().position(|x| x == index) {
            Some(bit) => subset >> bit & 1 == 1,
            None => !keys[*index].is_in_load_id,
        };
        hash_keys(
            (0..keys.len())
                .filter(is_recorded)
                .map(|index| &keys[index]),
        )
    };
    (0..1u32 << columns.len()).map(hash_subset).collect()
}

/// Returns an omitted key whose directory has a sibling.
fn find_ambiguous_key(keys: &[PartitionKey]) -> Option<&PartitionKey> {
    keys.iter()
        .find(|key| !key.is_in_load_id && key.has_sibling())
}

/// Returns whether `key` is above a plain directory, and its column was added to the table of `file`.
fn is_added_key(file: &CheckedFile, key: &PartitionKey) -> bool {
    let column = find_column(&file.schema, &file.options, &key.name);
    !key.is_adjacent && column.is_some_and(|x| file.schema.columns()[x].history.is_added)
}

/// Returns the loads that `file` may continue as `selected`, which has other keys in its id.
fn list_filters(
    schemas: &[TableSchema],
    file: &CheckedFile,
    selected: &CheckedFile,
) -> Vec<(RecordFilter, Evidence)> {
    let (keys, own_keys) = (&selected.all_partition_keys, &file.all_partition_keys);
    let has_all_keys = (keys.iter().zip(own_keys))
        .all(|(key, own)| key.is_in_load_id || !own.is_in_load_id && !is_added_key(file, own));
    let evidence = match has_all_keys || own_keys.iter().any(|key| is_added_key(file, key)) {
        true => Evidence::SamePartition,
        false => Evidence::RecordedKeys,
    };
    let records = list_records(schemas, selected).into_iter();
    let mut filters = Vec::from_iter(records.map(|x| (RecordFilter::Equal(Some(x)), evidence)));
    let unrecorded = RecordFilter::Equal(None);
    let omits_keys = (keys.iter()).any(|key| !key.is_in_load_id && is_optional_key(schemas, key));
    if has_all_keys && omits_keys {
        filters.push((RecordFilter::Any, Evidence::LoneKeys));
    } else if has_all_keys {
        if keys.iter().any(|key| !key.is_adjacent) {
            filters.push((unrecorded, Evidence::SamePartition));
        }
        filters.push((RecordFilter::Any, Evidence::SameKeys));
    } else if find_ambiguous_key(keys).is_none() {
        filters.push((unrecorded, Evidence::LoneKeys));
    } else {
        filters.push((unrecorded, Evidence::AmbiguousKeys));
    }
    filters
}

/// One set of keys that the id of a file may have had.
struct Selection {
    keys: Vec<PartitionKey>,
    /// In ascending order.
    series: BTreeSet<Series>,
    filters: Vec<(RecordFilter, Evidence)>,
}

async fn list_selections(schemas: &[TableSchema], file: &CheckedFile) -> Vec<Selection> {
    let mut selections = Vec::new();
    for keys in list_key_selections(schemas, file) {
        let selected = file.select_keys(keys);
        let mut series = BTreeSet::from([(schemas.len() - 1, selected.rows_digest)]);
        if schemas.len() > 1 {
            let digests = list_digests(list_readings(schemas, &file.options), &selected).await;
            series.extend(digests.iter().map(|(x, digest)| (x.version, *digest)));
        }
        selections.push(Selection {
            series,
            filters: list_filters(schemas, file, &selected),
            keys: selected.all_partition_keys,
        });
    }
    selections
}

/// Returns whether `schema` has each column in which `file` has a value.
fn has_same_values(file: &CheckedFile, schema: &TableSchema) -> bool {
    count_added_columns(schema) >= file.used_column_count
}

/// Returns for each series of `selections`, which has those of each of `files`, whether the load with each
/// copy index has started.
async fn find_started_loads(
    history: &LoadHistory,
    schemas: &[TableSchema],
    files: &[Cow<'_, CheckedFile>],
    selections: &[Vec<Selection>],
) -> Result<HashMap<Series, Vec<bool>>, ClientError> {
    let mut file_counts = HashMap::<Series, usize>::new();
    for selections in selections {
        for series in BTreeSet::from_iter(selections.iter().flat_map(|x| &x.series)) {
            *file_counts.entry(*series).or_default() += 1;
        }
    }
    let mut loads = HashMap::<Series, Vec<bool>>::new();
    for (file, selections) in files.iter().zip(selections) {
        for selection in selections {
            let mut min_count = 0;
            for series @ (version, digest) in &selection.series {
                let started = loads.entry(*series).or_default();
                while started.len() < file_counts[series].max(min_count)
                    || started.last() == Some(&true)
                {
                    let id = derive_copy_id(*digest, started.len(), *version);
                    started.push(history.find_load(id).await?.is_some());
                }
                // Equal files have one numbering in all schemas, unless an added column tells them apart.
                if has_same_values(file, &schemas[*version]) {
                    min_count = started.len();
                }
            }
        }
    }
    Ok(loads)
}

/// Assigns an earlier load or an unused copy index to each of `files`, which have the last of `schemas`.
async fn assign_loads(
    history: &LoadHistory,
    schemas: &[TableSchema],
    files: &[Cow<'_, CheckedFile>],
) -> Result<GroupPlan, ClientError> {
    let mut selections = Vec::new();
    for file in files {
        selections.push(list_selections(schemas, file).await);
    }
    let started = find_started_loads(history, schemas, files, &selections).await?;
    let (records, mut pools) = (
        LoadedPaths::from_history(history),
        HashMap::<_, Vec<_>>::new(),
    );
    for (series @ (version, digest), started) in &started {
        for index in (0..started.len()).filter(|index| started[*index]) {
            let id = derive_copy_id(*digest, index, *version);
            let record = RecordFilter::Equal(records.read_record(RecordKey::Load(id)));
            for filter in [RecordFilter::Any, record] {
                (pools.entry((*series, filter)).or_default()).push((*series, index));
            }
        }
    }
    let (mut plan, mut edges, mut edge_keys) = (GroupPlan::default(), Vec::new(), Vec::new());
    for selections in &selections {
        let (mut file_edges, mut keys) = (Vec::<LoadEdge>::new(), Vec::new());
        for selection in selections {
            for series in selection.series.iter().rev() {
                for &(filter, rank) in &selection.filters {
                    if let RecordFilter::Equal(record) = filter {
                        plan.records.extend(record);
                    }
                    file_edges.push(Edge {
                        pool: (*series, filter),
                        rank,
                    });
                    keys.push(&selection.keys);
                }
            }
        }
        edges.push(file_edges);
        edge_keys.push(keys);
    }
    // For each `rows_digest`, the copy indexes of its files' loads that have no more keys.
    let mut used_indexes = HashSet::new();
    let mut new_files = Vec::new();
    for (position, matched) in match_loads(&edges, &pools).into_iter().enumerate() {
        let file = &files[position];
        plan.has_omitted_keys |= (file.all_partition_keys.iter())
            .any(|key| !key.is_in_load_id || is_added_key(file, key));
        let (mut copy_index, mut earlier) = (0, None);
        match matched {
            Some((edge, (series, index))) => {
                let rank = edges[position][edge].rank;
                (copy_index, earlier) = (
                    index,
                    Some((series, edge_keys[position][edge].clone(), rank)),
                );
                // A gap hides the later indexes, unless the search passes it in the earlier schema.
                if selections[position].len() == 1
                    || file.prefix_digests.contains(&series.1)
                        && has_same_values(file, &schemas[series.0])
                {
                    used_indexes.insert((file.rows_digest, index));
                }
            }
            None => new_files.push(position),
        }
        plan.assignments.push(Assignment {
            copy_index,
            earlier,
        });
    }
    // The files without optional keys come first, as in a command that has only them.
    new_files.sort_by_key(|position| selections[*position].len() > 1);
    let mut next_indexes = HashMap::<Digest, usize>::new();
    for position in new_files {
        let digest = files[position].rows_digest;
        let (started, index) = (
            &started[&(schemas.len() - 1, digest)],
            next_indexes.entry(digest).or_default(),
        );
        while started.get(*index) == Some(&true) || used_indexes.contains(&(digest, *index)) {
            *index += 1;
        }
        plan.assignments[position].copy_index = *index;
        *index += 1;
    }
    Ok(plan)
}

/// Returns the loads of `members`, which may have any of `schemas`.
async fn plan_group(
    history: &LoadHistory,
    schemas: &[TableSchema],
    members: &[Arc<CheckedFile>],
) -> Result<GroupPlan, ClientError> {
    let has_optional_keys = |file: &Arc<CheckedFile>| {
        list_key_selections(schemas, file).len() > 1
            || file.all_partition_keys.iter().any(|key| key.is_from_link)
    };
    // Once a key has a column, a file with it shares its first digests with those that lack it.
    let list_names = |file: &Arc<CheckedFile>| {
        Vec::from_iter(file.all_partition_keys.iter().map(|key| key.name.clone()))
    };
    let has_different_keys = members.iter().map(list_names).collect::<HashSet<_>>().len() > 1;
    if !(schemas.len() > 1 && has_different_keys || members.iter().any(has_optional_keys)) {
        return Ok(GroupPlan::default());
    }
    let mut files = Vec::new();
    for member in members {
        files.push(
            member
                .convert_to_current(&history.table().definition)
                .await?,
        );
    }
    assign_loads(history, schemas, &files).await
}

/// As [`find_earlier_schema_load`], under each set of keys that the id of `file` may have had. Without such a
/// load, `file` gets the copy index of its new one.
pub(crate) async fn find_partition_load(
    history: &LoadHistory,
    schemas: &[TableSchema],
    file: &mut Cow<'_, CheckedFile>,
) -> Result<Option<(usize, CheckedFile)>, ClientError> {
    let current_version = schemas.len() - 1;
    let (plan, position) = match file.group_position {
        Some((group, position)) => match file.equal_files.get_plan(group, current_version) {
            Some(plan) => (plan, position),
            None => {
                let members = file.equal_files.list_members(group);
                let plan = Arc::new(plan_group(history, schemas, &members).await?);
                file.equal_files
                    .store_plan(group, current_version, plan.clone());
                (plan, position)
            }
        },
        None => {
            let members = [Arc::new(file.as_ref().clone())];
            (Arc::new(plan_group(history, schemas, &members).await?), 0)
        }
    };
    let Some(assignment) = plan.assignments.get(position) else {
        return find_earlier_schema_load(history, schemas, file).await;
    };
    let Some(((version, digest), keys, evidence)) = &assignment.earlier else {
        check_linked_keys(history, schemas, file).await?;
        file.to_mut().copy_indexes = HashMap::from([(file.rows_digest, assignment.copy_index)]);
        return Ok(None);
    };
    let mut selected = file.select_keys(keys.clone());
    selected.copy_indexes = HashMap::from([(selected.rows_digest, assignment.copy_index)]);
    if (*version, *digest) != (current_version, selected.rows_digest) {
        let readings = list_readings(schemas, &file.options).into_iter();
        let readings = readings
            .filter(|x| x.version == *version)
            .map(|x| (x, *digest));
        selected = read_as_earlier_load(&selected, readings.collect()).await?;
    }
    if *evidence == Evidence::AmbiguousKeys {
        let name = find_ambiguous_key(keys).map_or("", |key| &key.directory_name);
        return Err(ClientError::invalid(format!(
            "an earlier load had these rows without the key of {}, from a directory without siblings that may have been another one; to record which, repeat that load once in a directory that has its name and no siblings",
            quote_text(name)
        )));
    }
    Ok(Some((*version, selected)))
}
