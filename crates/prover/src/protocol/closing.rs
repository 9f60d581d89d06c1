//! The messages that prove the products and the linear relation.

use tallyhouse_commit::{OpeningProof, UnitHint};
use tallyhouse_field::{Field, Scalar, compute_dot_product};
use tallyhouse_proof::{
    closing::{ClosingClaim, count_masks},
    layout::Layout,
    multilinear::iterate_powers,
    relation::{Claim, Relation},
    tape::{Form, Tape},
};

use super::{
    factors::evaluate_factors,
    folding::{Folder, UnitValues},
    sender::{MessageKind, Sender},
};
use crate::{
    Values,
    kernels::{TreeChannel, build_eq_table},
};

/// Sends the messages that `verifier::check_products` reads.
pub(crate) fn prove_products(
    sender: &mut Sender,
    tape: &Tape,
    evaluate_claim: &dyn Fn(&Claim) -> Scalar,
) {
    // All provers know the pad. The other forms are sums over their shares.
    let evaluate_share = |sender: &Sender, form: &Form| match form {
        Form::Slot(_) => None,
        Form::Auxiliary { start, weights } => {
            let entries = &sender.auxiliary[*start..];
            Some(compute_dot_product(
                &weights.scale_range(0..weights.count_entries(), Scalar::ONE),
                entries,
            ))
        }
        Form::Vector(claim) => Some(evaluate_claim(claim)),
    };
    let factors = evaluate_factors(tape, |forms| {
        let mut sums = Vec::from_iter(forms.iter().filter_map(|x| evaluate_share(sender, x)));
        sender.sum_values(&mut sums);
        let mut sums = sums.into_iter();
        let values = forms.iter().filter_map(|form| match form {
            Form::Slot(slot) => Some(sender.auxiliary[*slot]),
            Form::Auxiliary { .. } | Form::Vector(_) => sums.next(),
        });
        values.collect()
    });
    let masks = sender.draw_secrets(factors.len());
    let results = factors.iter().map(|[left, right]| left * right);
    let mut entries: Vec<Scalar> = results.chain(masks.iter().copied()).collect();
    sender.send_auxiliary(MessageKind::Products, &mut entries);
    let powers = iterate_powers(sender.transcript.draw_scalar());
    let terms = (factors.iter().zip(&masks).zip(powers))
        .map(|(([_, right], mask), power)| right * mask * power);
    sender.send_masked(MessageKind::CrossTerm, &mut [terms.sum()]);
    let e = sender.transcript.draw_scalar();
    for ([left, _], mask) in factors.iter().zip(&masks) {
        sender.send_scalar(left * e + mask);
    }
}

/// Proves `relation`. `units` and `hints` list the inputs, witness pages and auxiliary pages.
pub(super) fn prove_relation(
    sender: &mut Sender,
    layout: &Layout,
    mut relation: Relation,
    units: &[UnitValues],
    mut hints: Vec<UnitHint>,
) -> OpeningProof {
    let (masks, mask_blinder) = sender.send_masks(count_masks(layout.opening_bits), None);
    let folder = Folder {
        backend: sender.backend,
        layout,
        units,
    };
    // Zeros without a blinder, such as the units of other provers, add nothing to any message.
    for group in &mut relation.groups {
        let is_zero =
            |x: usize| units[x].values.is_empty() && hints[x] == UnitHint::for_page(Scalar::ZERO);
        group.units.retain(|(_, index)| !is_zero(*index));
    }
    relation.groups.retain(|group| !group.units.is_empty());
    let relation = &folder.share_padding_weights(relation);
    let mut claim = ClosingClaim::new(-relation.constant);
    let (point, pages) = folder.fold_groups(relation, &mut |mut coefficients| {
        sender.sum_values(&mut coefficients);
        let masked = [0, 1].map(|index| coefficients[index] + masks[claim.weights.len() + index]);
        masked.iter().for_each(|scalar| sender.send_scalar(*scalar));
        let challenge = sender.transcript.draw_challenge();
        claim.apply_round(masked, challenge.value());
        challenge
    });
    let page_table = build_eq_table(sender.backend, &point[..layout.page_bits()]);
    claim.add_masks(&page_table);

    let weights = relation
        .evaluate_weights(&point, &page_table)
        .expect("the layout is valid");
    let mask_weight = Scalar::from(u64::from(sender.opens_common_pages()));
    let terms = (weights.iter().copied().zip(&pages)).chain([(mask_weight, &masks)]);
    let page = folder.combine_pages(terms.map(|(x, page)| (x, Values::Field(page))).collect());
    let mut value = [compute_dot_product(&page, &page_table)];
    sender.sum_values(&mut value);
    sender.send_scalar(value[0]);
    prove_masks(sender, &claim, &masks, mask_blinder);

    let coefficients = relation
        .list_opening_coefficients(&weights, hints.len())
        .expect("the layout is valid");
    hints.push(UnitHint::for_page(mask_blinder * mask_weight));
    let terms: Vec<_> = coefficients.into_iter().zip(&hints).collect();
    let Some(peers) = &mut sender.peers else {
        return sender.key.open(&terms, &page, &point, &mut sender.rng);
    };
    let own_opening = sender.key.open(&terms, &page, &point, &mut peers.own_rng);
    peers.sum_openings(&own_opening)
}

/// Sends the messages that `verifier::check_masks` reads.
pub(crate) fn prove_masks(
    sender: &mut Sender,
    claim: &ClosingClaim,
    masks: &[Scalar],
    mask_blinder: Scalar,
) {
    let (nonces, nonce_blinder) = sender.send_masks(masks.len(), None);
    sender.send_scalar(compute_dot_product(&claim.weights, &nonces));
    let challenge = sender.transcript.draw_scalar();
    for (nonce, mask) in nonces.iter().zip(masks) {
        sender.send_scalar(nonce + challenge * mask);
    }
    sender.send_scalar(nonce_blinder + challenge * mask_blinder);
}
