//! Append-only dictionaries of dimension values.

use std::{
    collections::{BTreeMap, HashMap},
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;

use crate::{ColumnIndex, Value};

pub const MAX_DICTIONARY_TEXT_BYTES: usize = 256;
/// Each retained state that adds an entry keeps its own copy of `later_codes`, which is therefore
/// merged into `merged_codes` at this length.
const MAX_LATER_CODES: usize = 256;

/// The hash and the code of some entries, in ascending order.
type CodeRun = Arc<Vec<(u32, u32)>>;

/// The dictionaries of a table. A missing entry is an empty dictionary.
pub type Dictionaries = BTreeMap<ColumnIndex, Dictionary>;

/// The distinct values of a dimension. Code 0 is NULL, and entries have the codes 1 to `len()`.
///
/// Cloning takes constant time.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Value>", into = "Vec<Value>")]
pub struct Dictionary {
    values: imbl::Vector<Value>,
    /// The entries from before the first clone. A flat table is far smaller than a persistent one.
    initial_codes: Arc<HashMap<Value, u32>>,
    /// The entries that have left `later_codes`. Each run is at least twice as long as the next, so
    /// retained states share the long ones.
    merged_codes: Arc<Vec<CodeRun>>,
    later_codes: CodeRun,
    hasher: RandomState,
    digest: Digest,
}

impl PartialEq for Dictionary {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Dictionary {}

impl Dictionary {
    pub fn len(&self) -> u32 {
        self.values.len() as u32
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    /// Returns the head of a hash chain over the entries, in code order.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn get_code(&self, value: &Value) -> Option<u32> {
        if *value == Value::Null {
            Some(0)
        } else {
            let code = self.initial_codes.get(value).copied();
            code.or_else(|| self.find_hashed_code(value))
        }
    }

    fn compute_hash(&self, value: &Value) -> u32 {
        self.hasher.hash_one(value) as u32
    }

    fn find_hashed_code(&self, value: &Value) -> Option<u32> {
        let hash = self.compute_hash(value);
        self.merged_codes
            .iter()
            .chain([&self.later_codes])
            .find_map(|entries| {
                let start = entries.partition_point(|entry| entry.0 < hash);
                (entries.iter().skip(start))
                    .map_while(|&(other_hash, code)| (other_hash == hash).then_some(code))
                    .find(|code| self.get_value(*code) == Some(value))
            })
    }

    fn merge_later_codes(&mut self) {
        let mut entries = Arc::unwrap_or_clone(std::mem::take(&mut self.later_codes));
        let runs = Arc::make_mut(&mut self.merged_codes);
        while let Some(run) = runs.pop_if(|run| run.len() <= entries.len()) {
            entries.extend_from_slice(&run);
        }
        // The stable sort takes advantage of the sorted runs.
        entries.sort();
        entries.shrink_to_fit();
        runs.push(entries.into());
    }

    pub fn get_value(&self, code: u32) -> Option<&Value> {
        match code.checked_sub(1) {
            Some(index) => self.values.get(index as usize),
            None => Some(&Value::Null),
        }
    }

    /// Returns the entries in code order, starting at code 1.
    pub fn iter_values(&self) -> impl ExactSizeIterator<Item = &Value> {
        self.values.iter()
    }

    /// Returns the code of `value`, after appending it if it is new.
    pub fn insert(&mut self, value: Value) -> u32 {
        if let Some(code) = self.get_code(&value) {
            return code;
        }
        self.digest = Digest::hash_value("tallyhouse/dictionary/v1", &(self.digest, &value));
        let code = self.len() + 1;
        if code == 1 || Arc::strong_count(&self.initial_codes) == 1 {
            Arc::make_mut(&mut self.initial_codes).insert(value.clone(), code);
        } else {
            let entry = (self.compute_hash(&value), code);
            let later_codes = Arc::make_mut(&mut self.later_codes);
            #[expect(clippy::disallowed_methods, reason = "the index is at most the length")]
            later_codes.insert(later_codes.partition_point(|other| *other < entry), entry);
        }
        self.values.push_back(value);
        if self.later_codes.len() == MAX_LATER_CODES {
            self.merge_later_codes();
        }
        code
    }
}

impl From<Vec<Value>> for Dictionary {
    fn from(values: Vec<Value>) -> Self {
        let mut dictionary = Self::default();
        for value in values {
            dictionary.insert(value);
        }
        dictionary
    }
}

impl From<Dictionary> for Vec<Value> {
    fn from(dictionary: Dictionary) -> Self {
        dictionary.values.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clones_grow_independently_and_equal_a_dictionary_built_at_once() {
        let [a, b, c] = [7, 8, 9].map(Value::Integer);
        let mut original = Dictionary::from(vec![a.clone()]);
        let mut clone = original.clone();
        assert_eq!(
            (original.insert(c.clone()), clone.insert(b.clone())),
            (2, 2)
        );
        assert_eq!((original.get_code(&b), clone.get_code(&c)), (None, None));
        drop(original);
        assert_eq!([&c, &b, &a].map(|x| clone.insert(x.clone())), [3, 2, 1]);
        assert_eq!(clone, Dictionary::from(vec![a, b, c]));
    }

    #[test]
    fn retained_versions_share_most_of_their_index() {
        let (mut dictionary, mut versions) = (Dictionary::default(), Vec::new());
        for value in 0..100_000 {
            dictionary.insert(Value::Integer(value));
            versions.extend((value % 1_000 == 0).then(|| dictionary.clone()));
        }
        let runs = versions
            .iter()
            .flat_map(|x| x.merged_codes.iter().chain([&x.later_codes]));
        let capacities = BTreeMap::from_iter(runs.map(|run| (Arc::as_ptr(run), run.capacity())));
        assert!(capacities.values().sum::<usize>() < 6 * dictionary.len() as usize);
    }

    #[test]
    fn every_retained_version_finds_exactly_its_own_entries() {
        let values = Vec::from_iter((1..=15_000).map(Value::Integer));
        let (mut dictionary, mut versions) = (Dictionary::default(), Vec::new());
        for chunk in values.chunks(1_500) {
            chunk
                .iter()
                .for_each(|value| _ = dictionary.insert(value.clone()));
            versions.push(dictionary.clone());
        }
        for version in versions {
            assert!(version.later_codes.len() < MAX_LATER_CODES);
            for (code, value) in (1..).zip(&values) {
                assert_eq!(
                    version.get_code(value),
                    (code <= version.len()).then_some(code)
                );
            }
        }
    }
}
