//! Decides from a key's records which rows of a file are still to be saved.
//!
//! | Found | Plan |
//! |---|---|
//! | A record of the same bytes and partition | Skip it if it is finished, and else resume it |
//! | A load of the same rows | Record these bytes under its id, and continue it |
//! | A record of this location, whose bytes the file starts with | Finish that load, and begin one of the other rows |
//! | Nothing | Begin a load |

use std::sync::Arc;

use tallyhouse_client_types::ClientError;
use tallyhouse_file_formats::{ReadOptions, list_earlier_names};
use tallyhouse_ledger_types::{LoadTag, Retention};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{CohortId, TableSchema};
use tallyhouse_writer::{
    FileBytes, FileDetails, LoadDetails, LoadHistory, LoadRecords, LoadReport, RecordChange,
    hash_record,
};

use crate::{
    CheckedFile, FileSet, InputFile, Loader, files::file_set::Claim, identity::file_id::list_tags,
};

/// The plans for the files of `set`, in one state of the table.
pub(crate) struct Planner<'a> {
    pub loader: &'a Loader,
    pub set: &'a FileSet,
    pub history: &'a LoadHistory,
    pub records: LoadRecords,
    /// All that the table has had, the current one last.
    pub schemas: Vec<TableSchema>,
}

#[derive(Clone)]
pub(crate) struct FileRecord {
    pub tag: LoadTag,
    pub details: FileDetails,
    pub is_finished: bool,
}

/// One load of a file.
pub(crate) struct Plan {
    pub record: FileRecord,
    /// Set unless the ledger has the record and its links.
    pub new_links: Option<NewLinks>,
    /// The file's rows, unless none is to be saved.
    pub rows: Option<Arc<CheckedFile>>,
    /// The end of those to save. It excludes a truncated row.
    pub end_row: u64,
    /// The load of the file's first rows, which must finish first.
    pub earlier: Option<Box<Plan>>,
}

#[derive(Default)]
pub(crate) struct NewLinks {
    pub claims: Vec<(LoadTag, Option<LoadTag>)>,
    pub links: Vec<LoadTag>,
}

/// The load that has, or will have, some rows.
pub(crate) enum RowsLoad {
    Recorded(Box<FileRecord>),
    /// An earlier format has started it in the schema with this version.
    Unrecorded(Digest, u16),
    New(Digest),
}

impl FileRecord {
    /// Returns the bytes of the file's first load, which all later ones start with.
    pub fn get_first_bytes(&self) -> FileBytes {
        self.details.first_bytes.unwrap_or(self.details.bytes)
    }

    pub fn build_change(&self, is_finished: bool) -> RecordChange {
        RecordChange {
            tag: self.tag,
            details: LoadDetails::File(self.details.clone()),
            is_finished,
            claims: Vec::new(),
            links: Vec::new(),
            schema_version: None,
        }
    }
}

/// Returns the id of the load of the rows with `digest` that follows `copy_index` equal ones.
pub(crate) fn derive_copy_id(digest: Digest, copy_index: u64) -> Digest {
    match copy_index {
        0 => digest,
        _ => Digest::hash_value("tallyhouse/loaded-copy/v1", &(digest, copy_index)),
    }
}

impl<'a> Planner<'a> {
    pub fn new(
        loader: &'a Loader,
        set: &'a FileSet,
        history: &'a LoadHistory,
    ) -> Result<Self, ClientError> {
        let schemas = history.table().definition.list_schemas();
        Ok(Self {
            loader,
            set,
            history,
            records: history.open_records(),
            schemas: schemas.map_err(ClientError::invalid)?,
        })
    }

    pub fn get_schema_version(&self) -> u16 {
        self.schemas.len() as u16 - 1
    }

    fn get_cohort(&self) -> CohortId {
        let retention = self.history.table().head.retention.as_ref();
        (retention.and_then(Retention::get_current_cohort)).map_or(0, |(id, _)| id)
    }

    /// Returns the report of the first `row_count` rows of a file whose earlier loads have saved them.
    pub fn report_skipped_rows(&self, details: &FileDetails, row_count: u64) -> LoadReport {
        LoadReport {
            // Only a retention after the first can be a longer one.
            has_later_retention: self.get_cohort() > details.cohort.max(1),
            ..self.history.report_skipped_load(details.id, row_count)
        }
    }

