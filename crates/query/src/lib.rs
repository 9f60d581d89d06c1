//! Query coordination and piece proving.
