//! Evaluation of relational operators.

use std::{
    cmp::Ordering,
    collections::{HashMap, HashSet},
};

use sqlparser::ast::SetOperator;

use super::{Context, Evaluator, Row, Rows, check_result_size};
use crate::{
    Datum,
    error::{Result, bail},
    logical::{ColumnId, ColumnSet, Node, Relation, Scalar, SortKey},
};

impl Evaluator<'_> {
    /// Evaluates a relation that has no scans.
    pub fn run(&self, relation: &Relation, outer: &Context) -> Result<Rows> {
        let inputs = relation
            .inputs
            .iter()
            .map(|input| self.run(input, outer))
            .collect::<Result<Vec<_>>>()?;
        let mut inputs = inputs.into_iter();
        let input = inputs.next().unwrap_or_default();
        let rows = match &relation.node {
            Node::Scan(scan) => bail!(Internal, "the scan of {} was not planned", scan.name),
            Node::Proved { index, .. } => self.results[*index].rows.clone(),
            Node::Values { rows, .. } => rows
                .iter()
                .map(|row| self.evaluate_all(row, outer))
                .collect::<Result<_>>()?,
            Node::Lookup { key, rows, .. } => rows
                .get(&self.evaluate(key, outer)?)
                .cloned()
                .unwrap_or_default(),
            Node::Filter(conjuncts) => {
                filter_rows(input, outer, |context| self.accepts(conjuncts, context))?
            }
            Node::Project(outputs) => {
                check_result_size(input.rows.len(), outputs.len())?;
                self.map_rows(&input, outputs.iter().map(|(_, scalar)| scalar), outer)?
            }
            Node::Join(kind, conjuncts) => self.run_join(
                *kind,
                conjuncts,
                input,
                inputs.next().unwrap_or_default(),
                outer,
            )?,
            Node::Aggregate(grouping) => self.run_grouping(grouping, &input, outer)?,
            Node::Window(calls) => self.run_windows(calls, input, outer)?,
            Node::Sort(keys) => {
                let mut keyed = Vec::from_iter(
                    self.map_rows(&input, keys.iter().map(|key| &key.value), outer)?
                        .into_iter()
                        .zip(input.rows),
                );
                keyed.sort_by(|left, right| compare_keys(keys, &left.0, &right.0));
                keyed.into_iter().map(|(_, row)| row).collect()
            }
            Node::DistinctOn(keys) => {
                let mut seen = HashSet::new();
                filter_rows(input, outer, |context| {
                    Ok(seen.insert(self.evaluate_all(keys, context)?))
                })?
            }
            Node::Limit { offset, limit } => {
                let (offset, limit) = (
                    self.evaluate_count(offset, outer)?,
                    self.evaluate_count(limit, outer)?,
                );
                input
                    .rows
                    .into_iter()
                    .skip(offset.unwrap_or(0))
                    .take(limit.unwrap_or(usize::MAX))
                    .collect()
            }
            Node::SetOperation {
                operator,
                keeps_duplicates,
            } => combine_sets(
                *operator,
                *keeps_duplicates,
                input.rows,
                inputs.flat_map(|other| other.rows).collect(),
            ),
            Node::Repeat(count) => self.repeat_rows(count, &input.columns, input.rows)?,
        };
        let columns = relation.list_columns();
        check_result_size(rows.len(), columns.len())?;
        self.count_steps(rows.len() * (1 + columns.len()))?;
        Ok(Rows { columns, rows })
    }

    /// Indexes the input of a filter that has an equality with an enclosing query, so that a
    /// correlated subquery does not read all of it for each outer row.
    pub fn index_filter_input(&self, filter: &mut Relation) -> Result<()> {
        let (Node::Filter(conjuncts), [input]) = (&filter.node, filter.inputs.as_mut_slice())
        else {
            return Ok(());
        };
        let own_columns = ColumnSet::from_iter(input.list_columns());
        let mut equalities = conjuncts
            .iter()
            .filter_map(|conjunct| conjunct.split_equality(&own_columns));
        let correlation = equalities.find(|(outer_key, own_key)| {
            !outer_key.list_columns().is_empty() && own_key.as_column().is_some()
        });
        if let Some((outer_key, own_key)) = correlation
            && input.list_outer_columns().is_empty()
        {
            let table = self.run(input, &Context::default())?;
            let mut rows = HashMap::<Datum, Vec<Row>>::new();
            for (mut key, row) in self
                .map_rows(&table, [own_key].into_iter(), &Context::default())?
                .into_iter()
                .zip(table.rows)
            {
                rows.entry(key.remove(0)).or_default().push(row);
            }
            *input = Relation::new(
                Node::Lookup {
                    columns: table.columns,
                    key: outer_key.clone(),
                    rows: rows.into(),
                },
                [],
            );
        }
        Ok(())
    }

    /// Evaluates `scalars` on each row.
    pub fn map_rows<'s>(
        &self,
        input: &Rows,
        scalars: impl Iterator<Item = &'s Scalar> + Clone,
        outer: &Context,
    ) -> Result<Vec<Row>> {
        input
            .rows
            .iter()
            .map(|row| self.evaluate_all(scalars.clone(), &outer.with_row(&input.columns, row)))
            .collect()
    }

    /// Evaluates a number of rows. NULL is `None`.
    pub(super) fn evaluate_count(
        &self,
        count: &Scalar,
        context: &Context,
    ) -> Result<Option<usize>> {
        match self.evaluate(count, context)? {
            Datum::Integer(count @ 0..) => Ok(Some(count as usize)),
            Datum::Integer(count) => bail!(
                InvalidParameter,
                "a LIMIT, OFFSET or frame offset must not be negative, but is {count}"
            ),
            _ => Ok(None),
        }
    }

    fn repeat_rows(
        &self,
        count: &Scalar,
        columns: &[ColumnId],
        rows: Vec<Row>,
    ) -> Result<Vec<Row>> {
        let mut repeated = Vec::with_capacity(rows.len());
        for row in rows {
            let count = self
                .evaluate_count(count, &Context::default().with_row(columns, &row))?
                .unwrap_or(0);
            check_result_size(repeated.len().saturating_add(count), columns.len())?;
            repeated.extend(std::iter::repeat_n(row, count));
        }
        Ok(repeated)
    }
}

