//! The clauses of catalog queries other than `FROM`.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, HashMap, HashSet},
};

use sqlparser::ast::{
    self, Distinct, Expr, GroupByExpr, LimitClause, OrderByExpr, OrderByKind, OrderBySort,
    SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator, SetQuantifier, WindowType,
};
use tallyhouse_client::sql::{Datum, SqlType, derive_column_name, normalize_identifier};

use super::{
    Interpreter, Result,
    aggregates::has_aggregate,
    expression::get_last_name,
    from::{Frame, Row, Scope},
    inference::select_common_sample,
    report_unsupported,
    set_functions::list_set_calls,
};

/// The definition of an output column.
enum Output<'a> {
    Input(usize),
    Expression(&'a Expr),
    RowNumber(&'a ast::WindowSpec),
}

fn list_outputs<'a>(items: &'a [SelectItem], input: &Frame) -> Result<Vec<(String, Output<'a>)>> {
    let define_output = |syntax: &'a Expr| match syntax {
        Expr::Function(ast::Function {
            name,
            over: Some(WindowType::WindowSpec(window)),
            ..
        }) if get_last_name(name) == "row_number" && window.window_name.is_none() => {
            Output::RowNumber(window)
        }
        _ => Output::Expression(syntax),
    };
    let list_inputs = |table: Option<String>| {
        let columns = input.columns.iter().enumerate();
        columns
            .filter(move |(_, column)| {
                table
                    .as_ref()
                    .map_or(!column.is_merged, |table| column.table == *table)
            })
            .map(|(index, column)| (column.name.clone(), Output::Input(index)))
    };
    let mut outputs = Vec::new();
    for item in items {
        match item {
            SelectItem::UnnamedExpr(expr) => {
                outputs.push((derive_column_name(expr), define_output(expr)))
            }
            SelectItem::ExprWithAlias { expr, alias } => {
                outputs.push((normalize_identifier(alias), define_output(expr)))
            }
            SelectItem::Wildcard(_) => outputs.extend(list_inputs(None)),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                outputs.extend(list_inputs(Some(get_last_name(name))))
            }
            _ => return Err(report_unsupported(item)),
        }
    }
    Ok(outputs)
}

/// Returns the index of the output column whose position or name is `key`.
fn find_output(key: &Expr, names: &[String]) -> Option<usize> {
    match key {
        Expr::Identifier(name) => names
            .iter()
            .position(|output| *output == normalize_identifier(name)),
        Expr::Value(number) => number
            .to_string()
            .parse::<usize>()
            .ok()?
            .checked_sub(1)
            .filter(|index| *index < names.len()),
        _ => None,
    }
}

/// Returns the row indexes below `row_count` in the order of `keys`. `values` has a column for each key.
fn sort_indexes(
    row_count: usize,
    keys: &[OrderByExpr],
    values: &[Vec<Datum>],
) -> Result<Vec<usize>> {
    if keys
        .iter()
        .any(|key| matches!(key.options.sort, Some(OrderBySort::Using(_))))
    {
        return Err(report_unsupported("ORDER BY ... USING"));
    }
    let mut indexes = Vec::from_iter(0..row_count);
    indexes.sort_by(|left, right| {
        let compare = |(key, column): (&OrderByExpr, &Vec<Datum>)| {
            let (left, right) = (&column[*left], &column[*right]);
            let is_descending = key.options.sort == Some(OrderBySort::Desc);
            let has_nulls_first = key
                .options
                .nulls_first
                .filter(|_| left.is_null() || right.is_null());
            if has_nulls_first.unwrap_or(is_descending) {
                right.cmp(left)
            } else {
                left.cmp(right)
            }
        };
        keys.iter()
            .zip(values)
            .map(compare)
            .fold(Ordering::Equal, Ordering::then)
    });
    Ok(indexes)
}

fn remove_duplicates(frame: &mut Frame) {
    let mut seen = HashSet::new();
    frame.rows.retain(|row| seen.insert(row.clone()));
}

