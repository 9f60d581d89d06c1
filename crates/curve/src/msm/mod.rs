//! Multi-scalar multiplication (MSM) in G1.

pub(crate) mod portable;
mod scalars;
mod table;

use blstrs::{G1Affine, G1Projective};
pub use scalars::Scalars;
pub use table::WindowTable;
use tallyhouse_field::Scalar;
use tallyhouse_primitives::IntSlice;
pub(crate) use {scalars::Term, table::TABLE_WINDOW_BITS};

/// The points of an MSM, with their precomputed multiples if they come from a [`WindowTable`].
#[derive(Debug, Clone, Copy)]
pub struct Bases<'a> {
    /// The first `count` items are the bases.
    pub(crate) points: &'a [G1Affine],
    count: usize,
    /// The distance in `points` from a multiple of a base to the multiple for the next window.
    pub(crate) table_stride: Option<usize>,
}

impl<'a> From<&'a [G1Affine]> for Bases<'a> {
    fn from(points: &'a [G1Affine]) -> Self {
        Self {
            points,
            count: points.len(),
            table_stride: None,
        }
    }
}

/// The sum of `scalars[i] * bases[i]`. The longer of the two is truncated.
#[derive(Debug, Clone, Copy)]
pub struct Msm<'a> {
    pub(crate) bases: Bases<'a>,
    pub(crate) scalars: Scalars<'a>,
}

impl<'a> Msm<'a> {
    pub fn new(bases: impl Into<Bases<'a>>, scalars: impl Into<Scalars<'a>>) -> Self {
        let bases = bases.into();
        let scalars = scalars.into().slice(0..bases.count);
        Self { bases, scalars }
    }
}

/// Evaluates `msms` on the calling thread. One call for many MSMs is faster than one call each.
///
/// For bases outside G1, only the G1 component of a result is specified, unless every scalar is 0
/// or 1.
pub fn compute_msms(msms: &[Msm<'_>]) -> Vec<G1Projective> {
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = crate::ifma::Ifma::detect() {
        return ifma.compute_msms(msms);
    }
    msms.iter().map(portable::compute_msm).collect()
}

/// Returns the sum of `vector[i] * bases[i]` for each of `vectors`, on the current Rayon pool. The
/// longer of the two is truncated. The vectors share point additions.
pub fn compute_joint_msms(bases: Bases<'_>, vectors: &[IntSlice<'_>]) -> Vec<G1Projective> {
    let vectors = Vec::from_iter(vectors.iter().map(|vector| vector.slice(0..bases.count)));
    let row_count = vectors.iter().map(|vector| vector.len()).max();
    let points = &bases.points[..row_count.unwrap_or(0)];
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = crate::ifma::Ifma::detect() {
        return ifma.compute_joint_msms(points, &vectors);
    }
    portable::compute_joint_msms(points, &vectors)
}

/// Returns the sum of `scalars[i] * points[i]`.
pub fn compute_msm(points: &[G1Affine], scalars: &[Scalar]) -> G1Projective {
    compute_msms(&[Msm::new(points, scalars)]).into_iter().sum()
}
