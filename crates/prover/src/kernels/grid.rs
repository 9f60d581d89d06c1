//! The first rounds of a sumcheck, answered from the values of its sum on a small grid.
//!
//! While no variable is bound, all values are small integers. One pass can then sum the summand at
//! every grid point of the first few variables, for less than the cost of one round in the field.

use tallyhouse_field::{Field, Scalar, ScalarExt, compute_dot_product, invert_batch};

/// Converts the values of a polynomial at fixed points to its coefficients.
pub struct Interpolator {
    /// One row per coefficient, one column per point.
    matrix: Vec<Vec<Scalar>>,
}

impl Interpolator {
    /// Interpolates from the values at the `degree + 1` consecutive integers from `first_point`.
    pub fn from_points(first_point: i64, degree: usize) -> Self {
        let points = first_point..=first_point + degree as i64;
        let mut denominators = Vec::new();
        let mut numerators = Vec::new();
        for point in points.clone() {
            let mut numerator = vec![Scalar::ONE];
            let mut denominator = Scalar::ONE;
            for root in points.clone().filter(|root| *root != point) {
                denominator *= Scalar::from_i64(point - root);
                numerator.insert(0, Scalar::ZERO);
                let root = Scalar::from_i64(root);
                for index in 1..numerator.len() {
                    let term = numerator[index] * root;
                    numerator[index - 1] -= term;
                }
            }
            numerators.push(numerator);
            denominators.push(denominator);
        }
        invert_batch(&mut denominators);
        let build_row = |index: usize| {
            let columns = numerators.iter().zip(&denominators);
            columns
                .map(|(numerator, inverse)| numerator[index] * inverse)
                .collect()
        };
        let matrix = (0..=degree).map(build_row).collect();
        Self { matrix }
    }

    /// Interpolates a quadratic from its values at 0 and 1 and its leading coefficient.
    pub fn from_leading_coefficient() -> Self {
        let rows = [[1, 0, 0], [-1, 1, -1], [0, 0, 1]];
        let matrix = rows.map(|row| row.map(Scalar::from_i64).to_vec()).to_vec();
        Self { matrix }
    }

    pub fn interpolate(&self, values: &[Scalar]) -> Vec<Scalar> {
        self.matrix
            .iter()
            .map(|row| compute_dot_product(row, values))
            .collect()
    }
}

pub fn evaluate_polynomial(coefficients: &[Scalar], x: Scalar) -> Scalar {
    (coefficients.iter().rev()).fold(Scalar::ZERO, |sum, coefficient| sum * x + coefficient)
}

/// A polynomial in the unbound ones of a sumcheck's first variables.
pub struct Grid {
    /// The exponent of the next variable varies fastest.
    coefficients: Vec<Scalar>,
    /// The number of coefficients per variable.
    side: usize,
    /// The `eq` coordinate of each unbound variable.
    point: Vec<Scalar>,
}

impl Grid {
    /// `values` has one axis per coordinate of `point`, of which the first varies fastest.
    pub fn new(mut values: Vec<Scalar>, interpolator: &Interpolator, point: &[Scalar]) -> Self {
        let side = interpolator.matrix.len();
        // Each step interpolates the fastest axis and makes it the slowest.
        for _ in point {
            let lines: Vec<_> = values
                .chunks(side)
                .map(|line| interpolator.interpolate(line))
                .collect();
            values = (0..side)
                .flat_map(|index| lines.iter().map(move |line| line[index]))
                .collect();
        }
        Self {
            coefficients: values,
            side,
            point: point.to_vec(),
        }
    }

    pub fn variable_count(&self) -> usize {
        self.point.len()
    }

    /// Returns the coefficients of the current round's polynomial, from the constant one.
    pub fn compute_round(&self) -> Vec<Scalar> {
        let mut coefficients = self.coefficients.clone();
        for coordinate in self.point[1..].iter().rev() {
            // The sum of eq(z, x) * x^k over x in {0, 1} is 1 for k = 0, and z for other k.
            let length = coefficients.len() / self.side;
            for (index, value) in coefficients.split_off(length).iter().enumerate() {
                coefficients[index % length] += value * coordinate;
            }
        }
        coefficients
    }

    /// Binds the next variable, and returns the grid unless it was the last.
    pub fn bind(mut self, value: Scalar) -> Option<Self> {
        let lines = self.coefficients.chunks(self.side);
        self.coefficients = lines.map(|line| evaluate_polynomial(line, value)).collect();
        self.point.remove(0);
        (!self.point.is_empty()).then_some(self)
    }
}

/// Extends `values`, one per vertex of a hypercube, to a grid. `extend_line` maps the two values of
/// an edge to the values at the grid's points. The lowest variable varies fastest.
pub fn extend_to_grid<T>(
    values: Vec<T>,
    extend_line: &mut impl FnMut(&T, &T) -> Option<Vec<T>>,
) -> Option<Vec<T>> {
    if values.len() == 1 {
        return Some(values);
    }
    let (low, high) = values.split_at(values.len() / 2);
    let lines = low
        .iter()
        .zip(high)
        .map(|(low, high)| Some(extend_line(low, high)?.into_iter()));
    let mut lines: Vec<_> = lines.collect::<Option<_>>()?;
    let mut grid = Vec::new();
    while let Some(face) = lines.iter_mut().map(Iterator::next).collect() {
        grid.extend(extend_to_grid(face, extend_line)?);
    }
    Some(grid)
}
