//! From a row's identity to its seed, and from that to its draws. Neither depends on a measure.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;
use tallyhouse_ledger_types::TableName;
use tallyhouse_primitives::{Digest, SigningKey};
use tallyhouse_schema::{RowBatch, TableSchema};

use crate::grid::Draw;

/// Determines all draws of one row. A mutable table stores it.
pub type RowSeed = i64;

/// The secret of one writer in one table.
#[derive(Clone, Serialize, Deserialize)]
pub struct NoiseSecret(Digest);

/// Identifies rows that have neither a primary key nor a unique identifier.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RowPositions {
    /// The id of a load, the partition of a feed, or a random value.
    pub source: Digest,
    /// That of each row in the source. Rows with equal positions get the same draws.
    pub indexes: Vec<u64>,
}

impl RowPositions {
    pub fn from_range(source: Digest, indexes: Range<u64>) -> Self {
        Self {
            source,
            indexes: indexes.collect(),
        }
    }
}

impl NoiseSecret {
    /// It depends on the table's first name instead of its id, so that a table which is dropped, created and
    /// loaded again gives buyers no second draw.
    pub fn derive(key: &SigningKey, table: &TableName) -> Self {
        let input = (key.to_seed(), table);
        Self(Digest::hash_value("tallyhouse/noise-secret/v6", &input))
    }

    /// Returns the secret of rows that nodes perturb, because their writer did not know of the noise. No buyer
    /// may know `secret`.
    pub fn for_nodes(secret: [u8; 32]) -> Self {
        Self(Digest::hash_value(
            "tallyhouse/node-noise-secret/v6",
            &secret,
        ))
    }

    /// Returns the seed of each of `rows`, which have the input columns of `schema`. A row's identity is
    /// its primary key, or else its unique identifier, or else its position.
    pub fn derive_seeds(
        &self,
        schema: &TableSchema,
        rows: &RowBatch,
        positions: &RowPositions,
    ) -> Vec<RowSeed> {
        let Some(noise) = schema.stored_noise() else {
            return Vec::new();
        };
        // These columns are never added later, so no hidden column precedes them.
        let mut columns = schema.list_key_columns();
        columns.extend(noise.unique_identifier);
        if columns.is_empty() {
            return self.derive_position_seeds(positions);
        }
        let key = Digest::hash_value("tallyhouse/noise-identity/v6", &self.0);
        let mut bytes = Vec::new();
        let derive_seed = |row: usize| {
            bytes.clear();
            for column in &columns {
                rows.columns[usize::from(*column)][row].append_digest_input(&mut bytes);
            }
            let hash = blake3::keyed_hash(&key.0, &bytes);
            RowSeed::from_le_bytes(hash.as_bytes().as_chunks().0[0])
        };
        (0..rows.row_count()).map(derive_seed).collect()
    }

    pub fn derive_position_seeds(&self, positions: &RowPositions) -> Vec<RowSeed> {
        let key = Digest::hash_value("tallyhouse/noise-source/v6", &(self.0, positions.source));
        let mut output = blake3::Hasher::new_keyed(&key.0).finalize_xof();
        let mut seeds = vec![[0; size_of::<RowSeed>()]; positions.indexes.len()];
        let mut remaining = &mut seeds[..];
        for run in (positions.indexes).chunk_by(|x, next| x.checked_add(1) == Some(*next)) {
            let run_seeds;
            (run_seeds, remaining) = remaining.split_at_mut(run.len());
            output.set_position(run[0].wrapping_mul(size_of::<RowSeed>() as u64));
            output.fill(run_seeds.as_flattened_mut());
        }
        seeds.into_iter().map(RowSeed::from_le_bytes).collect()
    }

    /// Returns `rows`, which have the input columns of `schema`, as this writer first stores them.
    pub fn perturb_new_rows(
        &self,
        schema: &TableSchema,
        rows: RowBatch,
        positions: &RowPositions,
    ) -> Result<RowBatch, tallyhouse_schema::BatchError> {
        let seeds = self.derive_seeds(schema, &rows, positions);
        crate::perturb_rows(schema, rows, &seeds)
    }
}

/// Selects the draw of one perturbed column from those of each row.
#[derive(Clone, Copy)]
pub(crate) struct DrawLabel([u8; 8]);

impl DrawLabel {
    pub fn new(draw_key: u64, threshold: Option<i128>) -> Self {
        let digest = Digest::hash_value("tallyhouse/draw-label/v6", &(draw_key, threshold));
        Self(digest.0.as_chunks().0[0])
    }

    /// A perturbed value shows much of its draw, so the row's other draws need a pseudorandom function.
    #[inline]
    pub fn derive_draw(self, seed: RowSeed) -> Draw {
        Draw(
            SipHasher24::new_with_keys(seed as u64, 0)
                .hash(&self.0)
                .as_u128(),
        )
    }
}
