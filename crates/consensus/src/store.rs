//! The chain on disk: one snapshot, and logs of the blocks after it.
//!
//! A log is a sequence of frames: a 32-bit little-endian length, a digest, and an encoded entry. A
//! log is never appended to after a restart or a failed write, so a torn frame can only end it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Block, CertificateError, CertifiedHeader, Genesis, Record};
use tallyhouse_primitives::{Digest, LedgerRules, codec};
use tallyhouse_rpc::{
    Clock, Finalized, MembershipTracker, RecordSink, RpcError, sync_parent_directory,
};
use tokio::sync::watch;

use crate::{
    error_tracking::ErrorTrackingReader,
    replica::{Replica, copy_block, load_snapshot, read_snapshot_certificate, write_snapshot_to},
    run_blocking,
};

const SNAPSHOT_FILE: &str = "snapshot.v1";
const LOG_EXTENSION: &str = "log-v1";
const FRAME_NAMESPACE: &str = "tallyhouse/chain-log/v1";
/// About 7 minutes of blocks.
const SNAPSHOT_INTERVAL_BLOCKS: u64 = 2_048;
/// Bounds the logs when blocks are large.
const SNAPSHOT_INTERVAL_BYTES: usize = 128 << 20;
const SNAPSHOT_RETRY_BLOCKS: u64 = 128;
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    /// A block that this validator may have certified.
    Candidate(Block),
    Finalized(Block, Box<CertifiedHeader>),
}

pub(crate) struct Store {
    directory: PathBuf,
    /// Its file has the validators against which the snapshot is verified.
    tracker: Arc<MembershipTracker>,
    /// The height up to which finalized blocks have been written, though not synced.
    written_height: watch::Sender<u64>,
    logs: Mutex<Logs>,
    /// Linux reports a failed write to only one of several concurrent fsyncs of a descriptor.
    sync_lock: Mutex<()>,
    /// Whether the directory had a snapshot that did not load. The chain is then past its genesis.
    has_unreadable_snapshot: AtomicBool,
    /// The files that failed with an I/O error or for an unknown epoch. Their content may still be intact.
    unreadable_paths: watch::Sender<Vec<PathBuf>>,
}

#[derive(Default)]
struct Logs {
    /// The highest block height in each log, by log number.
    max_heights: BTreeMap<u64, u64>,
    next_number: u64,
    open_log: Option<(u64, Arc<File>)>,
    snapshot_height: u64,
    bytes_since_snapshot: usize,
    /// After a failure, the height below which no snapshot is due.
    snapshot_retry_height: u64,
}

impl Store {
    /// Loads every intact finalized block into `replica`, and returns the candidates above them.
    /// Damaged or unreadable data is skipped, since peers have copies.
    pub fn open(directory: &Path, replica: &Replica) -> io::Result<(Self, Vec<Block>)> {
        fs::create_dir_all(directory)?;
        sync_parent_directory(directory)?;
        let store = Self {
            directory: directory.to_owned(),
            tracker: replica.tracker.clone(),
            written_height: watch::Sender::default(),
            logs: Mutex::default(),
            sync_lock: Mutex::default(),
            has_unreadable_snapshot: AtomicBool::new(false),
            unreadable_paths: watch::Sender::default(),
        };
        let candidates = store.load_files(replica)?;
        Ok((store, candidates))
    }

    pub fn has_unreadable_snapshot(&self) -> bool {
        self.has_unreadable_snapshot.load(Ordering::Relaxed)
    }

    pub fn list_unreadable_files(&self) -> Vec<PathBuf> {
        self.unreadable_paths.borrow().clone()
    }

    /// Counts the unreadable files as lost, so that new blocks may replace them.
    pub fn discard_unreadable_files(&self) {
        self.unreadable_paths.send_replace(Vec::new());
    }

