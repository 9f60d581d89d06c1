//! Audits: proofs that the parts of a view hold exactly the rows, or the groups, of one unit.

mod computed;
mod division;
mod fingerprint;
mod groups;
mod input_sizes;
mod row_checks;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyhouse_opening::{BatchVerifier, Commitment};
use tallyhouse_plan::{DaysByColumn, Expr, Interval, TableBounds};
use tallyhouse_primitives::{
    Digest, Geometry, I256, IntVector, Level, codec::Extension, require_item,
};
use tallyhouse_proof::{Column, ProgramError, UnitShape, check_length};
use tallyhouse_schema::{Dictionaries, Digit, Layout, TableSchema, VectorIndex};

use self::{
    computed::ComputedTerms,
    division::{PartialKeys, SourceRows},
    groups::GroupTerms,
    input_sizes::list_value_bytes,
};
pub use self::{computed::ExtremeWitness, row_checks::RowChecks};
use super::Rollup;
use crate::{
    CircuitError,
    builder::{Builder, CircuitProof, TableRef, Wire},
    interval::count_bits,
};

/// The transcript also starts with the program and its input commitments, which are the statement.
pub const CONTEXT: &[u8] = b"tallyhouse/view-audit/v2";
/// The difference of two packed keys of this many bits cannot wrap in the field.
const MAX_PACKED_KEY_BITS: usize = 240;

/// A sort key, as an order-preserving map from a row to a rank in `0..count_ranks()`.
#[derive(Debug, Clone)]
pub enum KeyRanks {
    /// The rank of each dictionary code.
    Codes(VectorIndex, Vec<i64>),
    /// NULL has rank 0. The quotients of the digits' value by `divisor` follow in increasing order.
    Quotients {
        /// Least significant first. The first weight divides the others and `divisor`.
        digits: Vec<Digit>,
        divisor: i128,
        validity: Option<VectorIndex>,
    },
}

/// The claim that a view was derived correctly from a full unit.
#[derive(Debug, Clone)]
pub struct AuditStatement {
    pub geometry: Geometry,
    pub unit_level: Level,
    pub rows: AuditedRows,
    pub keys: Vec<KeyRanks>,
    /// For each page, the inclusive bounds of its rows' ranks, packed with the first key highest.
    pub page_bounds: Vec<[I256; 2]>,
    /// The first page of each block.
    pub blocks: Vec<usize>,
    /// Those of the unit's vectors, of the view's vectors in each part, and of any
    /// [witnesses](Self::count_witness_inputs).
    pub commitments: Vec<Commitment>,
    /// If set, the proof outputs a fingerprint of the view.
    pub challenge: Option<Digest>,
}

/// The vectors that an audit reads, and how those of the view follow from those of the unit.
#[derive(Debug, Clone)]
pub struct AuditedRows {
    unit_vectors: Vec<VectorIndex>,
    view_vectors: Vec<VectorIndex>,
    groups: Option<GroupTerms>,
    /// The memory of one value of each vector of the table.
    value_bytes: BTreeMap<VectorIndex, usize>,
    source_rows: SourceRows,
    partial_keys: PartialKeys,
    /// A shard has no unit. Only its fingerprint relates its rows to the table's.
    is_shard: bool,
    segment_part: SegmentPart,
    /// Set for the generations of a materialized view from format 5 on, whose extremes are then inputs.
    pub row_checks: Option<RowChecks>,
}

/// Whether the last of the audited parts has all rows, as one segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SegmentPart {
    Absent,
    /// It must equal the pages.
    AfterPages,
    /// It is one of the table's own segments, and no page has a commitment.
    Alone,
}

/// A zero-knowledge proof of an [`AuditStatement`]. Its shape depends on the statement and on the
/// prover's memory alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditProof {
    /// The proofs of the substatements after the first. See [`AuditStatement::divide_vectors`].
    #[serde(with = "Extension::<3>")]
    pub further: Vec<CircuitProof>,
    pub first: CircuitProof,
}

