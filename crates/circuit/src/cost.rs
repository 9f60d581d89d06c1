//! The cost model. Its constants select among equivalent circuits, so changing one changes the
//! proof format.

use tallyhouse_primitives::{Geometry, Level};

use crate::{
    CircuitError,
    builder::{Builder, Circuit, Role},
};

/// One row of one interaction or virtual look-up.
pub(crate) const LEAF_NS: u64 = 40;
/// One committed cell of at most 16 bits.
pub(crate) const SMALL_CELL_NS: u64 = 100;
/// One committed field element, such as an entry of a virtual look-up's pushforward.
const FULL_WIDTH_CELL_NS: u64 = 1_200;
/// One row of one factor in the row sumcheck.
pub(crate) const FACTOR_NS: u64 = 25;
/// One public value, which both the prover and the verifier compute.
pub(crate) const PUBLIC_CELL_NS: u64 = 100;
/// The fixed cost of virtual look-ups per row of a page. It includes a charge for the second
/// fraction tree's share of the proof, 6 to 13 KB.
const LOOKUP_PHASE_NS_PER_PAGE_ROW: u64 = 2_000;

/// The prover's integer copies and temporary values for one witness cell.
const WITNESS_CELL_BYTES: u64 = 24;

/// The resources that proving needs, besides the memory of its inputs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Cost {
    /// The number of groups is hidden, so this is the geometric mean of the time for a few thousand
    /// and the time for the most that there can be.
    pub cpu_nanoseconds: u64,
    /// For the largest possible number of groups.
    pub memory_bytes: u64,
}

/// Returns the cost of a look-up in a table of `length` entries from `row_count` rows: if it is
/// virtual, and if its results are committed.
pub(crate) fn estimate_lookup(geometry: Geometry, row_count: usize, length: usize) -> (u64, u64) {
    let (row_count, length) = (row_count as u64, length as u64);
    let fixed_cost = geometry.row_capacity(Level::Page) as u64 * LOOKUP_PHASE_NS_PER_PAGE_ROW;
    (
        fixed_cost + row_count * LEAF_NS + length * FULL_WIDTH_CELL_NS,
        (row_count + length) * (LEAF_NS + SMALL_CELL_NS),
    )
}

/// Estimates the cost of the circuit that `build` adds to a builder.
pub(crate) fn estimate_cost(
    geometry: Geometry,
    build: impl for<'a> Fn(&'a Builder<'a>) -> Result<(), CircuitError>,
) -> Result<Cost, CircuitError> {
    let build_circuit = |is_worst_case: bool| -> Result<Circuit, CircuitError> {
        let builder = Builder::new(geometry, Role::Estimator { is_worst_case });
        build(&builder)?;
        Ok(builder.finish())
    };
    let typical = build_circuit(false)?;
    if typical.program.tables.is_empty() {
        return Ok(Cost::default());
    }
    let typical_cost = tallyhouse_proof::estimate_cost(geometry, &typical.program)?;
    let largest = match typical.capacity_classes[..] {
        [] => typical,
        _ => build_circuit(true)?,
    };
    // A worst case beyond the program limits does not make the typical case unprovable.
    let largest_cost = tallyhouse_proof::estimate_cost(geometry, &largest.program);
    let (largest_time, proof_bytes) = largest_cost.map_or((typical_cost.cpu_time, u64::MAX), |x| {
        (x.cpu_time, x.peak_memory_bytes)
    });
    let witnesses = largest.program.witnesses.iter();
    let cell_count = witnesses.fold(0u64, |sum, x| sum.saturating_add(x.row_count as u64));
    Ok(Cost {
        cpu_nanoseconds: (typical_cost.cpu_time.as_nanos() * largest_time.as_nanos()).isqrt()
            as u64,
        memory_bytes: proof_bytes.saturating_add(cell_count.saturating_mul(WITNESS_CELL_BYTES)),
    })
}
