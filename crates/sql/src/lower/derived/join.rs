//! The join of two stored tables as one derived table, whose columns are those of both.

use std::sync::Arc;

use tallyhouse_plan::{
    Aggregate, AggregatePolicy, Expr, Join, JoinKind, JoinSide, OuterAggregation, OuterSource,
    PolicyViolation, QueryPlan, StepFunction, Suppression,
};
use tallyhouse_primitives::{I256, Identity};
use tallyhouse_schema::{Column, ColumnIndex, MAX_COLUMNS};

use super::{Derivation, DerivedInput, read_key, recognition::reads_only};
use crate::{
    Access, SqlType, TableInfo,
    error::{Result, bail},
    local::Evaluator,
    logical::{ColumnId, Operator, Scalar, Scan},
    lower::Lowerer,
};

/// While the left keys are still being added, the outer aggregation reads the right ones from here on.
const FIRST_RIGHT_COLUMN: ColumnIndex = 64 * MAX_COLUMNS as ColumnIndex;
/// The same for the right aggregates.
const FIRST_AGGREGATE_COLUMN: ColumnIndex = 96 * MAX_COLUMNS as ColumnIndex;

/// A join of two stored tables. Each of its `keys` reads one column of its side, and is NULL where that is.
pub struct TableJoin {
    pub kind: JoinKind,
    pub scans: [Scan; 2],
    pub keys: Vec<[Scalar; 2]>,
    /// The conditions on a right row. Those of an inner join can also stay above it.
    pub right_conjuncts: Vec<Scalar>,
    /// In a mark join, further right columns.
    pub aggregates: Vec<AggregateColumn>,
}

/// An aggregate of all right rows that match a left row.
pub struct AggregateColumn {
    pub id: ColumnId,
    pub column: Column,
    pub aggregate: Aggregate,
}

/// Returns the index of the only column of `scan` that `key` reads.
pub fn find_key_column(scan: &Scan, key: &Scalar) -> ColumnIndex {
    let columns = key.list_columns();
    let index = scan.columns.iter().position(|x| columns.contains(x));
    index.expect("a join key reads a column of its side") as ColumnIndex
}

/// Returns integers that are equal exactly where the non-NULL `keys` are, and a condition on right rows
/// without which they are meaningless.
fn lower_equality(
    kind: JoinKind,
    lowerers: &[Lowerer; 2],
    keys: &[Scalar; 2],
) -> Result<([Expr; 2], Expr)> {
    let [left, right] = lowerers;
    if keys[0].sql_type != SqlType::Text {
        let (left_number, right_number) = left
            .lower_number(&keys[0])?
            .align(right.lower_number(&keys[1])?)?;
        let mut right_key = right_number.value;
        // A left row without a match reads the code 0, which no row of a NOT NULL dimension has.
        if kind != JoinKind::Inner
            && !right_key.is_zero_for_nulls()
            && let Expr::Step(input, function) = &right_key
            && let Expr::Value(index) = **input
            && right.table.schema.columns()[usize::from(index)].has_dictionary()
        {
            let steps = std::iter::once((I256::ONE, function.evaluate(I256::ONE)))
                .chain(function.iter_steps().filter(|(code, _)| *code > I256::ONE));
            right_key = Expr::Value(index).apply_step(StepFunction::new(0, steps));
        }
        return Ok(([left_number.value, right_key], Expr::TRUE));
    }
    let Some(((left_index, left_column), (right_index, right_column))) = left
        .match_column(&keys[0])
        .zip(right.match_column(&keys[1]))
    else {
        bail!(Unsupported, "a join on a cast to text cannot be proved");
    };
    let [left_key, right_key] = [left_index, right_index].map(Expr::Value);
    match (left.tabulate(&keys[0]), right.tabulate(&keys[1])) {
        (None, None) => Ok(([left_key, right_key], Expr::TRUE)),
        (Some(left_table), Some(right_table)) => {
            let codes = std::collections::HashMap::<_, _>::from_iter(
                left_table?.values.into_iter().zip(0..),
            );
            let (right_table, get_code) =
                (right_table?, |x: &_| codes.get(x).copied().unwrap_or(0));
            let mut code = right_table.to_expression(get_code);
            // A left row without a match reads NULL even in a right column that is NOT NULL.
            if kind != JoinKind::Inner && !code.is_zero_for_nulls() {
                let points = (0u64..)
                    .map(I256::from)
                    .zip(right_table.values.iter().map(get_code));
                code = right_key.apply_step(StepFunction::new(0, points));
            }
            Ok((
                [left_key, code.clone()],
                code.apply_step(StepFunction::at_least(I256::ONE)),
            ))
        }
        (Some(_), None) | (None, Some(_)) => bail!(
            Unsupported,
            "a join of the texts {:?} and {:?}, of which only one is a dimension, cannot be proved",
            left_column.name,
            right_column.name
        ),
    }
}

