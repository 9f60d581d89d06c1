//! A holder's proof that one view of one unit was derived correctly, or of the fingerprint of a shard.

pub(crate) mod generations;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyhouse_circuit::AuditStatement;
use tallyhouse_commit::Commitment;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{LaneId, Rejection, StateReader, Table, Unit};
use tallyhouse_materializer::{PreparedView, ViewData, compute_file_id};
use tallyhouse_primitives::{Digest, IntVector, NodeId, Signed, codec};
use tallyhouse_query_prover::{
    AuditProver, AuditStatementExt, CommittedWitnesses, Cost, InputData, TreeStorage, WitnessError,
};
use tallyhouse_rpc::{
    Misbehavior, RpcError,
    messages::audit::{AuditView, CommitAuditWitnesses, ViewAuditRequest},
};
use tallyhouse_verifier::{
    AuditEvidence, GenerationInputs, UnitAudit, check_freshness, count_auditable_keys,
};
use tallyhouse_views::TreeDisclosure;

use self::generations::FingerprintId;
use crate::{
    scheduler::{JobCost, TaskKind, Ticket},
    service::QueryService,
    statements::choose_tree_storage,
};

/// How long a node waits for a header that the client has seen and it has not.
const HEADER_TIMEOUT: Duration = Duration::from_secs(1);
/// That of reading a view's file and building the program, without the memory of the file.
const PLANNING_COST: JobCost = JobCost {
    cpu_time: Duration::from_millis(20),
    memory_bytes: 8 << 20,
};

/// An audit that its requester may ask for. It holds no rows while it waits in the queue.
struct AuditTask {
    service: Arc<QueryService>,
    state: Arc<State>,
    table: Table,
    unit: Arc<Unit>,
    view: Arc<PreparedView>,
    audit: UnitAudit,
}

impl QueryService {
    pub(crate) async fn audit_view(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        AuditView(request): AuditView,
    ) -> Result<Bytes, RpcError> {
        let evidence = self.run_audit_task(&request, AuditTask::prove_view).await?;
        Ok(codec::encode(&evidence).into())
    }

    async fn commit_audit_witnesses(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        CommitAuditWitnesses(request): CommitAuditWitnesses,
    ) -> Result<Vec<Commitment>, RpcError> {
        let commit = |task: &AuditTask, _, shards: &[Arc<Unit>]| {
            let mut statement = task.load_view()?.2;
            let mut commitments = (task.add_witnesses(&mut statement, shards)?).list_commitments();
            if task.service.misbehavior.is_active(Misbehavior::WrongResult) {
                commitments.reverse();
            }
            Ok(commitments)
        };
        self.run_audit_task(&request, commit).await
    }

