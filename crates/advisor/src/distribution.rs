//! Estimates of the number of groups, from the frequencies of each key's values.
//!
//! Keys count as independent. Correlated ones have fewer groups, so the estimate errs on the safe side.

/// Smaller probabilities than 2 to the minus this share the last bin.
const BIN_COUNT: usize = 64;

/// Each entry is a number of values, and the probability that a row has a given one of them.
#[derive(Debug, Clone)]
pub(crate) struct Distribution(Vec<(f64, f64)>);

impl Distribution {
    /// Combines the probabilities that have the same binary exponent.
    fn new(entries: impl Iterator<Item = (f64, f64)>) -> Self {
        let mut bins = [(0.0, 0.0); BIN_COUNT];
        entries.for_each(|(value_count, probability)| {
            let exponent = libm::ilogb(probability).unsigned_abs() as usize;
            let bin = &mut bins[exponent.min(BIN_COUNT - 1)];
            *bin = (bin.0 + value_count, bin.1 + value_count * probability);
        });
        let bins = bins.into_iter().filter(|(count, _)| *count > 0.0);
        Self(bins.map(|(count, mass)| (count, mass / count)).collect())
    }

    pub fn from_constant() -> Self {
        Self(vec![(1.0, 1.0)])
    }

    /// The values that occur once in `sample` also stand for those that it misses (Chao's estimator).
    pub fn from_sample<T: Ord>(mut sample: Vec<T>) -> Self {
        sample.sort_unstable();
        let counts = Vec::from_iter(sample.chunk_by(T::eq).map(<[T]>::len));
        let [singles, doubles] = [1, 2].map(|x| counts.iter().filter(|y| **y == x).count() as f64);
        Self::new(counts.iter().map(|count| {
            let value_count = match count {
                1 => 1.0 + (singles - 1.0) / (2.0 * doubles + 2.0),
                _ => 1.0,
            };
            (
                value_count,
                *count as f64 / sample.len() as f64 / value_count,
            )
        }))
    }

    /// Returns the distribution of pairs of values.
    pub fn join_with(&self, other: &Self) -> Self {
        Self::new((self.0.iter()).flat_map(|x| other.0.iter().map(|y| (x.0 * y.0, x.1 * y.1))))
    }

    /// Returns the sum of all values' probabilities, each raised to `exponent`.
    pub fn sum_powers(&self, exponent: f64) -> f64 {
        let powers = self.0.iter();
        (powers.map(|(count, probability)| count * libm::pow(*probability, exponent))).sum()
    }

    /// Returns the expected number of distinct values in `row_count` rows.
    pub fn count_groups(&self, row_count: f64) -> f64 {
        (self
            .0
            .iter()
            .map(|(count, probability)| -count * libm::expm1(-probability * row_count)))
        .sum()
    }
}
