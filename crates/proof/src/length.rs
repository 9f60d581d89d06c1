//! Checks of the lengths of lists.

use crate::Program;

/// A list whose length differs from what the program declares.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {expected} {items}, got {actual}")]
pub struct LengthError {
    pub items: &'static str,
    pub expected: usize,
    pub actual: usize,
}

/// Checks that there are `expected` of `items`.
pub fn check_length(
    items: &'static str,
    expected: usize,
    actual: usize,
) -> Result<(), LengthError> {
    if expected != actual {
        return Err(LengthError {
            items,
            expected,
            actual,
        });
    }
    Ok(())
}

/// Checks that `inputs` has one entry for each unit of each input of `program`.
pub fn check_unit_counts<T>(program: &Program, inputs: &[Vec<T>]) -> Result<(), LengthError> {
    check_length("inputs", program.inputs.len(), inputs.len())?;
    (program.inputs.iter().zip(inputs))
        .try_for_each(|(shapes, units)| check_length("input units", shapes.len(), units.len()))
}
