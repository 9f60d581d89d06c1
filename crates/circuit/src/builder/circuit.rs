//! A finished program, and its proof.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyhouse_commit::{BatchVerifier, Commitment, ProverKey};
use tallyhouse_plan::Interval;
use tallyhouse_primitives::IntSlice;
use tallyhouse_proof::{
    Assignment, CommittedPage, InputUnit, Program, Proof, ValueVector, check_length,
};

use super::Role;
use crate::CircuitError;

#[derive(Debug, Default)]
pub(crate) struct Circuit {
    pub program: Program,
    /// For each input, the index of each of its units in the caller's list of parts.
    pub input_parts: Vec<Vec<usize>>,
    /// Empty for the verifier.
    pub witnesses: Vec<Arc<ValueVector>>,
    /// The honest bounds of each witness, for cost estimates.
    pub witness_bounds: Vec<Interval>,
    pub capacity_classes: Vec<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FormatVersion {
    V1,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CircuitProof {
    version: FormatVersion,
    pub capacity_classes: Vec<u8>,
    /// Absent exactly if the program has no tables.
    pub proof: Option<Proof>,
}

impl CircuitProof {
    pub fn get_verifier_role(&self) -> Role<'_> {
        Role::Verifier {
            capacity_classes: &self.capacity_classes,
        }
    }
}

impl Circuit {
    pub fn build_assignment<'a>(&'a self, parts: &[IntSlice<'a>]) -> Assignment<'a> {
        Assignment {
            inputs: self.gather_inputs(parts),
            witnesses: self.witnesses.iter().map(|x| x.as_values()).collect(),
        }
    }

    /// Returns the proof and the pages of each output. `units` holds one entry for each part.
    pub fn prove(
        &self,
        key: &ProverKey,
        context: &[u8],
        parts: &[IntSlice],
        units: &[InputUnit],
    ) -> Result<(CircuitProof, Vec<Vec<CommittedPage>>), CircuitError> {
        let mut proof = CircuitProof {
            version: FormatVersion::V1,
            capacity_classes: self.capacity_classes.clone(),
            proof: None,
        };
        if self.program.tables.is_empty() {
            return Ok((proof, Vec::new()));
        }
        let (assignment, inputs) = (self.build_assignment(parts), self.gather_inputs(units));
        let rng = &mut rand::rng();
        let output =
            tallyhouse_proof::prove(key, context, &self.program, &assignment, &inputs, rng)?;
        proof.proof = Some(output.proof);
        Ok((proof, output.outputs))
    }

    /// Returns the page commitments of each output. `commitments` holds one for each part.
    pub fn verify(
        &self,
        batch: &mut BatchVerifier,
        context: &[u8],
        commitments: &[Commitment],
        proof: &CircuitProof,
    ) -> Result<Vec<Vec<Commitment>>, CircuitError> {
        let expected_count = self.capacity_classes.len();
        check_length(
            "capacity classes",
            expected_count,
            proof.capacity_classes.len(),
        )?;
        match (&proof.proof, self.program.tables.is_empty()) {
            (None, true) => Ok(Vec::new()),
            (Some(proof), false) => {
                let inputs = self.gather_inputs(commitments);
                Ok(tallyhouse_proof::verify(
                    batch,
                    context,
                    &self.program,
                    &inputs,
                    proof,
                )?)
            }
            (None, false) => Err(CircuitError::MalformedProof("it is empty")),
            (Some(_), true) => Err(CircuitError::MalformedProof("there is nothing to prove")),
        }
    }

    /// Arranges one item for each part as the program's inputs and their units.
    fn gather_inputs<T: Clone>(&self, parts: &[T]) -> Vec<Vec<T>> {
        let gather = |indexes: &Vec<usize>| indexes.iter().map(|x| parts[*x].clone()).collect();
        self.input_parts.iter().map(gather).collect()
    }
}
