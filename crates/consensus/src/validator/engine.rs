//! Configures and runs commonware's Simplex.

use std::{
    collections::BTreeSet,
    net::TcpListener,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use bytes::Bytes;
use commonware_consensus::{
    simplex::{Config, Engine, Floor, ForwardPolicy, SkipBudget, SkipPolicy},
    types::ViewDelta,
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Sender, authenticated::lookup::Oracle};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Handle, Runner as _, Spawner, Supervisor,
    tokio::{self as runtime, Context},
};
use commonware_utils::{NZDuration, NZUsize};
use parking_lot::Mutex;
use tallyhouse_rpc::{MAX_ROUND_TRIP, Pool};
use tokio::{
    sync::{oneshot, watch},
    task::JoinSet,
};

use super::{
    Validator,
    application::Application,
    committee::{EPOCH, Payload},
    dialing::track_peers,
    elector::ShuffledRotations,
    journal,
    mesh::{Connections, PING_INTERVAL, connect_validators},
    relay::{Channel, RelayRouter},
    replication::replicate_records,
    storage_root::StorageRoot,
    timeouts::{TimeoutScale, ViewMonitor},
    view_exit::fetch_exit_artifacts,
};
use crate::{clock::wait_for_backward_step, participation::Participation};

/// A connection that delivers no ping for this long is replaced.
const CONNECTION_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_add(PING_INTERVAL);
const MIN_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Blocks the thread until `stop` resolves or the engine fails. `reported_votes` come from the
/// peers' recovery reports.
///
/// All restarts share one runtime, because starting one syncs the whole file system.
pub(super) fn run_engine(
    validator: &Arc<Validator>,
    is_chain_running: bool,
    reported_votes: BTreeSet<Bytes>,
    stop: oneshot::Receiver<()>,
) {
    let mut storage_root = StorageRoot::new(validator.get_journal_directory());
    let config = runtime::Config::new()
        .with_worker_threads(2)
        .with_connect_timeout(MAX_ROUND_TRIP)
        .with_read_write_timeout(CONNECTION_TIMEOUT)
        .with_storage_directory(storage_root.get_path());
    runtime::Runner::new(config).start(async |context| {
        if let Err(error) = storage_root.attach_directory() {
            return tracing::error!(%error, "cannot sync the vote journal");
        }
        let result = tokio::select! {
            result = run_with_restarts(context, validator, is_chain_running, reported_votes) => result,
            _ = stop => Ok(()),
        };
        if let Err(error) = result {
            tracing::error!(%error, "cannot use the vote journal");
        }
    })
}

