//! Verification of answers and receipts, without I/O.
