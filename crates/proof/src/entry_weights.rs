//! The weights of the pushforwards' entries. A look-up table has far more entries than a proof has
//! messages, so the verifier evaluates them without a product for each.

use std::{ops::Range, rc::Rc, sync::Arc};

use tallyhouse_field::{Field, Scalar, ScalarExt, build_eq_table, scale_integers, scale_values};
use tallyhouse_primitives::{CheckedSlice, I256, IntVector, InvariantError, match_int_slice};

use crate::multilinear::{evaluate_eq_at_index, sum_offset_eq_products};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Weights {
    Int(Arc<IntVector>),
    /// `eq(point, j)` for `j < length`.
    Eq {
        point: Rc<[Scalar]>,
        length: usize,
    },
}

/// `coefficient` times the weights in `range`, on the rows of a page from `first_row` on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WeightRun {
    coefficient: Scalar,
    weights: Weights,
    range: Range<usize>,
    pub first_row: usize,
}

impl Weights {
    pub fn count_entries(&self) -> usize {
        match self {
            Self::Int(values) => values.len(),
            Self::Eq { length, .. } => *length,
        }
    }

    /// Returns `factor` times each weight in `range`.
    pub fn scale_range(&self, range: Range<usize>, factor: Scalar) -> Vec<Scalar> {
        match self {
            Self::Int(values) => scale_integers(values.as_slice().slice(range), factor),
            Self::Eq { point, .. } => {
                let low_bits = point.len().min(range.len().max(1).ilog2() as usize);
                let (low, high) = point.split_at_checked(low_bits).unwrap_or_default();
                let (table, mut scaled) = (build_eq_table(low), Vec::new());
                for block in range.start >> low_bits..range.end.div_ceil(table.len()) {
                    let [start, end] = [range.start, range.end]
                        .map(|x| x.saturating_sub(block << low_bits).min(table.len()));
                    let part = table.get(start..end).unwrap_or_default();
                    scaled.extend(scale_values(
                        part,
                        factor * evaluate_eq_at_index(high, block),
                    ));
                }
                scaled
            }
        }
    }

    /// Returns their part on the auxiliary entries in `page`, if they weight those from `start` on.
    pub fn select_run(
        &self,
        coefficient: Scalar,
        start: usize,
        page: &Range<usize>,
    ) -> Option<WeightRun> {
        let entries = start.max(page.start)..page.end.min(start + self.count_entries());
        (!entries.is_empty()).then(|| WeightRun {
            coefficient,
            weights: self.clone(),
            range: entries.start - start..entries.end - start,
            first_row: entries.start - page.start,
        })
    }
}

impl WeightRun {
    pub fn list_values(&self) -> Vec<Scalar> {
        self.weights
            .scale_range(self.range.clone(), self.coefficient)
    }

    /// Evaluates the extension at `page_point`, whose eq table is `page_table`.
    #[allow(clippy::useless_conversion, reason = "one body for all widths")]
    pub fn evaluate(
        &self,
        page_point: &[Scalar],
        page_table: &[Scalar],
    ) -> Result<Scalar, InvariantError> {
        let mut rows = page_table.try_get(self.first_row..self.first_row + self.range.len())?;
        let mut sum = Scalar::ZERO;
        match &self.weights {
            // A run starts at its first weight or at the first row, so no earlier weight meets a row.
            Weights::Eq { point, .. } => {
                let offset = self.first_row as isize - self.range.start as isize;
                sum = sum_offset_eq_products(point, page_point, offset, self.range.end);
            }
            Weights::Int(values) => {
                match_int_slice!(values.as_slice().slice(self.range.clone()), values => {
                    for equal_values in values.chunk_by(|left, right| left == right) {
                        let factors = rows.split_off(..equal_values.len()).unwrap_or_default();
                        let value = I256::from(*equal_values.try_get(0)?);
                        if value != 0 {
                            sum += factors.iter().sum::<Scalar>() * Scalar::from_i256(value);
                        }
                    }
                })
            }
        }
        Ok(sum * self.coefficient)
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_field::compute_dot_product;

    use super::*;

    #[test]
    fn runs_match_the_explicit_weights_at_every_alignment() {
        let (point, page_point) = (
            [5, 8, 13, 21, 34].map(Scalar::from),
            [3, 7, 19].map(Scalar::from),
        );
        let (page_table, coefficient) = (build_eq_table(&page_point), Scalar::from(11));
        let integers = [0, 0, 4, 4, 4, -9, 0, 1, 1, 1, 1, 1, 1, 2, 0, 0, 0, 3, 3];
        let mut cases = vec![(
            Weights::Int(IntVector::I32(integers.into()).into()),
            Vec::from(integers.map(|x| Scalar::from_i64(x.into()))),
        )];
        for (bit_count, length) in [(1, 2), (2, 3), (5, 1), (5, 21), (5, 32)] {
            let point = &point[..bit_count];
            cases.push((
                Weights::Eq {
                    point: point.into(),
                    length,
                },
                build_eq_table(point)[..length].to_vec(),
            ));
        }
        for ((weights, values), start) in cases.iter().flat_map(|x| (0..12).map(move |y| (x, y))) {
            let mut expected = vec![Scalar::ZERO; 48];
            expected[start..][..values.len()].copy_from_slice(&scale_values(values, coefficient));
            for (index, expected) in expected.chunks(8).enumerate() {
                let (mut actual, mut value) = ([Scalar::ZERO; 8], Scalar::ZERO);
                if let Some(run) =
                    weights.select_run(coefficient, start, &(8 * index..8 * index + 8))
                {
                    actual[run.first_row..][..run.range.len()].copy_from_slice(&run.list_values());
                    value = run.evaluate(&page_point, &page_table).unwrap();
                }
                assert_eq!(
                    (&actual[..], value),
                    (expected, compute_dot_product(expected, &page_table))
                );
            }
        }
    }
}
