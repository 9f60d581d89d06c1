//! The proofs over the outputs of pieces: merges, which output hidden tables as a piece does, and
//! final steps, which reveal a result.

mod aggregates;
mod inputs;
mod ranges;
pub(crate) mod reveal;
pub(crate) mod splitting;
mod statement;
mod text_width;

use std::sync::Arc;

pub use ranges::{Cut, MAX_RANGE_COUNT};
use serde::{Deserialize, Serialize};
pub use splitting::{KeyRanges, exceeds_row_count};
pub use statement::{MergeSecret, MergeStatement};
use tallyhouse_commit::{BatchVerifier, Commitment, ProverKey};
use tallyhouse_plan::{QueryResult, Suppression};
use tallyhouse_primitives::{Digest, I256, IntVector, Level};

use self::{inputs::PageReader, reveal::build_final};
use crate::{
    CircuitError, Cost, InputData, PieceProof, PieceSecret, PieceStatement, QueryCircuit,
    TreeStorage, VerifiedPiece,
    builder::{Builder, CircuitProof, Role},
    cost::estimate_bounded_cost,
    gadgets::GroupShape,
    partial::{OutputTable, commit_outputs},
};

/// The transcript also absorbs the program and the commitments, which determine a merge's outputs.
const MERGE_CONTEXT: &[u8] = b"tallyhouse/circuit/merge/v2";

/// A zero-knowledge proof of a [`FinalStatement`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalProof(pub(crate) CircuitProof);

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
        let inputs = Vec::from_iter(self.iter_commitments(query));
        Ok(VerifiedPiece {
            partials: query.partials.clone(),
            tables,
            commitments: (builder.finish()).verify(batch, MERGE_CONTEXT, &inputs, &proof.0)?,
        })
    }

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
        &self,
        builder: &'a Builder<'a>,
        query: &QueryCircuit,
    ) -> Result<Vec<OutputTable>, CircuitError> {
        self.check_shape(query)?;
        if self.range.is_some() {
            return Err(CircuitError::MalformedProof("a merge has a key range"));
        }
        builder.set_version(query.version);
        builder.set_fixed_classes(query.has_fixed_classes);
        let inputs = PageReader::new(builder, self, 0).read_tables(self);
        Ok(commit_outputs(builder, &query.partials, &inputs))
    }

    fn iter_commitments(&self, query: &QueryCircuit) -> impl Iterator<Item = Commitment> {
        (self.list_pages(query.geometry).into_iter()).map(|page| page.commitment)
    }
}

impl FinalStatement<'_> {
    /// Computes and proves the result, on the current rayon pool. `scan_inputs` follows
    /// [`PieceStatement::list_inputs`]. It stops before any proving at a hidden table of more than
    /// `max_group_count` groups.
    ///
    /// A secret that fails [`check_secret`](crate::check_secret) yields an error or an invalid proof.
    pub fn prove_result(
        self,
        key: &ProverKey,
        secret: &MergeSecret,
        scan_inputs: &[InputData],
        max_group_count: usize,
    ) -> Result<(QueryResult, FinalProof), CircuitError> {
        let (pages, page_units) = secret.open_pages(self.query, self.merged)?;
        let (vectors, mut units) = match self.scan {
            Some(scan) => scan.open_inputs(scan_inputs)?,
            None => Default::default(),
        };
        units.extend(page_units);
        let mut parts = Vec::from_iter(vectors.iter().map(|vector| vector.as_slice()));
        parts.extend(pages.iter().map(IntVector::as_slice));
        let mut builder = Builder::new(self.query.geometry, Role::Prover { parts: &parts });
        builder.max_group_count = max_group_count;
        let result = build_final(&builder, self, None)?;
        if builder.has_excess_groups.get() {
            return Err(CircuitError::TooManyGroups(max_group_count));
        }
        let (proof, _) = (builder.finish()).prove(key, &self.bind_context(), &parts, &units)?;
        Ok((result, FinalProof(proof)))
    }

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
        build_final(&builder, self, Some(result))?;
        let mut commitments = self.scan.map_or(Vec::new(), |x| x.commitments.clone());
        commitments.extend(self.merged.iter_commitments(self.query));
        (builder.finish()).verify(batch, &self.bind_context(), &commitments, &proof.0)?;
        Ok(())
    }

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
        [&self.query.plan_digest.0, self.context].concat()
    }
}

/// Calls [`FinalStatement::prove_result`] for whole `pieces` and no scan.
pub fn prove_final(
    key: &ProverKey,
    query: &QueryCircuit,
    context: &[u8],
    pieces: &[(&VerifiedPiece, &PieceSecret)],
) -> Result<(QueryResult, FinalProof), CircuitError> {
    let (pieces, secrets): (_, Vec<_>) =
        (pieces.iter().map(|x| (Arc::new(x.0.clone()), x.1))).unzip();
    let merged = &MergeStatement::new(pieces);
    let statement = FinalStatement {
        query,
        context,
        merged,
        scan: None,
    };
    statement.prove_result(
        key,
        &merged.select_secret(query.geometry, &secrets)?,
        &[],
        usize::MAX,
    )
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
