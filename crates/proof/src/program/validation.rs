//! The structural rules and size limits of a program.

use tallyhouse_primitives::{Geometry, Level};

use super::{
    Column, Expr, MIN_LOOKUP_ROW_BITS, MIN_ROW_BITS, Node, Program, Table, UnitShape, VectorId,
};

/// Inclusive upper bounds that [`Program::validate`] enforces. Counts are totals over all tables.
pub mod limits {
    pub const ROW_BITS: usize = 30;
    pub const DEGREE: usize = 24;
    /// Derived columns in a chain, of which each reads the one before.
    pub const DERIVATION_DEPTH: usize = 3;
    pub const TABLE_COUNT: usize = 1 << 10;
    pub const SHARE_COUNT: usize = 8;
    pub const VECTOR_COUNT: usize = 1 << 14;
    pub const COLUMN_COUNT: usize = 1 << 14;
    pub const NODE_COUNT: usize = 1 << 18;
    /// Constraints, interactions, and the keys and weights of interactions.
    pub const TERM_COUNT: usize = 1 << 16;
    /// Units of declared vectors, units read by columns, and ranges of indicator columns.
    pub const UNIT_COUNT: usize = 1 << 20;
    pub const LOOKUP_COUNT: usize = 1 << 10;
    /// Values of one look-up table.
    pub const LOOKUP_LENGTH: usize = 1 << 20;
    /// Values of explicit columns and look-up tables.
    pub const PUBLIC_VALUE_COUNT: usize = 1 << 24;
    /// Rows times interactions and look-ups.
    pub const LEAF_COUNT: usize = 1 << 32;
}

/// A program that can be neither proved nor verified.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProgramError {
    #[error("{quantity} is {actual}, above the limit of {limit}")]
    LimitExceeded {
        quantity: &'static str,
        limit: usize,
        actual: usize,
    },
    #[error("unsupported geometry {0:?}")]
    UnsupportedGeometry(Geometry),
    #[error("the unit levels of input {input} increase")]
    UnsortedUnits { input: usize },
    #[error("witness {witness} is an output and has blocks, expected pages")]
    OutputWithBlocks { witness: usize },
    #[error("table `{table}` has row_bits {actual}, expected at least {MIN_ROW_BITS}")]
    TooFewRows { table: String, actual: u32 },
    #[error("table `{table}` uses an expression of another table")]
    ForeignExpression { table: String },
    #[error(
        "table `{table}` has an interaction on NONZERO_BUS with weights or without exactly one key"
    )]
    InvalidNonzeroTest { table: String },
    #[error("column {column} of table `{table}` is invalid: {reason}")]
    InvalidColumn {
        table: String,
        column: usize,
        reason: &'static str,
    },
}

fn check_limit(quantity: &'static str, actual: usize, limit: usize) -> Result<(), ProgramError> {
    if actual > limit {
        return Err(ProgramError::LimitExceeded {
            quantity,
            limit,
            actual,
        });
    }
    Ok(())
}

/// The running totals that [`limits`] bound.
#[derive(Default)]
struct Totals {
    columns: usize,
    lookups: usize,
    nodes: usize,
    terms: usize,
    units: usize,
    public_values: usize,
    leaves: usize,
}

impl Totals {
    fn check_limits(&self) -> Result<(), ProgramError> {
        check_limit("the column count", self.columns, limits::COLUMN_COUNT)?;
        check_limit("the look-up count", self.lookups, limits::LOOKUP_COUNT)?;
        check_limit("the node count", self.nodes, limits::NODE_COUNT)?;
        check_limit("the term count", self.terms, limits::TERM_COUNT)?;
        check_limit("the unit count", self.units, limits::UNIT_COUNT)?;
        check_limit("the leaf count", self.leaves, limits::LEAF_COUNT)?;
        let limit = limits::PUBLIC_VALUE_COUNT;
        check_limit("the public value count", self.public_values, limit)
    }
}

impl Program {
    /// Checks the program's structure and [`limits`].
    pub fn validate(&self, geometry: Geometry) -> Result<(), ProgramError> {
        if !geometry.is_supported() {
            return Err(ProgramError::UnsupportedGeometry(geometry));
        }
        check_limit("the table count", self.tables.len(), limits::TABLE_COUNT)?;
        check_limit("the share count", self.count_shares(), limits::SHARE_COUNT)?;
        for tables in (0..self.count_shares()).map(|index| self.get_share_tables(index)) {
            check_limit("a share's first table", tables.start, tables.end)?;
        }
        let vector_count = self.inputs.len() + self.witnesses.len();
        check_limit("the vector count", vector_count, limits::VECTOR_COUNT)?;
        let mut totals = Totals::default();
        for (input, units) in self.inputs.iter().enumerate() {
            totals.units += units.len();
            if !units.is_sorted_by(|left, right| left.level >= right.level) {
                return Err(ProgramError::UnsortedUnits { input });
            }
            for unit in units {
                let capacity = geometry.row_capacity(unit.level);
                check_limit("a unit's row count", unit.row_count, capacity)?;
            }
        }
        for (index, witness) in self.witnesses.iter().enumerate() {
            if witness.is_output && witness.max_level != Level::Page {
                return Err(ProgramError::OutputWithBlocks { witness: index });
            }
            let limit = 1 << limits::ROW_BITS;
            check_limit("a witness's row count", witness.row_count, limit)?;
            totals.units += (witness.row_count).div_ceil(geometry.row_capacity(Level::Page));
        }
        totals.check_limits()?;
        (self.tables.iter()).try_for_each(|table| self.validate_table(geometry, table, &mut totals))
    }