/// A table over committed vectors, which are zero from `row_count` on.
pub struct InputTable<'a> {
    table: TableRef<'a>,
    pub row_count: usize,
    wires: BTreeMap<VectorIndex, Wire<'a>>,
}

impl<'a> InputTable<'a> {
    #[track_caller]
    fn get_wire(&self, vector: VectorIndex) -> Wire<'a> {
        self.table.require_wire(self.wires.get(&vector))
    }

    fn select_wires(&self, vectors: &[VectorIndex]) -> Vec<Wire<'a>> {
        vectors
            .iter()
            .map(|vector| self.get_wire(*vector))
            .collect()
    }

    fn read_presence(&self) -> Wire<'a> {
        self.table.read_prefix_indicator(self.row_count)
    }
}

impl KeyRanks {
    /// Returns the least and the greatest quotient of a value with these `digits`.
    pub fn bound_quotients(digits: &[Digit], divisor: i128) -> [i128; 2] {
        let min: i128 = digits.iter().map(|x| x.min * x.weight).sum();
        let max: i128 = digits.iter().map(|x| x.max * x.weight).sum();
        [min, max].map(|value| value.div_euclid(divisor))
    }

    pub fn count_ranks(&self) -> I256 {
        match self {
            Self::Codes(_, ranks) => I256::from(ranks.len() as u64),
            Self::Quotients {
                digits, divisor, ..
            } => {
                let [min, max] = Self::bound_quotients(digits, *divisor);
                I256::from(max) - min + 2
            }
        }
    }

    fn emit_rank<'a>(&self, view: &InputTable<'a>) -> Wire<'a> {
        let (table, bounds) = (view.table, Interval::new(0, self.count_ranks() - 1));
        match self {
            Self::Codes(vector, ranks) => {
                let ranks = Arc::new(IntVector::I64(ranks.clone()));
                let [rank] =
                    (view.get_wire(*vector).with_bounds(bounds)).commit_lookup([(ranks, bounds)]);
                rank
            }
            Self::Quotients {
                digits,
                divisor,
                validity,
            } => {
                let scale = digits.first().map_or(1, |digit| digit.weight);
                let value = digits.iter().fold(table.add_constant(0), |sum, digit| {
                    let bounds = Interval::new(digit.min, digit.max);
                    sum + view.get_wire(digit.vector).with_bounds(bounds) * (digit.weight / scale)
                });
                let (quotient, _) = value.divide(table.add_constant(divisor / scale));
                let [min, _] = Self::bound_quotients(digits, *divisor);
                let is_valid = validity.map_or(table.add_constant(1), |x| view.get_wire(x));
                ((quotient - min + 1) * is_valid.with_bounds(Interval::BOOLEAN)).with_bounds(bounds)
            }
        }
    }
}

