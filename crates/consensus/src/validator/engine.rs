//! Configures and runs commonware's Simplex.

use std::{
    collections::BTreeSet,
    net::TcpListener,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use bytes::Bytes;
use commonware_consensus::{
    simplex::{Config, Engine, ForwardPolicy, SkipBudget, SkipPolicy},
    types::ViewDelta,
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Sender, authenticated::lookup::Oracle};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Runner as _, Spawner, Supervisor,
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
    committee::Committee,
    dialing::track_peers,
    elector::ShuffledRotations,
    journal,
    mesh::{Connections, PING_INTERVAL, connect_validators},
    recovery::is_notarized_after,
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

/// What a recovery has established, and the mesh and the engine keep across their restarts.
#[derive(Clone)]
pub(super) struct EngineStart {
    pub committee: Arc<Committee>,
    /// The start of the recovery. Every later vote of this validator is in its journal.
    pub recovery_time: Instant,
    pub is_chain_running: bool,
    pub timeouts: TimeoutScale,
}

pub(super) enum EngineExit {
    Failed,
    /// The mesh must restart, which needs no recovery.
    MeshRestart(EngineStart),
    /// An epoch has begun in which this validator has no vote, or may not vote without a recovery.
    EpochEnded,
}

/// Blocks the thread until `stop` resolves or the engine exits. `reported_votes` come from the
/// peers' recovery reports.
///
/// All restarts share one runtime, because starting one syncs the whole file system.
pub(super) fn run_engine(
    validator: &Arc<Validator>,
    start: EngineStart,
    reported_votes: BTreeSet<Bytes>,
    stop: oneshot::Receiver<()>,
) -> EngineExit {
    let mut storage_root = StorageRoot::new(validator.get_journal_directory());
    let config = runtime::Config::new()
        .with_worker_threads(2)
        .with_connect_timeout(MAX_ROUND_TRIP)
        .with_read_write_timeout(CONNECTION_TIMEOUT)
        .with_storage_directory(storage_root.get_path());
    runtime::Runner::new(config).start(async |context| {
        if let Err(error) = storage_root.attach_directory() {
            tracing::error!(%error, "cannot sync the vote journal");
            return EngineExit::Failed;
        }
        let result = tokio::select! {
            result = run_with_restarts(context, validator, start, reported_votes) => result,
            _ = stop => Ok(EngineExit::Failed),
        };
        result.unwrap_or_else(|error| {
            tracing::error!(%error, "cannot use the vote journal");
            EngineExit::Failed
        })
    })
}

async fn run_with_restarts(
    context: Context,
    validator: &Arc<Validator>,
    mut start: EngineStart,
    reported_votes: BTreeSet<Bytes>,
) -> anyhow::Result<EngineExit> {
    let node = &validator.node;
    let pool = Pool::new(node.config.genesis.clone(), Some(&node.config.key));
    let pool = pool.with_faults(node.config.misbehavior.clone());
    tokio::spawn(node.config.tracker.clone().update_pool(pool.clone()));
    repair_journal(
        context.child("restore"),
        validator,
        &start.committee,
        reported_votes,
    )
    .await?;
    let stopped_view = (!start.is_chain_running).then(|| node.replica.get_header().view);
    *node.participation.lock() = Participation::new(stopped_view);
    // The journal is this process's own, so a restart needs no recovery.
    loop {
        let (this, pool) = (validator.clone(), pool.clone());
        // The end of this task aborts all tasks of its context.
        let task = context
            .child("engine")
            .spawn(move |context| run_mesh(context, this, pool, start));
        start = match task.await.unwrap_or(Ok(EngineExit::Failed))? {
            EngineExit::MeshRestart(next) => next,
            exit @ (EngineExit::Failed | EngineExit::EpochEnded) => return Ok(exit),
        };
        start.is_chain_running = !node.get_status().is_chain_stopped;
        node.submitter.set_local_sink(None);
        wait_for_release(&context, &start.committee).await?;
        while TcpListener::bind(validator.config().listen_address).is_err() {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
    }
}

/// Waits until aborted tasks have closed the journal.
async fn wait_for_release(context: &Context, committee: &Committee) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        if !journal::is_open(context.child("release"), committee).await? {
            return Ok(());
        }
    }
}

