//! What the rows of a view mean, as a function of its definition.

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::{CircuitError, QueryCircuit, Rollup};
use tallyhouse_ledger::MAX_DICTIONARY_VALUES;
use tallyhouse_plan::{Expr, ViewDefinition, ViewKind};
use tallyhouse_primitives::{Digest, Geometry, Level, codec};
use tallyhouse_schema::{
    ColumnIndex, DayRange, Encoding, Layout, Role, TableSchema, UnitInfo, VectorIndex,
};

/// The attested root commits to the layout, so an answer carries it in place of the definition.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewLayout {
    /// The dimension whose codes bound each part.
    pub sort_column: Option<ColumnIndex>,
    pub rows: ViewRows,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewRows {
    /// The unit's own rows, with these vectors.
    Permuted(Vec<VectorIndex>),
    Grouped(Rollup),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("an index needs a column that the table declares as a dimension")]
    NotDimension,
    #[error(transparent)]
    Circuit(#[from] CircuitError),
    #[error(transparent)]
    Encoding(#[from] codec::DecodeError),
}

/// Returns whether views are derived from a unit. A view of a page would save nothing.
pub fn is_attestable(unit: UnitInfo) -> bool {
    unit.level > Level::Page
}

impl ViewLayout {
    pub fn new(
        geometry: Geometry,
        schema: &TableSchema,
        definition: &ViewDefinition,
    ) -> Result<Self, LayoutError> {
        let is_dimension = |column: &ColumnIndex| {
            (schema.get_column(*column)).is_some_and(|column| column.role == Role::Dimension)
        };
        let sort_column = match definition.plan.group_keys.first() {
            Some(Expr::Value(column)) => Some(*column).filter(is_dimension),
            _ => None,
        };
        let rows = match definition.kind {
            ViewKind::Index if sort_column.is_none() => return Err(LayoutError::NotDimension),
            ViewKind::Index => ViewRows::Permuted(list_index_vectors(schema)),
            ViewKind::Materialized => {
                let get_max_code = |_| MAX_DICTIONARY_VALUES;
                let circuit =
                    QueryCircuit::new(geometry, &definition.plan, schema, get_max_code, None)?;
                ViewRows::Grouped(circuit.derive_rollup())
            }
        };
        // Answers carry the layout, and its summands are one level deeper than the plan's.
        Ok(codec::decode(&codec::encode(&Self { sort_column, rows }))?)
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/view-layout/v1", self)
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
                let sums = (table.vector_count() as VectorIndex..).take(rollup.summands.len());
                rollup.key_vectors.iter().copied().chain(sums).collect()
            }
        }
    }

    /// Returns the vector that holds the codes of the sort column.
    pub fn find_sort_vector(&self, table: &Layout) -> Option<VectorIndex> {
        let column = table.get_column(self.sort_column?)?;
        column.list_vectors().first().copied()
    }

    /// Returns whether the view holds all that `circuit` reads from rows within `days`.
    pub fn can_answer(&self, circuit: &QueryCircuit, days: DayRange) -> bool {
        match &self.rows {
            ViewRows::Permuted(vectors) => {
                (circuit.list_vectors().iter()).all(|vector| vectors.contains(vector))
            }
            ViewRows::Grouped(rollup) => circuit.can_read_rollup(rollup, days),
        }
    }
}

/// Identifiers and free text are left out, since each costs as much to commit to as ten digits.
fn list_index_vectors(schema: &TableSchema) -> Vec<VectorIndex> {
    let layout = Layout::new(schema);
    (schema.columns().iter().zip(layout.columns()))
        .filter(|(column, vectors)| {
            column.role != Role::Identifier && !matches!(vectors.encoding, Encoding::Text(_))
        })
        .flat_map(|(_, vectors)| vectors.list_vectors())
        .collect()
}
