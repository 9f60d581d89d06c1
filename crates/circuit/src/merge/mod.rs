//! The proofs over the outputs of pieces: merges, which output hidden tables as a piece does, and
//! final steps, which reveal a result.

mod aggregates;
mod inputs;
pub mod ranges;
mod reduction;
pub mod reveal;
pub mod statement;
mod text_width;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
<<<<<<< HEAD
pub use splitting::{KeyRanges, exceeds_row_count};
pub use statement::{MergeSecret, MergeStatement};
use tallyhouse_commit::{BatchVerifier, Commitment, ProverKey};
use tallyhouse_plan::{QueryResult, Suppression};
use tallyhouse_primitives::{Digest, I256, IntVector, Level};
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
pub use splitting::{KeyRanges, exceeds_row_count};
pub use statement::{MergeSecret, MergeStatement};
use tallyhouse_commit::{BatchVerifier, Commitment, ProverKey};
use tallyhouse_plan::{QueryResult, Suppression};
use tallyhouse_primitives::{IntVector, Level};
=======
use tallyhouse_opening::{BatchVerifier, Commitment};
use tallyhouse_plan::QueryResult;
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)

use self::{inputs::PageReader, reveal::build_final};
use crate::{
<<<<<<< HEAD
    CircuitError, Cost, InputData, PieceProof, PieceSecret, PieceStatement, QueryCircuit,
    TreeStorage, VerifiedPiece,
    builder::{Builder, CircuitProof, Role},
    cost::estimate_bounded_cost,
    gadgets::GroupShape,
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
    CircuitError, Cost, InputData, PieceProof, PieceSecret, PieceStatement, QueryCircuit,
    VerifiedPiece,
    builder::{Builder, CircuitProof, Role},
    cost::{estimate_bounded_cost, estimate_cost},
    gadgets::GroupShape,
=======
    CircuitError, PieceProof, PieceStatement, QueryCircuit, VerifiedPiece,
    builder::{Builder, CircuitProof, FormatVersion},
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
    partial::{OutputTable, commit_outputs},
    query::Partials,
};

pub use ranges::{Cut, MAX_RANGE_COUNT};
pub use reduction::Reduction;
pub use statement::MergeStatement;

/// The transcript also absorbs the program and the commitments, which determine a merge's outputs.
pub const MERGE_CONTEXT: &[u8] = b"tallyhouse/circuit/merge/v2";

/// A zero-knowledge proof of a [`FinalStatement`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalProof(pub CircuitProof);

/// What a final step proves: that a [`QueryResult`] is that of `query` over the rows behind
/// `merged` and those of `scan`.
#[derive(Clone, Copy)]
pub struct FinalStatement<'a> {
    pub query: &'a QueryCircuit,
    /// The proof is valid for these bytes only.
    pub context: &'a [u8],
    pub merged: &'a MergeStatement,
    /// Units that the step reads itself, which saves the outputs and the opening of a piece.
    pub scan: Option<&'a PieceStatement>,
}

impl MergeStatement {
<<<<<<< HEAD
    /// Identifies the merge: it covers everything that [`Self::verify_outputs`] reads but the proof.
    pub fn compute_digest(&self, query: &QueryCircuit) -> Digest {
        let content = (
            query.geometry,
            query.version,
            &query.partials,
            query.has_fixed_classes,
            self,
        );
        Digest::hash_value("tallyhouse/circuit/merge-statement/v3", &content)
    }

