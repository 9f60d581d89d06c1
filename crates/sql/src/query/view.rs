//! The definitions of materialized views.

use std::{collections::BTreeSet, sync::Arc};

use sqlparser::tokenizer::{Token, Whitespace};
use tallyhouse_plan::{Aggregate, Cell, Expr, QueryPlan, ViewDefinition, ViewKind};
use tallyhouse_primitives::{I256, Identity};
use tallyhouse_schema::{ColumnIndex, TableSchema};

use super::{AssumedResult, Binding, Execution};
use crate::{
    Access, Catalog, Datum, NamedView, Query, SqlError, SqlState, TableInfo, TableName,
    bind::{Tables, View, Views},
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
/// Enclose the schema version at the view's creation, in a comment that ends the definition. Earlier
/// releases stored no such comment. The quotes keep the ledger from taking it for a column's name.
const SCHEMA_VERSION_DELIMITERS: [&str; 2] = [" /* 'schema_version_", "' */;"];

impl Query {
    /// Returns the table and the definition of the materialized view that this query defines. Its
    /// plan always counts rows.
    pub async fn define_view<C: Catalog>(
        &self,
        catalog: &C,
    ) -> Result<(TableName, ViewDefinition), C::Error> {
        let Request { table, plan, .. } = plan_view(&mut self.bind(catalog, &[]).await?)?;
        let schema_version = catalog.list_earlier_schemas(&table).await?.len();
        let [prefix, suffix] = SCHEMA_VERSION_DELIMITERS;
        let definition = ViewDefinition {
            has_implicit_columns: false,
            has_row_keys: false,
            kind: ViewKind::Materialized,
            is_merged: false,
            sql: format!("{}{prefix}{schema_version}{suffix}", self.sql),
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

/// The table of a view, as its owner sees it.
#[derive(Clone)]
struct ViewTable {
    /// As in the view's text.
    name: TableName,
    namespace: Option<Identity>,
    info: TableInfo,
}

impl ViewTable {
    fn prepare_query(&self, query: &Query) -> Option<(Execution, Request)> {
        let tables = Tables::from_iter([(self.name.clone(), self.info.clone().into())]);
        let binding = query.try_bind(&tables, &Views::new(), self.namespace, &[]);
        let Ok(Binding::Complete(mut execution)) = binding else {
            return None;
        };
        let request = plan_view(&mut execution).ok()?;
        Some((*execution, request))
    }

    fn plan_query(&self, query: &Query) -> Option<QueryPlan> {
        Some(self.prepare_query(query)?.1.plan)
    }

    /// Returns the view's row for a group whose aggregates all differ.
    fn evaluate_sample(
        &self,
        mut execution: Execution,
        request: &Request,
    ) -> Option<Vec<Vec<Datum>>> {
        let mut output = AssumedResult::SmallGroup.build_output(&self.info, &request.plan);
        for (index, cell) in (1..).zip(&mut output.result.rows.first_mut()?.cells) {
            *cell = Cell::Value(I256::new(index));
        }
        execution.results.push(request.decode_result(&output).ok()?);
        Some(execution.evaluate_remainder().ok()?.rows)
    }

    /// Infers the schema of a view that does not record it: the newest of `schemas` in which `query`
    /// has the `stored` plan, or else reads its columns. Returns `None` if two schemas give that plan
    /// different meanings. The state does not record the format or release that planned a view.
    fn find_schema(
        mut self,
        query: &Query,
        stored: &QueryPlan,
        schemas: Vec<TableSchema>,
    ) -> Option<TableSchema> {
        let (expected, mut fallback) = (list_plan_columns(stored), None);
        for format_version in (1..=self.info.format_version).rev() {
            let mut matches = Vec::new();
            for schema in schemas.iter().rev() {
                crate::check_cancellation().ok()?;
                (self.info.format_version, self.info.schema) = (format_version, schema.clone());
                match self.prepare_query(query) {
                    Some((execution, request)) if request.plan == *stored => {
                        matches.push((schema, self.evaluate_sample(execution, &request)));
                    }
                    Some((_, request)) if list_plan_columns(&request.plan) == expected => {
                        fallback.get_or_insert(schema);
                    }
                    _ => {}
                }
            }
            if let [(newest, sample), others @ ..] = &matches[..] {
                return (others.iter().all(|x| x.1 == *sample)).then(|| (*newest).clone());
            }
        }
        fallback.cloned()
    }
}

fn parse_schema_version(sql: &str) -> Option<usize> {
    let [prefix, suffix] = SCHEMA_VERSION_DELIMITERS;
    let (_, version) = sql.strip_suffix(suffix)?.rsplit_once(prefix)?;
    version.parse().ok()
}

fn list_plan_columns(plan: &QueryPlan) -> BTreeSet<ColumnIndex> {
    plan.iter_expressions()
        .flat_map(Expr::list_columns)
        .collect()
}

/// Returns the query that defines the view `name`, with the meaning that it had at its creation.
pub(super) async fn parse_view<C: Catalog>(
    catalog: &C,
    name: &TableName,
    NamedView {
        definition,
        table_name: current_name,
    }: &NamedView,
) -> Result<View, C::Error> {
    let error = SqlState::InvalidDefinition.with_message(format!(
        "the materialized view {name} cannot be read by name: a release before 0.3.0 stored its text, and may have changed its quotes or signs; its owner must drop it and create it again"
    ));
    let (Ok(query), Some(alternatives)) = (
        Query::parse_text(&definition.sql),
        list_alternative_texts(&definition.sql),
    ) else {
        return Err(error.into());
    };
    let mut view = View {
        syntax: query.syntax.clone(),
        schema: None,
        table_name: current_name.clone(),
    };
    let namespace = catalog.normalize_name(name).namespace;
    let Ok(Binding::Missing(table_name)) =
        query.try_bind(&Tables::new(), &Views::new(), namespace, &[])
    else {
        return match alternatives.is_empty() {
            true => Ok(view),
            false => Err(error.into()),
        };
    };
    let qualified = TableName {
        namespace: table_name.namespace.or(name.namespace),
        name: current_name.as_ref().unwrap_or(&table_name.name).clone(),
    };
    let mut table = ViewTable {
        name: table_name,
        namespace,
        info: TableInfo {
            access: Access::Select,
            ..Arc::unwrap_or_clone(catalog.get_table(&qualified).await?)
        },
    };
    let mut schemas = catalog.list_earlier_schemas(&qualified).await?;
    // A view from before its table had row noise got these sums later.
    let mut plan = definition.plan.clone();
    plan.aggregates.retain(|aggregate| {
        let columns = &aggregate.argument.list_columns() | &aggregate.is_valid.list_columns();
        !(columns.into_iter()).any(|x| {
            table
                .info
                .schema
                .get_column(x)
                .is_some_and(|x| x.is_hidden())
        })
    });
    if !schemas.is_empty() {
        schemas.push(table.info.schema.clone());
        let (owned_table, plan) = (table.clone(), plan.clone());
        let schema_version = parse_schema_version(&definition.sql);
        let find_schema = move || match schema_version {
            Some(version) => schemas.into_iter().nth(version),
            None => owned_table.find_schema(&query, &plan, schemas),
        };
        // A column that was dropped while the view was being created has no values.
        let is_readable = |schema: &TableSchema| {
            let visible = BTreeSet::from_iter(table.info.schema.iter_live_columns().map(|x| x.0));
            *schema == table.info.schema || list_plan_columns(&definition.plan).is_subset(&visible)
        };
        let Some(schema) = catalog.run_blocking(find_schema).await?.filter(is_readable) else {
            return Err(SqlState::InvalidDefinition.with_message(format!(
                "the text of the materialized view {name} does not identify its stored columns after ALTER TABLE; its owner must drop it and create it again"
            )).into());
        };
        let widened = schema.apply_types(&table.info.schema);
        view.schema =
            Some(widened.map_err(|x| SqlState::InvalidDefinition.with_message(x.to_string()))?);
        table.info.schema = schema;
    }
    if alternatives.is_empty() {
        return Ok(view);
    }
    // The stored plan was derived from the original text, before format 3.
    table.info.format_version = table.info.format_version.min(2);
    let stored = ViewDefinition {
        plan,
        ..definition.clone()
    };
    // Returns `None` if the stored text does not give the stored plan.
    let check_unambiguous = move || {
        let has_stored_plan = |sql: &str| {
            Query::parse_text(sql)
                .is_ok_and(|x| table.plan_query(&x).as_ref() == Some(&stored.plan))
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
        Some(true) => Ok(view),
        Some(false) if catalog.accept_ambiguous_view(name, definition) => Ok(view),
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

fn plan_view(execution: &mut Execution) -> Result<Request, SqlError> {
    if execution.reads_views {
        bail!(
            Unsupported,
            "a materialized view must read a table, not another view"
        );
    }
    execution.prepare(None)?;
    check_view_shape(&execution.relation)?;
    let requests = execution.plan_round(true)?;
    let Ok([mut request]) = <[Request; 1]>::try_from(requests) else {
        bail!(Unsupported, "a materialized view cannot have subqueries");
    };
    let Request { table, plan, .. } = &mut request;
    if plan.suppression.is_some() || explain::has_scans(&execution.relation) {
        bail!(
            Denied,
            "a materialized view needs SELECT access to {table}, and no other table"
        );
    }
    check_view_plan(plan)?;
    if !plan.aggregates.contains(&Aggregate::COUNT_ROWS) {
        plan.aggregates.push(Aggregate::COUNT_ROWS);
    }
    Ok(request)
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