impl TableJoin {
    /// A node has no default namespace, so a plan spells out that of its right table.
    pub fn qualify_names(&mut self, default_namespace: Option<Identity>) {
        for Scan { name, .. } in &mut self.scans {
            name.namespace = name.namespace.or(default_namespace);
        }
    }

    /// Returns whether a joined row has a right row.
    pub fn build_match_test(&self) -> Scalar {
        let key = &self.keys[0][1];
        (key.operands
            .first()
            .unwrap_or(key)
            .clone()
            .test(Operator::IsNull))
        .negate()
    }

    pub fn to_scan(&self, evaluator: &Evaluator) -> Result<Scan> {
        let [left, right] = &self.scans;
        if !self.right_conjuncts.iter().all(|x| reads_only(x, right)) {
            bail!(
                Unsupported,
                "the condition of a left join or a subquery can relate the two tables only by equal columns"
            );
        }
        let lowerers =
            (self.scans.each_ref()).map(|x| Lowerer::new(&x.table, &x.columns, evaluator, true));
        let condition = Scalar::all(self.right_conjuncts.clone());
        let mut filters = [Vec::new(), vec![lowerers[1].lower_filter(&condition)?]];
        let mut keys = [Vec::new(), Vec::new()];
        for pair in &self.keys {
            let ([left_key, right_key], condition) = lower_equality(self.kind, &lowerers, pair)?;
            let left_validity = lowerers[0].get_validity(find_key_column(left, &pair[0]));
            let right_validity = Expr::IsValid(find_key_column(right, &pair[1]));
            keys[0].push(left_key);
            keys[1].push(right_key);
            filters[1].extend([condition, right_validity.clone()]);
            // A NULL reads as 0, which is a value of every type but text.
            if self.kind == JoinKind::Inner {
                filters[0].push(left_validity);
            } else if left_validity != Expr::TRUE && pair[0].sql_type != SqlType::Text {
                keys[0].push(left_validity);
                keys[1].push(right_validity);
            }
        }
        let ([left_filter, right_filter], [left_keys, right_keys]) = (filters.map(Expr::all), keys);
        let inputs = [
            DerivedInput::new(left, left_filter, left_keys),
            DerivedInput {
                aggregates: self
                    .aggregates
                    .iter()
                    .map(|x| x.aggregate.clone())
                    .collect(),
                ..DerivedInput::new(right, right_filter, right_keys)
            },
        ];
        Ok(Scan {
            columns: [
                &left.columns[..],
                &right.columns,
                &Vec::from_iter(self.aggregates.iter().map(|x| x.id)),
            ]
            .concat(),
            name: left.name.clone(),
            table: describe_joined_table(self)?.into(),
            derivation: Some(Arc::new(Derivation::Join(self.kind, inputs))),
        })
    }
}

