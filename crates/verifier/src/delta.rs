//! The transfer of an answer without the pieces that the client has from an earlier one.
//!
//! This is compression only: the client restores the whole answer, and verifies that.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, codec};

use crate::{Answer, AnswerError, Piece};

/// Pieces beyond this number are always sent.
const MAX_KNOWN_PIECES: usize = 1_024;

/// The pieces of an earlier answer. The default has none.
#[derive(Debug, Default)]
pub struct KnownPieces {
    pieces: Vec<Piece>,
    digests: Vec<Digest>,
}

#[derive(Serialize, Deserialize)]
struct AnswerDelta {
    /// With the pieces that are sent.
    answer: Answer,
    /// One for each piece of the whole answer.
    origins: Vec<Origin>,
}

#[derive(Serialize, Deserialize)]
enum Origin {
    Sent,
    Known {
        /// An index into the request's digests.
        index: u32,
        /// They shift when units are added to the manifest.
        unit_indexes: Vec<u32>,
    },
}

fn hash_piece(piece: &Piece) -> Digest {
    Digest::hash_value("tallyhouse/known-piece/v1", &(&piece.covers, &piece.proof))
}

/// Encodes `answer` for a client that sent [`KnownPieces::digests`]. Without any, the result is the
/// encoding of `answer`.
pub fn encode_answer(mut answer: Answer, known_digests: &[Digest]) -> Vec<u8> {
    if known_digests.is_empty() {
        return codec::encode(&answer);
    }
    let mut unused = Vec::from_iter(known_digests.iter().take(MAX_KNOWN_PIECES).map(Some));
    let mut origins = Vec::new();
    for piece in std::mem::take(&mut answer.pieces) {
        let digest = hash_piece(&piece);
        let mut entries = (0..).zip(&mut unused);
        origins.push(match entries.find(|(_, known)| **known == Some(&digest)) {
            Some((index, known)) => {
                *known = None;
                let unit_indexes = piece.unit_indexes;
                Origin::Known {
                    index,
                    unit_indexes,
                }
            }
            None => {
                answer.pieces.push(piece);
                Origin::Sent
            }
        });
    }
    codec::encode(&AnswerDelta { answer, origins })
}

impl KnownPieces {
    pub fn new(mut pieces: Vec<Piece>) -> Self {
        pieces.truncate(MAX_KNOWN_PIECES);
        Self {
            digests: pieces.iter().map(hash_piece).collect(),
            pieces,
        }
    }

    /// Names the pieces to a coordinator.
    pub fn digests(&self) -> &[Digest] {
        &self.digests
    }

    /// Reverses [`encode_answer`] for [`Self::digests`], and verifies nothing. Each known piece is
    /// restored at most once, which bounds the size of the result.
    pub fn restore_answer(&self, encoded: &[u8]) -> Result<Answer, AnswerError> {
        Answer::check_version(encoded)?;
        if self.pieces.is_empty() {
            return Ok(codec::decode(encoded)?);
        }
        let AnswerDelta {
            mut answer,
            origins,
        } = codec::decode(encoded)?;
        let mut sent = std::mem::take(&mut answer.pieces).into_iter();
        let mut unused = Vec::from_iter(self.pieces.iter().map(Some));
        let restore_piece = |origin| match origin {
            Origin::Sent => sent.next(),
            Origin::Known {
                index,
                unit_indexes,
            } => Some(Piece {
                unit_indexes,
                ..unused.get_mut(index as usize)?.take()?.clone()
            }),
        };
        let pieces: Option<_> = origins.into_iter().map(restore_piece).collect();
        answer.pieces = (pieces.filter(|_| sent.len() == 0)).ok_or(AnswerError::WrongDelta)?;
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn malformed_delta_is_decoded_in_bounded_memory() {
        tallyhouse_fuzz::fuzz_type::<super::AnswerDelta>(&[]);
    }
}
