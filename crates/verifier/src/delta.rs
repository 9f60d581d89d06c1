//! The transfer of an answer without the pieces and merges that the client has, from an earlier answer
//! or from the stream of this one.
//!
//! This is compression only: the client restores the whole answer, and verifies that.

use std::{collections::HashMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::PieceProof;
use tallyhouse_plan::{CodeLimits, QueryResult};
use tallyhouse_primitives::{Digest, codec};
use tallyhouse_views::Cover;

use crate::{Answer, AnswerError, CompiledQuery, Merge, Piece};

/// The most pieces and merges that a request names.
pub const MAX_KNOWN_STEPS: usize = 2_048;

/// Pieces and merges that a client has. The default has none.
#[derive(Debug, Default, Clone)]
pub struct KnownPieces {
    steps: Vec<KnownStep>,
    /// One for each step.
    digests: Vec<Digest>,
}

#[derive(Debug, Clone)]
enum KnownStep {
    Piece(Arc<Piece>),
    Merge(Arc<Merge>),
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
    fn from_known(known: &KnownStep) -> Option<&Self>;
}

/// Returns the name by which a client knows a piece.
pub fn compute_piece_digest(
    code_limits: &CodeLimits,
    covers: &[Option<Cover>],
    proof: &PieceProof,
) -> Digest {
    let digest = Digest::hash_value("tallyhouse/known-piece/v1", &(covers, proof));
    match code_limits.is_empty() {
        true => digest,
        false => Digest::hash_value("tallyhouse/known-piece/v3", &(digest, code_limits)),
    }
}

impl Step for Piece {
    fn compute_digest(&self) -> Digest {
        compute_piece_digest(&self.code_limits, &self.covers, &self.proof)
    }

    fn get_input_indexes(&mut self) -> &mut Vec<u32> {
        &mut self.unit_indexes
    }

    fn from_known(known: &KnownStep) -> Option<&Self> {
        match known {
            KnownStep::Piece(piece) => Some(piece),
            KnownStep::Merge(_) => None,
        }
    }
}

impl Step for Merge {
    fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/known-merge/v2", &self.proof)
    }

    fn get_input_indexes(&mut self) -> &mut Vec<u32> {
        &mut self.children
    }

    fn from_known(known: &KnownStep) -> Option<&Self> {
        match known {
            KnownStep::Piece(_) => None,
            KnownStep::Merge(merge) => Some(merge),
        }
    }
}

/// Encodes `answer` for a client that sent [`KnownPieces::digests`]. Without any, the result is the
/// encoding of `answer`.
pub fn encode_answer(mut answer: Answer<impl Serialize>, known_digests: &[Digest]) -> Vec<u8> {
    if known_digests.is_empty() {
        return codec::encode(&answer);
    }
    let mut unused = HashMap::from_iter(known_digests.iter().zip(0..));
    codec::encode(&AnswerDelta {
        merge_origins: remove_known_steps(&mut answer.merges, &mut unused),
        piece_origins: remove_known_steps(&mut answer.pieces, &mut unused),
        answer,
    })
}

/// Returns the origin of each of `steps`, and keeps those that are sent.
fn remove_known_steps<S: Step>(
    steps: &mut Vec<S>,
    unused: &mut HashMap<&Digest, u32>,
) -> Vec<Origin> {
    let mut origins = Vec::new();
    for mut step in std::mem::take(steps) {
        origins.push(match unused.remove(&step.compute_digest()) {
            Some(index) => {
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

/// Reverses [`remove_known_steps`]. Each of `known` is restored at most once, which bounds the size of
/// the result.
fn restore_steps<S: Step>(
    steps: &mut Vec<S>,
    origins: Vec<Origin>,
    known: &[KnownStep],
) -> Result<(), AnswerError> {
    let mut sent = std::mem::take(steps).into_iter();
    let mut unused = Vec::from_iter(known.iter().map(S::from_known));
    let restore_step = |origin| match origin {
        Origin::Sent => sent.next(),
        Origin::Known {
            index,
            input_indexes,
        } => {
            let mut step = unused.get_mut(index as usize)?.take()?.clone();
            *step.get_input_indexes() = input_indexes;
            Some(step)
        }
    };
    let restored: Option<_> = origins.into_iter().map(restore_step).collect();
    *steps = (restored.filter(|_| sent.len() == 0)).ok_or(AnswerError::WrongDelta)?;
    Ok(())
}

impl KnownPieces {
    pub fn new(pieces: Vec<Piece>, merges: Vec<Merge>) -> Self {
        let mut known = Self::default();
        for piece in pieces.into_iter().take(MAX_KNOWN_STEPS / 2) {
            known.add_piece(piece.compute_digest(), piece.into());
        }
        for merge in merges.into_iter().take(MAX_KNOWN_STEPS / 2) {
            known.digests.push(merge.compute_digest());
            known.steps.push(KnownStep::Merge(merge.into()));
        }
        known
    }

    /// Appends `piece`, whose [`compute_piece_digest`] is `digest`.
    pub fn add_piece(&mut self, digest: Digest, piece: Arc<Piece>) {
        self.digests.push(digest);
        self.steps.push(KnownStep::Piece(piece));
    }

    /// Keeps as many of the first steps as a request can name.
    pub fn truncate_steps(&mut self) {
        self.digests.truncate(MAX_KNOWN_STEPS);
        self.steps.truncate(MAX_KNOWN_STEPS);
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
        restore_steps(&mut answer.pieces, piece_origins, &self.steps)?;
        restore_steps(&mut answer.merges, merge_origins, &self.steps)?;
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_merge() -> Merge {
        // The first version, no classes and no tables.
        let proof = codec::decode(&[0, 0, 0]).unwrap();
        Merge {
            children: Vec::new(),
            proof,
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
                &mut vec![build_merge(); sent_count],
                origins.collect(),
                &[KnownStep::Merge(build_merge().into())],
            )
            .is_ok()
        };
        assert!(is_restored(1, 1) && !is_restored(1, 2) && !is_restored(2, 1));
    }

    #[test]
    fn malformed_delta_is_decoded_in_bounded_memory() {
        tallyhouse_fuzz::fuzz_type::<AnswerDelta>(&[]);
        tallyhouse_fuzz::fuzz_type::<crate::PieceInputs>(&[]);
    }

    #[test]
    fn encodings_match_their_pins() {
        tallyhouse_fuzz::EncodingPins::default()
            .add_type::<AnswerDelta>("AnswerDelta")
            .add_type::<crate::PieceInputs>("PieceInputs")
            .add_type::<crate::Answer>("Answer")
            .add_type::<crate::AuditEvidence>("AuditEvidence")
            .add_type::<tallyhouse_schema::Column>("Column")
            .add_type::<tallyhouse_ledger_types::internal::entry::Entry>("Entry")
            .add_type::<tallyhouse_ledger_types::Rejection>("Rejection")
            .add_type::<tallyhouse_plan::QueryPlan>("QueryPlan")
            .add_type::<tallyhouse_ledger_types::MembershipChange>("MembershipChange")
            .add_type::<tallyhouse_ledger_types::ParameterName>("ParameterName")
            .check_suite("answers");
    }
}
