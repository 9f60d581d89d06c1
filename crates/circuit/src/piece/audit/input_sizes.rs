//! The memory of an audit's inputs, which follows from the table's layout.

use std::collections::BTreeMap;

use tallyhouse_primitives::I256;
use tallyhouse_schema::{Encoding, Layout, VectorIndex};

use super::{AuditStatement, SourceRows};

impl AuditStatement {
    /// Returns the memory that a prover needs to read the inputs.
    pub fn count_input_bytes(&self) -> usize {
        let (rows, geometry) = (&self.rows, self.geometry);
        let count_row_bytes = |vectors: &[VectorIndex]| -> usize {
            vectors.iter().filter_map(|x| rows.value_bytes.get(x)).sum()
        };
        let mut view_bytes = match rows.groups {
            Some(_) => rows.view_vectors.len() * size_of::<i64>(),
            None => count_row_bytes(&rows.view_vectors),
        };
        if rows.source_rows != SourceRows::Omitted {
            view_bytes += size_of::<i32>();
        }
        if rows.partial_keys.is_input {
            view_bytes += size_of::<I256>();
        }
        let row_counts = self
            .count_parts()
            .map(|(level, count)| count * geometry.row_capacity(level));
        let view_row_count: usize = row_counts.iter().sum();
        let witness_rows = geometry.row_capacity(self.describe_witness_parts().0);
        // The runs of a unit are read, and then joined.
        2 * count_row_bytes(&rows.unit_vectors) * geometry.row_capacity(self.unit_level)
            + view_bytes * view_row_count
            + self.count_witness_inputs() * witness_rows * size_of::<I256>()
    }
}

/// Returns the size of one value of each of the table's vectors, in the narrowest type of its range.
pub(super) fn list_value_bytes(layout: &Layout) -> BTreeMap<VectorIndex, usize> {
    let mut sizes = BTreeMap::new();
    for column in layout.columns() {
        sizes.extend(column.validity.map(|vector| (vector, size_of::<u8>())));
        match &column.encoding {
            Encoding::Code(vector) => _ = sizes.insert(*vector, size_of::<i32>()),
            Encoding::Text(vector) => _ = sizes.insert(*vector, size_of::<I256>()),
            Encoding::Digits(digits) => sizes.extend(digits.iter().map(|digit| {
                match digit.min < 0 || digit.max > i128::from(u16::MAX) {
                    true => (digit.vector, size_of::<i32>()),
                    false => (digit.vector, size_of::<u16>()),
                }
            })),
        }
    }
    sizes
}
