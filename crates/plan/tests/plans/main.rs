//! Validation of plans, and the grant policy.

mod allowance;
mod extensions;
mod policy;
mod validation;
