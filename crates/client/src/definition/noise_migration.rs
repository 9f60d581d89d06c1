//! `ALTER TABLE table SET (noise = true)`, and what its owner sees of it.

use std::collections::BTreeSet;

use tallyhouse_answer::Response;
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::StatementScope;
use tallyhouse_ledger_types::{Grant, Operation, StateQuery, StateReader, Table};
use tallyhouse_plan::{AggregatePolicy, DimensionAllowance, format_column_sets};
use tallyhouse_schema::{NoiseMode, TableSchema};
use tallyhouse_sql::{
    NoiseOptions, TableName, advise_row_noise, describe_row_noise, list_noise_warnings,
};
use tokio::time::Instant;

use crate::Client;

pub(super) const TIME_COLUMNS_OPTION: &str =
    "all_time_columns, which would reveal each measure that is a duration between two dates";

/// Returns the progress of the migration of `table` to row noise, or the advice to start it if the table
/// `has_noisy_grant`.
pub fn describe_noise_migration(table: &Table, has_noisy_grant: bool) -> Option<String> {
    let (name, rewrites) = (&table.definition.name.name, table.head.rewrites);
    let Some(row_count) = rewrites.unperturbed_row_count else {
        let has_answer_noise = table.definition.schema.noise_mode() == NoiseMode::Answers;
        return (has_answer_noise && has_noisy_grant).then(|| advise_row_noise(name));
    };
    let progress = match row_count {
        _ if rewrites.is_abandoned() => "it has too many columns to be rewritten".into(),
        0 => "nodes are dropping the rows that were deleted meanwhile".into(),
        _ => format!(
            "{row_count} of its {} stored rows have yet to be rewritten",
            table.head.count_stored_rows()
        ),
    };
    Some(format!(
        "table {name:?} is getting row noise, and keeps answer noise until then: {progress}"
    ))
}

/// Returns what a grant with noise and `policy`, which has `allowance`, loses when its table's schema changes from
/// `pending` to `schema`, and what it exposes then.
fn list_switch_warnings(
    (policy, allowance): &(AggregatePolicy, DimensionAllowance),
    pending: &TableSchema,
    schema: &TableSchema,
) -> Vec<String> {
    let (mut policy, mut warnings) = (policy.clone(), Vec::new());
    if policy.loses_time_columns(pending, schema) {
        policy.extensions.allows_all_time_columns = false;
        warnings.push(format!("it loses {TIME_COLUMNS_OPTION}"));
    }
    let lost_claims = &allowance.unlimited - &policy.list_unlimited_dimensions(schema);
    if !lost_claims.is_empty() {
        let names = format_column_sets([&lost_claims], schema);
        warnings.push(format!("it loses its claim to unlimited use of {names}"));
    }
    if !(policy.expressions.iter()).all(|x| x.has_estimated_sum(schema)) {
        warnings.push("it can no longer sum a duration, or a listed expression that is no polynomial of degree 2".into());
    }
    [warnings, list_noise_warnings(&policy, schema)].concat()
}

/// Returns what the `grants` with noise will mean once a table with the `pending` schema has switched.
fn describe_switch(
    pending: &TableSchema,
    grants: &[(AggregatePolicy, DimensionAllowance)],
) -> Option<String> {
    let schema = pending.finish_noise_migration()?;
    let warnings = BTreeSet::from_iter(
        grants
            .iter()
            .flat_map(|x| list_switch_warnings(x, pending, &schema)),
    );
    let warnings = (warnings.iter()).map(|x| format!("of an existing grant with noise: {x}"));
    let start = "all grants with noise switch once nodes have rewritten the rows, which DESCRIBE shows and VACUUM awaits; only exact grants keep a dimension that they have claimed";
    let parts = std::iter::once(start.into()).chain(describe_row_noise(&schema));
    Some(Vec::from_iter(parts.chain(warnings)).join("; "))
}

impl Client {
    /// Starts the migration, and does not await it.
    pub(crate) async fn add_row_noise(
        &self,
        name: &TableName,
        options: &NoiseOptions,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        loop {
            let (header, table) = self.find_own_table(name, deadline).await?;
            let (id, definition) = (table.id, &table.definition);
            let mut notice = describe_noise_migration(&table, false);
            if let Some(change) =
                options.resolve_change(&definition.schema, definition.is_mutable)?
            {
                let schema = definition.schema.apply_change(&change);
                let queries = vec![StateQuery::Grants(id)];
                let grants = self.read_current_state(queries, deadline, |state| {
                    let select_noisy_grant = |(grantee, grant)| match grant {
                        Grant::Aggregate(terms) if terms.policy.suppression.is_perturbed => Some((
                            terms.policy,
                            state.get_allowance(id, grantee).unwrap_or_default(),
                        )),
                        _ => None,
                    };
                    Vec::from_iter(
                        state
                            .list_grants(id)
                            .into_iter()
                            .filter_map(select_noisy_grant),
                    )
                });
                notice = describe_switch(&schema.map_err(ClientError::invalid)?, &grants.await?);
                let operation = Operation::ChangeColumns {
                    table: id,
                    changes: vec![change],
                };
                let scope = StatementScope::Table(id);
                if !(self.execute_in_schema(header, scope, &table, operation, deadline)).await? {
                    continue;
                }
            }
            return Ok(Response::Command {
                tag: "ALTER TABLE",
                row_count: None,
                notice,
            });
        }
    }
}
