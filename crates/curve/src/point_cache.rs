//! Recently decompressed points. A square root takes about 50 times as long as a look-up.

use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard, PoisonError},
};

use blstrs::G1Affine;

use crate::{CompressedPoint, InvalidPoint, decompress_points};

/// Fills a hash table of 4.8 MB.
const GENERATION_CAPACITY: usize = 28_672;
/// A larger list would evict the points that recur.
const MAX_CACHED_LIST_LENGTH: usize = GENERATION_CAPACITY / 4;

/// The newer generation comes first.
type Generations = [HashMap<CompressedPoint, G1Affine>; 2];

#[derive(Default)]
pub struct PointCache(Mutex<Generations>);

impl PointCache {
    fn lock_generations(&self) -> MutexGuard<'_, Generations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the same as [`decompress_points`].
    pub fn decompress_points(
        &self,
        encodings: &[CompressedPoint],
    ) -> Result<Vec<G1Affine>, InvalidPoint> {
        if encodings.len() > MAX_CACHED_LIST_LENGTH {
            return decompress_points(encodings);
        }
        let (mut points, mut missing_indexes) =
            (vec![G1Affine::default(); encodings.len()], Vec::new());
        let generations = self.lock_generations();
        for (index, encoding) in encodings.iter().enumerate() {
            match generations.iter().find_map(|table| table.get(encoding)) {
                Some(point) => points[index] = *point,
                None => missing_indexes.push(index),
            }
        }
        drop(generations);
        let missing = Vec::from_iter(missing_indexes.iter().map(|index| encodings[*index]));
        for (index, point) in missing_indexes
            .into_iter()
            .zip(decompress_points(&missing)?)
        {
            points[index] = point;
        }
        let [newer, older] = &mut *self.lock_generations();
        if newer.len() + encodings.len() > GENERATION_CAPACITY {
            std::mem::swap(newer, older);
            newer.clear();
        }
        newer.extend(encodings.iter().zip(&points));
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