    /// Repeats [`Self::open`] if an unreadable file has become readable or has been removed.
    pub fn retry_unreadable_files(&self, replica: &Replica) -> io::Result<Vec<Block>> {
        match self
            .list_unreadable_files()
            .iter()
            .all(|path| has_read_error(path))
        {
            true => Ok(Vec::new()),
            false => {
                self.tracker.reload_file();
                self.load_files(replica)
            }
        }
    }

    /// Must precede every write.
    fn load_files(&self, replica: &Replica) -> io::Result<Vec<Block>> {
        let (directory, mut unreadable_paths) = (&self.directory, Vec::new());
        let snapshot_path = directory.join(SNAPSHOT_FILE);
        let mut has_io_error = true;
        if let Some(file) = open_stored_file(&snapshot_path)?
            && let Err(error) = file.map_err(Into::into).and_then(|file| {
                let mut reader = ErrorTrackingReader::new(file);
                let result = replica.import_snapshot_from(&mut reader);
                has_io_error = reader.has_failed();
                result
            })
        {
            if let Some(CertificateError::UnsupportedVersion(_)) = error.downcast_ref() {
                return Err(io::Error::other(error));
            }
            tracing::warn!(path = %snapshot_path.display(), "ignoring the snapshot: {error:#}");
            self.has_unreadable_snapshot.store(true, Ordering::Relaxed);
            // The snapshot may be intact, and only the tracker's file unreadable.
            let has_unknown_epoch = matches!(
                error.downcast_ref(),
                Some(CertificateError::UnknownEpoch { .. })
            );
            if has_io_error || has_unknown_epoch {
                unreadable_paths.push(snapshot_path);
            }
        }
        let mut logs = Logs {
            snapshot_height: replica.get_header().height,
            ..Logs::default()
        };
        for number in list_log_numbers(directory)? {
            logs.max_heights.insert(number, 0);
            logs.next_number = number + 1;
        }
        let mut candidates = Vec::new();
        for (number, max_height) in &mut logs.max_heights {
            let (bytes, is_complete) = read_log(directory, *number)?;
            if !is_complete {
                unreadable_paths.push(build_log_path(directory, *number));
            }
            logs.bytes_since_snapshot += bytes.len();
            let mut remaining = bytes.as_slice();
            while let Some(entry) = read_frame(&mut remaining) {
                *max_height = entry.height().max(*max_height);
                match entry {
                    Entry::Candidate(block)
                        if block.header.height > replica.get_header().height =>
                    {
                        candidates.push(block)
                    }
                    Entry::Candidate(_) => {}
                    Entry::Finalized(block, certified) => {
                        replay_block(replica, block, *certified)?;
                        let height = replica.get_header().height;
                        candidates.retain(|block| block.header.height > height);
                    }
                }
            }
        }
        *self.logs.lock() = logs;
        self.unreadable_paths.send_replace(unreadable_paths);
        Ok(candidates)
    }

    /// Returns after `block`, and every finalized block before it, is on stable storage.
    pub fn persist_candidate(&self, block: &Block) -> io::Result<()> {
        let _guard = self.sync_lock.lock();
        let file = self.append_entry(&Entry::Candidate(block.clone()))?;
        // A failed fsync can drop earlier pages, which would hide every later frame of this log.
        file.sync_data()
            .inspect_err(|_| self.logs.lock().open_log = None)
    }

    /// Returns after `block`, every block before it and their epochs are on stable storage.
    pub async fn persist_finalized(self: Arc<Self>, block: Arc<Finalized>) -> io::Result<()> {
        _ = (self.written_height.subscribe())
            .wait_for(|height| *height >= block.height())
            .await;
        run_blocking(move || {
            self.tracker.save_file()?;
            self.persist_candidate(&copy_block(&block))
        })
        .await
    }

