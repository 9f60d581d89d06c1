//! The definitions of the kernels, in scalar arithmetic.

use tallyhouse_field::{Challenge, Field, Scalar, build_eq_table};

use super::{LANE_BITS, Leaves, LookupRows, Polynomial, Segment};
use crate::columns::ColumnData;

/// Permutes `values` from index order to binding order.
fn reorder<T: Copy>(values: &[T]) -> Vec<T> {
    let lanes = (0..1 << LANE_BITS).map(|lane| values[lane..].iter().step_by(1 << LANE_BITS));
    lanes.flatten().copied().collect()
}

fn evaluate_polynomial(polynomial: &Polynomial, get_column: impl Fn(usize) -> Scalar) -> Scalar {
    let nodes = polynomial
        .table
        .evaluate_nodes(|column, _| get_column(column));
    let terms = polynomial.terms.iter();
    terms.fold(polynomial.constant, |sum, (coefficient, expression)| {
        sum + nodes[expression.index()] * coefficient
    })
}

fn list_leaves(leaves: &Leaves, row_bits: u32) -> Vec<Scalar> {
    let rows = 0..1 << row_bits;
    match leaves {
        Leaves::Polynomial(polynomial) => rows
            .map(|row| {
                evaluate_polynomial(polynomial, |index| polynomial.columns[index].get_value(row))
            })
            .collect(),
        Leaves::Column {
            constant,
            factor,
            column,
        } => rows
            .map(|row| column.get_value(row) * factor + constant)
            .collect(),
    }
}

/// Adds up the fractions of each four rows that differ in bits 3 and 4.
fn list_nodes(rows: &LookupRows) -> [Vec<Scalar>; 2] {
    let mut nodes = [Scalar::ZERO, Scalar::ONE].map(|x| vec![x; 1 << (rows.point.len() - 2)]);
    for (row, weight) in build_eq_table(rows.point).into_iter().enumerate() {
        let difference = rows.indexes.differences.get(row);
        let index = rows.indexes.offset + difference.unwrap_or(&0);
        let (p, q) = (
            difference.map_or(Scalar::ZERO, |_| weight),
            rows.shift + Scalar::from(index as u64),
        );
        let node = row / 32 * 8 + row % 8;
        nodes[0][node] = nodes[0][node] * q + p * nodes[1][node];
        nodes[1][node] *= q;
    }
    nodes
}

/// A sumcheck over explicit vectors in binding order.
#[derive(Default)]
struct Sumcheck {
    vectors: Vec<Vec<Scalar>>,
    /// The coordinates of the unbound variables.
    point: Vec<Scalar>,
}

impl Sumcheck {
    fn compute_round(&self, degree: usize, summand: impl Fn(&[Scalar]) -> Scalar) -> Vec<Scalar> {
        let weights = build_eq_table(&self.point[1..]);
        let nodes: Vec<_> = (0..=degree as u64).map(Scalar::from).collect();
        let mut coefficients = vec![Scalar::ZERO; degree + 1];
        for x in &nodes {
            let mut basis = vec![Scalar::ZERO; degree + 1];
            for (index, weight) in weights.iter().enumerate() {
                let values = self
                    .vectors
                    .iter()
                    .map(|vector| interpolate(&vector[2 * index..], x));
                basis[0] += summand(&values.collect::<Vec<_>>()) * weight;
            }
            for other in nodes.iter().filter(|other| *other != x) {
                let inverse = (x - other).invert().unwrap();
                let mut previous = Scalar::ZERO;
                for value in &mut basis {
                    (*value, previous) = ((previous - *value * other) * inverse, *value);
                }
            }
            for (coefficient, value) in coefficients.iter_mut().zip(basis) {
                *coefficient += value;
            }
        }
        coefficients.split_off(1)
    }

    fn bind(&mut self, challenge: Challenge) {
        self.point.remove(0);
        for vector in &mut self.vectors {
            *vector = (vector
                .chunks(2)
                .map(|pair| interpolate(pair, &challenge.value())))
            .collect();
        }
    }
}

fn interpolate(pair: &[Scalar], x: &Scalar) -> Scalar {
    pair[0] + (pair[1] - pair[0]) * x
}

pub struct FractionTree {
    /// From the leaves to the root.
    layers: Vec<Vec<[Scalar; 2]>>,
    point: Vec<Scalar>,
    lambda: Scalar,
    sumcheck: Sumcheck,
}

