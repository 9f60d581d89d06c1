//! The `FROM` clauses of catalog queries, and the names that they define.

use std::{cell::Cell, collections::HashMap, rc::Rc};

use sqlparser::ast::{self, BinaryOperator, Expr, JoinConstraint, JoinOperator, TableFactor};
use tallyhouse_client::{
    ClientError,
    sql::{Datum, normalize_identifier},
};

use super::{
    Interpreter, Result, SYSTEM_SCHEMAS,
    array::parse_array,
    expression::{get_last_name, split_column_name},
    relation_names::is_system_relation,
    relations::build_relation,
    report_unsupported,
};

const MAX_JOINED_VALUES: usize = 1 << 24;
const MAX_SERIES_LENGTH: i64 = 1 << 16;
/// The only column of a relation whose columns are unknown. It matches every name.
const ANY_COLUMN: &str = "*";

pub(super) type Row = Rc<[Datum]>;

#[derive(Clone)]
pub(super) struct Column {
    pub table: String,
    pub name: String,
    /// Whether `USING` merged it with an earlier column, so that `*` omits it.
    pub is_merged: bool,
}

#[derive(Clone)]
pub(super) struct Frame {
    pub columns: Vec<Column>,
    pub rows: Vec<Row>,
}

/// The current row of a query and of each enclosing query.
#[derive(Clone, Copy, Default)]
pub(super) struct Scope<'a> {
    pub columns: &'a [Column],
    pub row: &'a [Datum],
    /// The rows that aggregates read, and a flag that they set.
    pub group: Option<(&'a [Row], &'a Cell<bool>)>,
    pub common_tables: &'a [(String, Frame)],
    /// Set to take every subquery for empty.
    pub skips_subqueries: bool,
    pub outer: Option<&'a Scope<'a>>,
    /// The number of enclosing expressions and queries.
    pub depth: usize,
}

/// An item of a `FROM` clause.
struct Source<'a> {
    factor: &'a TableFactor,
    condition: Option<&'a Expr>,
    /// The column of `USING`.
    shared_column: Option<String>,
    is_outer: bool,
}

impl Frame {
    pub fn new(names: impl IntoIterator<Item = impl Into<String>>, rows: Vec<Row>) -> Self {
        let columns = names.into_iter().map(|name| Column {
            table: String::new(),
            name: name.into(),
            is_merged: false,
        });
        Self {
            columns: columns.collect(),
            rows,
        }
    }

    pub fn rename(mut self, table: &str, alias: Option<&ast::TableAlias>) -> Self {
        for (index, column) in self.columns.iter_mut().enumerate() {
            column.table = alias.map_or(table.into(), |alias| normalize_identifier(&alias.name));
            if let Some(definition) = alias.and_then(|alias| alias.columns.get(index)) {
                column.name = normalize_identifier(&definition.name);
            }
        }
        self
    }
}

impl<'a> Scope<'a> {
    pub fn with_row(&'a self, columns: &'a [Column], row: &'a [Datum]) -> Self {
        Self {
            columns,
            row,
            group: None,
            outer: Some(self),
            ..*self
        }
    }

    /// Returns this scope one level deeper, within the nesting limit.
    pub fn descend(&self) -> Result<Self> {
        const MAX_DEPTH: usize = 64;
        match self.depth {
            MAX_DEPTH => Err(report_unsupported(format!(
                "more than {MAX_DEPTH} levels of nesting"
            ))),
            depth => Ok(Self {
                depth: depth + 1,
                ..*self
            }),
        }
    }

    pub fn find_value(&self, table: Option<&str>, name: &str) -> Option<Datum> {
        let scopes = || std::iter::successors(Some(self), |scope| scope.outer);
        let find_in = |scope: &Scope, name| {
            find_column(scope.columns, table, name).map(|index| scope.row[index].clone())
        };
        match table {
            Some(_) => scopes()
                .find_map(|scope| find_in(scope, name).or_else(|| find_in(scope, ANY_COLUMN))),
            // A known column of an enclosing query comes before a relation with unknown columns.
            None => [name, ANY_COLUMN]
                .into_iter()
                .find_map(|name| scopes().find_map(|scope| find_in(scope, name))),
        }
    }
}

fn is_unknown_relation(error: &ClientError) -> bool {
    error.sqlstate == "42P01" && error.message.starts_with("relation ")
}

fn find_column(columns: &[Column], table: Option<&str>, name: &str) -> Option<usize> {
    columns
        .iter()
        .position(|column| column.name == name && table.is_none_or(|table| column.table == table))
}

