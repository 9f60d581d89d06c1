//! Row noise, without I/O: the perturbed values that a writer stores beside each measure, and the check
//! that replicas make of them. See `journal/row-noise.md`.
//!
//! A row's identity and its writer's [`NoiseSecret`] give the row's seed. The seed and the measures give
//! the hidden columns ([`perturb_rows`]), with the same result on every platform.

mod grid;
mod rows;
mod seeds;

pub use rows::{
    check_perturbed_rows, fill_hidden_columns, is_seed_missing, perturb_rows, read_seeds,
};
pub use seeds::{NoiseSecret, RowPositions, RowSeed};
