//! The choice of the operators below an aggregation that become a derived table.

use std::collections::BTreeMap;

use tallyhouse_plan::JoinKind;
use tallyhouse_schema::Role;

use super::{
    grouped::GroupedJoin,
    join::{TableJoin, find_key_column},
    last_rows::RowSelection,
    tree::{FilteredScan, FlatAggregation, inline_definitions, match_stored_scan},
};
use crate::{
    Access,
    error::{Result, bail},
    local::Evaluator,
    logical::{
        ColumnId, ColumnSet, Comparison, Function, Grouping, Node, Operator, Relation, Scalar,
        Scan, SubqueryKind,
    },
};

/// A `SELECT` holder reads at most this many rows to join or select them itself, which is faster.
pub const MAX_READ_ROWS: u64 = 1 << 17;

/// Where a flat aggregation has the right table of a join.
enum RightOrigin {
    Side(usize),
    /// An `EXISTS` or `IN`, which is never NULL if `is_two_valued`.
    Subquery {
        test: Scalar,
        is_two_valued: bool,
    },
}

pub struct JoinCandidate {
    pub join: TableJoin,
    left_index: usize,
    origin: RightOrigin,
    /// The outputs of the projections above the right table.
    definitions: BTreeMap<ColumnId, Scalar>,
}

pub enum Candidate {
    GroupedJoin(Box<GroupedJoin>),
    Join(Box<JoinCandidate>),
    /// With the index of its side.
    Selection(Box<RowSelection>, usize),
}

pub(super) fn reads_only(scalar: &Scalar, scan: &Scan) -> bool {
    scalar
        .list_columns()
        .iter()
        .all(|x| scan.columns.contains(x))
}

/// Returns the operands of `conjunct` if it equates a column of each of `scans`, cast or not.
pub(super) fn match_key(conjunct: &Scalar, scans: [&Scan; 2]) -> Option<[Scalar; 2]> {
    let (left, right) = conjunct.split_equality(&ColumnSet::from_iter(scans[1].columns.clone()))?;
    let is_column = |key: &Scalar| match key.as_call() {
        Some((Function::Cast, [operand])) => operand.as_column().is_some(),
        _ => key.as_column().is_some(),
    };
    (is_column(left) && is_column(right) && reads_only(left, scans[0]))
        .then(|| [left.clone(), right.clone()])
}

pub(super) fn collect_subqueries(scalar: &Scalar, tests: &mut Vec<Scalar>) {
    if let Operator::Subquery(..) = scalar.operator {
        tests.push(scalar.clone());
    }
    (scalar.operands.iter()).for_each(|operand| collect_subqueries(operand, tests));
}

/// Returns the rows of a subquery. For `IN`, its equality is their last conjunct.
pub(super) fn to_filtered_subquery(scalar: &Scalar) -> Option<Relation> {
    let Operator::Subquery(_, subquery) = &scalar.operator else {
        return None;
    };
    let equate = |(operand, column): (&Scalar, _)| {
        (operand.clone()).compare(
            Comparison::EQUAL,
            Scalar::from_column(column, operand.sql_type),
        )
    };
    let equalities = scalar
        .operands
        .iter()
        .zip(subquery.list_columns())
        .map(equate);
    Some(Relation::clone(subquery).apply(Node::Filter(equalities.collect())))
}

/// Returns the rows of `test`, if it is an `EXISTS` or `IN` over one stored table.
fn match_subquery(test: &Scalar, evaluator: &Evaluator) -> Result<Option<FilteredScan>> {
    let is_value = matches!(test.operator, Operator::Subquery(SubqueryKind::Value, _));
    let Some(mut rows) = to_filtered_subquery(test).filter(|_| !is_value) else {
        return Ok(None);
    };
    // Duplicates do not matter to either test.
    let mut relation = Some(&mut rows);
    while let Some(Relation { node, inputs }) = relation {
        if let Node::Aggregate(Grouping {
            keys, sets, calls, ..
        }) = node
            && calls.is_empty()
            && !keys.is_empty()
            && *sets == [vec![true; keys.len()]]
        {
            *node = Node::Project(std::mem::take(keys));
        }
        relation = inputs.first_mut();
    }
    FilteredScan::match_relation(&rows, evaluator)
}

