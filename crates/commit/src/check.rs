//! The check of another node's commitments against the rows, at a fraction of their cost.
//!
//! All pages share their bases, so a random combination of any number of pages takes one page-sized
//! MSM. A block's commitment is the sum of its pages' times their secrets, and its term of a segment
//! is the block's times one more secret, so pairings check both without reading a row.

pub(crate) mod grid;

use rand::{Rng, RngExt};
use tallyhouse_curve::{
    CurveBackend, G1Affine, Msm, RootHint, Window, are_torsion_free, compute_msms,
    decompress_points, normalize_points, recover_points,
};
use tallyhouse_field::{Field, Scalar, ScalarExt};
use tallyhouse_opening::{count_secrets, get_secret_range};
use tallyhouse_primitives::{I256, IntSlice, Level};

use crate::{Commitment, ProverKey, UnblindedCommitment};

/// A random subset's sum reveals a point outside G1 with a probability of at least one half.
const SUBSET_COUNT: usize = 64;
const LIMB_BITS: u32 = 32;
const WIDE_LIMB_COUNT: usize = 8;

/// Collects claimed commitments. If [`Self::verify`] accepts, each is exactly the point that
/// [`ProverKey::commit_runs`] returns, with its blinder, except with a probability of about `2^-62`.
///
/// The weights are fresh secrets of the checking node, so a forger cannot search for a false claim
/// that passes: each attempt takes a request.
pub struct CommitmentCheck<'a> {
    key: &'a ProverKey,
    /// The weighted sum of all pages, as the sums of the values' 32-bit limbs.
    limb_sums: Vec<Vec<i128>>,
    /// A further term of that sum. It may be empty.
    values: Vec<Scalar>,
    /// The weighted points to pair with each secret, and last the claims.
    terms: Vec<WeightedPoints>,
}

/// A claimed commitment, with the blinder that it includes. A check cancels the blinders in the field,
/// which costs far less than unblinding each point.
#[derive(Clone, Copy)]
pub struct ClaimedPoint {
    point: G1Affine,
    blinder: Scalar,
}

#[derive(Clone, Default)]
struct WeightedPoints {
    points: Vec<G1Affine>,
    weights: Vec<Scalar>,
    /// The blinder of their weighted sum.
    blinder: Scalar,
}

impl From<UnblindedCommitment> for ClaimedPoint {
    fn from(UnblindedCommitment(point): UnblindedCommitment) -> Self {
        Self {
            point,
            blinder: Scalar::ZERO,
        }
    }
}

impl ClaimedPoint {
    /// Decodes pairs of a commitment and its blinder. Returns `None` unless each commitment is the
    /// canonical encoding of a point of the curve. The points may lie outside G1.
    ///
    /// Right `hints` for the leading groups of commitments save their square roots. They are not trusted.
    pub fn decode_commitments(
        commitments: &[(Commitment, Scalar)],
        hints: &[RootHint],
    ) -> Option<Vec<Self>> {
        let (encodings, blinders): (Vec<_>, Vec<_>) = commitments.iter().copied().unzip();
        let groups = encodings.as_chunks().0.iter().copied();
        let mut recovered = recover_points(&Vec::from_iter(groups.zip(hints.iter().copied())));
        let pairs = recovered.iter().zip(&encodings);
        recovered.truncate(
            pairs
                .take_while(|((x, _), expected)| x == *expected)
                .count(),
        );
        let other_encodings = &encodings[recovered.len()..];
        let others = decompress_points(other_encodings).ok()?;
        let is_canonical =
            (others.iter().zip(other_encodings)).all(|(x, y)| Commitment::from(*x) == *y);
        let points = recovered.into_iter().map(|(_, point)| point).chain(others);
        let pairs = points.zip(blinders);
        is_canonical.then(|| {
            pairs
                .map(|(point, blinder)| Self { point, blinder })
                .collect()
        })
    }
}

impl WeightedPoints {
    fn add_point(&mut self, claim: ClaimedPoint, weight: Scalar) {
        self.points.push(claim.point);
        self.weights.push(weight);
        self.blinder += claim.blinder * weight;
    }
}

impl<'a> CommitmentCheck<'a> {
    pub fn new(key: &'a ProverKey) -> Self {
        Self {
            key,
            limb_sums: Vec::new(),
            values: Vec::new(),
            terms: vec![Default::default(); count_secrets(key.geometry()) + 1],
        }
    }