fn list_sources(items: &[ast::TableWithJoins]) -> Result<Vec<Source<'_>>> {
    use {
        JoinConstraint::{On, Using},
        JoinOperator::*,
    };
    let mut sources = Vec::new();
    for item in items {
        sources.push(Source {
            factor: &item.relation,
            condition: None,
            shared_column: None,
            is_outer: false,
        });
        for join in &item.joins {
            let is_outer = matches!(join.join_operator, Left(_) | LeftOuter(_));
            let (condition, shared_column) = match &join.join_operator {
                CrossJoin(JoinConstraint::None) => (None, None),
                Join(constraint) | Inner(constraint) | Left(constraint) | LeftOuter(constraint) => {
                    match constraint {
                        On(condition) => (Some(condition), None),
                        Using(names) if let [name] = &names[..] => {
                            (None, Some(get_last_name(name)))
                        }
                        _ => return Err(report_unsupported(join)),
                    }
                }
                _ => return Err(report_unsupported(join)),
            };
            sources.push(Source {
                factor: &join.relation,
                condition,
                shared_column,
                is_outer,
            });
        }
    }
    Ok(sources)
}

/// Returns the indexes of a column of `left` and one of `right` that `condition` equates.
fn find_join_key(condition: &Expr, left: &Frame, right: &Frame) -> Option<(usize, usize)> {
    let find_index = |frame: &Frame, operand| {
        let (table, name) = split_column_name(operand)?;
        find_column(&frame.columns, table.as_deref(), &name)
    };
    match condition {
        Expr::Nested(inner) => find_join_key(inner, left, right),
        Expr::BinaryOp {
            left: first,
            op: BinaryOperator::And,
            right: second,
        } => find_join_key(first, left, right).or_else(|| find_join_key(second, left, right)),
        Expr::BinaryOp {
            left: first,
            op: BinaryOperator::Eq,
            right: second,
        } => [(first, second), (second, first)]
            .into_iter()
            .find_map(|(first, second)| find_index(left, first).zip(find_index(right, second))),
        _ => None,
    }
}

