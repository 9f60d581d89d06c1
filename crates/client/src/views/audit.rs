//! `AUDIT VIEW`: has holders prove each attested unit of a view against the unit's own commitments.

mod generations;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tallyhouse_commit::Commitment;
use tallyhouse_ledger::{
    Generation, LaneId, ManifestQuery, ManifestUnit, StateQuery, StateReader, TableName, UnitId,
    View,
};
<<<<<<< HEAD
use tallyhouse_primitives::{Digest, Geometry, NodeId};
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
use tallyhouse_primitives::Digest;
=======
use tallyhouse_primitives::{Digest, Geometry, Level, NodeId, Signed};
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
use tallyhouse_rpc::{
    Rpc, RpcError,
    messages::{
        audit::{AuditView, ViewAuditRequest},
        state::{HeaderChoice, ReadManifest},
    },
};
<<<<<<< HEAD
use tallyhouse_verifier::{UnitAudit, check_freshness, count_auditable_keys};
use tallyhouse_views::{PartTree, ViewLayout};
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
use tallyhouse_verifier::{UnitAudit, count_auditable_keys};
use tallyhouse_views::{PartTree, ViewLayout};
=======
use tallyhouse_verifier::{UnitAudit, count_auditable_keys};
use tallyhouse_views::{TreeDigests, ViewLayout};
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
use tokio::time::Instant;

use self::generations::GenerationAudit;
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
<<<<<<< HEAD
    /// Until then, nodes accept a request at this header.
    expires_at: Instant,
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
=======
    deadline: Instant,
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
}

impl AuditedState<'_> {
<<<<<<< HEAD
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
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
    fn build_report(&self, proved_units: &BTreeSet<(UnitId, Digest)>) -> QueryResponse {
=======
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
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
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
<<<<<<< HEAD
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
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
        let (table, view) = read.await?.ok_or_else(|| {
            let message = format!("index or materialized view {:?} does not exist", name.name);
            ClientError::invalid(message).with_sqlstate(UNKNOWN_TABLE_SQLSTATE)
        })?;
        let max_age =
            Duration::from_millis(self.session().genesis().parameters().max_header_age_ms / 2);
        let mut proved_units = BTreeSet::new();
        // An audit can outlast a header. It then continues at a new one, with the units that remain.
        'headers: loop {
            let state = retry_until(deadline, || self.read_audited_state(&table, &view)).await?;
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
=======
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
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
                };
<<<<<<< HEAD
                if Instant::now() > state.expires_at {
                    continue 'headers;
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
                if start.elapsed() > max_age {
                    continue 'headers;
=======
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
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
                }
<<<<<<< HEAD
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
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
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
=======
                Err(error) => {
                    let message =
                        format!("view {:?} is not proved for {subject}: {error}", view.name);
                    return Err(ClientError { message, ..error });
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
                }
            }
<<<<<<< HEAD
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
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
            return Ok(state.build_report(&proved_units));
=======
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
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
        deadline: Instant,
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
<<<<<<< HEAD
        let max_age = Duration::from_millis(session.genesis().parameters().max_header_age_ms / 2);
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
=======
        let views = [Arc::new(view.clone())];
        let merged = self
            .read_generations(table.id, &views, request.height)
            .await?;
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
        Ok(AuditedState {
<<<<<<< HEAD
            expires_at: Instant::now() + max_age,
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
=======
            generations: merged.into_iter().flat_map(|(_, all)| all).collect(),
            empty_root: TreeDigests::default().compute_root(layout.compute_digest()),
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
            key_count: count_auditable_keys(access, table, layout.get_keys()),
            snapshot,
            units,
            view,
            layout,
            deadline,
        })
    }

<<<<<<< HEAD
    /// Returns `true` once any node proves the view of `unit` that has the `attested_root`, and
    /// `false` if a later header lacks that attestation.
    ///
    /// `unanswered_nodes` has the nodes whose last request was abandoned. They are asked last.
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
    /// Succeeds if any node proves the view of `unit` that has the `attested_root`.
=======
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
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
    async fn audit_unit(
        &self,
<<<<<<< HEAD
        state: &Arc<AuditedState<'_>>,
        unit: &ManifestUnit,
        attested_root: Digest,
        unanswered_nodes: &Mutex<BTreeSet<NodeId>>,
        deadline: Instant,
    ) -> Result<bool, ClientError> {
        let (session, genesis) = (self.session(), self.session().genesis());
        if unit.info.row_count as usize != genesis.geometry().row_capacity(unit.id.level) {
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
        state: &AuditedState<'_>,
        unit: &ManifestUnit,
        attested_root: Digest,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let (session, snapshot) = (self.session(), &state.snapshot);
        let geometry = session.genesis().geometry();
        if unit.info.row_count as usize != geometry.row_capacity(unit.id.level) {
=======
        state: &AuditedState<'_>,
        unit: UnitId,
        audit: UnitAudit,
    ) -> Result<(NodeId, Option<Commitment>), ClientError> {
        let capacity = audit.geometry.row_capacity(unit.level);
        if (state.units.iter()).any(|x| x.id == unit && x.info.row_count as usize != capacity) {
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
            return Err(ClientError::verification(
                "the unit has a view, but is not full",
            ));
        }
<<<<<<< HEAD
        let latest_state = tokio::sync::Mutex::new(state.clone());
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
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
=======
        let audit = Arc::new(audit);
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
        let attempt = async |node| {
<<<<<<< HEAD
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
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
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
=======
            let request = AuditView(self.sign_audit_request(state, node, unit, audit.challenge));
            let evidence = self.call_auditor(state, node, &request).await?;
            let (audit, caches) = (audit.clone(), self.caches.clone());
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
            let verify = move || audit.verify_evidence(&caches.verifier_key, &evidence);
            let verdict = tokio::task::spawn_blocking(verify).await;
<<<<<<< HEAD
            (verdict.map_err(ClientError::unavailable)?).map_err(ClientError::verification)?;
            Ok(true)
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
            (verdict.map_err(ClientError::unavailable)?).map_err(ClientError::verification)
=======
            Ok((
                node,
                (verdict.map_err(ClientError::unavailable)?).map_err(ClientError::verification)?,
            ))
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
        };
<<<<<<< HEAD
        // A client does not know the holders of a unit. The other nodes refuse at once.
        let mut nodes = Vec::from_iter(genesis.list_nodes().map(|(node, _)| node));
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|node| unanswered_nodes.lock().contains(node));
        let call = (session.failover()).call_with_retries(nodes, HEDGE_DELAY, None, attempt);
        (call.await)
            .map_err(|errors| ClientError::from_attempts(errors, genesis.max_faulty_clusters()))
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
        // A client does not know the holders of a unit. The other nodes refuse at once.
        let mut nodes = Vec::from_iter(session.genesis().list_nodes().map(|(node, _)| node));
        nodes.shuffle(&mut rand::rng());
        session.call_any(nodes, HEDGE_DELAY, attempt).await
=======
        self.session()
            .call_any(self.list_audit_nodes(state, unit), HEDGE_DELAY, attempt)
            .await
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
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
