//! The one linear relation on committed units to which a proof reduces.

use std::rc::Rc;

use tallyhouse_field::{Field, Scalar, compute_dot_product, evaluate_eq};
use tallyhouse_primitives::{CheckedSlice, InvariantError, Level, require_item};

use crate::{
    entry_weights::WeightRun,
    layout::Layout,
    multilinear::{evaluate_eq_at_index, sum_eq_products_below, sum_shifted_eq_products},
    program::VectorId,
};

/// A linear form on an input or a witness.
#[derive(Debug)]
pub struct Claim {
    pub vector: VectorId,
    pub kind: ClaimKind,
    pub point: Rc<[Scalar]>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum ClaimKind {
    /// The vector's multilinear extension at the point.
    Evaluation,
    /// The same, for the vector without its first row.
    Next,
    /// The extension of the last page, with the rows before its padding set to zero.
    Padding,
}

/// The weight of row `j` of a page, for a point `r` on the page.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PageWeight {
    /// `eq(r, j)` from `j = start` on, and zero before.
    Eq {
        start: usize,
    },
    /// `eq(r, j - 1)`.
    Shifted,
    Explicit(Vec<Scalar>),
    /// The sum of these runs.
    Runs(Vec<WeightRun>),
}

/// A weight for each row of a unit of any level: the page weight, times `eq` with the upper
/// coordinates of `point` for the index of the page in the unit.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Weight {
    pub page: PageWeight,
    /// Missing coordinates are zero.
    pub point: Vec<Scalar>,
}

/// The dot product of `weight` with a linear combination of units.
pub struct Group {
    pub weight: Weight,
    /// Coefficients, with indexes into the list of inputs, witness pages and auxiliary pages.
    pub units: Vec<(Scalar, usize)>,
}

/// The statement that `constant` and all groups sum to zero.
#[derive(Default)]
pub struct Relation {
    pub constant: Scalar,
    pub groups: Vec<Group>,
}

/// Returns `length` coordinates of `point` from `start` on, extended with zeros.
fn slice_padded(point: &[Scalar], start: usize, length: usize) -> Vec<Scalar> {
    let coordinates = point.iter().copied().chain(std::iter::repeat(Scalar::ZERO));
    coordinates.skip(start).take(length).collect()
}

impl Weight {
    pub fn from_values(values: Vec<Scalar>) -> Self {
        Self {
            page: PageWeight::Explicit(values),
            point: Vec::new(),
        }
    }

    /// Returns `upper_bits` coordinates of the point above those of a page.
    pub fn get_upper_point(&self, page_bits: usize, upper_bits: usize) -> Vec<Scalar> {
        slice_padded(&self.point, page_bits, upper_bits)
    }

    /// Evaluates the weight's multilinear extension at `point`, whose first `page_bits`
    /// coordinates have the eq table `page_table`.
    pub fn evaluate(
        &self,
        page_bits: usize,
        point: &[Scalar],
        page_table: &[Scalar],
    ) -> Result<Scalar, InvariantError> {
        let (inner, upper) = require_item(point.split_at_checked(page_bits))?;
        let own = slice_padded(&self.point, 0, page_bits);
        let page_factor = match &self.page {
            PageWeight::Eq { start } => {
                evaluate_eq(&own, inner) - sum_eq_products_below(&own, inner, *start)
            }
            PageWeight::Shifted => sum_shifted_eq_products(&own, inner),
            PageWeight::Explicit(values) => compute_dot_product(page_table, values),
            PageWeight::Runs(runs) => {
                (runs.iter().map(|run| run.evaluate(inner, page_table))).sum::<Result<_, _>>()?
            }
        };
        Ok(page_factor * evaluate_eq(&self.get_upper_point(page_bits, upper.len()), upper))
    }
}

impl Relation {
    /// Adds `coefficient * claim`.
    pub fn add_claim(
        &mut self,
        layout: &Layout,
        coefficient: Scalar,
        claim: &Claim,
    ) -> Result<(), InvariantError> {
        let unit_range = layout.get_unit_range(claim.vector)?;
        let units = layout.units.try_get(unit_range.clone())?;
        let Some(last) = units.last() else {
            return Ok(());
        };
        let point = &claim.point;
        let mut offset = 0;
        let terms: Vec<(Scalar, usize)> = (units.iter().zip(unit_range.clone()))
            .map(|(unit, index)| {
                let row_bits = layout.geometry.row_bits(unit.level) as usize;
                let outer = point.get(row_bits..).unwrap_or_default();
                let factor = evaluate_eq_at_index(outer, offset >> row_bits);
                offset += 1 << row_bits;
                (coefficient * factor, index)
            })
            .collect();
        let with_point = |page| Weight {
            page,
            point: point.iter().copied().take(layout.opening_bits).collect(),
        };
        match claim.kind {
            ClaimKind::Evaluation => self.add_terms(with_point(PageWeight::Eq { start: 0 }), terms),
            ClaimKind::Next => {
                // The last row of each page reads the first row of the page after it.
                let last_row = layout.geometry.row_capacity(Level::Page) - 1;
                let inner = slice_padded(point, 0, layout.page_bits());
                let factor = evaluate_eq_at_index(&inner, last_row);
                let carries = (terms.iter().take(terms.len() - 1))
                    .map(|(coefficient, index)| (coefficient * factor, index + 1));
                self.add_terms(Weight::from_values(vec![Scalar::ONE]), carries.collect());
                self.add_terms(with_point(PageWeight::Shifted), terms);
            }
            ClaimKind::Padding => {
                let start = last.row_count;
                let terms = vec![(coefficient, unit_range.end - 1)];
                self.add_terms(with_point(PageWeight::Eq { start }), terms);
            }
        }
        Ok(())
    }

    fn add_terms(&mut self, weight: Weight, units: Vec<(Scalar, usize)>) {
        match self.groups.iter_mut().find(|group| group.weight == weight) {
            Some(group) => group.units.extend(units),
            None if units.is_empty() => {}
            None => self.groups.push(Group { weight, units }),
        }
    }

    /// Returns the value of each group's weight at `point`.
    pub fn evaluate_weights(
        &self,
        point: &[Scalar],
        page_table: &[Scalar],
    ) -> Result<Vec<Scalar>, InvariantError> {
        let page_bits = require_item(page_table.len().checked_ilog2())? as usize;
        (self.groups.iter())
            .map(|group| group.weight.evaluate(page_bits, point, page_table))
            .collect()
    }

    /// Returns the coefficient of each of `unit_count` units in the final opening, followed by
    /// that of the second pad.
    pub fn list_opening_coefficients(
        &self,
        weights: &[Scalar],
        unit_count: usize,
    ) -> Result<Vec<Scalar>, InvariantError> {
        let mut coefficients = vec![Scalar::ZERO; unit_count];
        for (group, weight) in self.groups.iter().zip(weights) {
            for (coefficient, index) in &group.units {
                *coefficients.try_get_mut(*index)? += coefficient * weight;
            }
        }
        coefficients.push(Scalar::ONE);
        Ok(coefficients)
    }
}
