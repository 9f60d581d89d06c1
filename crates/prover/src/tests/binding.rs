//! Every challenge depends on all that precedes it, and keeps two errors from cancelling.

use tallyhouse_commit::{Commitment, CompressedPoint, Trapdoor};
use tallyhouse_field::{Backend, Field, Scalar};
use tallyhouse_proof::{
    proof::{Messages, start_transcript},
    verifier::Receiver,
    *,
};

use super::instance::*;
use crate::{protocol::sender::MessageKind, *};

fn create_instance(build: impl FnOnce(&mut Instance, &mut Table)) -> Instance {
    let (mut instance, mut table) = (Instance::default(), Table::new("rows", MIN_LOOKUP_ROW_BITS));
    build(&mut instance, &mut table);
    instance.program.tables.push(table);
    instance
}

fn add_lookup(table: &mut Table, index: Expr, length: usize) {
    let values = create_integers(vec![0; length]).into();
    table.add_column(Column::Lookup { index, values });
}

#[test]
fn challenges_depend_on_the_key_and_on_every_message() {
    let other_trapdoor = Trapdoor::generate(GEOMETRY, &mut create_rng(5));
    let draw_challenges = |trapdoor: &Trapdoor, scalar: u64, commitment: Commitment| {
        let key = trapdoor.key().verifier_key();
        let messages = Messages {
            scalars: vec![scalar.into()],
            commitments: vec![commitment],
        };
        let transcript = start_transcript(key, CONTEXT, &Program::default(), &[]);
        let mut receiver = Receiver::new(transcript, messages, GEOMETRY.page_bits.into());
        receiver.receive_scalar().unwrap();
        receiver.receive_commitment().unwrap();
        receiver.transcript.draw_point(2)
    };
    let mut challenges = [
        draw_challenges(&TRAPDOOR, 0, Commitment::IDENTITY),
        draw_challenges(&TRAPDOOR, 1, Commitment::IDENTITY),
        draw_challenges(&TRAPDOOR, 0, CompressedPoint([1; 48])),
        draw_challenges(&other_trapdoor, 0, Commitment::IDENTITY),
    ]
    .concat();
    challenges.sort();
    challenges.dedup();
    assert_eq!(challenges.len(), 8);
}

#[test]
fn the_digest_covers_constraints_interactions_and_look_up_tables() {
    let compute_digest = |constraint: usize, weight: usize, entry: i64| {
        let instance = create_instance(|instance, table| {
            let columns = [0, 1].map(|_| instance.add_column(table, [0]));
            table.assert_zero("column", columns[constraint]);
            table.add_interaction(0, Vec::new(), vec![columns[weight]]);
            table.add_column(Column::Lookup {
                index: columns[0],
                values: create_integers([0, entry]).into(),
            });
        });
        instance.program.compute_digest()
    };
    for (constraint, weight, entry) in [(1, 0, 0), (0, 1, 0), (0, 0, 1)] {
        assert_ne!(
            compute_digest(constraint, weight, entry),
            compute_digest(0, 0, 0)
        );
    }
}

#[test]
fn constraints_and_key_positions_do_not_cancel_each_other() {
    for (values, holds) in [([0, 0], true), ([1, -1], false)] {
        let constraints = create_instance(|instance, table| {
            for value in values {
                let column = instance.add_column(table, [value]);
                table.assert_zero("column", column);
            }
        });
        let keys = create_instance(|instance, table| {
            let key = values.map(|value| instance.add_column(table, [value]));
            let [plus, minus] = [1, -1].map(|weight| table.add_constant(weight));
            table.add_interaction(0, key.to_vec(), vec![plus]);
            table.add_interaction(0, Vec::new(), vec![minus]);
        });
        assert_eq!([constraints, keys].map(|x| x.is_provable()), [holds; 2]);
    }
}

#[test]
fn padding_does_not_cancel_across_rows_or_witnesses() {
    for (witness, row) in [(0, 7), (1, 6)] {
        let mut instance = create_instance(|instance, table| {
            instance.add_column(table, [1]);
            instance.add_column(table, [1]);
        });
        assert!(instance.is_provable());
        instance.change_witness(0, 6, Scalar::ONE);
        instance.change_witness(witness, row, -Scalar::ONE);
        assert!(!instance.is_provable(), "witness {witness}, row {row}");
    }
}

#[test]
fn a_look_up_that_nothing_reads_still_bounds_its_index() {
    for (value, holds) in [(3, true), (4, false), (-1, false)] {
        let instance = create_instance(|instance, table| {
            let index = instance.add_column(table, [0, 1, value]);
            add_lookup(table, index, 4);
        });
        assert_eq!(instance.is_provable(), holds, "index {value}");
    }
}

#[test]
fn an_index_out_of_range_cannot_use_the_entries_of_another_look_up() {
    let instance = create_instance(|instance, table| {
        let index = instance.add_column(table, [0, 1, 1, 0, 3, 0, 1, 1]);
        add_lookup(table, index, 2);
        add_lookup(table, index, 4);
    });
    let output = instance.prove_with(Backend::default(), &mut |kind, entries| {
        if kind == MessageKind::Pushforwards {
            // The rows with index 3, which the shorter look-up leaves out.
            entries[2 + 3] = entries[2 + 3].double();
        }
    });
    let verdict = instance.verify(&output.proof);
    assert_eq!(verdict, Err(VerifyError::FalseRelation));
}

#[test]
fn the_commitments_must_match_the_units_of_the_inputs() {
    let instance = create_example();
    let proof = instance.prove().proof;
    let changes: [fn(&mut Vec<Vec<InputUnit>>); 2] = [
        |inputs| inputs.push(Vec::new()),
        |inputs| *inputs = vec![inputs.concat(), Vec::new()],
    ];
    for change in changes {
        let mut other = instance.clone();
        change(&mut other.input_units);
        assert!(matches!(other.verify(&proof), Err(VerifyError::Length(_))));
    }
    let mut other = instance;
    other.input_rows.push(Vec::new());
    assert!(matches!(other.check(), Err(CheckError::Length(_))));
}
