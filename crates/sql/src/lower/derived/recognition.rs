//! The choice of the operators below an aggregation that become a derived table.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use tallyhouse_plan::JoinKind;
use tallyhouse_primitives::Identity;
use tallyhouse_schema::Role;

use super::{
    join::{TableJoin, find_key_column},
    last_rows::RowSelection,
    tree::{FilteredScan, FlatAggregation, inline_definitions, match_stored_scan},
};
use crate::{
    Access, Datum, SqlState,
    error::{Result, bail},
    explain::list_children,
    local::{Context, Evaluator},
    logical::{
        AggregateCall, AggregateKind, ColumnSet, Comparison, Function, Grouping, Node, Operator,
        Relation, Scalar, Scan, SubqueryKind,
    },
    lower::{Planner, planner::LARGE_JOIN},
};

/// A `SELECT` holder reads at most this many rows to join or select them itself, which is faster.
const MAX_READ_ROWS: u64 = 1 << 17;

/// What one execution of a statement keeps between its rounds of planning.
#[derive(Clone, Default)]
pub struct DerivationState {
    /// The namespace of unqualified names, which a plan has to spell out for its right table.
    default_namespace: Option<Identity>,
    /// Whether a derived table has replaced rows that the caller may read, in any copy of this state.
    has_optional_table: Arc<AtomicBool>,
    /// Set to read those rows instead.
    reads_rows: bool,
    /// Filtered scans, each with the relation that counts its rows.
    row_counts: Vec<(Relation, Relation)>,
}

impl DerivationState {
    pub fn new(default_namespace: Option<Identity>) -> Self {
        Self {
            default_namespace,
            ..Self::default()
        }
    }

    /// Makes the planner read rows wherever it may. Returns whether that changes any plan so far.
    pub fn disable_optional_tables(&mut self) -> bool {
        self.reads_rows = self.has_optional_table.load(Ordering::Relaxed);
        self.reads_rows
    }
}

/// Where a flat aggregation has the right table of a join.
enum RightOrigin {
    Side(usize),
    /// An `EXISTS` or `IN`, which is never NULL if `is_two_valued`.
    Subquery {
        test: Scalar,
        is_two_valued: bool,
    },
}

struct JoinCandidate {
    join: TableJoin,
    left_index: usize,
    origin: RightOrigin,
    /// The outputs of the projections above the right table.
    definitions: BTreeMap<crate::logical::ColumnId, Scalar>,
}

enum Candidate {
    Join(Box<JoinCandidate>),
    /// With the index of its side.
    Selection(Box<RowSelection>, usize),
}

fn count_scans_and_selections(relation: &Relation) -> usize {
    let is_counted = matches!(
        relation.node,
        Node::Scan(_) | Node::DistinctOn(_) | Node::Window(_)
    );
    let children = list_children(relation).into_iter();
    usize::from(is_counted) + children.map(count_scans_and_selections).sum::<usize>()
}

fn reads_only(scalar: &Scalar, scan: &Scan) -> bool {
    scalar
        .list_columns()
        .iter()
        .all(|x| scan.columns.contains(x))
}

/// Returns the operands of `conjunct` if it equates a column of each of `scans`, cast or not.
fn match_key(conjunct: &Scalar, scans: [&Scan; 2]) -> Option<[Scalar; 2]> {
    let (left, right) = conjunct.split_equality(&ColumnSet::from_iter(scans[1].columns.clone()))?;
    let is_column = |key: &Scalar| match key.as_call() {
        Some((Function::Cast, [operand])) => operand.as_column().is_some(),
        _ => key.as_column().is_some(),
    };
    (is_column(left) && is_column(right) && reads_only(left, scans[0]))
        .then(|| [left.clone(), right.clone()])
}

fn collect_subqueries(scalar: &Scalar, tests: &mut Vec<Scalar>) {
    if let Operator::Subquery(SubqueryKind::In | SubqueryKind::Exists, _) = scalar.operator {
        tests.push(scalar.clone());
    }
    (scalar.operands.iter()).for_each(|operand| collect_subqueries(operand, tests));
}

