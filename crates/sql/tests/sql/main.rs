//! SQL against PostgreSQL, plan shapes and limits.

mod cancellation;
mod differential;
mod distant_dates;
mod divided_sums;
mod earlier_formats;
mod freight;
mod grant_options;
mod hidden_join_inputs;
mod interval_fields;
mod large_joins;
mod limits;
mod margins;
mod nesting;
mod noise;
mod noise_functions;
mod noise_seeds;
mod parameters;
mod plans;
mod prices;
mod qualified_columns;
mod sqllogictest;
mod statements;
mod tpch;
mod views;
mod withheld;
mod zoned_bounds;
