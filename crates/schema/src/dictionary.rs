//! Append-only dictionaries of dimension values.

use std::{
    collections::{BTreeMap, HashMap},
    hash::BuildHasher,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;

use crate::{ColumnIndex, Value};

pub const MAX_DICTIONARY_TEXT_BYTES: usize = 256;
/// Each retained state keeps its own copy of the changed nodes of a persistent map, and many
/// insertions change nearly all of them. So that map is merged into a compact index at this length.
const MAX_LATER_CODES: usize = 4_096;

/// The dictionaries of a table. A missing entry is an empty dictionary.
pub type Dictionaries = BTreeMap<ColumnIndex, Dictionary>;

/// The distinct values of a dimension. Code 0 is NULL, and entries have the codes 1 to `len()`.
///
/// Cloning takes constant time.
#[derive(Debug, Clone, Default, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Value>", into = "Vec<Value>")]
pub struct Dictionary {
    values: imbl::Vector<Value>,
    /// The entries from before the first clone. A flat table is far smaller than a persistent one.
    initial_codes: Arc<HashMap<Value, u32>>,
    /// The hash and the code of each entry that has left `later_codes`, in ascending order.
    merged_codes: Arc<[(u32, u32)]>,
    later_codes: imbl::HashMap<Value, u32>,
    digest: Digest,
}

impl PartialEq for Dictionary {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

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
            let code = self.initial_codes.get(value);
            let code = code.or_else(|| self.later_codes.get(value)).copied();
            code.or_else(|| self.find_merged_code(value))
        }
    }

    fn compute_hash(&self, value: &Value) -> u32 {
        self.later_codes.hasher().hash_one(value) as u32
    }

    fn find_merged_code(&self, value: &Value) -> Option<u32> {
        let hash = self.compute_hash(value);
        let start = self.merged_codes.partition_point(|entry| entry.0 < hash);
        (self.merged_codes[start..].iter())
            .map_while(|&(other_hash, code)| (other_hash == hash).then_some(code))
            .find(|code| self.get_value(*code) == Some(value))
    }

    fn merge_later_codes(&mut self) {
        let later =
            (self.later_codes.iter()).map(|(value, code)| (self.compute_hash(value), *code));
        let mut entries = Vec::from_iter(self.merged_codes.iter().copied().chain(later));
        // The stable sort takes advantage of the sorted prefix.
        entries.sort();
        self.merged_codes = entries.into();
        self.later_codes.clear();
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
        self.values.push_back(value.clone());
        let code = self.len();
        match code == 1 || Arc::strong_count(&self.initial_codes) == 1 {
            true => Arc::make_mut(&mut self.initial_codes).insert(value, code),
            false => self.later_codes.insert(value, code),
        };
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
