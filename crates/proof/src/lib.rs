//! Zero-knowledge proofs of constraint programs over committed vectors.