    pub fn append_entry(&self, entry: &Entry) -> io::Result<Arc<File>> {
        let payload = codec::encode(entry);
        let length = (payload.len() as u32).to_le_bytes();
        let digest = Digest::hash_bytes(FRAME_NAMESPACE, &payload);
        let mut logs = self.logs.lock();
        let (number, file) = match logs.open_log.take() {
            Some(log) => log,
            None => {
                for number in logs.max_heights.keys() {
                    sync_closed_log(&build_log_path(&self.directory, *number))?;
                }
                let number = logs.next_number;
                logs.next_number += 1;
                let file = File::create_new(build_log_path(&self.directory, number))?;
                File::open(&self.directory)?.sync_all()?;
                (number, Arc::new(file))
            }
        };
        let max_height = logs.max_heights.entry(number).or_default();
        *max_height = entry.height().max(*max_height);
        (&*file).write_all(&[&length[..], &digest.0, &payload].concat())?;
        logs.bytes_since_snapshot += payload.len();
        logs.open_log = Some((number, file.clone()));
        Ok(file)
    }

    /// Replaces the snapshot by one that has been read back, and deletes the logs that it covers.
    pub fn write_snapshot(&self, block: &Finalized) -> io::Result<()> {
        // Without the logs, only that file has the validators that signed the snapshot.
        self.tracker.rewrite_file()?;
        let temporary_path = self.directory.join("snapshot.tmp");
        if let Err(error) = write_verified_snapshot(&self.tracker, block, &temporary_path) {
            // On a full disk, the partial file would take the space that logs and votes need.
            _ = fs::remove_file(&temporary_path);
            return Err(error);
        }
        fs::rename(temporary_path, self.directory.join(SNAPSHOT_FILE))?;
        File::open(&self.directory)?.sync_all()?;
        let mut logs = self.logs.lock();
        logs.open_log = None;
        logs.snapshot_height = block.height();
        logs.bytes_since_snapshot = 0;
        let covered = logs
            .max_heights
            .extract_if(.., |_, height| *height <= block.height());
        let covered = Vec::from_iter(covered);
        drop(logs);
        let mut paths = covered
            .iter()
            .map(|(number, _)| build_log_path(&self.directory, *number));
        paths.try_for_each(fs::remove_file)
    }

    /// Stores `blocks`, which are consecutive. `stored_height` is that of the last stored block.
    pub fn write_blocks(&self, stored_height: u64, blocks: &[Arc<Finalized>]) -> io::Result<()> {
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else {
            return Ok(());
        };
        let logs = self.logs.lock();
        let is_snapshot_due = last.height() >= logs.snapshot_height + SNAPSHOT_INTERVAL_BLOCKS
            || logs.bytes_since_snapshot >= SNAPSHOT_INTERVAL_BYTES;
        let is_snapshot_due = is_snapshot_due && last.height() >= logs.snapshot_retry_height;
        drop(logs);
        if first.height() > stored_height + 1 {
            return self.write_snapshot(last);
        }
        if is_snapshot_due {
            let Err(error) = self.write_snapshot(last) else {
                return Ok(());
            };
            tracing::error!(%error, "cannot replace the snapshot; keeping the logs");
            self.logs.lock().snapshot_retry_height = last.height() + SNAPSHOT_RETRY_BLOCKS;
        }
        blocks.iter().try_for_each(|block| {
            let entry = Entry::Finalized(copy_block(block), Box::new(block.certified.clone()));
            self.append_entry(&entry).map(drop)
        })
    }
}

impl Entry {
    fn height(&self) -> u64 {
        let (Self::Candidate(block) | Self::Finalized(block, _)) = self;
        block.header.height
    }
}

