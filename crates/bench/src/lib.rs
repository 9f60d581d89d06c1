//! The freight workload generator, load driver and history checker.
