//! Calls over real connections.

mod slow_responses;
mod transport;
