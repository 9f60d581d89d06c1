//! The serializable form of a state.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::Dictionaries;

use super::{
    content::TableContent,
    entry::{Entry, TableHeads},
};
use crate::{FORMAT_VERSION, Genesis, Header, State, StateReader, TableId, Unit};

/// A whole state, without any cached digest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    header: Header,
    entries: Vec<Entry>,
    /// In ascending order of table id.
    tables: Vec<TableSnapshot>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct TableSnapshot {
    dictionaries: Arc<Dictionaries>,
    units: Vec<Arc<Unit>>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("the snapshot has format version {0}, expected at most {FORMAT_VERSION}")]
    UnsupportedVersion(u16),
    #[error("the snapshot has state root {actual}, expected its header's {expected}")]
    WrongRoot { expected: Digest, actual: Digest },
    #[error("the snapshot has the content of {actual} tables, expected {expected}")]
    WrongTableCount { expected: usize, actual: usize },
    #[error("the snapshot's units or dictionaries of table {0} do not match the table's head")]
    WrongTableContent(TableId),
}

impl Snapshot {
    pub fn header(&self) -> &Header {
        &self.header
    }
}

impl State {
    pub fn to_snapshot(&self) -> Snapshot {
        let tables = self.tables.values().map(|content| TableSnapshot {
            dictionaries: content.dictionaries.clone(),
            units: content.units.values().cloned().collect(),
        });
        Snapshot {
            header: self.header,
            entries: self
                .entries
                .list_items(&[])
                .map(|leaf| leaf.entry.clone())
                .collect(),
            tables: tables.collect(),
        }
    }

    /// Rebuilds a state, recomputes every digest, and checks the root against the snapshot's header.
    ///
    /// # Soundness
    ///
    /// The caller checks that [`Snapshot::header`] is final on the network of `genesis`.
    pub fn from_snapshot(genesis: Arc<Genesis>, snapshot: Snapshot) -> Result<Self, SnapshotError> {
        let Snapshot {
            header,
            entries,
            tables,
        } = snapshot;
        if header.version > genesis.supported_version() {
            return Err(SnapshotError::UnsupportedVersion(header.version));
        }
        let mut state = Self::new_empty(genesis, header);
        for entry in entries {
            // A repeated path would leave a deletion time that the root does not cover.
            if state.entries.get(&entry.compute_path()).is_none() {
                state.insert_entry(entry);
            }
        }
        let (expected, actual) = (header.state_root, state.compute_root());
        if actual != expected {
            return Err(SnapshotError::WrongRoot { expected, actual });
        }
        let heads = state.list::<TableHeads>(&());
        if heads.len() != tables.len() {
            return Err(SnapshotError::WrongTableCount {
                expected: heads.len(),
                actual: tables.len(),
            });
        }
        for (
            (id, head),
            TableSnapshot {
                dictionaries,
                units,
            },
        ) in heads.into_iter().zip(tables)
        {
            let vector_count = head.vector_count;
            let mut content = TableContent {
                vector_count,
                dictionaries,
                ..TableContent::default()
            };
            // Joining summaries truncates to the shorter one, so the root would not cover a surplus.
            let is_well_formed = units
                .iter()
                .all(|unit| unit.commitments.len() == usize::from(vector_count))
                && units.is_sorted_by(|left, right| {
                    (left.id.lane, left.id.first_row) < (right.id.lane, right.id.first_row)
                });
            units.into_iter().for_each(|unit| content.insert_unit(unit));
            let actual =
                content.build_head(id, head.get_format_version(), head.version, head.previous);
            if !is_well_formed || actual != head {
                return Err(SnapshotError::WrongTableContent(id));
            }
            state.tables.insert(id, content);
        }
        Ok(state)
    }
}
