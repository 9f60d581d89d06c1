//! Retrieval of the long strings whose digests are group keys of a result.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::{I256, NodeId};
use tallyhouse_rpc::RpcError;
use tallyhouse_schema::encode_text;
use tallyhouse_storage::StorageError;

use crate::{
    admission::AdmittedQuery, messages::ReadTexts, partition::find_piece, scheduler::JobCost,
    service::QueryService, worker::PieceTask,
};

const READ_TIMEOUT: Duration = Duration::from_secs(5);
const READ_TIME_PER_ROW: Duration = Duration::from_nanos(200);

impl QueryService {
    /// Asks each piece's workers in turn, until every digest in `result` has its string.
    pub(crate) async fn collect_texts(
        &self,
        query: &AdmittedQuery,
        tasks: &[&PieceTask],
        result: &QueryResult,
    ) -> Result<Vec<String>, RpcError> {
        let mut missing = query.compiled.list_text_digests(result);
        let mut texts = Vec::new();
        let mut round = 0;
        while !missing.is_empty() {
            let digests: Arc<[_]> = missing.iter().map(|digest| digest.to_le_bytes()).collect();
            let calls = Vec::from_iter(tasks.iter().filter_map(|task| {
                let worker = *task
                    .piece
                    .rank_workers(query, task.statement.digest())
                    .0
                    .get(round)?;
                Some((
                    worker,
                    ReadTexts {
                        request: query.request.clone(),
                        piece: task.piece.id,
                        digests: digests.clone(),
                    },
                ))
            }));
            if calls.is_empty() {
                return Err(RpcError::unavailable(format!(
                    "no node returned {} long texts of the result",
                    missing.len()
                )));
            }
            let responses = join_all(
                calls
                    .iter()
                    .map(|(worker, call)| self.pool.call(*worker, call, READ_TIMEOUT)),
            )
            .await;
            texts.extend(
                responses
                    .into_iter()
                    .flatten()
                    .flatten()
                    .filter(|text| missing.remove(&encode_text(text))),
            );
            round += 1;
        }
        Ok(texts)
    }

    pub(crate) async fn serve_texts(
        self: Arc<Self>,
        peer: Option<NodeId>,
        call: ReadTexts,
    ) -> Result<Vec<String>, RpcError> {
        let query = self.admit_forwarded_query(peer, call.request).await?;
        if query.terms.is_some() {
            return Err(RpcError::denied("reading strings needs a SELECT grant"));
        }
        let (piece, store) = (find_piece(&query, call.piece)?, self.store.clone());
        let cost = JobCost {
            cpu_time: READ_TIME_PER_ROW.mul_f64(piece.count_rows() as f64),
            ..JobCost::default()
        };
        let read_texts = move || {
            let mut missing =
                BTreeSet::from_iter(call.digests.iter().copied().map(I256::from_le_bytes));
            let mut texts = Vec::new();
            for unit in &piece.units {
                store
                    .open_unit(unit.unit.content)?
                    .visit_long_texts(|text| {
                        if missing.remove(&encode_text(&text)) {
                            texts.push(text);
                        }
                    })?;
            }
            Ok::<_, StorageError>(texts)
        };
        self.scheduler
            .run_job(query.request.signer, cost, read_texts)
            .await?
            .map_err(RpcError::unavailable)
    }
}
