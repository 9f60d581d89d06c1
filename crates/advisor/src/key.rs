//! The ways in which a view can group by one column or expression.

use std::collections::BTreeMap;

use tallyhouse_plan::{Expr, TableBounds};
use tallyhouse_schema::{ColumnIndex, Role, TableSchema};

use crate::{
    Bound, Feature, RowSample,
    distribution::Distribution,
    sample::{NULL, count_below},
};

/// The numbers of the most frequent codes or thresholds that get buckets.
const CONSTANT_COUNTS: [usize; 9] = [1, 2, 3, 5, 7, 11, 15, 31, 63];
/// Fewer of the first codes would show which of them a buyer filters on.
const MIN_FIXED_CODE_COUNT: usize = 7;
/// The numbers of edges at the quantiles of a log's thresholds.
const QUANTILE_COUNTS: [usize; 5] = [7, 15, 31, 63, 127];
/// The edges of the fixed grids in each power of ten, in tenths.
const GRIDS: [&[i128]; 3] = [
    &[10, 20, 50],
    &[10, 15, 20, 30, 50, 70],
    &[10, 12, 15, 20, 25, 30, 40, 50, 60, 70, 80, 90],
];
/// Limits the size of a definition.
const MAX_GRID_EXPONENT: u32 = 12;
/// A value with the probability `p` has about `p^g` of a view's cells, if twice the rows have `2^g` times as many
/// cells. These are the values of `g` that the model tells apart.
pub(crate) const GROWTH_EXPONENTS: [f64; 5] = [0.0, 0.25, 0.5, 0.75, 1.0];

pub(crate) struct Key {
    pub input: Expr,
    pub is_time: bool,
    is_dimension: bool,
    is_nullable: bool,
    /// Those of the sample, in ascending order.
    values: Vec<i64>,
    pub variants: Vec<Variant>,
}

/// One partition of the values of a key.
pub(crate) struct Variant {
    pub features: Vec<Feature>,
    /// That of the lowest digit, if the view has the column's own vectors.
    weight: Option<i128>,
    /// In ascending order, as are `codes`.
    thresholds: Vec<i128>,
    codes: Vec<u32>,
    /// Whether pages are pruned by it.
    pub is_sort_key: bool,
    pub distribution: Distribution,
    /// [`Distribution::sum_powers`] for each of [`GROWTH_EXPONENTS`]. The first is the number of values.
    pub power_sums: [f64; GROWTH_EXPONENTS.len()],
}

/// The rows that pass a query's bounds, and whose buckets do not as a whole. An index supplies them.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Boundaries {
    pub count: f32,
    pub row_share: f32,
}

/// Returns 0 and the numbers of either sign that have `tenths` in each power of ten, within the bounds of `input`.
fn list_grid(schema: &TableSchema, input: &Expr, tenths: &[i128]) -> Vec<i128> {
    let bounds = TableBounds::new(schema, |_| 0, None).bound_expression(input);
    let magnitudes = (0..=MAX_GRID_EXPONENT)
        .flat_map(|exponent| tenths.iter().map(move |x| 10i128.pow(exponent) * x / 10));
    let grid = magnitudes.flat_map(|x| [-x, x]).chain([0]);
    Vec::from_iter(grid.filter(|x| {
        bounds
            .as_ref()
            .is_ok_and(|own| own.min < *x && own.max >= *x)
    }))
}

/// Returns the constants of `demands` at `count` evenly spaced quantiles of their demand.
fn list_quantiles(demands: &BTreeMap<i128, f64>, count: usize) -> Vec<i128> {
    let (step, mut sum) = (demands.values().sum::<f64>() / count as f64, 0.0);
    let crossing = demands.iter().filter(|(_, demand)| {
        let previous = sum;
        sum += **demand;
        libm::round(previous / step) < libm::round(sum / step)
    });
    crossing.map(|(constant, _)| *constant).collect()
}

impl Key {
    /// `input` is that of a valid feature.
    pub fn new(input: Expr, schema: &TableSchema, sample: &RowSample) -> Self {
        let column = match input {
            Expr::Value(index) => schema.get_column(index),
            _ => None,
        };
        Self {
            is_time: column.is_some_and(|x| x.data_type.ticks_per_day().is_some()),
            is_dimension: column.is_some_and(|x| x.role == Role::Dimension),
            is_nullable: column.is_some_and(|x| x.is_nullable && !x.has_dictionary()),
            values: sample.sort_values(&input),
            input,
            variants: Vec::new(),
        }
    }

    pub fn get_column(&self) -> Option<ColumnIndex> {
        match self.input {
            Expr::Value(column) => Some(column),
            _ => None,
        }
    }

