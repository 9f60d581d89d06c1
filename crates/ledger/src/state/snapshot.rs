//! The serializable form of a state.

use std::{
    io::{self, Cursor, Read, Seek, Write},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{
    Digest,
    codec::{self, StreamDecoder},
};
use tallyhouse_schema::{ColumnIndex, Dictionaries, Dictionary, Value};

use super::{
    Leaf,
    content::TableContent,
    entry::{Entry, TableHeads},
    trie::RootBuilder,
};
use crate::State;
use tallyhouse_ledger_types::{
    DictionaryHead, FORMAT_VERSION, Genesis, Header, StateReader, TableHead, TableId, Unit,
};

const MAX_DUPLICATED_VALUES: u32 = 2_048;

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
    #[error("entry {0} of the snapshot is not in ascending order of path")]
    UnorderedEntry(u64),
    #[error("cannot read the snapshot: {0}")]
    Unreadable(String),
}

impl From<io::Error> for SnapshotError {
    fn from(error: io::Error) -> Self {
        Self::Unreadable(error.to_string())
    }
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
        let mut decoder = StreamDecoder::new(Cursor::new(codec::encode(&snapshot)));
        Self::new_empty(genesis, snapshot.header).read_snapshot(&snapshot.header, &mut decoder)
    }

    /// Reads the state of the checkpoint at `header` from a result of [`Self::write_snapshot`]. If `genesis`
    /// restores that checkpoint, the result has the first header of its network.
    ///
    /// # Soundness
    ///
    /// The caller knows that `header` is final on a network with the same original genesis file.
    pub fn read_checkpoint(
        genesis: Arc<Genesis>,
        header: &Header,
        reader: impl Read + Seek,
    ) -> Result<Self, SnapshotError> {
        let start = (genesis.restored_start()).filter(|x| x.restoration.header == *header);
        let first_header = start.map_or(*header, |x| x.change.boundary.header);
        let empty = Self::new_empty(genesis, *header);
        Ok(Self {
            header: first_header,
            ..empty.read_snapshot(header, &mut StreamDecoder::new(reader))?
        })
    }

    /// Writes the encoding of [`Self::to_snapshot`], without a copy of the state in memory.
    pub fn write_snapshot(&self, writer: &mut impl Write) -> io::Result<()> {
        write_value(writer, &(self.header, self.entries.list_items(&[]).count()))?;
        for leaf in self.entries.list_items(&[]) {
            write_value(writer, &leaf.entry)?;
        }
        write_value(writer, &self.tables.len())?;
        for content in self.tables.values() {
            write_value(writer, &content.dictionaries.len())?;
            for (column, dictionary) in content.dictionaries.iter() {
                write_value(writer, &(column, dictionary.len()))?;
                for value in dictionary.iter_values() {
                    write_value(writer, &value)?;
                }
            }
            write_value(writer, &content.units.len())?;
            for unit in content.units.values() {
                write_value(writer, unit)?;
            }
        }
        Ok(())
    }

    /// Reads the state of `header` from a result of [`Self::write_snapshot`], whatever its size.
    /// The result shares the entries, dictionaries and units that it has in common with `self`.
    ///
    /// # Soundness
    ///
    /// The caller checks that `header` is final on this state's network.
    pub fn read_snapshot(
        &self,
        header: &Header,
        decoder: &mut StreamDecoder<impl Read + Seek>,
    ) -> Result<Self, SnapshotError> {
        if header.version > self.genesis.supported_version() {
            return Err(SnapshotError::UnsupportedVersion(header.version));
        }
        if decoder.decode_value::<Header>()? != *header {
            let message = format!("it does not have the header of height {}", header.height);
            return Err(SnapshotError::Unreadable(message));
        }
        // A decoded entry can be far larger than its encoding, so none is kept until the root matches.
        let entries_position = decoder.get_position()?;
        check_root(header, compute_entries_root(decoder)?)?;
        decoder.set_position(entries_position)?;
        let mut state = Self {
            header: *header,
            ..self.read_entries(decoder)?
        };
        check_root(header, state.compute_root())?;
        state.load_membership(state.get_rules());
        state.load_generations();

        let heads = state.list::<TableHeads>(&());
        let (expected, actual) = (heads.len(), decoder.decode_value()?);
        if actual != expected {
            return Err(SnapshotError::WrongTableCount { expected, actual });
        }
        state.tables.clear();
        for (id, head) in heads {
            let base = self.tables.get(&id).cloned().unwrap_or_default();
            state.tables.insert(id, read_table(&base, &head, decoder)?);
        }
        Ok(state)
    }

    /// Returns this state with its entries replaced by those of `decoder`, which are in path order.
    fn read_entries(&self, decoder: &mut StreamDecoder<impl Read + Seek>) -> io::Result<Self> {
        let mut state = self.clone();
        state.deletions.clear();
        let mut base_leaves = self.entries.list_items(&[]).peekable();
        for _ in 0..decoder.decode_value::<u64>()? {
            let entry: Entry = decoder.decode_value()?;
            let path = entry.compute_path();
            while let Some(removed) = base_leaves.next_if(|leaf| leaf.path < path) {
                state.entries.remove(&removed.path);
            }
            match base_leaves.next_if(|leaf| leaf.path == path) {
                Some(leaf) if leaf.entry == entry => {
                    state
                        .deletions
                        .extend(entry.get_deletion_time_ms().map(|time_ms| (time_ms, path)));
                }
                _ => state.insert_entry(entry),
            }
        }
        base_leaves.for_each(|removed| state.entries.remove(&removed.path));
        Ok(state)
    }
}

