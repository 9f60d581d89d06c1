//! Queries, sharing and payment on a network of real node processes.

mod differential;
mod fixture;
mod forgeries;
mod payments;
mod queries;
mod sharing;
mod views;
