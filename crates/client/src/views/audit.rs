//! `AUDIT VIEW`: has holders prove each attested unit of a view against the unit's own commitments.

mod generations;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use tallyhouse_commit::Commitment;
use tallyhouse_ledger::{
    Generation, LaneId, ManifestQuery, ManifestUnit, StateQuery, StateReader, TableName, UnitId,
    View,
};
use tallyhouse_primitives::{Digest, Geometry, Level, NodeId, Signed};
use tallyhouse_rpc::{
    Rpc, RpcError,
    messages::{
        audit::{AuditView, ViewAuditRequest},
        state::{HeaderChoice, ReadManifest},
    },
};
use tallyhouse_verifier::{UnitAudit, count_auditable_keys};
use tallyhouse_views::{TreeDigests, ViewLayout};
use tokio::time::Instant;

use self::generations::GenerationAudit;
use super::format_keys;
use crate::{
    Client, ClientError, ErrorKind, QueryResponse, TableSnapshot,
    catalog::resolve_name,
    error::NODE_OVERLOADED_SQLSTATE,
    listing::{Listing, to_integer, to_text},
    retry_until,
    session::{CALL_TIMEOUT, READ_HEDGE_DELAY},
    tables::UNKNOWN_TABLE_SQLSTATE,
};

const HEDGE_DELAY: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The units and shards that have been audited, each with the root of its view.
type ProvedUnits = BTreeSet<(UnitId, Digest)>;

/// A view and its table's units at one header.
struct AuditedState<'a> {
    snapshot: TableSnapshot,
    units: Vec<ManifestUnit>,
    generations: Vec<Generation>,
    view: &'a View,
    layout: ViewLayout,
    empty_root: Digest,
    key_count: usize,
    deadline: Instant,
}

impl AuditedState<'_> {
    /// Returns the root of the view of `unit`, unless it was too large to store. No cover opens that one.
    fn find_root(&self, unit: &ManifestUnit) -> Option<Digest> {
        let attestation = unit.views.iter().find(|x| x.view == self.view.id)?;
        Some(attestation.root).filter(|root| *root != self.empty_root)
    }

    fn build_audit(
        &self,
        geometry: Geometry,
        unit_level: Level,
        attested_root: Digest,
    ) -> UnitAudit {
        UnitAudit {
            geometry,
            schema: self.snapshot.table.definition.schema.clone(),
            dictionaries: self.snapshot.dictionaries.clone(),
            layout: self.layout.clone(),
            key_count: self.key_count,
            unit_level,
            unit_commitments: Vec::new(),
            attested_root,
            challenge: None,
            shard_range: None,
        }
    }

    fn build_unit_audit(
        &self,
        geometry: Geometry,
        unit: &ManifestUnit,
    ) -> Option<(UnitId, UnitAudit)> {
        let mut audit = self.build_audit(geometry, unit.id.level, self.find_root(unit)?);
        audit.unit_commitments.clone_from(&unit.commitments);
        Some((unit.id, audit))
    }

    fn build_report(
        &self,
        proved_units: &ProvedUnits,
        audits: &[GenerationAudit],
    ) -> QueryResponse {
        let (view, table) = (self.view.id, &self.snapshot.table);
        let proved = self.units.iter().filter(|unit| {
            (unit.views.iter()).any(|x| x.view == view && proved_units.contains(&(unit.id, x.root)))
        });
        let attestations = self.units.iter().flat_map(|unit| &unit.views);
        let inherited_count = attestations
            .filter(|x| x.view == view.to_inherited())
            .count();
        let mut gaps = Vec::new();
        if let keys @ [_, ..] = &self.layout.get_keys()[self.key_count..] {
            let keys = format_keys(&table.definition.schema, keys);
            gaps.push(format!(
                "the search trees by {keys}, which the grant does not cover"
            ));
        }
        if inherited_count > 0 {
            gaps.push(format!(
                "the views that {inherited_count} segments inherit from their blocks"
            ));
        }
        let is_proved =
            |own: &&Generation| audits.iter().any(|x| x.is_proved && x.generation == **own);
        let unproved_count = self.generations.iter().filter(|x| !is_proved(x)).count();
        if unproved_count > 0 {
            gaps.push(format!(
                "{unproved_count} generations that were merged during the audit"
            ));
        }
        let has_extremes = self
            .layout
            .get_rollup()
            .is_some_and(|x| !x.extreme_columns.is_empty());
        if has_extremes && !self.generations.is_empty() {
            gaps.push("the MIN and MAX of its generations".into());
        }
        Listing::ViewAudit.build_response([vec![
            to_text(&self.view.name),
            to_integer(table.head.version),
            to_integer(proved.clone().count() as u64),
            to_integer(proved.map(|x| u64::from(x.info.row_count)).sum::<u64>()),
            to_text(gaps.join("; ")),
        ]])
    }
}

