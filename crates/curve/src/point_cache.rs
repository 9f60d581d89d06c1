//! Recently decompressed points. A square root takes about 50 times as long as a look-up.

use std::sync::{Mutex, MutexGuard, PoisonError};

use blstrs::G1Affine;

use crate::{CompressedPoint, InvalidPoint, decompress_points};

/// A full cache takes 4.7 MB.
const SLOT_COUNT: usize = 1 << 15;
/// More points of one list would evict those that recur. Its last ones belong to the newest rows.
const MAX_INSERTED_POINTS: usize = SLOT_COUNT / 8;

/// A direct-mapped cache. The coordinates of commitments are uniform, and a collision only evicts.
#[derive(Default)]
pub struct PointCache(Mutex<Slots>);

type Entry = (CompressedPoint, G1Affine);

/// Only used slots have an entry, so a process that verifies one answer touches little memory.
#[derive(Default)]
struct Slots {
    /// For each slot, its index in `entries`, or `u16::MAX`.
    entry_indexes: Vec<u16>,
    entries: Vec<Entry>,
}

impl Slots {
    fn find_point(&self, encoding: &CompressedPoint) -> Option<G1Affine> {
        let index = self.entry_indexes.get(get_slot_index(encoding))?;
        let (cached, point) = self.entries.get(usize::from(*index))?;
        (cached == encoding).then_some(*point)
    }

    fn insert_entry(&mut self, entry: Entry) {
        self.entry_indexes.resize(SLOT_COUNT, u16::MAX);
        let Some(index) = self.entry_indexes.get_mut(get_slot_index(&entry.0)) else {
            return;
        };
        match self.entries.get_mut(usize::from(*index)) {
            Some(evicted) => *evicted = entry,
            None => {
                *index = self.entries.len() as u16;
                self.entries.push(entry);
            }
        }
    }
}

fn get_slot_index(&CompressedPoint([.., high, low]): &CompressedPoint) -> usize {
    usize::from(u16::from_be_bytes([high, low])) % SLOT_COUNT
}

impl PointCache {
    fn lock_slots(&self) -> MutexGuard<'_, Slots> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the same as [`decompress_points`].
    pub fn decompress_points(
        &self,
        encodings: &[CompressedPoint],
    ) -> Result<Vec<G1Affine>, InvalidPoint> {
        let mut points = vec![G1Affine::default(); encodings.len()];
        let (mut missing, mut outputs, slots) = (Vec::new(), Vec::new(), self.lock_slots());
        for (encoding, output) in encodings.iter().zip(&mut points) {
            match slots.find_point(encoding) {
                Some(point) => *output = point,
                None => {
                    missing.push(*encoding);
                    outputs.push(output);
                }
            }
        }
        drop(slots);
        let decompressed = decompress_points(&missing)?;
        (outputs.into_iter().zip(&decompressed)).for_each(|(output, point)| *output = *point);
        let mut slots = self.lock_slots();
        let entries = missing.into_iter().zip(decompressed).rev();
        entries
            .take(MAX_INSERTED_POINTS)
            .for_each(|entry| slots.insert_entry(entry));
        Ok(points)
    }
}

#[cfg(test)]
mod tests {
    use group::CurveAffine;

    use super::*;

    #[test]
    fn cached_points_keep_their_sign_and_invalid_ones_stay_invalid() {
        let (cache, generator) = (PointCache::default(), G1Affine::generator());
        let [positive, negative] = [generator, -generator].map(CompressedPoint::from);
        let invalid = CompressedPoint([0xff; 48]);
        for list in [
            &[positive][..],
            &[negative, positive, CompressedPoint::IDENTITY],
            &[positive, invalid],
            &[invalid],
            &[CompressedPoint::IDENTITY, negative],
        ] {
            assert_eq!(cache.decompress_points(list), decompress_points(list));
        }
    }
}