fn write_value(writer: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    writer.write_all(&codec::encode(value))
}

fn check_root(header: &Header, actual: Digest) -> Result<(), SnapshotError> {
    let expected = header.state_root;
    match actual == expected {
        true => Ok(()),
        false => Err(SnapshotError::WrongRoot { expected, actual }),
    }
}

fn check_table(head: &TableHead, is_valid: bool) -> Result<(), SnapshotError> {
    is_valid
        .then_some(())
        .ok_or(SnapshotError::WrongTableContent(head.table))
}

fn compute_entries_root(
    decoder: &mut StreamDecoder<impl Read + Seek>,
) -> Result<Digest, SnapshotError> {
    let mut builder = RootBuilder::new();
    for index in 0..decoder.decode_value::<u64>()? {
        let entry: Entry = decoder.decode_value()?;
        let path = entry.compute_path();
        if !builder.push_item(Leaf { path, entry }) {
            return Err(SnapshotError::UnorderedEntry(index));
        }
    }
    Ok(builder.summarize_root().unwrap_or_default())
}

/// Reads the content that the verified `head` commits to, and shares what `base` has of it.
fn read_table(
    base: &TableContent,
    head: &TableHead,
    decoder: &mut StreamDecoder<impl Read + Seek>,
) -> Result<TableContent, SnapshotError> {
    check_table(
        head,
        decoder.decode_value::<usize>()? == head.dictionaries.len(),
    )?;
    let mut dictionaries = Dictionaries::new();
    for (column, expected) in &head.dictionaries {
        check_table(
            head,
            decoder.decode_value::<(ColumnIndex, u32)>()? == (*column, expected.length),
        )?;
        let prefix = base
            .dictionaries
            .get(column)
            .filter(|x| x.len() <= expected.length);
        let mut dictionary: Dictionary = prefix.cloned().unwrap_or_default();
        let mut _first_clone = None;
        for code in 1..=expected.length {
            // Until its first clone, a dictionary keeps a second copy of each value.
            if code == MAX_DUPLICATED_VALUES {
                _first_clone = Some(dictionary.clone());
            }
            let value: Value = decoder.decode_value()?;
            check_table(head, dictionary.insert(value) == code)?;
        }
        check_table(head, DictionaryHead::new(&dictionary) == *expected)?;
        dictionaries.insert(*column, dictionary);
    }
    let mut content = TableContent {
        vector_count: head.vector_count,
        next_segment_number: head.next_segment_number,
        retention: head.retention.clone(),
        schema_digest: head.schema_digest,
        dictionaries: Arc::new(dictionaries),
        noise_key: head.noise_key,
        rewrites: head.rewrites,
        ..TableContent::default()
    };
    let (unit_count, mut previous_key) = (decoder.decode_value::<u64>()?, None);
    check_table(head, unit_count <= head.count_stored_rows())?;
    for _ in 0..unit_count {
        let unit: Arc<Unit> = decoder.decode_value()?;
        let key = Some((unit.id.lane, unit.id.first_row));
        // The root does not cover the commitments of further vectors.
        check_table(
            head,
            unit.commitments.len() <= usize::from(head.vector_count),
        )?;
        check_table(head, std::mem::replace(&mut previous_key, key) < key)?;
        let shared = base.units.get(&unit.id).filter(|shared| **shared == unit);
        content.insert_unit(shared.cloned().unwrap_or(unit));
    }
    let mut actual = content.build_head(
        head.table,
        head.get_format_version(),
        head.version,
        head.previous,
    );
    // It does not follow from the content, and the state root covers it.
    actual.isolated_row_count = head.isolated_row_count;
    check_table(head, actual == *head)?;
    if content.units == base.units {
        (content.units, content.manifest) = (base.units.clone(), base.manifest.clone());
        content.units_by_day = base.units_by_day.clone();
    }
    Ok(content)
}
