//! The symbols that a topic's feed keeps for a column once it has refused others, so that a restart, which
//! begins at the refused message, refuses that one again.

use serde::{Deserialize, Serialize};
use tallyhouse_client::hash_record;
use tallyhouse_primitives::codec;
use tallyhouse_schema::TableSchema;

use crate::name_symbols::list_symbols;

/// So many entries fit a source mark.
const MAX_ENTRY_COUNT: usize = 12;

type ShortHash = [u8; 4];

/// Identifies a column until it is renamed.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct ColumnKey(ShortHash);

/// The hash of each such column's symbols, the latest last.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SymbolMark(Vec<(ColumnKey, ShortHash)>);

fn compute_short_hash(value: &impl Serialize) -> ShortHash {
    (hash_record(&codec::encode(value)) as u32).to_le_bytes()
}

impl ColumnKey {
    /// `schemas` are all that the table has had.
    pub fn new(schemas: &[TableSchema], column: usize) -> Self {
        let columns = schemas.iter().filter_map(|x| x.columns().get(column));
        let mut names = Vec::from_iter(columns.map(|x| &x.name));
        names.dedup();
        Self(compute_short_hash(&(column as u64, names)))
    }
}

impl SymbolMark {
    pub(crate) fn allows_name(&self, column: ColumnKey, name: &str) -> bool {
        let entry = self.0.iter().find(|(key, _)| *key == column);
        entry.is_none_or(|(_, hash)| *hash == compute_short_hash(&list_symbols(name)))
    }

    pub(crate) fn add_name(&mut self, column: ColumnKey, name: &str) {
        self.add_entry((column, compute_short_hash(&list_symbols(name))));
    }

    fn add_entry(&mut self, entry: (ColumnKey, ShortHash)) {
        if self.0.iter().all(|(key, _)| *key != entry.0) {
            self.0.push(entry);
            self.0.drain(..self.0.len().saturating_sub(MAX_ENTRY_COUNT));
        }
    }

    /// Returns `saved` with the entries of this mark, or `None` if this one is empty.
    pub fn merge_into(&self, saved: Option<&Self>) -> Option<Self> {
        let mut merged = saved.cloned().unwrap_or_default();
        self.0.iter().for_each(|entry| merged.add_entry(*entry));
        (!self.0.is_empty()).then_some(merged)
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::FeedPosition;

    use super::*;

    #[test]
    fn a_full_mark_fits_a_position_and_keeps_the_latest_columns() {
        let (mut mark, keys) = (
            SymbolMark::default(),
            (0..=u8::MAX).map(|x| ColumnKey([x; 4])),
        );
        keys.clone().for_each(|key| mark.add_name(key, "price $"));
        assert!(codec::encode(&mark).len() <= size_of_val(&FeedPosition::default().ciphertext));
        assert!(keys.clone().all(|key| mark.allows_name(key, "$ cost")));
        assert!((keys.rev().take(MAX_ENTRY_COUNT)).all(|key| !mark.allows_name(key, "price €")));
    }
}