    /// Proves the merge into hidden tables, on the current rayon pool. It stops before any proving at
    /// a table of more than `max_group_count` groups.
    ///
    /// A secret that fails [`check_secret`](crate::check_secret) yields an error or an invalid proof.
    pub fn prove_outputs(
        &self,
        key: &ProverKey,
        query: &QueryCircuit,
        secret: &MergeSecret,
        max_group_count: usize,
    ) -> Result<(PieceProof, PieceSecret), CircuitError> {
        let (pages, units) = secret.open_pages(query, self)?;
        let parts = Vec::from_iter(pages.iter().map(IntVector::as_slice));
        let mut builder = Builder::new(query.geometry, Role::Prover { parts: &parts });
        builder.max_group_count = max_group_count;
        self.build_outputs(&builder, query)?;
        if builder.has_excess_groups.get() {
            return Err(CircuitError::TooManyGroups(max_group_count));
        }
        let circuit = builder.finish();
        let (proof, outputs) = circuit.prove(key, MERGE_CONTEXT, &parts, &units)?;
        Ok((PieceProof(proof), PieceSecret::new(&circuit, outputs)))
    }

||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
    /// Proves the merge into hidden tables, on the current rayon pool.
    ///
    /// A secret that fails [`check_secret`](crate::check_secret) yields an error or an invalid proof.
    pub fn prove_outputs(
        &self,
        key: &ProverKey,
        query: &QueryCircuit,
        secret: &MergeSecret,
    ) -> Result<(PieceProof, PieceSecret), CircuitError> {
        let (pages, units) = secret.open_pages(query, self)?;
        let parts = Vec::from_iter(pages.iter().map(IntVector::as_slice));
        let builder = Builder::new(query.geometry, Role::Prover { parts: &parts });
        self.build_outputs(&builder, query)?;
        let circuit = builder.finish();
        let (proof, outputs) = circuit.prove(key, MERGE_CONTEXT, &parts, &units)?;
        Ok((PieceProof(proof), PieceSecret::new(&circuit, outputs)))
    }

=======
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
    /// Checks the field equations of `proof`, and adds its curve equations to `batch`. The result
    /// stands for the units of all pieces of the statement.
    ///
    /// # Soundness
    ///
    /// The result means nothing until [`BatchVerifier::verify`] succeeds.
    pub fn verify_outputs(
        &self,
        query: &QueryCircuit,
        proof: &PieceProof,
        batch: &mut BatchVerifier,
    ) -> Result<VerifiedPiece, CircuitError> {
        let builder = Builder::new(query.geometry, proof.0.get_verifier_role());
        let tables = self.build_outputs(&builder, query)?;
        let inputs = self.list_commitments(query)?;
        Ok(VerifiedPiece {
            partials: self.describe_outputs(query),
            tables,
            commitments: (builder.finish()?).verify(batch, MERGE_CONTEXT, &inputs, &proof.0)?,
        })
    }

<<<<<<< HEAD
    /// Estimates the cost of [`Self::prove_outputs`].
    pub fn estimate_cost(
        &self,
        query: &QueryCircuit,
        max_group_count: usize,
    ) -> Result<Cost, CircuitError> {
        estimate_bounded_cost(query.geometry, max_group_count, |builder| {
            self.build_outputs(builder, query).map(drop)
        })
    }

    pub(crate) fn build_outputs<'a>(
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
    /// Estimates the cost of [`Self::prove_outputs`].
    pub fn estimate_cost(&self, query: &QueryCircuit) -> Result<Cost, CircuitError> {
        estimate_cost(query.geometry, |builder| {
            self.build_outputs(builder, query).map(drop)
        })
    }

    pub(crate) fn build_outputs<'a>(
=======
    pub fn build_outputs<'a>(
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
        &self,
        builder: &'a Builder<'a>,
        query: &QueryCircuit,
    ) -> Result<Vec<OutputTable>, CircuitError> {
        self.check_shape(query)?;
        if self.range.is_some() != self.reduction.is_some() || !self.reduced.is_empty() {
            return Err(CircuitError::MalformedProof(
                "a merge has a key range or reduced inputs, or a reduction has no key range",
            ));
        }
        builder.set_version(query.version);
        builder.set_fixed_classes(query.has_fixed_classes);
        self.check_version(builder)?;
        let reader = PageReader::new(builder, self, 0)?;
        let inputs = reader.read_tables(self)?;
        let inputs = match (self.reduction, &query.outer) {
            (None, _) => inputs,
            (Some(_), Some(outer)) => self.aggregate_groups(&reader, (query, outer), &inputs)?,
            (Some(_), None) => Vec::from_iter(inputs.iter().map(|x| self.count_values(&reader, x))),
        };
        Ok(commit_outputs(
            builder,
            &self.describe_outputs(query),
            &inputs,
        )?)
    }

    pub fn describe_outputs(&self, query: &QueryCircuit) -> Partials {
        (self.reduction).map_or_else(|| query.partials.clone(), |x| x.describe_outputs(query))
    }

    /// Versions pack keys differently, and all ranges must agree on their order.
    fn check_version(&self, builder: &Builder) -> Result<(), CircuitError> {
        match self.range.is_some() && !builder.has_version(FormatVersion::V2) {
            true => Err(CircuitError::MalformedProof("format 1 has no key ranges")),
            false => Ok(()),
        }
    }

    fn list_commitments(&self, query: &QueryCircuit) -> Result<Vec<Commitment>, CircuitError> {
        let pages = self.list_pages(query.geometry)?;
        Ok(pages.iter().map(|page| page.commitment).collect())
    }
}

