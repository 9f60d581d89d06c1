//! The stored extremes of a rollup.

use tallyhouse_circuit::{Rollup, gadgets::Direction};
use tallyhouse_primitives::IntVector;
use tallyhouse_schema::Layout;
use tallyhouse_storage::{StorageError, UnitReader};

use crate::{
    evaluation::Program,
    vectors::{collect_vector, narrow_vector},
};

/// The extreme of some values, and how many of them have it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extreme {
    pub value: i128,
    /// 0 if there are no values.
    pub count: i64,
}

/// The rows of a segment or a shard.
pub(crate) struct KeyedRows {
    /// The values of each key vector and bucket.
    pub keys: Vec<Vec<i32>>,
    /// For each of the view's extremes, that of each row.
    pub extremes: Vec<Vec<Extreme>>,
}

impl Extreme {
    /// Returns whether the value changes.
    #[inline]
    pub fn merge_with(&mut self, direction: Direction, other: Self) -> bool {
        let is_beyond = match direction {
            Direction::Min => other.value < self.value,
            Direction::Max => other.value > self.value,
        };
        let is_new = other.count > 0 && (is_beyond || self.count == 0);
        if is_new {
            *self = other;
        } else if other.value == self.value {
            self.count += other.count;
        }
        is_new
    }

    /// Returns each row's extreme number `index`, given all `vectors` of a view.
    pub fn iter_stored(
        vectors: &[IntVector],
        rollup: &Rollup,
        index: usize,
    ) -> impl Iterator<Item = Self> {
        let (extremes, first_sum) = (
            &rollup.computed.extremes,
            vectors.len() - rollup.summands.len(),
        );
        let [values, tie_counts] = [2, 1].map(|x| {
            vectors[first_sum - x * extremes.len() + index]
                .as_slice()
                .iter()
        });
        let value_counts = vectors[first_sum + rollup.find_value_count(extremes[index].1)]
            .as_slice()
            .iter();
        (values.zip(tie_counts).zip(value_counts)).map(|((value, tie_count), value_count)| Self {
            value: value.as_i128(),
            count: (tie_count.as_i64() + 1) * i64::from(value_count > 0),
        })
    }

    /// Returns the vectors of the values and of the tie counts.
    pub fn build_vectors(extremes: &[Self]) -> (IntVector, IntVector) {
        let values = match extremes.iter().all(|x| i64::try_from(x.value).is_ok()) {
            true => narrow_vector(extremes.iter().map(|x| x.value as i64).collect()),
            false => collect_vector(extremes.iter().map(|x| x.value)),
        };
        (
            values,
            narrow_vector(extremes.iter().map(|x| (x.count - 1).max(0)).collect()),
        )
    }
}

impl KeyedRows {
    /// Reads the rows of `unit`, each of which has its own value as the extreme.
    pub fn read_unit(
        unit: &UnitReader,
        table: &Layout,
        rollup: &Rollup,
    ) -> Result<Self, StorageError> {
        let mut program = Program::new(table);
        let mut keys = Vec::from_iter(rollup.key_vectors.iter().map(|x| program.add_vector(*x)));
        keys.extend((rollup.computed.buckets.iter()).map(|x| program.add_expression(x)));
        let extremes = Vec::from_iter(
            (rollup.computed.extremes.iter())
                .map(|(_, column)| [program.add_value(*column), program.add_validity(*column)]),
        );
        let mut rows = Self {
            keys: vec![Vec::new(); keys.len()],
            extremes: vec![Vec::new(); extremes.len()],
        };
        let selection =
            program.select_registers(keys.iter().chain(extremes.as_flattened()).copied());
        for block in unit.list_blocks()? {
            let vectors = selection.read_vectors(&block)?;
            program.evaluate_rows(
                &selection,
                &vectors,
                block.info().row_count as usize,
                |_, registers| {
                    for (values, key) in rows.keys.iter_mut().zip(&keys) {
                        values.extend(registers[*key].as_slice().iter().map(|x| x.as_i32()));
                    }
                    for (all, extreme) in rows.extremes.iter_mut().zip(&extremes) {
                        let [values, validity] = extreme.map(|x| registers[x].as_slice().iter());
                        all.extend(values.zip(validity).map(|(value, count)| Extreme {
                            value: value.as_i128(),
                            count: count.as_i64(),
                        }));
                    }
                },
            );
        }
        Ok(rows)
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = Vec<i32>> {
        (0..self.extremes[0].len()).map(|row| self.keys.iter().map(|values| values[row]).collect())
    }
}