    fn validate_table(
        &self,
        geometry: Geometry,
        table: &Table,
        totals: &mut Totals,
    ) -> Result<(), ProgramError> {
        check_limit("row_bits", table.row_bits as usize, limits::ROW_BITS)?;
        if table.row_bits < MIN_ROW_BITS {
            return Err(ProgramError::TooFewRows {
                table: table.label.to_string(),
                actual: table.row_bits,
            });
        }
        let roots: Vec<Expr> = table.iterate_roots().collect();
        totals.columns += table.columns().len();
        totals.nodes += table.nodes().len();
        totals.terms += roots.len() + table.interactions.len();
        totals.leaves += table.interactions.len() << table.row_bits;
        totals.check_limits()?;

        let has_roots = roots.iter().all(|root| root.index() < table.nodes().len());
        let Some(facts) = trace_columns(table).filter(|_| has_roots) else {
            let table = table.label.to_string();
            return Err(ProgramError::ForeignExpression { table });
        };
        let mut tests =
            (table.interactions.iter()).filter(|x| x.bus == super::Interaction::NONZERO_BUS);
        if tests.any(|test| test.key.len() != 1 || !test.weights.is_empty()) {
            let table = table.label.to_string();
            return Err(ProgramError::InvalidNonzeroTest { table });
        }
        for root in roots {
            check_limit("a degree", table.get_degree(root) as usize, limits::DEGREE)?;
        }

        let (reads_lookup, depths): (Vec<_>, Vec<_>) = facts.into_iter().unzip();
        let depth = depths.into_iter().max().unwrap_or(0);
        check_limit("the derivation depth", depth, limits::DERIVATION_DEPTH)?;
        for (index, column) in table.columns().iter().enumerate() {
            if let Some(reason) = self.find_defect(geometry, table, column, &reads_lookup, totals) {
                return Err(ProgramError::InvalidColumn {
                    table: table.label.to_string(),
                    column: index,
                    reason,
                });
            }
            if let Column::Lookup { values, .. } = column {
                check_limit("a look-up's length", values.len(), limits::LOOKUP_LENGTH)?;
            }
            if let Column::Derived(definition) = column {
                check_limit(
                    "a degree",
                    table.get_degree(*definition) as usize,
                    limits::DEGREE,
                )?;
            }
            totals.check_limits()?;
        }
        Ok(())
    }

    /// Adds `column` to `totals` and returns the rule that it breaks, if any.
    fn find_defect(
        &self,
        geometry: Geometry,
        table: &Table,
        column: &Column,
        reads_lookup: &[bool],
        totals: &mut Totals,
    ) -> Option<&'static str> {
        const TOO_LONG: &str = "it is longer than the table";
        match column {
            Column::Committed(vector) | Column::Next(vector) => {
                let is_declared = match *vector {
                    VectorId::Input(index) => index < self.inputs.len(),
                    VectorId::Witness(index) => index < self.witnesses.len(),
                };
                let units = self.list_units(geometry, *vector);
                totals.units += units.len();
                let has_only_pages = units.iter().all(|unit| unit.level == Level::Page);
                if !is_declared {
                    Some("its vector is not declared")
                } else if matches!(column, Column::Next(_)) && !has_only_pages {
                    Some("the next row is available only for vectors of pages")
                } else {
                    let row_bits = UnitShape::compute_row_bits(geometry, &units);
                    (row_bits > table.row_bits).then_some(TOO_LONG)
                }
            }
            Column::Indicator(ranges) => {
                totals.units += ranges.len();
                let bounds = ranges.iter().flat_map(|range| [range.start, range.end]);
                let is_sorted = bounds.chain([table.row_count()]).is_sorted();
                (!is_sorted).then_some("its ranges are not sorted, disjoint and inside the table")
            }
            Column::IndexBits { shift, width } => (shift.saturating_add(*width) > table.row_bits)
                .then_some("shift + width exceeds row_bits"),
            Column::Explicit(values) => {
                totals.public_values += values.len();
                (values.len() > table.row_count()).then_some(TOO_LONG)
            }
            Column::Derived(definition) => {
                (table.get_degree(*definition) < 2).then_some("its degree is below 2")
            }
            Column::Lookup { index, values } => {
                totals.public_values += values.len();
                totals.lookups += 1;
                totals.leaves += table.row_count();
                if values.is_empty() {
                    Some("its look-up table is empty")
                } else if table.row_bits < MIN_LOOKUP_ROW_BITS {
                    Some("a look-up needs a table of at least 32 rows")
                } else {
                    (table.get_degree(*index) > 1
                        || reads_lookup.get(index.index()) != Some(&false))
                    .then_some(
                        "its index has a degree above 1 or reads a look-up or a derived column",
                    )
                }
            }
        }
    }
}

/// Returns, for each node, whether it depends on a look-up or a derived column, and the longest
/// chain of derived columns that it depends on. Returns `None` unless operands precede their users.
fn trace_columns(table: &Table) -> Option<Vec<(bool, usize)>> {
    let mut facts: Vec<(bool, usize)> = Vec::with_capacity(table.nodes().len());
    for node in table.nodes() {
        facts.push(match *node {
            Node::Column(index) => match table.columns().get(index)? {
                Column::Lookup { index, .. } => facts.get(index.index()).map(|_| (true, 0))?,
                Column::Derived(definition) => (true, facts.get(definition.index())?.1 + 1),
                _ => (false, 0),
            },
            Node::Constant(_) => (false, 0),
            Node::Add(x, y) | Node::Sub(x, y) | Node::Mul(x, y) => {
                let [x, y] = [facts.get(x.index())?, facts.get(y.index())?];
                (x.0 || y.0, x.1.max(y.1))
            }
        });
    }
    Some(facts)
}
