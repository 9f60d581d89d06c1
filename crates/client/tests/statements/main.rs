//! Statements that the ledger executes, against a simulated network with a simulated clock.

mod fixture;
mod grants;
mod outages;