    /// Schedules `run` at the cost of the proof. It receives the arguments of [`AuditTask::prove_view`].
    async fn run_audit_task<T: Send + 'static>(
        self: &Arc<Self>,
        request: &Signed<ViewAuditRequest>,
        run: impl FnOnce(&AuditTask, usize, &[Arc<Unit>]) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        let task =
            Arc::new(self.build_audit_task(self.admit_audit(request).await?, &request.message)?);
        self.delay_if_slow().await;
        let ViewAuditRequest {
            table, view, nonce, ..
        } = request.message;
        let ticket = Ticket::new(request.signer, table, u128::from_le_bytes(nonce) as u32);
        ticket.set_shape(("audit", table, view));
        let (scheduler, planned, proved) = (&self.scheduler, task.clone(), task.clone());
        let _slot = scheduler.acquire_slot(&ticket)?;
        let estimate = move || planned.choose_division();
        let planning_cost = JobCost {
            memory_bytes: PLANNING_COST.memory_bytes + task.get_file_size(),
            ..PLANNING_COST
        };
        let (further_count, storage, cost) =
            (scheduler.run_task(&ticket, TaskKind::Plan, planning_cost, estimate)).await??;
        let shards = (self.materializer)
            .fetch_audited_shards(&task.state, &task.view, &task.unit, request)
            .await?;
        let prove = move || storage.run_scope(|| run(&proved, further_count, &shards));
        let output = (scheduler.run_task(&ticket, TaskKind::Piece, cost, prove)).await??;
        // Proving can outlast a revocation.
        self.check_audit_grant(request, &task.table)?;
        Ok(output)
    }

    /// Checks `request` against the latest state, and returns whether its signer may read the rows.
    fn check_audit_grant(
        &self,
        request: &Signed<ViewAuditRequest>,
        table: &Table,
    ) -> Result<bool, RpcError> {
        let (latest, message) = (self.chain.get_fresh()?, &request.message);
        let access = (latest.state.get_access(table.id, request.signer))
            .filter(|access| access.can_select || access.aggregate.is_some())
            .ok_or_else(|| RpcError::denied("the requester has no grant on the table"))?;
        let view = (self
            .materializer
            .find_view(&latest.state, table, message.view))
        .ok_or_else(|| RpcError::invalid(format!("view {} does not exist", message.view.0)))?;
        if message.challenge.is_some()
            && !view.is_merged
            && (!view.is_derived_by_run || latest.state.list_index_runs(table.id).is_empty())
        {
            return Err(RpcError::denied(
                "only a view with generations has fingerprints",
            ));
        }
        let max_key_count = count_auditable_keys(&access, table, view.layout.get_keys());
        if usize::from(message.key_count) > max_key_count {
            return Err(RpcError::denied(format!(
                "key_count is {}, but the grant covers the separators of {max_key_count} keys",
                message.key_count
            )));
        }
        Ok(access.can_select)
    }

    /// Returns the state and the table that `request` names, if its signer may make it.
    async fn admit_audit(
        &self,
        request: &Signed<ViewAuditRequest>,
    ) -> Result<(Arc<State>, Table), RpcError> {
        let (chain, genesis, message) = (&self.chain, self.chain.genesis(), &request.message);
        (request.verify_signature(genesis.network_id())).map_err(RpcError::denied)?;
        if message.node != self.node {
            let reason = format!(
                "the request is for node {}, not {}",
                message.node, self.node
            );
            return Err(RpcError::denied(reason));
        }
        let block = chain.wait_for_block(message.height, HEADER_TIMEOUT).await?;
        check_freshness(genesis.parameters(), block.header(), chain.clock().now_ms())
            .map_err(RpcError::unavailable)?;
        let state = &block.state;
        let table =
            (state.get_table(message.table)).ok_or(Rejection::UnknownTable(message.table))?;
        if !self.check_audit_grant(request, &table)? && !block.header().is_release_point() {
            return Err(RpcError::denied(format!(
                "an aggregate grant is served at release points only, and height {} is not one",
                message.height
            )));
        }
        let id = Digest::hash_value(
            "tallyhouse/audit-request-id/v2",
            &(request.signer, message.nonce),
        );
        if !self.served_requests.entry(id).or_insert(()).is_fresh() {
            return Err(RpcError::denied("the request's nonce has been used"));
        }
        Ok((state.clone(), table))
    }

    fn build_audit_task(
        self: &Arc<Self>,
        (state, table): (Arc<State>, Table),
        message: &ViewAuditRequest,
    ) -> Result<AuditTask, RpcError> {
        let (genesis, state) = (self.chain.genesis(), &state);
        if message.challenge.is_some() {
            self.check_fingerprint_prover(state, message)?;
        }
        let shard_range = (message.unit.is_shard())
            .then(|| self.find_shard_range(state, &table, message))
            .transpose()?;
        let generation = match message.unit.is_shard() {
            _ if message.challenge.is_none() => None,
            true => {
                let (_, directory) = self.find_audited_generation(state, &table, message)?;
                let schema = &table.definition.schema;
                Some(GenerationInputs::new(schema, &directory.generation))
            }
            false => Some(GenerationInputs::default()),
        };
        let build_task = || {
            let unit = self.materializer.find_unit(state, table.id, message.unit)?;
            let view = self.materializer.find_view(state, &table, message.view)?;
            let is_run_segment =
                view.is_derived_by_run && message.challenge.is_some() && unit.number.is_some();
            let audit = UnitAudit {
                geometry: genesis.geometry(),
                schema: table.definition.schema.clone(),
                dictionaries: state.get_dictionaries(table.id)?.as_ref().clone(),
                layout: view.layout.clone(),
                key_count: message.key_count.into(),
                unit_level: unit.id.level,
                unit_commitments: Vec::from_iter(
                    (0..table.head.vector_count).map(|x| unit.get_commitment(x)),
                ),
                attested_root: match is_run_segment {
                    true => None,
                    false => Some(unit.find_attestation(view.id)?.root),
                },
                challenge: message.challenge,
                shard_range,
                generation,
            };
            Some(AuditTask {
                service: self.clone(),
                state: state.clone(),
                table,
                unit,
                view,
                audit,
            })
        };
        build_task().ok_or_else(|| {
            RpcError::invalid(format!(
                "{:?} has no attestation of view {}",
                message.unit, message.view.0
            ))
        })
    }
}

