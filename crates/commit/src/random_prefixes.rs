//! Commitments to uniform vectors, which idle cores compute before proofs need them as masks.
//! See `journal/fixed-costs.md`.

use std::{collections::BTreeMap, fmt, sync::Mutex};

use rand::{CryptoRng, RngExt, SeedableRng, rngs::StdRng};
use tallyhouse_curve::{G1Affine, G1Projective, Msm};
use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::Level;

use crate::{Commitment, ProverKey, msm::compute_parallel_msms};

/// Longer prefixes have a multiple of [`LENGTH_STEP`] values, so that similar proofs share them.
const MAX_EXACT_LENGTH: usize = 48;
const LENGTH_STEP: usize = 32;
const MAX_LENGTH: usize = 1024;
/// There are 79 lengths and an entry has 128 bytes, so a pool has at most 5 MiB.
const MAX_ENTRIES_PER_LENGTH: usize = 512;

type Seed = <StdRng as SeedableRng>::Seed;

/// The first values of a uniform, secret page, with their unblinded commitment. It cannot be cloned,
/// because a mask that is used twice reveals the difference of the masked values.
#[derive(Default)]
pub struct RandomPrefix {
    values: Vec<Scalar>,
    sum: G1Affine,
}

/// The unused prefixes of a [`ProverKey`], by length.
#[derive(Default)]
pub(crate) struct PrefixPool(Mutex<BTreeMap<usize, PrefixStack>>);

#[derive(Default)]
struct PrefixStack {
    entries: Vec<(Seed, G1Affine)>,
    /// The number of requests so far, up to [`MAX_ENTRIES_PER_LENGTH`].
    target_count: usize,
}

impl fmt::Debug for PrefixPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PrefixPool").finish_non_exhaustive()
    }
}

impl RandomPrefix {
    pub fn values(&self) -> &[Scalar] {
        &self.values
    }
}

impl ProverKey {
    /// Removes a prefix of at most `max_length` values from the pool, or returns an empty one.
    pub fn take_random_prefix(&self, max_length: usize) -> RandomPrefix {
        let length = match max_length.min(self.geometry().row_capacity(Level::Page)) {
            length @ ..=MAX_EXACT_LENGTH => length,
            length => length.min(MAX_LENGTH) / LENGTH_STEP * LENGTH_STEP,
        };
        // The thread that fills the pool has a low priority, and can be preempted with the lock.
        let entry = self.prefix_pool.0.try_lock().ok().and_then(|mut stacks| {
            let stack = stacks.entry(length).or_default();
            stack.target_count = MAX_ENTRIES_PER_LENGTH.min(stack.target_count + 1);
            stack.entries.pop()
        });
        entry.map_or_else(RandomPrefix::default, |(seed, sum)| RandomPrefix {
            values: expand_seed(seed, length),
            sum,
        })
    }

    /// Adds one prefix to the pool, and returns its length. Returns `None` if the pool has one for
    /// each earlier call of [`Self::take_random_prefix`], or is full.
    pub fn precompute_random_prefix(&self, rng: &mut impl CryptoRng) -> Option<usize> {
        let lock_stacks = || self.prefix_pool.0.lock().ok();
        let count_missing = |(length, stack): (&usize, &PrefixStack)| {
            let count = stack.target_count.saturating_sub(stack.entries.len());
            (count > 0).then_some((count, *length))
        };
        let (_, length) = lock_stacks()?.iter().filter_map(count_missing).max()?;
        let seed = rng.random();
        let entry = (seed, self.commit_rows(0, &expand_seed(seed, length)).into());
        lock_stacks()?.get_mut(&length)?.entries.push(entry);
        Some(length)
    }

    /// As [`Self::commit_page`], for the values of `prefix` followed by `suffix`.
    pub fn commit_prefixed_page(
        &self,
        prefix: RandomPrefix,
        suffix: &[Scalar],
        blinder: Scalar,
    ) -> Commitment {
        let sum = self.commit_rows(prefix.values.len(), suffix) + prefix.sum;
        self.blind_points(vec![sum], &[blinder])[0]
    }

    fn commit_rows(&self, first_row: usize, values: &[Scalar]) -> G1Projective {
        let bases = self.get_bases(Level::Page, first_row..first_row + values.len());
        compute_parallel_msms(&[Msm::new(bases, values)])[0]
    }
}

fn expand_seed(seed: Seed, length: usize) -> Vec<Scalar> {
    let mut rng = StdRng::from_seed(seed);
    (0..length).map(|_| Scalar::random(&mut rng)).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tallyhouse_primitives::Geometry;

    use super::*;

    fn fill_pool(key: &ProverKey, rng: &mut StdRng) -> Vec<usize> {
        std::iter::from_fn(|| key.precompute_random_prefix(rng)).collect()
    }

    #[test]
    fn a_prefixed_page_has_the_commitment_of_its_values() {
        let (rng, blinder) = (&mut StdRng::seed_from_u64(1), Scalar::from(7));
        for (length, expected_length) in [(17, 17), (100, 96), (256, 256)] {
            let key = ProverKey::generate(Geometry::SMALLEST).unwrap();
            assert!(key.take_random_prefix(length).values().is_empty());
            assert_eq!(fill_pool(&key, rng), [expected_length]);
            let prefix = key.take_random_prefix(length);
            let suffix = expand_seed([1; 32], length - expected_length);
            let values = [prefix.values(), &suffix].concat();
            assert_eq!(values.len(), length);
            assert_eq!(
                key.commit_prefixed_page(prefix, &suffix, blinder),
                key.commit_page(&values[..], blinder)
            );
        }
    }

    #[test]
    fn the_pool_is_bounded_and_yields_each_prefix_once_over_all_clones_of_the_key() {
        let key = ProverKey::generate(Geometry::SMALLEST).unwrap();
        let take_values = || {
            let prefixes =
                (0..2 * MAX_ENTRIES_PER_LENGTH).map(|_| key.clone().take_random_prefix(1));
            Vec::from_iter(prefixes.flat_map(|x| x.values).map(|x| x.to_bytes_le()))
        };
        assert!(take_values().is_empty());
        fill_pool(&key, &mut StdRng::seed_from_u64(2));
        let values = take_values();
        assert_eq!(values.len(), MAX_ENTRIES_PER_LENGTH);
        assert_eq!(BTreeSet::from_iter(values).len(), MAX_ENTRIES_PER_LENGTH);
    }
}
