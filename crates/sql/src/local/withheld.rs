//! What is known about the rows and values that an aggregate grant withholds.
//!
//! A [`Datum::Withheld`] is an unknown value, not a NULL. Each operator that reads one, or reads
//! rows of which some are missing, returns the true result or a withheld one, records a
//! [`PartialOperation`], or fails.

use std::{borrow::Cow, fmt};

use sqlparser::ast::SetOperator;

use super::{Context, Evaluator, Rows};
use crate::{
    Datum,
    error::{Result, bail},
    logical::{ColumnId, JoinKind, Node, Operator, Relation, Scalar, SortKey},
};

/// The largest `min_group_size` for which a condition is evaluated on every smaller count.
const MAX_ENUMERATED_COUNT: u32 = 10_000;

/// Describes the rows that a relation may lack because of withheld groups.
#[derive(Debug, Clone, Default)]
pub struct MissingRows {
    /// The columns whose value is in `1..min_group_size` in every missing row.
    pub count_columns: Vec<ColumnId>,
    pub min_group_size: u32,
    /// Set if `count_columns` may be wrong, so that an operator that relies on them is partial.
    pub has_unproved_counts: bool,
    /// An upper bound on the number of missing rows, if one is known.
    pub max_row_count: Option<usize>,
    /// Whether the relation is sorted, and every missing row comes after all of its rows.
    pub is_sorted_last: bool,
}

/// An operation that was evaluated over only the groups and values that a grant shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PartialOperation {
    Window,
    Limit,
    DistinctOn,
    Condition,
    AntiJoin,
    JoinedFactor,
    EmptyJoinInput,
}

impl fmt::Display for PartialOperation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Window => "a window function",
            Self::Limit => "ORDER BY with LIMIT or OFFSET",
            Self::DistinctOn => "DISTINCT ON",
            Self::Condition => "a HAVING or WHERE condition",
            Self::AntiJoin => {
                "EXCEPT, NOT IN or another condition that a withheld group can change"
            }
            Self::EmptyJoinInput => "a join that fails unless a withheld input is empty",
            Self::JoinedFactor => {
                "a sum with a joined factor, whose rare values only WHERE can exclude,"
            }
        })
    }
}

impl MissingRows {
    pub(super) fn project(mut self, outputs: &[(ColumnId, Scalar)]) -> Self {
        let counts = outputs.iter().filter(|(_, value)| self.is_count(value));
        self.count_columns = counts.map(|(column, _)| *column).collect();
        self
    }

    /// Describes the union of the rows that `self` and `other` describe.
    pub(super) fn merge(mut self, other: Self) -> Self {
        self.count_columns
            .retain(|column| other.count_columns.contains(column));
        self.has_unproved_counts |= other.has_unproved_counts;
        self.min_group_size = self.min_group_size.max(other.min_group_size);
        self.max_row_count = (self.max_row_count.zip(other.max_row_count))
            .and_then(|(left, right)| left.checked_add(right));
        self
    }

    fn clear_order(mut self) -> Self {
        self.is_sorted_last = false;
        self
    }

    /// Returns whether `key` sorts every missing row after all of `rows`.
    pub(super) fn is_sorted_after(&self, rows: &Rows, key: &SortKey) -> bool {
        let minimum = Datum::Integer(self.min_group_size.into());
        let index = (rows.columns.iter()).position(|column| key.value.as_column() == Some(*column));
        key.is_descending
            && !self.has_unproved_counts
            && self.is_count(&key.value)
            && index.is_some_and(|index| {
                rows.rows
                    .iter()
                    .all(|row| !row[index].is_null() && row[index] >= minimum)
            })
    }

    fn is_count(&self, scalar: &Scalar) -> bool {
        match scalar.operator {
            Operator::Column(column) => self.count_columns.contains(&column),
            Operator::WithMargin => self.is_count(&scalar.operands[0]),
            _ => false,
        }
    }
}

impl Rows {
    /// Records whether `keys`, by which the rows are sorted, put the withheld groups last.
    pub(super) fn record_order(&mut self, keys: &[SortKey]) {
        self.withheld_groups = self.withheld_groups.take().map(|groups| MissingRows {
            is_sorted_last: keys
                .first()
                .is_some_and(|x| groups.is_sorted_after(self, x)),
            ..groups
        });
    }

    pub fn has_withheld_values(&self) -> bool {
        self.rows.iter().flatten().any(Datum::is_withheld)
    }

    pub fn has_withheld_data(&self) -> bool {
        self.missing.is_some() || self.has_withheld_values()
    }
}

/// Fails if any of the `values` that `operation` compares is withheld.
pub fn check_not_withheld<'a>(
    values: impl IntoIterator<Item = &'a Datum>,
    operation: &str,
) -> Result<()> {
    match values.into_iter().any(Datum::is_withheld) {
        true => refuse_withheld_input(operation),
        false => Ok(()),
    }
}

