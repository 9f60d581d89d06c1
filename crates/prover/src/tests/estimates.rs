//! Cost estimates follow the backend.

use tallyhouse_field::Backend;

use super::{generator::generate_instance, instance::GEOMETRY};
use crate::cost::estimate_backend_cost;

#[test]
fn slower_backends_have_longer_time_estimates_and_equal_memory_estimates() {
    let program = generate_instance(0).program;
    let estimate_cost = |backend| estimate_backend_cost(backend, GEOMETRY, &program).unwrap();
    let costs = Vec::from_iter(Backend::list_supported().into_iter().map(estimate_cost));
    for [slower, faster] in costs.array_windows() {
        assert!(slower.cpu_time > faster.cpu_time);
        assert_eq!(slower.peak_memory_bytes, faster.peak_memory_bytes);
    }
}
