//! Honest provers are accepted, with the result of the reference executor.

use std::sync::LazyLock;

use rayon::prelude::*;

use super::{
    fixture::{Cheat, KEY},
    generator::Generator,
};

/// `TALLYHOUSE_CIRCUIT_SEEDS` raises the number of random tables.
fn count_seeds(default_count: u64) -> u64 {
    std::env::var("TALLYHOUSE_CIRCUIT_SEEDS").map_or(default_count, |count| count.parse().unwrap())
}

#[test]
fn random_plans_satisfy_their_constraints() {
    (0..count_seeds(60)).into_par_iter().for_each(|seed| {
        let mut generator = Generator::new(seed);
        for piece_size in [1, 2, 6] {
            let plan = generator.generate_plan();
            let table = &generator.table;
            let result = table.check_query(&plan, piece_size, Cheat::default());
            let is_expected = result == Ok(table.execute_reference(&plan));
            let (error, schema) = (result.err(), &table.schema);
            assert!(is_expected, "seed {seed}: {error:?}\n{plan:?}\n{schema:?}");
        }
    });
}

#[test]
fn random_plans_are_proved_and_verified() {
    // Key generation uses the rayon pool, so workers must not wait for it.
    LazyLock::force(&KEY);
    (0..count_seeds(60) / 3).into_par_iter().for_each(|seed| {
        let mut generator = Generator::new(1_000_000 + seed);
        let plan = generator.generate_plan();
        let answer = generator.table.prove_query(&plan, 3);
        assert_eq!(answer.verify(), Ok(()), "seed {seed}: {plan:?}");
        assert_eq!(
            answer.result,
            generator.table.execute_reference(&plan),
            "seed {seed}"
        );
    });
}
