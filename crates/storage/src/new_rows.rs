//! The perturbed values of the rows that a batch adds.

use tallyhouse_ledger_types::BatchInfo;
use tallyhouse_row_noise::{
    NoiseSecret, RowPositions, RowSeed, check_perturbed_rows, fill_hidden_columns, is_seed_missing,
    read_seeds,
};
use tallyhouse_schema::{Dictionaries, EncodedRows, TableSchema};

use crate::{batch::count_packed_vectors, unpack_rows};

/// As [`unpack_rows`], for the new rows of the batch with `info` and `salt`. It also checks their perturbed
/// values, or computes them if the writer's schema is from before the table had any. The first rows replace
/// stored ones with `replaced_seeds`, which they keep.
///
/// # Soundness
///
/// `salt` is that of `info.content_digest`. So the writer determines the draws, and no node can choose them.
pub fn unpack_new_rows(
    bytes: &[u8],
    (info, salt): (&BatchInfo, [u8; 32]),
    (schema, dictionaries): (&TableSchema, &Dictionaries),
    replaced_seeds: &[RowSeed],
) -> Result<EncodedRows, String> {
    let mut rows = unpack_rows(bytes, info.row_count as usize, schema, dictionaries)?;
    let keep_seeds = |mut seeds: Vec<RowSeed>| {
        for (seed, replaced) in seeds.iter_mut().zip(replaced_seeds) {
            if !is_seed_missing(schema, *replaced) {
                *seed = *replaced;
            }
        }
        seeds
    };
    if count_packed_vectors(bytes) < schema.count_migrated_vectors() {
        let positions = RowPositions::from_range(info.content_digest, 0..info.row_count.into());
        let seeds = NoiseSecret::for_nodes(salt).derive_position_seeds(&positions);
        fill_hidden_columns(schema, &mut rows, &keep_seeds(seeds));
        return Ok(rows);
    }
    let seeds = read_seeds(schema, &rows).unwrap_or_default();
    if seeds.iter().any(|seed| is_seed_missing(schema, *seed)) {
        return Err("a row has no seed for its noise".into());
    }
    if keep_seeds(seeds.clone()) != seeds {
        return Err("an update changes the seed of a row's noise".into());
    }
    check_perturbed_rows(schema, &rows).map(|()| rows)
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger_types::SessionId;
    use tallyhouse_primitives::{Digest, Identity};
    use tallyhouse_row_noise::perturb_rows;
    use tallyhouse_schema::{Column, ColumnChange, DataType, Layout, Role, RowBatch, Value};

    use super::*;
    use crate::pack_table_rows;

    /// Returns a schema of one measure, the pending one and the switched one.
    fn build_schemas(has_seed: bool) -> [TableSchema; 3] {
        let column = Column {
            is_nullable: false,
            ..Column::new("x", DataType::Integer, Role::Measure)
        };
        let earlier = TableSchema::new(vec![column]).unwrap();
        let change = ColumnChange::AddRowNoise {
            noise: Default::default(),
            measures: Default::default(),
            has_seed,
        };
        let pending = earlier.apply_change(&change).unwrap();
        let switched = pending.finish_noise_migration().unwrap();
        [earlier, pending, switched]
    }

    /// Returns what replicas of a table with `schema` store for two rows of `value`.
    fn write_rows(
        (writer_schema, value, seed): (&TableSchema, i128, RowSeed),
        schema: &TableSchema,
        salt: u8,
        replaced_seeds: &[RowSeed],
    ) -> Result<EncodedRows, String> {
        let rows = RowBatch::from_rows(1, vec![vec![Value::Integer(value)]; 2]);
        // A vector of zeros would be omitted.
        let second_seed = seed.max(1);
        let (rows, dictionaries) = (
            perturb_rows(writer_schema, rows, &[seed, second_seed]).unwrap(),
            Dictionaries::new(),
        );
        let bytes = pack_table_rows(
            rows.encode(writer_schema, &dictionaries).unwrap(),
            writer_schema,
        );
        let info = BatchInfo {
            writer: Identity([0; 32]),
            session: SessionId {
                expires_at_ms: 0,
                nonce: [0; 16],
            },
            upsert: None,
            sequence: 0,
            content_digest: Digest::default(),
            preconditions: Default::default(),
            fence_count: 0,
            feed: None,
            row_count: 2,
        };
        let rows = unpack_new_rows(
            &bytes,
            (&info, [salt; 32]),
            (schema, &dictionaries),
            replaced_seeds,
        )?;
        check_perturbed_rows(schema, &rows).unwrap();
        Ok(rows)
    }

    #[test]
    fn a_revision_keeps_the_seed_of_its_row_if_that_has_one() {
        let [earlier, pending, switched] = &build_schemas(true);
        let write_seeds = |writer_schema, schema, salt, replaced_seed| {
            let rows = write_rows((writer_schema, 1_000, 5), schema, salt, &[replaced_seed]);
            read_seeds(schema, &rows.ok()?)
        };
        let [first, second] = [1, 2].map(|salt| write_seeds(earlier, switched, salt, 7).unwrap());
        assert!([first[0], second[0]] == [7; 2] && first[1] != second[1]);
        assert_ne!(write_seeds(earlier, pending, 1, 0).unwrap()[0], 0);
        assert_eq!(write_seeds(pending, pending, 1, 0), Some(vec![5; 2]));
        assert_eq!(write_seeds(pending, pending, 1, 7), None);
        // A batch that is delayed until the switch must be refused for its segments, which its writer can resolve.
        assert!(write_seeds(pending, switched, 1, 0).is_some());
        assert!(write_rows((switched, 1_000, 0), switched, 1, &[]).is_err());
    }

    #[test]
    fn replicas_do_not_draw_again_where_a_writer_drew_zeros() {
        let [earlier, _, schema] = &build_schemas(false);
        let write_values = |writer_schema, seed, salt| {
            let rows = write_rows((writer_schema, 0, seed), schema, salt, &[]).unwrap();
            rows.read_integers(&Layout::new(schema).columns()[1])
        };
        let seed = (1..)
            .find(|x| write_values(schema, *x, 0) == [0; 2])
            .unwrap();
        assert!((0..20).all(|salt| write_values(schema, seed, salt) == [0; 2]));
        assert!((0..20).any(|salt| write_values(earlier, seed, salt) != [0; 2]));
    }
}