/// Replaces each `test` in `scalar` by `is_matched`. Returns whether each is where NULL acts as false.
pub(super) fn replace_test(
    scalar: &mut Scalar,
    test: &Scalar,
    is_matched: &Scalar,
    is_condition: bool,
) -> bool {
    if scalar == test {
        *scalar = is_matched.clone();
        return is_condition;
    }
    let (operator, last_index) = (&scalar.operator, scalar.operands.len().saturating_sub(1));
    (scalar.operands.iter_mut().enumerate()).fold(true, |are_conditions, (index, operand)| {
        let is_condition = match operator {
            Operator::IsTrue => true,
            Operator::And | Operator::Or => is_condition,
            Operator::Case => index % 2 == 0 && index < last_index,
            _ => false,
        };
        replace_test(operand, test, is_matched, is_condition) && are_conditions
    })
}

impl TableJoin {
    pub(super) fn new(kind: JoinKind, scans: [&Scan; 2], conjuncts: &[Scalar]) -> Option<Self> {
        let keys = Vec::from_iter(conjuncts.iter().filter_map(|x| match_key(x, scans)));
        let is_right_conjunct = |conjunct: &&Scalar| match kind {
            JoinKind::Inner => false,
            JoinKind::Left | JoinKind::Mark => match_key(conjunct, scans).is_none(),
        };
        (!keys.is_empty()).then(|| Self {
            kind,
            scans: scans.map(Scan::clone),
            keys,
            aggregates: Vec::new(),
            right_conjuncts: conjuncts
                .iter()
                .filter(is_right_conjunct)
                .cloned()
                .collect(),
        })
    }

    pub(super) fn is_optional(&self) -> bool {
        self.scans
            .iter()
            .all(|scan| scan.table.access == Access::Select)
    }

    /// Returns whether no aggregate grant could allow the join as a look-up table.
    pub(super) fn is_required(&self) -> bool {
        let are_granted = self.scans.iter().all(|x| x.table.access != Access::Select);
        let needs_join = |(scan, key): (&Scan, &Scalar)| {
            let Access::Aggregate(policy) = &scan.table.access else {
                return false;
            };
            let index = find_key_column(scan, key);
            let column = &scan.table.schema.columns()[usize::from(index)];
            match column.role {
                Role::Identifier => true,
                Role::Plain if column.data_type.ticks_per_day().is_none() => true,
                // A subquery may list the shown groups of such a column.
                _ if self.kind == JoinKind::Mark => {
                    are_granted && policy.extensions.join_columns.contains(&index)
                }
                _ => are_granted,
            }
        };
        (self.keys.iter()).any(|keys| self.scans.iter().zip(keys).any(needs_join))
    }

    /// Returns the index of the side whose rows a `SELECT` holder would read without the join.
    pub(super) fn find_read_side(&self) -> usize {
        let [left, right] = self.scans.each_ref().map(|scan| scan.table.row_count);
        usize::from(self.kind == JoinKind::Mark || right <= left)
    }
}

impl FlatAggregation {
    fn list_joins(&mut self, evaluator: &Evaluator) -> Result<Vec<JoinCandidate>> {
        let mut rights = Vec::new();
        for (index, side) in self.tree.sides.iter().enumerate() {
            let Some(mut right) = FilteredScan::match_relation(&side.relation, evaluator)? else {
                continue;
            };
            let kind = side
                .left_condition
                .as_ref()
                .map_or(JoinKind::Inner, |_| JoinKind::Left);
            for mut conjunct in side
                .left_condition
                .as_ref()
                .unwrap_or(&self.tree.conjuncts)
                .clone()
            {
                inline_definitions(&mut conjunct, &right.definitions, evaluator)?;
                right.conjuncts.extend(conjunct.into_conjuncts());
            }
            rights.push((kind, right, Ok(index)));
        }
        let mut tests = Vec::new();
        (self.list_scalars().into_iter()).for_each(|(x, _)| collect_subqueries(x, &mut tests));
        for test in tests {
            rights
                .extend(match_subquery(&test, evaluator)?.map(|x| (JoinKind::Mark, x, Err(test))));
        }
        let mut candidates = Vec::new();
        for (left_index, side) in self.tree.sides.iter().enumerate() {
            let Some(left) =
                match_stored_scan(&side.relation).filter(|_| side.left_condition.is_none())
            else {
                continue;
            };
            for (kind, right, origin) in &rights {
                let Some(join) = TableJoin::new(*kind, [left, &right.scan], &right.conjuncts)
                else {
                    continue;
                };
                let origin = origin.clone().map_or_else(
                    |test| {
                        let has_values = |keys: &[Scalar; 2]| {
                            is_never_null(left, &keys[0], &self.tree.conjuncts)
                                && is_never_null(&right.scan, &keys[1], &right.conjuncts)
                        };
                        let keys = (right.conjuncts.last())
                            .and_then(|x| match_key(x, [left, &right.scan]));
                        let is_two_valued = test.operands.is_empty()
                            || keys.is_some_and(|x| x[0] == test.operands[0] && has_values(&x));
                        RightOrigin::Subquery {
                            test,
                            is_two_valued,
                        }
                    },
                    RightOrigin::Side,
                );
                candidates.push(JoinCandidate {
                    join,
                    left_index,
                    origin,
                    definitions: right.definitions.clone(),
                });
            }
        }
        Ok(candidates)
    }

