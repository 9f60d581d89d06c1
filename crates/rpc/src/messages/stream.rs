//! The calls by which a client receives the pieces of an answer while its
//! [`AnswerQuery`](super::query::AnswerQuery) is pending. A stream ends with that call.
//!
//! If any piece was streamed, the answer refers to them as known pieces that follow those of the
//! request, in the order of their digests. It is then [compressed](compress_answer).

use std::io::{self, Read, Write};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::query::MAX_REPLY_BYTES;
use crate::Rpc;

/// A frame takes no further piece once it has this size.
pub const MIN_FULL_FRAME_BYTES: usize = 64 << 10;
/// The [`FetchFrame`] calls that a client keeps pending. Their frames cover the bandwidth-delay product
/// of 100 Mbit/s at a round trip of 50 ms, which is also about the rate of verification.
pub const FRAME_WINDOW: usize = 10;
/// Further pieces are sent with the answer.
pub const MAX_STREAMED_PIECES: usize = 4_096;

const COMPRESSION_LEVEL: i32 = 3;
/// 16 MiB, the commitments of 30,000 units.
const COMPRESSION_WINDOW_BITS: u32 = 24;

/// A random name that only the client and the coordinator know.
pub type StreamId = [u8; 16];

/// Returns `true` once the coordinator offers the stream, and `false` if it ends without an offer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AwaitStream(pub StreamId);

impl Rpc for AwaitStream {
    const METHOD: &'static str = "/tallyhouse.v1.Query/AwaitStream";
    const MAX_CONCURRENT_REQUESTS: usize = 2_048;
    type Response = bool;
}

/// Waits for pieces that no other call has returned. An empty frame ends the stream. Under a price,
/// the first frame takes a slot of the credit window.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchFrame {
    pub stream: StreamId,
    /// They add 12 bytes to each point, and spare its square root.
    pub includes_root_hints: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct EncodedPiece {
    /// The verifier's `PieceInputs`.
    pub inputs: Bytes,
    /// The verifier's `Piece`.
    pub piece: Bytes,
    /// A list of the verifier's `RootHint`.
    pub root_hints: Bytes,
}

impl EncodedPiece {
    pub fn count_bytes(&self) -> usize {
        self.inputs.len() + self.piece.len() + self.root_hints.len()
    }
}

impl Rpc for FetchFrame {
    const METHOD: &'static str = "/tallyhouse.v1.Query/FetchFrame";
    const MAX_RESPONSE_BYTES: usize = MAX_REPLY_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = FRAME_WINDOW * AwaitStream::MAX_CONCURRENT_REQUESTS;
    type Response = Vec<EncodedPiece>;
}

/// Replaces the commitments that the manifest of `answer` shares with `inputs` by references. `inputs`
/// has those of all streamed pieces, in the order of their digests.
pub fn compress_answer(answer: &[u8], inputs: &[u8]) -> io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), COMPRESSION_LEVEL, inputs)?;
    encoder.set_pledged_src_size(Some(answer.len() as u64))?;
    encoder.window_log(COMPRESSION_WINDOW_BITS)?;
    encoder.set_parameter(zstd::zstd_safe::CParameter::HashLog(
        COMPRESSION_WINDOW_BITS - 3,
    ))?;
    encoder.write_all(answer)?;
    encoder.finish()
}

/// Reverses [`compress_answer`]. It truncates an answer above [`MAX_REPLY_BYTES`], which then is invalid.
pub fn decompress_answer(compressed: &[u8], inputs: &[u8]) -> io::Result<Vec<u8>> {
    let (mut decoder, mut answer) = (
        zstd::Decoder::with_ref_prefix(compressed, inputs)?,
        Vec::new(),
    );
    decoder.window_log_max(COMPRESSION_WINDOW_BITS)?;
    decoder
        .take(MAX_REPLY_BYTES as u64)
        .read_to_end(&mut answer)?;
    Ok(answer)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;

    #[test]
    fn streamed_commitments_are_not_sent_again() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut commitments = Vec::from_iter((0..20_000).map(|_| rng.random::<[u8; 48]>()));
        let inputs = commitments.concat();
        commitments.shuffle(&mut rng);
        let answer = commitments.concat();
        let compressed = compress_answer(&answer, &inputs).unwrap();
        assert!(compressed.len() < answer.len() / 8, "{}", compressed.len());
        assert_eq!(decompress_answer(&compressed, &inputs).unwrap(), answer);
    }

    #[test]
    fn decompression_is_bounded() {
        let compressed = compress_answer(&vec![0; MAX_REPLY_BYTES + 1], &[]).unwrap();
        assert_eq!(
            decompress_answer(&compressed, &[]).unwrap().len(),
            MAX_REPLY_BYTES
        );
    }
}
