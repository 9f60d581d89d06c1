//! Finding the live rows that pass a filter, with the Merkle paths that their retractions need.
//!
//! A path shows that a row is real. A proved count shows that no holder has omitted one.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tallyhouse_ledger::{ProvenState, StateQuery, StateReader};
use tallyhouse_plan::{Expr, QueryPlan};
use tallyhouse_rpc::messages::state::StateEvidence;
use tallyhouse_sql::MutationStatement;
use tallyhouse_storage::VerifiedRows;

use super::holders::{MAX_CONCURRENT_SEGMENTS, RowFilter, RowIds, Segment, count_rows};
use crate::{
    ClientError, HeaderChoice, Session, TableSnapshot, catalog::AnswerSource, query::RemoteCatalog,
};

/// The most rows that one statement reads. The client has them in memory.
const MAX_READ_ROWS: u64 = 1 << 22;

pub(super) struct RowFinder<'a> {
    session: &'a Session,
    pub table: Arc<TableSnapshot>,
    /// Proves the roots of `segments`, at the header of `table`.
    pub evidence: StateEvidence,
    segments: Vec<Segment>,
    load_id: Option<u64>,
    /// Whether a count would not show that the rows are complete.
    needs_honest_holder: bool,
}

fn check_row_count(row_count: u64) -> Result<(), ClientError> {
    if row_count > MAX_READ_ROWS {
        return Err(ClientError::invalid(format!(
            "the statement reads at least {row_count} rows, expected at most {MAX_READ_ROWS}; add a condition on a dimension, a number or a time"
        )));
    }
    Ok(())
}

impl<'a> RowFinder<'a> {
    /// Fails unless the key has the privilege of `statement`. `is_retry` says that an earlier search has
    /// returned a retracted row, whose retraction a holder may have omitted.
    pub async fn open(
        session: &'a Session,
        table: Arc<TableSnapshot>,
        statement: &MutationStatement,
        is_retry: bool,
    ) -> Result<Self, ClientError> {
        let (id, requester) = (table.table.id, session.identity());
        let queries = vec![StateQuery::Mutation {
            table: id,
            requester,
        }];
        let read_segments = |state: &ProvenState<'_>| {
            (state.check_privilege(id, requester, statement.get_privilege()))
                .map(|()| state.list_row_roots(id))
        };
        let read = session
            .read_state(
                HeaderChoice::AtHeight(table.header().height),
                queries,
                read_segments,
            )
            .await?;
        Ok(Self {
            session,
            table,
            evidence: read.evidence,
            segments: read.value?,
            load_id: statement.load_id,
            // Load ids are in no commitment that a query can read.
            needs_honest_holder: is_retry || statement.load_id.is_some(),
        })
    }

    /// Returns all live rows that pass `predicate`, and that the key may retract.
    pub async fn find_live_rows(
        &self,
        remote: &RemoteCatalog<'_>,
        predicate: Expr,
    ) -> Result<Vec<VerifiedRows>, ClientError> {
        let mut table = TableSnapshot::clone(&self.table);
        let schema = &self.table.table.definition.schema;
        let plan = match Expr::match_writer(schema, &table.dictionaries, self.session.identity()) {
            _ if table.access.is_owner => QueryPlan::for_row_count(predicate),
            Some(own) if table.access.can_select => {
                QueryPlan::for_row_count(Expr::all([own, predicate]))
            }
            Some(own) => QueryPlan::for_writer_count(own, predicate),
            None => return Ok(Vec::new()),
        };
        if !self.needs_honest_holder {
            // Nodes answer this plan as they would under SELECT, whatever the key's aggregate grant.
            table.access.can_select = true;
            let answer = remote.source.answer_plan(&table, &plan).await?;
            let cell = answer
                .output
                .result
                .rows
                .first()
                .and_then(|row| row.cells.first()?.get_value());
            let expected = cell.map_or(0, |count| count.as_u64());
            check_row_count(expected)?;
            if expected == 0 {
                return Ok(Vec::new());
            }
            let parts = self.fetch_live_rows(&plan, 1).await?;
            if count_rows(&parts) == expected {
                return Ok(parts);
            }
            tracing::warn!(
                expected,
                actual = count_rows(&parts),
                "a holder has omitted rows"
            );
        }
        self.fetch_live_rows(
            &plan,
            self.session.get_membership().max_faulty_clusters() + 1,
        )
        .await
    }

    /// Asks `cluster_count` holders of each segment for the rows that `plan` counts.
    async fn fetch_live_rows(
        &self,
        plan: &QueryPlan,
        cluster_count: usize,
    ) -> Result<Vec<VerifiedRows>, ClientError> {
        let days = plan.compute_day_range(&self.table.table.definition.schema);
        let filter = &RowFilter {
            load_id: self.load_id,
            ..RowFilter::new(self.table.clone(), plan.filter.clone())
        };
        let fetch_segments = |is_retraction: bool| {
            let segments = self.segments.iter().filter(|(segment, root, _)| {
                segment.lane.is_retraction() == is_retraction
                    && days.is_none_or(|x| x.overlaps(root.days))
            });
            let searches = Vec::from_iter(
                segments.map(|x| filter.fetch_segment(self.session, x, cluster_count)),
            );
            stream::iter(searches).buffer_unordered(MAX_CONCURRENT_SEGMENTS)
        };
        let (mut retracted, mut searches) = (RowIds::default(), fetch_segments(true));
        while let Some(parts) = searches.try_next().await? {
            retracted.extend(
                parts
                    .iter()
                    .flat_map(|x| &x.labels)
                    .filter_map(|x| x.source),
            );
        }
        let (mut live_parts, mut searches) = (Vec::new(), fetch_segments(false));
        let retracted = Arc::new(retracted);
        while let Some(parts) = searches.try_next().await? {
            let (retracted, definition) = (retracted.clone(), self.table.table.definition.clone());
            let remove_retracted = move || {
                let select_live = |x: VerifiedRows| {
                    x.select_rows(|id| !retracted.contains(&id), &definition.schema)
                };
                Vec::from_iter(parts.into_iter().filter_map(select_live))
            };
            live_parts.extend(
                tokio::task::spawn_blocking(remove_retracted)
                    .await
                    .map_err(ClientError::unavailable)?,
            );
            check_row_count(count_rows(&live_parts))?;
        }
        Ok(live_parts)
    }
}
