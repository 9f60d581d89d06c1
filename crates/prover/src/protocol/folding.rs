//! The closing sumcheck, which folds the relation's units into one page.

use tallyhouse_field::{Backend, Field, Scalar, compute_dot_product, evaluate_eq};
use tallyhouse_proof::{
    layout::Layout,
    relation::{Group, PageWeight, Relation, Weight},
};

use crate::{
    Values,
    columns::ColumnData,
    kernels::{SendRound, build_eq_table, combine_vectors, evaluate_columns, prove_dot_products},
};

/// A unit of any level.
pub(super) struct UnitValues<'a> {
    pub values: Values<'a>,
    /// log2 of the unit's capacity in pages.
    pub upper_bits: usize,
}

pub(super) struct Folder<'a> {
    pub backend: Backend,
    pub layout: &'a Layout<'a>,
    pub units: &'a [UnitValues<'a>],
}

impl<'a> Folder<'a> {
    /// Returns a relation with the same polynomial and shorter weights. The padding of each short
    /// witness has a page of weights, which is one shared eq table minus a prefix of that table.
    pub fn share_padding_weights(&self, mut relation: Relation) -> Relation {
        let page_bits = self.layout.page_bits();
        let mut shared: Option<(Group, Vec<Scalar>)> = None;
        for Group { weight, units } in &mut relation.groups {
            let PageWeight::Eq { start: start @ 1.. } = weight.page else {
                continue;
            };
            if start > 1 << (page_bits - 2) || weight.point.len() > page_bits {
                continue;
            }
            let (total, table) = shared.get_or_insert_with(|| {
                let (page, point) = (PageWeight::Eq { start: 0 }, weight.point.clone());
                let (weight, units) = (Weight { page, point }, Vec::new());
                let table = build_page_table(&weight, self.backend, page_bits);
                (Group { weight, units }, table)
            });
            if total.weight.point == weight.point {
                total.units.extend(&*units);
                *weight = Weight::from_values(table[..start].iter().map(|x| -x).collect());
            }
        }
        relation.groups.extend(shared.map(|(total, _)| total));
        relation
    }

    /// Runs the sumcheck, upper variables first. Returns its point in index order, and for each
    /// group the page that its units fold to.
    pub fn fold_groups(
        &self,
        relation: &Relation,
        send_round: SendRound,
    ) -> (Vec<Scalar>, Vec<Vec<Scalar>>) {
        let page_bits = self.layout.page_bits();
        let upper_bits = self.layout.opening_bits - page_bits;
        let groups = &relation.groups;
        let mut weights: Vec<Vec<Scalar>> = (groups.iter())
            .map(|group| build_page_table(&group.weight, self.backend, page_bits))
            .collect();
        let mut pages: Vec<Vec<Scalar>> = (groups.iter())
            .map(|group| {
                let units = self.iterate_units(group).filter(|(_, x)| x.upper_bits == 0);
                self.combine_pages(units.map(|(x, unit)| (x, unit.values)).collect())
            })
            .collect();
        let mut upper_point = Vec::new();
        if upper_bits > 0 {
            let get_point = |group: &Group| group.weight.get_upper_point(page_bits, upper_bits);
            let pairs =
                (groups.iter().zip(&weights).zip(&pages)).map(|((group, weights), page)| {
                    let sums =
                        self.sum_pages(group, compute_dot_product(weights, page), upper_bits);
                    [build_eq_table(self.backend, &get_point(group)), sums]
                });
            let pairs: Vec<[Vec<Scalar>; 2]> = pairs.collect();
            let pairs: Vec<_> = pairs.iter().map(|[x, y]| [&x[..], y]).collect();
            upper_point = prove_dot_products(self.backend, &pairs, upper_bits, send_round);
            let tables: Vec<_> = (0..=upper_bits)
                .map(|bits| build_eq_table(self.backend, &upper_point[..bits]))
                .collect();
            for ((group, weights), page) in groups.iter().zip(&mut weights).zip(&mut pages) {
                self.add_upper_units(group, &tables, page);
                let factor = evaluate_eq(&get_point(group), &upper_point);
                *weights = self.combine_pages(vec![(factor, Values::Field(weights))]);
            }
        }
        let pairs: Vec<_> = weights
            .iter()
            .zip(&pages)
            .map(|(x, y)| [&x[..], y])
            .collect();
        let mut point = prove_dot_products(self.backend, &pairs, page_bits, send_round);
        point.extend(upper_point);
        (point, pages)
    }

