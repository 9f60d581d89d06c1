//! BLS12-381 points, multi-scalar multiplication and pairings.
