//! Masks, commits to and records the prover's messages.

use std::ops::Range;

use rand::CryptoRng;
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use tallyhouse_commit::{Commitment, ProverKey, Scalars, UnitHint};
use tallyhouse_field::{Backend, Field, Scalar};
use tallyhouse_primitives::Level;
use tallyhouse_proof::{proof::Messages, transcript::Transcript};

use super::{CommittedPage, InputUnit, peers::Peers};
use crate::Values;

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
    /// The hint of each commitment in `messages`.
    pub hints: Vec<UnitHint>,
    pub auxiliary: Vec<Scalar>,
    unused_pad: Range<usize>,
    pub interceptor: Interceptor<'a>,
    /// Set if the program has several shares.
    pub peers: Option<Peers<'a>>,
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
            hints: Vec::new(),
            auxiliary: Vec::new(),
            unused_pad: 0..0,
            interceptor,
            peers: None,
        }
    }

    pub fn get_share_index(&self) -> usize {
        (self.peers.as_ref()).map_or(0, |peers| peers.channel.get_share_index())
    }

    /// All provers know the pads and the products, so only one adds them to the opening.
    pub fn opens_common_pages(&self) -> bool {
        self.get_share_index() == 0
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
        self.send_units(&Vec::from_iter(
            pages.iter().map(|values| (Level::Page, *values)),
        ))
    }

    /// Commits to each of `units` with a fresh blinder.
    pub fn send_units(&mut self, units: &[(Level, Values)]) -> Vec<CommittedPage> {
        (commit_units(self.key, units, &mut self.rng).into_iter())
            .map(|unit| self.send_commitment(unit.commitment, unit.hint))
            .collect()
    }

    pub fn send_commitment(&mut self, commitment: Commitment, hint: UnitHint) -> CommittedPage {
        let blinder = hint.blinder();
        self.transcript.absorb_value(&commitment);
        self.messages.commitments.push(commitment);
        self.hints.push(hint);
        CommittedPage {
            commitment,
            blinder,
        }
    }

    /// Commits to `length` uniform values, and returns them with the blinder of their first page.
    /// The interceptor sees those that were not precomputed, if they have a `kind`.
    pub fn send_masks(
        &mut self,
        length: usize,
        kind: Option<MessageKind>,
    ) -> (Vec<Scalar>, Scalar) {
        let prefix = match self.peers {
            None => self.key.take_random_prefix(length),
            // All provers must have the same masks.
            Some(_) => Default::default(),
        };
        let prefix_length = prefix.values().len();
        let mut masks = [prefix.values(), &self.draw_secrets(length - prefix_length)].concat();
        if let Some(kind) = kind {
            (self.interceptor)(kind, &mut masks[prefix_length..]);
        }
        let mut pages = masks.chunks(self.key.geometry().row_capacity(Level::Page));
        let suffix = &pages.next().unwrap_or_default()[prefix_length..];
        let blinder = Scalar::random(&mut self.rng);
        let commitment = self.key.commit_prefixed_page(prefix, suffix, blinder);
        self.send_commitment(commitment, UnitHint::for_page(blinder));
        self.send_pages(&Vec::from_iter(pages.map(Values::Field)));
        (masks, blinder)
    }

    /// Appends `values` to the auxiliary vector and commits to them.
    pub fn send_auxiliary(&mut self, kind: MessageKind, values: &mut [Scalar]) {
        (self.interceptor)(kind, values);
        let pages = values.chunks(self.key.geometry().row_capacity(Level::Page));
        self.send_pages(&pages.map(Values::Field).collect::<Vec<_>>());
        self.auxiliary.extend(&*values);
    }

    /// As [`Self::send_auxiliary`], for the sum of the provers' `values`. Each has only `own_entries`.
    pub fn send_pushforwards(&mut self, values: &mut [Scalar], own_entries: Range<usize>) {
        let Some(peers) = &mut self.peers else {
            return self.send_auxiliary(MessageKind::Pushforwards, values);
        };
        let capacity = self.key.geometry().row_capacity(Level::Page);
        let own_pages = own_entries.start / capacity..own_entries.end.div_ceil(capacity);
        let pages = values.chunks(capacity).enumerate().map(|(index, page)| {
            let page = if own_pages.contains(&index) {
                page
            } else {
                &[]
            };
            (Level::Page, Values::Field(page))
        });
        let own_units = commit_units(self.key, &Vec::from_iter(pages), &mut peers.own_rng);
        let sums = peers.sum_commitments(own_units.iter().map(|x| x.commitment).collect());
        for (commitment, own) in sums.into_iter().zip(own_units) {
            self.send_commitment(commitment, own.hint);
        }
        self.auxiliary.extend(&*values);
    }

    pub fn send_pad(&mut self, length: usize) {
        self.unused_pad = self.auxiliary.len()..self.auxiliary.len() + length;
        let (pad, _) = self.send_masks(length, Some(MessageKind::Pad));
        self.auxiliary.extend(pad);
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

/// Commits to each of `units` with a fresh blinder.
pub(super) fn commit_units(
    key: &ProverKey,
    units: &[(Level, Values)],
    rng: &mut impl CryptoRng,
) -> Vec<InputUnit> {
    let blinders = std::iter::repeat_with(|| Scalar::random(&mut *rng));
    let blinded_units = Vec::from_iter(units.iter().zip(blinders));
    let task_size = (units.len().div_ceil(rayon::current_num_threads())).max(MIN_TASK_PAGES);
    let runs = blinded_units.chunk_by(|(left, _), (right, _)| left.0 == right.0);
    let tasks = Vec::from_iter(runs.flat_map(|run| run.chunks(task_size)));
    let commit_task = |task: &[(&(Level, Values), Scalar)]| {
        let vectors = task.iter().map(|((_, values), blinder)| match *values {
            Values::Int(values) => (Scalars::Integers(values), *blinder),
            Values::Field(values) => (Scalars::Field(values), *blinder),
        });
        key.commit_units(task[0].0.0, &Vec::from_iter(vectors))
    };
    let committed = tasks.into_par_iter().flat_map_iter(commit_task);
    (committed.map(|(commitment, hint)| InputUnit { commitment, hint })).collect()
}
