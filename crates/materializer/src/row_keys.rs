//! The row keys of a unit, computed one column at a time. A key can read every column of its table.

use std::{collections::BTreeMap, ops::Range};

use rayon::prelude::*;
use tallyhouse_plan::{
    Expr,
    noise::{hash_weighted_sum, list_row_key_coefficients},
};
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_schema::{ColumnIndex, Layout};
use tallyhouse_storage::{StorageError, UnitReader};

use crate::{
    evaluation::{BATCH_ROW_COUNT, ColumnValues, evaluate_rows},
    memory::MemoryLimit,
};

/// Each distinct [`Expr::RowKey`] of some summands, as a column whose index no table has.
#[derive(Default)]
pub(crate) struct RowKeyColumns {
    keys: Vec<Expr>,
    /// The weighted sum of each key's operands in each row.
    weighted_sums: Vec<IntVector>,
}

impl RowKeyColumns {
    /// Returns `expression` with a column in place of each key.
    pub fn replace_keys(&mut self, expression: &Expr) -> Expr {
        if !matches!(expression, Expr::RowKey(_)) {
            return expression.map_operands(|operand| self.replace_keys(operand));
        }
        let index = (self.keys.iter().position(|key| key == expression)).unwrap_or_else(|| {
            self.keys.push(expression.clone());
            self.keys.len() - 1
        });
        Expr::Value(ColumnIndex::MAX - index as ColumnIndex)
    }

    /// Computes the keys that [`Self::replace_keys`] has found.
    pub fn read_unit(
        &mut self,
        unit: &UnitReader,
        table: &Layout,
        memory: &MemoryLimit,
    ) -> Result<(), StorageError> {
        for key in &self.keys {
            let mut sums = vec![0; unit.info().row_count as usize];
            for (operand, factor) in key
                .list_operands()
                .into_iter()
                .zip(list_row_key_coefficients())
            {
                add_operand(&mut sums, (operand, *factor), unit, table)?;
            }
            self.weighted_sums
                .push(memory.add_vector(IntVector::I64(sums), 1)?);
        }
        Ok(())
    }

    /// Returns `None` unless `column` stands for a key.
    pub fn read_column(&self, column: ColumnIndex, rows: Range<usize>) -> Option<ColumnValues> {
        let sums = self
            .weighted_sums
            .get(usize::from(ColumnIndex::MAX - column))?;
        let keys = sums.as_slice().slice(rows).iter();
        Some(ColumnValues {
            values: keys.map(|sum| hash_weighted_sum(sum.as_u64())).collect(),
            validity: Vec::new(),
        })
    }
}

/// Adds `factor` times the `operand` of each row to `sums`, with wrapping.
fn add_operand(
    sums: &mut [i64],
    (operand, factor): (&Expr, u64),
    unit: &UnitReader,
    table: &Layout,
) -> Result<(), StorageError> {
    let indexes = operand.list_columns().into_iter();
    let columns = Vec::from_iter(indexes.map(|x| (x, &table.columns()[usize::from(x)])));
    let vectors = columns.iter().flat_map(|(_, column)| column.list_vectors());
    let vectors = vectors.map(|vector| Ok((vector, unit.read_dense_vector(vector)?)));
    let vectors = vectors.collect::<Result<BTreeMap<_, _>, StorageError>>()?;
    let batches = sums.par_chunks_mut(BATCH_ROW_COUNT).enumerate();
    batches.for_each(|(batch, sums)| {
        let start = batch * BATCH_ROW_COUNT;
        let read_column = |column| {
            ColumnValues::new(
                column,
                |x| vectors[&x].as_slice(),
                start..start + sums.len(),
            )
        };
        let values = columns
            .iter()
            .map(|(index, x)| (*index, read_column(x)))
            .collect();
        let values = evaluate_rows::<I256>(operand, &values, sums.len());
        for (sum, value) in sums.iter_mut().zip(values) {
            *sum = sum.wrapping_add(value.as_i64().wrapping_mul(factor.cast_signed()));
        }
    });
    Ok(())
}
