//! Joint pieces. The units of a statement are divided into *shares*, each of which has the circuit of a
//! piece. One program has those circuits and the merge of their outputs, so one proof serves them all.
//!
//! # Soundness
//!
//! Every unit is in exactly one share, whatever the prover names. The circuits share no vector and no
//! bus, so the program holds exactly if each of them does. The merge reads the commitments that the same
//! proof has for the shares' outputs, and the transcript absorbs them before any challenge.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyhouse_opening::{BatchVerifier, Commitment};
use tallyhouse_primitives::{Geometry, InvariantError};
use tallyhouse_proof::{Program, VectorId, check_length, program::limits};

use super::{MergeStatement, inputs::PageReader};
use crate::{
    CircuitError, PieceStatement, VerifiedPiece,
    builder::{Builder, Circuit, CircuitProof, FormatVersion, Role},
    partial::{OutputTable, commit_outputs},
    piece::outputs::build_outputs,
};

pub const MAX_SHARE_COUNT: usize = limits::SHARE_COUNT;

/// What the proof of a joint piece names, besides the classes of its merge.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    /// The share of each unit of the statement, up to the last one that it reads.
    pub share_indexes: Vec<u8>,
    /// Those of each share.
    pub capacity_classes: Vec<Vec<u8>>,
}

/// The circuit of one share, or of their merge.
pub struct JointCircuit {
    pub circuit: Circuit,
    pub tables: Vec<OutputTable>,
    /// One for each part.
    pub commitments: Vec<Commitment>,
}

impl PieceStatement {
    /// Returns the required length of [`Shares::share_indexes`].
    pub fn count_assigned_units(&self) -> usize {
        (self.list_inputs().iter()).fold(0, |count, input| count.max(input.unit + 1))
    }

    /// Returns the statement of each of `share_count` shares.
    pub fn list_shares(
        &self,
        share_indexes: &[u8],
        share_count: usize,
    ) -> Result<Vec<Self>, CircuitError> {
        let unit_count = self.count_assigned_units();
        check_length("share indexes", unit_count, share_indexes.len())?;
        if self.version < FormatVersion::V4
            || !(2..=MAX_SHARE_COUNT).contains(&share_count)
            || (share_indexes.iter()).any(|index| usize::from(*index) >= share_count)
        {
            return Err(CircuitError::MalformedProof(
                "a joint piece needs format 4, 2 to 8 shares, and one of them for each unit",
            ));
        }
        let select_share = |index: u8| {
            self.select_units(|unit| share_indexes.get(unit) == Some(&index), index == 0)
        };
        Ok((0..share_count as u8)
            .map(select_share)
            .collect::<Result<_, _>>()?)
    }
}

impl JointCircuit {
    pub fn for_share<'a>(
        builder: &'a Builder<'a>,
        share: &PieceStatement,
    ) -> Result<Self, CircuitError> {
        Ok(Self {
            tables: build_outputs(builder, share)?,
            circuit: builder.finish()?,
            commitments: share.commitments.clone(),
        })
    }

    pub fn for_merge<'a>(
        builder: &'a Builder<'a>,
        statement: &PieceStatement,
        merge: &MergeStatement,
    ) -> Result<Self, CircuitError> {
        let pages = merge.list_pages(statement.geometry)?;
        Ok(Self {
            tables: merge_shares(builder, statement, merge)?,
            circuit: builder.finish()?,
            commitments: pages.iter().map(|page| page.commitment).collect(),
        })
    }

    /// Calls `build` without witnesses. It must read exactly `capacity_classes`.
    pub fn from_classes(
        statement: &PieceStatement,
        capacity_classes: &[u8],
        build: impl for<'a> FnOnce(&'a Builder<'a>) -> Result<Self, CircuitError>,
    ) -> Result<Self, CircuitError> {
        let role = Role::Verifier {
            version: statement.version,
            capacity_classes,
        };
        let built = build(&Builder::new(statement.geometry, role))?;
        let expected_count = built.circuit.capacity_classes.len();
        check_length("capacity classes", expected_count, capacity_classes.len())?;
        // The callers allocate by the sizes of its witnesses.
        built.circuit.program.validate(statement.geometry)?;
        Ok(built)
    }

    /// Takes one item for each unit of the circuit's witnesses from `units`, and returns those of each
    /// output.
    pub fn take_outputs<T: Clone>(
        &self,
        geometry: Geometry,
        units: &mut &[T],
    ) -> Result<Vec<Vec<T>>, CircuitError> {
        let (program, mut outputs) = (&self.circuit.program, Vec::new());
        for (index, witness) in program.witnesses.iter().enumerate() {
            let unit_count = program.list_units(geometry, VectorId::Witness(index)).len();
            let pages = (units.split_off(..unit_count))
                .ok_or(CircuitError::MalformedProof("it has too few commitments"))?;
            outputs.extend(witness.is_output.then(|| pages.to_vec()));
        }
        Ok(outputs)
    }

    /// As [`Self::take_outputs`], and describes them.
    pub fn take_piece(
        &self,
        statement: &PieceStatement,
        commitments: &mut &[Commitment],
    ) -> Result<VerifiedPiece, CircuitError> {
        Ok(VerifiedPiece {
            partials: statement.partials.clone(),
            tables: self.tables.clone(),
            commitments: self.take_outputs(statement.geometry, commitments)?,
        })
    }

    pub fn list_input_commitments(&self) -> Result<Vec<Vec<Commitment>>, InvariantError> {
        self.circuit.gather_inputs(&self.commitments)
    }
}

