//! Seeded random numbers and discrete distributions.

use rand::{Rng, SeedableRng};
use tallyhouse_primitives::Digest;

/// The generator of all workload data. Its output is the same on every platform.
pub type WorkloadRng = rand::rngs::Xoshiro256PlusPlus;

const GUIDE_BITS: u32 = 12;

/// Returns the generator of one independent random sequence, named by `purpose` and `indexes`.
pub fn derive_rng(purpose: &str, indexes: &[u64]) -> WorkloadRng {
    WorkloadRng::from_seed(Digest::hash_value("tallyhouse/bench-rng/v1", &(purpose, indexes)).0)
}

/// A distribution over the indexes `0..n`. It inverts the cumulative distribution, so that
/// correlated quantiles give correlated values with unchanged marginal distributions.
#[derive(Debug, Clone)]
pub struct Discrete {
    /// The cumulative probabilities times 2^32.
    bounds: Vec<u64>,
    /// The lowest index for each value of a quantile's top bits.
    guide: Vec<u32>,
}

impl Discrete {
    pub fn from_weights(weights: &[f64]) -> Self {
        let total: f64 = weights.iter().sum();
        let sums = weights.iter().scan(0.0, |sum, weight| {
            *sum += weight;
            Some((*sum / total * 2f64.powi(32)).round() as u64)
        });
        let bounds = Vec::from_iter(sums);
        let find_first = |prefix: u64| {
            bounds.partition_point(|bound| *bound <= prefix << (32 - GUIDE_BITS)) as u32
        };
        let guide = (0..1 << GUIDE_BITS).map(find_first).collect();
        Self { bounds, guide }
    }

    /// Index `i` has a probability proportional to `(i + 1)^-exponent`.
    pub fn from_zipf(value_count: usize, exponent: f64) -> Self {
        Self::from_weights(&Vec::from_iter(
            (1..=value_count).map(|rank| (rank as f64).powf(-exponent)),
        ))
    }

    pub fn value_count(&self) -> usize {
        self.bounds.len()
    }

    pub fn get_probability(&self, index: usize) -> f64 {
        let start = index
            .checked_sub(1)
            .map_or(0, |previous| self.bounds[previous]);
        (self.bounds[index] - start) as f64 / 2f64.powi(32)
    }

    /// Returns the index at the quantile `quantile / 2^32`.
    pub fn find_index(&self, quantile: u32) -> usize {
        let mut index = self.guide[(quantile >> (32 - GUIDE_BITS)) as usize] as usize;
        while self.bounds[index] <= u64::from(quantile) {
            index += 1;
        }
        index
    }

    pub fn sample_index(&self, rng: &mut WorkloadRng) -> usize {
        self.find_index(rng.next_u32())
    }

    pub fn sample_code(&self, rng: &mut WorkloadRng) -> i64 {
        self.sample_index(rng) as i64
    }
}

/// Chooses one of a few items, with Zipf weights of exponent 1 in their order.
pub fn choose_zipf<'a, T>(items: &'a [T], rng: &mut WorkloadRng) -> &'a T {
    let weights = (1..=items.len()).map(|rank| 1.0 / rank as f64);
    &items[choose_weighted(weights, rng)]
}

/// Returns an index into a few `weights`.
pub fn choose_weighted(weights: impl IntoIterator<Item = f64>, rng: &mut WorkloadRng) -> usize {
    let distribution = rand::distr::weighted::WeightedIndex::new(weights);
    rand::RngExt::sample(rng, distribution.expect("the weights are positive"))
}

/// Returns true with a probability of `percent` in 100.
pub fn draw_percent(rng: &mut WorkloadRng, percent: u64) -> bool {
    (u64::from(rng.next_u32()) * 100) >> 32 < percent
}