fn describe_joined_table(join: &TableJoin) -> Result<TableInfo> {
    let [left, right] = join.scans.each_ref().map(|scan| &*scan.table);
    let mut right_columns = right.schema.columns().to_vec();
    right_columns.extend(join.aggregates.iter().map(|x| x.column.clone()));
    let offset = left.schema.columns().len() as ColumnIndex;
    let mut table = TableInfo {
        schema: join
            .kind
            .concatenate_columns([left.schema.columns(), &right_columns], JoinSide::Left)?,
        row_count: left.row_count + right.row_count,
        access: combine_access([left, right], offset as i16),
        ..left.clone()
    };
    (table.dictionaries).extend(
        right
            .dictionaries
            .iter()
            .map(|(x, y)| (x + offset, y.clone())),
    );
    let unread = right.unread_dictionaries.iter();
    (table.unread_dictionaries).extend(unread.map(|(x, y)| (x + offset, y.clone())));
    let time_days = right
        .schema
        .find_time_column()
        .map(|(index, _)| (index, right.days));
    let days = right.other_days.clone().into_iter().chain(time_days);
    (table.other_days).extend(days.map(|(index, days)| (index + offset, days)));
    for (index, column) in
        (offset + right.schema.columns().len() as ColumnIndex..).zip(&join.aggregates)
    {
        if let Expr::Value(argument) = column.aggregate.argument
            && let Some(days) = table.other_days.get(&(offset + argument))
        {
            table.other_days.insert(index, *days);
        }
    }
    Ok(table)
}

/// Returns the access from which the planner chooses the forms of expressions. It allows nothing:
/// [`check_grants`] applies each table's own grant.
fn combine_access(tables: [&TableInfo; 2], right_offset: i16) -> Access {
    let grants = Vec::from_iter((tables.into_iter().zip([0, right_offset])).filter_map(
        |(table, offset)| match &table.access {
            Access::Aggregate(policy) => Some((policy, offset)),
            Access::None | Access::Select => None,
        },
    ));
    let Some(suppression) = Suppression::combine_rules(grants.iter().map(|x| x.0.suppression))
    else {
        return Access::Select;
    };
    let expressions = (grants.iter())
        .flat_map(|(policy, offset)| policy.expressions.iter().map(|x| x.shift_columns(*offset)));
    let mut combined = AggregatePolicy {
        suppression,
        expressions: expressions.collect(),
        ..grants[0].0.clone()
    };
    combined.extensions.allows_arithmetic = grants.iter().any(|x| x.0.extensions.allows_arithmetic);
    Access::Aggregate(combined)
}

pub(super) fn check_grants(
    inputs: &[DerivedInput; 2],
    plan: &QueryPlan,
) -> std::result::Result<(), PolicyViolation> {
    let inputs = inputs.each_ref();
    for input in inputs {
        if let Access::Aggregate(policy) = &input.table.access {
            let mut sides = JoinSide::BOTH.to_vec();
            sides.retain(|side| side.select_item(inputs).name == input.name);
            (policy.check_join(plan, inputs.map(|x| &x.table.schema), &sides))
                .map_err(|violation| input.add_statement(violation))?;
        }
    }
    Ok(())
}

/// Moves the expressions that read only one side into the keys of its hidden groups.
struct KeyCollector {
    kind: JoinKind,
    left_column_count: ColumnIndex,
    /// The later right columns are aggregates.
    right_column_count: ColumnIndex,
    keys: [Vec<Expr>; 2],
}

impl KeyCollector {
    /// Returns the side of `expression`, and the expression over that side's table, unless it reads both.
    fn find_side(&self, expression: &Expr) -> Option<(JoinSide, Expr)> {
        let columns = expression.list_columns();
        match (columns.first(), columns.last()) {
            (Some(first), _) if *first >= self.left_column_count => {
                let offset = -(self.left_column_count as i16);
                Some((JoinSide::Right, expression.shift_columns(offset)))
            }
            (_, Some(last)) if *last >= self.left_column_count => None,
            _ => Some((JoinSide::Left, expression.clone())),
        }
    }