    /// Equal hashes mean that the same bytes have the same values in one schema. Any other change of the
    /// options, or of their fields, costs only a pass over the file.
    fn hash_options(&self, file: &InputFile) -> u64 {
        let options = ReadOptions {
            ignores_extra_columns: false,
            allows_missing_columns: false,
            rejects_total_row: false,
            is_feed: false,
            max_rejected_rows: None,
            earlier_names: Vec::new(),
            field_schema: None,
            ..self.set.options.clone()
        };
        let reads_keys = !file.source.partition_keys.is_empty();
        hash_record(format!("{options:?} {reads_keys}").as_bytes())
    }

    /// Returns the tags that the plan of `file` looks up before it has the rows.
    pub fn list_first_tags(&self, file: &InputFile) -> Vec<LoadTag> {
        let (location, records) = (&file.location, &self.records);
        let mut tags = vec![location.derive_record_tag(records, file.bytes, 0)];
        tags.extend(self.derive_links(file).into_iter().flatten());
        tags.extend(list_tags(location.derive_feed_tags(records)));
        tags
    }

    /// Returns the links of the path of `file`, of its name and start, and of its name.
    pub fn derive_links(&self, file: &InputFile) -> Option<[LoadTag; 3]> {
        let tags = file.location.derive_file_tags(&self.records)?;
        let start = file.start.derive_tag(&self.records, tags);
        Some([tags.path, start, tags.name])
    }

    pub fn derive_rows_tag(&self, rows: &CheckedFile, copy_index: u64) -> LoadTag {
        (self.records).derive_tag(&("rows", rows.get_rows_digest(), copy_index))
    }

    pub async fn find_record(&self, tag: LoadTag) -> Result<Option<FileRecord>, ClientError> {
        let load = self.records.find_load(tag).await?;
        Ok(load.and_then(|load| match load.details {
            LoadDetails::File(details) => Some(FileRecord {
                tag: load.tag,
                details,
                is_finished: load.finished_at_ms.is_some(),
            }),
            LoadDetails::Feed { .. } => None,
        }))
    }

    /// Returns the last record of the path of `file`.
    pub async fn find_path_record(
        &self,
        file: &InputFile,
    ) -> Result<Option<FileRecord>, ClientError> {
        match file.location.derive_file_tags(&self.records) {
            Some(tags) => self.find_record(tags.path).await,
            None => Ok(None),
        }
    }

    /// Gives `record` and its load to `file`, unless another file has one of them.
    pub fn claim_record(&self, file: &InputFile, record: &FileRecord) -> bool {
        let claims = [Claim::Record(record.tag), Claim::Load(record.details.id)];
        !claims.iter().any(|claim| self.set.is_taken(claim, file))
            && (claims.into_iter()).all(|claim| self.set.try_claim(claim, file))
    }

    /// Returns the record of the bytes of `file`, or else the tag that it will get.
    pub async fn find_own_record(
        &self,
        file: &InputFile,
    ) -> Result<Result<FileRecord, LoadTag>, ClientError> {
        if let Some(record) = self.find_path_record(file).await?
            && record.details.bytes == file.bytes
            && self.claim_record(file, &record)
        {
            return Ok(Ok(record));
        }
        for copy_index in 0.. {
            let tag = (file.location).derive_record_tag(&self.records, file.bytes, copy_index);
            if self.set.is_taken(&Claim::Record(tag), file) {
                continue;
            }
            match self.find_record(tag).await? {
                Some(record) if self.claim_record(file, &record) => return Ok(Ok(record)),
                None if self.set.try_claim(Claim::Record(tag), file) => return Ok(Err(tag)),
                _ => {}
            }
        }
        unreachable!("a command has fewer than 2^64 files")
    }