impl Client {
    pub(crate) async fn audit_view(
        &self,
        name: &tallyhouse_sql::TableName,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let name = resolve_name(name, self.namespace());
        let read =
            self.read_current_state(vec![StateQuery::View(name.clone())], deadline, |state| {
                let table = state.get_table(state.find_view_table(&name)?)?;
                let view =
                    (state.list_views(table.id).into_iter()).find(|x| x.name == name.name)?;
                Some((table.definition.name.clone(), view))
            });
        let (table, view) = read.await?.ok_or_else(|| {
            let message = format!("index or materialized view {:?} does not exist", name.name);
            ClientError::invalid(message).with_sqlstate(UNKNOWN_TABLE_SQLSTATE)
        })?;
        let max_age =
            Duration::from_millis(self.session().genesis().parameters().max_header_age_ms / 2);
        let read_state = || {
            retry_until(deadline, || {
                self.read_audited_state(&table, &view, deadline)
            })
        };
        let (mut state, mut start) = (read_state().await?, Instant::now());
        let mut generations =
            Vec::from_iter(state.generations.iter().cloned().map(GenerationAudit::new));
        let (geometry, mut proved_units) =
            (self.session().genesis().geometry(), ProvedUnits::new());
        loop {
            // An audit can outlast a header. It then continues at a new one, with what remains.
            if start.elapsed() > max_age {
                (state, start) = (read_state().await?, Instant::now());
            }
            let is_pending = |x: &&mut GenerationAudit| {
                !x.is_proved && state.generations.contains(&x.generation)
            };
            let (subject, result) = if let Some(audit) = generations.iter_mut().find(is_pending) {
                let result = self
                    .advance_generation_audit(&state, audit, &mut proved_units)
                    .await;
                (format!("generation {}", audit.generation.id), result)
            } else {
                let is_unproved = |unit: &&ManifestUnit| {
                    state
                        .find_root(unit)
                        .is_some_and(|x| !proved_units.contains(&(unit.id, x)))
                };
                let unit = state.units.iter().find(is_unproved);
                let Some((id, audit)) = unit.and_then(|x| state.build_unit_audit(geometry, x))
                else {
                    return Ok(state.build_report(&proved_units, &generations));
                };
                let root = audit.attested_root;
                let result = self.audit_unit(&state, id, audit).await;
                (
                    format!(
                        "the {:?} at row {} of lane {:?}",
                        id.level, id.first_row, id.lane
                    ),
                    result.map(|_| _ = proved_units.insert((id, root))),
                )
            };
            match result {
                Ok(()) => {}
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && Instant::now() + HEDGE_DELAY < deadline =>
                {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => {
                    let message =
                        format!("view {:?} is not proved for {subject}: {error}", view.name);
                    return Err(ClientError { message, ..error });
                }
            }
        }
    }

    async fn read_audited_state<'a>(
        &self,
        name: &TableName,
        view: &'a View,
        deadline: Instant,
    ) -> Result<AuditedState<'a>, ClientError> {
        let session = self.session();
        let header = HeaderChoice::Latest {
            is_release_point: true,
            min_height: 1,
            min_timestamp_ms: session.clock().now_ms(),
        };
        let snapshot = session.read_table(name, header).await?;
        let TableSnapshot { table, access, .. } = &snapshot;
        if !access.can_select && access.aggregate.is_none() {
            let message = format!(
                "an audit needs a SELECT or AGGREGATE grant on table {:?}",
                name.name
            );
            return Err(ClientError::denied(message));
        }
        let request = ReadManifest {
            query: ManifestQuery {
                vectors: (0..table.head.vector_count).collect(),
                includes_views: true,
                ..ManifestQuery::new(table.id)
            },
            height: snapshot.header().height,
        };
        let attempt = async |node| {
            let proof = session.pool().call(node, &request, CALL_TIMEOUT).await?;
            Ok(proof.verify(snapshot.header(), &request.query)?.units)
        };
        let units = session.call_any_node(READ_HEDGE_DELAY, attempt).await?;
        let layout = ViewLayout::new(
            session.genesis().geometry(),
            &table.definition.schema,
            &view.definition,
        )
        .map_err(ClientError::invalid)?;
        let views = [Arc::new(view.clone())];
        let merged = self
            .read_generations(table.id, &views, request.height)
            .await?;
        Ok(AuditedState {
            generations: merged.into_iter().flat_map(|(_, all)| all).collect(),
            empty_root: TreeDigests::default().compute_root(layout.compute_digest()),
            key_count: count_auditable_keys(access, table, layout.get_keys()),
            snapshot,
            units,
            view,
            layout,
            deadline,
        })
    }

    fn sign_audit_request(
        &self,
        state: &AuditedState,
        node: NodeId,
        unit: UnitId,
        challenge: Option<Digest>,
    ) -> Signed<ViewAuditRequest> {
        self.session().sign(ViewAuditRequest {
            node,
            nonce: rand::random(),
            height: state.snapshot.header().height,
            table: state.snapshot.table.id,
            view: state.view.id,
            unit,
            key_count: state.key_count as u8,
            challenge,
        })
    }

    async fn call_auditor<R: Rpc>(
        &self,
        state: &AuditedState<'_>,
        node: NodeId,
        request: &R,
    ) -> Result<R::Response, ClientError> {
        let timeout = state.deadline.saturating_duration_since(Instant::now());
        (self.session().pool().call(node, request, timeout).await).map_err(convert_error)
    }

    /// A client does not know the holders of a unit. The other nodes refuse at once.
    fn list_audit_nodes(&self, state: &AuditedState, unit: UnitId) -> Vec<NodeId> {
        let genesis = self.session().genesis();
        let mut nodes = match unit.is_shard() {
            true => genesis.list_lane_order(state.snapshot.table.id, LaneId::Stream(0)),
            false => Vec::from_iter(genesis.list_nodes().map(|(node, _)| node)),
        };
        nodes.shuffle(&mut rand::rng());
        nodes
    }

    /// Succeeds if any node proves `audit` of `unit`. Returns that node and the requested fingerprint.
    async fn audit_unit(
        &self,
        state: &AuditedState<'_>,
        unit: UnitId,
        audit: UnitAudit,
    ) -> Result<(NodeId, Option<Commitment>), ClientError> {
        let capacity = audit.geometry.row_capacity(unit.level);
        if (state.units.iter()).any(|x| x.id == unit && x.info.row_count as usize != capacity) {
            return Err(ClientError::verification(
                "the unit has a view, but is not full",
            ));
        }
        let audit = Arc::new(audit);
        let attempt = async |node| {
            let request = AuditView(self.sign_audit_request(state, node, unit, audit.challenge));
            let evidence = self.call_auditor(state, node, &request).await?;
            let (audit, caches) = (audit.clone(), self.caches.clone());
            let verify = move || audit.verify_evidence(&caches.verifier_key, &evidence);
            let verdict = tokio::task::spawn_blocking(verify).await;
            Ok((
                node,
                (verdict.map_err(ClientError::unavailable)?).map_err(ClientError::verification)?,
            ))
        };
        self.session()
            .call_any(self.list_audit_nodes(state, unit), HEDGE_DELAY, attempt)
            .await
    }
}

/// Like a busy node, one that lacks the unit gets no penalty.
fn convert_error(error: RpcError) -> ClientError {
    match error.kind {
        tallyhouse_rpc::ErrorKind::NotFound => {
            ClientError::unavailable(error).with_sqlstate(NODE_OVERLOADED_SQLSTATE)
        }
        _ => error.into(),
    }
}