impl FractionTree {
    pub fn new(segments: &[Segment]) -> Self {
        let mut leaves = Vec::new();
        for segment in segments {
            let [numerators, denominators] = match segment {
                Segment::Fractions {
                    row_bits,
                    numerator,
                    denominator,
                } => [numerator, denominator].map(|leaves| list_leaves(leaves, *row_bits)),
                Segment::Lookups(rows) => list_nodes(rows),
            };
            leaves.extend(numerators.into_iter().zip(denominators).map(<[_; 2]>::from));
        }
        let length = leaves.len().next_power_of_two().max(1 << LANE_BITS);
        leaves.resize(length, [Scalar::ZERO, Scalar::ONE]);
        let layers = std::iter::successors(Some(reorder(&leaves)), |layer| {
            let (pairs, _) = layer.as_chunks();
            let sums = pairs
                .iter()
                .map(|[[p0, q0], [p1, q1]]| [p0 * q1 + p1 * q0, q0 * q1]);
            (layer.len() > 1).then(|| sums.collect())
        });
        Self {
            layers: layers.collect(),
            point: Vec::new(),
            lambda: Scalar::ZERO,
            sumcheck: Sumcheck::default(),
        }
    }

    pub fn variable_count(&self) -> usize {
        self.layers.len() - 1
    }

    pub fn get_root(&self) -> [Scalar; 2] {
        self.layers[self.variable_count()][0]
    }

    pub fn begin_layer(&mut self, lambda: Challenge) {
        let layer = &self.layers[self.variable_count() - 1 - self.point.len()];
        let select = |index: usize| {
            layer
                .chunks(2)
                .map(|pair| pair[index % 2][index / 2])
                .collect()
        };
        self.lambda = lambda.value();
        self.sumcheck = Sumcheck {
            vectors: (0..4).map(select).collect(),
            point: std::mem::take(&mut self.point),
        };
    }

    pub fn compute_round(&mut self) -> [Scalar; 2] {
        let summand = |v: &[Scalar]| v[0] * v[3] + v[1] * v[2] + self.lambda * v[2] * v[3];
        self.sumcheck.compute_round(2, summand).try_into().unwrap()
    }

    pub fn bind(&mut self, challenge: Challenge) {
        self.point.push(challenge.value());
        self.sumcheck.bind(challenge);
    }

    pub fn get_children(&self) -> [Scalar; 4] {
        std::array::from_fn(|index| self.sumcheck.vectors[index][0])
    }

    pub fn end_layer(&mut self, mu: Scalar) {
        self.point.insert(0, mu);
    }
}

pub struct RowSumcheck<'a> {
    polynomial: Polynomial<'a>,
    sumcheck: Sumcheck,
}

impl<'a> RowSumcheck<'a> {
    pub fn new(polynomial: &Polynomial<'a>, point: &[Scalar]) -> Self {
        let list_values = |column: &ColumnData| {
            let values = (0..polynomial.table.row_count()).map(|row| column.get_value(row));
            reorder(&values.collect::<Vec<_>>())
        };
        let mut point = point.to_vec();
        point.rotate_left(LANE_BITS);
        let vectors = polynomial.columns.iter().map(list_values).collect();
        Self {
            polynomial: polynomial.clone(),
            sumcheck: Sumcheck { vectors, point },
        }
    }

    pub fn compute_round(&mut self) -> Vec<Scalar> {
        let Polynomial { table, terms, .. } = &self.polynomial;
        let degrees = terms
            .iter()
            .map(|(_, expression)| table.get_degree(*expression));
        self.sumcheck
            .compute_round(degrees.max().unwrap_or(0) as usize, |values| {
                evaluate_polynomial(&self.polynomial, |index| values[index])
            })
    }

    pub fn bind(&mut self, challenge: Challenge) {
        self.sumcheck.bind(challenge);
    }
}

pub fn compute_pushforward(
    indexes: &super::Indexes,
    point: &[Scalar],
    length: usize,
) -> Vec<Scalar> {
    let mut sums = vec![Scalar::ZERO; length];
    for (difference, weight) in indexes.differences.iter().zip(build_eq_table(point)) {
        let index = usize::try_from(difference + indexes.offset);
        if let Some(sum) = index.ok().and_then(|index| sums.get_mut(index)) {
            *sum += weight;
        }
    }
    sums
}
