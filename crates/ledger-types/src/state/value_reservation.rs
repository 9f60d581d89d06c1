//! Dictionary capacity that is kept for the values which a write has yet to register.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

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

    /// Returns the index of the one of `reservations` that keeps the capacity for the overlap.
    fn find_overlapped_index(&self, reservations: &[Arc<Self>]) -> Option<usize> {
        let id = self.overlap.as_ref()?.other;
        // Fingerprints alone keep no capacity.
        (reservations.iter()).position(|x| x.id == id && !x.usage.value_counts.is_empty())
    }
}

/// Reservations with their overlaps resolved.
pub(super) struct OverlapGraph<'a> {
    timestamp_ms: u64,
    /// Each reservation with its index, and the one that it overlaps, which comes later.
    edges: Vec<(IndexedReservation<'a>, Option<IndexedReservation<'a>>)>,
}

type IndexedReservation<'a> = (usize, &'a Arc<ValueReservation>);

impl<'a> OverlapGraph<'a> {
    pub fn new(reservations: &'a [Arc<ValueReservation>], timestamp_ms: u64) -> Self {
        let targets = Vec::from_iter(reservations.iter().map(|reservation| {
            let index = reservation.find_overlapped_index(reservations)?;
            Some((index, reservations.get(index)?))
        }));
        let mut edges = Vec::from_iter(reservations.iter().enumerate().zip(targets.clone()));
        edges.sort_by_cached_key(|&(_, target)| {
            let chain = std::iter::successors(target, |(index, _)| *targets.get(*index)?);
            Reverse(chain.take(targets.len()).count())
        });
        Self {
            timestamp_ms,
            edges,
        }
    }

    /// Returns each grantee's total of `get_amount`, of which the table has `registered_amount`. An
    /// overlap counts once, and a reservation that has ended counts only as far as others overlap it.
    pub fn sum_by_grantee(
        &self,
        registered_amount: u64,
        get_amount: &dyn Fn(&DictionaryUsage) -> u64,
    ) -> BTreeMap<Option<Grantee>, u128> {
        let has_ended = |x: &ValueReservation| x.expires_at_ms <= self.timestamp_ms;
        let (mut totals, mut overlapped_amounts) = (BTreeMap::new(), BTreeMap::<_, u64>::new());
        for &((index, reservation), target) in &self.edges {
            let max_amount = match has_ended(reservation) {
                true => overlapped_amounts.remove(&index).unwrap_or(0),
                false => u64::MAX,
            };
            let mut amount = get_amount(&reservation.usage);
            if let Some(((target_index, target), overlap)) =
                target.zip(reservation.overlap.as_ref())
            {
                let mut shared_amount = get_amount(&overlap.usage).min(amount);
                if has_ended(target) {
                    // Each value of a true overlap is still in the target, or is registered.
                    let max_shared_amount =
                        get_amount(&target.usage).saturating_add(registered_amount);
                    shared_amount = shared_amount.min(max_shared_amount);
                    let overlapped_amount = overlapped_amounts.entry(target_index).or_default();
                    *overlapped_amount =
                        overlapped_amount.saturating_add(shared_amount.min(max_amount));
                }
                amount -= shared_amount;
            }
            *totals.entry(reservation.grantee).or_default() += u128::from(amount.min(max_amount));
        }
        totals
    }
}

pub fn compute_value_fingerprint(column: ColumnIndex, value: &Value) -> u64 {
    let digest = Digest::hash_value("tallyhouse/value-fingerprint/v1", &(column, value));
    (digest.0.first_chunk()).map_or(0, |bytes| u64::from_le_bytes(*bytes))
}
