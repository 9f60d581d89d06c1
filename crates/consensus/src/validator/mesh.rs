//! The connections among validators, and the broadcast of blocks and records over them.

use std::{sync::Arc, time::Duration};

use commonware_codec::DecodeExt;
use commonware_cryptography::{
    ChaCha20Poly1305,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_p2p::{
    Address, AddressableManager, Blocker as _, Receiver as _, Recipients, Sender as _,
    authenticated::lookup::{self, Network},
};
use commonware_runtime::{Handle, Quota, tokio::Context};
use commonware_stream::{
    Upgrader,
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZU32, NZUsize, ordered::Map};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tallyhouse_ledger::{Block, MAX_BLOCK_BYTES, MAX_BLOCK_RECORDS, Record, Rejection};
use tallyhouse_primitives::codec;
use tallyhouse_rpc::{RecordSink, RpcError};

use super::{
    Validator,
    compact_block::CompactBlock,
    mempool::{CheckedRecord, is_user_source},
    timeouts::TimeoutScale,
};
use crate::run_blocking;

/// A block's records, its header and their framing. commonware panics on a larger send.
const MAX_MESSAGE_BYTES: usize = MAX_BLOCK_BYTES + 64 * MAX_BLOCK_RECORDS;
/// The messages that a channel buffers, over all peers.
const CHANNEL_CAPACITY: u32 = 4_096;
const HANDSHAKE_TIMEOUT_SECONDS: u32 = 2;

pub(super) type Sender = lookup::Sender<PublicKey, Context>;
pub(super) type Receiver = lookup::Receiver<PublicKey>;

pub(super) struct Mesh {
    validator: Arc<Validator>,
    block_sender: Mutex<Sender>,
    /// Indexed by [`is_user_source`], so that users cannot exhaust the quota of nodes' records.
    record_senders: [Mutex<Sender>; 2],
}

pub(super) struct Connections {
    pub mesh: Arc<Mesh>,
    /// For votes, certificates and the resolver.
    pub engine_channels: [(Sender, Receiver); 3],
    pub blocker: lookup::Oracle<PublicKey>,
    pub network_task: Handle<()>,
}

/// Adapts commonware's production settings to a fixed set of validators that must reconnect within
/// seconds.
fn adapt_config(config: &mut lookup::Config<impl Upgrader>, validator_count: u32) {
    // Addresses come only from the genesis file, which may name a private network.
    config.allow_private_ips = true;
    config.bypass_ip_check = true;
    // Every further set would multiply the preallocated slots.
    config.tracked_peer_sets = NZUsize!(1);
    // The dialer tries one peer per tick.
    config.dial_frequency = Duration::from_millis(300) / validator_count;
    config.peer_connection_cooldown = Duration::from_millis(250);
    // Includes the name resolution and the handshake, so it allows a round trip of about 400 ms.
    config.dial_timeout = Duration::from_millis(1_500);
    config.handshake_timeout = Duration::from_secs(HANDSHAKE_TIMEOUT_SECONDS.into());
    // All validators may share one IP address. A burst and the refill until the timeout let one
    // subnet occupy at most a quarter of the handshakes.
    let (ip_rate, subnet_rate) = (validator_count, 2 * validator_count);
    config.allowed_handshake_rate_per_ip = Quota::per_second(NZU32!(ip_rate));
    config.allowed_handshake_rate_per_subnet = Quota::per_second(NZU32!(subnet_rate));
    let min_handshake_count = 4 * subnet_rate * (1 + HANDSHAKE_TIMEOUT_SECONDS);
    config.max_concurrent_handshakes = config
        .max_concurrent_handshakes
        .max(NZU32!(min_handshake_count));
    config.ping_frequency = Duration::from_secs(1);
    // A blocked validator is missing from the quorum, and may merely have lost its disk.
    config.block_duration = Duration::from_secs(3);
}

/// Starts to listen, to dial every other validator, and to receive blocks and records.
pub(super) fn connect_validators(
    context: Context,
    validator: &Arc<Validator>,
    timeouts: TimeoutScale,
) -> Connections {
    let node = &validator.node.config;
    let signer = PrivateKey::decode(node.key.to_seed().to_vec());
    let handshake = Sake {
        signer: signer.expect("every seed is an Ed25519 key"),
        synchrony_bound: Duration::from_secs(30),
        max_handshake_age: Duration::from_secs(30),
        version: sake::Version::V1,
    };
    // Quotas are per peer, and commonware preallocates two slots per peer and message of a burst.
    let burst = (CHANNEL_CAPACITY / node.genesis.cluster_count() as u32).max(64);
    let mut config = lookup::Config::recommended(
        Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        &[node.genesis.get_consensus_namespace().as_slice(), b"/mesh"].concat(),
        validator.config().listen_address,
        NZUsize!(node.genesis.cluster_count()),
        MAX_MESSAGE_BYTES as u32,
        NZUsize!(burst as usize),
    );
    adapt_config(&mut config, node.genesis.cluster_count() as u32);
    // Links that need longer views also need longer to reconnect after the restart.
    config.dial_timeout *= timeouts.get_factor();
    config.handshake_timeout *= timeouts.get_factor();
    config.max_concurrent_handshakes =
        NZU32!(config.max_concurrent_handshakes.get() * timeouts.get_factor());
    let (mut network, mut oracle) = Network::new(context, config);
    oracle.track(0, list_peer_addresses(validator));
    let quota = Quota::per_second(NZU32!(1_024)).allow_burst(NZU32!(burst));
    let engine_channels = [0, 1, 2].map(|id| network.register(id, quota));
    let (block_sender, blocks) =
        network.register(3, Quota::per_second(NZU32!(16)).allow_burst(NZU32!(4)));
    let record_channels = [4, 5].map(|id| network.register(id, quota));
    tokio::spawn(receive_blocks(validator.clone(), blocks));
    let record_senders = record_channels.map(|(sender, records)| {
        tokio::spawn(receive_records(validator.clone(), records, oracle.clone()));
        Mutex::new(sender)
    });
    let mesh = Arc::new(Mesh {
        validator: validator.clone(),
        block_sender: Mutex::new(block_sender),
        record_senders,
    });
    Connections {
        mesh,
        engine_channels,
        blocker: oracle,
        network_task: network.start(),
    }
}

fn list_peer_addresses(validator: &Validator) -> Map<PublicKey, Address> {
    let committee = &validator.committee;
    let keys = committee.members.iter().map(|(key, _)| key.clone());
    Map::from_iter_dedup(keys.zip(committee.addresses.subscribe().borrow().clone()))
}

/// Passes changed addresses to the mesh, which reconnects only to those peers.
pub(super) async fn update_addresses(
    validator: Arc<Validator>,
    mut oracle: lookup::Oracle<PublicKey>,
) {
    let mut addresses = validator.committee.addresses.subscribe();
    addresses.mark_changed();
    while addresses.changed().await.is_ok() {
        oracle.overwrite(list_peer_addresses(&validator));
    }
}

async fn receive_blocks(validator: Arc<Validator>, mut blocks: Receiver) {
    let expand_block = |compact: CompactBlock| compact.expand_records(&validator.mempool.lock());
    while let Ok((peer, message)) = blocks.recv().await {
        if let Some(cluster) = validator.identify_peer(&peer)
            && let Ok(compact) = codec::decode::<CompactBlock>(message.as_ref())
            && let Some(block) = expand_block(compact)
        {
            validator.candidates.offer_block(cluster, block);
        }
    }
}

async fn receive_records(
    validator: Arc<Validator>,
    mut records: Receiver,
    mut blocker: lookup::Oracle<PublicKey>,
) {
    while let Ok((peer, message)) = records.recv().await {
        if validator.identify_peer(&peer).is_none() {
            continue;
        }
        let validator = validator.clone();
        let result = run_blocking(move || {
            let record = codec::decode(message.as_ref()).map_err(RpcError::invalid)?;
            // The sender's state and mempool may differ, so a refusal here is not its fault.
            _ = admit_record(&validator, check_record(&validator, record)?);
            Ok::<_, RpcError>(())
        });
        if let Err(error) = result.await {
            commonware_p2p::block!(blocker, peer, %error, "a validator sent an invalid record");
        }
    }
}

fn check_record(validator: &Validator, record: Record) -> Result<Arc<CheckedRecord>, Rejection> {
    let digest = record.compute_digest();
    let is_checked = validator.mempool.lock().contains(&digest);
    if !is_checked {
        record.check(&validator.node.config.genesis)?;
    }
    Ok(CheckedRecord::new(record, digest))
}

/// Adds `entry` to the mempool, and returns it if it is due for a broadcast.
fn admit_record(
    validator: &Validator,
    entry: Arc<CheckedRecord>,
) -> Result<Option<Arc<CheckedRecord>>, RpcError> {
    let node = &validator.node;
    // A node's record can depend on one that is still pending, so only a block can judge it.
    if is_user_source(&entry.record.get_source()) {
        match node.replica.get_tip().simulate_record(&entry.record) {
            Err(Rejection::NoEffect) => return Ok(None),
            result => result?,
        }
    }
    let now_ms = node.get_uptime_ms();
    let is_due = validator
        .mempool
        .lock()
        .insert_record(entry.clone(), now_ms)?;
    Ok(is_due.then_some(entry))
}

impl Mesh {
    pub fn send_block(&self, recipients: Recipients<PublicKey>, block: &Block) {
        let now_ms = self.validator.node.get_uptime_ms();
        let compact = CompactBlock::new(block, &self.validator.mempool.lock(), now_ms);
        self.block_sender
            .lock()
            .send(recipients, codec::encode(&compact), true);
    }
}

impl RecordSink for Mesh {
    /// Every validator receives the record, so the next honest leader includes it.
    fn submit_record(&self, record: Record) -> BoxFuture<'_, Result<(), RpcError>> {
        let validator = self.validator.clone();
        async move {
            let admit = move || admit_record(&validator, check_record(&validator, record)?);
            if let Some(entry) = run_blocking(admit).await? {
                let is_user = is_user_source(&entry.record.get_source());
                let message = codec::encode(&entry.record);
                self.record_senders[usize::from(is_user)].lock().send(
                    Recipients::All,
                    message,
                    false,
                );
            }
            Ok(())
        }
        .boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    #[test]
    fn one_subnet_cannot_occupy_most_handshakes() {
        for validator_count in [4, 60, 1_000] {
            let handshake = Sake {
                signer: PrivateKey::decode(vec![1; 32]).unwrap(),
                synchrony_bound: Duration::ZERO,
                max_handshake_age: Duration::ZERO,
                version: sake::Version::V1,
            };
            let upgrader = Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1);
            let address = SocketAddr::from(([127, 0, 0, 1], 0));
            let mut config =
                lookup::Config::recommended(upgrader, b"", address, NZUsize!(1), 1, NZUsize!(1));
            adapt_config(&mut config, validator_count);
            let quota = config.allowed_handshake_rate_per_subnet;
            let refill_count = config
                .handshake_timeout
                .div_duration_f64(quota.replenish_interval());
            let occupied_count = quota.burst_size().get() + refill_count as u32;
            assert!(occupied_count <= config.max_concurrent_handshakes.get() / 4);
            assert!(config.allowed_handshake_rate_per_ip.burst_size().get() >= validator_count);
        }
    }
}