    /// Returns the load of `rows` that no other file has, and the tag that finds it.
    pub async fn find_rows_load(
        &self,
        file: &InputFile,
        rows: &CheckedFile,
    ) -> Result<(RowsLoad, LoadTag), ClientError> {
        for copy_index in 0.. {
            let (tag, id) = (
                self.derive_rows_tag(rows, copy_index),
                derive_copy_id(rows.get_rows_digest(), copy_index),
            );
            if self.set.is_taken(&Claim::Load(id), file) {
                continue;
            }
            let load = match self.find_record(tag).await? {
                Some(record) => RowsLoad::Recorded(record.into()),
                None => (self.find_unrecorded_load(rows, copy_index).await?)
                    .unwrap_or(RowsLoad::New(id)),
            };
            let id = match &load {
                RowsLoad::Recorded(record) => record.details.id,
                RowsLoad::Unrecorded(id, _) | RowsLoad::New(id) => *id,
            };
            if self.set.try_claim(Claim::Load(id), file) {
                return Ok((load, tag));
            }
        }
        unreachable!("a command has fewer than 2^64 files")
    }

    /// Returns the rows of `file` in the table's current schema.
    pub async fn read_current_rows(
        &self,
        file: &InputFile,
    ) -> Result<Arc<CheckedFile>, ClientError> {
        let rows = self.set.check_file(file).await?;
        (rows.convert_to_current(&self.history.table().definition)).await
    }

    /// Returns the rows that the load with `details` read from `file`. They may have further columns of NULLs.
    pub async fn read_recorded_rows(
        &self,
        file: &InputFile,
        details: &FileDetails,
    ) -> Result<Arc<CheckedFile>, ClientError> {
        let is_recorded =
            |rows: &Arc<CheckedFile>| rows.get_values_digest() == details.values_digest;
        let current_rows = self.read_current_rows(file).await;
        if let Some(rows) = current_rows.ok().filter(is_recorded) {
            return Ok(rows);
        }
        let schemas = &self.schemas[..=usize::from(details.schema_version)];
        let mut result = Err(String::new());
        // A flag that the first run needed may be unnecessary in today's columns.
        for is_lenient in [false, true] {
            let options = &self.set.options;
            let options = ReadOptions {
                earlier_names: list_earlier_names(schemas),
                field_schema: (details.field_version).map(|x| schemas[usize::from(x)].clone()),
                ignores_extra_columns: options.ignores_extra_columns || is_lenient,
                allows_missing_columns: options.allows_missing_columns || is_lenient,
                rejects_total_row: false,
                ..options.clone()
            };
            result = match file.check_rows(&schemas[schemas.len() - 1], &options).await {
                Ok(rows) if is_recorded(&rows) => return Ok(rows),
                Ok(_) => Err("these flags read other values from it".into()),
                Err(error) => Err(format!("these flags cannot read it ({error})")),
            };
        }
        result.map_err(|cause| {
            ClientError::invalid(format!(
                "an earlier load has {} rows of this file, and {cause}; use the flags of that load to skip or finish it, or --allow-duplicates to add all rows again",
                details.row_count
            ))
        })
    }

    /// Returns the plan that continues the load of `record`, which has the bytes of `file`.
    pub async fn plan_recorded_load(
        &self,
        file: &InputFile,
        record: FileRecord,
    ) -> Result<Plan, ClientError> {
        let (loader, details) = (self.loader, &record.details);
        let rows = if loader.is_upsert {
            Some(self.read_current_rows(file).await?)
        } else if loader.flags.marks_loaded
            || record.is_finished && details.options_hash == self.hash_options(file)
        {
            None
        } else {
            let rows = self.read_recorded_rows(file, details).await?;
            match (record.is_finished, rows.schema.has_primary_key()) {
                (true, _) => None,
                (false, false) => Some(rows),
                // Such a load resumes by its row count, and replaces rows of the current schema.
                (false, true) => {
                    let rows = self.read_current_rows(file).await?;
                    if rows.row_count != details.row_count {
                        return Err(ClientError::invalid(format!(
                            "the file has {} valid rows, but had {} when its load began; use --upsert",
                            rows.row_count, details.row_count
                        )));
                    }
                    Some(rows)
                }
            }
        };
        Ok(Plan {
            end_row: rows.as_ref().map_or(details.row_count, |x| x.row_count),
            record,
            new_links: None,
            rows,
            earlier: None,
        })
    }

