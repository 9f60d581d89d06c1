//! Downloads a peer's snapshot in chunks, for as long as the transfer makes progress.

use std::{convert::Infallible, fs::File, path::Path, time::Duration};

use anyhow::{Context, ensure};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    ErrorKind, Pool,
    messages::sync::{MAX_SNAPSHOT_CHUNK_BYTES, OpenSnapshot, ReadSnapshotChunk, SnapshotInfo},
};
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, sleep},
};

use crate::snapshot_export::LEASE_TIMEOUT;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MIN_CHUNK_BYTES: u32 = 16 << 10;
/// The chunk size doubles after a faster request.
const TARGET_CHUNK_DURATION: Duration = Duration::from_secs(1);

/// An unverified snapshot in an unnamed file.
pub(crate) struct Download {
    pub source: NodeId,
    /// The height that `source` claims.
    pub height: u64,
    pub file: File,
}

pub(crate) async fn download_snapshot(
    pool: &Pool,
    source: NodeId,
    after_height: u64,
    directory: &Path,
) -> anyhow::Result<Download> {
    let SnapshotInfo { height, byte_count } = loop {
        match pool
            .call(source, &OpenSnapshot { after_height }, REQUEST_TIMEOUT)
            .await?
        {
            Some(info) => break info,
            None => sleep(RETRY_DELAY).await,
        }
    };
    ensure!(
        height > after_height,
        "the snapshot has height {height}, expected more than {after_height}"
    );
    let describe_failure = || {
        format!(
            "cannot store a snapshot of {byte_count} bytes in {}",
            directory.display()
        )
    };
    let mut file =
        tokio::fs::File::from(create_file(directory, byte_count).with_context(describe_failure)?);
    let mut request = ReadSnapshotChunk {
        height,
        offset: 0,
        max_bytes: MIN_CHUNK_BYTES,
    };
    let (start_time, mut progress_time) = (Instant::now(), Instant::now());
    while request.offset < byte_count {
        match pool.call(source, &request, REQUEST_TIMEOUT).await {
            Ok(chunk) => {
                ensure!(
                    !chunk.is_empty(),
                    "the snapshot ends at byte {}, expected {byte_count}",
                    request.offset
                );
                if progress_time.elapsed() < TARGET_CHUNK_DURATION {
                    request.max_bytes = MAX_SNAPSHOT_CHUNK_BYTES.min(request.max_bytes * 2);
                }
                file.write_all(&chunk)
                    .await
                    .with_context(describe_failure)?;
                request.offset += chunk.len() as u64;
                progress_time = Instant::now();
            }
            Err(error) => {
                // The longer a transfer has run, the longer an outage of its source is tolerated.
                let stall_timeout =
                    (progress_time - start_time).clamp(REQUEST_TIMEOUT, LEASE_TIMEOUT);
                let is_transient =
                    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded);
                ensure!(
                    is_transient && progress_time.elapsed() < stall_timeout,
                    error
                );
                request.max_bytes = MIN_CHUNK_BYTES;
                sleep(RETRY_DELAY).await;
            }
        }
    }
    file.flush().await.with_context(describe_failure)?;
    tracing::info!(%source, byte_count, "importing a snapshot");
    Ok(Download {
        source,
        height,
        file: file.into_std().await,
    })
}

/// Makes `source` keep the blocks after its snapshot of `height`, until the future is dropped.
pub(crate) async fn keep_lease_alive(pool: &Pool, source: NodeId, height: u64) -> Infallible {
    let request = ReadSnapshotChunk {
        height,
        offset: 0,
        max_bytes: 0,
    };
    loop {
        sleep(LEASE_TIMEOUT / 6).await;
        _ = pool.call(source, &request, REQUEST_TIMEOUT).await;
    }
}

/// Fails unless the disk has room for the download and for the node's own copy, so that a false
/// `byte_count` cannot fill it.
fn create_file(directory: &Path, byte_count: u64) -> anyhow::Result<File> {
    let usage = rustix::fs::statvfs(directory)?;
    let free_bytes = usage.f_bavail.saturating_mul(usage.f_frsize);
    ensure!(
        byte_count <= free_bytes / 2,
        "{free_bytes} bytes are free, expected twice its size"
    );
    Ok(tempfile::tempfile_in(directory)?)
}
