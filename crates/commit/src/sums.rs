//! Sums of commitments and of openings. Both are linear, so provers that each hold some terms of a
//! combination can compute them separately.

use tallyhouse_curve::{G1Projective, Group, InvalidPoint, decompress_points, normalize_points};
use tallyhouse_opening::{Commitment, OpeningProof, OpeningStep};

/// Returns the sum of the points at each index of `summands`. A missing point is the identity.
pub fn add_commitments(summands: &[Vec<Commitment>]) -> Result<Vec<Commitment>, InvalidPoint> {
    let length = summands.iter().map(Vec::len).fold(0, usize::max);
    let mut sums = vec![G1Projective::identity(); length];
    let indexes = summands.iter().flat_map(|points| 0..points.len());
    for (index, point) in indexes.zip(decompress_points(&summands.concat())?) {
        sums[index] += point;
    }
    Ok(normalize_points(&sums)
        .into_iter()
        .map(Into::into)
        .collect())
}

/// Returns the opening of the sum of the combinations that `openings` open at one point.
pub fn add_openings(openings: &[OpeningProof]) -> Result<OpeningProof, InvalidPoint> {
    let add_steps = |level: usize| {
        let steps = openings.iter().filter_map(|x| x.steps.get(level));
        let points = Vec::from_iter(steps.map(|x| [&[x.correction], &x.parts[..]].concat()));
        let mut parts = add_commitments(&points)?;
        let correction = parts.remove(0);
        Ok(OpeningStep { parts, correction })
    };
    let level_count = openings.iter().map(|x| x.steps.len()).fold(0, usize::max);
    let steps = (0..level_count).map(add_steps).collect::<Result<_, _>>()?;
    Ok(OpeningProof { steps })
}