impl AuditTask {
    fn get_file_size(&self) -> u64 {
        let id = compute_file_id(self.unit.content, &self.view);
        self.service
            .materializer
            .files
            .get_file_size(id)
            .unwrap_or(0)
    }

    /// Returns whether the node's Byzantine mode changes the audited view.
    fn is_forging(&self) -> bool {
        let is_replaced = || {
            let mut generations = self
                .state
                .list_generations(self.table.id, self.view.id)
                .iter();
            matches!(self.unit.id.lane, LaneId::Generation(id)
                if generations.any(|x| x.id.replaces_generation(id)))
        };
        let misbehavior = &self.service.misbehavior;
        misbehavior.is_active(Misbehavior::WrongResult)
            || misbehavior.is_active(Misbehavior::ForgeReplacedGenerations) && is_replaced()
    }

    /// Blocks on the disk.
    fn load_view(&self) -> Result<(ViewData, TreeDisclosure, AuditStatement), RpcError> {
        let (service, content) = (&self.service, self.unit.content);
        let load = || {
            if self.audit.attested_root.is_none() {
                let statement = self
                    .audit
                    .build_statement(&TreeDisclosure::default())
                    .ok()?;
                return Some((ViewData::default(), TreeDisclosure::default(), statement));
            }
            let data =
                (service.materializer.files).read_view(compute_file_id(content, &self.view))?;
            let trees = data.disclose_trees(self.audit.key_count);
            let statement = self.audit.build_statement(&trees).ok()?;
            Some((data, trees, statement))
        };
        let has_rows = self.unit.id.is_shard() || service.store.has_unit(content);
        has_rows.then(load).flatten().ok_or_else(|| {
            RpcError::not_found(format!(
                "node {} lacks the unit, or the view with the attested root",
                service.node
            ))
        })
    }

    /// Returns a number of further proofs and a storage with which the audit fits a job, if any do,
    /// and its cost.
    fn choose_division(&self) -> Result<(usize, TreeStorage, JobCost), RpcError> {
        let mut statement = self.load_view()?.2;
        let placeholders = vec![Commitment::IDENTITY; statement.count_witness_inputs()];
        statement.commitments.extend(placeholders);
        let max_bytes = (self.service.scheduler.get_job_limit(Duration::ZERO, 1)).memory_bytes;
        let max_count = statement.count_separable_vectors();
        let mut further_count = 0;
        loop {
            let estimate = || estimate_divided_cost(&statement, further_count);
            match choose_tree_storage(max_bytes, estimate) {
                Ok((storage, cost))
                    if cost.memory_bytes <= max_bytes || further_count == max_count =>
                {
                    return Ok((further_count, storage, cost));
                }
                Err(error) if further_count == max_count => return Err(error),
                _ => further_count = max_count.min(2 * further_count + 1),
            }
        }
    }