impl Interpreter<'_> {
    /// Returns the joined rows of `items` that pass `filter`.
    pub(super) fn run_from(
        &self,
        items: &[ast::TableWithJoins],
        filter: Option<&Expr>,
        scope: &Scope,
    ) -> Result<Frame> {
        let sources = list_sources(items)?;
        let frames = Vec::from_iter(
            sources
                .iter()
                .map(|source| self.run_factor(source.factor, scope)),
        );
        let is_empty = (sources.iter().zip(&frames)).any(|(source, frame)| {
            !source.is_outer && frame.as_ref().is_ok_and(|frame| frame.rows.is_empty())
        });
        let mut joined = Frame {
            columns: Vec::new(),
            rows: Vec::from_iter((!is_empty).then(Row::default)),
        };
        for (source, frame) in sources.iter().zip(frames) {
            let mut frame = match frame {
                Err(error) if self.is_sample || is_empty && !is_unknown_relation(&error) => {
                    self.build_empty_relation()
                }
                frame => frame?,
            };
            let mut key = source
                .condition
                .or(filter)
                .and_then(|condition| find_join_key(condition, &joined, &frame));
            if let Some(name) = &source.shared_column {
                key = find_column(&joined.columns, None, name).zip(find_column(
                    &frame.columns,
                    None,
                    name,
                ));
                match key {
                    Some((_, index)) => {
                        frame.columns[index].is_merged = true;
                        frame
                            .rows
                            .retain(|row| self.is_sample || !row[index].is_null());
                    }
                    None if self.is_sample || joined.rows.is_empty() || frame.rows.is_empty() => {}
                    None => {
                        return Err(report_unsupported(format!(
                            "the unknown column {name} in USING"
                        )));
                    }
                }
            }
            // The sample rows must join whatever their values, or the result has no types.
            let key = key.filter(|_| !self.is_sample);
            joined = self.join_frames(joined, frame, source, key, scope)?;
        }
        let mut rows = Vec::new();
        for row in joined.rows {
            if self.accepts(filter, &scope.with_row(&joined.columns, &row))? {
                rows.push(row);
            }
        }
        Ok(Frame { rows, ..joined })
    }

    fn join_frames(
        &self,
        left: Frame,
        right: Frame,
        source: &Source,
        key: Option<(usize, usize)>,
        scope: &Scope,
    ) -> Result<Frame> {
        let mut candidates = HashMap::<_, Vec<_>>::new();
        for row in &right.rows {
            candidates
                .entry(key.map(|key| row[key.1].to_string()))
                .or_default()
                .push(row);
        }
        let nulls = vec![Datum::Null; right.columns.len()];
        let (columns, mut rows) = ([left.columns, right.columns].concat(), Vec::<Row>::new());
        for row in &left.rows {
            let previous_count = rows.len();
            for other in candidates
                .get(&key.map(|key| row[key.0].to_string()))
                .into_iter()
                .flatten()
            {
                let joined = if row.is_empty() {
                    Row::clone(other)
                } else {
                    [&row[..], other].concat().into()
                };
                if self.accepts(source.condition, &scope.with_row(&columns, &joined))? {
                    rows.push(joined);
                }
            }
            if source.is_outer && rows.len() == previous_count {
                rows.push([&row[..], &nulls].concat().into());
            }
            if rows.len() * columns.len() > MAX_JOINED_VALUES {
                return Err(report_unsupported(format!(
                    "a join of more than {MAX_JOINED_VALUES} values"
                )));
            }
        }
        Ok(Frame { columns, rows })
    }

    fn run_factor(&self, factor: &TableFactor, scope: &Scope) -> Result<Frame> {
        let (frame, name, alias) = match factor {
            TableFactor::Table {
                name,
                alias,
                args: None,
                sample: None,
                ..
            } => (self.read_relation(name, scope)?, get_last_name(name), alias),
            TableFactor::Table {
                name,
                alias,
                args: Some(arguments),
                with_ordinality: false,
                ..
            } => {
                let (name, arguments) = (
                    get_last_name(name),
                    self.evaluate_arguments(&arguments.args, scope)?,
                );
                let values = match (name.as_str(), arguments.as_slice()) {
                    ("generate_series", [Datum::Integer(first), Datum::Integer(last)])
                        if last.saturating_sub(*first) < MAX_SERIES_LENGTH =>
                    {
                        (*first..=*last).map(Datum::Integer).collect()
                    }
                    ("unnest", [array]) => parse_array(array)?,
                    _ => vec![self.call_function(&name, &arguments)?],
                };
                let column = alias
                    .as_ref()
                    .map_or(name.clone(), |alias| normalize_identifier(&alias.name));
                let row_count = if self.is_sample { 1 } else { values.len() };
                let rows = values
                    .into_iter()
                    .take(row_count)
                    .map(|value| Row::from([value]));
                (Frame::new([column], rows.collect()), name, alias)
            }
            TableFactor::Derived {
                subquery,
                alias,
                sample: None,
                ..
            } => (self.run_query(subquery, scope)?, String::new(), alias),
            TableFactor::NestedJoin {
                table_with_joins,
                alias: None,
            } => {
                return self.run_from(std::slice::from_ref(table_with_joins), None, scope);
            }
            _ => return Err(report_unsupported(factor)),
        };
        Ok(frame.rename(&name, alias.as_ref()))
    }

    fn read_relation(&self, syntax: &ast::ObjectName, scope: &Scope) -> Result<Frame> {
        let name = get_last_name(syntax);
        if let Some((_, frame)) = scope
            .common_tables
            .iter()
            .rfind(|table| syntax.0.len() == 1 && table.0 == name)
        {
            return Ok(frame.clone());
        }
        let schema = syntax.0[0]
            .as_ident()
            .map(normalize_identifier)
            .unwrap_or_default();
        if !SYSTEM_SCHEMAS.contains(&schema.as_str()) && !name.starts_with("pg_") {
            return Err(report_unsupported(syntax));
        }
        if let Some(frame) = self.relations.borrow().get(&name) {
            return Ok(frame.clone());
        }
        match build_relation(&name, self.state, self.is_sample) {
            Some(frame) => Ok(self
                .relations
                .borrow_mut()
                .entry(name)
                .or_insert(frame)
                .clone()),
            None if schema == "tallyhouse" => Err(report_unsupported(syntax)),
            None if is_system_relation(&name) => Ok(self.build_empty_relation()),
            None => Err(
                ClientError::invalid(format!("relation {syntax} does not exist"))
                    .with_sqlstate("42P01"),
            ),
        }
    }

    /// Returns the relation of a feature that does not exist here, such as `pg_trigger`.
    fn build_empty_relation(&self) -> Frame {
        Frame::new(
            [ANY_COLUMN],
            Vec::from_iter(self.is_sample.then(|| Row::from([Datum::Null]))),
        )
    }
}
