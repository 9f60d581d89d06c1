//! `AUDIT VIEW`: has holders prove each attested unit of a view against the unit's own commitments.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tallyhouse_ledger::{
    ManifestQuery, ManifestUnit, StateQuery, StateReader, TableName, UnitId, View,
};
use tallyhouse_primitives::{Digest, Geometry, NodeId};
use tallyhouse_rpc::{
    RpcError,
    messages::{
        audit::{AuditView, ViewAuditRequest},
        state::{HeaderChoice, ReadManifest},
    },
};
use tallyhouse_verifier::{UnitAudit, check_freshness, count_auditable_keys};
use tallyhouse_views::{PartTree, ViewLayout};
use tokio::time::Instant;

use super::format_keys;
use crate::{
    Advance, Client, ClientError, ErrorKind, QueryResponse, TableSnapshot,
    catalog::resolve_name,
    delivery::Delivery,
    error::NODE_OVERLOADED_SQLSTATE,
    listing::{Listing, to_integer, to_text},
    retry_until,
    session::{CALL_TIMEOUT, READ_HEDGE_DELAY},
    tables::UNKNOWN_TABLE_SQLSTATE,
};

const HEDGE_DELAY: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// A view and its table's units at one header.
struct AuditedState<'a> {
    snapshot: TableSnapshot,
    units: Vec<ManifestUnit>,
    view: &'a View,
    layout: ViewLayout,
    key_count: usize,
    /// Until then, nodes accept a request at this header.
    expires_at: Instant,
}

