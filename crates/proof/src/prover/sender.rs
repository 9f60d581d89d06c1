//! Masks, commits to and records the prover's messages.

use std::ops::Range;

use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use tallyhouse_commit::{ProverKey, Scalars};
use tallyhouse_field::{Backend, Field, Scalar};
use tallyhouse_primitives::Level;

use super::CommittedPage;
use crate::{Values, proof::Messages, transcript::Transcript};

/// Smaller batches would not fill the lanes of the multi-scalar multiplication.
const MIN_TASK_PAGES: usize = 8;

/// The messages that an [`Interceptor`] sees.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum MessageKind {
    Pad,
    Root,
    Round,
    Children,
    /// The values of a derived column, which are never sent.
    #[cfg(test)]
    DerivedColumn,
    LayerInputs,
    Pushforwards,
    /// The leaves that the second tree has for the pushforwards, which are never sent.
    EntryNumerators,
    EntryDenominators,
    /// The indexes that the look-up tree, and then the sumcheck over pairs, reads. Never sent.
    #[cfg(test)]
    Indexes,
    LookupChildren,
    Products,
    CrossTerm,
}

/// Sees each message before it is masked or committed to. Tests change messages with it, and the
/// rest of the proof is then consistent with the change.
pub(crate) type Interceptor<'a> = &'a mut dyn FnMut(MessageKind, &mut [Scalar]);

/// The counterpart of the verifier's `Receiver`.
pub(crate) struct Sender<'a> {
    pub key: &'a ProverKey,
    pub backend: Backend,
    pub transcript: Transcript,
    pub rng: ChaCha20Rng,
    pub messages: Messages,
    /// The blinder of each commitment in `messages`.
    pub blinders: Vec<Scalar>,
    pub auxiliary: Vec<Scalar>,
    unused_pad: Range<usize>,
    pub interceptor: Interceptor<'a>,
}

impl<'a> Sender<'a> {
    pub fn new(
        key: &'a ProverKey,
        backend: Backend,
        transcript: Transcript,
        rng: ChaCha20Rng,
        interceptor: Interceptor<'a>,
    ) -> Self {
        Self {
            key,
            backend,
            transcript,
            rng,
            messages: Messages::default(),
            blinders: Vec::new(),
            auxiliary: Vec::new(),
            unused_pad: 0..0,
            interceptor,
        }
    }

    pub fn draw_secrets(&mut self, count: usize) -> Vec<Scalar> {
        (0..count).map(|_| Scalar::random(&mut self.rng)).collect()
    }

    pub fn send_scalar(&mut self, scalar: Scalar) {
        self.transcript.absorb_scalar(&scalar);
        self.messages.scalars.push(scalar);
    }

    /// Commits to each of `pages` with a fresh blinder.
    pub fn send_pages(&mut self, pages: &[Values]) -> Vec<CommittedPage> {
        let blinders = self.draw_secrets(pages.len());
        let scalars = pages.iter().map(|values| match *values {
            Values::Int(values) => Scalars::Integers(values),
            Values::Field(values) => Scalars::Field(values),
        });
        let blinded_pages: Vec<_> = scalars.zip(blinders.iter().copied()).collect();
        let task_size = (pages.len().div_ceil(rayon::current_num_threads())).max(MIN_TASK_PAGES);
        let tasks = blinded_pages.par_chunks(task_size);
        let commitments: Vec<_> = tasks.flat_map_iter(|x| self.key.commit_pages(x)).collect();
        (commitments.into_iter().zip(blinders))
            .map(|(commitment, blinder)| {
                self.transcript.absorb_value(&commitment);
                self.messages.commitments.push(commitment);
                self.blinders.push(blinder);
                CommittedPage {
                    commitment,
                    blinder,
                }
            })
            .collect()
    }

    /// Appends `values` to the auxiliary vector and commits to them.
    pub fn send_auxiliary(&mut self, kind: MessageKind, values: &mut [Scalar]) {
        (self.interceptor)(kind, values);
        let pages = values.chunks(self.key.geometry().row_capacity(Level::Page));
        self.send_pages(&pages.map(Values::Field).collect::<Vec<_>>());
        self.auxiliary.extend(&*values);
    }

    pub fn send_pad(&mut self, length: usize) {
        self.unused_pad = self.auxiliary.len()..self.auxiliary.len() + length;
        let mut pad = self.draw_secrets(length);
        self.send_auxiliary(MessageKind::Pad, &mut pad);
    }

    /// Sends each of `values` plus the next element of the pad.
    pub fn send_masked(&mut self, kind: MessageKind, values: &mut [Scalar]) {
        (self.interceptor)(kind, values);
        for value in values {
            let slot = (self.unused_pad.next()).expect("the layout counts every masked message");
            self.send_scalar(*value + self.auxiliary[slot]);
        }
    }
}
