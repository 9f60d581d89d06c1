//! Finding the live rows that pass a filter, with the Merkle paths that their retractions need.
//!
//! A path shows that a row is real. A proved count shows that no holder has omitted one.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tallyhouse_ledger::{ProvenState, RowId, RowRoot, SegmentId, StateQuery, StateReader};
use tallyhouse_plan::{Expr, QueryPlan};
use tallyhouse_primitives::{Geometry, NodeId, codec};
use tallyhouse_rpc::messages::{
    mutation::{FindRows, RowRequest},
    state::StateEvidence,
};
use tallyhouse_schema::Layout;
use tallyhouse_sql::MutationStatement;
use tallyhouse_storage::{RowProof, VerifiedRows};
use tokio::time::Duration;

use crate::{
    ClientError, HeaderChoice, Session, TableSnapshot, catalog::AnswerSource, query::RemoteCatalog,
};

/// The most rows that one statement reads. The client has them in memory.
const MAX_READ_ROWS: u64 = 1 << 22;
const MAX_CONCURRENT_SEGMENTS: usize = 8;
/// The statement's deadline limits a search instead.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(86_400);
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// The time to hash and transfer a row, on a busy holder.
const HEDGE_DELAY_PER_ROW: Duration = Duration::from_micros(3);

type RowIds = foldhash::HashSet<RowId>;

/// A segment with its root, and the nodes that may have it.
type Segment = (SegmentId, RowRoot, Vec<NodeId>);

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

/// Selects the unexpired rows of a statement, and their retractions.
#[derive(Clone)]
struct RowFilter {
    table: Arc<TableSnapshot>,
    predicate: Arc<Expr>,
    load_id: Option<u64>,
}

fn count_rows(parts: &[VerifiedRows]) -> u64 {
    parts.iter().map(|part| part.ids.len() as u64).sum()
}

fn check_row_count(row_count: u64) -> Result<(), ClientError> {
    if row_count > MAX_READ_ROWS {
        return Err(ClientError::invalid(format!(
            "the statement reads at least {row_count} rows, expected at most {MAX_READ_ROWS}; add a condition on a dimension, a number or a time"
        )));
    }
    Ok(())
}

impl RowFilter {
    /// Returns the rows of the untrusted `encoded` proof that pass the filter.
    fn verify_proof(
        &self,
        encoded: &[u8],
        geometry: Geometry,
        segment: SegmentId,
        root: &RowRoot,
    ) -> Result<Option<VerifiedRows>, ClientError> {
        let (table, schema) = (&self.table.table, &self.table.table.definition.schema);
        let mut proof: RowProof = codec::decode(encoded).map_err(ClientError::verification)?;
        proof.segment = segment;
        let part = proof
            .verify_rows(geometry, root, schema, &self.table.dictionaries)
            .map_err(ClientError::verification)?;
        let (layout, rows) = (Layout::new(schema), &part.rows);
        let cohort =
            (table.head.retention.as_ref()).and_then(|x| x.cohorts.get(&root.cohort.into()));
        let expiry = cohort.zip(layout.find_day_vectors());
        let is_match = |row: usize| {
            let read_column = |x| layout.get_column(x)?.read_row(|x| rows.get_vector(x), row);
            expiry.is_none_or(|(cohort, (days, _))| {
                rows.get_vector(days).get_padded(row).as_i32() >= cohort.first_day
            }) && self.load_id.is_none_or(|id| id == part.labels[row].load_id)
                && self.predicate.evaluate(&read_column) == 1
        };
        let others = RowIds::from_iter(
            (0..rows.row_count)
                .filter(|row| !is_match(*row))
                .map(|row| part.ids[row]),
        );
        Ok(part.select_rows(|id| !others.contains(&id), schema))
    }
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
            table: self.table.clone(),
            predicate: plan.filter.clone().into(),
            load_id: self.load_id,
        };
        let fetch_segments = |is_retraction: bool| {
            let segments = self.segments.iter().filter(|(segment, root, _)| {
                segment.lane.is_retraction() == is_retraction
                    && days.is_none_or(|x| x.overlaps(root.days))
            });
            let searches =
                Vec::from_iter(segments.map(|x| self.fetch_segment(x, filter, cluster_count)));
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

    /// Returns the longest of the results of `cluster_count` clusters. Each is a subset of the true one.
    async fn fetch_segment(
        &self,
        segment: &Segment,
        filter: &RowFilter,
        cluster_count: usize,
    ) -> Result<Vec<VerifiedRows>, ClientError> {
        let (mut nodes, mut longest) = (segment.2.clone(), Vec::new());
        let holder_count = nodes
            .len()
            .min(self.session.get_membership().append_quorum());
        nodes[..holder_count].rotate_left(rand::random_range(0..=holder_count));
        for _ in 0..cluster_count {
            let hedge_delay = HEDGE_DELAY + segment.1.row_count * HEDGE_DELAY_PER_ROW;
            let search = |node: NodeId| async move {
                Ok((
                    node.cluster,
                    self.fetch_from_node(node, segment, filter).await?,
                ))
            };
            let (cluster, parts) = self
                .session
                .call_any(nodes.clone(), hedge_delay, search)
                .await?;
            nodes.retain(|node| node.cluster != cluster);
            longest = std::cmp::max_by_key(longest, parts, |x| count_rows(x));
        }
        Ok(longest)
    }

    async fn fetch_from_node(
        &self,
        node: NodeId,
        &(segment, root, _): &Segment,
        filter: &RowFilter,
    ) -> Result<Vec<VerifiedRows>, ClientError> {
        let (mut parts, mut first_offset) = (Vec::<VerifiedRows>::new(), 0);
        while first_offset < root.row_count {
            let request = FindRows(self.session.sign(RowRequest {
                node,
                segment,
                height: self.table.header().height,
                row_count: root.row_count,
                first_offset,
                filter: Expr::clone(&filter.predicate),
                load_id: self.load_id,
            }));
            let found = self
                .session
                .pool()
                .call(node, &request, SEARCH_TIMEOUT)
                .await?;
            let (filter, geometry) = (filter.clone(), self.session.genesis().geometry());
            let verify = move || {
                (found.proof).map_or(Ok(None), |x| {
                    filter.verify_proof(&x, geometry, segment, &root)
                })
            };
            let part = tokio::task::spawn_blocking(verify)
                .await
                .map_err(ClientError::unavailable)??;
            // A row that is returned twice would be counted twice.
            let offsets = first_offset..found.next_offset;
            if offsets.is_empty()
                || !part
                    .iter()
                    .flat_map(|x| &x.proof.offsets)
                    .all(|x| offsets.contains(x))
            {
                return Err(ClientError::verification(format!(
                    "node {node} returned rows of segment {segment} outside the offsets {offsets:?}"
                )));
            }
            parts.extend(part);
            first_offset = offsets.end;
        }
        Ok(parts)
    }
}