    /// Returns the index of the variant with `features`, which all have this key.
    pub fn add_variant(&mut self, mut features: Vec<Feature>) -> usize {
        let (mut weights, mut thresholds, mut codes) = (Vec::new(), Vec::new(), Vec::new());
        for feature in &features {
            match feature {
                Feature::Column(_, weight) => weights.push(*weight),
                Feature::Threshold(_, threshold) => thresholds.push(*threshold),
                Feature::Code(_, code) => codes.push(*code),
                Feature::Validity(_)
                | Feature::Bound(_)
                | Feature::Sum(_)
                | Feature::Extreme(..) => {}
            }
        }
        thresholds.sort_unstable();
        thresholds.dedup();
        codes.sort_unstable();
        let weight = weights.into_iter().min();
        let is_equal =
            |x: &Variant| (x.weight, &x.thresholds, &x.codes) == (weight, &thresholds, &codes);
        if let Some(index) = self.variants.iter().position(is_equal) {
            return index;
        }
        // NULL has the value 0, so only the validity tells them apart.
        let validity = self
            .get_column()
            .filter(|_| self.is_nullable && weight.is_none());
        features.extend(
            validity
                .map(Feature::Validity)
                .filter(|x| !features.contains(x)),
        );
        let find_group = |value: &i64| {
            let (number, code) = (i128::from(*value), u32::try_from(*value).ok());
            (
                *value == NULL && codes.is_empty(),
                weight.map(|weight| number.div_euclid(weight)),
                thresholds.partition_point(|threshold| *threshold <= number),
                code.filter(|code| codes.binary_search(code).is_ok()),
            )
        };
        let distribution = Distribution::from_sample(self.values.iter().map(find_group).collect());
        self.variants.push(Variant {
            is_sort_key: weight.is_some() && (self.is_time || self.is_dimension),
            power_sums: GROWTH_EXPONENTS.map(|exponent| distribution.sum_powers(exponent)),
            features,
            weight,
            thresholds,
            codes,
            distribution,
        });
        self.variants.len() - 1
    }

    /// Adds the variants that serve `shape`. Their constants are those of `demands`, which has the demand for
    /// each constant of an owner's log. Without it they depend on the schema alone, not on a query or a row.
    pub fn add_variants(
        &mut self,
        schema: &TableSchema,
        shape: &Feature,
        demands: Option<&BTreeMap<i128, f64>>,
    ) {
        let mut frequent = Vec::from_iter(demands.into_iter().flatten());
        frequent.sort_by(|left, right| right.1.total_cmp(left.1));
        let list_frequent = |count| Vec::from_iter(frequent.iter().take(count).map(|x| *x.0));
        match shape {
            Feature::Code(column, _) => {
                self.add_variant(vec![Feature::Column(*column, 1)]);
                let value_count = self.values.chunk_by(i64::eq).count();
                let min_count = demands.map_or(MIN_FIXED_CODE_COUNT, |_| 1);
                for count in CONSTANT_COUNTS
                    .into_iter()
                    .filter(|x| (min_count..=value_count / 2).contains(x))
                {
                    // Codes are assigned by first occurrence, so the lowest ones tend to be frequent.
                    let codes =
                        demands.map_or((1..=count as i128).collect(), |_| list_frequent(count));
                    let features = codes.into_iter().map(|x| Feature::Code(*column, x as u32));
                    self.add_variant(features.collect());
                }
            }
            Feature::Threshold(input, _) => {
                let lists = match demands {
                    Some(demands) => [
                        Vec::from(CONSTANT_COUNTS.map(list_frequent)),
                        Vec::from(QUANTILE_COUNTS.map(|count| list_quantiles(demands, count))),
                    ]
                    .concat(),
                    None => GRIDS.map(|tenths| list_grid(schema, input, tenths)).into(),
                };
                for thresholds in lists.into_iter().filter(|list| !list.is_empty()) {
                    let features = thresholds
                        .into_iter()
                        .map(|x| Feature::Threshold(input.clone(), x));
                    self.add_variant(features.collect());
                }
            }
            _ => _ = self.add_variant(vec![shape.clone()]),
        }
    }

    /// Returns `None` if `variant` does not serve a query that has `features` of this key.
    pub fn find_boundaries(&self, variant: &Variant, features: &[Feature]) -> Option<Boundaries> {
        let has_multiple = |value: i128| variant.weight.is_some_and(|weight| value % weight == 0);
        let has_edge = |x: i128| has_multiple(x) || variant.thresholds.binary_search(&x).is_ok();
        let mut boundaries = Boundaries::default();
        for feature in features {
            let is_served = match feature {
                Feature::Column(_, weight) => has_multiple(*weight),
                Feature::Validity(_) => true,
                Feature::Threshold(_, threshold) => has_edge(*threshold),
                Feature::Code(_, code) => has_multiple(1) || variant.codes.contains(code),
                Feature::Bound(bound) if has_edge(bound.threshold) => true,
                Feature::Bound(bound) => {
                    boundaries.count += 1.0;
                    boundaries.row_share += self.estimate_boundary(&variant.thresholds, bound);
                    !variant.thresholds.is_empty()
                }
                Feature::Sum(_) | Feature::Extreme(..) => false,
            };
            is_served.then_some(())?;
        }
        Some(boundaries)
    }

    /// Returns the share of the rows between `bound` and the next of the `edges` on its passing side.
    fn estimate_boundary(&self, edges: &[i128], bound: &Bound) -> f32 {
        let (below, above) = edges.split_at(edges.partition_point(|x| *x < bound.threshold));
        let edge = match bound.is_lower {
            true => above.first().unwrap_or(&i128::MAX),
            false => below.last().unwrap_or(&i128::MIN),
        };
        let [first, second] = [*edge, bound.threshold].map(|x| count_below(&self.values, x.into()));
        first.abs_diff(second) as f32 / self.values.len() as f32
    }
}
