//! Queries on PostgreSQL's system catalogs and on `tallyhouse.last_answer`.
//!
//! Clients send these to list and describe tables, in SQL that only PostgreSQL has: regular
//! expressions, OID casts and catalog functions. This evaluator covers that SQL. Relations are
//! joined along their natural keys, and those for features that do not exist here are empty.

mod expression;
mod relations;

use std::time::Duration;

use sqlparser::{
    ast::{
        self, Expr, JoinConstraint, JoinOperator, OrderByKind, SelectItem, SetExpr, TableFactor,
    },
    dialect::PostgreSqlDialect,
    parser::Parser,
    tokenizer::Token,
};
use tallyhouse_client::{
    ClientError, QueryResponse,
    sql::{Datum, Description, OutputColumn, QueryOutput, SqlError, SqlType},
};
use tallyhouse_ledger::Table;

use self::{
    expression::{Row, SESSION_FUNCTIONS, get_last_name},
    relations::{Level, Subject, find_level, list_subjects},
};
use crate::settings::Settings;

const MAX_TOKENS: usize = 3_000;
const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "tallyhouse"];
/// The relations that clients name without a schema.
const UNQUALIFIED_RELATIONS: [&str; 8] = [
    "pg_attribute",
    "pg_class",
    "pg_enum",
    "pg_extension",
    "pg_namespace",
    "pg_range",
    "pg_tables",
    "pg_type",
];

/// What a catalog query can read.
pub(crate) struct CatalogState<'a> {
    pub tables: &'a [Table],
    pub last_answer: &'a QueryResponse,
    pub settings: &'a Settings,
    pub parameters: &'a [Datum],
}

/// An item of the `FROM` clause.
struct Source {
    alias: String,
    /// `None` for an empty relation.
    relation: Option<String>,
    is_outer: bool,
}

pub(crate) struct CatalogQuery {
    sources: Vec<Source>,
    outputs: Vec<Expr>,
    /// The `WHERE` clause, and the conditions of inner joins.
    filters: Vec<Expr>,
    /// Each key, and whether it is descending.
    sort_keys: Vec<(Expr, bool)>,
    limit: usize,
    pub description: Description,
}

fn report_unsupported(syntax: impl std::fmt::Display) -> ClientError {
    let message = format!(
        "a query on the system catalogs cannot use {:.80}",
        syntax.to_string()
    );
    ClientError::invalid(message).with_sqlstate("0A000")
}

fn mentions_catalog(tokens: &[Token]) -> bool {
    let get_word = |token: &Token| {
        if let Token::Word(word) = token {
            word.value.to_ascii_lowercase()
        } else {
            String::new()
        }
    };
    let words = Vec::from_iter(tokens.iter().map(get_word));
    let has_from = words.iter().any(|word| word == "from");
    let is_system_name = |index: usize| match (words[index - 1].as_str(), words[index].as_str()) {
        ("from" | "join", name) if tokens.get(index + 1) == Some(&Token::Period) => {
            SYSTEM_SCHEMAS.contains(&name)
        }
        ("from" | "join", name) => UNQUALIFIED_RELATIONS.contains(&name),
        (previous, name) => !has_from && previous != "as" && SESSION_FUNCTIONS.contains(&name),
    };
    words.first().is_some_and(|word| word == "select") && (1..words.len()).any(is_system_name)
}

fn list_sources(select: &ast::Select) -> Result<Vec<Source>, ClientError> {
    let mut sources = Vec::<Source>::new();
    for from in &select.from {
        let is_outer = |join: &ast::Join| {
            matches!(
                join.join_operator,
                JoinOperator::Left(_) | JoinOperator::LeftOuter(_)
            )
        };
        let joins = from
            .joins
            .iter()
            .map(|join| (&join.relation, is_outer(join)));
        for (factor, is_outer) in [(&from.relation, false)].into_iter().chain(joins) {
            let (name, alias) = match factor {
                TableFactor::Table { name, alias, .. } => {
                    let (relation, schema) = (
                        get_last_name(name),
                        name.0[0].to_string().to_ascii_lowercase(),
                    );
                    let is_known = find_level(&relation).is_some() || schema != "tallyhouse";
                    if !(is_known && SYSTEM_SCHEMAS.contains(&schema.as_str())
                        || relation.starts_with("pg_"))
                    {
                        return Err(report_unsupported(name));
                    }
                    (relation, alias)
                }
                TableFactor::Derived { alias, .. } if factor.to_string().contains("pg_") => {
                    (String::new(), alias)
                }
                _ => return Err(report_unsupported(factor)),
            };
            let is_first_use = sources
                .iter()
                .all(|source| source.relation.as_ref() != Some(&name));
            sources.push(Source {
                alias: alias
                    .as_ref()
                    .map_or(name.clone(), |alias| alias.name.value.to_ascii_lowercase()),
                relation: (is_first_use && find_level(&name).is_some()).then_some(name),
                is_outer,
            });
        }
    }
    // `pg_type` only describes the types of columns, so lookups of other types find nothing.
    let is_relation = |source: &Source, name| source.relation.as_deref() == Some(name);
    if !sources
        .iter()
        .any(|source| is_relation(source, "pg_attribute"))
    {
        sources
            .iter_mut()
            .filter(|source| is_relation(source, "pg_type"))
            .for_each(|source| source.relation = None);
    }
    Ok(sources)
}

