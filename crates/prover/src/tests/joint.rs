//! Proofs that several provers create together.

use std::{cell::Cell, collections::HashSet};

use tallyhouse_commit::Trapdoor;
use tallyhouse_field::{Field, Scalar};
use tallyhouse_proof::{layout::Layout, *};

use super::{generator::generate_instance, instance::*};
use crate::*;

/// Counts the exchanges of a prover, which leaves before exchange number `max_count`.
struct LimitedChannel<'a> {
    channel: &'a dyn Channel,
    exchange_count: Cell<usize>,
    max_count: usize,
}

impl Channel for LimitedChannel<'_> {
    fn get_share_index(&self) -> usize {
        self.channel.get_share_index()
    }

    fn count_shares(&self) -> usize {
        self.channel.count_shares()
    }

    fn exchange_messages(&self, messages: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>, ChannelError> {
        if self.exchange_count.replace(self.exchange_count.get() + 1) == self.max_count {
            return Err(ChannelError::Closed);
        }
        self.channel.exchange_messages(messages)
    }
}

/// Returns the statement with one share for each of `shares`.
fn join_instances(shares: &[Instance]) -> Instance {
    let mut joint = Instance::default();
    for (index, share) in shares.iter().enumerate() {
        if index > 0 {
            joint.program.start_share();
        }
        joint.program.append_program(share.program.clone());
        joint.input_units.extend_from_slice(&share.input_units);
    }
    joint
}

/// Returns the outcome of each prover with its exchanges. The first makes at most `max_count`. The
/// bits of `seed` select the provers with compact trees.
fn run_provers(
    shares: &[Instance],
    seed: u64,
    max_count: usize,
) -> Vec<(Result<Proof, ProveError>, usize)> {
    // Other tests rely on a key without precomputed masks.
    let trapdoor = Trapdoor::generate(GEOMETRY, &mut create_rng(0));
    let (key, program) = (trapdoor.key(), join_instances(shares).program);
    (32..=PAGE)
        .step_by(32)
        .for_each(|length| drop(key.take_random_prefix(length)));
    while key.precompute_random_prefix(&mut rand::rng()).is_some() {}
    run_local_shares(shares.len(), |channel| {
        let index = channel.get_share_index();
        let (own, rng) = (&shares[index], &mut create_rng(8 * seed + index as u64));
        let assignment = own.get_assignment();
        let witnesses = commit_witnesses(key, &own.program, &assignment, rng).unwrap();
        let units = own.input_units.concat().into_iter().chain(witnesses);
        let (commitments, hints): (Vec<_>, _) = units.map(|x| (x.commitment, x.hint)).unzip();
        let parts = shares
            .iter()
            .zip(channel.gather_values(&commitments).unwrap());
        let mut parts = Vec::from_iter(parts.map(|(share, commitments)| JointPart {
            program: &share.program,
            commitments,
            secrets: None,
        }));
        parts[index].secrets = Some((&assignment, hints));
        let channel = LimitedChannel {
            channel,
            exchange_count: Cell::new(0),
            max_count: if index == 0 { max_count } else { usize::MAX },
        };
        let storage = [TreeStorage::Default, TreeStorage::Compact][seed as usize >> index & 1];
        let proof =
            storage.run_scope(|| prove_jointly(key, CONTEXT, &program, &parts, &channel, rng));
        (proof, channel.exchange_count.get())
    })
}

fn prove_shares(shares: &[Instance], seed: u64) -> Proof {
    let outcomes = run_provers(shares, seed, usize::MAX);
    assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]));
    outcomes[0].0.clone().unwrap()
}

/// Counts the rows of a table by the value of a look-up, without a commitment for each row.
fn create_long_instance(row_bits: u32, row_count: usize) -> Instance {
    let (mut instance, mut rows) = (Instance::default(), Table::new("rows", row_bits));
    let index = rows.add_column(Column::IndexBits { shift: 1, width: 4 });
    let values = create_integers((0..16).map(|x| x * x % 7)).into();
    let key = rows.add_column(Column::Lookup { index, values });
    let presence = rows.add_column(Column::Indicator(Vec::from_iter(Some(0..row_count))));
    rows.add_interaction(0, vec![key], vec![presence]);
    let mut groups = Table::new("groups", 3);
    let count_rows = |key| {
        (0..row_count)
            .filter(|x| (x / 2 % 16).pow(2) % 7 == key)
            .count() as i64
    };
    let counts = instance.add_column(&mut groups, (0..7).map(|key| -count_rows(key)));
    let key = groups.add_column(Column::IndexBits { shift: 0, width: 3 });
    groups.add_interaction(0, vec![key], vec![counts]);
    instance.program.tables = vec![rows, groups];
    instance
}

