//! Follows one node of a running network, and prints the longest gaps between its signed headers.
//!
//! Usage: follow_headers GENESIS_FILE CLUSTER SECONDS

use std::{env, path::Path, sync::Arc, time::Duration};

use anyhow::bail;
use tallyhouse_primitives::{ClusterId, NodeId};
use tallyhouse_rpc::{Pool, credentials::read_genesis_file, messages::chain::GetHeader};
use tokio::time::Instant;

const CALL_TIMEOUT: Duration = Duration::from_secs(15);

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let [_, path, cluster, seconds] = &Vec::from_iter(env::args())[..] else {
        bail!("usage: follow_headers GENESIS_FILE CLUSTER SECONDS");
    };
    let pool = Pool::new(Arc::from(read_genesis_file(Path::new(path))?), None);
    let node = NodeId {
        cluster: ClusterId(cluster.parse()?),
        index: 0,
    };
    let wait_for_header = async |min_height| {
        let request = GetHeader {
            min_height,
            wait_ms: 10_000,
            is_release_point: false,
        };
        anyhow::Ok(pool.call(node, &request, CALL_TIMEOUT).await?.header)
    };
    let end = Instant::now() + Duration::from_secs(seconds.parse()?);
    let (mut header, mut gaps) = (wait_for_header(0).await?, Vec::new());
    println!("first view {}, at {} ms", header.view, header.timestamp_ms);
    while Instant::now() < end {
        let (start, previous) = (Instant::now(), header);
        while header.height == previous.height {
            header = wait_for_header(previous.height + 1).await?;
        }
        gaps.push((start.elapsed(), previous.view, header.view));
    }
    println!("last view {}, at {} ms", header.view, header.timestamp_ms);
    gaps.sort_unstable();
    for (gap, first_view, last_view) in gaps.iter().rev().take(5) {
        println!("{gap:.2?} between views {first_view} and {last_view}");
    }
    Ok(())
}
