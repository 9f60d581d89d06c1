//! Times the operations that bound ingest and queries, on one core at the default geometry.
//!
//! Run with `cargo run --release -p tallyhouse-commit --example time_commitments [FILTER]`.
//! It prints the thread's CPU time for each operation whose name contains `FILTER`.

use std::{error::Error, hint::black_box, time::Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use tallyhouse_commit::{
    BatchVerifier, OpeningTerm, ProverKey, RowRun, UnblindedCommitment, VerifierKey,
};
use tallyhouse_curve::decompress_points;
use tallyhouse_field::{Backend, Field, Scalar};
use tallyhouse_primitives::{Geometry, IntSlice, Level, codec};

const GEOMETRY: Geometry = Geometry::DEFAULT;
const LEVELS: [Level; 3] = [Level::Page, Level::Block, Level::Segment];

fn get_thread_time_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

/// Prints and returns the best time of `repeat_count` runs in milliseconds, if `name` passes the
/// filter.
fn time_operation<T>(
    name: &str,
    repeat_count: usize,
    mut operation: impl FnMut() -> T,
) -> Option<f64> {
    if !name.contains(&std::env::args().nth(1).unwrap_or_default()) {
        return None;
    }
    let time_once = |_| {
        let start_ms = get_thread_time_ms();
        black_box(operation());
        get_thread_time_ms() - start_ms
    };
    let mut times_ms: Vec<_> = (0..repeat_count).map(time_once).collect();
    times_ms.sort_by(f64::total_cmp);
    println!(
        "{name:<56} best {:>9.3} ms, median {:>9.3} ms",
        times_ms[0],
        times_ms[repeat_count / 2]
    );
    Some(times_ms[0])
}

fn generate_scalars(count: usize, rng: &mut ChaCha8Rng) -> Vec<Scalar> {
    (0..count).map(|_| Scalar::random(&mut *rng)).collect()
}

fn generate_digits(count: usize, bit_count: u32, rng: &mut ChaCha8Rng) -> Vec<u16> {
    (0..count)
        .map(|_| rng.random_range(0..1 << bit_count))
        .collect()
}

fn time_keys() -> Result<ProverKey, Box<dyn Error>> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("prover.key");
    let start = Instant::now();
    let key = ProverKey::generate(GEOMETRY)?;
    println!("generate the keys on all cores: {:.2?}", start.elapsed());
    key.save(&path)?;
    let encoded = codec::encode(key.verifier_key());
    println!(
        "prover key {} bytes, verifier key {} bytes",
        path.metadata()?.len(),
        encoded.len()
    );
    time_operation("load the prover key", 3, || {
        ProverKey::load(&path, key.verifier_key())
    });
    time_operation("decode the verifier key", 9, || {
        codec::decode::<VerifierKey>(&encoded)
    });
    Ok(ProverKey::load(&path, key.verifier_key())?)
}

fn time_commitments(key: &ProverKey, rng: &mut ChaCha8Rng) {
    let page = generate_scalars(GEOMETRY.row_capacity(Level::Page), rng);
    for count in [page.len(), 256] {
        time_operation(&format!("commit {count} field elements"), 21, || {
            key.commit_page(&page[..count], page[0])
        });
    }
    for bit_count in [1, 8, 11] {
        let digits = generate_digits(page.len(), bit_count, rng);
        let pages = [(IntSlice::U16(&digits).into(), page[0]); 16];
        time_operation(
            &format!("commit 16 pages of {bit_count}-bit values"),
            21,
            || key.commit_pages(&pages),
        );
    }
    for row_count in [1, 500] {
        let digits = generate_digits(row_count, 11, rng);
        let run = RowRun {
            level: Level::Page,
            offset: 7,
            values: IntSlice::U16(&digits),
        };
        time_operation(
            &format!("append {row_count} rows to 35 pages and blind them"),
            21,
            || {
                let pairs: Vec<(UnblindedCommitment, _)> = key
                    .commit_runs(&[run; 35])
                    .into_iter()
                    .zip(page.iter().copied())
                    .collect();
                key.blind_commitments(&pairs)
            },
        );
    }
    let row_count = GEOMETRY.row_capacity(Level::Segment);
    let vectors = [9, 3, 11, 4, 11, 5, 11, 11, 10, 11]
        .map(|bit_count| generate_digits(row_count, bit_count, rng));
    let pairs = vectors
        .each_ref()
        .map(|x| (IntSlice::U16(x).into(), page[0]));
    let time_ms = time_operation(
        "commit 10 digit vectors of a segment at three levels",
        3,
        || key.commit_units(Level::Segment, &pairs),
    );
    if let Some(time_ms) = time_ms {
        println!("  {:.0} rows/s", row_count as f64 * 1e3 / time_ms);
    }
}