impl AuditedRows {
    /// `view_vectors` and `rollup` must be those of a view's validated definition.
    pub fn new(
        schema: &TableSchema,
        dictionaries: &Dictionaries,
        view_vectors: Vec<VectorIndex>,
        rollup: Option<&Rollup>,
    ) -> Self {
        let mut value_bytes = list_value_bytes(&Layout::new(schema));
        let Some(rollup) = rollup else {
            return Self {
                value_bytes,
                source_rows: SourceRows::Omitted,
                partial_keys: PartialKeys::default(),
                unit_vectors: view_vectors.clone(),
                view_vectors,
                groups: None,
                is_shard: false,
                segment_part: SegmentPart::Absent,
                row_checks: None,
            };
        };
        let get_max_code = |column| dictionaries.get(&column).map_or(0, |x| x.len());
        let (layout, bounds) = (
            Layout::new(schema),
            TableBounds::new(schema, get_max_code, None),
        );
        let lowering = crate::term::Lowering::new(schema, &layout, &bounds, &DaysByColumn::new());
        let lower = |expression: &Expr| lowering.lower_expression(expression);
        let groups = GroupTerms {
            key_vectors: rollup.key_vectors.clone(),
            computed: ComputedTerms::new(rollup, &layout, &lowering),
            copied_vectors: rollup.list_table_vectors(&layout),
            first_sum_vector: rollup.find_first_sum_vector(&layout),
            summands: rollup.summands.iter().map(lower).collect(),
            extremes: Vec::from_iter(
                rollup
                    .extreme_columns
                    .iter()
                    .map(|x| lower(&Expr::Value(*x))),
            ),
        };
        value_bytes.retain(|vector, _| *vector < groups.first_sum_vector);
        let variables = groups
            .summands
            .iter()
            .chain(groups.computed.iter_terms())
            .flat_map(|term| term.variables());
        let mut unit_vectors = BTreeSet::from_iter(variables.map(|x| x.vector));
        unit_vectors.extend(&groups.copied_vectors);
        let unit_vectors = Vec::from_iter(unit_vectors);
        Self {
            unit_vectors,
            view_vectors,
            groups: Some(groups),
            value_bytes,
            source_rows: SourceRows::Omitted,
            partial_keys: PartialKeys::default(),
            is_shard: false,
            segment_part: SegmentPart::Absent,
            row_checks: None,
        }
    }

    /// Returns the same view for a shard of a generation.
    pub fn for_shard(self) -> Self {
        Self {
            unit_vectors: Vec::new(),
            is_shard: true,
            ..self
        }
    }

    /// Returns the same view for a segment that has no data of it. Its own rows are fingerprinted.
    pub fn for_segment(self) -> Self {
        let view_vectors = self.unit_vectors.clone();
        Self {
            view_vectors,
            ..self
        }
        .for_shard()
        .with_segment_part(SegmentPart::Alone)
    }

    /// Only a prover calls it.
    pub fn set_extreme_witnesses(&mut self, witnesses: Vec<ExtremeWitness>) {
        if let Some(groups) = &mut self.groups {
            groups.computed.witnesses = witnesses.into();
        }
    }

    pub fn with_segment_part(self, segment_part: SegmentPart) -> Self {
        Self {
            segment_part,
            ..self
        }
    }

    /// Returns whether the audit assigns each row of a unit to a group of a materialized view.
    pub fn assigns_groups(&self) -> bool {
        self.groups.is_some() && !self.is_shard
    }

    pub fn unit_vectors(&self) -> &[VectorIndex] {
        &self.unit_vectors
    }

    pub fn view_vectors(&self) -> &[VectorIndex] {
        &self.view_vectors
    }
}

impl AuditStatement {
    /// Returns the commitment to the fingerprint, if there is a challenge.
    ///
    /// # Soundness
    ///
    /// Success means nothing until [`BatchVerifier::verify`] succeeds. As in every piece, the unit's
    /// vectors are assumed to be in range.
    pub fn verify_audit(
        &self,
        proof: &AuditProof,
        batch: &mut BatchVerifier,
    ) -> Result<Option<Commitment>, CircuitError> {
        let substatements = self.divide_vectors(proof.further.len())?;
        let proofs = [&proof.first].into_iter().chain(&proof.further);
        let (mut source_pages, mut fingerprint_pages) = (Vec::new(), Vec::new());
        for (statement, proof) in substatements.iter().zip(proofs) {
            let builder = Builder::new(self.geometry, proof.get_verifier_role());
            statement.build_program(&builder, &[])?;
            let commitments = [
                &statement.commitments[..],
                &source_pages,
                &fingerprint_pages,
            ]
            .concat();
            let mut outputs = (builder.finish()?).verify(batch, CONTEXT, &commitments, proof)?;
            if self.challenge.is_some() {
                fingerprint_pages = require_item(outputs.pop())?;
            }
            source_pages.extend(outputs.into_iter().flatten());
        }
        Ok(fingerprint_pages.pop())
    }