/// Checks, without writing, that the network of `genesis` signed the chain in `directory`. A
/// directory without an intact certificate passes.
pub fn check_stored_network(
    directory: &Path,
    genesis: &Arc<Genesis>,
) -> io::Result<Result<(), CertificateError>> {
    let tracker = MembershipTracker::open(genesis.clone(), directory);
    // Logs come first, because only their checksums distinguish a foreign signature from damage.
    for number in list_log_numbers(directory)? {
        let (bytes, _) = read_log(directory, number)?;
        let mut remaining = bytes.as_slice();
        while let Some(entry) = read_frame(&mut remaining) {
            if let Entry::Finalized(_, certified) = entry {
                return Ok(tracker.verify_header(&certified).map(drop));
            }
        }
    }
    if let Some(Ok(file)) = open_stored_file(&directory.join(SNAPSHOT_FILE))?
        && let Some(certified) = read_snapshot_certificate(file)
    {
        return Ok(tracker.verify_header(&certified).map(drop));
    }
    Ok(Ok(()))
}

/// Loads the chain in `directory` for a tool that runs no node.
fn open_offline(directory: &Path, tracker: MembershipTracker) -> io::Result<(Store, Replica)> {
    struct NullSink;
    impl RecordSink for NullSink {
        fn submit_record(&self, _: Record) -> BoxFuture<'_, Result<(), RpcError>> {
            Box::pin(async { Ok(()) })
        }
    }
    let replica = Replica::new(Arc::new(tracker), Clock::default(), Arc::new(NullSink));
    Ok((Store::open(directory, &replica)?.0, replica))
}

/// Returns the latest intact state in the existing `directory`, without writing.
pub fn read_stored_state(directory: &Path, genesis: Arc<Genesis>) -> io::Result<Arc<State>> {
    let tracker = MembershipTracker::open(genesis, directory).into_read_only();
    Ok(open_offline(directory, tracker)?.1.get_tip())
}

/// Stores `state`, the first of a restored network, in a `directory` without blocks.
pub fn write_restored_chain(directory: &Path, state: State) -> anyhow::Result<()> {
    let genesis = state.genesis().clone();
    let start = (genesis.restored_start()).context("the genesis file restores no checkpoint")?;
    let block = Finalized {
        certified: start.change.boundary.clone(),
        records: Vec::new(),
        state: state.into(),
    };
    let (store, replica) = open_offline(
        directory,
        MembershipTracker::open(genesis.clone(), directory),
    )?;
    (replica.tracker.record_block(&block))
        .context("the genesis file does not have the validators of its checkpoint")?;
    Ok(store.write_snapshot(&block)?)
}

/// Writes each block above `stored_height` as it is finalized. No fsync is needed: a quorum has
/// persisted it as a candidate.
pub(crate) async fn store_blocks(store: Arc<Store>, replica: Arc<Replica>, mut stored_height: u64) {
    _ = store
        .unreadable_paths
        .subscribe()
        .wait_for(Vec::is_empty)
        .await;
    loop {
        store.written_height.send_replace(stored_height);
        let chain = replica
            .wait_until(|header| header.height > stored_height)
            .await;
        let blocks = chain.list_after(stored_height);
        let height = blocks.last().map_or(stored_height, |block| block.height());
        let store = store.clone();
        match run_blocking(move || store.write_blocks(stored_height, &blocks)).await {
            Ok(()) => stored_height = height,
            Err(error) => {
                tracing::error!(%error, height, "cannot store finalized blocks");
                tokio::time::sleep(WRITE_RETRY_DELAY).await;
            }
        }
    }
}

/// The certificate was verified before it was written, and the frame's digest matches.
fn replay_block(replica: &Replica, block: Block, certified: CertifiedHeader) -> io::Result<()> {
    let (tip, height) = (replica.get_tip(), block.header.height);
    if height != tip.header().height + 1 {
        return Ok(());
    }
    match tip.apply_block(&block) {
        Ok(state) => replica.publish_block(Finalized {
            certified,
            records: block.records,
            state: Arc::new(state),
        }),
        // The state root of format 1 covers the texts of rejections. No upgraded peer can help.
        Err(_) if !LedgerRules::new(block.header.version).has_unsigned_rejection_texts => {
            return Err(io::Error::other(format!(
                "the format 1 block at height {height} executes differently in this release; run \
                 release 0.1.0 for 10 more minutes without statements or loads, and upgrade again"
            )));
        }
        Err(error) => tracing::warn!(height, "ignoring a stored block: {error}"),
    }
    Ok(())
}