/// Adds the merge of the outputs of the shares of `statement`, and returns its output tables.
pub fn merge_shares<'a>(
    builder: &'a Builder<'a>,
    statement: &PieceStatement,
    merge: &MergeStatement,
) -> Result<Vec<OutputTable>, InvariantError> {
    builder.set_version(statement.version);
    builder.set_fixed_classes(statement.has_fixed_classes);
    let inputs = PageReader::new(builder, merge, 0)?.read_tables(merge)?;
    commit_outputs(builder, &statement.partials, &inputs)
}

/// Returns the program of the `circuits` of all shares and then of their merge, which is in the last share.
pub fn join_programs(circuits: &[&JointCircuit]) -> Program {
    let mut program = Program::default();
    for (index, part) in circuits.iter().enumerate() {
        if index > 0 && index + 1 < circuits.len() {
            program.start_share();
        }
        program.append_program(part.circuit.program.clone());
    }
    program
}

/// The part of [`verify_piece`](crate::verify_piece) for a `proof` that names `shares`.
pub(crate) fn verify_joint_piece(
    statement: &PieceStatement,
    proof: &CircuitProof,
    shares: &Shares,
    batch: &mut BatchVerifier,
) -> Result<VerifiedPiece, CircuitError> {
    let Some(messages) = (proof.proof.as_ref()).filter(|_| proof.version == statement.version)
    else {
        return Err(CircuitError::MalformedProof(
            "it is empty, or its version is not that of the table's format",
        ));
    };
    let statements = statement.list_shares(&shares.share_indexes, shares.capacity_classes.len())?;
    let mut commitments = messages.messages.commitments.as_slice();
    let (mut circuits, mut outputs) = (Vec::new(), Vec::new());
    for (share, classes) in statements.iter().zip(&shares.capacity_classes) {
        let circuit =
            JointCircuit::from_classes(statement, classes, |x| JointCircuit::for_share(x, share))?;
        outputs.push(Arc::new(circuit.take_piece(statement, &mut commitments)?));
        circuits.push(circuit);
    }
    let merge = MergeStatement::new(outputs);
    let merged = JointCircuit::from_classes(statement, &proof.capacity_classes, |builder| {
        JointCircuit::for_merge(builder, statement, &merge)
    })?;
    let circuits = Vec::from_iter(circuits.iter().chain([&merged]));
    let inputs = circuits.iter().map(|x| x.list_input_commitments());
    let inputs = inputs.collect::<Result<Vec<_>, _>>()?.concat();
    let context = proof.version.bind_context(&statement.digest().0);
    tallyhouse_proof::verify(
        batch,
        &context,
        &join_programs(&circuits),
        &inputs,
        messages,
    )?;
    merged.take_piece(statement, &mut commitments)
}
