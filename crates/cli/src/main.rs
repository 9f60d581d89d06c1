//! The `tallyhouse` command.

fn main() {}
