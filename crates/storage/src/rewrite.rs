//! The deterministic function from the inputs of a rewrite to its outputs.

mod selection;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use tallyhouse_commit::ProverKey;
use tallyhouse_ledger_types::{
    LaneId, Rewrite, RewriteJob, RewriteOutput, SegmentId, TableDefinition, Unit,
};
use tallyhouse_primitives::{Digest, Geometry, I256, Identity, IntSlice, IntVector, Level};
use tallyhouse_row_noise::{NoiseSecret, RowPositions, fill_hidden_columns};
use tallyhouse_schema::{Dictionaries, EncodedRows, Layout, VectorIndex, encode_text};

use self::selection::{Piece, Selection};
use crate::{
    Append, BlockPrefix, Object, RowLabel, StorageError, Store, build_units, clear_dropped_columns,
    concatenate_vectors, extend_open_units, get_max_batch_rows,
};

/// What a rewrite reads of a state in which `job` is current.
pub struct RewriteInputs {
    pub geometry: Geometry,
    pub job: Arc<RewriteJob>,
    pub definition: Arc<TableDefinition>,
    pub dictionaries: Arc<Dictionaries>,
    /// The units of each input of `job`, in row order.
    pub units: BTreeMap<SegmentId, Vec<Arc<Unit>>>,
}

/// Builds the outputs one batch of rows at a time. Besides that batch, it keeps about two bytes for each row.
pub struct Rewriter {
    inputs: RewriteInputs,
    seed: [u8; 32],
    /// The rows that have yet to be written.
    pieces: VecDeque<Piece>,
    rewrite: Rewrite,
    /// The units of the last output, while it can take further rows.
    open_units: Vec<Arc<Unit>>,
}

/// The rows of one append to an output.
#[derive(Default)]
struct OutputRows {
    batches: Vec<(Identity, EncodedRows)>,
    labels: Vec<RowLabel>,
}

fn iter_wide_values(vectors: &[IntVector]) -> impl Iterator<Item = &I256> {
    vectors.iter().flat_map(|vector| match vector.as_slice() {
        IntSlice::Wide(values) => values,
        _ => &[],
    })
}

impl RewriteInputs {
    /// Returns the secret from which the outputs' blinders and salts derive. It needs the secret of every input,
    /// and covers everything that determines the rows, so no two different outputs have the same.
    fn derive_seed(&self, store: &Store) -> Result<[u8; 32], StorageError> {
        let label = Digest::hash_value("tallyhouse/rewrite-job/v6", &self.job);
        let derive_unit_seed = |unit: &Arc<Unit>| {
            Ok((
                unit.content,
                store.open_unit(unit.content)?.derive_seed(label),
            ))
        };
        let seeds = self.units.values().flatten().map(derive_unit_seed);
        let seeds = seeds.collect::<Result<Vec<_>, StorageError>>()?;
        Ok(Digest::hash_value("tallyhouse/rewrite-seed/v6", &seeds).0)
    }
}

impl OutputRows {
    /// Adds the ascending `rows` of the page or block of `piece`. `secret` decides the noise of those that have none.
    fn add_rows(
        &mut self,
        store: &Store,
        definition: &TableDefinition,
        (piece, rows): (&Piece, Vec<u32>),
        secret: &NoiseSecret,
    ) -> Result<(), StorageError> {
        let (reader, schema) = (store.open_unit(piece.part.digest)?, &definition.schema);
        if definition.is_mutable {
            let labels = piece.part.read_labels(store)?;
            (self.labels).extend(rows.iter().map(|row| labels[*row as usize]));
        }
        let selection = reader.select_rows(rows.clone());
        let gather_vector = |vector| Ok(reader.gather_vector(vector, &[&selection])?.remove(0));
        let vectors = (0..Layout::new(schema).vector_count() as VectorIndex).map(gather_vector);
        let mut gathered = EncodedRows {
            row_count: rows.len(),
            vectors: vectors.collect::<Result<_, StorageError>>()?,
            long_texts: BTreeSet::new(),
        };
        clear_dropped_columns(&mut gathered, schema);
        // A retraction without noise is dropped with its row before any plan reads a perturbed value.
        if piece.part.vector_count < schema.count_migrated_vectors() && !piece.group.is_retraction {
            let seeds = secret.derive_position_seeds(&RowPositions {
                source: piece.part.digest,
                indexes: rows.iter().copied().map(u64::from).collect(),
            });
            fill_hidden_columns(schema, &mut gathered, &seeds);
        }
        let (digests, mut texts) = (
            BTreeSet::from_iter(iter_wide_values(&gathered.vectors)),
            BTreeMap::new(),
        );
        if !digests.is_empty() {
            reader.visit_long_texts(|text| {
                texts.extend(digests.get(&encode_text(&text)).map(|x| (**x, text)));
            })?;
        }
        let (mut start, mut end_row) = (0, 0);
        for run in reader.read_writers()? {
            end_row += run.row_count;
            let end = rows.partition_point(|row| *row < end_row);
            if start < end {
                let copy_rows =
                    |x: &IntVector| concatenate_vectors(&[x.as_slice().slice(start..end)]);
                let vectors = Vec::from_iter(gathered.vectors.iter().map(copy_rows));
                let used =
                    BTreeSet::from_iter(iter_wide_values(&vectors).filter_map(|x| texts.get(x)));
                let rows = EncodedRows {
                    row_count: end - start,
                    long_texts: used.into_iter().cloned().collect(),
                    vectors,
                };
                self.batches.push((run.writer, rows));
            }
            start = end;
        }
        Ok(())
    }
}

