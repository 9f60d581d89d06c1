//! Statements that the ledger executes, against a simulated network with a simulated clock.

mod dropped_tables;
mod fixture;
mod grants;
mod outages;
mod registrations;