    /// Completes `statement` with the prover's extremes, and returns those that are its inputs.
    fn add_witnesses(
        &self,
        statement: &mut AuditStatement,
        shards: &[Arc<Unit>],
    ) -> Result<CommittedWitnesses, RpcError> {
        let (reader, unit, view) = (self.service.get_view_reader(), &self.unit, &self.view);
        let report_missing =
            || RpcError::not_found("the node cannot read the unit or its generation");
        let witnesses =
            (reader.compute_extreme_witnesses(unit, view, shards)).ok_or_else(report_missing)?;
        if statement.count_witness_inputs() == 0 {
            statement.rows.set_extreme_witnesses(witnesses);
            return Ok(CommittedWitnesses::default());
        }
        let seed = (reader.derive_witness_seed(unit, view, shards)).ok_or_else(report_missing)?;
        let committed =
            CommittedWitnesses::new(&self.service.prover_key, statement, &witnesses, &seed);
        statement.commitments.extend(committed.list_commitments());
        Ok(committed)
    }

    /// `shards` are those of the generation, if the view stores extremes as vectors.
    fn prove_view(
        &self,
        further_count: usize,
        shards: &[Arc<Unit>],
    ) -> Result<AuditEvidence, RpcError> {
        let (data, trees, mut statement) = self.load_view()?;
        let witnesses = self.add_witnesses(&mut statement, shards)?;
        let mut prover = AuditProver::new(match further_count {
            0 => Vec::new(),
            _ => data.list_source_rows(),
        });
        for substatement in (statement.divide_vectors(further_count)).map_err(RpcError::invalid)? {
            self.prove_substatement(&mut prover, &data, &witnesses, &substatement)?;
        }
        let (proof, opening) = prover.into_proof();
        if let Some(opening) = opening {
            let id = FingerprintId {
                table: self.table.id,
                view: self.view.id,
                unit: self.unit.id,
                challenge: self.audit.challenge,
                commitment: opening.compute_commitment(&self.service.prover_key),
            };
            self.service.fingerprints.insert(id, opening);
        }
        Ok(AuditEvidence { trees, proof })
    }

    fn prove_substatement(
        &self,
        prover: &mut AuditProver,
        data: &ViewData,
        witnesses: &CommittedWitnesses,
        statement: &AuditStatement,
    ) -> Result<(), RpcError> {
        let (service, vectors) = (&self.service, statement.rows.view_vectors());
        let reader = service.get_view_reader();
        let has_view = self.audit.attested_root.is_some();
        let unit_vectors = if has_view {
            statement.rows.unit_vectors()
        } else {
            vectors
        };
        let unit_inputs = match unit_vectors {
            [] => Vec::new(),
            vectors => {
                (reader.read_vectors(self.unit.content, vectors)).map_err(RpcError::unavailable)?
            }
        };
        let mut view_inputs = match has_view {
            true => (reader.read_all_parts(&self.unit, &self.view, data, vectors))
                .map_err(RpcError::unavailable)?,
            false => Vec::new(),
        };
        if has_view && self.is_forging() {
            let values = Vec::from_iter(view_inputs[0].0.as_slice().iter().map(|x| x ^ 1));
            view_inputs[0].0 = IntVector::from_values(&values);
        }
        let unit_inputs = unit_inputs
            .iter()
            .map(|(x, hint)| (x.iter_runs().collect(), hint));
        let view_inputs = view_inputs
            .iter()
            .map(|(x, hint)| (vec![(0, x.as_slice())], hint));
        let inputs = Vec::from_iter(
            unit_inputs
                .chain(view_inputs)
                .map(|(runs, hint)| InputData {
                    runs,
                    hint: hint.clone(),
                })
                .chain(witnesses.iter_inputs()),
        );
        (prover.prove_substatement(&service.prover_key, statement, &inputs))
            .map_err(RpcError::invalid)
    }
}

/// The substatements are proved one after the other.
fn estimate_divided_cost(
    statement: &AuditStatement,
    further_count: usize,
) -> Result<Cost, WitnessError> {
    let mut total = Cost::default();
    for substatement in statement.divide_vectors(further_count)? {
        let cost = substatement.estimate_cost()?;
        total.cpu_nanoseconds += cost.cpu_nanoseconds;
        total.memory_bytes = total.memory_bytes.max(cost.memory_bytes);
    }
    Ok(total)
}
