//! What the rows of a view mean, as a function of its definition.

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::{CircuitError, QueryCircuit, Rollup};
use tallyhouse_ledger_types::MAX_DICTIONARY_VALUES;
use tallyhouse_plan::{Expr, RowFacts, ViewDefinition, ViewKind};
use tallyhouse_primitives::{Digest, Geometry, Level, codec};
use tallyhouse_schema::{
    Column, ColumnIndex, Encoding, Layout, MICROSECONDS_PER_DAY, Role, TableSchema, VectorIndex,
};

use crate::{SortKey, is_comparable_number, sort_key::MAX_SORT_KEYS};

/// A text that is not a dimension can cost as much to commit to as twenty digits.
const MAX_INDEXED_TEXTS: usize = 2;

/// The attested root commits to the layout, so an answer carries it in place of the definition.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewLayout {
    pub order: SortOrder,
    pub rows: ViewRows,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortOrder {
    Format1Unsorted,
    /// By the codes of one dimension.
    Format1Codes(ColumnIndex),
    Keys(Vec<SortKey>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewRows {
    /// The unit's own rows, with these vectors.
    Permuted(Vec<VectorIndex>),
    Grouped(Rollup),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("an index has 1 to {MAX_SORT_KEYS} columns, not {0}")]
    KeyCount(usize),
    #[error(
        "column {0:?} cannot be indexed this way: expected a dimension, or else a number, a date, or the day or hour of a timestamp that is not an identifier"
    )]
    InvalidKey(String),
    #[error("column {0:?} occurs twice in the index")]
    RepeatedKey(String),
    #[error(transparent)]
    Circuit(#[from] CircuitError),
    #[error(transparent)]
    Encoding(#[from] codec::DecodeError),
}

/// Returns whether views are derived from a unit. A view of a page would save nothing.
pub fn is_attestable(level: Level) -> bool {
    level > Level::Page
}

impl ViewLayout {
    pub fn new(
        geometry: Geometry,
        schema: &TableSchema,
        definition: &ViewDefinition,
    ) -> Result<Self, LayoutError> {
        let (keys, rows) = if definition.kind != ViewKind::Index {
            let get_max_code = |_| MAX_DICTIONARY_VALUES;
            let mut circuit =
                QueryCircuit::new(geometry, &definition.plan, schema, get_max_code, None)?;
            if let Some(seed) = definition.get_noise_seed() {
                circuit = circuit.with_noise_seed(seed);
            }
            let rollup = match definition.kind == ViewKind::Automatic {
                true => circuit.derive_computed_rollup(),
                false => circuit.derive_rollup(),
            };
            (list_rollup_keys(schema, &rollup), ViewRows::Grouped(rollup))
        } else {
            let keys = list_index_keys(schema, &definition.plan.group_keys)?;
            let vectors = list_index_vectors(schema, &keys, definition);
            (keys, ViewRows::Permuted(vectors))
        };
        let order = SortOrder::Keys(keys);
        // Answers carry the layout, and its summands are one level deeper than the plan's.
        Ok(codec::decode(&codec::encode(&Self { order, rows }))?)
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/view-layout/v1", self)
    }

    pub fn get_keys(&self) -> &[SortKey] {
        match &self.order {
            SortOrder::Keys(keys) => keys,
            _ => &[],
        }
    }

    pub fn get_rollup(&self) -> Option<&Rollup> {
        match &self.rows {
            ViewRows::Permuted(_) => None,
            ViewRows::Grouped(rollup) => Some(rollup),
        }
    }

    /// Returns the vectors of each part, in the order of its commitments.
    pub fn list_vectors(&self, table: &Layout) -> Vec<VectorIndex> {
        match &self.rows {
            ViewRows::Permuted(vectors) => vectors.clone(),
            ViewRows::Grouped(rollup) => {
                let [sums, buckets, extremes, tie_counts] = rollup.list_own_vectors(table);
                [
                    rollup.list_table_vectors(table),
                    buckets,
                    extremes,
                    tie_counts,
                    sums,
                ]
                .concat()
            }
        }
    }

    /// Returns whether the view can leave out the expired rows of a unit with these `facts`.
    pub fn can_select_live_rows(&self, table: &Layout, facts: &RowFacts) -> bool {
        let (ViewRows::Permuted(vectors)
        | ViewRows::Grouped(Rollup {
            key_vectors: vectors,
            ..
        })) = &self.rows;
        facts.get_first_live_day().is_none()
            || (table.find_day_vectors()).is_some_and(|(days, _)| vectors.contains(&days))
    }

    /// Returns whether the view holds all that `circuit` reads from rows with these `facts`.
    pub fn can_answer(&self, circuit: &QueryCircuit, facts: &RowFacts) -> bool {
        match &self.rows {
            ViewRows::Permuted(vectors) => {
                (circuit.list_vectors().iter()).all(|vector| vectors.contains(vector))
            }
            ViewRows::Grouped(rollup) => circuit.can_read_rollup(rollup, facts),
        }
    }
}

/// Returns the keys that any view can sort `column` by, the coarsest first. Only an index sorts by a
/// number that is not a dimension.
fn list_possible_keys((index, column): (ColumnIndex, &Column)) -> Vec<SortKey> {
    const DAY: u64 = MICROSECONDS_PER_DAY as u64;
    let divisors: &[u64] = match (column.role, column.data_type.ticks_per_day()) {
        (Role::Identifier, _) => &[],
        (Role::Dimension, _) | (_, Some(1)) => &[1],
        (_, Some(_)) => &[DAY, DAY / 24],
        (_, None) => &[],
    };
    let to_key = |&divisor| SortKey {
        column: index,
        divisor,
    };
    divisors.iter().map(to_key).collect()
}

/// A timestamp by itself stands for its day. The day of the time column is the last key, unless
/// that column is already one.
fn list_index_keys(schema: &TableSchema, keys: &[Expr]) -> Result<Vec<SortKey>, LayoutError> {
    if !(1..=MAX_SORT_KEYS).contains(&keys.len()) {
        return Err(LayoutError::KeyCount(keys.len()));
    }
    let mut sort_keys = Vec::<SortKey>::new();
    for key in keys {
        let index = key.list_columns().pop_first().unwrap_or_default();
        let column =
            (schema.get_column(index)).ok_or(LayoutError::InvalidKey(index.to_string()))?;
        if sort_keys.iter().any(|other| other.column == index) {
            return Err(LayoutError::RepeatedKey(column.name.clone()));
        }
        let divisor = key.match_divided_column(index);
        let value_key = is_comparable_number(column).then_some(SortKey {
            column: index,
            divisor: 1,
        });
        let mut candidates = list_possible_keys((index, column))
            .into_iter()
            .chain(value_key);
        let key = candidates.find(|x| divisor == Some(1) || divisor == Some(x.divisor.into()));
        sort_keys.push(key.ok_or_else(|| LayoutError::InvalidKey(column.name.clone()))?);
    }
    let time_column = (schema.find_time_column())
        .filter(|(index, _)| sort_keys.iter().all(|key| key.column != *index));
    sort_keys.extend(time_column.into_iter().flat_map(list_possible_keys).take(1));
    sort_keys.truncate(MAX_SORT_KEYS);
    Ok(sort_keys)
}

/// Returns, in the order of the key vectors, the finest key of each column that they determine.
fn list_rollup_keys(schema: &TableSchema, rollup: &Rollup) -> Vec<SortKey> {
    let find_position = |vector: &VectorIndex| rollup.key_vectors.iter().position(|x| x == vector);
    let mut keys = Vec::new();
    for (column, layout) in schema.iter_columns().zip(Layout::new(schema).columns()) {
        keys.extend(
            list_possible_keys(column)
                .into_iter()
                .rev()
                .find_map(|key| {
                    // `None` is the minimum if a vector is missing.
                    let position = key.list_vectors(layout).iter().map(find_position).min()??;
                    Some((position, key))
                }),
        );
    }
    keys.sort_unstable();
    Vec::from_iter(keys.into_iter().map(|(_, key)| key).take(MAX_SORT_KEYS))
}

/// Vectors that queries tend to read together are adjacent, so that covers need fewer digests.
/// If its plan has aggregates, the index holds only their columns, its keys, and what their noise needs.
fn list_index_vectors(
    schema: &TableSchema,
    keys: &[SortKey],
    definition: &ViewDefinition,
) -> Vec<VectorIndex> {
    let (layout, plan) = (Layout::new(schema), &definition.plan);
    let mut seen = std::collections::BTreeSet::new();
    let list_key_vectors = |key: SortKey| Some(key.list_vectors(layout.get_column(key.column)?));
    // Perturbed columns enter the layout when the table switches to them, and stay after `DROP COLUMN`.
    let find_source = |x: &Column| Some(schema.row_noise().and(x.get_perturbation())?.source);
    if !plan.aggregates.is_empty() {
        let columns = (plan
            .aggregates
            .iter()
            .flat_map(|x| x.argument.list_columns()))
        .chain(definition.list_seed_columns(schema));
        let columns = Vec::from_iter(columns);
        let is_held = |x| columns.contains(&x) || keys.iter().any(|key| key.column == x);
        let perturbed =
            (schema.iter_columns()).filter(|(_, x)| find_source(x).is_some_and(is_held));
        let columns = (columns.iter().copied()).chain(perturbed.map(|(index, _)| index));
        let others = columns.filter_map(|x| Some(layout.get_column(x)?.list_vectors()));
        let vectors = (keys.iter().copied().filter_map(list_key_vectors)).chain(others);
        return vectors.flatten().filter(|x| seen.insert(*x)).collect();
    }
    // `ADD COLUMN` must not change the layout of an index.
    let prefix = schema.select_stable_prefix(keys.iter().map(|x| x.column).max().unwrap_or(0));
    let columns = || {
        (schema.iter_columns().zip(layout.columns())).filter(|((index, column), _)| {
            prefix
                .get_column(find_source(column).unwrap_or(*index))
                .is_some()
        })
    };
    let coarsest_keys =
        (prefix.iter_columns()).filter_map(|x| list_possible_keys(x).first().copied());
    let key_vectors = (keys.iter().copied().chain(coarsest_keys)).filter_map(list_key_vectors);
    let (mut texts, mut numbers): (Vec<_>, Vec<_>) =
        columns().partition(|(_, vectors)| matches!(vectors.encoding, Encoding::Text(_)));
    numbers.retain(|((index, _), _)| Some(*index) != schema.find_seed_column());
    numbers.sort_by_key(|((_, column), _)| column.role != Role::Measure);
    texts.sort_by_key(|((_, column), _)| column.role != Role::Identifier);
    texts.truncate(MAX_INDEXED_TEXTS);
    // An index by a number serves wide scans, which rarely read identifiers and texts. Those would
    // about double its cost.
    let first_column = keys.first().and_then(|key| schema.get_column(key.column));
    if first_column.is_some_and(is_comparable_number) {
        numbers.retain(|((_, column), _)| column.role != Role::Identifier);
        texts.clear();
    }
    let other_vectors = numbers.iter().chain(&texts).map(|(_, x)| x.list_vectors());
    let vectors = key_vectors.chain(other_vectors).flatten();
    vectors.filter(|vector| seen.insert(*vector)).collect()
}
