//! Durable storage of rows and their commitments.