    /// Returns the plan of `file` under the new record `tag`, if its `rows` are those of `load`.
    pub async fn plan_new_record(
        &self,
        (file, tag): (&InputFile, LoadTag),
        rows: Arc<CheckedFile>,
        (load, rows_tag): (RowsLoad, LoadTag),
    ) -> Result<Plan, ClientError> {
        let find_version = |schema| self.schemas.iter().position(|x| x == schema);
        let field_version = rows.options.field_schema.as_ref().and_then(find_version);
        let mut details = FileDetails {
            name: file.location.format_name(),
            id: Digest::default(),
            bytes: file.bytes,
            first_bytes: None,
            start_hashes: file.start.hashes.clone(),
            options_hash: self.hash_options(file),
            values_digest: rows.get_values_digest(),
            schema_version: self.get_schema_version(),
            field_version: field_version.map(|version| version as u16),
            cohort: self.get_cohort(),
            first_row: 0,
            row_count: rows.row_count,
            stream_row_count: rows.row_count + rows.count_skipped_records(u64::MAX) as u64,
        };
        let (mut claims, mut is_finished) = (vec![(rows_tag, None)], false);
        match load {
            RowsLoad::Recorded(record) => {
                let other = record.details;
                (details.id, details.first_row) = (other.id, other.first_row);
                (details.schema_version, details.cohort) = (other.schema_version, other.cohort);
                (claims, is_finished) = (Vec::new(), record.is_finished);
            }
            RowsLoad::Unrecorded(id, version) => {
                (details.id, details.schema_version, details.cohort) = (id, version, 0);
            }
            RowsLoad::New(id) => details.id = id,
        }
        details
            .field_version
            .take_if(|x| *x >= details.schema_version);
        // Two runs that have read a growing file at different times must not both begin.
        let mut links = Vec::new();
        if let Some([path, start, name]) = self.derive_links(file) {
            let has_start = self.set.try_claim(Claim::Record(start), file);
            for link in [path].into_iter().chain(has_start.then_some(start)) {
                let previous = self.find_record(link).await?.map(|record| record.tag);
                claims.push((link, previous));
            }
            links.push(name);
        }
        let saves_rows = self.loader.is_upsert || !(is_finished || self.loader.flags.marks_loaded);
        Ok(Plan {
            record: FileRecord {
                tag,
                details,
                is_finished,
            },
            new_links: Some(NewLinks { claims, links }),
            end_row: rows.row_count,
            rows: saves_rows.then_some(rows),
            earlier: None,
        })
    }

    /// Returns the links with which `file` will find `record` once it has grown, unless it has one.
    async fn find_missing_links(
        &self,
        file: &InputFile,
        record: &FileRecord,
    ) -> Result<Option<NewLinks>, ClientError> {
        let links = Vec::from_iter(self.derive_links(file).into_iter().flatten());
        for tag in &links {
            let linked = self.find_record(*tag).await?;
            if linked.is_some_and(|x| x.get_first_bytes() == record.get_first_bytes()) {
                return Ok(None);
            }
        }
        Ok((!links.is_empty()).then(|| NewLinks {
            claims: Vec::new(),
            links,
        }))
    }

    /// Returns `None` if `file` has no rows. Fails if loading it could repeat or skip a row.
    pub async fn plan_file(&self, file: &InputFile) -> Result<Option<Plan>, ClientError> {
        let tags = self.list_first_tags(file);
        self.records.prefetch_loads(&tags).await?;
        let tag = match self.find_own_record(file).await? {
            Ok(record) => {
                let new_links = self.find_missing_links(file, &record).await?;
                let plan = self.plan_recorded_load(file, record).await?;
                return Ok(Some(Plan { new_links, ..plan }));
            }
            Err(tag) => tag,
        };
        let rows = self.read_current_rows(file).await?;
        if rows.row_count == 0 {
            return Ok(None);
        }
        let (load, flags) = (self.find_rows_load(file, &rows).await?, self.loader.flags);
        let is_new = matches!(load.0, RowsLoad::New(_));
        let mut plan = (self.plan_new_record((file, tag), rows.clone(), load)).await?;
        if is_new && !(self.loader.is_upsert || flags.marks_loaded || flags.assumes_new) {
            self.check_feeds(file, &rows).await?;
            match self.find_loaded_prefix(file, 0).await? {
                Some(prefix) => self.continue_prefix(&mut plan, &rows, prefix),
                None => self.check_unrecorded_loads(file, &rows)?,
            }
        }
        Ok(Some(plan))
    }
}