fn filter_rows(
    input: Rows,
    outer: &Context,
    mut is_kept: impl FnMut(&Context) -> Result<bool>,
) -> Result<Vec<Row>> {
    let mut kept = Vec::new();
    for row in input.rows {
        if is_kept(&outer.with_row(&input.columns, &row))? {
            kept.push(row);
        }
    }
    Ok(kept)
}

pub(super) fn compare_keys(keys: &[SortKey], left: &[Datum], right: &[Datum]) -> Ordering {
    let compare = |(key, (left, right)): (&SortKey, (&Datum, &Datum))| {
        let is_reversed = if left.is_null() || right.is_null() {
            key.has_nulls_first
        } else {
            key.is_descending
        };
        if is_reversed {
            right.cmp(left)
        } else {
            left.cmp(right)
        }
    };
    keys.iter()
        .zip(left.iter().zip(right))
        .map(compare)
        .find(|ordering| ordering.is_ne())
        .unwrap_or(Ordering::Equal)
}

fn combine_sets(
    operator: SetOperator,
    keeps_duplicates: bool,
    mut left: Vec<Row>,
    mut right: Vec<Row>,
) -> Vec<Row> {
    if operator == SetOperator::Union {
        left.append(&mut right);
    }
    if !keeps_duplicates {
        left = indexmap::IndexSet::<Row>::from_iter(left)
            .into_iter()
            .collect();
    }
    if operator != SetOperator::Union {
        let mut unmatched_counts = HashMap::<Row, i64>::new();
        for row in right {
            *unmatched_counts.entry(row).or_default() += 1;
        }
        left.retain(|row| {
            let is_matched = unmatched_counts
                .get_mut(row)
                .is_some_and(|count| std::mem::replace(count, *count - 1) > 0);
            is_matched == (operator == SetOperator::Intersect)
        });
    }
    left
}
