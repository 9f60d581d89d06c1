//! Direct evaluation of a program: the definition of what a proof shows.

use std::collections::BTreeMap;

use tallyhouse_field::{Field, Scalar, ScalarExt};
use tallyhouse_primitives::{Geometry, I256};
use tallyhouse_proof::{
    LengthError,
    program::{Column, Expr, Interaction, Program, ProgramError, Table},
};

use crate::{Assignment, columns::ColumnData};

/// The first reason why a program does not hold for an assignment.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CheckError {
    #[error(transparent)]
    Program(#[from] ProgramError),
    #[error(transparent)]
    Length(#[from] LengthError),
    #[error("witness {witness} is not zero on padding row {row}")]
    Padding { witness: usize, row: usize },
    #[error("row {row} of table `{table}` looks up index {index}, expected less than {length}")]
    LookupIndex {
        table: String,
        row: usize,
        index: I256,
        length: usize,
    },
    #[error("constraint `{constraint}` is {value} on row {row} of table `{table}`, expected 0")]
    Constraint {
        table: String,
        constraint: String,
        row: usize,
        value: I256,
    },
    #[error("an expression is 0 on row {row} of table `{table}`, expected any other value")]
    Zero { table: String, row: usize },
    #[error("weight {position} of key {key:?} on bus {bus} sums to {sum}, expected 0")]
    Bus {
        bus: u32,
        key: Vec<I256>,
        position: usize,
        sum: I256,
    },
}

/// The non-zero sums so far, by bus, key without trailing zeros, and weight position.
type BusSums = BTreeMap<(u32, Vec<I256>, usize), Scalar>;

/// Evaluates every constraint of `program` on every row, without any cryptography.
pub fn check_program(
    geometry: Geometry,
    program: &Program,
    assignment: &Assignment,
) -> Result<(), CheckError> {
    program.validate(geometry)?;
    assignment.check_lengths(geometry, program)?;
    for (witness, values) in assignment.witnesses.iter().enumerate() {
        let mut padding = program.witnesses[witness].row_count..values.len();
        if let Some(row) = padding.find(|row| values.get_padded(*row) != Scalar::ZERO) {
            return Err(CheckError::Padding { witness, row });
        }
    }
    let mut sums = BusSums::new();
    for table in &program.tables {
        let committed = list_committed_columns(geometry, program, table, assignment);
        for row in 0..table.row_count() {
            let nodes = evaluate_row(table, &committed, row)?;
            check_constraints(table, &nodes, row)?;
            add_interactions(table, &nodes, &mut sums);
        }
    }
    match sums.into_iter().find(|(_, sum)| *sum != Scalar::ZERO) {
        None => Ok(()),
        Some(((bus, key, position), sum)) => Err(CheckError::Bus {
            bus,
            key,
            position,
            sum: sum.to_i256(),
        }),
    }
}

/// Returns the vector that each column of `table` reads, if any.
pub(crate) fn list_committed_columns<'a>(
    geometry: Geometry,
    program: &Program,
    table: &Table,
    assignment: &Assignment<'a>,
) -> Vec<ColumnData<'a>> {
    (table.columns().iter())
        .map(|column| match column {
            Column::Committed(vector) | Column::Next(vector) => {
                assignment.get_column(geometry, program, *vector)
            }
            _ => ColumnData::default(),
        })
        .collect()
}

/// Returns the value of every node of `table` on `row`.
pub(crate) fn evaluate_row(
    table: &Table,
    committed: &[ColumnData],
    row: usize,
) -> Result<Vec<Scalar>, CheckError> {
    let mut error = None;
    let nodes = table.evaluate_nodes(|column, nodes| match &table.columns()[column] {
        Column::Committed(_) => committed[column].get_value(row),
        Column::Next(_) => committed[column].get_value(row + 1),
        Column::Indicator(ranges) => u64::from(ranges.iter().any(|r| r.contains(&row))).into(),
        Column::IndexBits { shift, width } => ((row as u64 >> shift) % (1 << width)).into(),
        Column::Explicit(values) => Scalar::from_i256(values.as_slice().get_padded(row)),
        Column::Derived(definition) => nodes[definition.index()],
        Column::Lookup { index, values } => {
            let (index, length) = (nodes[index.index()].to_i256(), values.len());
            if index < 0 || index >= length as i128 {
                error.get_or_insert_with(|| CheckError::LookupIndex {
                    table: table.label.to_string(),
                    row,
                    index,
                    length,
                });
            }
            Scalar::from_i256(values.as_slice().get_padded(index.as_usize()))
        }
    });
    error.map_or(Ok(nodes), Err)
}

fn check_constraints(table: &Table, nodes: &[Scalar], row: usize) -> Result<(), CheckError> {
    for constraint in &table.constraints {
        let value = nodes[constraint.expression.index()];
        if value != Scalar::ZERO {
            return Err(CheckError::Constraint {
                table: table.label.to_string(),
                constraint: constraint.label.to_string(),
                row,
                value: value.to_i256(),
            });
        }
    }
    let interactions = (table.interactions.iter()).filter(|x| x.bus == Interaction::NONZERO_BUS);
    if (interactions.flat_map(|x| &x.key)).any(|key| nodes[key.index()] == Scalar::ZERO) {
        let table = table.label.to_string();
        return Err(CheckError::Zero { table, row });
    }
    Ok(())
}

fn add_interactions(table: &Table, nodes: &[Scalar], sums: &mut BusSums) {
    let get_value = |expression: &Expr| nodes[expression.index()];
    for interaction in &table.interactions {
        for (position, weight) in interaction.weights.iter().map(get_value).enumerate() {
            if weight == Scalar::ZERO {
                continue;
            }
            let mut key: Vec<I256> = (interaction.key.iter())
                .map(|part| get_value(part).to_i256())
                .collect();
            while key.pop_if(|part| *part == 0).is_some() {}
            *sums.entry((interaction.bus, key, position)).or_default() += weight;
        }
    }
}
