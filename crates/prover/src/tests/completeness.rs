//! True programs have proofs that verify.

use rand::RngExt;
use tallyhouse_commit::BatchVerifier;
use tallyhouse_field::Backend;
use tallyhouse_primitives::{Level, codec};
use tallyhouse_proof::*;

use super::{generator::generate_instance, instance::*};
use crate::*;

#[test]
fn random_programs_verify_and_all_backends_give_the_same_proof() {
    for seed in 0..24 {
        let instance = generate_instance(seed);
        assert_eq!(instance.check(), Ok(()), "seed {seed}");
        let proofs: Vec<Proof> = (Backend::list_supported().into_iter())
            .map(|backend| instance.prove_with(backend, &mut |_, _| {}).proof)
            .collect();
        assert!(
            proofs.iter().all(|proof| *proof == proofs[0]),
            "seed {seed}"
        );
        let decoded = codec::decode(&codec::encode(&proofs[0])).unwrap();
        assert_eq!(instance.verify(&decoded).err(), None, "seed {seed}");
    }
}

#[test]
fn empty_programs_tables_and_vectors_verify() {
    let mut instance = Instance::default();
    assert!(instance.is_provable());
    instance.program.tables.push(Table::new("unused", 5));
    assert!(instance.is_provable());

    let mut table = Table::new("empty", MIN_LOOKUP_ROW_BITS);
    let no_units = table.add_column(Column::Committed(instance.add_input(vec![])));
    let no_rows = instance.add_input(vec![(Level::Page, create_integers([]))]);
    let no_rows = table.add_column(Column::Next(no_rows));
    let witness = instance.add_column(&mut table, []);
    let lookup = table.add_column(Column::Lookup {
        index: no_units,
        values: create_integers([7]).into(),
    });
    let product = table.multiply(witness, lookup);
    table.add_interaction(0, vec![no_rows], vec![product]);
    table.add_interaction(1, vec![], vec![]);
    instance.program.tables.push(table);
    assert!(instance.is_provable());
}

#[test]
fn mixed_levels_with_partial_pages_are_counted_exactly() {
    let sizes = [
        (Level::Segment, 4 * PAGE),
        (Level::Block, 2 * PAGE),
        (Level::Page, 5),
        (Level::Page, PAGE),
        (Level::Page, 77),
    ];
    let units = sizes.map(|(level, count)| (level, create_integers(1..=count as i64)));
    let row_count: usize = sizes.iter().map(|(_, count)| count).sum();
    let sum: usize = sizes.iter().map(|(_, count)| count * (count + 1) / 2).sum();
    for (count_error, sum_error) in [(0, 0), (1, 0), (0, 1)] {
        let mut instance = Instance::default();
        let input = instance.add_input(units.to_vec());
        let shapes = &instance.program.inputs[0];
        let mut rows = Table::new("rows", UnitShape::compute_row_bits(GEOMETRY, shapes));
        let ranges = UnitShape::list_row_ranges(GEOMETRY, shapes);
        let weights = [Column::Indicator(ranges), Column::Committed(input)];
        let weights = weights.map(|column| rows.add_column(column));
        rows.add_interaction(0, vec![], weights.to_vec());
        let mut totals = Table::new("totals", MIN_ROW_BITS);
        let weights = [row_count + count_error, sum + sum_error].map(|total| {
            totals.add_column(Column::Explicit(create_integers([-(total as i64)]).into()))
        });
        totals.add_interaction(0, vec![], weights.to_vec());
        instance.program.tables = vec![rows, totals];
        assert_eq!(instance.is_provable(), count_error + sum_error == 0);
    }
}

#[test]
fn an_output_is_the_input_of_a_later_program_in_one_batch() {
    let first = create_example();
    let ProverOutput { proof, outputs } = first.prove();
    let pages: Vec<CommittedPage> = codec::decode(&codec::encode(&outputs[0])).unwrap();
    let sums = create_integers([0, 80, 0, 10, 0, 50]);

    let mut program = Program::default();
    let mut table = Table::new("reveal", MIN_ROW_BITS);
    let input = program.add_input(UnitShape::list_pages(GEOMETRY, sums.len()));
    let hidden = table.add_column(Column::Committed(input));
    let revealed = table.add_column(Column::Explicit(sums.clone().into()));
    let difference = table.subtract(hidden, revealed);
    table.assert_zero("reveal", difference);
    program.tables.push(table);
    let assignment = Assignment {
        inputs: vec![vec![sums.as_slice()]],
        witnesses: vec![],
    };
    let (key, inputs) = (TRAPDOOR.key(), [vec![pages[0].into()]]);
    let second = prove(
        key,
        b"final",
        &program,
        &assignment,
        &inputs,
        &mut create_rng(2),
    )
    .unwrap();

    let mut batch = BatchVerifier::new(key.verifier_key());
    let inputs = first.list_commitments();
    let commitments = verify(&mut batch, CONTEXT, &first.program, &inputs, &proof).unwrap();
    assert_eq!(commitments, [[pages[0].commitment]]);
    verify(&mut batch, b"final", &program, &commitments, &second.proof).unwrap();
    assert_eq!(batch.verify(), Ok(()));
}

