//! Seeded fuzzing of decoders and of the code behind them.
//!
//! Linking this crate installs a counting global allocator, so it is only ever a dev-dependency.
//! `TALLYHOUSE_FUZZ_ROUNDS` sets the number of random inputs per decoder.

mod decoder;
mod generator;
mod mutation;
mod pins;

pub use decoder::{fuzz_decoder, fuzz_type};
pub use mutation::{check_mutations, list_mutations, mutate_bytes};
pub use pins::EncodingPins;
