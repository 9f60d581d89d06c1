//! What identifies a file before it is parsed. No schema, flag or `state_dir` affects it.

use std::{
    collections::BTreeSet,
    io::{self, Read},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
};

use tallyhouse_client_types::ClientError;
use tallyhouse_file_formats::{Source, list_partition_keys};
use tallyhouse_ledger_types::LoadTag;
use tallyhouse_primitives::Digest;
use tallyhouse_writer::{FileBytes, LoadRecords, hash_record};

const MAX_NAME_BYTES: usize = 128;
const MAX_START_BYTES: u64 = 1 << 16;

/// Where a file is.
#[derive(Clone)]
pub(crate) struct FileLocation {
    /// It is canonical. The copy of a stream has none.
    pub path: Option<PathBuf>,
    /// All `key=value` directories above it, whether or not they are read.
    pub keys: BTreeSet<(String, Option<String>)>,
}

/// The links from a location to the last record of a file or a feed that was loaded from there.
#[derive(Clone, Copy)]
pub(crate) struct LocationTags {
    pub path: LoadTag,
    /// It omits the plain directories, which differ between machines.
    pub name: LoadTag,
}

/// What the states of a growing file have in common.
#[derive(Clone)]
pub(crate) struct FileStart {
    /// Of two lines, since the first may be a header.
    lines_digest: Digest,
    /// See [`FileDetails::start_hashes`](tallyhouse_writer::FileDetails::start_hashes).
    pub hashes: Vec<u16>,
}

/// Some first bytes of a file, and what surrounds their end.
pub(crate) struct HashedPrefix {
    pub bytes: FileBytes,
    pub start: FileStart,
    pub ends_with_line_break: bool,
    pub precedes_line_break: bool,
}

impl FileStart {
    fn new(bytes: &[u8]) -> Self {
        let lines = bytes.split_inclusive(|byte| *byte == b'\n').take(2);
        let lines_length: usize = lines.map(<[u8]>::len).sum();
        let prefixes = (5..).map_while(|exponent| bytes.get(..1 << exponent));
        Self {
            lines_digest: Digest(blake3::hash(&bytes[..lines_length]).into()),
            hashes: Vec::from_iter(prefixes.map(|prefix| hash_record(prefix) as u16)),
        }
    }

    /// Returns the link to the last load of a file with this start and the name in `tags`.
    pub fn derive_tag(&self, records: &LoadRecords, tags: LocationTags) -> LoadTag {
        records.derive_tag(&("file start", tags.name, self.lines_digest))
    }
}

impl FileLocation {
    pub fn new(source: &Source) -> Self {
        let keys = match (&source.partition_keys[..], &source.path) {
            // `--no-partitions` accepts directories that are no valid keys.
            ([], Some(path)) => list_partition_keys(path).unwrap_or_default(),
            (keys, _) => keys.to_vec(),
        };
        Self {
            path: (source.path.as_ref()).and_then(|path| path.canonicalize().ok()),
            keys: keys.into_iter().map(|key| (key.name, key.text)).collect(),
        }
    }

    /// Returns the end of the path.
    pub fn format_name(&self) -> String {
        let path = (self.path.as_ref()).map_or("-".into(), |path| path.to_string_lossy());
        match path.ceil_char_boundary(path.len().saturating_sub(MAX_NAME_BYTES)) {
            0 => path.into_owned(),
            start => format!("...{}", &path[start..]),
        }
    }

    /// Returns the tag of the record of the file with `bytes` that follows `copy_index` equal ones.
    pub fn derive_record_tag(
        &self,
        records: &LoadRecords,
        bytes: FileBytes,
        copy_index: u64,
    ) -> LoadTag {
        records.derive_tag(&("file", bytes, &self.keys, copy_index))
    }

    fn derive_tags(&self, records: &LoadRecords, kind: &str) -> Option<LocationTags> {
        let path = self.path.as_ref()?;
        let [path, name] = [path.as_os_str(), path.file_name()?]
            .map(|text| records.derive_tag(&(kind, text.as_bytes(), &self.keys)));
        Some(LocationTags { path, name })
    }

    pub fn derive_file_tags(&self, records: &LoadRecords) -> Option<LocationTags> {
        self.derive_tags(records, "file location")
    }

    pub fn derive_feed_tags(&self, records: &LoadRecords) -> Option<LocationTags> {
        self.derive_tags(records, "feed location")
    }
}

/// Returns the tags in the order in which they are looked up.
pub(crate) fn list_tags(tags: Option<LocationTags>) -> Vec<LoadTag> {
    tags.map_or_else(Vec::new, |tags| vec![tags.path, tags.name])
}

/// Hashes the first `max_byte_count` bytes of `source`, or all if it has fewer.
pub(crate) async fn hash_prefix(
    source: &Source,
    max_byte_count: u64,
) -> Result<HashedPrefix, ClientError> {
    let source = source.clone();
    let hash_bytes = move || {
        let mut input = source.open_bytes()?.take(max_byte_count);
        let (mut hasher, mut buffer) = (blake3::Hasher::new(), Vec::new());
        (input.by_ref().take(MAX_START_BYTES)).read_to_end(&mut buffer)?;
        hasher.update(&buffer);
        let (start, mut last_byte) = (FileStart::new(&buffer), buffer.last().copied());
        buffer.resize(MAX_START_BYTES as usize, 0);
        while let length @ 1.. = input.read(&mut buffer)? {
            hasher.update(&buffer[..length]);
            last_byte = Some(buffer[length - 1]);
        }
        let mut next_byte = [0];
        _ = input.into_inner().read(&mut next_byte)?;
        io::Result::Ok(HashedPrefix {
            bytes: FileBytes {
                byte_count: hasher.count(),
                digest: Digest(hasher.finalize().into()),
            },
            start,
            ends_with_line_break: last_byte == Some(b'\n'),
            precedes_line_break: b"\r\n".contains(&next_byte[0]),
        })
    };
    let result = tokio::task::spawn_blocking(hash_bytes).await;
    (result.map_err(ClientError::unavailable)?).map_err(ClientError::invalid)
}
