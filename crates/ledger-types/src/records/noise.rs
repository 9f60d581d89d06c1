//! The nodes' part of a table's noise key.

use serde::{Deserialize, Serialize};
use tallyhouse_curve::CompressedPoint;
use tallyhouse_primitives::Signable;

use crate::TableId;

/// A node signs this once it has stored the secret that opens `commitment`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoiseCommitment {
    pub table: TableId,
    pub commitment: CompressedPoint,
}

impl Signable for NoiseCommitment {
    const NAMESPACE: &'static str = "tallyhouse/noise-commitment/v4";
}
