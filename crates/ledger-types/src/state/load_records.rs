//! The record of each file and feed that a writer has loaded. See `journal/load-records.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::TableId;

/// Each writer's records and links in a table are divided into this many entries.
pub const LOAD_PAGE_COUNT: u16 = 1_024;
pub const MAX_LOAD_DETAILS_BYTES: usize = 1_024;
/// The limit on the claims and links of one [`LoadUpdate`].
pub const MAX_LOAD_LINKS: usize = 8;

/// A hash under the writer's key, so that nobody else can test a guess about a file or its path.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LoadTag(pub [u8; 16]);

/// It lasts as long as its table. Only `finished_at_ms` changes, and only once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadRecord {
    pub started_at_ms: u64,
    pub finished_at_ms: Option<u64>,
    /// Encrypted by the writer, and opaque to the ledger.
    pub details: Vec<u8>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadPage {
    pub records: BTreeMap<LoadTag, LoadRecord>,
    /// Further tags, each with the tag of the record that it finds.
    pub links: BTreeMap<LoadTag, LoadTag>,
}

/// Inserts the signer's record `tag`, unless it has one with the same `details`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadUpdate {
    pub table: TableId,
    pub tag: LoadTag,
    pub details: Vec<u8>,
    pub is_finished: bool,
    /// Links to the record, each with the only other record that it may find so far.
    pub claims: Vec<(LoadTag, Option<LoadTag>)>,
    /// Links to the record that replace those of any other.
    pub links: Vec<LoadTag>,
}

/// What is known of the loads that a writer started in a table before they had records.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnrecordedLoads {
    /// The row count of each segment of each load, modulo the rows of a full segment.
    pub remainders: BTreeSet<u32>,
    /// Whether the table has a primary key and retracted rows, and may have loads that left no row count.
    pub has_uncounted_loads: bool,
}

impl LoadTag {
    pub fn get_page_index(self) -> u16 {
        let [low, high, ..] = self.0;
        u16::from_le_bytes([low, high]) % LOAD_PAGE_COUNT
    }
}
