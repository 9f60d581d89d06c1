//! Answers that read views, with real proofs against a signed state.

mod answers;
mod exchange;
mod fixture;
mod forgeries;
mod separators;
mod sizes;
mod verification;
