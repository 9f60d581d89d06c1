//! The extension fields of the pairing, over eight lanes.

use blst::{blst_fp, blst_fp2};

use super::field::{LANE_COUNT, PackedField};

/// `real + imaginary * u`, where `u^2 = -1`.
#[derive(Clone, Copy)]
pub(super) struct PackedFp2 {
    real: PackedField,
    imaginary: PackedField,
}

impl PackedFp2 {
    #[target_feature(enable = "avx512ifma")]
    pub fn from_real(real: PackedField) -> Self {
        Self {
            real,
            imaginary: PackedField::zero(),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(lanes: [&blst_fp2; LANE_COUNT]) -> Self {
        let [real, imaginary] =
            [0, 1].map(|part| PackedField::from_blst(lanes.map(|lane| &lane.fp[part])));
        Self { real, imaginary }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn to_blst(self) -> [blst_fp2; LANE_COUNT] {
        let parts: [[blst_fp; LANE_COUNT]; 2] = [self.real.to_blst(), self.imaginary.to_blst()];
        std::array::from_fn(|lane| blst_fp2 {
            fp: [parts[0][lane], parts[1][lane]],
        })
    }

    /// Applies [`PackedField::combine`] to both parts.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn combine<const COUNT: usize>(offset: u64, terms: [(i64, &Self); COUNT]) -> Self {
        Self {
            real: PackedField::combine(offset, terms.map(|(factor, term)| (factor, &term.real))),
            imaginary: PackedField::combine(
                offset,
                terms.map(|(factor, term)| (factor, &term.imaginary)),
            ),
        }
    }

    /// The parts of both factors must be below `2^15 p`. Those of the product are below `6p`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply(&self, other: &Self) -> Self {
        let sum_parts =
            |value: &Self| PackedField::combine(0, [(1, &value.real), (1, &value.imaginary)]);
        let (reals, imaginaries) = (
            self.real.multiply(&other.real),
            self.imaginary.multiply(&other.imaginary),
        );
        let sums = sum_parts(self).multiply(&sum_parts(other));
        Self {
            real: PackedField::combine(2, [(1, &reals), (-1, &imaginaries)]),
            imaginary: PackedField::combine(4, [(1, &sums), (-1, &reals), (-1, &imaginaries)]),
        }
    }

    /// The parts of `self` must be below `2^10 p`. Those of the square are below `4p`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square(&self) -> Self {
        let sum = PackedField::combine(0, [(1, &self.real), (1, &self.imaginary)]);
        let difference = PackedField::combine(1024, [(1, &self.real), (-1, &self.imaginary)]);
        let imaginary = PackedField::combine(0, [(2, &self.real.multiply(&self.imaginary))]);
        Self {
            real: sum.multiply(&difference),
            imaginary,
        }
    }

    /// The parts of the result are below `2p`.
    #[target_feature(enable = "avx512ifma")]
    pub fn scale(&self, factor: &PackedField) -> Self {
        Self {
            real: self.real.multiply(factor),
            imaginary: self.imaginary.multiply(factor),
        }
    }

    /// Multiplies by `1 + u`. If the parts of `self` are below `bound * p`, the result's are below
    /// twice that.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_nonresidue(&self, bound: u64) -> Self {
        Self {
            real: PackedField::combine(bound, [(1, &self.real), (-1, &self.imaginary)]),
            imaginary: PackedField::combine(0, [(1, &self.real), (1, &self.imaginary)]),
        }
    }
}

/// The coefficients of `w^0` to `w^5`, where `w^6 = 1 + u`. Their parts are below `128p`.
#[derive(Clone, Copy)]
pub(super) struct PackedFp12(pub [PackedFp2; 6]);

/// The coefficients of `w^0`, `w^2` and `w^3` of a line's value.
pub(super) type PackedLine = [PackedFp2; 3];

impl PackedFp12 {
    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        let mut coefficients = [PackedFp2::from_real(PackedField::zero()); 6];
        coefficients[0] = PackedFp2::from_real(PackedField::power_of_two::<416>());
        Self(coefficients)
    }

    /// Returns the coefficient of `w^degree`. A negative `degree` rewrites the term of `degree + 6`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn get_wrapped(&self, degree: isize) -> PackedFp2 {
        match usize::try_from(degree) {
            Ok(index) => self.0[index],
            Err(_) => self.0[(degree + 6) as usize].multiply_by_nonresidue(128),
        }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_line(&self, line: &PackedLine) -> Self {
        Self([0, 1, 2, 3, 4, 5].map(|degree: isize| {
            let multiply = |index: usize, shift: isize| {
                self.get_wrapped(degree - shift).multiply(&line[index])
            };
            PackedFp2::combine(
                0,
                [
                    (1, &multiply(0, 0)),
                    (1, &multiply(1, 2)),
                    (1, &multiply(2, 3)),
                ],
            )
        }))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square(&self) -> Self {
        let mut result = [PackedFp2::from_real(PackedField::zero()); 6];
        for left in 0..6 {
            for right in left..6 {
                let (factor, mut product) = match left == right {
                    true => (1, self.0[left].square()),
                    false => (2, self.0[left].multiply(&self.0[right])),
                };
                if left + right >= 6 {
                    product = product.multiply_by_nonresidue(6);
                }
                let sum = &mut result[(left + right) % 6];
                *sum = PackedFp2::combine(0, [(1, sum), (factor, &product)]);
            }
        }
        Self(result)
    }
}