fn list_filters(select: &ast::Select) -> Vec<Expr> {
    let joins = select.from.iter().flat_map(|from| &from.joins);
    let conditions = joins.filter_map(|join| match &join.join_operator {
        JoinOperator::Join(JoinConstraint::On(condition))
        | JoinOperator::Inner(JoinConstraint::On(condition)) => Some(condition),
        _ => None,
    });
    conditions.chain(&select.selection).cloned().collect()
}

fn name_column(expression: &Expr) -> String {
    match expression {
        Expr::Identifier(name) => name.value.to_ascii_lowercase(),
        Expr::CompoundIdentifier(names) if let Some(name) = names.last() => {
            name.value.to_ascii_lowercase()
        }
        Expr::Function(function) => get_last_name(&function.name),
        Expr::Cast { expr, .. } => name_column(expr),
        _ => "?column?".to_owned(),
    }
}

fn list_outputs(
    select: &ast::Select,
    sources: &[Source],
) -> Result<Vec<(String, Expr)>, ClientError> {
    let mut outputs = Vec::new();
    for item in &select.projection {
        match item {
            SelectItem::UnnamedExpr(expression) => {
                outputs.push((name_column(expression), expression.clone()))
            }
            SelectItem::ExprWithAlias { expr, alias } => {
                outputs.push((alias.value.clone(), expr.clone()))
            }
            SelectItem::Wildcard(_)
                if let [
                    Source {
                        relation: Some(relation),
                        ..
                    },
                ] = sources =>
            {
                let record = Subject::build_sample().build_record(relation);
                outputs.extend(
                    record
                        .into_iter()
                        .map(|(name, _)| (name.to_owned(), Expr::Identifier(name.into()))),
                );
            }
            _ => return Err(report_unsupported(item)),
        }
    }
    Ok(outputs)
}

impl CatalogQuery {
    /// Returns `None` if `tokens`, which have no whitespace, are not a catalog query.
    pub fn parse(tokens: &[Token]) -> Result<Option<Self>, ClientError> {
        if !mentions_catalog(tokens) {
            return Ok(None);
        }
        if tokens.len() > MAX_TOKENS {
            return Err(report_unsupported(format!("more than {MAX_TOKENS} tokens")));
        }
        let mut parser = Parser::new(&PostgreSqlDialect {}).with_tokens(tokens.to_vec());
        let syntax = parser.parse_query().map_err(SqlError::from)?;
        parser.expect_token(&Token::EOF).map_err(SqlError::from)?;
        let mut body = syntax.body.as_ref();
        while let SetExpr::SetOperation { left, .. } = body {
            body = left;
        }
        let SetExpr::Select(select) = body else {
            return Err(report_unsupported(body));
        };
        let sources = list_sources(select)?;
        let (names, outputs): (Vec<_>, _) = list_outputs(select, &sources)?.into_iter().unzip();
        let parameter_numbers = tokens.iter().filter_map(|token| {
            if let Token::Placeholder(name) = token {
                name.get(1..)?.parse::<u16>().ok()
            } else {
                None
            }
        });
        let description = Description {
            parameter_types: vec![SqlType::Text; parameter_numbers.max().unwrap_or(0).into()],
            columns: Vec::new(),
        };
        let mut query = Self {
            sources,
            outputs,
            filters: list_filters(select),
            sort_keys: Vec::new(),
            limit: usize::MAX,
            description,
        };
        if !query.is_empty() {
            query.apply_clauses(&syntax, &names)?;
        }
        query.infer_column_types(names)?;
        Ok(Some(query))
    }

