//! The last step of verification, which several answers can share: their curve equations.

use tallyhouse_circuit::VerifiedPiece;
use tallyhouse_opening::BatchVerifier;
use tallyhouse_primitives::Digest;

use crate::{AnswerError, PieceCache};

/// What remains to be checked of an answer that has passed all other checks.
#[must_use = "the answer is not proved until its equations hold"]
pub struct DeferredEquations {
    pub(crate) batch: BatchVerifier,
    /// The entries for the cache, which hold only if `batch` does.
    pub(crate) pieces: Vec<(Digest, VerifiedPiece)>,
    pub(crate) final_step: Digest,
    /// The outputs of one side of a join, until its ranges have read them.
    pub(crate) hidden_roots: Vec<std::sync::Arc<VerifiedPiece>>,
    /// The number of pieces that were verified before the answer arrived.
    pub early_piece_count: usize,
}

impl DeferredEquations {
    /// Returns whether the cache had all steps of the answer.
    pub fn is_empty(&self) -> bool {
        self.batch.is_empty()
    }

    pub fn verify(self, cache: &impl PieceCache) -> Result<(), AnswerError> {
        self.batch.clone().verify()?;
        self.store_verdicts(cache);
        Ok(())
    }

    /// Returns the result of [`Self::verify`] for each of `answers`. If all hold, that takes one
    /// multi-pairing, and one scalar multiplication for each point that they share.
    pub fn verify_each(
        answers: Vec<Self>,
        cache: &impl PieceCache,
    ) -> Vec<Result<(), AnswerError>> {
        let all_hold = answers.len() > 1 && Self::verify_union(&answers);
        let conclude = |answer: Self| match all_hold {
            true => {
                answer.store_verdicts(cache);
                Ok(())
            }
            false => answer.verify(cache),
        };
        answers.into_iter().map(conclude).collect()
    }

    fn verify_union(answers: &[Self]) -> bool {
        let Some(key) = answers.first().map(|answer| answer.batch.key()) else {
            return true;
        };
        let mut union = BatchVerifier::new(key);
        answers.iter().for_each(|x| union.merge(x.batch.clone()));
        answers.iter().all(|x| x.batch.key() == key) && union.verify().is_ok()
    }

    fn store_verdicts(self, cache: &impl PieceCache) {
        for (cache_key, outputs) in self.pieces {
            cache.insert_piece(cache_key, outputs);
        }
        cache.insert_final_step(self.final_step);
    }
}
