//! Measures the prover and the verifier on one core.
//!
//! `cargo run --release -p tallyhouse-prover --example measure -- WORKLOAD ROW_COUNT [RUN_COUNT]`

mod workloads;

use std::time::Instant;

use tallyhouse_commit::{BatchVerifier, ProverKey};
use tallyhouse_primitives::{Geometry, codec};
use tallyhouse_proof::verify;
use tallyhouse_prover::{Assignment, estimate_cost, prove};

use workloads::Workload;

const USAGE: &str = "usage: measure q1|q2|q3|final ROW_COUNT [RUN_COUNT]";

/// Returns the result of `run`, and appends its duration in milliseconds to `durations_ms`.
fn time_call<T>(durations_ms: &mut Vec<f64>, run: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = run();
    durations_ms.push(start.elapsed().as_secs_f64() * 1e3);
    result
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let name = arguments.next().ok_or(USAGE)?;
    let row_count: usize = arguments.next().ok_or(USAGE)?.parse()?;
    let run_count: usize = arguments.next().map_or(Ok(9), |count| count.parse())?;
    let key = ProverKey::generate(Geometry::DEFAULT)?;
    let workload = Workload::build(&key, &name, row_count).ok_or(USAGE)?;
    let (program, units) = (&workload.program, &workload.input_units);
    let assignment = Assignment {
        inputs: (workload.input_rows.iter())
            .map(|units| units.iter().map(|rows| rows.as_slice()).collect())
            .collect(),
        witnesses: workload.witnesses.iter().map(|x| x.as_values()).collect(),
    };
    let commitments: Vec<Vec<_>> = (units.iter())
        .map(|units| units.iter().map(|unit| unit.commitment).collect())
        .collect();

    let [mut prove_ms, mut field_ms, mut curve_ms] = [const { Vec::new() }; 3];
    let mut size_bytes = 0;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    for _ in 0..run_count.max(1) {
        let run_prover = || prove(&key, b"", program, &assignment, units, &mut rand::rng());
        let proof = time_call(&mut prove_ms, || pool.install(run_prover))?.proof;
        size_bytes = codec::encode(&proof).len();
        let mut batch = BatchVerifier::new(key.verifier_key());
        let run_verifier = || verify(&mut batch, b"", program, &commitments, &proof);
        time_call(&mut field_ms, || pool.install(run_verifier))?;
        time_call(&mut curve_ms, || pool.install(|| batch.verify()))?;
    }
    println!("{name}, {row_count} rows: {size_bytes} bytes");
    println!("{:?}", estimate_cost(Geometry::DEFAULT, program)?);
    for (step, mut ms) in [
        ("prove", prove_ms),
        ("verify", field_ms),
        ("batch", curve_ms),
    ] {
        ms.sort_by(f64::total_cmp);
        let (best, median, worst) = (ms[0], ms[ms.len() / 2], ms[ms.len() - 1]);
        println!("{step}: best {best:.2} ms, median {median:.2} ms, worst {worst:.2} ms");
    }
    Ok(())
}
