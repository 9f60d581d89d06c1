//! The definitions of materialized views.

use std::sync::Arc;

use sqlparser::tokenizer::{Token, Whitespace};
use tallyhouse_plan::{Aggregate, Expr, QueryPlan, ViewDefinition, ViewKind};

use super::{Binding, Execution};
use crate::{
    Access, Catalog, Query, SqlError, SqlState, TableInfo, TableName,
    bind::{Tables, Views},
    error::bail,
    explain,
    logical::{Node, Relation},
    lower::Request,
    parse_query_syntax,
    statement::{TextCursor, tokenize},
};

/// Ends a definition that is stored as it was written. Releases before 0.3.0 stored the printed
/// syntax tree, which never ends in this.
const VERBATIM_SUFFIX: char = ';';

impl Query {
    /// Returns the table and the definition of the materialized view that this query defines. Its
    /// plan always counts rows.
    pub async fn define_view<C: Catalog>(
        &self,
        catalog: &C,
    ) -> Result<(TableName, ViewDefinition), C::Error> {
        let (table, plan) = plan_view(self.bind(catalog, &[]).await?)?;
        let definition = ViewDefinition {
            has_implicit_columns: false,
            kind: ViewKind::Materialized,
            is_merged: false,
            sql: format!("{}{VERBATIM_SUFFIX}", self.sql),
            plan,
        };
        Ok((table, definition))
    }

    fn parse_text(sql: &str) -> Result<Self, SqlError> {
        Ok(Self {
            syntax: parse_query_syntax(sql)?,
            sql: sql.into(),
        })
    }
}

/// Returns the query that defines the view `name`.
pub(super) async fn parse_view<C: Catalog>(
    catalog: &C,
    name: &TableName,
    definition: &ViewDefinition,
) -> Result<Query, C::Error> {
    let error = SqlState::InvalidDefinition.with_message(format!(
        "the materialized view {name} cannot be read by name: a release before 0.3.0 stored its text, and may have changed its quotes or signs; its owner must drop it and create it again"
    ));
    let (Ok(query), Some(alternatives)) = (
        Query::parse_text(&definition.sql),
        list_alternative_texts(&definition.sql),
    ) else {
        return Err(error.into());
    };
    if alternatives.is_empty() {
        return Ok(query);
    }
    // The stored plan was derived from the original text, before format 3.
    let (mut tables, views) = (Tables::new(), Views::new());
    let namespace = catalog.normalize_name(name).namespace;
    if let Ok(Binding::Missing(table_name)) = query.try_bind(&tables, &views, namespace, &[]) {
        let qualified = TableName {
            namespace: table_name.namespace.or(name.namespace),
            ..table_name.clone()
        };
        let table = Arc::unwrap_or_clone(catalog.get_table(&qualified).await?);
        let table = TableInfo {
            access: Access::Select,
            format_version: table.format_version.min(2),
            ..table
        };
        tables.insert(table_name, table.into());
    }
    let stored = definition.clone();
    // Returns `None` if the stored text does not give the stored plan.
    let check_unambiguous = move || {
        let has_stored_plan = |sql: &str| match Query::parse_text(sql)
            .and_then(|query| query.try_bind(&tables, &views, namespace, &[]))
        {
            Ok(Binding::Complete(execution)) => {
                plan_view(*execution).is_ok_and(|(_, plan)| plan == stored.plan)
            }
            _ => false,
        };
        has_stored_plan(&stored.sql).then(|| {
            alternatives.into_iter().all(|(offset, quotes)| {
                let mut sql = stored.sql.clone();
                sql.insert_str(offset, &quotes);
                crate::check_cancellation().is_ok() && !has_stored_plan(&sql)
            })
        })
    };
    match catalog.run_blocking(check_unambiguous).await? {
        Some(true) => Ok(query),
        Some(false) if catalog.accept_ambiguous_view(name, definition) => Ok(query),
        _ => Err(error.into()),
    }
}

/// Returns the other texts that are stored as `sql`, each as an offset and the quotes to insert
/// there, or `None` if `sql` certainly differs from the original.
///
/// `sqlparser` prints two signs as `--`. It does not escape a quote that follows a quote or a
/// backslash.
fn list_alternative_texts(sql: &str) -> Option<Vec<(usize, String)>> {
    let (mut alternatives, mut cursor) = (Vec::new(), TextCursor::new(sql));
    if sql.ends_with(VERBATIM_SUFFIX) {
        return Some(alternatives);
    }
    for token in tokenize(sql).ok()? {
        let quotes = match &token.token {
            Token::Whitespace(
                Whitespace::SingleLineComment { .. } | Whitespace::MultiLineComment(_),
            ) => return None,
            Token::SingleQuotedString(_) => "''",
            Token::Word(word) if word.quote_style == Some('"') => "\"\"",
            _ => continue,
        };
        let start = cursor.advance_to(token.span.start) + 1;
        let end = cursor.advance_to(token.span.end) - 1;
        let offsets = sql[start..end]
            .match_indices(quotes)
            .map(|(offset, _)| start + offset);
        alternatives.extend(offsets.map(|offset| (offset, quotes.into())));
    }
    Some(alternatives)
}

fn plan_view(mut execution: Execution) -> Result<(TableName, QueryPlan), SqlError> {
    if execution.reads_views {
        bail!(
            Unsupported,
            "a materialized view must read a table, not another view"
        );
    }
    execution.prepare(None)?;
    check_view_shape(&execution.relation)?;
    let requests = execution.plan_round(true)?;
    let Ok(
        [
            Request {
                table, mut plan, ..
            },
        ],
    ) = <[Request; 1]>::try_from(requests)
    else {
        bail!(Unsupported, "a materialized view cannot have subqueries");
    };
    if plan.suppression.is_some() || explain::has_scans(&execution.relation) {
        bail!(
            Denied,
            "a materialized view needs SELECT access to {table}, and no other table"
        );
    }
    check_view_plan(&plan)?;
    if !plan.aggregates.contains(&Aggregate::COUNT_ROWS) {
        plan.aggregates.push(Aggregate::COUNT_ROWS);
    }
    Ok((table, plan))
}

fn check_view_shape(mut relation: &Relation) -> Result<(), SqlError> {
    let mut aggregation_count = 0;
    loop {
        match relation.node {
            Node::Scan(_) if aggregation_count == 1 => return Ok(()),
            Node::Project(_) => {}
            Node::Filter(_) if aggregation_count == 1 => {}
            Node::Aggregate(_) => aggregation_count += 1,
            _ => bail!(
                Unsupported,
                "a materialized view must be one GROUP BY over one table, without joins, HAVING, windows, ORDER BY or LIMIT"
            ),
        }
        relation = &relation.inputs[0];
    }
}

fn check_view_plan(plan: &QueryPlan) -> Result<(), SqlError> {
    let is_plain = |key: &Expr| {
        matches!(key, Expr::IsValid(_))
            || key
                .list_columns()
                .iter()
                .any(|column| key.match_divided_column(*column).is_some())
    };
    if !plan.group_keys.iter().all(is_plain) {
        bail!(
            Unsupported,
            "the keys of a materialized view must be columns, or date_trunc of a timestamp to a day or less"
        );
    }
    Ok(())
}
