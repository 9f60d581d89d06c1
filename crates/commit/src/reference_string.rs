//! The secrets of a reference string and the points derived from them.

use std::ops::Range;

use rand::CryptoRng;
use rayon::prelude::*;
use tallyhouse_curve::{G1Affine, G1Projective, G2Affine, G2Projective, Group, normalize_points};
use tallyhouse_field::{Field, Scalar};
use tallyhouse_opening::{LEVELS, count_secrets, get_secret_range};
use tallyhouse_primitives::{Geometry, Level};
use zeroize::Zeroizing;

use crate::msm::CombTable;

/// Returns the indexes of the basis of `level` in the concatenation of the three bases.
pub(crate) fn get_basis_range(geometry: Geometry, level: Level) -> Range<usize> {
    let lower_levels = LEVELS[..level as usize].iter();
    let start = lower_levels
        .map(|lower| geometry.row_capacity(*lower))
        .sum();
    start..start + geometry.row_capacity(level)
}

/// `xi`, `tau`, `alpha` and `beta`, or one contributor's factors of them. Erased on drop.
pub(crate) struct Secrets {
    pub geometry: Geometry,
    pub values: Zeroizing<Vec<Scalar>>,
}

impl Secrets {
    pub fn generate(geometry: Geometry, rng: &mut impl CryptoRng) -> Self {
        let values = (0..count_secrets(geometry)).map(|_| Scalar::random(&mut *rng));
        let values = Zeroizing::new(values.collect());
        Self { geometry, values }
    }

    pub fn get_level(&self, level: Level) -> &[Scalar] {
        &self.values[get_secret_range(self.geometry, level)]
    }

    /// Returns the discrete logarithms of the three bases. `get_factors` maps `tau_j` to the
    /// factors of the rows whose bit `j` is 0 and 1.
    pub fn expand_bases(&self, get_factors: fn(Scalar) -> [Scalar; 2]) -> Zeroizing<Vec<Scalar>> {
        // The capacity is final, so that no reallocation leaves a copy behind.
        let point_count = get_basis_range(self.geometry, Level::Segment).end;
        let mut values = Zeroizing::new(Vec::with_capacity(point_count));
        values.push(Scalar::ONE);
        for tau in self.get_level(Level::Page) {
            let [low, high] = get_factors(*tau);
            for index in 0..values.len() {
                let product = values[index] * high;
                values.push(product);
                values[index] *= low;
            }
        }
        for (lower, level) in [(Level::Page, Level::Block), (Level::Block, Level::Segment)] {
            for secret in self.get_level(level) {
                for index in get_basis_range(self.geometry, lower) {
                    let product = values[index] * secret;
                    values.push(product);
                }
            }
        }
        values
    }

    pub fn derive_reference_string(&self) -> ReferenceString {
        let table = CombTable::build_points(G1Projective::generator());
        let multiply = |scalars: &[Scalar]| {
            normalize_points(&CombTable::new(&table).compute_multiples(scalars))
        };
        let logarithms = self.expand_bases(|tau| [Scalar::ONE - tau, tau]);
        let multiply_g2 = |secret| G2Affine::from(G2Projective::generator() * secret);
        ReferenceString {
            geometry: self.geometry,
            g1_secrets: multiply(&self.values),
            g2_secrets: self.values.iter().map(multiply_g2).collect(),
            bases: logarithms.par_chunks(256).flat_map_iter(multiply).collect(),
        }
    }
}

/// The public points from which both keys derive.
pub(crate) struct ReferenceString {
    pub geometry: Geometry,
    /// Each secret times the generator of G1.
    pub g1_secrets: Vec<G1Affine>,
    /// Each secret times the generator of G2.
    pub g2_secrets: Vec<G2Affine>,
    /// The page, block and segment bases.
    pub bases: Vec<G1Affine>,
}
