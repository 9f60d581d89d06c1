//! The replicated state machine, headers, certificates and state proofs.
