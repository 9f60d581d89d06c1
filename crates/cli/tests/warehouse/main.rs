//! The command, queries, payment and faults on networks of real node processes.

// The futures of the fixture nest deeper than the default limit of 128.
#![recursion_limit = "256"]

#[cfg(feature = "byzantine")]
mod bad_pieces;
mod bench;
mod chain_faults;
mod changing_plans;
mod decoders;
mod differencing;
mod differential;
mod durability;
mod endpoints;
mod fixture;
mod forgeries;
<<<<<<< HEAD
mod known_issues;
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
=======
mod generations;
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
mod mutations;
mod operator_commands;
mod outages;
mod partial_results;
mod payments;
mod proof_trees;
mod queries;
#[cfg(feature = "byzantine")]
mod revocation;
mod scheduling;
mod sharing;
mod view_audits;
mod views;
