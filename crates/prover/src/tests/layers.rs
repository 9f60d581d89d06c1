//! Derived columns, against provers that are consistent except for one column or evaluation.

use tallyhouse_field::{Backend, Field, Scalar};
use tallyhouse_proof::*;

use super::instance::*;
use crate::protocol::sender::MessageKind;

const KEYS: [i64; 6] = [1, 3, 2, 0, 3, 1];
const VALUES: [i64; 6] = [5, 7, 11, 13, 17, 19];

/// Proves that `results` is `(key^2 * is_odd(key) + 1) * value`, over three layers of which the
/// first reads the look-up too. A table without derived columns shares the first layer.
fn create_instance(results: [i64; 6]) -> Instance {
    let mut instance = create_example();
    let mut table = Table::new("layers", 6);
    let [key, value, result] = [KEYS, VALUES, results].map(|x| instance.add_column(&mut table, x));
    let is_odd = table.add_column(Column::Lookup {
        index: key,
        values: create_integers([0, 1, 0, 1]).into(),
    });
    let (square, one) = (table.multiply(key, key), table.add_constant(1));
    let square = table.add_column(Column::Derived(square));
    let product = table.multiply(square, is_odd);
    let factor = table.add(product, one);
    let factor = table.add_column(Column::Derived(factor));
    let expected = table.multiply(factor, value);
    let difference = table.subtract(expected, result);
    table.assert_zero("result", difference);
    let is_even = table.subtract(one, is_odd);
    let both = table.multiply(is_odd, is_even);
    table.assert_zero("boolean", both);
    instance.program.tables.push(table);
    instance
}

const RESULTS: [i64; 6] = [10, 70, 11, 13, 170, 38];
/// The results if the square of row 0 were 2.
const FALSE_RESULTS: [i64; 6] = [15, 70, 11, 13, 170, 38];

/// Adds `differences[i]` to value `position` of the `i`th message of `kind`.
fn verify_changed(
    instance: &Instance,
    kind: MessageKind,
    position: usize,
    differences: &[Scalar],
) -> Result<(), VerifyError> {
    let mut differences = differences.iter();
    let output = instance.prove_with(Backend::default(), &mut |sent_kind, values| {
        if sent_kind == kind
            && let Some(difference) = differences.next()
        {
            values[position] += difference;
        }
    });
    assert_eq!(differences.len(), 0, "too few messages of kind {kind:?}");
    instance.verify(&output.proof).map(drop)
}

#[test]
fn the_first_layer_reads_the_true_derived_columns() {
    for (results, holds) in [(RESULTS, true), (FALSE_RESULTS, false)] {
        let instance = create_instance(results);
        assert_eq!(
            (instance.check().is_ok(), instance.is_provable()),
            (holds, holds)
        );
    }
}

#[test]
fn a_false_derived_column_that_satisfies_all_its_readers_is_rejected() {
    // The second column is stored as 1 minus the factor. Each cheat is false in one layer only.
    for differences in [[Scalar::ONE, Scalar::ZERO], [Scalar::ZERO, -Scalar::ONE]] {
        let instance = create_instance(FALSE_RESULTS);
        let verdict = verify_changed(&instance, MessageKind::DerivedColumn, 0, &differences);
        assert_eq!(verdict, Err(VerifyError::FalseRelation));
    }
}

#[test]
fn a_false_evaluation_of_any_input_of_a_layer_is_rejected() {
    let instance = create_instance(RESULTS);
    for differences in [&[Scalar::ONE][..], &[Scalar::ZERO, Scalar::ONE]] {
        for position in 0..2 {
            let verdict =
                verify_changed(&instance, MessageKind::LayerInputs, position, differences);
            assert_eq!(verdict, Err(VerifyError::FalseRelation));
        }
    }
}

#[test]
fn errors_in_two_derived_columns_do_not_cancel() {
    let (mut instance, mut table) = (Instance::default(), Table::new("squares", MIN_ROW_BITS));
    for (value, false_square) in [(3, 9 + 1), (4, 16 - 1)] {
        let [value, result] = [value, false_square].map(|x| instance.add_column(&mut table, [x]));
        let square = table.multiply(value, value);
        let square = table.add_column(Column::Derived(square));
        let difference = table.subtract(square, result);
        table.assert_zero("square", difference);
    }
    instance.program.tables.push(table);
    let differences = [Scalar::ONE, -Scalar::ONE];
    let verdict = verify_changed(&instance, MessageKind::DerivedColumn, 0, &differences);
    assert_eq!(verdict, Err(VerifyError::FalseRelation));
}
