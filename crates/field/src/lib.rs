//! Scalar and packed arithmetic in the BLS12-381 scalar field.