impl Interpreter<'_> {
    pub(super) fn run_query(&self, query: &ast::Query, scope: &Scope) -> Result<Frame> {
        let mut common_tables = scope.common_tables.to_vec();
        for table in query.with.iter().flat_map(|with| &with.cte_tables) {
            let frame = self.run_query(
                &table.query,
                &Scope {
                    common_tables: &common_tables,
                    ..*scope
                },
            )?;
            common_tables.push((
                normalize_identifier(&table.alias.name),
                frame.rename("", Some(&table.alias)),
            ));
        }
        let scope = Scope {
            common_tables: &common_tables,
            ..*scope
        };
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => keys.as_slice(),
            _ => &[],
        };
        let mut frame = self.run_body(&query.body, order, &scope)?;
        let (offset, limit) = match (&query.limit_clause, &query.fetch) {
            (Some(LimitClause::LimitOffset { limit, offset, .. }), _) if self.is_sample => {
                for count in limit
                    .iter()
                    .chain(offset.iter().map(|offset| &offset.value))
                {
                    self.infer_parameter_type(count, SqlType::BigInt);
                }
                (0, 1)
            }
            _ if self.is_sample => (0, 1),
            (None, None) => (0, usize::MAX),
            (Some(LimitClause::LimitOffset { limit, offset, .. }), None) => (
                self.evaluate_count(offset.as_ref().map(|offset| &offset.value), &scope)?
                    .unwrap_or(0),
                self.evaluate_count(limit.as_ref(), &scope)?
                    .unwrap_or(usize::MAX),
            ),
            _ => return Err(report_unsupported("FETCH")),
        };
        frame.rows = frame.rows.into_iter().skip(offset).take(limit).collect();
        Ok(frame)
    }

    fn evaluate_count(&self, syntax: Option<&Expr>, scope: &Scope) -> Result<Option<usize>> {
        match syntax
            .map_or(Ok(Datum::Null), |syntax| self.evaluate(syntax, scope))?
            .cast(SqlType::BigInt)?
        {
            Datum::Null => Ok(None),
            Datum::Integer(count @ 0..) => Ok(Some(count as usize)),
            count => Err(report_unsupported(format!("the LIMIT or OFFSET {count}"))),
        }
    }

    fn run_body(&self, body: &SetExpr, order: &[OrderByExpr], scope: &Scope) -> Result<Frame> {
        let scope = &scope.descend()?;
        let frame = match body {
            SetExpr::Select(select) => return self.run_select(select, order, scope),
            SetExpr::Query(query) => self.run_query(query, scope)?,
            SetExpr::SetOperation {
                left,
                op: SetOperator::Union,
                set_quantifier,
                right,
            } => {
                let (mut left, right) = (
                    self.run_body(left, &[], scope)?,
                    self.run_body(right, &[], scope)?,
                );
                if left.columns.len() != right.columns.len() {
                    return Err(report_unsupported(
                        "a UNION of different numbers of columns",
                    ));
                }
                for (column, other) in left.columns.iter_mut().zip(&right.columns) {
                    column.kind = column.kind.or(other.kind);
                }
                left.rows.extend(right.rows);
                if self.is_sample {
                    let select_sample = |index: usize| {
                        select_common_sample(left.rows.iter().map(|row| row[index].clone()))
                    };
                    left.rows = vec![(0..left.columns.len()).map(select_sample).collect()];
                }
                if *set_quantifier != SetQuantifier::All {
                    remove_duplicates(&mut left);
                }
                left
            }
            _ => return Err(report_unsupported(body)),
        };
        let scopes = Vec::from_iter(
            frame
                .rows
                .iter()
                .map(|row| scope.with_row(&frame.columns, row)),
        );
        self.sort_frame(frame.clone(), order, &scopes)
    }

    fn run_select(
        &self,
        select: &ast::Select,
        order: &[OrderByExpr],
        outer: &Scope,
    ) -> Result<Frame> {
        let input = self.run_from(&select.from, select.selection.as_ref(), outer)?;
        let (names, outputs): (Vec<_>, Vec<_>) = list_outputs(&select.projection, &input)?
            .into_iter()
            .unzip();
        let expressions = Vec::from_iter(outputs.iter().filter_map(|output| match output {
            Output::Expression(syntax) => Some(*syntax),
            Output::Input(_) | Output::RowNumber(_) => None,
        }));
        let sort_keys = order.iter().map(|key| &key.expr);
        let is_aggregated = select.having.is_some()
            || (expressions.iter().copied().chain(sort_keys)).any(has_aggregate);
        let nulls = vec![Datum::Null; input.columns.len()];
        let null_scope = outer.with_row(&input.columns, &nulls);
        let groups = match &select.group_by {
            GroupByExpr::Expressions(keys, _) if keys.is_empty() => {
                is_aggregated.then(|| vec![input.rows.clone()])
            }
            GroupByExpr::Expressions(keys, _) => {
                let keys = keys.iter().map(|key| {
                    let is_input = matches!(key, Expr::Identifier(name)
                        if input.columns.iter().any(|column| column.name == normalize_identifier(name)));
                    match find_output(key, &names).filter(|_| !is_input).map(|index| &outputs[index]) {
                        Some(Output::Expression(syntax)) => Ok(*syntax),
                        Some(_) => Err(report_unsupported(format!("GROUP BY {key} for * or a window"))),
                        None => Ok(key),
                    }
                });
                Some(self.group_rows(&input, &keys.collect::<Result<Vec<_>>>()?, outer)?)
            }
            syntax => return Err(report_unsupported(syntax)),
        };
        let mut scopes = Vec::new();
        match &groups {
            None => scopes.extend(
                input
                    .rows
                    .iter()
                    .map(|row| outer.with_row(&input.columns, row)),
            ),
            Some(groups) => {
                for rows in groups {
                    let scope = Scope {
                        row: rows.first().map_or(&nulls[..], |row| row),
                        group: Some(rows),
                        ..null_scope
                    };
                    if self.accepts(select.having.as_ref(), &scope)? {
                        scopes.push(scope);
                    }
                }
            }
        }
        let set_calls = Vec::from_iter(expressions.iter().flat_map(|x| list_set_calls(x)));
        if let Some(call) = set_calls.first() {
            if outputs.iter().any(|x| matches!(x, Output::RowNumber(_))) {
                return Err(report_unsupported(format!("a window beside {call}")));
            }
            scopes = self.expand_scopes(&set_calls, scopes)?;
        }
        let columns = outputs.iter().map(|output| match output {
            Output::Input(index) => Ok(scopes
                .iter()
                .map(|scope| scope.row[*index].clone())
                .collect()),
            Output::Expression(syntax) => self.evaluate_column(syntax, &scopes),
            Output::RowNumber(window) => self.number_rows(window, &scopes),
        });
        let columns = columns.collect::<Result<Vec<Vec<Datum>>>>()?;
        let rows = (0..scopes.len())
            .map(|index| columns.iter().map(|column| column[index].clone()).collect());
        let mut frame = self.sort_frame(Frame::new(names, rows.collect()), order, &scopes)?;
        for (column, output) in frame.columns.iter_mut().zip(&outputs) {
            column.kind = match output {
                Output::Input(index) => input.columns[*index].kind,
                Output::Expression(syntax) => {
                    self.find_kind(syntax, scopes.first().unwrap_or(&null_scope))
                }
                Output::RowNumber(_) => None,
            };
        }
        match &select.distinct {
            Some(Distinct::Distinct) => remove_duplicates(&mut frame),
            Some(syntax @ Distinct::On(_)) if frame.rows.len() > 1 => {
                return Err(report_unsupported(syntax));
            }
            _ => {}
        }
        Ok(frame)
    }

    fn group_rows(&self, input: &Frame, keys: &[&Expr], outer: &Scope) -> Result<Vec<Vec<Row>>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for row in &input.rows {
            let key =
                self.evaluate_all(keys.iter().copied(), &outer.with_row(&input.columns, row))?;
            groups.entry(key).or_default().push(row.clone());
        }
        Ok(groups.into_values().collect())
    }

    fn evaluate_column(&self, syntax: &Expr, scopes: &[Scope]) -> Result<Vec<Datum>> {
        scopes
            .iter()
            .map(|scope| self.evaluate(syntax, scope))
            .collect()
    }

    /// `scopes` has the input of each row of `frame`.
    fn sort_frame(&self, frame: Frame, keys: &[OrderByExpr], scopes: &[Scope]) -> Result<Frame> {
        let names = Vec::from_iter(frame.columns.iter().map(|column| column.name.clone()));
        let values = keys.iter().map(|key| match find_output(&key.expr, &names) {
            Some(index) => Ok(frame.rows.iter().map(|row| row[index].clone()).collect()),
            None => self.evaluate_column(&key.expr, scopes),
        });
        let indexes = sort_indexes(scopes.len(), keys, &values.collect::<Result<Vec<_>>>()?)?;
        Ok(Frame {
            rows: indexes
                .into_iter()
                .map(|index| frame.rows[index].clone())
                .collect(),
            ..frame
        })
    }

    /// Returns the indexes of `scopes` in the order of `keys`.
    pub(super) fn sort_scopes(&self, keys: &[OrderByExpr], scopes: &[Scope]) -> Result<Vec<usize>> {
        let values = (keys.iter()).map(|key| self.evaluate_column(&key.expr, scopes));
        sort_indexes(scopes.len(), keys, &values.collect::<Result<Vec<_>>>()?)
    }

    fn number_rows(&self, window: &ast::WindowSpec, scopes: &[Scope]) -> Result<Vec<Datum>> {
        let (mut numbers, mut row_counts) = (vec![Datum::Null; scopes.len()], HashMap::new());
        for index in self.sort_scopes(&window.order_by, scopes)? {
            let row_count = row_counts
                .entry(self.evaluate_all(&window.partition_by, &scopes[index])?)
                .or_insert(0);
            *row_count += 1;
            numbers[index] = Datum::Integer(*row_count);
        }
        Ok(numbers)
    }
}
