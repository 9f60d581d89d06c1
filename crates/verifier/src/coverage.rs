//! The check that the scans of an answer read each row exactly once for each aggregate.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_circuit::{PieceStatement, QueryCircuit};
use tallyhouse_ledger_types::{Header, ManifestProof, ManifestUnit, ViewId};
use tallyhouse_schema::VectorIndex;

use crate::{
    Answer, AnswerError, BoundView, CompiledQuery, FinalStep, GenerationProof, SegmentScope,
    parallel::map_pieces,
};

/// The untrusted inputs of the scans of a whole plan, or of one of its parts.
struct ScanInputs<'a> {
    query: &'a CompiledQuery,
    scope: SegmentScope<'a>,
    manifest: &'a ManifestProof,
    generations: Option<&'a GenerationProof>,
    vectors: &'a BTreeSet<VectorIndex>,
}

/// Returns the statement of each piece and then of a whole final step, after the circuit that has built it.
///
/// # Soundness
///
/// The caller has verified `header`. `parts` are the result of [`Answer::derive_parts`] for `query`, and
/// `views` were bound to it.
pub(crate) fn build_statements<'a>(
    header: &Header,
    (query, parts): (&'a CompiledQuery, &'a [CompiledQuery]),
    answer: &'a Answer,
    views: &BTreeMap<ViewId, BoundView>,
) -> Result<Vec<(&'a QueryCircuit, PieceStatement)>, AnswerError> {
    let division = answer.division.as_deref();
    let divided_segments = division.map_or(&[][..], |x| &x.segments);
    let whole = ScanInputs {
        query,
        scope: SegmentScope::Outside(divided_segments),
        manifest: &answer.manifest,
        generations: answer.generations.as_ref(),
        vectors: &answer.vectors,
    };
    let manifests = division.into_iter().flat_map(|x| &x.manifests);
    let parts = parts.iter().zip(manifests).map(|(query, part)| ScanInputs {
        query,
        scope: SegmentScope::Within(divided_segments),
        manifest: &part.manifest,
        generations: part.generations.as_ref(),
        vectors: &part.vectors,
    });

    let mut scans = Vec::from_iter(
        (answer.pieces.iter()).map(|x| (&x.unit_indexes, &x.covers, &x.code_limits)),
    );
    if scans.iter().any(|(indexes, ..)| indexes.is_empty()) {
        return Err(AnswerError::EmptyPiece);
    }
    if let FinalStep::Whole(step) = &answer.final_step {
        scans.push((&step.unit_indexes, &step.covers, &step.code_limits));
    }
    let get_part = |scan: usize| Some(usize::from((*division?.piece_parts.get(scan)?)?));
    let mut statements = BTreeMap::new();
    let parts = parts.enumerate().map(|(index, x)| (Some(index), x));
    for (part, inputs) in std::iter::once((None, whole)).chain(parts) {
        let (query, units) = (inputs.query, inputs.verify_units(header, views)?);
        let extremes = query.find_time_extremes().filter(|_| division.is_none());
        let is_required = |unit: &ManifestUnit| {
            let days = query.list_column_days(unit.info.days, &unit.column_days);
            (extremes.as_ref()).is_none_or(|x| !x.is_unaffected(&answer.result, &days))
        };
        let own_scans = (scans.iter().enumerate()).filter(|(index, _)| get_part(*index) == part);
        let indexes = own_scans.clone().map(|(_, (indexes, ..))| *indexes);
        let cover = resolve_cover(indexes, &units, is_required)?;
        let built = map_pieces(own_scans.zip(cover).collect(), |((index, scan), units)| {
            let ((_, covers, code_limits), vectors) = (scan, inputs.vectors);
            let (statement, _) =
                query.build_covered_statement(&units, vectors, covers, code_limits, views)?;
            Ok((index, (query.circuit(), statement)))
        });
        statements.extend(built?);
    }
    match statements.len() == scans.len() {
        true => Ok(statements.into_values().collect()),
        false => Err(AnswerError::UnknownPart),
    }
}

impl ScanInputs<'_> {
    /// Returns the units of the scope that the query reads, and then the shards of its generations.
    fn verify_units(
        &self,
        header: &Header,
        views: &BTreeMap<ViewId, BoundView>,
    ) -> Result<Vec<ManifestUnit>, AnswerError> {
        let (query, mut shards) = (self.query, Vec::new());
        let mut manifest_query =
            query.build_manifest_query(self.vectors.clone(), !views.is_empty());
        if let Some(generations) = self.generations {
            shards = generations.verify_shards(header, query, views)?;
        }
        if query.can_read_generations() {
            let covers = self.generations.iter().flat_map(|x| &x.covers);
            manifest_query.merged_segments =
                (self.scope).list_omitted_segments(covers.map(|x| x.id.segments))?;
        }
        let mut manifest = self.manifest.verify_sparse(header, &manifest_query)?;
        let (expected, actual) = (query.head_digest(), manifest.head.compute_digest());
        if actual != expected {
            return Err(AnswerError::WrongCommitment { expected, actual });
        }
        (manifest.units).retain(|unit| self.scope.contains_unit(unit.number));
        query.retain_covered_units(&mut manifest.units, |unit| (unit.info, &unit.column_days));
        manifest.units.extend(shards);
        Ok(manifest.units)
    }
}

/// Returns the units of each scan, if the scans contain every required unit, and no unit twice.
fn resolve_cover<'a>(
    scans: impl Iterator<Item = &'a Vec<u32>>,
    units: &'a [ManifestUnit],
    is_required: impl Fn(&ManifestUnit) -> bool,
) -> Result<Vec<Vec<&'a ManifestUnit>>, AnswerError> {
    let mut uncovered = Vec::from_iter(units.iter().map(Some));
    let mut take_unit = |index: &u32| {
        let unknown = AnswerError::UnknownUnit {
            index: *index,
            unit_count: units.len(),
        };
        uncovered
            .get_mut(*index as usize)
            .ok_or(unknown)?
            .take()
            .ok_or(AnswerError::RepeatedUnit(*index))
    };
    let resolve_scan = |indexes: &Vec<u32>| indexes.iter().map(&mut take_unit).collect();
    let cover = scans.map(resolve_scan).collect::<Result<_, _>>()?;
    match uncovered
        .iter()
        .position(|unit| unit.is_some_and(&is_required))
    {
        Some(index) => Err(AnswerError::OmittedUnit(index)),
        None => Ok(cover),
    }
}