fn write_verified_snapshot(
    tracker: &MembershipTracker,
    block: &Finalized,
    path: &Path,
) -> io::Result<()> {
    let file = File::create(path)?;
    write_snapshot_to(block, &file)?;
    load_snapshot(tracker, &block.state, File::open(path)?).map_err(|error| {
        io::Error::other(format!("{} does not load: {error:#}", path.display()))
    })?;
    file.sync_all()
}

/// Returns `None` if `path` does not exist. The outer error is a lack of memory, descriptors or permission,
/// which says nothing about the file. The inner error makes the file count as damaged.
fn open_stored_file(path: &Path) -> io::Result<Option<io::Result<File>>> {
    match File::open(path) {
        Ok(file) => Ok(Some(Ok(file))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => check_resource_error(path, &error).map(|()| Some(Err(error))),
    }
}

/// Fails if `error`, from reading `path`, is a lack of memory, descriptors or permission.
pub(crate) fn check_resource_error(path: &Path, error: &io::Error) -> io::Result<()> {
    let is_resource_error = matches!(
        error.kind(),
        io::ErrorKind::OutOfMemory | io::ErrorKind::PermissionDenied
    ) || matches!(
        Errno::from_io_error(error),
        Some(Errno::MFILE | Errno::NFILE)
    );
    match is_resource_error {
        true => Err(io::Error::new(
            error.kind(),
            format!("cannot read {}: {error}", path.display()),
        )),
        false => Ok(()),
    }
}

/// Returns the bytes of a log up to its first unreadable one, and whether those are all.
fn read_log(directory: &Path, number: u64) -> io::Result<(Vec<u8>, bool)> {
    let (path, mut bytes) = (build_log_path(directory, number), Vec::new());
    if let Some(file) = open_stored_file(&path)?
        && let Err(error) = file.and_then(|mut file| file.read_to_end(&mut bytes))
    {
        check_resource_error(&path, &error)?;
        tracing::warn!(path = %path.display(), offset = bytes.len(), %error, "ignoring the rest of a log");
        return Ok((bytes, false));
    }
    Ok((bytes, true))
}

/// A new log's blocks replay only after those of the earlier logs, whose ends may be unsynced.
/// A log with an I/O error counts as damaged, and must not prevent later writes.
fn sync_closed_log(path: &Path) -> io::Result<()> {
    if let Some(file) = open_stored_file(path)?
        && let Err(error) = file.and_then(|file| file.sync_data())
    {
        tracing::warn!(path = %path.display(), %error, "cannot sync an earlier log");
    }
    Ok(())
}

/// Returns whether `path` exists, and cannot be read to its end.
pub(crate) fn has_read_error(path: &Path) -> bool {
    let result = File::open(path).and_then(|mut file| io::copy(&mut file, &mut io::sink()));
    result.is_err_and(|error| error.kind() != io::ErrorKind::NotFound)
}

fn build_log_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:010}.{LOG_EXTENSION}"))
}

fn list_log_numbers(directory: &Path) -> io::Result<BTreeSet<u64>> {
    let numbers = fs::read_dir(directory)?.map(|file| Ok(parse_log_number(&file?.path())));
    numbers.filter_map(Result::transpose).collect()
}

fn parse_log_number(path: &Path) -> Option<u64> {
    let number: u32 = path.file_stem()?.to_str()?.parse().ok()?;
    (path.extension()? == LOG_EXTENSION).then_some(number.into())
}

fn read_frame(remaining: &mut &[u8]) -> Option<Entry> {
    let (length, rest) = remaining.split_first_chunk()?;
    let (digest, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *remaining = rest;
    let is_intact = Digest::hash_bytes(FRAME_NAMESPACE, payload) == Digest(*digest);
    is_intact.then(|| codec::decode(payload).ok())?
}