    fn extract_keys(&mut self, expression: &Expr) -> Expr {
        let right_key = match (self.find_side(expression), self.kind) {
            _ if expression.list_columns().is_empty() => return expression.clone(),
            (Some((JoinSide::Left, key)), _) => return read_key(&mut self.keys[0], key),
            (Some((_, key)), JoinKind::Inner) => key,
            (Some((_, key)), JoinKind::Left) if key.is_zero_for_nulls() => key,
            (Some((_, leaf @ (Expr::Value(index) | Expr::IsValid(index)))), JoinKind::Mark)
                if index >= self.right_column_count =>
            {
                return leaf
                    .shift_columns((FIRST_AGGREGATE_COLUMN - self.right_column_count) as i16);
            }
            // Only a NULL test reads a stored right column of a mark join, and any code passes it.
            (Some((_, Expr::Value(index) | Expr::IsValid(index))), JoinKind::Mark) => {
                Expr::IsValid(index)
            }
            _ => return expression.map_operands(|operand| self.extract_keys(operand)),
        };
        read_key(&mut self.keys[1], right_key).shift_columns(FIRST_RIGHT_COLUMN as i16)
    }
}

/// Returns the left filter and keys, and the outer aggregation, of a plan that equals `rows` over the
/// derived table.
pub(super) fn expand_join(
    kind: JoinKind,
    [left, right]: &[DerivedInput; 2],
    mut rows: OuterAggregation,
) -> (Expr, Vec<Expr>, OuterAggregation) {
    let mut collector = KeyCollector {
        kind,
        left_column_count: left.table.schema.columns().len() as ColumnIndex,
        right_column_count: right.table.schema.columns().len() as ColumnIndex,
        keys: [left.keys.clone(), right.keys.clone()],
    };
    let (mut left_filter, mut right_filter) =
        (vec![left.filter.clone()], vec![right.filter.clone()]);
    let mut outer_filter = Vec::new();
    for conjunct in rows.filter.into_conjuncts() {
        match collector.find_side(&conjunct) {
            Some((JoinSide::Left, conjunct)) => left_filter.push(conjunct),
            Some((JoinSide::Right, conjunct)) if kind == JoinKind::Inner => {
                // Pruning needs the validity test of the time column, even where it is redundant.
                if let Some((index, _)) = right.table.schema.find_time_column()
                    && conjunct.list_columns().into_iter().eq([index])
                    && conjunct.is_zero_for_nulls()
                {
                    right_filter.push(Expr::IsValid(index));
                }
                right_filter.push(conjunct);
            }
            Some((JoinSide::Right, _)) | None => outer_filter.push(conjunct),
        }
    }
    rows.filter = Expr::all(outer_filter);
    let outer = rows.map_expressions(|expression| collector.extract_keys(expression));
    let [left_keys, right_keys] = collector.keys;
    let renumber = |leaf: &Expr| {
        let (first_column, key_count) = match leaf.list_columns().first() {
            Some(FIRST_AGGREGATE_COLUMN..) => {
                (FIRST_AGGREGATE_COLUMN, left_keys.len() + right_keys.len())
            }
            Some(FIRST_RIGHT_COLUMN..) => (FIRST_RIGHT_COLUMN, left_keys.len()),
            _ => (0, 0),
        };
        leaf.shift_columns(key_count as i16 - first_column as i16)
    };
    let outer = OuterAggregation {
        source: OuterSource::Join(Join {
            kind,
            key_count: left.keys.len() as u16,
            namespace: right.name.namespace,
            table_name: right.name.name.clone(),
            filter: Expr::all(right_filter),
            group_keys: right_keys.clone(),
            aggregates: right.aggregates.clone(),
        }),
        ..outer.map_expressions(|expression| expression.replace_columns(&renumber))
    };
    (Expr::all(left_filter), left_keys, outer)
}