    pub fn combine_pages(&self, terms: Vec<(Scalar, Values)>) -> Vec<Scalar> {
        let length = terms.iter().map(|(_, values)| values.len()).max();
        combine_vectors(self.backend, &terms, length.unwrap_or(0))
    }

    fn iterate_units(&self, group: &Group) -> impl Iterator<Item = (Scalar, &UnitValues<'a>)> {
        (group.units.iter()).map(|(coefficient, index)| (*coefficient, &self.units[*index]))
    }

    /// Returns each page of the blocks and segments of `group`, with its unit's coefficient, its
    /// unit's `upper_bits` and its index in the unit.
    fn list_upper_pages(&self, group: &Group) -> Vec<(Scalar, usize, usize, Values<'a>)> {
        let capacity = 1 << self.layout.page_bits();
        (self.iterate_units(group))
            .filter(|(_, unit)| unit.upper_bits > 0)
            .flat_map(|(coefficient, unit)| {
                (0..unit.values.len().div_ceil(capacity)).map(move |page| {
                    let values = unit.values.slice(page * capacity..(page + 1) * capacity);
                    (coefficient, unit.upper_bits, page, values)
                })
            })
            .collect()
    }

    /// Returns the sum over the in-page variables, for each value of the upper ones. A unit does
    /// not depend on the variables above its level. `base` is the sum for the page-level units.
    fn sum_pages(&self, group: &Group, base: Scalar, upper_bits: usize) -> Vec<Scalar> {
        let mut sums = vec![base; 1 << upper_bits];
        let pages = self.list_upper_pages(group);
        if pages.is_empty() {
            return sums;
        }
        // Only evaluation claims reach blocks and segments, so the page weight is an eq table.
        let point = &group.weight.point;
        let inner = &point[..point.len().min(self.layout.page_bits())];
        let columns: Vec<ColumnData> = pages.iter().map(|(.., values)| (*values).into()).collect();
        let values = evaluate_columns(self.backend, &columns.iter().collect::<Vec<_>>(), inner);
        for ((coefficient, unit_bits, page, _), value) in pages.iter().zip(values) {
            let value = value * coefficient;
            (sums[*page..].iter_mut().step_by(1 << unit_bits)).for_each(|sum| *sum += value);
        }
        sums
    }

    /// Adds the blocks and segments of `group` to `page`. `tables[k]` is the eq table of the first
    /// `k` upper challenges.
    fn add_upper_units(&self, group: &Group, tables: &[Vec<Scalar>], page: &mut Vec<Scalar>) {
        let mut terms: Vec<(Scalar, Values)> = (self.list_upper_pages(group).into_iter())
            .map(|(coefficient, bits, page, values)| (coefficient * tables[bits][page], values))
            .collect();
        if !terms.is_empty() {
            terms.push((Scalar::ONE, Values::Field(page)));
            *page = self.combine_pages(terms);
        }
    }
}

/// Returns the weights of a page's rows. Missing weights are zero.
pub(crate) fn build_page_table(weight: &Weight, backend: Backend, page_bits: usize) -> Vec<Scalar> {
    let build_eq = || build_eq_table(backend, &weight.point[..page_bits.min(weight.point.len())]);
    match &weight.page {
        PageWeight::Eq { start } => {
            let mut table = build_eq();
            table
                .iter_mut()
                .take(*start)
                .for_each(|x| *x = Scalar::ZERO);
            table
        }
        PageWeight::Shifted => {
            let mut table = build_eq();
            table.insert(0, Scalar::ZERO);
            table.truncate(1 << page_bits);
            table
        }
        PageWeight::Explicit(values) => values.clone(),
        PageWeight::Runs(runs) => {
            let mut table = Vec::new();
            for (first_row, values) in runs.iter().map(|run| (run.first_row, run.list_values())) {
                table.resize(table.len().max(first_row + values.len()), Scalar::ZERO);
                (table[first_row..].iter_mut().zip(values)).for_each(|(sum, x)| *sum += x);
            }
            table
        }
    }
}