impl FinalStatement<'_> {
    /// Checks the field equations of `proof`, and adds its curve equations to `batch`.
    ///
    /// # Soundness
    ///
    /// `result` is proved only once [`BatchVerifier::verify`] succeeds. The scan and the statement
    /// of each piece must have the digest of one that `query` built, and those statements must
    /// cover each unit that can pass the filter exactly once.
    pub fn verify_result(
        self,
        result: &QueryResult,
        proof: &FinalProof,
        batch: &mut BatchVerifier,
    ) -> Result<(), CircuitError> {
        let builder = Builder::new(self.query.geometry, proof.0.get_verifier_role());
        build_final(&builder, self, result)?;
        let mut commitments = self.scan.map_or(Vec::new(), |x| x.commitments.clone());
        commitments.extend(self.merged.list_commitments(self.query)?);
        (builder.finish()?).verify(batch, &self.bind_context(), &commitments, &proof.0)?;
        Ok(())
    }

<<<<<<< HEAD
    /// Estimates the cost of [`Self::prove_result`].
    pub fn estimate_cost(self, max_group_count: usize) -> Result<Cost, CircuitError> {
        // Under suppression the table of groups is sized by capacity class, not by the result.
        let mut query = self.query.clone();
        query.plan.suppression.get_or_insert(Suppression {
            min_group_size: 1,
            contributors: None,
        });
        let statement = FinalStatement {
            query: &query,
            ..self
        };
        estimate_bounded_cost(query.geometry, max_group_count, |builder| {
            build_final(builder, statement, Some(&QueryResult::default())).map(drop)
        })
    }

    /// Returns a bound on the rows of the result. [`Self::estimate_cost`] must have succeeded.
    pub fn count_max_rows(self) -> usize {
        let (geometry, mut shapes) = (self.query.geometry, Vec::new());
        shapes.extend(
            self.scan
                .and_then(|x| x.list_output_shapes().into_iter().next()),
        );
        for slice in self.merged.list_slices(geometry) {
            let row_count = slice.pages.len() * geometry.row_capacity(Level::Page);
            shapes.extend((slice.partial == 0).then(|| GroupShape {
                max_group_count: slice.table.shape.max_group_count.min(row_count),
                ..slice.table.shape.clone()
            }));
        }
        let shape = GroupShape::merge(shapes.iter());
        // Each shown group has `min_group_size` rows. Only a compact proof counts on that, since the
        // first limit on groups must be the same for all plans that share their pieces.
        let rule = self.query.plan.suppression;
        let rule = rule.filter(|_| TreeStorage::get_current() == TreeStorage::Compact);
        let shown_count = rule.zip(shape.sum_bounds.first()).and_then(|(rule, rows)| {
            usize::try_from(rows.max / I256::from(rule.min_group_size.max(1))).ok()
        });
        (shape.count_possible_groups()).min(shown_count.unwrap_or(usize::MAX))
    }

    fn bind_context(self) -> Vec<u8> {
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
    /// Estimates the cost of [`Self::prove_result`].
    pub fn estimate_cost(self, max_group_count: usize) -> Result<Cost, CircuitError> {
        // Under suppression the table of groups is sized by capacity class, not by the result.
        let mut query = self.query.clone();
        query.plan.suppression.get_or_insert(Suppression {
            min_group_size: 1,
            contributors: None,
        });
        let statement = FinalStatement {
            query: &query,
            ..self
        };
        estimate_bounded_cost(query.geometry, max_group_count, |builder| {
            build_final(builder, statement, Some(&QueryResult::default())).map(drop)
        })
    }

    /// Returns a bound on the rows of the result. [`Self::estimate_cost`] must have succeeded.
    pub fn count_max_rows(self) -> usize {
        let (geometry, mut shapes) = (self.query.geometry, Vec::new());
        shapes.extend(
            self.scan
                .and_then(|x| x.list_output_shapes().into_iter().next()),
        );
        for slice in self.merged.list_slices(geometry) {
            let row_count = slice.pages.len() * geometry.row_capacity(Level::Page);
            shapes.extend((slice.partial == 0).then(|| GroupShape {
                max_group_count: slice.table.shape.max_group_count.min(row_count),
                ..slice.table.shape.clone()
            }));
        }
        GroupShape::merge(shapes.iter()).count_possible_groups()
    }

    fn bind_context(self) -> Vec<u8> {
=======
    pub fn bind_context(self) -> Vec<u8> {
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
        [&self.query.plan_digest.0, self.context].concat()
    }
}

/// Calls [`FinalStatement::verify_result`] for whole `pieces` and no scan.
pub fn verify_final(
    query: &QueryCircuit,
    context: &[u8],
    pieces: &[&VerifiedPiece],
    result: &QueryResult,
    proof: &FinalProof,
    batch: &mut BatchVerifier,
) -> Result<(), CircuitError> {
    let statement = FinalStatement {
        query,
        context,
        merged: &MergeStatement::new(pieces.iter().map(|x| Arc::new((*x).clone())).collect()),
        scan: None,
    };
    statement.verify_result(result, proof, batch)
}
