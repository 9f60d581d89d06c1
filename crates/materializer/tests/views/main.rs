//! Answers that read views, with real proofs against a signed state.

mod answers;
mod cuboids;
mod exchange;
mod extremes;
mod fixture;
mod forgeries;
mod formats;
mod generations;
mod grouping;
mod measures;
mod row_noise;
mod runs;
mod samples;
mod separators;
mod sizes;
mod verification;
