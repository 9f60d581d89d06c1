//! Provable query plans and the grant policy.