/// Returns the rows of the subquery of `test`. For `IN`, its equality is their last conjunct.
fn match_subquery(test: &Scalar, evaluator: &Evaluator) -> Result<Option<FilteredScan>> {
    let Operator::Subquery(_, subquery) = &test.operator else {
        return Ok(None);
    };
    let mut rows = Relation::clone(subquery);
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
    if let ([operand], [column]) = (&test.operands[..], &rows.list_columns()[..]) {
        let value = Scalar::from_column(*column, operand.sql_type);
        rows = rows.apply(Node::Filter(vec![
            operand.clone().compare(Comparison::EQUAL, value),
        ]));
    }
    FilteredScan::match_relation(&rows, evaluator)
}

/// Replaces each `test` in `scalar` by `is_matched`. Returns whether each is where NULL acts as false.
fn replace_test(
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
    fn new(kind: JoinKind, scans: [&Scan; 2], conjuncts: &[Scalar]) -> Option<Self> {
        let keys = Vec::from_iter(conjuncts.iter().filter_map(|x| match_key(x, scans)));
        let is_right_conjunct = |conjunct: &&Scalar| match kind {
            JoinKind::Inner => false,
            JoinKind::Left | JoinKind::Mark => match_key(conjunct, scans).is_none(),
        };
        (!keys.is_empty()).then(|| Self {
            kind,
            scans: scans.map(Scan::clone),
            keys,
            right_conjuncts: conjuncts
                .iter()
                .filter(is_right_conjunct)
                .cloned()
                .collect(),
        })
    }

    fn is_optional(&self) -> bool {
        self.scans
            .iter()
            .all(|scan| scan.table.access == Access::Select)
    }

    /// Returns whether no aggregate grant could allow the join as a look-up table.
    fn is_required(&self) -> bool {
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
    fn find_read_side(&self) -> usize {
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
    fn choose_candidate(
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
        Ok(best.map(|candidate| Candidate::Join(candidate.into())))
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
    fn into_scan(
        mut self,
        aggregation: &mut FlatAggregation,
        evaluator: &Evaluator,
    ) -> Result<Scan> {
        let right = &self.join.scans[1];
        if !self
            .join
            .right_conjuncts
            .iter()
            .all(|x| reads_only(x, right))
        {
            bail!(
                Unsupported,
                "the condition of a left join, EXISTS or IN can relate the two tables only by equal columns"
            );
        }
        let index = usize::from(find_key_column(right, &self.join.keys[0][1]));
        let key_type = right.table.schema.columns()[index].data_type.into();
        let is_matched = Scalar::from_column(right.columns[index], key_type)
            .test(Operator::IsNull)
            .negate();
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
        let mut indexes = 0..;
        let is_joined =
            |x| x == self.left_index || matches!(self.origin, RightOrigin::Side(y) if x == y);
        (aggregation.tree.sides).retain(|_| !indexes.next().is_some_and(is_joined));
        self.join.to_scan(evaluator)
    }
}

impl Planner<'_> {
    /// Replaces a join or a selection of rows below `relation`, which is an aggregation, by the scan of a
    /// derived table. Returns false if that has to wait for this round's requests.
    pub(in crate::lower) fn derive_input(&mut self, relation: &mut Relation) -> Result<bool> {
        if count_scans_and_selections(relation) < 2 || !relation.list_outer_columns().is_empty() {
            return Ok(true);
        }
        let Some((_, candidate)) = self.find_candidate(relation) else {
            return Ok(true);
        };
        let kept_scan = match &candidate {
            Candidate::Join(candidate) => &candidate.join.scans[1],
            Candidate::Selection(rows, _) => &rows.input.scan,
        };
        if !self.resolve_other_subqueries(relation, kept_scan)? {
            return Ok(false);
        }
        let Some((mut aggregation, candidate)) = self.find_candidate(relation) else {
            return Ok(true);
        };
        let (is_optional, scan) = match candidate {
            Candidate::Join(mut candidate) => {
                let is_optional = candidate.join.is_optional();
                if is_optional {
                    match self.count_read_rows(&candidate.join, &aggregation)? {
                        None => return Ok(false),
                        Some(..=MAX_READ_ROWS) => return Ok(true),
                        Some(_) => {}
                    }
                }
                for Scan { name, .. } in &mut candidate.join.scans {
                    name.namespace = name.namespace.or(self.derivations.default_namespace);
                }
                (
                    is_optional,
                    candidate.into_scan(&mut aggregation, &self.evaluator),
                )
            }
            Candidate::Selection(rows, index) => {
                aggregation.tree.sides.remove(index);
                let is_optional = rows.input.scan.table.access == Access::Select;
                (
                    is_optional,
                    rows.into_scan(&mut aggregation, &self.evaluator),
                )
            }
        };
        match scan {
            Ok(scan) => {
                self.derivations
                    .has_optional_table
                    .fetch_or(is_optional, Ordering::Relaxed);
                self.check_exact_constants(relation)?;
                *relation = aggregation.into_relation(scan);
            }
            Err(_) if is_optional => {}
            Err(error) if error.state == SqlState::Unsupported => {
                bail!(Denied, "{error}; the owner would have to grant SELECT")
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// An error here is left to the planning without a derived table.
    fn find_candidate(&self, relation: &Relation) -> Option<(FlatAggregation, Candidate)> {
        let mut aggregation = FlatAggregation::new(relation, &self.evaluator).ok()?;
        let may_be_optional =
            !self.derivations.reads_rows && !crate::lower::has_aggregate_grant(relation);
        let candidate = aggregation
            .choose_candidate(may_be_optional, &self.evaluator)
            .ok()??;
        Some((aggregation, candidate))
    }

    /// Resolves the subqueries of `relation` and of its inputs down to the next aggregation, but for the
    /// one that has `kept_scan`. Returns whether they are all constants now.
    fn resolve_other_subqueries(
        &mut self,
        relation: &mut Relation,
        kept_scan: &Scan,
    ) -> Result<bool> {
        let (mut is_ready, mut scalars) = (true, relation.node.list_scalars_mut());
        while let Some(scalar) = scalars.pop() {
            if let Operator::Subquery(_, subquery) = &mut scalar.operator {
                let mut inputs = std::iter::successors(Some(&**subquery), |x| x.inputs.first());
                if !inputs
                    .any(|x| match_stored_scan(x).is_some_and(|x| x.columns == kept_scan.columns))
                {
                    is_ready &= self.resolve_scalar(scalar)?;
                    continue;
                }
                is_ready &= self.resolve_other_subqueries(subquery, kept_scan)?;
            }
            scalars.extend(&mut scalar.operands);
        }
        for input in &mut relation.inputs {
            if !matches!(&input.node, Node::Aggregate(grouping) if !grouping.calls.is_empty()) {
                is_ready &= self.resolve_other_subqueries(input, kept_scan)?;
            }
        }
        Ok(is_ready)
    }

    /// Returns the number of rows that would be read without `join`, once that is proved.
    fn count_read_rows(
        &mut self,
        join: &TableJoin,
        aggregation: &FlatAggregation,
    ) -> Result<Option<u64>> {
        let scan = &join.scans[join.find_read_side()];
        let conjuncts = (aggregation
            .tree
            .conjuncts
            .iter()
            .chain(&join.right_conjuncts))
        .filter(|conjunct| reads_only(conjunct, scan));
        let rows =
            Relation::new(Node::Scan(scan.clone()), []).filter(Scalar::all(conjuncts.cloned()));
        if rows.inputs.is_empty() {
            return Ok(Some(scan.table.row_count));
        }
        let counts = &mut self.derivations.row_counts;
        let mut count = match counts.iter().position(|(counted, _)| *counted == rows) {
            Some(index) => counts.swap_remove(index).1,
            None => {
                let call = AggregateCall::new(AggregateKind::Count, Scalar::from_boolean(true));
                rows.clone().apply(Node::Aggregate(Grouping {
                    keys: Vec::new(),
                    sets: vec![Vec::new()],
                    set_column: self.allocator.allocate(),
                    calls: vec![(self.allocator.allocate(), call)],
                }))
            }
        };
        let result = match self.resolve_relation(&mut count, LARGE_JOIN)? {
            true => self.evaluator.run(&count, &Context::default())?.rows.pop(),
            false => None,
        };
        self.derivations.row_counts.push((rows, count));
        Ok(result.map(|row| match row[0] {
            Datum::Integer(row_count) => row_count as u64,
            _ => 0,
        }))
    }
}
