//! Queries, sharing and payment on a network of real node processes.

mod differential;
mod endpoints;
mod fixture;
mod forgeries;
mod mutations;
mod outages;
mod payments;
mod queries;
#[cfg(feature = "byzantine")]
mod revocation;
mod sharing;
mod views;
