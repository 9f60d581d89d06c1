//! The only path by which the prover's messages reach the verifier.

use std::ops::Range;

use tallyhouse_field::Scalar;
use tallyhouse_opening::Commitment;

use super::VerifyError;
use crate::{
    check_length,
    proof::Messages,
    tape::{Form, Tape, Value},
    transcript::Transcript,
};

/// Reads messages in order and absorbs each into the transcript.
pub struct Receiver {
    pub transcript: Transcript,
    pub tape: Tape,
    pub messages: Messages,
    /// The entries of the auxiliary vector that each auxiliary page holds.
    pub auxiliary_pages: Vec<Range<usize>>,
    /// The messages read so far.
    pub scalar_count: usize,
    pub commitment_count: usize,
    page_capacity: usize,
    /// The pad's slots that no message has used.
    unused_pad: Range<usize>,
}

impl Receiver {
    pub fn new(transcript: Transcript, messages: Messages, page_bits: usize) -> Self {
        Self {
            transcript,
            tape: Tape::default(),
            messages,
            auxiliary_pages: Vec::new(),
            scalar_count: 0,
            commitment_count: 0,
            page_capacity: 1 << page_bits,
            unused_pad: 0..0,
        }
    }

    pub fn receive_scalar(&mut self) -> Result<Scalar, VerifyError> {
        let scalar = self.messages.scalars.get(self.scalar_count);
        let scalar = *scalar.ok_or(VerifyError::Truncated("scalars"))?;
        self.scalar_count += 1;
        self.transcript.absorb_scalar(&scalar);
        Ok(scalar)
    }

    pub fn receive_commitment(&mut self) -> Result<Commitment, VerifyError> {
        let commitment = self.messages.commitments.get(self.commitment_count);
        let commitment = *commitment.ok_or(VerifyError::Truncated("commitments"))?;
        self.commitment_count += 1;
        self.transcript.absorb_value(&commitment);
        Ok(commitment)
    }

    /// Receives commitments to `length` more entries of the auxiliary vector, and returns their
    /// indexes.
    pub fn receive_auxiliary(&mut self, length: usize) -> Result<Range<usize>, VerifyError> {
        let start = self.count_auxiliary_entries();
        let end = start + length;
        for first in (start..end).step_by(self.page_capacity) {
            self.receive_commitment()?;
            (self.auxiliary_pages).push(first..end.min(first + self.page_capacity));
        }
        Ok(start..end)
    }

    pub fn receive_pad(&mut self, length: usize) -> Result<(), VerifyError> {
        self.unused_pad = self.receive_auxiliary(length)?;
        Ok(())
    }

    /// Receives a value plus the next element of the pad.
    pub fn receive_masked(&mut self) -> Result<Value, VerifyError> {
        let slot = (self.unused_pad.next()).ok_or(VerifyError::Truncated("pad elements"))?;
        let masked = self.receive_scalar()?;
        Ok(-self.tape.read_form(Form::Slot(slot)) + masked)
    }

    pub fn count_auxiliary_entries(&self) -> usize {
        self.auxiliary_pages.last().map_or(0, |page| page.end)
    }

    /// Fails if a message is unread.
    pub fn check_end(&self) -> Result<(), VerifyError> {
        let Messages {
            scalars,
            commitments,
        } = &self.messages;
        check_length("scalars", self.scalar_count, scalars.len())?;
        check_length("commitments", self.commitment_count, commitments.len())?;
        Ok(())
    }
}
