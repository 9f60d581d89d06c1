//! The command, queries, payment and faults on networks of real node processes.

// The futures of the fixture nest deeper than the default limit of 128.
#![recursion_limit = "256"]

mod automatic_views;
mod backups;
#[cfg(feature = "byzantine")]
mod bad_pieces;
mod bench;
mod chain_faults;
mod changing_plans;
mod column_changes;
#[cfg(feature = "byzantine")]
mod cuboids;
mod decoders;
#[cfg(feature = "byzantine")]
mod deletions;
mod differencing;
mod differential;
mod divided_queries;
mod durability;
mod encodings;
mod endpoints;
mod fixture;
mod forgeries;
mod generations;
mod joins;
mod joint_pieces;
mod known_issues;
#[cfg(feature = "byzantine")]
mod late_coordinator;
mod mutations;
mod operator_commands;
mod outages;
mod partial_results;
mod payments;
mod percentiles;
mod perturbed_columns;
mod proof_trees;
mod queries;
#[cfg(feature = "byzantine")]
mod retention;
#[cfg(feature = "byzantine")]
mod revocation;
mod round_trips;
mod run_indexes;
mod scheduling;
mod sharing;
mod streams;
mod view_audits;
mod views;
