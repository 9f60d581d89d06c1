//! What a circuit asks of the prover while it is built. A verifier has no implementation of it.
//!
//! No result of these methods is trusted: a class only selects among sound circuits, and values
//! only become witnesses.

use std::sync::Arc;

use tallyhouse_plan::{Cell, Interval, QueryResult};
use tallyhouse_primitives::{I256, IntSlice, IntVector};

use crate::{
    builder::Wire,
    gadgets::{Direction, ExtremeSource, GroupShape, Rows},
    merge::{join::pairs::Pairing, noise::PerturbedDisclosure, reveal::Disclosure},
    piece::{
        audit::InputTable,
        coarsening::Coding,
        intervals::RankedArgument,
        scan::{RowTerms, ScanRows},
        scan_table::ScanTable,
    },
    query::Partials,
};

/// Chooses the classes that a proof names. Each result is an index into the given candidates, or
/// their count to decline them all.
pub trait Optimizer {
    /// Chooses a width that holds `max`.
    fn choose_width(&self, widths: &[u32], max: I256) -> usize;
    /// Chooses a width that holds the gaps between the values of each of `keys`.
    fn choose_gap_width(&self, widths: &[u32], keys: &[Wire]) -> usize;
    /// Chooses a width that holds the values of all `texts`.
    fn choose_text_width(&self, widths: &[u32], texts: &[Wire]) -> usize;
    /// Chooses one of the nested `ranges` that holds `value`.
    fn choose_range(&self, ranges: &[Interval], value: Wire) -> usize;
    /// Chooses the class of a [`Deferral`](crate::piece::deferral::Deferral).
    fn choose_deferral(&self, table: &ScanTable, terms: &RowTerms, class_count: usize) -> usize;
    /// Returns whether coarse cells cost less than the truncation of `arguments`.
    fn prefers_coarse_cells(&self, arguments: &[Wire]) -> bool;
    /// Chooses one of [`CODINGS`](crate::piece::coarsening::CODINGS).
    fn search_codes<'a>(
        &'a self,
        scans: &'a [ScanRows<'a>],
        group_bounds: &'a [Interval],
        partials: &'a Partials,
    ) -> (usize, CodeSolution<'a>);
    /// Chooses one of `splits` of the digits of `argument`, and declines without an argument.
    fn search_marks(
        &self,
        argument: Option<TruncatedArgument>,
        group_bounds: &[Interval],
        splits: &[(usize, usize)],
    ) -> (usize, Option<MarkSolution>);
    /// Chooses a class of [intervals](crate::piece::intervals), and returns its witnesses.
    fn choose_intervals(
        &self,
        argument: &RankedArgument,
        group_bounds: &[Interval],
    ) -> (usize, Option<IntervalSolution>);
}

