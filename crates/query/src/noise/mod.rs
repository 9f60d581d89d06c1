//! The creation and replication of the secrets behind tables' noise keys.
//!
//! One coordinator draws a secret, and coordinators of `f + 2` clusters store it and sign its commitment.
//! Once the ledger has that commitment, every coordinator fetches the secret if it lacks it.

mod store;

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tallyhouse_commit::Commitment;
use tallyhouse_ledger::{
    Certificate, NodeSigned, NoiseCommitment, Record, Rejection, State, StateReader, TableId,
};
use tallyhouse_primitives::{Digest, NodeId, Signature};
use tallyhouse_rpc::{RpcError, ServiceContext, messages::noise::CreateNoiseSecret};
use tallyhouse_verifier::CompiledQuery;
use tallyhouse_witness::NoiseSecret;

use self::store::{SecretId, SecretStore};
use crate::messages::{FetchNoiseSecret, StoreNoiseSecret};

const REPLICATION_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the calls that search former coordinators for a secret.
const MAX_CONCURRENT_FETCHES: usize = 16;

pub(crate) struct NoiseSecrets {
    context: ServiceContext,
    store: SecretStore,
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
    pub fn start(context: &ServiceContext) -> io::Result<Arc<Self>> {
        let secrets = Arc::new(Self {
            store: SecretStore::open(context.data_dir.join("noise"), context.prover_key.clone())?,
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
        Ok(secrets)
    }

    /// Returns the secret of a perturbed `query`, if this node has it.
    pub fn get_secret(&self, query: &CompiledQuery) -> Option<NoiseSecret> {
        let key = query.circuit().get_noise_key()?;
        self.store.get_secret(query.table().id, key.commitment)
    }

    /// Makes sure that this node has the secret, if `query` is perturbed.
    pub async fn prepare_query(self: &Arc<Self>, query: &CompiledQuery) -> Result<(), RpcError> {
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

    async fn save_secret(
        self: &Arc<Self>,
        id: SecretId,
        secret: NoiseSecret,
    ) -> Result<Commitment, RpcError> {
        let secrets = self.clone();
        let task = tokio::task::spawn_blocking(move || secrets.store.save_secret(id, secret));
        task.await.map_err(RpcError::internal)?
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
        // A repeated request gives the same secret, even after the loss of this node's disk.
        let content = (context.key.to_seed(), network, table);
        let secret = NoiseSecret(Digest::hash_value("tallyhouse/noise-secret/v4", &content).0);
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
        let commitment = self.save_secret(SecretId(table, peer), call.secret).await?;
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
        let key = state.get_table_head(table).and_then(|head| head.noise_key);
        let secret = key.and_then(|key| self.store.get_secret(table, key.commitment));
        secret.ok_or_else(|| {
            RpcError::unavailable(format!("the node lacks the noise secret of table {table}"))
        })
    }

    /// Fetches a missing secret from the other coordinators, or else from any node that has been one.
    async fn obtain_secret(
        self: &Arc<Self>,
        table: TableId,
        commitment: Commitment,
    ) -> Result<(), RpcError> {
        if self.store.get_secret(table, commitment).is_some() {
            return Ok(());
        }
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
                return self
                    .save_secret(SecretId(table, None), secret)
                    .await
                    .map(drop);
            }
        }
        Err(RpcError::unavailable(format!(
            "no node sent the noise secret of table {table}"
        )))
    }

    /// Reports that this node has the secret of `table`, if a former coordinator is waiting to retire.
    async fn attest_secret(&self, state: &State, table: TableId) {
        let context = &self.context;
        if let Some(key) = state.get_table_head(table).and_then(|head| head.noise_key)
            && state.is_noise_attestation_due(table, context.node)
            && self.store.get_secret(table, key.commitment).is_some()
        {
            let message = NoiseCommitment {
                table,
                commitment: key.commitment,
            };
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
            tokio::time::sleep(REPLICATION_INTERVAL).await;
            let state = self.context.chain.get_latest().state.clone();
            for table in Vec::from_iter(state.list_table_ids()) {
                if let Some(key) = state.get_table_head(table).and_then(|head| head.noise_key)
                    && self.store.get_secret(table, key.commitment).is_none()
                    && state.is_coordinator(table, self.context.node) == Ok(true)
                    && let Err(error) = self.obtain_secret(table, key.commitment).await
                {
                    tracing::warn!(%error, "cannot fetch a noise secret");
                }
                self.attest_secret(&state, table).await;
            }
            let is_obsolete = |table, commitment| match state.get_table_head(table) {
                Some(head) => head
                    .noise_key
                    .is_some_and(|key| key.commitment != commitment),
                // A table that is newer than `state` may have a proposal by now.
                None => table.0 < state.get_totals().created_table_count,
            };
            if let Err(error) = self.store.delete_secrets(is_obsolete) {
                tracing::warn!(%error, "cannot delete an obsolete noise secret");
            }
        }
    }
}