    /// Claims that `pages` are the commitments to the consecutive pages of `values`.
    ///
    /// # Panics
    ///
    /// If `values` is longer than those pages.
    pub fn add_pages(&mut self, values: IntSlice<'_>, pages: &[impl Into<ClaimedPoint> + Copy]) {
        let page_rows = self.key.geometry().row_capacity(Level::Page);
        assert!(values.len() <= pages.len() * page_rows);
        for (index, page) in pages.iter().enumerate() {
            let weight = self.add_claim((*page).into());
            match values.slice(index * page_rows..(index + 1) * page_rows) {
                IntSlice::U8(values) => self.add_limbs(0, weight, values, i64::from),
                IntSlice::U16(values) => self.add_limbs(0, weight, values, i64::from),
                IntSlice::I32(values) => self.add_limbs(0, weight, values, i64::from),
                IntSlice::I64(values) => {
                    self.add_limbs(0, weight, values, |value| (value as u32).into());
                    self.add_limbs(1, weight, values, |value| value >> LIMB_BITS);
                }
                IntSlice::Wide(values) => {
                    for limb in 0..WIDE_LIMB_COUNT {
                        let shift = |value: I256| value >> (limb as u32 * LIMB_BITS);
                        self.add_limbs(limb, weight, values, |value| {
                            match limb + 1 == WIDE_LIMB_COUNT {
                                true => shift(value).as_i64(),
                                false => shift(value).as_u32().into(),
                            }
                        });
                    }
                }
            }
        }
    }

    /// Claims that `whole` commits to a unit of `level` that has `parts`, of the level below, from
    /// the index `first_part` on, and zeros elsewhere.
    ///
    /// # Soundness
    ///
    /// Each of `parts` must be known to be right, or be claimed in this check.
    ///
    /// # Panics
    ///
    /// If `level` is that of pages, or the parts extend past the unit.
    pub fn add_parts<P: Into<ClaimedPoint> + Copy>(
        &mut self,
        level: Level,
        first_part: usize,
        parts: &[P],
        whole: P,
    ) {
        assert!(level != Level::Page);
        let weight = Scalar::from(self.add_claim(whole.into()));
        let terms = &mut self.terms[get_secret_range(self.key.geometry(), level)];
        for (terms, part) in terms[first_part..][..parts.len()].iter_mut().zip(parts) {
            terms.add_point((*part).into(), weight);
        }
    }

    /// Returns a check of the claims of both.
    pub fn merge(mut self, other: Self) -> Self {
        for (limb, other_sums) in other.limb_sums.iter().enumerate() {
            let sums = self.get_limb_sums(limb).iter_mut();
            sums.zip(other_sums).for_each(|(sum, other)| *sum += other);
        }
        self.add_values(other.values.into_iter());
        for (terms, other) in self.terms.iter_mut().zip(other.terms) {
            terms.points.extend(other.points);
            terms.weights.extend(other.weights);
            terms.blinder += other.blinder;
        }
        self
    }

    /// Returns whether all claims are right.
    pub fn verify(self) -> bool {
        let claims = self.terms.last().expect("the last terms are the claims");
        if !are_in_subgroup(&claims.points, &mut rand::rng()) {
            return false;
        }
        let page_rows = self.key.geometry().row_capacity(Level::Page);
        let radix = Scalar::from(1 << LIMB_BITS);
        let values = Vec::from_iter((0..page_rows).map(|row| {
            let limbs = self.limb_sums.iter().rev().map(|sums| sums[row]);
            let value = limbs.fold(Scalar::ZERO, |value, limb| {
                value * radix + Scalar::from_i256(limb.into())
            });
            value + self.values.get(row).unwrap_or(&Scalar::ZERO)
        }));
        let page_bases = self.key.get_bases(Level::Page, 0..page_rows);
        let msms = (self.terms.iter())
            .map(|terms| Msm::new(&terms.points[..], &terms.weights[..]))
            .chain([Msm::new(page_bases, &values[..])]);
        let mut sums = compute_msms(&Vec::from_iter(msms));
        let page_sum = sums.pop().expect("the last MSM is that of the pages");
        let masks = (self.key).compute_masks(&Vec::from_iter(self.terms.iter().map(|x| x.blinder)));
        sums.iter_mut()
            .zip(masks)
            .for_each(|(sum, mask)| *sum -= mask);
        let claim_sum = sums.pop().expect("the last terms are the claims");
        sums.push(page_sum - claim_sum);
        (self.key.verifier_key().pairings()).is_product_one(&normalize_points(&sums))
    }

    /// Returns the claim's weight.
    fn add_claim(&mut self, claim: ClaimedPoint) -> u64 {
        let weight = rand::random();
        self.get_claims().add_point(claim, Scalar::from(weight));
        weight
    }

