//! Receives and verifies the pieces of an answer while its coordinator proves the rest. See
//! `journal/streamed-answers.md`.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    channel::mpsc,
    future::{RemoteHandle, Shared, pending, try_join, try_join_all},
};
use parking_lot::Mutex;
use tallyhouse_field::Backend;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{
    ErrorKind as RpcErrorKind, Pool,
    messages::{
        query::{AnswerQuery, MAX_REPLY_BYTES, QueryReply},
        stream::{
            AwaitStream, EncodedPiece, FRAME_WINDOW, FetchFrame, MAX_STREAMED_PIECES, StreamId,
            decompress_answer,
        },
    },
};
use tallyhouse_verifier::{
    Answer, AnswerError, EarlyVerdicts, KnownPieces, Piece, PieceDecoder, StreamedPiece,
};
use tokio::time::sleep;

use super::RemoteSource;
use crate::{
    ClientError,
    caches::{PlanRequest, QueryCaches},
    verification::{estimate_verify_time, report_panic},
    work_queue::WorkQueue,
};

/// The first wait for the request to reach its coordinator.
const FIRST_AWAIT_DELAY: Duration = Duration::from_millis(2);
/// Pieces that arrive together are spread over the threads.
const MAX_BATCH_PIECES: usize = 16;
/// The work queue gives them threads of their own only if they are long.
const MAX_CONCURRENT_BATCHES: usize = 3;

/// The pieces of a stream, once it has ended. Their verification stops when its last clone is dropped.
pub(crate) type PendingStream = Shared<RemoteHandle<Result<Arc<ReceivedPieces>, ClientError>>>;

/// One statement's streams, by the id of their plan. Each plan has one at most, whose pieces its later
/// requests name as known.
pub(crate) type StatementStreams = Mutex<HashMap<Digest, PendingStream>>;

#[derive(Default)]
pub(crate) struct ReceivedPieces {
    /// Each with its encoded inputs, by digest.
    pieces: BTreeMap<Digest, (Arc<Piece>, Bytes)>,
    decoder: PieceDecoder,
    pub verdicts: EarlyVerdicts,
    pub byte_count: usize,
    pub verify_time: Duration,
}

impl ReceivedPieces {
    fn add_piece(&mut self, encoded: EncodedPiece) -> Result<StreamedPiece, ClientError> {
        self.byte_count += encoded.count_bytes();
        let decoded =
            (self.decoder).decode_piece(&encoded.inputs, &encoded.piece, &encoded.root_hints);
        let decoded = decoded.map_err(ClientError::verification)?;
        let previous =
            (self.pieces).insert(decoded.digest, (decoded.piece.clone(), encoded.inputs));
        if previous.is_some() || self.pieces.len() > MAX_STREAMED_PIECES {
            return Err(ClientError::verification(format!(
                "the stream repeats a piece, or has more than {MAX_STREAMED_PIECES}"
            )));
        }
        Ok(decoded)
    }

    /// Returns `known` and these pieces, for a later request.
    pub fn extend_known_pieces(&self, known: &KnownPieces) -> KnownPieces {
        let (digests, mut extended) = (HashSet::<_>::from_iter(known.digests()), known.clone());
        for (digest, (piece, _)) in self.pieces.iter().filter(|x| !digests.contains(x.0)) {
            extended.add_piece(*digest, piece.clone());
        }
        extended.truncate_steps();
        extended
    }

    /// Restores the whole answer from the `reply` that followed these pieces, and verifies nothing.
    pub fn restore_answer(
        &self,
        request: &PlanRequest,
        reply: &[u8],
    ) -> Result<Answer, ClientError> {
        let (mut known, mut inputs) = (KnownPieces::clone(&request.known_pieces), Vec::new());
        for (digest, (piece, encoded_inputs)) in &self.pieces {
            known.add_piece(*digest, piece.clone());
            inputs.extend_from_slice(encoded_inputs);
        }
        let reply = match self.pieces.is_empty() {
            true => reply,
            false => &decompress_answer(reply, &inputs).map_err(ClientError::verification)?,
        };
        (known.restore_answer(&request.query, reply)).map_err(ClientError::verification)
    }
}

fn verify_batch(
    received: &Mutex<ReceivedPieces>,
    caches: &QueryCaches,
    request: &PlanRequest,
    batch: Vec<EncodedPiece>,
) -> Result<(), ClientError> {
    let start = Instant::now();
    let pieces = batch.into_iter().map(|x| received.lock().add_piece(x));
    let pieces = pieces.collect::<Result<_, _>>()?;
    let key = &caches.verifier_key;
    let reduced = EarlyVerdicts::reduce_pieces(key, &request.query, pieces, caches);
    (received.lock().verdicts).add_verdicts(reduced.map_err(ClientError::verification)?);
    let full_batch = received.lock().verdicts.take_full_batch();
    match full_batch.verify_equations(key) {
        Ok(verdicts) => received.lock().verdicts.add_verdicts(verdicts),
        // An honest coordinator forwards a piece before it checks the curve equations, and replaces it
        // later. The other pieces of this batch are verified with the answer.
        Err(AnswerError::Opening(_)) => {}
        Err(error) => return Err(ClientError::verification(error)),
    }
    received.lock().verify_time += start.elapsed();
    Ok(())
}