#[test]
fn random_programs_verify_as_shares_and_a_change_of_any_witness_is_detected() {
    for seed in 0..14 {
        let share_count = 2 + seed % 7;
        let mut shares = Vec::from_iter((0..share_count).map(|x| generate_instance(8 * seed + x)));
        if seed % 3 == 0 {
            shares[seed as usize % 2] = Instance::default();
        }
        let index = (seed * 5 % share_count) as usize;
        shares[index] = create_example();
        let joint = join_instances(&shares);
        assert_eq!(
            joint.verify(&prove_shares(&shares, seed)).err(),
            None,
            "seed {seed}"
        );
        shares[index].change_witness(0, 1, Scalar::ONE);
        assert!(
            joint.verify(&prove_shares(&shares, seed)).is_err(),
            "seed {seed}"
        );
    }
}

#[test]
fn the_bus_of_one_share_cannot_balance_that_of_another() {
    let mut shares = [create_example(), create_example()];
    shares[0].change_witness(0, 1, Scalar::ONE);
    shares[1].change_witness(0, 1, -Scalar::ONE);
    assert!(
        join_instances(&shares)
            .verify(&prove_shares(&shares, 0))
            .is_err()
    );
}

#[test]
fn long_and_unequal_shares_verify_after_the_predicted_exchanges() {
    let shares = [
        create_long_instance(19, 400_000),
        create_long_instance(5, 7),
        create_long_instance(16, 1 << 16),
        Instance::default(),
        create_long_instance(12, 3_000),
    ];
    let (proof, exchange_count) = run_provers(&shares, 0, usize::MAX).remove(0);
    assert_eq!(join_instances(&shares).verify(&proof.unwrap()).err(), None);
    let predicted_count = count_exchanges(&Layout::new(GEOMETRY, &shares[2].program).unwrap(), 3);
    assert!(
        predicted_count.abs_diff(exchange_count) <= 3,
        "{predicted_count}, {exchange_count}"
    );
}

#[test]
fn provers_that_store_different_levels_make_the_same_exchanges() {
    for (seed, row_bits) in [(0, 17), (1, 17), (1, 13), (2, 18)] {
        let shares = [
            create_long_instance(row_bits, (1 << row_bits) - 5_000),
            create_long_instance(14, 9_000),
        ];
        assert_eq!(
            join_instances(&shares)
                .verify(&prove_shares(&shares, seed))
                .err(),
            None,
            "seed {seed}"
        );
    }
}

#[test]
fn all_provers_stop_when_one_leaves() {
    let shares = [
        create_example(),
        create_long_instance(12, 3_000),
        create_example(),
    ];
    for max_count in (0..run_provers(&shares, 0, usize::MAX)[0].1).step_by(3) {
        let outcomes = run_provers(&shares, 0, max_count);
        assert!(
            outcomes
                .iter()
                .all(|x| x.0 == Err(ChannelError::Closed.into()))
        );
    }
}

#[test]
fn no_joint_message_is_sent_without_a_fresh_mask() {
    let shares = vec![create_filtered_sum(&[0; 7], &[0; 7]); 3];
    let mut seen = HashSet::from([Scalar::ZERO, Scalar::ONE].map(|x| x.to_bytes_le().to_vec()));
    for seed in 0..2 {
        let Proof {
            messages, opening, ..
        } = prove_shares(&shares, seed);
        assert!((messages.scalars.iter()).all(|x| seen.insert(x.to_bytes_le().to_vec())));
        let parts = opening.steps.iter().flat_map(|step| &step.parts);
        assert!((messages.commitments.iter().chain(parts)).all(|x| seen.insert(x.0.to_vec())));
    }
}