impl Rewriter {
    /// Decides which rows stay. `store` must hold all inputs until the last call of [`Self::build_objects`].
    pub fn new(store: &Store, inputs: RewriteInputs) -> Result<Self, StorageError> {
        let Selection {
            kept_segments,
            pieces,
        } = Selection::new(store, &inputs)?;
        Ok(Self {
            seed: inputs.derive_seed(store)?,
            pieces: pieces.into(),
            rewrite: Rewrite {
                table: inputs.job.table,
                epoch: inputs.job.epoch,
                kept_segments,
                rows: Vec::new(),
                retractions: Vec::new(),
            },
            open_units: Vec::new(),
            inputs,
        })
    }

    /// Returns the result, once all objects have been built.
    pub fn get_rewrite(&self) -> Option<&Rewrite> {
        self.pieces.is_empty().then_some(&self.rewrite)
    }

    /// Returns the limit on the rows of one call of [`Self::build_objects`]. It divides the rows of a segment.
    pub fn get_batch_rows(&self) -> usize {
        let layout = Layout::new(&self.inputs.definition.schema);
        get_max_batch_rows(self.inputs.geometry, &layout)
    }

    /// Removes the next rows from `pieces`. They are all rows or all retractions, and of one cohort.
    fn take_rows(&mut self, store: &Store) -> Result<OutputRows, StorageError> {
        let (mut output, mut free_count) = (OutputRows::default(), self.get_batch_rows());
        let group = self.pieces.front().map(|piece| piece.group);
        let secret = NoiseSecret::for_nodes(self.seed);
        while free_count > 0
            && let Some(piece) = self.pieces.front_mut().filter(|x| Some(x.group) == group)
        {
            let rows = Vec::from_iter(piece.rows.iter().take(free_count));
            free_count -= rows.len();
            piece.rows.remove_smallest(rows.len() as u64);
            output.add_rows(store, &self.inputs.definition, (piece, rows), &secret)?;
            self.pieces.pop_front_if(|piece| piece.rows.is_empty());
        }
        Ok(output)
    }

    /// Returns the objects of the next rows, which the caller stores before it calls again. After an error the
    /// rewriter must be dropped.
    pub fn build_objects(
        &mut self,
        key: &ProverKey,
        store: &Store,
    ) -> Result<Vec<Object>, StorageError> {
        let Some(&Piece {
            group, partition, ..
        }) = self.pieces.front()
        else {
            return Ok(Vec::new());
        };
        let rows = self.take_rows(store)?;
        let (lane, outputs) = match group.is_retraction {
            false => (LaneId::Rewritten, &mut self.rewrite.rows),
            true => (LaneId::RewrittenRetractions, &mut self.rewrite.retractions),
        };
        let (job, definition) = (&self.inputs.job, &self.inputs.definition);
        let open_output = outputs.pop_if(|_| !self.open_units.is_empty());
        let mut output = open_output.unwrap_or(RewriteOutput {
            cohort: group.cohort,
            partition,
            units: Vec::new(),
            row_root: None,
        });
        let index = job.first_output_index + outputs.len() as u64;
        let append = Append {
            table: job.table,
            lane,
            epoch: job.epoch,
            first_row: (index << key.geometry().row_bits(Level::Segment)) + output.count_rows(),
            open_units: &self.open_units,
            layout: &Layout::new(&definition.schema),
            bounder: definition.create_day_bounder(&self.inputs.dictionaries),
            seed: self.seed,
            batches: &rows.batches,
            labels: definition.is_mutable.then_some(&rows.labels),
            block_hints: &[],
            block_prefix: &BlockPrefix::default(),
        };
        let mut built = build_units(key, store, &append)?;
        extend_open_units(&mut self.open_units, &built.units);
        output.row_root = built.row_roots.pop();
        (output.units).retain(|unit| unit.id.first_row < built.units[0].id.first_row);
        // The blocks were never saved, so a segment has no views to inherit from them.
        (output.units).extend(built.units.into_iter().map(|unit| Unit {
            views: Vec::new(),
            ..unit
        }));
        outputs.push(output);
        if self.pieces.front().is_none_or(|next| next.group != group) {
            self.open_units.clear();
        }
        Ok(built.objects)
    }
}