impl AuditedState<'_> {
    /// Returns the audit of `unit`, if it has the `attested_root` at this header.
    fn build_audit(
        &self,
        geometry: Geometry,
        unit: &ManifestUnit,
        attested_root: Digest,
    ) -> Option<UnitAudit> {
        let unit = self.units.iter().find(|other| other.id == unit.id)?;
        (unit.views.iter()).find(|x| x.view == self.view.id && x.root == attested_root)?;
        Some(UnitAudit {
            geometry,
            schema: self.snapshot.table.definition.schema.clone(),
            dictionaries: self.snapshot.dictionaries.clone(),
            layout: self.layout.clone(),
            key_count: self.key_count,
            unit_level: unit.id.level,
            unit_commitments: unit.commitments.clone(),
            attested_root,
        })
    }

    fn build_report(&self, proved_units: &BTreeSet<(UnitId, Digest)>) -> QueryResponse {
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
        let (table, view) = read.await?.ok_or_else(|| report_unknown_view(&name.name))?;
        let unanswered_nodes = Mutex::default();
        let (mut proved_units, delivery) = (
            BTreeSet::new(),
            Delivery::new(self.session(), &self.delivery_gate),
        );
        // An audit can outlast a header. It then continues at a new one, with the units that remain.
        'headers: loop {
            let state = Arc::new(
                retry_until(deadline, || async {
                    delivery.end_attempt();
                    let snapshot = self.read_audited_table(&table, deadline).await?;
                    delivery.hold_table(&snapshot).await?;
                    self.read_audited_state(snapshot, &view).await
                })
                .await?,
            );
            let empty_root = PartTree::default().compute_root(state.layout.compute_digest());
            for unit in &state.units {
                // No cover opens the root of a view that was too large to store.
                let attestation = unit
                    .views
                    .iter()
                    .find(|x| x.view == view.id && x.root != empty_root);
                let Some(root) = (attestation.map(|x| x.root))
                    .filter(|x| !proved_units.contains(&(unit.id, *x)))
                else {
                    continue;
                };
                if Instant::now() > state.expires_at {
                    continue 'headers;
                }
                match self
                    .audit_unit(&state, unit, root, &unanswered_nodes, deadline)
                    .await
                {
                    Ok(true) => _ = proved_units.insert((unit.id, root)),
                    Ok(false) => continue 'headers,
                    Err(error)
                        if error.kind == ErrorKind::Unavailable
                            && Instant::now() + HEDGE_DELAY < deadline =>
                    {
                        tokio::time::sleep(RETRY_DELAY).await;
                        continue 'headers;
                    }
                    Err(error) => {
                        let UnitId {
                            lane,
                            first_row,
                            level,
                        } = unit.id;
                        let message = format!(
                            "view {:?} is not proved for the {level:?} at row {first_row} of lane {lane:?}: {error}",
                            view.name
                        );
                        return Err(ClientError { message, ..error });
                    }
                }
            }
            let (session, header) = (self.session(), state.snapshot.header());
            let heads = vec![state.snapshot.table.head.clone()];
            let (advance, _guard) = delivery
                .advance_marks(header.height, heads, deadline)
                .await?;
            let now_ms = session.clock().now_ms();
            if matches!(advance, Advance::Current { .. })
                && check_freshness(session.genesis().parameters(), header, now_ms).is_ok()
            {
                return Ok(state.build_report(&proved_units));
            }
            delivery.begin_retry();
        }
    }

    async fn read_audited_table(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<TableSnapshot, ClientError> {
        let header = self.session().choose_current_header(true, deadline).await;
        self.session().read_table(name, header).await
    }

    async fn read_audited_state<'a>(
        &self,
        snapshot: TableSnapshot,
        view: &'a View,
    ) -> Result<AuditedState<'a>, ClientError> {
        let session = self.session();
        let TableSnapshot { table, access, .. } = &snapshot;
        if !access.can_select && access.aggregate.is_none() {
            let message = format!(
                "an audit needs a SELECT or AGGREGATE grant on table {:?}",
                table.definition.name.name
            );
            return Err(ClientError::denied(message));
        }
        let header = HeaderChoice::AtHeight(snapshot.header().height);
        let queries = vec![StateQuery::Views(table.id)];
        let views = session.read_state(header, queries, |state| state.list_views(table.id));
        if !views.await?.value.iter().any(|other| **other == *view) {
            return Err(report_unknown_view(&view.name));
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
        let max_age = Duration::from_millis(session.genesis().parameters().max_header_age_ms / 2);
        Ok(AuditedState {
            expires_at: Instant::now() + max_age,
            key_count: count_auditable_keys(access, table, layout.get_keys()),
            snapshot,
            units,
            view,
            layout,
        })
    }

    /// Returns `true` once any node proves the view of `unit` that has the `attested_root`, and
    /// `false` if a later header lacks that attestation.
    ///
    /// `unanswered_nodes` has the nodes whose last request was abandoned. They are asked last.
    async fn audit_unit(
        &self,
        state: &Arc<AuditedState<'_>>,
        unit: &ManifestUnit,
        attested_root: Digest,
        unanswered_nodes: &Mutex<BTreeSet<NodeId>>,
        deadline: Instant,
    ) -> Result<bool, ClientError> {
        let (session, genesis) = (self.session(), self.session().genesis());
        if unit.info.row_count as usize != genesis.geometry().row_capacity(unit.id.level) {
            return Err(ClientError::verification(
                "the unit has a view, but is not full",
            ));
        }
        let latest_state = tokio::sync::Mutex::new(state.clone());
        let attempt = async |node| {
            // A hedge needs a newer header than the attempts that it runs beside.
            let state = self.refresh_audited_state(&latest_state, deadline).await?;
            let Some(audit) = state.build_audit(genesis.geometry(), unit, attested_root) else {
                return Ok(false);
            };
            let request = AuditView(session.sign(ViewAuditRequest {
                node,
                nonce: rand::random(),
                height: state.snapshot.header().height,
                table: state.snapshot.table.id,
                view: state.view.id,
                unit: unit.id,
                key_count: state.key_count as u8,
            }));
            let timeout = deadline.saturating_duration_since(Instant::now());
            unanswered_nodes.lock().insert(node);
            let response = session.pool().call(node, &request, timeout).await;
            unanswered_nodes.lock().remove(&node);
            let (evidence, caches) = (response.map_err(convert_error)?, self.caches.clone());
            let verify = move || audit.verify_evidence(&caches.verifier_key, &evidence);
            let verdict = tokio::task::spawn_blocking(verify).await;
            (verdict.map_err(ClientError::unavailable)?).map_err(ClientError::verification)?;
            Ok(true)
        };
        // A client does not know the holders of a unit. The other nodes refuse at once.
        let mut nodes = Vec::from_iter(genesis.list_nodes().map(|(node, _)| node));
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|node| unanswered_nodes.lock().contains(node));
        let call = (session.failover()).call_with_retries(nodes, HEDGE_DELAY, None, attempt);
        (call.await)
            .map_err(|errors| ClientError::from_attempts(errors, genesis.max_faulty_clusters()))
    }

    /// Returns `state`, after replacing it if it has expired.
    async fn refresh_audited_state<'a>(
        &self,
        state: &tokio::sync::Mutex<Arc<AuditedState<'a>>>,
        deadline: Instant,
    ) -> Result<Arc<AuditedState<'a>>, ClientError> {
        let mut state = state.lock().await;
        if Instant::now() > state.expires_at {
            let name = &state.snapshot.table.definition.name;
            let snapshot = self.read_audited_table(name, deadline).await?;
            *state = Arc::new(self.read_audited_state(snapshot, state.view).await?);
        }
        Ok(state.clone())
    }
}

fn report_unknown_view(name: &str) -> ClientError {
    let message = format!(
        "index or materialized view {name:?} does not exist, or was dropped during the audit"
    );
    ClientError::invalid(message).with_sqlstate(UNKNOWN_TABLE_SQLSTATE)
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
