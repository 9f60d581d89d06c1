//! The division of an index's audit into substatements, each of which reads only some vectors.
//!
//! # Soundness
//!
//! The first proof commits to the *source row* of each row of the index, and the others read that
//! commitment. Each adds it to the key of its bus, against the row indexes of the unit. Those are
//! distinct, so the source rows are one permutation, by which every vector is copied.
//!
//! The key of a fingerprint combines all vectors of a row. Each proof but the last commits to that
//! combination over its own and the earlier proofs' vectors, and the next reads this *partial key*.

use tallyhouse_plan::Interval;
use tallyhouse_primitives::{CheckedSlice, IntVector, Level, require_item};
use tallyhouse_schema::VectorIndex;

use super::{AuditStatement, AuditedRows, InputTable, KeyRanks, read_inputs};
use crate::{
    CircuitError,
    builder::{TableRef, Wire},
};

/// What the source rows are to a program.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum SourceRows {
    Omitted,
    Output,
    /// Their pages follow [`AuditStatement::commitments`].
    Input,
}

/// What the partial keys of a fingerprint are to a program.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct PartialKeys {
    /// Their pages follow [`AuditStatement::commitments`] and those of the source rows.
    pub is_input: bool,
    pub is_output: bool,
}

impl KeyRanks {
    fn reads_vector(&self, vector: VectorIndex) -> bool {
        match self {
            Self::Codes(codes, _) => *codes == vector,
            Self::Quotients {
                digits, validity, ..
            } => *validity == Some(vector) || digits.iter().any(|digit| digit.vector == vector),
        }
    }
}

impl AuditStatement {
    /// Returns statements that together imply this one: itself if `further_count` is 0, and otherwise
    /// one for the vectors of the keys, and `further_count` for the other vectors.
    pub fn divide_vectors(&self, further_count: usize) -> Result<Vec<Self>, CircuitError> {
        if further_count == 0 {
            return Ok(vec![self.clone()]);
        }
        self.check_shape()?;
        if further_count > self.count_separable_vectors() {
            return Err(CircuitError::MalformedProof(
                "the audit has more further proofs than separable vectors",
            ));
        }
        let (key_positions, others) = self.partition_positions();
        let first = Self {
            keys: self.keys.clone(),
            page_bounds: self.page_bounds.clone(),
            ..self.select_vectors(&key_positions, 0, further_count)?
        };
        let further = (0..further_count).map(|index| {
            let [start, end] = [index, index + 1].map(|x| x * others.len() / further_count);
            self.select_vectors(
                require_item(others.get(start..end))?,
                index + 1,
                further_count,
            )
        });
        [Ok(first)].into_iter().chain(further).collect()
    }

    /// Returns the largest `further_count` of [`Self::divide_vectors`].
    pub fn count_separable_vectors(&self) -> usize {
        match self.rows.groups {
            Some(_) => 0,
            None => self.partition_positions().1.len(),
        }
    }

    /// Returns the positions in `view_vectors` that the keys read, and the other positions.
    fn partition_positions(&self) -> (Vec<usize>, Vec<usize>) {
        let vectors = &self.rows.view_vectors;
        let is_key = |vector: &VectorIndex| self.keys.iter().any(|key| key.reads_vector(*vector));
        (0..vectors.len()).partition(|position| vectors.get(*position).is_some_and(is_key))
    }

    /// Returns substatement number `index`, without keys, about the vectors at `positions`. In an index,
    /// the unit and each part have the same vectors.
    fn select_vectors(
        &self,
        positions: &[usize],
        index: usize,
        further_count: usize,
    ) -> Result<Self, CircuitError> {
        let vectors = self.rows.view_vectors.try_select(positions)?;
        let parts = self.commitments.chunks(self.rows.view_vectors.len());
        let commitments: Result<Vec<_>, _> = parts.map(|part| part.try_select(positions)).collect();
        Ok(Self {
            geometry: self.geometry,
            unit_level: self.unit_level,
            rows: AuditedRows {
                unit_vectors: if self.rows.is_shard {
                    Vec::new()
                } else {
                    vectors.clone()
                },
                view_vectors: vectors,
                source_rows: match index {
                    _ if self.rows.is_shard => SourceRows::Omitted,
                    0 => SourceRows::Output,
                    _ => SourceRows::Input,
                },
                partial_keys: PartialKeys {
                    is_input: self.challenge.is_some() && index > 0,
                    is_output: self.challenge.is_some() && index < further_count,
                },
                ..self.rows.clone()
            },
            keys: Vec::new(),
            page_bounds: vec![Default::default(); self.page_bounds.len()],
            blocks: self.blocks.clone(),
            commitments: commitments?.concat(),
            challenge: self.challenge,
        })
    }

    /// Reads column number `index` of those that earlier substatements have output.
    fn read_earlier_output<'a>(&self, table: TableRef<'a>, index: usize) -> Wire<'a> {
        let page_count = self.page_bounds.len();
        let pages = (self.commitments.len() + index * page_count..).take(page_count);
        read_inputs(table, Level::Page, &[0], &Vec::from_iter(pages)).get_wire(0)
    }

    pub(super) fn read_partial_key<'a>(&self, view: &InputTable<'a>) -> Option<Wire<'a>> {
        let index = usize::from(self.rows.source_rows == SourceRows::Input);
        (self.rows.partial_keys.is_input).then(|| self.read_earlier_output(view.table, index))
    }

    /// Returns the index of each row of `unit` and the source row of each row of `view`, unless the
    /// statement is undivided.
    pub(super) fn emit_row_indexes<'a>(
        &self,
        unit: &InputTable<'a>,
        view: &InputTable<'a>,
        source_rows: &[i32],
    ) -> Option<(Wire<'a>, Wire<'a>)> {
        let source_row = match self.rows.source_rows {
            SourceRows::Omitted => return None,
            SourceRows::Output => {
                let bounds = Interval::new(0, unit.row_count as u64);
                let get_values = |_| IntVector::I32(source_rows.to_vec());
                let wire = (view.table).add_short_witness(
                    "source row",
                    view.row_count,
                    bounds,
                    get_values,
                );
                wire.mark_output();
                wire
            }
            SourceRows::Input => self.read_earlier_output(view.table, 0),
        };
        Some((
            unit.table.read_index_bits(0, unit.table.row_bits),
            source_row,
        ))
    }
}
