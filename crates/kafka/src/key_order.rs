//! Finds the rows that must wait until another partition has saved an earlier row of their key.

use std::{
    collections::{BTreeMap, HashMap},
    hash::{BuildHasher, RandomState},
};

use tallyhouse_client::FeedRecords;
use tallyhouse_schema::TableSchema;

const MAX_TRACKED_KEYS: usize = 1 << 20;

pub(crate) struct KeyOrder {
    key_columns: Vec<usize>,
    hasher: RandomState,
    /// The partition of each key since the last barrier, or `None` if it has had several.
    partitions: HashMap<u64, Option<usize>>,
}

impl KeyOrder {
    pub fn new(schema: &TableSchema) -> Self {
        // A message may omit the writer column, which has one value.
        let writer_column = schema.find_writer_column().map(|(index, _)| index);
        let columns = schema.list_key_columns().into_iter();
        Self {
            key_columns: (columns
                .filter(|x| Some(*x) != writer_column)
                .map(usize::from))
            .collect(),
            hasher: RandomState::new(),
            partitions: HashMap::new(),
        }
    }

    /// Returns the indexes in `order` before which every earlier row must be saved. `order` has the
    /// partition and offset of the next messages, and `records` their rows.
    pub fn find_barriers(
        &mut self,
        order: &[(usize, u64)],
        records: &BTreeMap<usize, FeedRecords>,
    ) -> Vec<usize> {
        let hash_key = |(index, (partition, offset)): (usize, &(usize, u64))| {
            let records = records.get(partition)?;
            let row = records.offsets.binary_search(offset).ok()?;
            let values = self
                .key_columns
                .iter()
                .map(|x| &records.rows.columns[*x][row]);
            Some((self.hasher.hash_one(Vec::from_iter(values)), index))
        };
        let keys = Vec::from_iter(order.iter().enumerate().filter_map(hash_key));
        // The order among the other rows of a key has no lasting effect.
        let last_indexes: HashMap<_, _> = keys.iter().copied().collect();
        let mut barriers = Vec::new();
        for (key, index) in keys {
            let partition = Some(order[index].0);
            let has_moved = self.partitions.get(&key).is_some_and(|x| *x != partition);
            if has_moved && last_indexes[&key] == index || self.partitions.len() >= MAX_TRACKED_KEYS
            {
                barriers.push(index);
                self.partitions.clear();
            }
            let tracked = self.partitions.entry(key).or_insert(partition);
            *tracked = partition.filter(|_| *tracked == partition);
        }
        barriers
    }
}
