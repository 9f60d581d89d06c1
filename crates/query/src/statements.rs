//! The statements of a query's proofs, as coordinators and workers build them.

use std::collections::BTreeSet;

use tallyhouse_circuit::{FinalStatement, MergeStatement, PieceStatement};
use tallyhouse_ledger::{CompressedPoint, LaneId, ManifestUnit};
use tallyhouse_rpc::RpcError;
use tallyhouse_schema::VectorIndex;
use tallyhouse_verifier::{AnswerError, Source};
use tallyhouse_views::Cover;
use tallyhouse_witness::{Cost, FinalStatementExt};

use crate::{admission::AdmittedQuery, scheduler::JobCost};

/// A prover holds its result as rows, as evaluated cells and as public columns.
const RESULT_COPY_COUNT: u64 = 3;

impl From<Cost> for JobCost {
    fn from(cost: Cost) -> Self {
        Self {
            cpu_time: std::time::Duration::from_nanos(cost.cpu_nanoseconds),
            memory_bytes: cost.memory_bytes,
        }
    }
}

/// Returns the vectors that `statement` reads from the units for whose index `has_cover` is false.
pub fn list_unit_vectors(
    statement: &PieceStatement,
    sources: &[Source],
    has_cover: impl Fn(usize) -> bool,
) -> BTreeSet<VectorIndex> {
    let inputs = statement.list_inputs().iter();
    let uncovered = inputs.filter(|input| !has_cover(sources[input.unit].unit));
    uncovered.map(|input| input.vector).collect()
}

impl AdmittedQuery {
    pub fn build_statement(
        &self,
        units: &[ManifestUnit],
        covers: &[Option<Cover>],
    ) -> Result<(PieceStatement, Vec<Source>), AnswerError> {
        let (units, vectors) = (
            Vec::from_iter(units),
            &self.compiled.manifest_query().vectors,
        );
        (self.compiled).build_covered_statement(&units, vectors, covers, &self.views.bound)
    }

    /// Returns the statement that reads no view, for estimates and cache keys. A shard counts as a
    /// segment with the same bounds.
    pub fn build_raw_statement(&self, units: &[ManifestUnit]) -> Result<PieceStatement, RpcError> {
        let (mut units, vector_count) =
            (units.to_vec(), self.compiled.manifest_query().vectors.len());
        for shard in units.iter_mut().filter(|unit| unit.id.is_shard()) {
            shard.id.lane = LaneId::Late;
            shard.info.row_count = self.get_geometry().row_capacity(shard.info.level) as u32;
            shard.commitments = vec![CompressedPoint([0; 48]); vector_count];
        }
        let built = self.build_statement(&units, &vec![None; units.len()]);
        Ok(built.map_err(RpcError::invalid)?.0)
    }

    pub fn build_final_statement<'a>(
        &'a self,
        merged: &'a MergeStatement,
        scan: Option<&'a PieceStatement>,
    ) -> FinalStatement<'a> {
        FinalStatement {
            query: self.compiled.circuit(),
            context: &self.context.0,
            merged,
            scan,
        }
    }

    /// Returns the cost of a final step, and a bound on the memory of its decoded result. A step
    /// beyond the limits of a program needs `u64::MAX` bytes.
    pub fn estimate_final_cost(
        &self,
        merged: &MergeStatement,
        scan: Option<&PieceStatement>,
        max_group_count: usize,
    ) -> (JobCost, u64) {
        let statement = self.build_final_statement(merged, scan);
        let Ok(mut cost) = statement.estimate_cost(max_group_count) else {
            let cost = JobCost {
                memory_bytes: u64::MAX,
                ..JobCost::default()
            };
            return (cost, 0);
        };
        let result_bytes = (statement.count_max_rows() as u64)
            .saturating_mul(self.compiled.count_result_row_bytes() as u64);
        let copied_bytes = result_bytes.saturating_mul(RESULT_COPY_COUNT);
        cost.memory_bytes = cost.memory_bytes.saturating_add(copied_bytes);
        (cost.into(), result_bytes)
    }
}
