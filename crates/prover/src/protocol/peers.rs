//! What a [`Sender`] exchanges with the provers of the other shares.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use tallyhouse_commit::{Commitment, OpeningProof, add_commitments, add_openings};
use tallyhouse_field::{Challenge, Scalar};
use tallyhouse_proof::{check_length, proof::scalar_bytes};

use super::{
    reduction::{prove_fraction_tree, send_round},
    sender::{MessageKind, Sender},
};
use crate::{
    Channel, ChannelError,
    kernels::{Segment, TreeChannel},
};

pub(crate) struct Peers<'a> {
    pub channel: &'a dyn Channel,
    /// For the blinders of this prover's summands. [`Sender::rng`] is equal on all provers.
    pub own_rng: ChaCha20Rng,
}

#[derive(Serialize, Deserialize)]
struct ScalarList(#[serde(with = "scalar_bytes")] Vec<Scalar>);

/// Runs `prove`, which a failed exchange ends from within any kernel, as a cancellation does.
pub(super) fn catch_channel_error<T>(prove: impl FnOnce() -> T) -> Result<T, ChannelError> {
    catch_unwind(AssertUnwindSafe(prove))
        .map_err(|payload| *payload.downcast().unwrap_or_else(|x| resume_unwind(x)))
}

fn require_exchange<T>(result: Result<T, ChannelError>) -> T {
    result.unwrap_or_else(|error| resume_unwind(Box::new(error)))
}

fn require_valid<T>(result: Result<T, impl ToString>) -> T {
    require_exchange(result.map_err(|error| ChannelError::Malformed(error.to_string())))
}

impl Peers<'_> {
    pub fn sum_commitments(&self, own: Vec<Commitment>) -> Vec<Commitment> {
        let summands = require_exchange(self.channel.gather_values(&own));
        let sums = require_valid(add_commitments(&summands));
        require_valid(check_length("commitments", own.len(), sums.len()));
        sums
    }

    pub fn sum_openings(&self, own: &OpeningProof) -> OpeningProof {
        require_valid(add_openings(&require_exchange(
            self.channel.gather_values(own),
        )))
    }
}

impl TreeChannel for Sender<'_> {
    fn sum_values(&mut self, values: &mut [Scalar]) {
        if self.peers.is_some() && !values.is_empty() {
            let (summands, length) = (self.gather_values(values.to_vec()), values.len());
            for (index, value) in values.iter_mut().enumerate() {
                *value = summands[index..].iter().step_by(length).sum();
            }
        }
    }

    fn gather_values(&mut self, values: Vec<Scalar>) -> Vec<Scalar> {
        let (length, Some(peers)) = (values.len(), &self.peers) else {
            return values;
        };
        let lists = require_exchange(peers.channel.gather_values(&ScalarList(values)));
        let check_list = |ScalarList(list)| {
            require_valid(check_length("scalars", length, list.len()));
            list
        };
        lists.into_iter().flat_map(check_list).collect()
    }

    fn prove_known_tree(&mut self, leaves: Segment) -> Vec<Scalar> {
        prove_fraction_tree(self, &[leaves])
    }

    fn draw_lambda(&mut self) -> Challenge {
        self.transcript.draw_challenge()
    }

    fn send_coefficients(&mut self, mut coefficients: [Scalar; 2]) -> Challenge {
        send_round(self, &mut coefficients)
    }

    fn send_children(&mut self, mut children: [Scalar; 4]) -> Scalar {
        self.send_masked(MessageKind::Children, &mut children);
        self.transcript.draw_scalar()
    }
}
