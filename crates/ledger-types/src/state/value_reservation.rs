//! Dictionary capacity that is kept for the values which a write has yet to register.

use std::{collections::BTreeSet, sync::Arc};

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
    /// 0 once it is released.
    pub expires_at_ms: u64,
}

/// The part of a reservation that is for the same values as the reservation `other`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationOverlap {
    pub other: ValueReservationId,
    pub usage: DictionaryUsage,
}

impl ValueReservation {
    /// Returns this reservation, the one of `reservations` that it overlaps, and so on.
    fn iter_overlap_chain<'a>(
        &'a self,
        reservations: &'a [Arc<Self>],
    ) -> impl Iterator<Item = &'a Self> {
        let find_next = |reservation: &&Self| {
            let id = reservation.overlap.as_ref()?.other;
            reservations.iter().map(Arc::as_ref).find(|x| x.id == id)
        };
        std::iter::successors(Some(self), find_next).take(reservations.len())
    }

    /// Returns whether the reservation `id` would close a cycle by overlapping this one. In a cycle,
    /// no reservation would keep the capacity.
    pub fn would_close_cycle(&self, id: ValueReservationId, reservations: &[Arc<Self>]) -> bool {
        self.iter_overlap_chain(reservations)
            .any(|x| x.id == id || x.overlap.as_ref().is_some_and(|x| x.other == id))
    }

    /// Removes the reservations that have ended at `timestamp_ms`, unless a remaining one overlaps
    /// them. The values of such a one would otherwise count once for each overlap.
    pub fn remove_unneeded(reservations: &mut Vec<Arc<Self>>, timestamp_ms: u64) {
        if reservations.iter().all(|x| x.expires_at_ms > timestamp_ms) {
            return;
        }
        let mut needed_ids = BTreeSet::new();
        for reservation in reservations
            .iter()
            .filter(|x| x.expires_at_ms > timestamp_ms)
        {
            for other in reservation.iter_overlap_chain(reservations) {
                if !needed_ids.insert(other.id) {
                    break;
                }
            }
        }
        reservations.retain(|x| needed_ids.contains(&x.id));
    }

    /// Returns the part of `usage` for which another of `reservations` keeps the capacity.
    pub fn find_shared_usage(&self, reservations: &[Arc<Self>]) -> Option<&DictionaryUsage> {
        let overlap = self.overlap.as_ref()?;
        let other = reservations.iter().find(|x| x.id == overlap.other)?;
        // Fingerprints alone keep no capacity.
        (!other.usage.value_counts.is_empty()).then_some(&overlap.usage)
    }
}

pub fn compute_value_fingerprint(column: ColumnIndex, value: &Value) -> u64 {
    let digest = Digest::hash_value("tallyhouse/value-fingerprint/v1", &(column, value));
    (digest.0.first_chunk()).map_or(0, |bytes| u64::from_le_bytes(*bytes))
}
