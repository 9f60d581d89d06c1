//! Proofs reveal nothing but the statement.

use std::collections::HashSet;

use tallyhouse_commit::{Commitment, Trapdoor};
use tallyhouse_field::{Backend, Field, Scalar, build_eq_table, compute_dot_product};
use tallyhouse_primitives::codec;
use tallyhouse_proof::{
    closing::count_masks,
    layout::Layout,
    proof::{FormatVersion, start_transcript},
    verifier::{Receiver, build_relation, check_closing_rounds, check_tables, list_opening_terms},
    *,
};

use super::{generator::generate_instance, instance::*};
use crate::{
    protocol::{closing::prove_masks, sender::Sender},
    *,
};

/// Builds a proof from the statement alone. Every message before the opened value is uniform.
fn simulate_proof(trapdoor: &Trapdoor, program: &Program, inputs: &[Vec<Commitment>]) -> Proof {
    let (key, layout) = (TRAPDOOR.key(), Layout::new(GEOMETRY, program).unwrap());
    let transcript = start_transcript(key.verifier_key(), CONTEXT, program, &inputs.concat());
    let interceptor = &mut |_, _: &mut [Scalar]| {};
    let backend = Backend::default();
    let mut sender = Sender::new(key, backend, transcript.clone(), create_rng(4), interceptor);

    // The verifier's code reads as many of these uniform messages as the program needs.
    sender.messages.scalars = sender.draw_secrets(2000);
    sender.send_pages(&vec![Values::Field(&[]); layout.count_witness_units() + 32]);
    let mut receiver = Receiver::new(transcript, sender.messages.clone(), layout.page_bits());
    check_tables(&mut receiver, &layout).unwrap();
    let relation = build_relation(&mut receiver, &layout).unwrap();

    sender
        .messages
        .commitments
        .truncate(receiver.commitment_count);
    let masks = sender.draw_secrets(count_masks(layout.opening_bits));
    let mask_blinder = sender.send_pages(&[Values::Field(&masks)])[0].blinder;
    receiver.messages.clone_from(&sender.messages);
    receiver.receive_commitment().unwrap();
    let (point, mut claim) = check_closing_rounds(&mut receiver, &layout, &relation).unwrap();
    let page_table = build_eq_table(&point[..layout.page_bits()]);
    claim.add_masks(&page_table);
    let weights = relation.evaluate_weights(&point, &page_table).unwrap();
    let commitments = [inputs.concat(), sender.messages.commitments.clone()].concat();
    let terms = list_opening_terms(&layout, &relation, &weights, &commitments).unwrap();

    sender.messages.scalars.truncate(receiver.scalar_count);
    sender.transcript = receiver.transcript;
    let value = claim.constant + compute_dot_product(&claim.weights, &masks);
    sender.send_scalar(value);
    prove_masks(&mut sender, &claim, &masks, mask_blinder);
    Proof {
        version: FormatVersion::V1,
        opening: trapdoor.simulate_opening(&terms, &point, value, &mut sender.rng),
        messages: sender.messages,
    }
}

#[test]
fn simulated_proofs_verify_and_have_the_size_of_real_ones() {
    let with_blocks = super::blocks::create_squares(5 * PAGE + 1);
    let instances = (200..206).map(generate_instance).chain([with_blocks]);
    for (seed, instance) in (200..).zip(instances) {
        let proof = simulate_proof(&TRAPDOOR, &instance.program, &instance.list_commitments());
        assert_eq!(instance.verify(&proof).err(), None, "seed {seed}");
        let real_size = codec::encode(&instance.prove().proof).len();
        assert_eq!(codec::encode(&proof).len(), real_size, "seed {seed}");
    }
}

#[test]
fn simulation_needs_the_trapdoor_of_the_reference_string() {
    let (instance, trapdoor) = (
        create_example(),
        Trapdoor::generate(GEOMETRY, &mut create_rng(5)),
    );
    let proof = simulate_proof(&trapdoor, &instance.program, &instance.list_commitments());
    let expected = VerifyError::Opening(tallyhouse_commit::VerifyError::FalseEquation);
    assert_eq!(instance.verify(&proof), Err(expected));
}

#[test]
fn different_witnesses_give_proofs_of_equal_shape() {
    let [first, second] =
        [create_example(), create_filtered_sum(&[0; 7], &[0; 7])].map(|instance| {
            let proof = instance.prove().proof;
            assert!(instance.verify(&proof).is_ok());
            let counts = (
                proof.messages.scalars.len(),
                proof.messages.commitments.len(),
            );
            (
                instance.program.compute_digest(),
                counts,
                codec::encode(&proof).len(),
            )
        });
    assert_eq!(first, second);
}

#[test]
fn no_message_is_sent_without_a_fresh_mask() {
    // With all rows zero, most messages are zero or constant before they are masked.
    let instance = create_filtered_sum(&[0; 7], &[0; 7]);
    let mut seen = HashSet::from([Scalar::ZERO, Scalar::ONE].map(|x| x.to_bytes_le().to_vec()));
    seen.insert(Commitment::IDENTITY.0.to_vec());
    for seed in 0..2 {
        let output = instance.prove_with_seed(seed);
        let messages = output.unwrap().proof.messages;
        assert!((messages.scalars.iter()).all(|x| seen.insert(x.to_bytes_le().to_vec())));
        assert!((messages.commitments.iter()).all(|x| seen.insert(x.0.to_vec())));
    }
}
