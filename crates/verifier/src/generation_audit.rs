//! The audit of a generation against the views of its segments.
//!
//! A [`UnitAudit`](crate::UnitAudit) of each segment and of each shard outputs a hidden fingerprint.
//! The generation has the rows, or the totals of each group, of its segments if the two sums are equal.

use tallyhouse_field::{Field, Scalar};
use tallyhouse_ledger_types::{Generation, Table};
use tallyhouse_opening::{BatchVerifier, Commitment, VerifierKey};
use tallyhouse_plan::Expr;
use tallyhouse_primitives::codec;
use tallyhouse_schema::Dictionaries;
use tallyhouse_views::{CoverError, GenerationCover, KeyRange, RowFilter, ShardRoot, ViewLayout};

use crate::AnswerError;

/// Checks the encoded covers of all trees of `generation` that have at most `key_count` keys. Returns
/// their common shards, each with the intersection of its key ranges.
pub fn verify_shard_trees(
    table: &Table,
    layout: &ViewLayout,
    generation: &Generation,
    key_count: usize,
    encoded: &[u8],
) -> Result<Vec<(ShardRoot, KeyRange)>, AnswerError> {
    let (filter, days) = (
        RowFilter::new(table, &Dictionaries::new(), &Expr::TRUE),
        Default::default(),
    );
    let (filter, covers) = (
        filter.for_view(layout.get_keys(), &days),
        codec::decode::<Vec<GenerationCover>>(encoded)?,
    );
    let verify_tree = |key_count: usize| {
        let cover = covers.get(key_count).filter(|x| x.is_whole_tree(key_count));
        (cover.ok_or(CoverError::Malformed)?).verify_shards(
            generation.root,
            layout.compute_digest(),
            &filter,
        )
    };
    let mut shards = verify_tree(0)?;
    for key_count in 1..=key_count {
        let others = verify_tree(key_count)?;
        if !(shards.iter().map(|x| x.0)).eq(others.iter().map(|x| x.0)) {
            return Err(CoverError::Malformed.into());
        }
        for ((_, range), (_, other_range)) in shards.iter_mut().zip(others) {
            *range = range.intersect(&other_range);
        }
    }
    Ok(shards)
}

/// Checks that the fingerprints of `segments` and of `shards` have equal sums.
///
/// # Soundness
///
/// They come from one verified audit of each segment of a generation, and of each of its
/// [shards](verify_shard_trees), under one challenge that was drawn after its root was read.
pub fn verify_fingerprints(
    key: &VerifierKey,
    segments: &[Commitment],
    shards: &[Commitment],
    encoded_blinder: &[u8],
) -> Result<(), AnswerError> {
    let terms = (segments.iter().map(|x| (Scalar::ONE, *x)))
        .chain(shards.iter().map(|x| (-Scalar::ONE, *x)));
    let mut batch = BatchVerifier::new(key);
    batch.add_equality(&Vec::from_iter(terms), &[], codec::decode(encoded_blinder)?)?;
    Ok(batch.verify()?)
}