/// Runs the mesh, and over it the engines of successive epochs.
async fn run_mesh(
    context: Context,
    validator: Arc<Validator>,
    pool: Pool,
    start: EngineStart,
) -> anyhow::Result<EngineExit> {
    let (own_cluster, validators) = (
        validator.node.config.node.cluster,
        &start.committee.validators,
    );
    // commonware's deadlines and rate limiters use the wall clock, and would wait out a step.
    let clock_step = wait_for_backward_step();
    let (mut connections, network_task) =
        connect_validators(context.child("mesh"), &validator, validators);
    let mut application = Application {
        validator: validator.clone(),
        committee: start.committee.clone(),
        mesh: connections.mesh.clone(),
        relays: RelayRouter::new(validators.clone(), own_cluster, &start.committee.members),
        pool,
        finalizations: watch::Sender::new(None),
        view_monitor: Arc::new(Mutex::new(ViewMonitor::new(
            start.timeouts,
            validators,
            Instant::now(),
        ))),
        next_timeouts: Arc::default(),
        join_time: start.is_chain_running.then(Instant::now),
        connected_clusters: Arc::new(Mutex::new([own_cluster].into())),
        timeouts: start.timeouts,
        is_twin: false,
    };
    let overflow = track_peers(
        &validator,
        connections.blocker.clone(),
        connections.max_peer_count,
    );
    tokio::select! {
        step_ms = clock_step => {
            tracing::warn!(step_ms, "restarting the consensus engine after a backward clock step");
        }
        () = overflow => tracing::info!("restarting the consensus engine for more validators"),
        exit = run_epochs(&context, &mut application, &mut connections, start.recovery_time) => return exit,
        _ = network_task => return Ok(EngineExit::Failed),
    }
    let Application {
        committee,
        timeouts,
        ..
    } = application;
    Ok(EngineExit::MeshRestart(EngineStart {
        committee,
        timeouts,
        ..start
    }))
}

/// Hands over from each epoch to the next, for as long as that needs no recovery.
async fn run_epochs(
    context: &Context,
    application: &mut Application,
    connections: &mut Connections,
    recovery_time: Instant,
) -> anyhow::Result<EngineExit> {
    let validator = application.validator.clone();
    let node = &validator.node;
    finish_restored_view(
        context.child("finish"),
        &validator,
        &application.committee,
        &application.pool,
    )
    .await?;
    node.submitter
        .set_local_sink(Some(connections.mesh.clone()));
    loop {
        if !run_epoch(context, application, connections).await? {
            return Ok(EngineExit::Failed);
        }
        // An earlier process may have voted in the next epoch, unless it began after this one.
        let is_safe = is_notarized_after(node, &node.replica.get_header(), recovery_time);
        let Some(committee) = validator.find_committee()?.filter(|_| is_safe) else {
            return Ok(EngineExit::EpochEnded);
        };
        validator.enter_epoch(&committee).await?;
        application.relays = RelayRouter::new(
            committee.validators.clone(),
            node.config.node.cluster,
            &committee.members,
        );
        application.finalizations = watch::Sender::new(None);
        application.committee = committee;
    }
}

/// Why one engine has stopped without a failure.
enum Interruption {
    OtherTimeouts(TimeoutScale),
    EpochEnded,
}

/// Runs one engine for each scale of timeouts. Returns true once the tip has ended the epoch of
/// `application` and its journal is closed, and false if an engine fails.
async fn run_epoch(
    context: &Context,
    application: &mut Application,
    connections: &mut Connections,
) -> anyhow::Result<bool> {
    let committee = application.committee.clone();
    let channels = connections
        .engine_channels
        .open_epoch(committee.validators.epoch())
        .await?;
    let mut tasks = JoinSet::new();
    tasks.spawn(application.clone().publish_finalized_blocks());
    tasks.spawn(application.clone().prune_after_finalization());
    tasks.spawn(replicate_records(
        application.validator.clone(),
        connections.mesh.clone(),
        application.pool.clone(),
    ));
    loop {
        let view_monitor =
            ViewMonitor::new(application.timeouts, &committee.validators, Instant::now());
        application.view_monitor = Arc::new(Mutex::new(view_monitor));
        application.next_timeouts = Arc::default();
        let (current, blocker, channels) = (
            application.clone(),
            connections.blocker.clone(),
            channels.clone(),
        );
        let task = context.child("scale").spawn(async move |context| {
            let engine_task = cfg_select! {
                feature = "byzantine" => super::twins::run_engines(&context, &current, blocker, channels),
                _ => run_simplex(context.child("simplex"), current.clone(), blocker, channels),
            };
            let (replica, epoch) = (&current.validator.node.replica, current.committee.validators.epoch());
            tokio::select! {
                biased;
                _ = replica.wait_until(|tip| tip.get_next_epoch() > epoch) => Some(Interruption::EpochEnded),
                next = current.next_timeouts.wait() => Some(Interruption::OtherTimeouts(*next)),
                () = engine_task => None,
            }
        });
        let interruption = tokio::select! {
            result = task => result.ok().flatten(),
            _ = tasks.join_next() => None,
        };
        match interruption {
            Some(Interruption::OtherTimeouts(next)) => {
                tracing::warn!(?next, "restarting the consensus engine with other timeouts");
                application.timeouts = next;
                wait_for_release(context, &committee).await?;
            }
            Some(Interruption::EpochEnded) => {
                tasks.shutdown().await;
                return wait_for_release(context, &committee).await.map(|()| true);
            }
            None => return Ok(false),
        }
    }
}

