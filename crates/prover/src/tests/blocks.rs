//! Witnesses that are committed as blocks.

use tallyhouse_commit::VerifyError::FalseEquation;
use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::Level;
use tallyhouse_proof::*;

use super::instance::*;

const BLOCK: usize = PAGE << GEOMETRY.fanout_bits;

/// Witness 0 has blocks, and the output witness 1 holds its squares.
pub fn create_squares(row_count: usize) -> Instance {
    let (mut instance, mut table) = (Instance::default(), Table::new("rows", 11));
    let values = || (0..row_count as i64).map(|row| row % 7 - 3);
    let value = instance.add_column(&mut table, values());
    let square = instance.add_column(&mut table, values().map(|value| value * value));
    let product = table.multiply(value, value);
    let difference = table.subtract(product, square);
    table.assert_zero("square", difference);
    instance.program.tables.push(table);
    instance.program.witnesses[0].is_output = false;
    instance.program.witnesses[0].max_level = Level::Block;
    instance
}

#[test]
fn every_row_of_a_block_and_of_the_padding_is_bound() {
    for row_count in [BLOCK - 1, BLOCK, 2 * BLOCK + 5, 3 * BLOCK + PAGE] {
        let instance = create_squares(row_count);
        let units = instance.program.list_units(GEOMETRY, VectorId::Witness(0));
        let blocks = units.iter().filter(|unit| unit.level == Level::Block);
        assert_eq!(blocks.count(), row_count / BLOCK);
        assert!(instance.is_provable(), "{row_count} rows");
        for row in [
            0,
            PAGE + 1,
            row_count - 1,
            row_count.next_multiple_of(PAGE) - 1,
        ] {
            let mut changed = instance.clone();
            changed.change_witness(0, row, Scalar::ONE);
            assert!(!changed.is_provable(), "row {row} of {row_count}");
        }
    }
}

#[test]
fn segments_precede_blocks_and_pages_and_bind_their_rows() {
    let mut instance = create_squares(3 * BLOCK + 5);
    instance.program.witnesses[0].max_level = Level::Segment;
    let units = instance.program.list_units(GEOMETRY, VectorId::Witness(0));
    let levels = Vec::from_iter(units.iter().map(|unit| unit.level));
    assert_eq!(levels, [Level::Segment, Level::Block, Level::Page]);
    assert!(instance.is_provable());
    for row in [0, 2 * BLOCK - 1, 2 * BLOCK, 3 * BLOCK, 3 * BLOCK + 5] {
        let mut changed = instance.clone();
        changed.change_witness(0, row, Scalar::ONE);
        assert!(!changed.is_provable(), "row {row}");
    }
}

#[test]
fn a_block_is_not_accepted_as_pages_or_with_another_sub_unit() {
    let instance = create_squares(2 * BLOCK);
    let mut proof = instance.prove().proof;
    let mut other = instance.clone();
    other.program.witnesses[0].max_level = Level::Page;
    assert!(other.verify(&proof).is_err());
    proof.opening.steps[1].parts.swap(0, 1);
    assert_eq!(
        instance.verify(&proof),
        Err(VerifyError::Opening(FalseEquation))
    );
}

#[test]
fn blocks_are_neither_outputs_nor_shifted() {
    let mut program = create_squares(BLOCK).program;
    program.witnesses[0].is_output = true;
    let expected = ProgramError::OutputWithBlocks { witness: 0 };
    assert_eq!(program.validate(GEOMETRY), Err(expected));
    program.witnesses[0].is_output = false;
    program.tables[0].add_column(Column::Next(VectorId::Witness(0)));
    let error = program.validate(GEOMETRY).unwrap_err();
    assert!(error.to_string().contains("vectors of pages"), "{error}");
}