    /// Prefers what the grants require, and then the join that saves reading the most rows. Of an inner
    /// join, the smaller table is the right one, because its keys are more likely to be unique.
    pub(super) fn choose_candidate(
        &mut self,
        may_be_optional: bool,
        evaluator: &Evaluator,
    ) -> Result<Option<Candidate>> {
        let is_large = |scan: &Scan| may_be_optional && scan.table.row_count > MAX_READ_ROWS;
        for (index, side) in self.tree.sides.iter().enumerate() {
            if side.left_condition.is_none()
                && let Some(rows) =
                    RowSelection::match_relation(&side.relation, &self.tree.conjuncts, evaluator)?
                && (rows.input.scan.table.access != Access::Select || is_large(&rows.input.scan))
            {
                return Ok(Some(Candidate::Selection(rows.into(), index)));
            }
        }
        let scans = self
            .tree
            .sides
            .iter()
            .filter_map(|x| match_stored_scan(&x.relation));
        let max_row_count = scans.map(|scan| scan.table.row_count).max().unwrap_or(0);
        let mut joins = self.list_joins(evaluator)?;
        joins.retain(|JoinCandidate { join, .. }| {
            join.is_required()
                || join.is_optional()
                    && is_large(&join.scans[join.find_read_side()])
                    && join
                        .scans
                        .iter()
                        .any(|x| x.table.row_count >= max_row_count)
        });
        let best = joins
            .into_iter()
            .rev()
            .max_by_key(|JoinCandidate { join, .. }| {
                let read_side = join.find_read_side();
                (
                    join.is_required(),
                    join.scans[read_side].table.row_count,
                    read_side,
                )
            });
        Ok(match best {
            Some(candidate) => Some(Candidate::Join(candidate.into())),
            None => {
                GroupedJoin::find_join(self, evaluator)?.map(|x| Candidate::GroupedJoin(x.into()))
            }
        })
    }
}

/// Returns whether `key` has a value in each row of `scan` that passes `conjuncts`.
fn is_never_null(scan: &Scan, key: &Scalar, conjuncts: &[Scalar]) -> bool {
    let index = usize::from(find_key_column(scan, key));
    let column = &scan.table.schema.columns()[index];
    let value = Scalar::from_column(scan.columns[index], column.data_type.into());
    !column.is_nullable || conjuncts.contains(&value.test(Operator::IsNull).negate())
}

impl JoinCandidate {
    /// Returns the scan of the joined rows, and rewrites `aggregation` over it without the two tables.
    pub fn into_scan(
        mut self,
        aggregation: &mut FlatAggregation,
        evaluator: &Evaluator,
    ) -> Result<Scan> {
        let is_matched = self.join.build_match_test();
        for value in self
            .definitions
            .values_mut()
            .filter(|x| x.as_column().is_none())
        {
            *value = value.clone().only_if(is_matched.clone());
        }
        for (scalar, is_condition) in aggregation.list_scalars() {
            if let RightOrigin::Subquery {
                test,
                is_two_valued,
            } = &self.origin
                && !replace_test(scalar, test, &is_matched, is_condition)
                && !is_two_valued
            {
                bail!(
                    Unsupported,
                    "NOT IN, or the value of IN, cannot be proved for a nullable column; use NOT EXISTS or EXISTS"
                );
            }
            inline_definitions(scalar, &self.definitions, evaluator)?;
        }
        if self.join.kind == JoinKind::Inner {
            let scans = self.join.scans.each_ref();
            (aggregation.tree.conjuncts).retain(|conjunct| match_key(conjunct, scans).is_none());
        }
        let right_index = match self.origin {
            RightOrigin::Side(index) => Some(index),
            RightOrigin::Subquery { .. } => None,
        };
        aggregation.remove_sides(self.left_index, right_index);
        self.join.to_scan(evaluator)
    }
}