    fn get_claims(&mut self) -> &mut WeightedPoints {
        self.terms.last_mut().expect("there are terms")
    }

    fn add_values(&mut self, values: impl ExactSizeIterator<Item = Scalar>) {
        let row_count = self.values.len().max(values.len());
        self.values.resize(row_count, Scalar::ZERO);
        (self.values.iter_mut().zip(values)).for_each(|(sum, value)| *sum += value);
    }

    fn get_limb_sums(&mut self, limb: usize) -> &mut [i128] {
        let page_rows = self.key.geometry().row_capacity(Level::Page);
        let limb_count = self.limb_sums.len().max(limb + 1);
        (self.limb_sums).resize_with(limb_count, || vec![0; page_rows]);
        &mut self.limb_sums[limb]
    }

    /// A product has 96 bits, so the sums hold `2^31` pages.
    fn add_limbs<T: Copy>(
        &mut self,
        limb: usize,
        weight: u64,
        values: &[T],
        get_limb: impl Fn(T) -> i64,
    ) {
        for (sum, value) in self.get_limb_sums(limb).iter_mut().zip(values) {
            *sum += i128::from(weight) * i128::from(get_limb(*value));
        }
    }
}

impl ProverKey {
    /// Inverts [`Self::blind_commitments`]. Fails as [`ClaimedPoint::decode_commitments`] does.
    pub fn unblind_commitments(
        &self,
        commitments: &[(Commitment, Scalar)],
    ) -> Option<Vec<UnblindedCommitment>> {
        let claims = ClaimedPoint::decode_commitments(commitments, &[])?;
        let masks = self.compute_masks(&Vec::from_iter(claims.iter().map(|x| x.blinder)));
        let sums = Vec::from_iter(claims.iter().zip(masks).map(|(x, mask)| -mask + x.point));
        let points = normalize_points(&sums).into_iter();
        Some(points.map(UnblindedCommitment).collect())
    }
}