    fn is_empty(&self) -> bool {
        self.sources
            .iter()
            .any(|source| source.relation.is_none() && !source.is_outer)
    }

    fn get_level(&self) -> Level {
        self.sources
            .iter()
            .filter_map(|source| find_level(source.relation.as_ref()?))
            .max()
            .unwrap_or(Level::Schema)
    }

    pub fn reads_tables(&self) -> bool {
        !self.is_empty() && matches!(self.get_level(), Level::Table | Level::Column)
    }

    fn apply_clauses(&mut self, syntax: &ast::Query, names: &[String]) -> Result<(), ClientError> {
        let is_ungrouped = |select: &ast::Select| {
            select.distinct.is_none()
                && matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty())
        };
        if !syntax.body.as_select().is_some_and(is_ungrouped) {
            return Err(report_unsupported("DISTINCT, GROUP BY or UNION"));
        }
        if let Some(clause) = &syntax.limit_clause {
            let limit = clause
                .to_string()
                .trim()
                .strip_prefix("LIMIT ")
                .and_then(|count| count.parse().ok());
            self.limit = limit.ok_or_else(|| report_unsupported(clause))?;
        }
        if let Some(OrderByKind::Expressions(keys)) =
            syntax.order_by.as_ref().map(|order| &order.kind)
        {
            for key in keys {
                let text = key.expr.to_string();
                let output = (1..)
                    .zip(names)
                    .position(|(number, name)| *name == text || number.to_string() == text);
                let expression = output.map_or(&key.expr, |index| &self.outputs[index]);
                self.sort_keys
                    .push((expression.clone(), key.to_string().contains(" DESC")));
            }
        }
        Ok(())
    }

    /// Takes the types from a sample row.
    fn infer_column_types(&mut self, names: Vec<String>) -> Result<(), ClientError> {
        let state = CatalogState {
            tables: &[],
            last_answer: &QueryResponse::default(),
            settings: &Settings::new(Duration::ZERO),
            parameters: &[],
        };
        let row = Row::new(&self.sources, Subject::build_sample(), &state);
        for (name, expression) in names.into_iter().zip(&self.outputs) {
            let sql_type = match row.evaluate(expression) {
                Ok(Datum::Boolean(_)) => SqlType::Boolean,
                Ok(Datum::Integer(_)) => SqlType::BigInt,
                Ok(Datum::TimestampTz(_)) => SqlType::TimestampTz,
                // A count has a row even if the relation has none.
                Err(error)
                    if (!self.is_empty() || name_column(expression) == "count")
                        && error.sqlstate != "42704" =>
                {
                    return Err(error);
                }
                _ => SqlType::Text,
            };
            self.description
                .columns
                .push(OutputColumn { name, sql_type });
        }
        Ok(())
    }

    pub fn execute(&self, state: &CatalogState<'_>) -> Result<QueryOutput, ClientError> {
        let columns = self.description.columns.clone();
        let subjects = if self.is_empty() {
            Vec::new()
        } else {
            list_subjects(self.get_level(), state.tables, state.last_answer)
        };
        let mut rows = Vec::new();
        for subject in subjects {
            let row = Row::new(&self.sources, subject, state);
            let mut is_selected = true;
            for filter in &self.filters {
                is_selected &= row.evaluate(filter)? == Datum::Boolean(true);
            }
            if is_selected {
                let keys = self
                    .sort_keys
                    .iter()
                    .map(|(key, _)| row.evaluate(key))
                    .collect::<Result<Vec<_>, _>>()?;
                let evaluate_output = |(output, column): (_, &OutputColumn)| {
                    Ok(row.evaluate(output)?.cast(column.sql_type)?)
                };
                rows.push((
                    keys,
                    self.outputs
                        .iter()
                        .zip(&columns)
                        .map(evaluate_output)
                        .collect::<Result<Vec<_>, ClientError>>()?,
                ));
            }
        }
        for (index, (_, is_descending)) in self.sort_keys.iter().enumerate().rev() {
            rows.sort_by(|(left, _), (right, _)| {
                if *is_descending {
                    right[index].cmp(&left[index])
                } else {
                    left[index].cmp(&right[index])
                }
            });
        }
        let rows = rows
            .into_iter()
            .take(self.limit)
            .map(|(_, row)| row)
            .collect();
        Ok(QueryOutput {
            columns,
            rows,
            ..QueryOutput::default()
        })
    }
}
