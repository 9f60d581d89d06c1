//! The commitment scheme that lost: hiding PST over a whole segment, with cached quotient
//! commitments (Hyperproofs) for the variables above a page. It commits, opens and verifies, and is
//! timed beside the product's folded sub-unit commitments on the same vectors.
//!
//! It opens segments only, and has no ceremony. `journal/commitment-scheme.md` has the results.
//!
//! Run with `cargo run --release -p tallyhouse-commit --example cached_quotients`.

use std::{error::Error, iter, time::Instant};

use rand::RngExt;
use rayon::prelude::*;
use tallyhouse_commit::{
    BatchVerifier, OpeningTerm, ProverKey,
    msm::{CombTable, WindowTable, compute_joint_msms},
};
use tallyhouse_curve::{
    CompressedPoint, CurveAffine, G1Affine, G1Projective, G2Affine, Group, Msm, clear_cofactors,
    compute_msm, compute_msms, decompress_points, is_pairing_product_one, normalize_points,
};
use tallyhouse_field::{Field, Scalar, ScalarExt, build_eq_table, compute_dot_product};
use tallyhouse_primitives::{Geometry, IntSlice, Level, codec};

const PAGE_BITS: usize = 12;
const SEGMENT_BITS: usize = 20;
const VECTOR_COUNT: usize = 8;

/// The secrets are `tau_j` for each variable, and last the hiding secret `xi`.
struct Key {
    /// For each `j`, the Lagrange basis in the lowest `j` variables.
    bases: Vec<Vec<G1Affine>>,
    /// The window table of each basis below the page's.
    tables: Vec<Vec<G1Affine>>,
    hiding_table: Vec<G1Affine>,
    g1_secrets: Vec<G1Affine>,
    g2_secrets: Vec<G2Affine>,
}

struct Segment {
    commitment: CompressedPoint,
    blinder: Scalar,
    /// For each variable above a page, the quotient for each value of the variables above it.
    quotients: Vec<Vec<G1Affine>>,
}

fn draw_scalars(count: usize) -> Vec<Scalar> {
    Vec::from_iter((0..count).map(|_| Scalar::random(&mut rand::rng())))
}

impl Key {
    fn generate() -> Self {
        let secrets = draw_scalars(SEGMENT_BITS + 1);
        let table = CombTable::build_points(G1Projective::generator());
        let multiply =
            |x: &[Scalar]| normalize_points(&CombTable::new(&table).compute_multiples(x));
        let build_basis = |variable_count| {
            let logarithms = build_eq_table(&secrets[..variable_count]);
            logarithms.par_chunks(256).flat_map_iter(multiply).collect()
        };
        let bases: Vec<Vec<_>> = (0..=SEGMENT_BITS).map(build_basis).collect();
        let g1_secrets = multiply(&secrets);
        Self {
            tables: Vec::from_iter(
                bases[..PAGE_BITS]
                    .iter()
                    .map(|x| WindowTable::build_points(x)),
            ),
            hiding_table: CombTable::build_points(g1_secrets[SEGMENT_BITS].into()),
            g2_secrets: Vec::from_iter(secrets.iter().map(|x| (G2Affine::generator() * x).into())),
            bases,
            g1_secrets,
        }
    }

    fn blind_points(&self, points: &[G1Projective], blinders: &[Scalar]) -> Vec<CompressedPoint> {
        let masks = CombTable::new(&self.hiding_table).compute_multiples(blinders);
        let sums = Vec::from_iter(points.iter().zip(masks).map(|(point, mask)| point + mask));
        Vec::from_iter(normalize_points(&sums).into_iter().map(Into::into))
    }

    fn commit_vectors(&self, variable_count: usize, vectors: &[Vec<i32>]) -> Vec<G1Projective> {
        let slices = Vec::from_iter(vectors.iter().map(|x| IntSlice::I32(x)));
        let commit = |slices| compute_joint_msms(self.bases[variable_count][..].into(), slices);
        slices.chunks(64).flat_map(commit).collect()
    }