/// Fails if `node` is a set operation whose result depends on withheld data of `inputs`.
pub(super) fn check_set_operation(node: &Node, inputs: &[Cow<Rows>]) -> Result<()> {
    if let Node::SetOperation {
        operator,
        keeps_duplicates,
    } = node
        && (*operator != SetOperator::Union || !keeps_duplicates)
        && (inputs.iter().any(|input| input.has_withheld_values())
            || *operator == SetOperator::Except
                && inputs[1..].iter().any(|input| input.missing.is_some()))
    {
        return refuse_withheld_input(&operator.to_string());
    }
    Ok(())
}

pub fn refuse_withheld_input<T>(operation: &str) -> Result<T> {
    bail!(
        Denied,
        "{operation} depends on a group or value that the aggregate grant withholds; exclude small groups with HAVING count(*) >= the grant's min_group_size (plus 4 if it adds noise), or use larger groups"
    )
}

impl Evaluator<'_> {
    /// Returns the first operation that covered only the shown data.
    pub fn get_partial_operation(&self) -> Option<PartialOperation> {
        self.partial_operation.get().copied()
    }

    pub fn record_partial_operation(&self, operation: PartialOperation) {
        self.partial_operation.get_or_init(|| operation);
    }

    /// Returns which rows the result of `node` lacks because `inputs` lack those of `get_missing`.
    pub(super) fn derive_missing_rows(
        &self,
        node: &Node,
        inputs: &[Cow<Rows>],
        get_missing: fn(&Rows) -> &Option<MissingRows>,
    ) -> Option<MissingRows> {
        let mut all_missing = inputs.iter().filter_map(|x| get_missing(x).clone());
        match node {
            Node::Proved { index, .. } => get_missing(&self.results[*index]).clone(),
            Node::Project(outputs) => Some(all_missing.next()?.project(outputs)),
            Node::Filter(conjuncts) => all_missing.find(|missing| {
                let is_rejected = conjuncts
                    .iter()
                    .any(|x| self.rejects_missing_rows(x, missing));
                if is_rejected && missing.has_unproved_counts {
                    self.record_partial_operation(PartialOperation::Condition);
                }
                !is_rejected
            }),
            Node::Sort(_) | Node::Limit { .. } => all_missing.next(),
            Node::Window(_) => all_missing.next().map(MissingRows::clear_order),
            Node::SetOperation {
                operator: SetOperator::Union,
                ..
            } => all_missing
                .reduce(MissingRows::merge)
                .map(MissingRows::clear_order),
            // If one side lacks groups and is never padded, the missing rows have their counts.
            Node::Join(kind, _)
                if let (JoinKind::Inner | JoinKind::Left, Some(groups), None)
                | (JoinKind::Inner, None, Some(groups)) =
                    (kind, get_missing(&inputs[0]), get_missing(&inputs[1])) =>
            {
                Some(MissingRows {
                    max_row_count: None,
                    ..groups.clone().clear_order()
                })
            }
            _ => all_missing.next().map(|_| MissingRows::default()),
        }
    }

    /// Returns whether `relation` is a sorted `LIMIT` under noise, over a plan that may lack groups. Its
    /// rows are uncertain instead of missing, so that a plan can still be filtered by them.
    pub fn hides_missing_rows(&self, relation: &Relation) -> bool {
        matches!(relation.node, Node::Limit { .. })
            && has_sort(relation)
            && self.reads_result(relation, |rows| rows.is_perturbed)
            && self.reads_result(relation, |rows| rows.missing.is_some())
    }

    fn reads_result(&self, relation: &Relation, is_match: fn(&Rows) -> bool) -> bool {
        matches!(relation.node, Node::Proved { index, .. } if self.results.get(index).is_some_and(is_match))
            || (relation.inputs.iter()).any(|x| self.reads_result(x, is_match))
    }

    /// Returns whether `conjunct` rejects every missing row, as `count(*) >= min_group_size` does.
    fn rejects_missing_rows(&self, conjunct: &Scalar, missing: &MissingRows) -> bool {
        let is_rejecting = |operand| self.rejects_missing_rows(operand, missing);
        match conjunct.operator {
            Operator::And if conjunct.operands.iter().any(is_rejecting) => return true,
            Operator::Or => return conjunct.operands.iter().all(is_rejecting),
            _ => {}
        }
        let columns = &missing.count_columns;
        let rejects_count = |count: u32| {
            let row = vec![Datum::Integer(count.into()); columns.len()];
            self.test_conjuncts([conjunct], &Context::default().with_row(columns, &row))
                == Ok(Some(false))
        };
        (1..=MAX_ENUMERATED_COUNT).contains(&missing.min_group_size)
            && (conjunct.list_columns().iter()).all(|column| columns.contains(column))
            && (1..missing.min_group_size).all(rejects_count)
    }

    /// Accounts for a `LIMIT` or `OFFSET` that selects among `rows`, the result of `input`.
    pub(super) fn check_truncation(&self, input: &Relation, rows: &Rows) {
        let is_exact = rows
            .withheld_groups
            .as_ref()
            .is_none_or(|groups| groups.is_sorted_last || !has_sort(input));
        if !is_exact || rows.has_unknown_order {
            self.record_partial_operation(PartialOperation::Limit);
        }
    }
}

fn has_sort(relation: &Relation) -> bool {
    matches!(relation.node, Node::Sort(_)) || relation.inputs.iter().any(has_sort)
}