async fn run_with_restarts(
    context: Context,
    validator: &Arc<Validator>,
    mut is_chain_running: bool,
    reported_votes: BTreeSet<Bytes>,
) -> anyhow::Result<()> {
    let node = &validator.node;
    let pool = Pool::new(node.config.genesis.clone(), Some(&node.config.key));
    let pool = pool.with_faults(node.config.misbehavior.clone());
    repair_journal(context.child("restore"), validator, reported_votes).await?;
    let stopped_view = (!is_chain_running).then(|| node.replica.get_header().view);
    *node.participation.lock() = Participation::new(stopped_view);
    let mut timeouts = TimeoutScale::INITIAL;
    // The journal is this process's own, so a restart needs no recovery.
    loop {
        let (this, pool) = (validator.clone(), pool.clone());
        // The end of this task aborts all tasks of its context.
        let task = context.child("engine").spawn(move |context| {
            run_until_restart(context, this, pool, timeouts, is_chain_running)
        });
        let Some(next) = task.await.unwrap_or(Ok(None))? else {
            return Ok(());
        };
        (timeouts, is_chain_running) = (next, !node.get_status().is_chain_stopped);
        node.submitter.set_local_sink(None);
        wait_for_release(&context, validator).await?;
        while TcpListener::bind(validator.config().listen_address).is_err() {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
    }
}

/// Waits until aborted tasks have closed the journal.
async fn wait_for_release(context: &Context, validator: &Validator) -> anyhow::Result<()> {
    let (genesis, scheme) = (&validator.node.config.genesis, &validator.committee.scheme);
    loop {
        tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        if !journal::is_open(context.child("release"), genesis, scheme).await? {
            return Ok(());
        }
    }
}

/// Runs the mesh and Simplex until both must restart, and returns their latest timeouts. Returns
/// `None` if they fail.
async fn run_until_restart(
    context: Context,
    validator: Arc<Validator>,
    pool: Pool,
    timeouts: TimeoutScale,
    is_chain_running: bool,
) -> anyhow::Result<Option<TimeoutScale>> {
    let node = &validator.node;
    // commonware's deadlines and rate limiters use the wall clock, and would wait out a step.
    let clock_step = wait_for_backward_step();
    let (connections, network_task) = connect_validators(context.child("mesh"), &validator);
    let view_monitor = ViewMonitor::new(timeouts, &node.config.genesis, Instant::now());
    let mut application = Application {
        validator: validator.clone(),
        mesh: connections.mesh.clone(),
        relays: RelayRouter::new(
            node.config.genesis.clone(),
            node.config.node.cluster,
            &validator.committee.members,
        ),
        pool,
        finalizations: watch::Sender::new(None),
        view_monitor: Arc::new(Mutex::new(view_monitor)),
        next_timeouts: Arc::default(),
        join_time: is_chain_running.then(Instant::now),
        connected_clusters: Arc::new(Mutex::new([node.config.node.cluster].into())),
        timeouts,
        is_twin: false,
    };
    let mut tasks = JoinSet::new();
    tasks.spawn(application.clone().publish_finalized_blocks());
    tasks.spawn(application.clone().prune_after_finalization());
    tasks.spawn(replicate_records(
        validator.clone(),
        connections.mesh.clone(),
        application.pool.clone(),
    ));
    tasks.spawn(track_peers(validator.clone(), connections.blocker.clone()));
    tokio::select! {
        step_ms = clock_step => {
            tracing::warn!(step_ms, "restarting the consensus engine after a backward clock step");
            Ok(Some(application.timeouts))
        }
        result = run_simplex(&context, &mut application, &connections) => result.map(|()| None),
        _ = network_task => Ok(None),
        _ = tasks.join_next() => Ok(None),
    }
}

/// Runs one engine for each scale of timeouts, all over `connections`, until one fails.
async fn run_simplex(
    context: &Context,
    application: &mut Application,
    connections: &Connections,
) -> anyhow::Result<()> {
    let validator = application.validator.clone();
    let node = &validator.node;
    finish_restored_view(context.child("finish"), &validator, &application.pool).await?;
    node.submitter
        .set_local_sink(Some(connections.mesh.clone()));
    loop {
        let (current, blocker) = (application.clone(), connections.blocker.clone());
        let channels = connections.engine_channels.clone();
        let task = context.child("scale").spawn(async move |context| {
            let engine_task = cfg_select! {
                feature = "byzantine" => super::twins::run_engines(&context, &current, blocker, channels),
                _ => start_simplex(context.child("simplex"), current.clone(), blocker, channels),
            };
            tokio::select! {
                next = current.next_timeouts.wait() => Some(*next),
                _ = engine_task => None,
            }
        });
        let Ok(Some(next)) = task.await else {
            return Ok(());
        };
        tracing::warn!(?next, "restarting the consensus engine with other timeouts");
        application.timeouts = next;
        wait_for_release(context, &validator).await?;
        let view_monitor = ViewMonitor::new(next, &node.config.genesis, Instant::now());
        application.view_monitor = Arc::new(Mutex::new(view_monitor));
        application.next_timeouts = Arc::default();
    }
}

/// Makes the journal hold every known vote of this validator.
async fn repair_journal(
    context: Context,
    validator: &Validator,
    votes: BTreeSet<Bytes>,
) -> anyhow::Result<()> {
    let (replica, scheme) = (&validator.node.replica, &validator.committee.scheme);
    let (genesis, directory) = (&replica.genesis, validator.get_journal_directory());
    // If the recovery saw no read error, peers have counted on this journal.
    let had_read_errors = validator.has_unreadable_files.load(Ordering::Relaxed);
    journal::remove_damaged_views(
        context.child("check"),
        &directory,
        genesis,
        scheme,
        had_read_errors,
    )
    .await?;
    validator
        .has_unreadable_files
        .store(false, Ordering::Relaxed);
    let tip_view = replica.get_header().view;
    let vote_count =
        journal::restore_votes(context.child("votes"), genesis, scheme, votes, tip_view).await?;
    if vote_count > 0 {
        tracing::warn!(vote_count, "restored lost votes from other validators");
    }
    Ok(())
}

/// Adds the certificate without which the engine cannot replay a restored finalize vote.
async fn finish_restored_view(
    context: Context,
    validator: &Validator,
    pool: &Pool,
) -> anyhow::Result<()> {
    let (replica, scheme) = (&validator.node.replica, &validator.committee.scheme);
    let genesis = &replica.genesis;
    let view = journal::find_unfinished_view(context.child("scan"), genesis, scheme).await?;
    let Some(view) = view.filter(|view| *view > replica.get_header().view) else {
        return Ok(());
    };
    tracing::warn!(
        view,
        "waiting for the certificate of a restored finalize vote"
    );
    tokio::select! {
        _ = replica.wait_until(|header| header.view >= view) => {}
        artifacts = fetch_exit_artifacts(validator, pool, view) => {
            journal::append_artifacts(context.child("exit"), genesis, scheme, &artifacts).await?;
        }
    }
    Ok(())
}

/// Starts an engine at the tip, or at its journal's last finalization if that is higher.
pub(super) fn start_simplex(
    context: Context,
    application: Application,
    blocker: Oracle<PublicKey>,
    channels: [(
        impl Sender<PublicKey = PublicKey>,
        impl Receiver<PublicKey = PublicKey>,
    ); 3],
) -> Handle<()> {
    let Validator {
        node, committee, ..
    } = &*application.validator;
    let genesis = &node.config.genesis;
    let tip = node.replica.get_header();
    let floor = match node.replica.get_chain() {
        Some(chain) => {
            Floor::Finalized(committee.import_finalization(&chain.get_latest().certified))
        }
        None => Floor::Genesis(Payload::from(tip.compute_digest().0)),
    };
    let leader_timeout = application.timeouts.get_leader_timeout(genesis);
    let view_timeout = application.timeouts.get_view_timeout(genesis);
    let config = Config {
        scheme: committee.scheme.clone(),
        elector: ShuffledRotations {
            genesis: genesis.clone(),
            clusters: committee.list_clusters(),
        },
        blocker,
        automaton: application.clone(),
        relay: application.clone(),
        reporter: application.clone(),
        track_historical_votes: false,
        strategy: Sequential,
        partition: journal::get_partition_name(genesis, application.is_twin),
        mailbox_size: NZUsize!(1_024),
        epoch: EPOCH,
        floor,
        replay_buffer: journal::REPLAY_BUFFER_BYTES,
        write_buffer: journal::WRITE_BUFFER_BYTES,
        page_cache: journal::create_page_cache(),
        leader_timeout,
        certification_timeout: view_timeout,
        timeout_retry: Duration::from_millis(500),
        view_retention: ViewDelta::new(16),
        skip: SkipPolicy::Enabled {
            timeout: view_timeout + Duration::from_millis(500),
            budget: SkipBudget::Participants,
        },
        // The resolver discards a later response. A timely proposal bounds half a round trip.
        fetch_timeout: NZDuration!(MIN_FETCH_TIMEOUT.max(2 * leader_timeout)),
        fetch_retry_delay: Duration::from_millis(100),
        forward: ForwardPolicy::Disabled,
    };
    let [votes, certificates, resolver] = channels;
    let wrap_channel = |channel, (sender, receiver)| {
        (
            application
                .relays
                .wrap_sender(channel, application.timeouts, sender),
            receiver,
        )
    };
    Engine::new(context, config).start(
        wrap_channel(Channel::Votes, votes),
        wrap_channel(Channel::Certificates, certificates),
        resolver,
    )
}