    fn commit_segments(&self, vectors: &[Vec<i32>]) -> Vec<Segment> {
        let commit_quotients = |variable: usize| {
            let ranges = vectors.iter().flat_map(|x| x.chunks(2 << variable));
            let differences = ranges.map(|range| {
                let (low, high) = range.split_at(1 << variable);
                Vec::from_iter(low.iter().zip(high).map(|(low, high)| high - low))
            });
            normalize_points(&self.commit_vectors(variable, &Vec::from_iter(differences)))
        };
        let levels = Vec::from_iter((PAGE_BITS..SEGMENT_BITS).map(commit_quotients));
        let blinders = draw_scalars(vectors.len());
        let commitments = self.blind_points(&self.commit_vectors(SEGMENT_BITS, vectors), &blinders);
        let build_segment = |index: usize| Segment {
            commitment: commitments[index],
            blinder: blinders[index],
            quotients: Vec::from_iter(levels.iter().map(|level| {
                let count = level.len() / vectors.len();
                level[index * count..][..count].to_vec()
            })),
        };
        (0..vectors.len()).map(build_segment).collect()
    }

    /// Returns a blinded quotient for each variable, and then the point that balances the blinders.
    fn open(
        &self,
        terms: &[(Scalar, &Segment)],
        folded_page: &[Scalar],
        point: &[Scalar],
    ) -> Vec<CompressedPoint> {
        let (mut remainder, mut page_quotients) = (folded_page.to_vec(), Vec::new());
        for coordinate in point[..PAGE_BITS].iter().rev() {
            let high = remainder.split_off(remainder.len() / 2);
            let slopes = Vec::from_iter(high.iter().zip(&remainder).map(|(high, low)| high - low));
            (remainder.iter_mut().zip(&slopes)).for_each(|(low, slope)| *low += slope * coordinate);
            page_quotients.insert(0, slopes);
        }
        let collect_hints = |variable: usize| -> (Vec<G1Affine>, Vec<Scalar>) {
            let weights = build_eq_table(&point[variable + 1..]);
            let hints = terms.iter().flat_map(|(coefficient, segment)| {
                let hints = segment.quotients[variable - PAGE_BITS].iter().zip(&weights);
                hints.map(move |(hint, weight)| (*hint, weight * coefficient))
            });
            hints.unzip()
        };
        let hints = Vec::from_iter((PAGE_BITS..SEGMENT_BITS).map(collect_hints));
        let page_msms = self
            .tables
            .iter()
            .zip(&page_quotients)
            .map(|(table, values)| {
                Msm::new(
                    WindowTable::new(table).get_bases(0..values.len()),
                    &values[..],
                )
            });
        let hint_msms = (hints.iter()).map(|(points, scalars)| Msm::new(&points[..], &scalars[..]));
        let quotients = compute_msms(&Vec::from_iter(page_msms.chain(hint_msms)));

        let blinders = draw_scalars(SEGMENT_BITS);
        let blinder: Scalar = terms.iter().map(|(x, segment)| x * segment.blinder).sum();
        let correction = G1Affine::generator() * (blinder + compute_dot_product(&blinders, point))
            - compute_msm(&self.g1_secrets, &blinders);
        let mut proof = self.blind_points(&quotients, &blinders);
        proof.push(correction.into());
        proof
    }

    /// Checks `e(C - [v] + sum z_j Q_j, [1]') = prod e(Q_j, [tau_j]') * e(E, [xi]')`.
    fn verify(
        &self,
        terms: &[(Scalar, &Segment)],
        point: &[Scalar],
        value: Scalar,
        proof: &[CompressedPoint],
    ) -> Result<bool, Box<dyn Error>> {
        let commitments = terms.iter().map(|(_, segment)| segment.commitment);
        let mut points =
            decompress_points(&Vec::from_iter(proof.iter().copied().chain(commitments)))?;
        points.push(G1Affine::generator());
        let scalars = (point.iter().copied().chain([Scalar::ZERO]))
            .chain(terms.iter().map(|(coefficient, _)| *coefficient))
            .chain([-value]);
        let sum = compute_msm(&points, &Vec::from_iter(scalars));
        let g1_points = points[..proof.len()]
            .iter()
            .map(G1Projective::from)
            .chain([-sum]);
        let g1_points = clear_cofactors(&Vec::from_iter(g1_points));
        let g2_points = self
            .g2_secrets
            .iter()
            .copied()
            .chain([G2Affine::generator()]);
        Ok(is_pairing_product_one(g1_points.into_iter().zip(g2_points)))
    }
}

