//! `GRANT`, whose options are merged into the grantee's terms at the statement's position in the ledger.

use tallyhouse_answer::Response;
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{StatementScope, retry_until};
use tallyhouse_ledger_types::{
    AggregateTerms, Grant, GrantUpdate, Grantee, Header, Operation, ProvenState, Rejection,
    StateQuery, StateReader, Table, TableId,
};
use tallyhouse_plan::GrantNoise;
use tallyhouse_rpc::messages::state::HeaderChoice;
use tallyhouse_sql::GrantStatement;
use tokio::time::Instant;

use crate::{Client, describe_noise_migration};

/// Keeps a new price or budget within the type of its column in `SHOW GRANTS`.
fn check_new_amounts(
    terms: &AggregateTerms,
    current: Option<&AggregateTerms>,
) -> Result<(), ClientError> {
    let amounts = [
        ("price", Some(terms.price), current.map(|x| x.price)),
        (
            "query_budget",
            terms.query_budget,
            current.and_then(|x| x.query_budget),
        ),
    ];
    for (name, amount, current_amount) in amounts {
        if let Some(value) = amount.filter(|x| i64::try_from(*x).is_err())
            && amount != current_amount
        {
            return Err(ClientError::invalid(format!(
                "{name} is {value}, expected at most {}",
                i64::MAX
            )));
        }
    }
    Ok(())
}

/// Returns the operations and the notice of `statement`. `current` has the terms of each grantee.
fn build_operations(
    statement: &GrantStatement,
    table: &Table,
    current: &[Option<AggregateTerms>],
) -> Result<(Vec<Operation>, Option<String>), ClientError> {
    let (schema, table) = (&table.definition.schema, table.id);
    let (mut operations, mut notice) = (Vec::new(), None);
    for (&grantee, current) in statement.grantees.iter().zip(current) {
        for grant in statement.to_grants(schema, current.as_ref())? {
            if let Grant::Aggregate(terms) = &grant {
                check_new_amounts(terms, current.as_ref())?;
                notice = notice.or(GrantStatement::describe_grant(&terms.policy, schema));
            }
            operations.push(match grant {
                Grant::Aggregate(terms) => Operation::UpdateGrant(GrantUpdate {
                    table,
                    grantee,
                    expected_digest: current.as_ref().map(AggregateTerms::compute_digest),
                    terms,
                    resets_claims: statement.resets_claims(schema, current.as_ref()),
                }),
                grant => Operation::Grant {
                    table,
                    grantee,
                    grant,
                },
            });
        }
    }
    Ok((operations, notice))
}

fn needs_noise_key(operation: &Operation, table: &Table) -> bool {
    matches!(operation, Operation::UpdateGrant(x)
        if x.terms.policy.get_noise(&table.definition.schema) == GrantNoise::Answers)
}

impl Client {
    pub(crate) async fn grant_privileges(
        &self,
        statement: &GrantStatement,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let connection = self.connection();
        let (mut header, mut table) = self
            .find_table_with_header(&statement.table, deadline)
            .await?;
        loop {
            let current = self
                .read_terms(table.id, &statement.grantees, &header, deadline)
                .await?;
            let (mut operations, notice) = build_operations(statement, &table, &current)?;
            let has_answer_noise = operations.iter().any(|x| needs_noise_key(x, &table));
            let advice = describe_noise_migration(&table, true).filter(|_| has_answer_noise);
            let notice = (notice.into_iter().chain(advice)).reduce(|x, y| format!("{x}; {y}"));
            // Nodes create a noise key only for the owner. The ledger denies another key's grant.
            if table.head.noise_key.is_none()
                && table.definition.get_owner() == connection.identity()
                && has_answer_noise
            {
                operations.insert(
                    0,
                    self.prepare_noise_key(&table, header.height, deadline)
                        .await?,
                );
            }
            let order = StatementScope::Table(table.id).build_order(&header);
            let result;
            (header, result) = connection
                .commit_with_order(Some(order), operations, deadline)
                .await?;
            // The table may have switched to row noise, and so have no key any more.
            if result.is_err() && has_answer_noise {
                let (latest_header, latest) =
                    (self.find_table_with_header(&statement.table, deadline)).await?;
                if latest.id == table.id && latest.definition.schema.row_noise().is_some() {
                    (header, table) = (latest_header, latest);
                    continue;
                }
            }
            if !matches!(
                result,
                Err(Rejection::GrantChanged(_) | Rejection::Superseded)
            ) {
                result?;
                self.record_statement(header.height, deadline).await?;
                return Ok(Response::Command {
                    tag: "GRANT",
                    row_count: None,
                    notice,
                });
            }
        }
    }

    /// Returns the aggregate terms of each of `grantees`, at `header` or later.
    async fn read_terms(
        &self,
        table: TableId,
        grantees: &[Grantee],
        header: &Header,
        deadline: Instant,
    ) -> Result<Vec<Option<AggregateTerms>>, ClientError> {
        let build_query = |&grantee| StateQuery::AggregateTerms { table, grantee };
        let queries = Vec::from_iter(grantees.iter().map(build_query));
        let read = |state: &ProvenState<'_>| {
            let get_terms = |&grantee| state.get_aggregate_terms(table, grantee).cloned();
            grantees.iter().map(get_terms).collect()
        };
        let choice = HeaderChoice::from_min_height(header.height);
        let attempt = || self.connection().read_state(choice, queries.clone(), read);
        Ok(retry_until(deadline, attempt).await?.value)
    }
}
