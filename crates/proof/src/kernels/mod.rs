//! The prover's loops over rows, as state machines that know nothing of the transcript.
//!
//! # Variable order
//!
//! Coordinate `i` of a point in *index order* belongs to bit `i` of a row index. The lowest
//! [`LANE_BITS`] bits select a SIMD lane and are bound last, so the *binding order* of `n`
//! variables is `3, 4, .., n - 1, 0, 1, 2`: a point in index order, rotated left by `LANE_BITS`.
//!
//! # Round messages
//!
//! Each sumcheck proves `claim = sum_j eq(z, j) * f(j)`. With the earlier variables bound, let `h(X)`
//! be the sum over the later variables of `f`, weighted by their `eq` factors only. A round returns
//! the coefficients `[c1, .., cd]` of `h`. The verifier derives `c0 = claim - z_i * (c1 + .. + cd)`,
//! and the next claim is `h(challenge)`.

mod reference;

use tallyhouse_field::{Backend, Challenge, Field, Scalar, packed::LANE_COUNT};

use crate::columns::{ColumnData, Values};
use crate::program::{Expr, Table};

/// log2 of the rows that are processed together.
pub const LANE_BITS: usize = LANE_COUNT.ilog2() as usize;

/// `constant + sum(coefficient * expression)` on every row of a table.
#[derive(Debug, Clone)]
pub struct Polynomial<'a> {
    pub table: &'a Table,
    /// The values of [`Table::columns`]. Columns that `terms` do not read may be empty.
    pub columns: &'a [ColumnData<'a>],
    pub constant: Scalar,
    pub terms: Vec<(Scalar, Expr)>,
}

/// The numerators or the denominators of a [`Segment`].
#[derive(Debug, Clone)]
pub enum Leaves<'a> {
    Polynomial(Polynomial<'a>),
    /// `eq(point, row)` below `row_count`, and zero from there on. `point` is in index order and has
    /// one coordinate per row bit.
    Eq {
        point: &'a [Scalar],
        row_count: usize,
    },
    /// `constant + factor * column[row]`.
    Column {
        constant: Scalar,
        factor: Scalar,
        column: &'a ColumnData<'a>,
    },
}

/// `2^row_bits` consecutive leaves of a [`FractionTree`].
#[derive(Debug, Clone)]
pub struct Segment<'a> {
    /// At least [`LANE_BITS`].
    pub row_bits: u32,
    pub numerator: Leaves<'a>,
    pub denominator: Leaves<'a>,
}

/// The GKR prover for a sum of fractions.
///
/// The leaves are the concatenated segments, padded with `0 / 1` to a power of two. In binding
/// order, node `j` is the unreduced sum of nodes `2j` and `2j + 1` of the next layer. Layer `k`, from
/// 0 to `variable_count() - 1`, has `k` rounds and proves `p(z) + lambda * q(z)` with the summand
/// `p0 * q1 + p1 * q0 + lambda * q0 * q1`. Its next point is `mu` followed by its challenges.
pub struct FractionTree<'a>(reference::FractionTree, std::marker::PhantomData<&'a ()>);

impl<'a> FractionTree<'a> {
    /// Builds the tree. `segments` must be in descending order of `row_bits`.
    pub fn new(_backend: Backend, segments: &[Segment<'a>]) -> Self {
        Self(reference::FractionTree::new(segments), Default::default())
    }

    /// Returns log2 of the padded leaf count, which is at least [`LANE_BITS`].
    pub fn variable_count(&self) -> usize {
        self.0.variable_count()
    }

    /// Returns the numerator and the denominator of the whole sum.
    pub fn get_root(&self) -> [Scalar; 2] {
        self.0.get_root()
    }

    /// Starts the next layer. Layer 0 has no rounds, so its `lambda` has no effect.
    pub fn begin_layer(&mut self, lambda: Challenge) {
        self.0.begin_layer(lambda);
    }

    /// Returns `[c1, c2]` of the current round. Call it once before each [`Self::bind`].
    pub fn compute_round(&mut self) -> [Scalar; 2] {
        self.0.compute_round()
    }

    pub fn bind(&mut self, challenge: Challenge) {
        self.0.bind(challenge);
    }

    /// Returns `[p0, p1, q0, q1]` after the layer's last round.
    pub fn get_children(&self) -> [Scalar; 4] {
        self.0.get_children()
    }

    /// Ends the layer with the coordinate that selects between the children.
    pub fn end_layer(&mut self, mu: Scalar) {
        self.0.end_layer(mu);
    }
}

/// The prover for `sum_row eq(point, row) * polynomial(row)`, in `row_bits` rounds.
pub struct RowSumcheck<'a>(reference::RowSumcheck<'a>);

impl<'a> RowSumcheck<'a> {
    /// `point` is in index order and has one coordinate per row bit of the table.
    pub fn new(_backend: Backend, polynomial: &Polynomial<'a>, point: &[Scalar]) -> Self {
        Self(reference::RowSumcheck::new(polynomial, point))
    }

    /// Returns `[c1, .., cd]` of the current round, where `d` is the highest [`Table::get_degree`]
    /// of the terms. Call it once before each [`Self::bind`].
    pub fn compute_round(&mut self) -> Vec<Scalar> {
        self.0.compute_round()
    }

    pub fn bind(&mut self, challenge: Challenge) {
        self.0.bind(challenge);
    }
}

/// Returns, for each `k` below `length`, the sum of `eq(point, row)` over the rows below `row_count`
/// where `indexes` is `k`. Rows whose index is not below `length` are left out.
pub fn compute_pushforward(
    _backend: Backend,
    indexes: &ColumnData,
    point: &[Scalar],
    row_count: usize,
    length: usize,
) -> Vec<Scalar> {
    reference::compute_pushforward(indexes, point, row_count, length)
}

/// Returns the first `length` values of `sum(weight * values)`, each padded with zeros.
///
/// Pass all pages of a fold in one call: the cost per value falls with the number of `terms`.
pub fn combine_vectors(
    _backend: Backend,
    terms: &[(Scalar, Values)],
    length: usize,
) -> Vec<Scalar> {
    let combine = |index| {
        terms
            .iter()
            .map(move |(weight, values)| values.get_padded(index) * weight)
    };
    (0..length).map(|index| combine(index).sum()).collect()
}

/// Evaluates the multilinear extension of each of `columns` at `point`, which is in index order.
/// Rows from `2^point.len()` on are ignored.
pub fn evaluate_columns(
    _backend: Backend,
    columns: &[&ColumnData],
    point: &[Scalar],
) -> Vec<Scalar> {
    let weights = build_eq_table(_backend, point);
    let evaluate = |column: &&ColumnData| {
        let rows = weights.iter().take(column.get_end()).enumerate();
        rows.fold(Scalar::ZERO, |sum, (row, weight)| {
            sum + column.get_value(row) * weight
        })
    };
    columns.iter().map(evaluate).collect()
}

/// Returns `eq(point, index)` for every index below `2^point.len()`.
pub fn build_eq_table(_backend: Backend, point: &[Scalar]) -> Vec<Scalar> {
    tallyhouse_field::build_eq_table(point)
}
