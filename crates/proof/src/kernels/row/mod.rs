//! The sumcheck of a polynomial over the rows of one table.

mod part;
mod summation;

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyhouse_field::packed::Packed;
use tallyhouse_field::{Challenge, Field, Scalar, invert_batch};

use super::circuit::{InputKind, extract_products};
use super::graph::{Combination, Graph};
use super::integer::REGISTER_BITS;
use super::{LANE_BITS, Polynomial, RowRounds};
use part::Part;

/// Proves the terms of each degree on their own, so that each is evaluated at no more points than
/// it needs, and terms with wide values do not keep the others from integer arithmetic.
pub struct RowProver<'a, P: Packed> {
    parts: Vec<Part<'a, P>>,
    degree: usize,
    /// The inverse of each unbound variable's coordinate, from the last.
    inverses: Vec<Scalar>,
}

impl<'a, P: Packed> RowProver<'a, P> {
    pub fn new(polynomial: &Polynomial<'a>, point: &[Scalar]) -> Self {
        let table = polynomial.table;
        assert_eq!(
            point.len(),
            table.row_bits as usize,
            "point needs one coordinate per row bit"
        );
        let mut point = point.to_vec();
        point.rotate_left(LANE_BITS);
        let combination = Combination::from(polynomial);
        let roots = combination.terms.iter().map(|(_, node)| *node);
        let graph = Graph::new::<P>(
            table.nodes(),
            polynomial.columns,
            table.row_count(),
            roots.clone(),
        );
        let degree = roots
            .map(|node| graph.facts[node].degree)
            .max()
            .unwrap_or(0);

        let (affine, products) = extract_products(&graph, InputKind::Multilinear, &combination);
        let summands = (affine.terms.into_iter().map(|term| vec![term]))
            .chain(products.into_iter().map(|product| product.terms));
        let mut terms_by_class = BTreeMap::<_, Vec<_>>::new();
        for terms in summands {
            let facts = terms.iter().map(|(_, node)| graph.facts[*node]);
            let degree = facts.clone().map(|facts| facts.degree).max().unwrap_or(0);
            // At the points up to `degree`, a column's range is less than `2 * degree` times wider.
            let growth_bits = degree * (2 * degree - 1).next_power_of_two().ilog2() as usize;
            let is_small = facts.map(|facts| facts.bounds).all(|bounds| {
                bounds.is_some_and(|bounds| {
                    bounds.count_bits() as usize + growth_bits <= REGISTER_BITS as usize
                })
            });
            terms_by_class
                .entry((degree, is_small))
                .or_default()
                .extend(terms);
        }
        let graph = Arc::new(graph);
        let parts = terms_by_class.into_iter();
        let parts =
            parts.map(|((degree, _), terms)| Part::new(graph.clone(), terms, degree, &point));
        let parts = parts.collect();
        point.reverse();
        invert_batch(&mut point);
        Self {
            parts,
            degree,
            inverses: point,
        }
    }
}

impl<P: Packed> RowRounds for RowProver<'_, P> {
    fn compute_round(&mut self) -> Vec<Scalar> {
        let inverse = *self.inverses.last().expect("a round remains");
        let mut coefficients = vec![Scalar::ZERO; self.degree];
        for part in &mut self.parts {
            for (total, coefficient) in coefficients
                .iter_mut()
                .zip(&part.compute_round(inverse)[1..])
            {
                *total += coefficient;
            }
        }
        coefficients
    }

    fn bind(&mut self, challenge: Challenge) {
        self.inverses.pop();
        for part in &mut self.parts {
            part.bind(challenge);
        }
    }
}