    pub fn list_input_lengths(&self) -> Vec<usize> {
        let vector_count = self.rows.view_vectors.len();
        let parts = self
            .count_parts()
            .map(|(level, count)| (level, count * vector_count));
        let inputs = [(self.unit_level, self.rows.unit_vectors.len())]
            .into_iter()
            .chain(parts)
            .chain([(self.describe_witness_parts().0, self.count_witness_inputs())]);
        Vec::from_iter(
            inputs.flat_map(|(level, count)| vec![self.geometry.row_capacity(level); count]),
        )
    }

    /// Returns the number of the view's committed parts of each level.
    fn count_parts(&self) -> [(Level, usize); 3] {
        let (page_count, segment_count) = match self.rows.segment_part {
            SegmentPart::Absent => (self.page_bounds.len(), 0),
            SegmentPart::AfterPages => (self.page_bounds.len(), 1),
            SegmentPart::Alone => (0, 1),
        };
        [
            (Level::Page, page_count),
            (Level::Block, self.blocks.len()),
            (Level::Segment, segment_count),
        ]
    }

    /// A shard may exceed a segment by about one page for each of its sources.
    pub fn count_max_pages(geometry: Geometry, unit_level: Level, is_shard: bool) -> usize {
        (geometry.row_capacity(unit_level) >> geometry.page_bits) * if is_shard { 8 } else { 1 }
    }

    fn check_shape(&self) -> Result<(), CircuitError> {
        check_length(
            "commitments",
            self.list_input_lengths().len(),
            self.commitments.len(),
        )?;
        let (page_count, fanout) = (self.page_bounds.len(), self.geometry.fanout());
        let max_page_count =
            Self::count_max_pages(self.geometry, self.unit_level, self.rows.is_shard);
        if !(1..=max_page_count).contains(&page_count)
            || (self.blocks.iter()).any(|first| first.saturating_add(fanout) > page_count)
        {
            return Err(CircuitError::MalformedProof(
                "the view has no pages, more pages than its unit, or a block beyond its pages",
            ));
        }
        if self.rows.segment_part != SegmentPart::Absent && page_count != fanout * fanout {
            return Err(CircuitError::MalformedProof(
                "the view has a segment part, but not the pages of one segment",
            ));
        }
        let actual = (self
            .keys
            .iter()
            .map(|x| count_bits(x.count_ranks()) as usize))
        .sum();
        if actual > MAX_PACKED_KEY_BITS {
            let (quantity, limit) = ("the bit width of the sort keys", MAX_PACKED_KEY_BITS);
            return Err(ProgramError::LimitExceeded {
                quantity,
                limit,
                actual,
            }
            .into());
        }
        Ok(())
    }