/// Computes and stores the witnesses of one program.
pub trait Solver: Optimizer {
    /// Stores the values of the next witness.
    fn push_witness(&self, label: &'static str, values: IntVector);
    /// Stores two witnesses that no evaluated wire may read: the suffix sums of the quotient of two
    /// linear combinations over `row_count` rows, and the first of those sums.
    fn push_fraction_sums(
        &self,
        numerator: &[(Wire, I256)],
        denominator: &[(Wire, I256)],
        row_count: usize,
    );
    /// Stores a witness that no evaluated wire may read: the inverse of the product of `wire - root`
    /// over `roots`, or 0.
    fn push_inverses(&self, wire: Wire, roots: &[I256]);
    fn get_witness(&self, index: usize) -> Arc<IntVector>;
    /// Returns the rows of an input unit, by its part index.
    fn get_part(&self, index: usize) -> IntSlice<'_>;

    fn evaluate_wire(&self, wire: Wire) -> IntVector;
    /// Returns a linear combination on `row_count` rows, reduced modulo the field's order.
    fn combine_in_field(&self, terms: &[(Wire, I256)], row_count: usize) -> IntVector;
    /// Returns the inverse of a linear combination as an integer in `0..modulus`, or 0 where `mask` is 0.
    fn invert_in_field(&self, terms: &[(Wire, I256)], mask: Wire) -> IntVector;
    /// Returns the least and the greatest value.
    fn compute_range(&self, wire: Wire) -> Interval;
    /// Returns how many rows hold each value of `0..length`.
    fn count_occurrences(&self, wire: Wire, length: usize) -> Vec<i64>;
    /// Returns the total `weight` of the rows that hold each value of `0..length`.
    fn sum_weights<'a>(&self, wire: Wire<'a>, weight: Wire<'a>, length: usize) -> Vec<i64>;
    /// Returns `function` of each row. The results are within `bounds`.
    fn apply_function(&self, function: RowFunction, bounds: Interval) -> IntVector;
    /// Returns the sum of `values` and `wire` on each row.
    fn add_wire(&self, values: IntVector, wire: Wire) -> IntVector;
    /// Returns `(value >> shift) & mask` for each of `values`.
    fn extract_limbs(&self, values: &IntVector, shift: u32, mask: u16) -> IntVector;

    /// Returns the groups of `sources`. At more than `max_count`, the prover abandons the proof.
    fn compute_groups(&self, sources: &[Rows], shape: &GroupShape, max_count: usize) -> Groups;
    /// Returns the groups of `sources`, unless they seem to be more than `max_count`.
    fn try_compute_groups(
        &self,
        sources: &[Rows],
        shape: &GroupShape,
        max_count: usize,
    ) -> Option<Groups>;
    /// Returns the sums of `groups` as the columns of a dense table.
    fn scatter_sums(&self, groups: &Groups, shape: &GroupShape) -> Vec<IntVector>;
    /// Returns, for each of `groups`, the total of `count` over the rows that have its `keys`.
    fn sum_group_counts<'a>(
        &self,
        groups: &Rows<'a>,
        shape: &GroupShape,
        keys: &[Wire<'a>],
        count: Wire<'a>,
    ) -> IntVector;
    fn find_extremes<'a>(
        &self,
        direction: Direction,
        sources: &[ExtremeSource<'a>],
        target: &Rows<'a>,
        shape: &GroupShape,
        bounds: Interval,
    ) -> Box<dyn ExtremeSolution + '_>;

    /// Pairs the groups of two sides by their first `key_count` keys. At more than `max_pair_count` pairs,
    /// the prover abandons the proof.
    fn pair_groups(&self, sides: [&Groups; 2], key_count: usize, max_pair_count: usize) -> Pairing;
    /// Returns 1 for one of the rows with equal `keys` on which `condition` is not 0, and else 0.
    fn mark_distinct_rows<'a>(
        &self,
        key_bounds: &[Interval],
        keys: &[Wire<'a>],
        condition: Wire<'a>,
    ) -> IntVector;

    /// Returns the sum of `count` over each row and all later rows.
    fn compute_suffix_sums(&self, count: Wire) -> IntVector;
    /// Returns, for each positive `position`, the first row of the decreasing `starts` below it.
    fn locate_positions(&self, starts: Wire, position: Wire) -> Vec<Option<usize>>;
    /// Returns the value of `column` on each of `rows`, or 0.
    fn gather_rows(&self, column: Wire, rows: &[Option<usize>]) -> IntVector;
    /// Returns how many of `rows` equal each of `0..row_count`.
    fn count_selections(&self, rows: &[Option<usize>], row_count: usize) -> Vec<i64>;
    /// Returns the shown groups.
    fn compute_result(&self, disclosure: &Disclosure, absent_cell: Cell) -> QueryResult;
    /// Returns the shown groups, and the row of each in the table of groups.
    fn compute_perturbed_result(
        &self,
        disclosure: &PerturbedDisclosure,
    ) -> (QueryResult, Vec<Option<usize>>);

    /// Returns how many rows of `source` equal each row of `target` and no earlier one.
    fn count_matches(&self, source: Tuples, target: Tuples) -> Vec<i64>;
    /// Returns, for each row of `unit`, a row of `view` with the same keys. With extremes, `samples`
    /// holds the wires of both tables by which a later row of a group matches a single row.
    fn assign_view_rows(
        &self,
        unit: Tuples,
        view: Tuples,
        samples: Option<&[Vec<Wire>; 2]>,
    ) -> IntVector;
    /// Returns, for each row of `unit`, the `value` that minimizes `sign * value` in its group.
    fn compute_group_extremes(
        &self,
        unit: Tuples,
        view: Tuples,
        value: Wire,
        sign: I256,
    ) -> IntVector;
}

/// A function of the values of wires on one row.
#[derive(Clone, Copy)]
pub enum RowFunction<'a> {
    IsAtLeast(Wire<'a>, i64),
    IsNonzero(Wire<'a>),
    IsOutsideSet(Wire<'a>, &'a [I256]),
    /// Whether the first wire is 1 and the second is 0.
    IsTied(Wire<'a>, Wire<'a>),
    /// The floor of the first wire divided by the second.
    Quotient(Wire<'a>, Wire<'a>),
    /// The floor of the fourth root.
    FourthRoot(Wire<'a>),
    ShiftRight(Wire<'a>, u32),
    /// The entry of a table at the wire's value.
    Entry(Wire<'a>, IntSlice<'a>),
    /// The number of the sorted thresholds that the wire's value reaches.
    StepIndex(Wire<'a>, &'a [I256]),
}

/// The keys that have a non-zero sum, in increasing order. Each column has its narrowest type.
pub struct Groups {
    pub count: usize,
    pub keys: Vec<IntVector>,
    pub sums: Vec<IntVector>,
}

/// The witnesses of [`prove_extreme`](crate::gadgets::prove_extreme).
pub trait ExtremeSolution {
    fn list_extremes(&self, row_count: usize) -> IntVector;
    /// Returns the distance of each row of source number `source` from its group's `extreme`.
    fn compute_distances(&self, source: usize, extreme: Wire) -> IntVector;
    fn mark_attaining_rows(&self, source: usize) -> IntVector;
}

/// Maps the index of a scan and a coding to the codes of each extreme.
pub type CodeSolution<'a> = Box<dyn Fn(usize, Coding) -> Vec<Vec<u16>> + 'a>;

/// Maps the index of a digit to its marks.
pub type MarkSolution = Box<dyn Fn(usize) -> IntVector>;

pub struct IntervalSolution {
    /// Whether each row has an interval.
    pub marks: IntVector,
    /// The committed part of the offset of each value from the start of its interval.
    pub offsets: IntVector,
}

/// The argument of MIN, MAX or both, as a sum of digits with these `weights`.
pub struct TruncatedArgument<'a> {
    pub rows: Rows<'a>,
    pub value: Wire<'a>,
    pub weights: Vec<i64>,
    pub directions: Vec<Direction>,
}

/// Some wires of one table of an audit.
pub type Tuples<'a> = (&'a InputTable<'a>, &'a [Wire<'a>]);