#[test]
fn look_ups_of_every_width_and_height_share_one_proof() {
    let mut instance = Instance::default();
    let shapes = [
        (13, 8192, 1 << 12),
        (14, 9000, 1 << 13),
        (11, 1500, 1 << 15),
        (10, 0, 2),
        (10, 300, 40_000),
        (6, 64, 9),
    ];
    for (row_bits, row_count, length) in shapes {
        let (mut table, mut rng) = (Table::new("rows", row_bits), create_rng(row_count));
        // Extreme indexes have the largest products on a grid.
        let draw_index = |_| [0, length - 1, rng.random_range(0..length)][rng.random_range(0..3)];
        let indexes = Vec::from_iter((0..row_count).map(draw_index));
        let difference = instance.add_column(&mut table, indexes.iter().map(|x| x - 1));
        let one = table.add_constant(1);
        let (index, values) = (
            table.add(difference, one),
            create_integers((0..length).map(|x| (x - 1) % 7)).into(),
        );
        let value = table.add_column(Column::Lookup { index, values });
        let claimed = instance.add_column(&mut table, indexes.iter().map(|x| (x - 1) % 7));
        let error = table.subtract(value, claimed);
        table.assert_zero("value", error);
        instance.program.tables.push(table);
    }
    for backend in Backend::list_supported() {
        let output = instance.prove_with(backend, &mut |_, _| {});
        assert_eq!(instance.verify(&output.proof).err(), None);
    }
}

#[test]
fn a_look_up_has_its_table_value_on_padding_rows() {
    // The input has three rows, so the others read the index `offset`.
    for (offset, expected) in [
        (0, [8, 9, 7, 7, 7, 7, 7, 7]),
        (1, [9, -4, 8, 8, 8, 8, 8, 8]),
    ] {
        for error in [0, 1] {
            let mut instance = Instance::default();
            let mut table = Table::new("rows", 8);
            let input = instance.add_input(vec![(Level::Page, create_integers([1, 2, 0]))]);
            let (code, offset) = (
                table.add_column(Column::Committed(input)),
                table.add_constant(offset),
            );
            let (index, values) = (
                table.add(code, offset),
                create_integers([7, 8, 9, -4]).into(),
            );
            let value = table.add_column(Column::Lookup { index, values });
            let mut claimed = expected.to_vec();
            claimed.resize(256, expected[7]);
            claimed[255] += error;
            let claimed = instance.add_column(&mut table, claimed);
            let difference = table.subtract(value, claimed);
            table.assert_zero("value", difference);
            instance.program.tables.push(table);
            assert_eq!(instance.check().is_ok(), error == 0);
            assert_eq!(instance.is_provable(), error == 0);
        }
    }
}

#[test]
fn proofs_with_precomputed_masks_verify_and_take_fresh_ones() {
    // The shared key must keep an empty pool, because other tests compare proofs of one seed.
    let trapdoor = tallyhouse_commit::Trapdoor::generate(GEOMETRY, &mut create_rng(0));
    let (key, pool_rng) = (trapdoor.key(), &mut create_rng(2));
    for instance in (0..4).map(generate_instance) {
        let (program, assignment) = (&instance.program, instance.get_assignment());
        let [_, second, third] = [(); 3].map(|()| {
            while key.precompute_random_prefix(pool_rng).is_some() {}
            let (units, rng) = (&instance.input_units, &mut create_rng(1));
            let output = prove(key, CONTEXT, program, &assignment, units, rng).unwrap();
            assert_eq!(instance.verify(&output.proof).err(), None);
            output.proof.messages
        });
        // Both have the same seed, so only the pool can change the pad and the closing nonces.
        assert_ne!(second.scalars[0], third.scalars[0]);
        assert_ne!(second.commitments.last(), third.commitments.last());
    }
}
