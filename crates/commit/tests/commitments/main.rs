//! Key files and openings.

mod key_files;
mod openings;
