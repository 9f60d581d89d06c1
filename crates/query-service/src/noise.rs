//! The creation and replication of the secrets behind tables' noise keys.
//!
//! One coordinator draws a secret, and coordinators of `f + 2` clusters store it and sign its commitment.
//! Once the ledger has that commitment, every coordinator fetches the secret if it lacks it. A secret cannot
//! be replaced, so a node scrubs its files, and reports each secret that it should have on disk and has not.
//! It deletes the secret once the table has switched to row noise.

mod store;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyhouse_commit::Commitment;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{
    Certificate, NodeSigned, NoiseCommitment, Record, Rejection, StateReader, TableId,
};
use tallyhouse_primitives::{Digest, NodeId, Signature};
use tallyhouse_query_prover::NoiseSecret;
use tallyhouse_rpc::{Misbehavior, RpcError, ServiceContext, messages::noise::CreateNoiseSecret};
use tallyhouse_verifier::CompiledQuery;

use self::store::{SecretId, SecretStore};
use crate::messages::{FetchNoiseSecret, StoreNoiseSecret};

const REPLICATION_INTERVAL: Duration = Duration::from_secs(2);
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(2);
/// Limits the scrub to 100 files a second on average.
const SCRUB_INTERVAL_PER_FILE: Duration = Duration::from_millis(10);
/// Bounds the calls that search former coordinators for a secret.
const MAX_CONCURRENT_FETCHES: usize = 16;

pub struct NoiseSecrets {
    context: ServiceContext,
    store: SecretStore,
    /// The noise keys of the tables that this node coordinates, as of the latest round.
    assigned_keys: Mutex<Vec<(TableId, Commitment)>>,
}

fn get_commitment(state: &State, table: TableId) -> Option<Commitment> {
    Some(state.get_table_head(table)?.noise_key?.commitment)
}

fn has_row_noise(state: &State, table: TableId) -> bool {
    (state.get_table(table)).is_some_and(|x| x.definition.schema.row_noise().is_some())
}

/// Includes the dropped tables that can be restored.
fn list_assigned_keys(state: &State, node: NodeId) -> Vec<(TableId, Commitment)> {
    (state.list_table_ids())
        .filter_map(|table| Some((table, get_commitment(state, table)?)))
        .filter(|(table, _)| state.is_coordinator(*table, node) == Ok(true))
        .collect()
}

fn check_coordinator(state: &State, table: TableId, node: Option<NodeId>) -> Result<(), RpcError> {
    match node {
        Some(node) if state.is_coordinator(table, node)? => Ok(()),
        _ => Err(RpcError::unavailable(format!(
            "only a coordinator of table {table} may hold its noise secret"
        ))),
    }
}

impl NoiseSecrets {
    pub fn start(context: &ServiceContext) -> Arc<Self> {
        let state = context.chain.get_latest().state.clone();
        let secrets = Arc::new(Self {
            store: SecretStore::open(
                context.data_dir.join(crate::NOISE_DIRECTORY),
                context.prover_key.clone(),
            ),
            assigned_keys: Mutex::new(list_assigned_keys(&state, context.node)),
            context: context.clone(),
        });
        context
            .router
            .register_method(&secrets, Self::create_secret);
        context
            .router
            .register_method(&secrets, Self::store_proposal);
        context.router.register_method(&secrets, Self::send_secret);
        tokio::spawn(secrets.clone().replicate_secrets());
        tokio::spawn(secrets.clone().scrub_periodically());
        secrets
    }

    /// Returns the number of secrets that this node should store, and has in no intact file.
    pub fn count_incomplete_secrets(&self) -> u64 {
        let keys = self.assigned_keys.lock();
        (keys.iter())
            .filter(|(table, commitment)| !self.store.has_durable_secret(*table, *commitment))
            .count() as u64
    }

    /// Returns the secret of a perturbed `query`, if this node has it.
    pub(crate) fn get_secret(&self, query: &CompiledQuery) -> Option<NoiseSecret> {
        let key = query.circuit().get_noise_key()?;
        self.store.get_secret(query.table().id, key.commitment)
    }

    /// Makes sure that this node has the secret, if `query` is perturbed.
    pub(crate) async fn prepare_query(
        self: &Arc<Self>,
        query: &CompiledQuery,
    ) -> Result<(), RpcError> {
        match query.circuit().get_noise_key() {
            Some(key) => self.obtain_secret(query.table().id, key.commitment).await,
            None => Ok(()),
        }
    }