fn time_openings(key: &ProverKey, rng: &mut ChaCha8Rng) {
    let page = generate_scalars(GEOMETRY.row_capacity(Level::Page), rng);
    let point = generate_scalars(GEOMETRY.row_bits(Level::Segment) as usize, rng);
    for (level, unit_count) in LEVELS.into_iter().zip([1, 8, 8]) {
        let commit_random_unit = |_| {
            let digits = generate_digits(GEOMETRY.row_capacity(level), 1, rng);
            key.commit_unit(level, IntSlice::U16(&digits), page[0]).1
        };
        let hints: Vec<_> = (0..unit_count).map(commit_random_unit).collect();
        let terms: Vec<_> = page.iter().copied().zip(&hints).collect();
        time_operation(
            &format!("open {unit_count} commitments of level {level:?}"),
            21,
            || key.open(&terms, &page, &point, rng),
        );
    }
}

/// Commitments to zeros cost a verifier as much as any others.
fn time_verification(
    key: &ProverKey,
    level: Level,
    proof_count: usize,
    input_count: usize,
    rng: &mut ChaCha8Rng,
) {
    let point = generate_scalars(GEOMETRY.row_bits(level) as usize, rng);
    let prove_zeros = |_| {
        let commit_zeros = |blinder| key.commit_unit(level, IntSlice::U8(&[]), blinder);
        let units: Vec<_> = generate_scalars(input_count, rng)
            .into_iter()
            .map(commit_zeros)
            .collect();
        let (hints, terms): (Vec<_>, Vec<_>) = generate_scalars(input_count, rng)
            .into_iter()
            .zip(&units)
            .map(|(coefficient, (commitment, hint))| {
                (
                    (coefficient, hint),
                    OpeningTerm {
                        coefficient,
                        level,
                        commitment: *commitment,
                    },
                )
            })
            .unzip();
        (terms, key.open(&hints, &[], &point, rng))
    };
    // Each run has new proofs, whose points are not in the key's cache.
    let run_count = (90 / proof_count).min(15);
    let proofs: Vec<_> = (0..run_count * proof_count).map(prove_zeros).collect();
    let verify_proofs = |key: &VerifierKey, proofs: &[(Vec<_>, _)]| {
        let mut batch = BatchVerifier::new(key);
        for (terms, proof) in proofs {
            batch
                .add_opening(terms, &point, Scalar::ZERO, proof)
                .expect("the shape is valid");
        }
        batch.verify().expect("the proofs are valid");
    };
    let name = format!("verify {proof_count} proofs of {input_count} inputs of level {level:?}");
    let mut batches = proofs.chunks(proof_count);
    time_operation(&name, run_count, || {
        batches.next().map(|x| verify_proofs(key.verifier_key(), x))
    });
    let encoded = codec::encode(key.verifier_key());
    time_operation(&format!("{name}, new key"), run_count, || {
        codec::decode(&encoded).map(|key| verify_proofs(&key, &proofs[..proof_count]))
    });
}

fn time_decompression(key: &ProverKey, rng: &mut ChaCha8Rng) {
    let blinders = generate_scalars(256, rng).into_iter();
    let points =
        Vec::from_iter(blinders.map(|x| key.commit_unit(Level::Page, IntSlice::U8(&[]), x).0));
    time_operation("decompress 256 points", 21, || decompress_points(&points));
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    println!("backend {}", Backend::get_selected()?);
    let key = time_keys()?;
    let one_core = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    one_core.install(|| {
        time_commitments(&key, &mut rng);
        time_openings(&key, &mut rng);
        time_decompression(&key, &mut rng);
        time_verification(&key, Level::Page, 3, 50, &mut rng);
        time_verification(&key, Level::Segment, 3, 50, &mut rng);
        time_verification(&key, Level::Block, 30, 66, &mut rng);
    });
    Ok(())
}
