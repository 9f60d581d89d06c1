//! The one step of every write path at which rows get their hidden columns.

use tallyhouse_connection::Connection;
use tallyhouse_ledger_types::TableName;
use tallyhouse_row_noise::{NoiseSecret, RowPositions, RowSeed, is_seed_missing, perturb_rows};
use tallyhouse_schema::{BatchError, RowBatch};

use crate::{draft::DraftBatch, encoder::TableEncoder};

/// What decides the noise of the rows of a batch.
pub(crate) enum RowIdentities {
    /// The rows are new.
    Positions(RowPositions),
    /// The first rows replace those with these stored seeds. Any others have a new primary key.
    Revisions(Vec<RowSeed>),
}

/// Returns the secret from which this client derives the seeds of its new rows in the table whose first name
/// was `table`. Another secret
/// would give a row that is written again a second draw, so it must outlast a rotation of the key.
pub fn derive_noise_secret(connection: &Connection, table: &TableName) -> NoiseSecret {
    NoiseSecret::derive(connection.key(), table)
}

impl TableEncoder {
    /// Packs `rows`, which have the input columns, together with their hidden columns.
    pub fn encode_rows(
        &self,
        rows: RowBatch,
        identities: RowIdentities,
    ) -> Result<DraftBatch, BatchError> {
        let schema = self.stored_schema();
        let secret = derive_noise_secret(&self.client, &self.table.definition.get_first_name());
        let (mut seeds, positions) = match identities {
            RowIdentities::Positions(positions) => (Vec::new(), positions),
            RowIdentities::Revisions(seeds) => (seeds, RowPositions::default()),
        };
        for seed in seeds.iter_mut().filter(|x| is_seed_missing(schema, **x)) {
            *seed = rand::random();
        }
        let derived_seeds = secret.derive_seeds(schema, &rows, &positions);
        seeds.extend(derived_seeds.into_iter().skip(seeds.len()));
        let rows = perturb_rows(schema, rows, &seeds)?;
        let snapshot = self.get_snapshot();
        DraftBatch::encode(&rows, schema, &snapshot, &self.provisional_dictionaries)
    }
}