    /// A peer that takes longer could serve no fresh header either.
    fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.context.genesis.parameters().max_header_age_ms)
    }

    async fn wait_for_state(&self, height: u64) -> Result<Arc<State>, RpcError> {
        let block = self.context.chain.wait_for_height(height);
        let block = tokio::time::timeout(self.get_timeout(), block).await;
        let report_error = |_| RpcError::unavailable(format!("the node is below height {height}"));
        Ok(block.map_err(report_error)?.state.clone())
    }

    /// Runs `access`, which may block on the disk.
    async fn access_store<T: Send + 'static>(
        self: &Arc<Self>,
        access: impl FnOnce(&SecretStore) -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        let secrets = self.clone();
        let task = tokio::task::spawn_blocking(move || access(&secrets.store));
        task.await.map_err(RpcError::internal)
    }

    /// Returns the secret that this node proposes for `table`, which outlasts the loss of its disk.
    fn derive_proposal(&self, table: TableId) -> NoiseSecret {
        let context = &self.context;
        let content = (context.key.to_seed(), context.genesis.network_id(), table);
        NoiseSecret(Digest::hash_value("tallyhouse/noise-secret/v4", &content).0)
    }

    /// Returns the secret that opens `commitment`, if this node has stored or proposed it.
    fn find_local_secret(&self, table: TableId, commitment: Commitment) -> Option<NoiseSecret> {
        self.store.get_secret(table, commitment).or_else(|| {
            let secret = self.derive_proposal(table);
            (secret.compute_commitment(&self.context.prover_key) == commitment).then_some(secret)
        })
    }

    async fn create_secret(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        CreateNoiseSecret(request): CreateNoiseSecret,
    ) -> Result<Certificate<NoiseCommitment>, RpcError> {
        let (context, table, height) =
            (&self.context, request.message.table, request.message.height);
        let network = context.genesis.network_id();
        request
            .verify_signature(network)
            .map_err(RpcError::denied)?;
        let state = self.wait_for_state(height).await?;
        let definition = (state
            .get_table(table)
            .ok_or(Rejection::UnknownTable(table))?)
        .definition;
        if request.signer != definition.get_owner() || request.message.coordinator != context.node {
            return Err(RpcError::denied(format!(
                "the request is not from the owner of table {table}, or not for node {}",
                context.node
            )));
        }
        check_coordinator(&state, table, Some(context.node))?;
        let secret = self.derive_proposal(table);
        let call = StoreNoiseSecret {
            table,
            height,
            secret,
        };
        let commitment = secret.compute_commitment(&context.prover_key);
        let message = NoiseCommitment { table, commitment };
        let request_signature = async |node| {
            let signature = match node == context.node {
                true => self.clone().store_proposal(Some(node), call).await,
                false => context.pool.call(node, &call, self.get_timeout()).await,
            }?;
            (state
                .membership()
                .verify_node_signature(&context.genesis, node, &message, &signature))
            .map(|()| (node, signature))
            .map_err(RpcError::unavailable)
        };
        let mut replies = FuturesUnordered::from_iter(
            state
                .list_coordinators(table)?
                .into_iter()
                .map(request_signature),
        );
        let (mut signatures, quorum) = (BTreeMap::new(), state.membership().append_quorum());
        let mut last_error = String::new();
        while signatures.len() < quorum {
            match replies.next().await {
                Some(Ok((node, signature))) => {
                    _ = signatures.insert(node.cluster, (node, signature))
                }
                Some(Err(error)) => last_error = error.to_string(),
                None => {
                    return Err(RpcError::unavailable(format!(
                        "{} clusters stored the noise secret, expected {quorum}: {last_error}",
                        signatures.len()
                    )));
                }
            }
        }
        Ok(Certificate {
            message,
            signatures: signatures.into_values().collect(),
        })
    }

    async fn store_proposal(
        self: Arc<Self>,
        peer: Option<NodeId>,
        call: StoreNoiseSecret,
    ) -> Result<Signature, RpcError> {
        let (context, table) = (&self.context, call.table);
        check_coordinator(&*self.wait_for_state(call.height).await?, table, peer)?;
        let save =
            move |store: &SecretStore| store.save_proposal(SecretId(table, peer), call.secret);
        let commitment = match context.misbehavior.is_active(Misbehavior::FalseSecret) {
            true => tallyhouse_commit::CompressedPoint([0; 48]),
            false => self.access_store(save).await??,
        };
        let message = NoiseCommitment { table, commitment };
        Ok(context
            .key
            .sign_detached(context.genesis.network_id(), &message))
    }

    async fn send_secret(
        self: Arc<Self>,
        peer: Option<NodeId>,
        FetchNoiseSecret(table): FetchNoiseSecret,
    ) -> Result<NoiseSecret, RpcError> {
        let state = &self.context.chain.get_fresh()?.state;
        check_coordinator(state, table, peer)?;
        let secret = get_commitment(state, table).and_then(|x| self.find_local_secret(table, x));
        secret.ok_or_else(|| {
            RpcError::unavailable(format!("the node lacks the noise secret of table {table}"))
        })
    }

    /// Derives or fetches the secret if it is missing, and stores it.
    async fn obtain_secret(
        self: &Arc<Self>,
        table: TableId,
        commitment: Commitment,
    ) -> Result<(), RpcError> {
        if self.store.get_secret(table, commitment).is_some() {
            return Ok(());
        }
        let secret = match self.find_local_secret(table, commitment) {
            Some(secret) => secret,
            None => self.fetch_secret(table, commitment).await?,
        };
        self.access_store(move |store| store.save_verified_secret(table, secret))
            .await
    }

    /// Asks the other coordinators, and then any node that may have been one.
    async fn fetch_secret(
        &self,
        table: TableId,
        commitment: Commitment,
    ) -> Result<NoiseSecret, RpcError> {
        let (context, call) = (&self.context, &FetchNoiseSecret(table));
        let state = context.chain.get_latest().state.clone();
        let coordinators = state.list_coordinators(table)?;
        let mut nodes = Vec::from_iter(state.membership().list_nodes().map(|(node, _)| node));
        nodes.retain(|node| *node != context.node);
        nodes.sort_by_key(|node| !coordinators.contains(node));
        let calls = Vec::from_iter(
            nodes
                .into_iter()
                .map(|node| context.pool.call(node, call, self.get_timeout())),
        );
        let mut replies = futures::stream::iter(calls)
            .buffer_unordered(MAX_CONCURRENT_FETCHES.max(coordinators.len()));
        while let Some(reply) = replies.next().await {
            if let Ok(secret) = reply
                && secret.compute_commitment(&context.prover_key) == commitment
            {
                return Ok(secret);
            }
        }
        Err(RpcError::unavailable(format!(
            "no node sent the noise secret of table {table}"
        )))
    }

    /// Reports that this node's disk has the secret of `table`, if a member is waiting to retire.
    async fn attest_secret(
        self: &Arc<Self>,
        state: &State,
        table: TableId,
        commitment: Commitment,
    ) {
        let context = &self.context;
        let verify = move |store: &SecretStore| store.verify_secret(table, commitment);
        if state.is_noise_attestation_due(table, context.node)
            && self.access_store(verify).await.unwrap_or(false)
        {
            let message = NoiseCommitment { table, commitment };
            let signed = NodeSigned::sign(&context.genesis, context.node, &context.key, message);
            // The next round submits it again.
            _ = context
                .chain
                .submit_record(Record::NoiseAttestation(signed))
                .await;
        }
    }

    async fn replicate_secrets(self: Arc<Self>) {
        loop {
            let state = self.context.chain.get_latest().state.clone();
            let keys = list_assigned_keys(&state, self.context.node);
            self.assigned_keys.lock().clone_from(&keys);
            for (table, commitment) in keys {
                match self.obtain_secret(table, commitment).await {
                    Ok(()) => self.attest_secret(&state, table, commitment).await,
                    Err(error) => tracing::warn!(%error, "cannot fetch a noise secret"),
                }
            }
            let delete = move |store: &SecretStore| delete_obsolete_secrets(store, &state);
            _ = self.access_store(delete).await;
            tokio::time::sleep(REPLICATION_INTERVAL).await;
        }
    }

    async fn scrub_periodically(self: Arc<Self>) {
        while let Ok(file_count) = self.access_store(SecretStore::scrub_files).await {
            let interval = SCRUB_INTERVAL_PER_FILE * file_count as u32;
            tokio::time::sleep(interval.max(MIN_SCRUB_INTERVAL)).await;
        }
    }
}

fn delete_obsolete_secrets(store: &SecretStore, state: &State) {
    store.delete_secrets(
        |table, stored| match (get_commitment(state, table), stored) {
            (Some(commitment), Some(stored)) => stored != commitment,
            // The unreadable file could be the last copy until another one is intact.
            (Some(commitment), None) => store.has_durable_secret(table, commitment),
            (None, _) => state.is_table_dropped(table) || has_row_noise(state, table),
        },
    );
}