/// Each batch has the pieces that arrived during the previous ones.
async fn verify_arrivals(
    caches: Arc<QueryCaches>,
    work_queue: WorkQueue,
    request: Arc<PlanRequest>,
    arrivals: mpsc::UnboundedReceiver<EncodedPiece>,
) -> Result<Arc<ReceivedPieces>, ClientError> {
    let received = Arc::new(Mutex::new(ReceivedPieces::default()));
    let run_batch = |batch: Vec<EncodedPiece>| {
        let estimate = estimate_verify_time(batch.iter().map(EncodedPiece::count_bytes).sum());
        let (received, caches, request) = (received.clone(), caches.clone(), request.clone());
        let job = work_queue.run_job(estimate, move || {
            verify_batch(&received, &caches, &request, batch)
        });
        job.map(|outcome| outcome.map_err(report_panic)?)
    };
    let batches = arrivals.ready_chunks(MAX_BATCH_PIECES).map(Ok);
    (batches.try_for_each_concurrent(MAX_CONCURRENT_BATCHES, run_batch)).await?;
    Ok(std::mem::take(&mut *received.lock()).into())
}

/// Returns only if `coordinator` offers the stream.
async fn wait_for_offer(pool: &Pool, coordinator: NodeId, id: StreamId, timeout: Duration) {
    let mut delay = FIRST_AWAIT_DELAY;
    loop {
        sleep(delay).await;
        match pool.call(coordinator, &AwaitStream(id), timeout).await {
            Ok(true) => return,
            Err(error) if error.kind == RpcErrorKind::NotFound => delay *= 4,
            Ok(false) | Err(_) => pending().await,
        }
    }
}

/// With IFMA, a square root takes little longer than a hint's transfer and use.
fn needs_root_hints() -> bool {
    Backend::get_selected().is_ok_and(|backend| match backend {
        Backend::Portable => true,
        #[cfg(target_arch = "x86_64")]
        Backend::Avx2(_) => true,
        #[cfg(target_arch = "x86_64")]
        Backend::Ifma(_) => false,
    })
}

/// Sends the pieces of a stream to `arrivals` until it ends. A lost frame makes the reply useless.
async fn fetch_frames(
    pool: &Pool,
    coordinator: NodeId,
    id: StreamId,
    timeout: Duration,
    arrivals: mpsc::UnboundedSender<EncodedPiece>,
) -> Result<(), ClientError> {
    let total_bytes = AtomicUsize::new(0);
    let call = FetchFrame {
        stream: id,
        includes_root_hints: needs_root_hints(),
    };
    let fetch_until_end = async |_| {
        loop {
            let frame = pool.call(coordinator, &call, timeout).await?;
            if frame.is_empty() {
                return Ok(());
            }
            for piece in frame {
                let byte_count = piece.count_bytes().max(size_of::<EncodedPiece>());
                if total_bytes.fetch_add(byte_count, Ordering::Relaxed) > MAX_REPLY_BYTES
                    || arrivals.unbounded_send(piece).is_err()
                {
                    return Err(ClientError::verification(format!(
                        "the stream of node {coordinator} has an invalid piece, or over {MAX_REPLY_BYTES} bytes"
                    )));
                }
            }
        }
    };
    try_join_all((0..FRAME_WINDOW).map(fetch_until_end))
        .await
        .map(drop)
}

impl RemoteSource<'_> {
    /// Returns the pieces that an earlier attempt of the statement has received for a plan.
    pub(super) async fn find_received_pieces(&self, plan_id: Digest) -> Arc<ReceivedPieces> {
        let Some(stream) = self.streams.lock().get(&plan_id).cloned() else {
            return Arc::default();
        };
        stream.await.unwrap_or_default()
    }

    /// Sends `call`, and receives its stream if the coordinator offers one.
    pub(super) async fn call_coordinator(
        &self,
        call: &AnswerQuery,
        request: &Arc<PlanRequest>,
    ) -> Result<(QueryReply, Option<PendingStream>), ClientError> {
        let (pool, coordinator) = (self.session.pool(), call.request.message.coordinator);
        let timeout = self
            .deadline
            .saturating_duration_since(tokio::time::Instant::now());
        let mut reply =
            pin!(async { Ok::<_, ClientError>(pool.call(coordinator, call, timeout).await?) });
        let Some(id) = call.stream else {
            return Ok((reply.await?, None));
        };
        tokio::select! {
            biased;
            reply = &mut reply => return Ok((reply?, None)),
            () = wait_for_offer(pool, coordinator, id, timeout) => {}
        }
        let ((sender, arrivals), queue) = (mpsc::unbounded(), self.session.work_queue.clone());
        let verification = verify_arrivals(self.caches.clone(), queue, request.clone(), arrivals);
        let (task, stream) = verification.remote_handle();
        tokio::spawn(task);
        let stream = stream.shared();
        self.streams.lock().insert(request.plan_id, stream.clone());
        let frames = fetch_frames(pool, coordinator, id, timeout, sender);
        Ok((try_join(reply, frames).await?.0, Some(stream)))
    }
}
