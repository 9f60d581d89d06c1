//! `AUDIT VIEW`: has holders prove each attested unit of a view against the unit's own commitments.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use tallyhouse_ledger::{
    ManifestQuery, ManifestUnit, StateQuery, StateReader, TableName, UnitId, View,
};
use tallyhouse_primitives::Digest;
use tallyhouse_rpc::{
    RpcError,
    messages::{
        audit::{AuditView, ViewAuditRequest},
        state::ReadManifest,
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
}

impl AuditedState<'_> {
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
        let (table, view) = read.await?.ok_or_else(|| {
            let message = format!("index or materialized view {:?} does not exist", name.name);
            ClientError::invalid(message).with_sqlstate(UNKNOWN_TABLE_SQLSTATE)
        })?;
        let max_age =
            Duration::from_millis(self.session().genesis().parameters().max_header_age_ms / 2);
        let (mut proved_units, delivery) = (
            BTreeSet::new(),
            Delivery::new(self.session(), &self.delivery_gate),
        );
        // An audit can outlast a header. It then continues at a new one, with the units that remain.
        'headers: loop {
            let state = retry_until(deadline, || {
                self.read_audited_state(&table, &view, &delivery, deadline)
            })
            .await?;
            let (start, empty_root) = (
                Instant::now(),
                PartTree::default().compute_root(state.layout.compute_digest()),
            );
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
                if start.elapsed() > max_age {
                    continue 'headers;
                }
                match self.audit_unit(&state, unit, root, deadline).await {
                    Ok(()) => _ = proved_units.insert((unit.id, root)),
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

    async fn read_audited_state<'a>(
        &self,
        name: &TableName,
        view: &'a View,
        delivery: &Delivery,
        deadline: Instant,
    ) -> Result<AuditedState<'a>, ClientError> {
        let session = self.session();
        delivery.end_attempt();
        let header = session.choose_current_header(true, deadline).await;
        let snapshot = session.read_table(name, header).await?;
        delivery.hold_table(&snapshot).await?;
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
        Ok(AuditedState {
            key_count: count_auditable_keys(access, table, layout.get_keys()),
            snapshot,
            units,
            view,
            layout,
        })
    }

    /// Succeeds if any node proves the view of `unit` that has the `attested_root`.
    async fn audit_unit(
        &self,
        state: &AuditedState<'_>,
        unit: &ManifestUnit,
        attested_root: Digest,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let (session, snapshot) = (self.session(), &state.snapshot);
        let geometry = session.genesis().geometry();
        if unit.info.row_count as usize != geometry.row_capacity(unit.id.level) {
            return Err(ClientError::verification(
                "the unit has a view, but is not full",
            ));
        }
        let audit = Arc::new(UnitAudit {
            geometry,
            schema: snapshot.table.definition.schema.clone(),
            dictionaries: snapshot.dictionaries.clone(),
            layout: state.layout.clone(),
            key_count: state.key_count,
            unit_level: unit.id.level,
            unit_commitments: unit.commitments.clone(),
            attested_root,
        });
        let attempt = async |node| {
            let request = AuditView(session.sign(ViewAuditRequest {
                node,
                nonce: rand::random(),
                height: snapshot.header().height,
                table: snapshot.table.id,
                view: state.view.id,
                unit: unit.id,
                key_count: state.key_count as u8,
            }));
            let timeout = deadline.saturating_duration_since(Instant::now());
            let evidence =
                (session.pool().call(node, &request, timeout).await).map_err(convert_error)?;
            let (audit, caches) = (audit.clone(), self.caches.clone());
            let verify = move || audit.verify_evidence(&caches.verifier_key, &evidence);
            let verdict = tokio::task::spawn_blocking(verify).await;
            (verdict.map_err(ClientError::unavailable)?).map_err(ClientError::verification)
        };
        // A client does not know the holders of a unit. The other nodes refuse at once.
        let mut nodes = Vec::from_iter(session.genesis().list_nodes().map(|(node, _)| node));
        nodes.shuffle(&mut rand::rng());
        session.call_any(nodes, HEDGE_DELAY, attempt).await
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