/// Returns the last result and the best time in milliseconds of `run_count` runs.
fn time_runs<T>(run_count: usize, operation: impl Fn() -> T) -> (T, f64) {
    let runs = iter::repeat_with(Instant::now).map(|start| (operation(), start.elapsed()));
    let keep_best = |best: (T, _), run: (T, _)| (run.0, Ord::min(best.1, run.1));
    let (result, time) = runs.take(run_count).reduce(keep_best).expect("one run");
    (result, time.as_secs_f64() * 1e3)
}

/// Returns the combination of `vectors`, with the variables above a page bound to `point`.
fn fold_vectors(vectors: &[Vec<i32>], coefficients: &[Scalar], point: &[Scalar]) -> Vec<Scalar> {
    let (mut page, weights) = (
        vec![Scalar::ZERO; 1 << PAGE_BITS],
        build_eq_table(&point[PAGE_BITS..]),
    );
    for (vector, coefficient) in vectors.iter().zip(coefficients) {
        for (values, weight) in vector.chunks(page.len()).zip(&weights) {
            let factor = weight * coefficient;
            for (sum, value) in page.iter_mut().zip(values) {
                *sum += factor * Scalar::from_i64((*value).into());
            }
        }
    }
    page
}

fn main() -> Result<(), Box<dyn Error>> {
    let (key, product_key) = (Key::generate(), ProverKey::generate(Geometry::DEFAULT)?);
    let draw_value = |_| rand::rng().random_range(0..1 << 11);
    let draw_vector = |_| Vec::from_iter((0..1 << SEGMENT_BITS).map(draw_value));
    let vectors = Vec::from_iter((0..VECTOR_COUNT).map(draw_vector));
    let (coefficients, point) = (draw_scalars(VECTOR_COUNT), draw_scalars(SEGMENT_BITS));
    let page = fold_vectors(&vectors, &coefficients, &point);
    let value = compute_dot_product(&page, &build_eq_table(&point[..PAGE_BITS]));

    let time_quotients = || {
        let (segments, commit_ms) = time_runs(1, || key.commit_segments(&vectors));
        let terms = Vec::from_iter(coefficients.iter().copied().zip(&segments));
        let (proof, open_ms) = time_runs(9, || key.open(&terms, &page, &point));
        let accepts = |value| key.verify(&terms, &point, value, &proof).unwrap_or(false);
        let (is_accepted, verify_ms) = time_runs(9, || accepts(value));
        assert!(is_accepted && !accepts(value + Scalar::ONE));
        ([commit_ms, open_ms, verify_ms], codec::encode(&proof).len())
    };
    let time_folding = || {
        let slices = vectors.iter().map(|x| IntSlice::I32(x).into());
        let pairs = Vec::from_iter(slices.zip(draw_scalars(VECTOR_COUNT)));
        let (units, commit_ms) = time_runs(1, || product_key.commit_units(Level::Segment, &pairs));
        let (mut hints, mut terms) = (Vec::new(), Vec::new());
        for (&coefficient, (commitment, hint)) in coefficients.iter().zip(&units) {
            hints.push((coefficient, hint));
            terms.push(OpeningTerm {
                coefficient,
                level: Level::Segment,
                commitment: *commitment,
            });
        }
        let (proof, open_ms) = time_runs(9, || {
            product_key.open(&hints, &page, &point, &mut rand::rng())
        });
        let accepts = |value| {
            let mut batch = BatchVerifier::new(product_key.verifier_key());
            batch.add_opening(&terms, &point, value, &proof).is_ok() && batch.verify().is_ok()
        };
        let (is_accepted, verify_ms) = time_runs(9, || accepts(value));
        assert!(is_accepted && !accepts(value + Scalar::ONE));
        ([commit_ms, open_ms, verify_ms], codec::encode(&proof).len())
    };
    let one_core = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    println!("| Scheme | Commit, ms per vector | Open, ms | Verify, ms | Bytes |");
    for _ in 0..3 {
        for (name, ([commit_ms, open_ms, verify_ms], byte_count)) in [
            ("Cached quotients", one_core.install(time_quotients)),
            ("Folded sub-units", one_core.install(time_folding)),
        ] {
            let commit_ms = commit_ms / VECTOR_COUNT as f64;
            println!("| {name} | {commit_ms:.0} | {open_ms:.1} | {verify_ms:.1} | {byte_count} |");
        }
    }
    Ok(())
}
