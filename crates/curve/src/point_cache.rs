//! Recently decompressed points. A square root takes about 50 times as long as a look-up.

use std::sync::{Mutex, MutexGuard, PoisonError};

use blstrs::G1Affine;

use crate::{CompressedPoint, InvalidPoint, decompress_points};

/// The slots take 4.7 MB.
const SLOT_COUNT: usize = 1 << 15;
/// More points of one list would evict those that recur. Its last ones belong to the newest rows.
const MAX_INSERTED_POINTS: usize = SLOT_COUNT / 8;

/// A direct-mapped cache. The coordinates of commitments are uniform, and a collision only evicts.
#[derive(Default)]
pub struct PointCache(Mutex<Vec<(CompressedPoint, G1Affine)>>);

fn get_slot_index(&CompressedPoint([.., high, low]): &CompressedPoint) -> usize {
    usize::from(u16::from_be_bytes([high, low])) % SLOT_COUNT
}

impl PointCache {
    fn lock_slots(&self) -> MutexGuard<'_, Vec<(CompressedPoint, G1Affine)>> {
        let mut slots = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        slots.resize(SLOT_COUNT, (CompressedPoint::IDENTITY, G1Affine::default()));
        slots
    }

    /// Returns the same as [`decompress_points`].
    pub fn decompress_points(
        &self,
        encodings: &[CompressedPoint],
    ) -> Result<Vec<G1Affine>, InvalidPoint> {
        let mut points = vec![G1Affine::default(); encodings.len()];
        let (mut missing, mut outputs, slots) = (Vec::new(), Vec::new(), self.lock_slots());
        for (encoding, output) in encodings.iter().zip(&mut points) {
            match slots.get(get_slot_index(encoding)) {
                Some((cached, point)) if cached == encoding => *output = *point,
                _ => {
                    missing.push(*encoding);
                    outputs.push(output);
                }
            }
        }
        drop(slots);
        let decompressed = decompress_points(&missing)?;
        (outputs.into_iter().zip(&decompressed)).for_each(|(output, point)| *output = *point);
        let mut slots = self.lock_slots();
        for entry in missing
            .into_iter()
            .zip(decompressed)
            .rev()
            .take(MAX_INSERTED_POINTS)
        {
            if let Some(slot) = slots.get_mut(get_slot_index(&entry.0)) {
                *slot = entry;
            }
        }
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
