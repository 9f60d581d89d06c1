//! One proof of several programs, whose assignments are on different provers.
//!
//! Every prover runs the whole protocol on its own tables, and keeps the whole transcript. Each message
//! is a sum over the provers. See `journal/joint-pieces.md`.

use rand::{CryptoRng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tallyhouse_commit::{Commitment, ProverKey, UnitHint};
use tallyhouse_field::{Backend, Field, Scalar};
use tallyhouse_primitives::{Digest, IntSlice};
use tallyhouse_proof::{Program, Proof, check_length, layout::Layout, proof::start_transcript};

use super::{
    InputUnit, ProveError, list_unit_values,
    peers::{Peers, catch_channel_error},
    prove_committed,
    sender::{Sender, commit_units},
};
use crate::{Assignment, Channel, Values, kernels::count_tree_exchanges};

/// One of the programs that a joint program was built from.
pub struct JointPart<'a> {
    pub program: &'a Program,
    /// Those of the units of its inputs, and then of its witnesses.
    pub commitments: Vec<Commitment>,
    /// Its assignment and a hint for each of `commitments`, if it is in this prover's share.
    pub secrets: Option<(&'a Assignment<'a>, Vec<UnitHint>)>,
}

/// Commits to the units of the witnesses of `program`, for [`prove_jointly`].
pub fn commit_witnesses(
    key: &ProverKey,
    program: &Program,
    assignment: &Assignment,
    rng: &mut impl CryptoRng,
) -> Result<Vec<InputUnit>, ProveError> {
    let layout = Layout::new(key.geometry(), program)?;
    assignment.check_lengths(layout.geometry, program)?;
    let units = list_unit_values(&layout, assignment);
    Ok(commit_units(
        key,
        &super::list_witness_units(&layout, &units),
        rng,
    ))
}

/// As [`prove`](super::prove), for one share of `program`, which must be the appended `parts`. Every
/// prover gets the proof. No hint of a witness may serve a second call.
pub fn prove_jointly(
    key: &ProverKey,
    context: &[u8],
    program: &Program,
    parts: &[JointPart],
    channel: &dyn Channel,
    rng: &mut impl CryptoRng,
) -> Result<Proof, ProveError> {
    let layout = Layout::new(key.geometry(), program)?;
    check_length("shares", program.count_shares(), channel.count_shares())?;
    // The vectors of other provers count as zeros without a blinder.
    let (mut assignment, mut inputs, mut witnesses) = (Assignment::default(), vec![], vec![]);
    for part in parts {
        let hints = if let Some((own, hints)) = &part.secrets {
            own.check_lengths(layout.geometry, part.program)?;
            assignment.inputs.extend_from_slice(&own.inputs);
            assignment.witnesses.extend(&own.witnesses);
            hints.clone()
        } else {
            let (shapes, zeros) = (part.program.inputs.iter(), IntSlice::U8(&[]));
            (assignment.inputs).extend(shapes.map(|units| vec![zeros; units.len()]));
            (assignment.witnesses)
                .extend(part.program.witnesses.iter().map(|_| Values::Int(zeros)));
            vec![UnitHint::for_page(Scalar::ZERO); part.commitments.len()]
        };
        check_length("hints", part.commitments.len(), hints.len())?;
        let mut units = part.commitments.iter().copied().zip(hints);
        inputs.extend((units.by_ref()).take(part.program.inputs.iter().map(Vec::len).sum()));
        witnesses.extend(units);
    }
    check_length("units", layout.units.len(), inputs.len() + witnesses.len())?;
    // The masks are fresh if any one contribution is.
    let contributions = channel.gather_values(&rng.random::<[u8; 32]>())?;
    let seed = Digest::hash_value("tallyhouse/joint-masks/v4", &contributions);
    let (commitments, input_hints): (Vec<_>, _) = inputs.into_iter().unzip();
    let transcript = start_transcript(key.verifier_key(), context, program, &commitments);
    let (shared_rng, interceptor) = (ChaCha20Rng::from_seed(seed.0), &mut |_, _: &mut [_]| {});
    let backend = Backend::default();
    let mut sender = Sender::new(key, backend, transcript.clone(), shared_rng, interceptor);
    let own_rng = ChaCha20Rng::from_rng(rng);
    sender.peers = Some(Peers { channel, own_rng });
    for (commitment, hint) in witnesses {
        sender.send_commitment(commitment, hint);
    }
    let units = list_unit_values(&layout, &assignment);
    Ok(catch_channel_error(|| {
        prove_committed(sender, transcript, &layout, &assignment, units, input_hints)
    })?)
}

/// Returns the number of exchanges in a joint proof whose largest share is like `layout`, with
/// `2^extra_bits` times its rows.
pub fn count_exchanges(layout: &Layout, extra_bits: isize) -> usize {
    // The seed, the factors of the products, the opened value and the opening.
    const FIXED_COUNT: usize = 4;
    let scale = |bits: usize| match bits {
        0 => 0,
        _ => bits
            .saturating_add_signed(extra_bits)
            .max(bits.min(layout.page_bits())),
    };
    let depths = [layout.bus_tree.share_depth, layout.lookup_tree.share_depth];
    let trees = depths.into_iter().map(|x| count_tree_exchanges(scale(x)));
    let rows = layout.layers.iter().map(|x| scale(x.rounds.len()) + 1);
    let lookup_count = 2 * (scale(layout.count_node_bits()) + 2);
    FIXED_COUNT + trees.chain(rows).sum::<usize>() + lookup_count + layout.opening_bits
}