/// Without this test, a claim could differ from the right point by one of small order, and holders
/// that compute the commitment later would get other bytes.
fn are_in_subgroup(points: &[G1Affine], rng: &mut impl Rng) -> bool {
    // Each bit of a random weight selects one subset, so that one addition serves all its bits.
    let draw_window = |_| Window {
        weights: points.iter().map(|_| rng.random::<u8>().into()).collect(),
        bit_count: u8::BITS as usize,
    };
    let windows = Vec::from_iter((0..SUBSET_COUNT.div_ceil(u8::BITS as usize)).map(draw_window));
    let sums = CurveBackend::default().sum_bit_planes(points, &windows);
    sums.is_some_and(|sums| are_torsion_free(&sums))
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use tallyhouse_curve::{CompressedPoint, CurveAffine, G1Projective, Group};
    use tallyhouse_primitives::{Geometry, IntVector};

    use super::*;
    use crate::RowRun;

    /// Returns a point outside G1, and multiples of it that no pairing detects.
    fn list_foreign_points() -> Vec<G1Affine> {
        let decode_point = |x| {
            let mut bytes = [0; 48];
            (bytes[0], bytes[47]) = (0x80, x);
            CompressedPoint(bytes).decompress().ok()
        };
        let point = (1..).find_map(decode_point).unwrap();
        let multiply = |point: G1Affine, factor: &[u8]| {
            let bits = (0..8 * factor.len()).rev();
            G1Affine::from(bits.fold(G1Projective::identity(), |sum, bit| {
                match factor[bit / 8] >> (bit % 8) & 1 {
                    0 => sum.double(),
                    _ => sum.double() + point,
                }
            }))
        };
        let torsion = multiply(point, &Scalar::char());
        // The cofactor divided by 3.
        let factor = 0x396c_8c00_5555_e156_8c00_aaab_0000_aaab_u128 / 3;
        let points = vec![point, torsion, multiply(torsion, &factor.to_le_bytes())];
        Vec::from_iter(points.into_iter().filter(|x| !bool::from(x.is_identity())))
    }

    #[test]
    fn blinded_claims_pass_only_with_their_own_blinders() {
        let key = ProverKey::generate(Geometry::SMALLEST).unwrap();
        let values = Vec::from_iter(0..512);
        let parts = [
            (Level::Page, 0..256),
            (Level::Page, 256..512),
            (Level::Block, 0..512),
        ];
        let mut rng = StdRng::seed_from_u64(1);
        let commitments = parts.map(|(level, rows)| {
            let blinder = Scalar::from(rng.random::<u64>()).invert().unwrap();
            (
                key.commit_unit(level, IntSlice::U16(&values[rows]), blinder)
                    .0,
                blinder,
            )
        });
        for changed_index in [None, Some(0), Some(1), Some(2)] {
            let mut commitments = commitments;
            if let Some(index) = changed_index {
                commitments[index].1 += Scalar::ONE;
            }
            let claims = ClaimedPoint::decode_commitments(&commitments, &[]).unwrap();
            let [mut pages, mut block] = [(); 2].map(|()| CommitmentCheck::new(&key));
            pages.add_pages(IntSlice::U16(&values), &claims[..2]);
            block.add_parts(Level::Block, 0, &claims[..2], claims[2]);
            assert_eq!(pages.merge(block).verify(), changed_index.is_none());
        }
    }

    #[test]
    fn no_hint_changes_a_decoded_point() {
        let key = ProverKey::generate(Geometry::SMALLEST).unwrap();
        let pairs = Vec::from_iter((1..=14).map(|x| (Default::default(), Scalar::from(x))));
        let (commitments, hints) = key.blind_with_hints(&pairs);
        assert_eq!(commitments, key.blind_commitments(&pairs));
        let mut pairs = Vec::from_iter(commitments.iter().map(|x| (*x, Scalar::ZERO)));
        for indexes in [&[0, 1, 2][..], &[], &[0], &[0, 0, 2], &[1, 1, 2, 2, 2]] {
            let hints = Vec::from_iter(indexes.iter().map(|index| hints[*index]));
            let claims = ClaimedPoint::decode_commitments(&pairs, &hints).unwrap();
            let actual = Vec::from_iter(claims.iter().map(|claim| claim.point));
            assert_eq!(Ok(actual), decompress_points(&commitments));
        }
        pairs[5].0 = CompressedPoint([0xff; 48]);
        assert!(ClaimedPoint::decode_commitments(&pairs, &hints).is_none());
    }

    #[test]
    fn right_claims_pass_and_every_changed_claim_fails() {
        let key = ProverKey::generate(Geometry::SMALLEST).unwrap();
        let (geometry, rng) = (key.geometry(), &mut StdRng::seed_from_u64(1));
        let [page_rows, block_rows] =
            [Level::Page, Level::Block].map(|level| geometry.row_capacity(level));
        let vectors = [0, 8, 16, 31, 63, 249].map(|bits: u32| {
            let draw_value = |_| {
                let value = I256::from_words(rng.random(), rng.random()) >> (255 - bits);
                if bits > 16 { value } else { value.abs() / 2 }
            };
            IntVector::from_values(&Vec::from_iter((0..block_rows).map(draw_value)))
        });
        let commit_vector = |values: &IntVector| {
            let values = values.as_slice();
            let pages = (0..block_rows).step_by(page_rows).map(|start| RowRun {
                level: Level::Page,
                offset: 0,
                values: values.slice(start..start + page_rows),
            });
            let wholes = [(Level::Block, 0), (Level::Segment, block_rows)];
            let wholes = wholes.map(|(level, offset)| RowRun {
                level,
                offset,
                values,
            });
            key.commit_runs(&Vec::from_iter(pages.chain(wholes)))
        };
        let claims = Vec::from_iter(vectors.iter().flat_map(commit_vector));
        let verify_claims = |claims: &[UnblindedCommitment]| {
            let check_vector = |(values, claims): (&IntVector, &[UnblindedCommitment])| {
                let (pages, [block, term]) = claims.split_last_chunk().unwrap();
                let mut check = CommitmentCheck::new(&key);
                check.add_pages(values.as_slice(), pages);
                check.add_parts(Level::Block, 0, pages, *block);
                check.add_parts(Level::Segment, 1, &[*block], *term);
                check
            };
            let checks = vectors.iter().zip(claims.chunks(geometry.fanout() + 2));
            let check = checks.map(check_vector).reduce(CommitmentCheck::merge);
            check.unwrap().verify()
        };
        assert!(verify_claims(&claims));

        let shift = |claim: &mut UnblindedCommitment, error: G1Affine| {
            claim.0 = (G1Projective::from(claim.0) + error).into();
        };
        for error in [vec![G1Affine::generator()], list_foreign_points()].concat() {
            for index in 0..claims.len() {
                let mut changed = claims.clone();
                shift(&mut changed[index], error);
                assert!(!verify_claims(&changed), "claim {index}");
                // Errors that cancel in an unweighted sum.
                shift(&mut changed[(index + 1) % claims.len()], -error);
                assert!(!verify_claims(&changed), "claims from {index}");
            }
        }
    }
}