/// Makes the journal hold every known vote of this validator.
async fn repair_journal(
    context: Context,
    validator: &Validator,
    committee: &Committee,
    votes: BTreeSet<Bytes>,
) -> anyhow::Result<()> {
    let replica = &validator.node.replica;
    let directory = validator.get_journal_directory();
    // If the recovery saw no read error, peers have counted on this journal.
    let had_read_errors = validator.has_unreadable_files.load(Ordering::Relaxed);
    journal::remove_damaged_views(
        context.child("check"),
        &directory,
        committee,
        had_read_errors,
    )
    .await?;
    validator
        .has_unreadable_files
        .store(false, Ordering::Relaxed);
    let tip_view = committee.get_finalized_view(&replica.get_header());
    let vote_count =
        journal::restore_votes(context.child("votes"), committee, votes, tip_view).await?;
    if vote_count > 0 {
        tracing::warn!(vote_count, "restored lost votes from other validators");
    }
    Ok(())
}

/// Adds the certificate without which the engine cannot replay a restored finalize vote.
async fn finish_restored_view(
    context: Context,
    validator: &Validator,
    committee: &Committee,
    pool: &Pool,
) -> anyhow::Result<()> {
    let replica = &validator.node.replica;
    let view = journal::find_unfinished_view(context.child("scan"), committee).await?;
    let Some(view) =
        view.filter(|view| *view > committee.get_finalized_view(&replica.get_header()))
    else {
        return Ok(());
    };
    tracing::warn!(
        view,
        "waiting for the certificate of a restored finalize vote"
    );
    tokio::select! {
        _ = replica.wait_until(|header| committee.get_finalized_view(header) >= view) => {}
        artifacts = fetch_exit_artifacts(validator, committee, pool, view) => {
            journal::append_artifacts(context.child("exit"), committee, &artifacts).await?;
        }
    }
    Ok(())
}

/// Runs an engine from the tip, or from its journal's last finalization if that is higher, until it fails.
pub(super) async fn run_simplex(
    context: Context,
    application: Application,
    blocker: Oracle<PublicKey>,
    channels: [(
        impl Sender<PublicKey = PublicKey>,
        impl Receiver<PublicKey = PublicKey>,
    ); 3],
) {
    let committee = &application.committee;
    let Some(floor) = committee.find_floor(&application.validator.node.replica) else {
        // The caller is about to start a later epoch.
        return std::future::pending().await;
    };
    let leader_timeout = application
        .timeouts
        .get_leader_timeout(&committee.validators);
    let view_timeout = application.timeouts.get_view_timeout(&committee.validators);
    let config = Config {
        scheme: committee.scheme.clone(),
        elector: ShuffledRotations {
            validators: committee.validators.clone(),
            clusters: committee.list_clusters(),
        },
        blocker,
        automaton: application.clone(),
        relay: application.clone(),
        reporter: application.clone(),
        track_historical_votes: false,
        strategy: Sequential,
        partition: journal::get_partition_name(&committee.validators, application.is_twin),
        mailbox_size: NZUsize!(1_024),
        epoch: committee.get_epoch(),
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
    _ = Engine::new(context, config)
        .start(
            wrap_channel(Channel::Votes, votes),
            wrap_channel(Channel::Certificates, certificates),
            resolver,
        )
        .await;
}
