//! Reading of input files.

mod formats;
mod misreads;
