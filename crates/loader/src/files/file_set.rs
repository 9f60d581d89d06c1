//! The files of one command, and what depends on all of them.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Mutex, PoisonError},
};

use tallyhouse_client_types::ClientError;
use tallyhouse_file_formats::{ReadOptions, Source};
use tallyhouse_ledger_types::LoadTag;
use tallyhouse_primitives::Digest;
use tallyhouse_schema::TableSchema;
use tallyhouse_writer::FileBytes;
use tokio::sync::OnceCell;

use crate::{
    CheckedFile,
    files::check::report_changed_file,
    identity::file_id::{FileLocation, FileStart, hash_prefix},
};

/// Takes the fraction of a file that has been checked.
pub type CheckObserver = Box<dyn Fn(f64) + Send + Sync>;

/// The files that are loaded into one table together.
pub struct FileSet {
    /// The table's, when the command started.
    pub schema: TableSchema,
    pub options: ReadOptions,
    pub files: Vec<InputFile>,
    /// The file of a dataset that has each record and each load.
    claims: Mutex<HashMap<Claim, PathBuf>>,
}

#[derive(PartialEq, Eq, Hash)]
pub(crate) enum Claim {
    Record(LoadTag),
    Load(Digest),
}

/// A file with fixed bytes. It is parsed only if its records do not show that it is loaded.
pub struct InputFile {
    pub(crate) source: Source,
    pub(crate) bytes: FileBytes,
    pub(crate) start: FileStart,
    pub(crate) location: FileLocation,
    /// Whether it is in a directory argument or in a partition.
    is_in_dataset: bool,
    checked: OnceCell<Result<Arc<CheckedFile>, ClientError>>,
    observer: CheckObserver,
}

impl InputFile {
    pub async fn open(
        mut source: Source,
        is_from_directory: bool,
        observer: CheckObserver,
    ) -> Result<Self, ClientError> {
        let prefix = hash_prefix(&source, u64::MAX).await?;
        source.byte_count = Some(prefix.bytes.byte_count);
        // Lines that are appended from now on belong to the next load.
        if prefix.ends_with_line_break {
            source = source.select_prefix(prefix.bytes.byte_count);
        }
        let location = FileLocation::new(&source);
        Ok(Self {
            is_in_dataset: is_from_directory || !source.partition_keys.is_empty(),
            source,
            bytes: prefix.bytes,
            start: prefix.start,
            location,
            checked: OnceCell::new(),
            observer,
        })
    }

    /// Returns the same file when it had only `bytes`.
    pub(crate) fn select_prefix(&self, bytes: FileBytes) -> Self {
        Self {
            source: self.source.select_prefix(bytes.byte_count),
            bytes,
            start: self.start.clone(),
            location: self.location.clone(),
            is_in_dataset: self.is_in_dataset,
            checked: OnceCell::new(),
            observer: Box::new(|_| {}),
        }
    }

    /// Returns `None` unless the file has been parsed in the schema of its command.
    pub fn get_checked_file(&self) -> Option<&CheckedFile> {
        self.checked.get()?.as_deref().ok()
    }

    /// Returns whether loading the file again would continue this load.
    pub async fn has_same_start(&self) -> bool {
        let prefix = hash_prefix(&self.source, self.bytes.byte_count).await;
        prefix.is_ok_and(|prefix| prefix.bytes == self.bytes)
    }

    pub(crate) async fn check_rows(
        &self,
        schema: &TableSchema,
        options: &ReadOptions,
    ) -> Result<Arc<CheckedFile>, ClientError> {
        let file = CheckedFile::check(self.source.clone(), schema, options, &self.observer).await;
        // Its record must not have the rows of other bytes.
        if hash_prefix(&self.source, u64::MAX).await?.bytes != self.bytes {
            return Err(report_changed_file());
        }
        file.map(Arc::new).map_err(ClientError::invalid)
    }
}

impl FileSet {
    pub fn new(schema: &TableSchema, options: &ReadOptions, files: Vec<InputFile>) -> Self {
        Self {
            schema: schema.clone(),
            options: options.clone(),
            files,
            claims: Mutex::default(),
        }
    }

    /// Returns the rows of `file` in the command's schema. It parses a file at most once.
    pub async fn check_file(&self, file: &InputFile) -> Result<Arc<CheckedFile>, ClientError> {
        let check = || file.check_rows(&self.schema, &self.options);
        file.checked.get_or_init(check).await.clone()
    }

    /// Returns whether another file has `claim`. Equal files of a dataset are separate loads.
    pub(crate) fn is_taken(&self, claim: &Claim, file: &InputFile) -> bool {
        let claims = self.claims.lock().unwrap_or_else(PoisonError::into_inner);
        file.is_in_dataset
            && (claims.get(claim)).is_some_and(|path| Some(path) != file.location.path.as_ref())
    }

    /// Returns whether a file at another path has the name and the keys of `file`.
    pub(crate) fn has_duplicate_name(&self, file: &InputFile) -> bool {
        let (path, keys) = (file.location.path.as_ref(), &file.location.keys);
        self.files.iter().map(|x| &x.location).any(|other| {
            let paths = path.zip(other.path.as_ref());
            paths.is_some_and(|(a, b)| a != b && a.file_name() == b.file_name())
                && other.keys == *keys
        })
    }

    /// Gives `claim` to `file`, unless it is taken.
    pub(crate) fn try_claim(&self, claim: Claim, file: &InputFile) -> bool {
        let mut claims = self.claims.lock().unwrap_or_else(PoisonError::into_inner);
        (file.location.path.as_ref().filter(|_| file.is_in_dataset))
            .is_none_or(|path| claims.entry(claim).or_insert_with(|| path.clone()) == path)
    }
}