    /// Only the prover passes `source_rows`.
    pub fn build_program<'a>(
        &self,
        builder: &'a Builder<'a>,
        source_rows: &[i32],
    ) -> Result<(), CircuitError> {
        self.check_shape()?;
        builder.set_fixed_classes(true);
        let (geometry, page_count) = (self.geometry, self.page_bounds.len());
        let AuditedRows {
            unit_vectors,
            view_vectors,
            groups,
            is_shard,
            ..
        } = &self.rows;
        let read_parts = |table, level, parts: Vec<usize>| {
            let starts = parts
                .iter()
                .map(|part| unit_vectors.len() + part * view_vectors.len());
            read_inputs(table, level, view_vectors, &Vec::from_iter(starts))
        };
        let unit = (!is_shard).then(|| {
            let table = builder.add_table("unit", geometry.row_capacity(self.unit_level));
            read_inputs(table, self.unit_level, unit_vectors, &[0])
        });
        let table = builder.add_table("view", page_count << geometry.page_bits);
        let view = match self.rows.segment_part {
            SegmentPart::Alone => read_parts(table, Level::Segment, vec![0]),
            SegmentPart::Absent | SegmentPart::AfterPages => {
                read_parts(table, Level::Page, (0..page_count).collect())
            }
        };
        if self.rows.segment_part == SegmentPart::AfterPages {
            let segment = read_parts(table, Level::Segment, vec![page_count + self.blocks.len()]);
            for (vector, wire) in segment.wires {
                (wire - view.get_wire(vector)).assert_zero("segment");
            }
        }
        // With a unit, each row of the view is shown to copy one of its rows, and so to be in range.
        if let (Some(unit), Some(groups)) = (&unit, groups) {
            groups.assert_groups(unit, &view);
        } else if let Some(unit) = unit {
            let bus = builder.add_bus();
            let (unit_row, source_row) = self.emit_row_indexes(&unit, &view, source_rows).unzip();
            for (side, row, weight) in [
                (&unit, unit_row, unit.read_presence()),
                (&view, source_row, -view.read_presence()),
            ] {
                let mut key = side.select_wires(view_vectors);
                key.extend(row);
                side.table.add_interaction(bus, &key, &[weight]);
            }
        } else if self.rows.segment_part != SegmentPart::Alone {
            self.rows.assert_counts(geometry, &view);
        }
        if let Some(challenge) = self.challenge {
            let (witnesses, partial_key) =
                (self.read_witnesses(table), self.read_partial_key(&view));
            (self.rows).output_fingerprint(&view, witnesses.as_ref(), partial_key, challenge);
        }
        self.assert_page_bounds(&view);
        if !self.blocks.is_empty() && !view_vectors.is_empty() {
            let list_pages = |first: &usize| *first..first + geometry.fanout();
            let pages = Vec::from_iter(self.blocks.iter().flat_map(list_pages));
            let table = builder.add_table("blocks", pages.len() << geometry.page_bits);
            let blocks = (page_count..).take(self.blocks.len()).collect();
            let blocks = read_parts(table, Level::Block, blocks);
            for (vector, wire) in read_parts(table, Level::Page, pages).wires {
                (wire - blocks.get_wire(vector)).assert_zero("block");
            }
        }
        Ok(())
    }

    fn assert_page_bounds(&self, view: &InputTable) {
        let table = view.table;
        let (mut packed, mut rank_count) = (table.add_constant(0), I256::ONE);
        for key in &self.keys {
            packed = packed * key.count_ranks() + key.emit_rank(view);
            rank_count *= key.count_ranks();
        }
        let (page_bits, max) = (u32::from(self.geometry.page_bits), rank_count - 1);
        if self.page_bounds.iter().all(|x| *x == [I256::ZERO, max]) {
            return;
        }
        let mut bounds = self.page_bounds.clone();
        bounds.resize(table.row_count() >> page_bits, [I256::ZERO, max]);
        let (lows, highs): (Vec<_>, Vec<_>) = bounds.into_iter().map(<(_, _)>::from).unzip();
        let columns = [lows, highs].map(|values| {
            (
                Arc::new(IntVector::from_values(&values)),
                Interval::new(-1, rank_count),
            )
        });
        let page = table.read_index_bits(page_bits, table.row_bits - page_bits);
        let [low, high] = page.commit_lookup(columns);
        (packed - low).assert_small(max);
        (high - packed).assert_small(max);
    }
}

/// Reads `vectors` of full units of one `level`. The inputs of each unit begin at its entry of `starts`.
fn read_inputs<'a>(
    table: TableRef<'a>,
    level: Level,
    vectors: &[VectorIndex],
    starts: &[usize],
) -> InputTable<'a> {
    let row_count = table.builder.geometry.row_capacity(level);
    let read_vector = |(index, vector): (usize, &VectorIndex)| {
        let units = starts
            .iter()
            .map(|start| (UnitShape { level, row_count }, start + index));
        let column = Column::Committed(table.builder.add_input(units));
        (
            *vector,
            table.read_column(column, Interval::new(I256::MIN, I256::MAX)),
        )
    };
    InputTable {
        table,
        row_count: row_count * starts.len(),
        wires: vectors.iter().enumerate().map(read_vector).collect(),
    }
}
