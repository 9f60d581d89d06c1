//! The correction of estimated CPU times by measured ones.

use std::time::Duration;

use moka::{policy::EvictionPolicy, sync::Cache};

use super::TaskKind;

const MAX_ENTRY_COUNT: u64 = 1 << 14;
/// A correction is the mean of about this many recent measurements.
const MAX_SAMPLE_COUNT: f64 = 8.0;
/// Bounds the effect of one measurement, which another node may have made up.
const MAX_STEP_RATIO: f64 = 4.0;
const MAX_RATIO: f64 = 16.0;
const MIN_SECONDS: f64 = 1e-4;

/// Work whose estimates are wrong in the same way.
#[derive(Clone, Copy)]
pub struct WorkClass {
    pub kind: TaskKind,
    /// Whether a coordinator made the estimate. It knows less about the rows than their holder.
    pub is_job: bool,
    pub shape: u64,
}

/// The kind, the estimator and the estimate's order of magnitude; and the shape, or `None` for all.
type Key = ((TaskKind, bool, u32), Option<u64>);

#[derive(Clone, Copy)]
struct Correction {
    ratio: f64,
    sample_count: f64,
}

pub struct CostModel(Cache<Key, Correction>);

impl Default for Correction {
    fn default() -> Self {
        Self {
            ratio: 1.0,
            sample_count: 0.0,
        }
    }
}

impl WorkClass {
    /// A final step as planning estimates it. The jobs of kind `Final` are key ranges.
    pub fn for_admitted_final_step(shape: u64) -> Self {
        Self {
            kind: TaskKind::Plan,
            is_job: true,
            shape,
        }
    }

    fn list_keys(self, estimate: Duration) -> [Key; 2] {
        let magnitude = (estimate.as_millis() + 1).ilog2() / 2;
        [Some(self.shape), None].map(|shape| ((self.kind, self.is_job, magnitude), shape))
    }
}

impl CostModel {
    pub fn new() -> Self {
        let builder = Cache::builder().eviction_policy(EvictionPolicy::lru());
        Self(builder.max_capacity(MAX_ENTRY_COUNT).build())
    }

    pub fn predict_seconds(&self, class: WorkClass, estimate: Duration) -> f64 {
        let correction = (class.list_keys(estimate).iter()).find_map(|key| self.0.get(key));
        estimate.as_secs_f64().max(MIN_SECONDS) * correction.unwrap_or_default().ratio
    }

    pub fn record_time(&self, class: WorkClass, estimate: Duration, measured: Duration) {
        let ratio = measured.as_secs_f64() / estimate.as_secs_f64().max(MIN_SECONDS);
        for key in class.list_keys(estimate) {
            let previous = self.0.get(&key).unwrap_or_default();
            let sample = ratio.clamp(
                previous.ratio / MAX_STEP_RATIO,
                previous.ratio * MAX_STEP_RATIO,
            );
            let sample_count = (previous.sample_count + 1.0).min(MAX_SAMPLE_COUNT);
            let mean = previous.ratio + (sample - previous.ratio) / sample_count;
            let correction = Correction {
                ratio: mean.clamp(1.0 / MAX_RATIO, MAX_RATIO),
                sample_count,
            };
            self.0.insert(key, correction);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_shape_converges_to_its_measurements_despite_an_outlier() {
        let (model, estimate) = (CostModel::new(), Duration::from_secs(1));
        let [selective, wide] = [1, 2].map(|shape| WorkClass {
            kind: TaskKind::Piece,
            is_job: true,
            shape,
        });
        for _ in 0..20 {
            model.record_time(selective, estimate, estimate / 10);
            model.record_time(wide, estimate, 3 * estimate);
        }
        model.record_time(selective, estimate, 10_000 * estimate);
        assert!((0.09..0.16).contains(&model.predict_seconds(selective, estimate)));
        assert!((2.9..3.1).contains(&model.predict_seconds(wide, estimate)));
    }
}
