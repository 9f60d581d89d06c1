//! Dictionary capacity that is kept for the values which a write has yet to register.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, Identity};
use tallyhouse_schema::{ColumnIndex, Value};

use crate::{DictionaryUsage, Grantee};

pub const VALUE_RESERVATION_LIFETIME_MS: u64 = 120_000;
/// The limit on the length of one page of fingerprints.
pub const MAX_PAGE_FINGERPRINTS: usize = 16_384;

/// The writer and the nonce.
pub type ValueReservationId = (Identity, [u8; 16]);
/// Results of [`compute_value_fingerprint`], in ascending order.
pub type FingerprintPage = Arc<Vec<u64>>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueReservation {
    pub id: ValueReservationId,
    /// `None` for the owner.
    pub grantee: Option<Grantee>,
    pub usage: DictionaryUsage,
    pub overlap: Option<ReservationOverlap>,
    pub expires_at_ms: u64,
}

/// The part of a reservation that is for the same values as the reservation `other`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationOverlap {
    pub other: ValueReservationId,
    pub usage: DictionaryUsage,
}

impl ValueReservation {
    /// Returns the part of `usage` for which another of `reservations` keeps the capacity.
    pub fn find_shared_usage(&self, reservations: &[Arc<Self>]) -> Option<&DictionaryUsage> {
        let overlap = self.overlap.as_ref()?;
        let other = reservations.iter().find(|x| x.id == overlap.other)?;
        // A resumed load publishes its fingerprints before it reserves again.
        (!other.usage.value_counts.is_empty()).then_some(&overlap.usage)
    }
}

pub fn compute_value_fingerprint(column: ColumnIndex, value: &Value) -> u64 {
    let digest = Digest::hash_value("tallyhouse/value-fingerprint/v1", &(column, value));
    (digest.0.first_chunk()).map_or(0, |bytes| u64::from_le_bytes(*bytes))
}
