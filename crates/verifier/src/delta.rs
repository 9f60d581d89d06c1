//! The transfer of an answer without the pieces and merges that the client has from an earlier one.
//!
//! This is compression only: the client restores the whole answer, and verifies that.

use serde::{Deserialize, Serialize};
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::{Digest, codec};

use crate::{Answer, AnswerError, CompiledQuery, Merge, Piece};

/// Pieces beyond this number are always sent, as are merges.
const MAX_KNOWN_PIECES: usize = 1_024;

/// The pieces and merges of an earlier answer. The default has none.
#[derive(Debug, Default)]
pub struct KnownPieces {
    pieces: Vec<Piece>,
    merges: Vec<Merge>,
    /// Those of the pieces, then those of the merges.
    digests: Vec<Digest>,
}

#[derive(Serialize, Deserialize)]
struct AnswerDelta<R = QueryResult> {
    /// With the pieces and merges that are sent.
    answer: Answer<R>,
    /// One for each merge of the whole answer.
    merge_origins: Vec<Origin>,
    piece_origins: Vec<Origin>,
}

#[derive(Serialize, Deserialize)]
enum Origin {
    Sent,
    Known {
        /// An index into the request's digests.
        index: u32,
        /// They shift when units or pieces are added.
        input_indexes: Vec<u32>,
    },
}

/// A piece or a merge.
trait Step: Clone {
    /// Covers everything but the indexes of the inputs.
    fn compute_digest(&self) -> Digest;
    fn get_input_indexes(&mut self) -> &mut Vec<u32>;
}

impl Step for Piece {
    fn compute_digest(&self) -> Digest {
        let digest = Digest::hash_value("tallyhouse/known-piece/v1", &(&self.covers, &self.proof));
        match self.code_limits.is_empty() {
            true => digest,
            false => Digest::hash_value("tallyhouse/known-piece/v3", &(digest, &self.code_limits)),
        }
    }

    fn get_input_indexes(&mut self) -> &mut Vec<u32> {
        &mut self.unit_indexes
    }
}

impl Step for Merge {
    fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/known-merge/v2", &self.proof)
    }

    fn get_input_indexes(&mut self) -> &mut Vec<u32> {
        &mut self.children
    }
}

/// Encodes `answer` for a client that sent [`KnownPieces::digests`]. Without any, the result is the
/// encoding of `answer`.
pub fn encode_answer(mut answer: Answer<impl Serialize>, known_digests: &[Digest]) -> Vec<u8> {
    if known_digests.is_empty() {
        return codec::encode(&answer);
    }
    let mut unused = Vec::from_iter(known_digests.iter().take(2 * MAX_KNOWN_PIECES).map(Some));
    codec::encode(&AnswerDelta {
        merge_origins: remove_known_steps(&mut answer.merges, &mut unused),
        piece_origins: remove_known_steps(&mut answer.pieces, &mut unused),
        answer,
    })
}

/// Returns the origin of each of `steps`, and keeps those that are sent.
fn remove_known_steps<S: Step>(steps: &mut Vec<S>, unused: &mut [Option<&Digest>]) -> Vec<Origin> {
    let mut origins = Vec::new();
    for mut step in std::mem::take(steps) {
        let digest = step.compute_digest();
        let mut entries = (0..).zip(unused.iter_mut());
        origins.push(match entries.find(|(_, known)| **known == Some(&digest)) {
            Some((index, known)) => {
                *known = None;
                let input_indexes = std::mem::take(step.get_input_indexes());
                Origin::Known {
                    index,
                    input_indexes,
                }
            }
            None => {
                steps.push(step);
                Origin::Sent
            }
        });
    }
    origins
}

/// Reverses [`remove_known_steps`]. The digests of `known` start at `first_index`. Each is restored
/// at most once, which bounds the size of the result.
fn restore_steps<S: Step>(
    steps: &mut Vec<S>,
    origins: Vec<Origin>,
    known: &[S],
    first_index: usize,
) -> Result<(), AnswerError> {
    let mut sent = std::mem::take(steps).into_iter();
    let mut unused = Vec::from_iter(known.iter().map(Some));
    let restore_step = |origin| match origin {
        Origin::Sent => sent.next(),
        Origin::Known {
            index,
            input_indexes,
        } => {
            let index = (index as usize).checked_sub(first_index)?;
            let mut step = unused.get_mut(index)?.take()?.clone();
            *step.get_input_indexes() = input_indexes;
            Some(step)
        }
    };
    let restored: Option<_> = origins.into_iter().map(restore_step).collect();
    *steps = (restored.filter(|_| sent.len() == 0)).ok_or(AnswerError::WrongDelta)?;
    Ok(())
}

impl KnownPieces {
    pub fn new(mut pieces: Vec<Piece>, mut merges: Vec<Merge>) -> Self {
        pieces.truncate(MAX_KNOWN_PIECES);
        merges.truncate(MAX_KNOWN_PIECES);
        let digests = pieces.iter().map(Step::compute_digest);
        Self {
            digests: (digests.chain(merges.iter().map(Step::compute_digest))).collect(),
            pieces,
            merges,
        }
    }

    /// Names the pieces and merges to a coordinator.
    pub fn digests(&self) -> &[Digest] {
        &self.digests
    }

    /// Reverses [`encode_answer`] for [`Self::digests`], and verifies nothing.
    pub fn restore_answer(
        &self,
        query: &CompiledQuery,
        encoded: &[u8],
    ) -> Result<Answer, AnswerError> {
        Answer::check_version(encoded)?;
        if self.digests.is_empty() {
            return query.decode_with_result(encoded);
        }
        let AnswerDelta {
            mut answer,
            merge_origins,
            piece_origins,
        } = query.decode_with_result(encoded)?;
        let piece_count = self.pieces.len();
        restore_steps(&mut answer.pieces, piece_origins, &self.pieces, 0)?;
        restore_steps(&mut answer.merges, merge_origins, &self.merges, piece_count)?;
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Step for Vec<u32> {
        fn compute_digest(&self) -> Digest {
            Digest::default()
        }

        fn get_input_indexes(&mut self) -> &mut Vec<u32> {
            self
        }
    }

    #[test]
    fn a_delta_uses_each_known_step_at_most_once_and_each_sent_step() {
        let is_restored = |sent_count, known_count| {
            let name_known = |_| Origin::Known {
                index: 0,
                input_indexes: Vec::new(),
            };
            let origins = (0..known_count).map(name_known).chain([Origin::Sent]);
            restore_steps(
                &mut vec![vec![1]; sent_count],
                origins.collect(),
                &[vec![2]],
                0,
            )
            .is_ok()
        };
        assert!(is_restored(1, 1) && !is_restored(1, 2) && !is_restored(2, 1));
    }

    #[test]
    fn malformed_delta_is_decoded_in_bounded_memory() {
        tallyhouse_fuzz::fuzz_type::<AnswerDelta>(&[]);
    }

    #[test]
    fn encodings_match_their_pins() {
        tallyhouse_fuzz::EncodingPins::default()
            .add_type::<AnswerDelta>("AnswerDelta")
            .add_type::<crate::Answer>("Answer")
            .add_type::<crate::AuditEvidence>("AuditEvidence")
            .add_type::<tallyhouse_schema::Column>("Column")
            .add_type::<tallyhouse_ledger_types::internal::entry::Entry>("Entry")
            .add_type::<tallyhouse_ledger_types::Rejection>("Rejection")
            .add_type::<tallyhouse_plan::QueryPlan>("QueryPlan")
            .check_suite("answers");
    }
}
