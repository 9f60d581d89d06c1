//! The multi-scalar multiplications (MSMs) that only a prover needs: those of fixed bases.

mod comb;
#[cfg(target_arch = "x86_64")]
mod joint;
#[cfg(target_arch = "x86_64")]
mod planes;
mod portable;
mod table;
#[cfg(test)]
mod tests;

pub use comb::CombTable;
pub use table::WindowTable;
use tallyhouse_curve::{Bases, G1Projective};
use tallyhouse_primitives::IntSlice;

/// Returns the sum of `vector[i] * bases[i]` for each of `vectors`, on the current Rayon pool. The
/// longer of the two is truncated. The vectors share point additions.
pub fn compute_joint_msms(bases: Bases<'_>, vectors: &[IntSlice<'_>]) -> Vec<G1Projective> {
    let bases = bases.as_slice();
    let vectors = Vec::from_iter(vectors.iter().map(|vector| vector.slice(0..bases.len())));
    let row_count = vectors.iter().map(|vector| vector.len()).max();
    let points = &bases[..row_count.unwrap_or(0)];
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = tallyhouse_curve::ifma::Ifma::detect() {
        return joint::compute_joint_msms(ifma, points, &vectors);
    }
    portable::compute_joint_msms(points, &vectors)
}
