//! The hidden columns of a batch.

use tallyhouse_schema::{
    BatchError, ColumnIndex, Derivation, EncodedRows, Layout, RowBatch, TableSchema, Value,
};

use crate::{
    RowSeed,
    grid::{Grid, Threshold},
    seeds::DrawLabel,
};

/// A perturbed column that is not dropped.
struct PerturbedColumn {
    index: ColumnIndex,
    source: ColumnIndex,
    grid: Grid,
    /// That of the measure's perturbed value, whose draw also decides whether its flags are exact.
    value_label: DrawLabel,
    flag: Option<Flag>,
}

struct Flag {
    threshold: Threshold,
    label: DrawLabel,
    /// All those of the measure.
    thresholds: Vec<Threshold>,
}

impl PerturbedColumn {
    fn compute_value(&self, value: i128, seed: RowSeed) -> i128 {
        let draw = self.value_label.derive_draw(seed);
        match &self.flag {
            None => self.grid.perturb_value(value, draw),
            Some(flag) => {
                let draws = [draw, flag.label.derive_draw(seed)];
                (self.grid).perturb_flag(value, draws, &flag.threshold, &flag.thresholds)
            }
        }
    }

    fn is_possible_value(&self, value: i128, perturbed: i128) -> bool {
        match &self.flag {
            None => self.grid.is_possible_value(value, perturbed),
            Some(flag) => (self.grid).is_possible_flag(
                value,
                perturbed,
                &flag.threshold,
                flag.thresholds.len(),
            ),
        }
    }
}

fn list_perturbed_columns(schema: &TableSchema) -> Vec<PerturbedColumn> {
    let columns = schema.iter_perturbations().map(|(index, perturbation)| {
        let (grid, source) = (Grid::new(perturbation), perturbation.source);
        let build_flag = |threshold| {
            let siblings = schema
                .iter_perturbations()
                .filter(|(_, x)| x.source == source);
            Flag {
                threshold: grid.build_threshold(threshold),
                label: DrawLabel::new(perturbation.draw_key, Some(threshold)),
                thresholds: Vec::from_iter(
                    siblings.filter_map(|(_, x)| Some(grid.build_threshold(x.threshold?))),
                ),
            }
        };
        PerturbedColumn {
            index,
            source,
            value_label: DrawLabel::new(perturbation.draw_key, None),
            flag: perturbation.threshold.map(build_flag),
            grid,
        }
    });
    columns.collect()
}

/// Adds the hidden columns of `schema` to `rows`, which have its input columns. With row noise, `seeds` has
/// one for each row. It validates no value.
pub fn perturb_rows(
    schema: &TableSchema,
    rows: RowBatch,
    seeds: &[RowSeed],
) -> Result<RowBatch, BatchError> {
    let (expected, actual) = (schema.count_declared_columns(), rows.columns.len());
    if actual != expected {
        return Err(BatchError::ColumnCount { expected, actual });
    }
    let (row_count, mut inputs) = (rows.row_count(), rows.columns.into_iter());
    let mut columns = Vec::from_iter(schema.columns().iter().map(|x| match x.derivation {
        None => inputs.next().unwrap_or_default(),
        Some(Derivation::Perturbed(_)) if x.history.is_dropped => vec![Value::Null; row_count],
        Some(Derivation::Perturbed(_)) => Vec::new(),
        Some(Derivation::Seed) => seeds.iter().map(|x| Value::Integer((*x).into())).collect(),
    }));
    for column in list_perturbed_columns(schema) {
        let perturb_value = |(value, seed): (&Value, &RowSeed)| match *value {
            Value::Integer(value) => Value::Integer(column.compute_value(value, *seed)),
            Value::Null | Value::Text(_) => Value::Null,
        };
        let values = columns[usize::from(column.source)].iter().zip(seeds);
        columns[usize::from(column.index)] = values.map(perturb_value).collect();
    }
    Ok(RowBatch { columns })
}

/// Computes the hidden columns of valid `rows` from before the table had them. `seeds` has one for each row.
pub fn fill_hidden_columns(schema: &TableSchema, rows: &mut EncodedRows, seeds: &[RowSeed]) {
    let layout = Layout::new(schema);
    let get_layout = |index: ColumnIndex| &layout.columns()[usize::from(index)];
    for column in list_perturbed_columns(schema) {
        let source = get_layout(column.source);
        let validity = source.validity.map(|x| rows.get_vector(x));
        let perturb_value = |(row, value)| match validity.is_some_and(|x| x.get_padded(row) == 0) {
            true => Value::Null,
            false => Value::Integer(column.compute_value(value, seeds[row])),
        };
        let values = rows.read_integers(source).into_iter().enumerate();
        let values = Vec::from_iter(values.map(perturb_value));
        rows.write_integers(get_layout(column.index), &values);
    }
    if let Some(index) = schema.find_seed_column() {
        let values = Vec::from_iter(seeds.iter().map(|x| Value::Integer((*x).into())));
        rows.write_integers(get_layout(index), &values);
    }
}

/// Returns whether a row with the stored `seed` is from before its table had noise, so that its revision needs a
/// new seed. No segment has such a row once plans read the perturbed values.
pub fn is_seed_missing(schema: &TableSchema, seed: RowSeed) -> bool {
    seed == 0
        && schema
            .stored_noise()
            .is_some_and(|x| x.migrated_column_count > 0)
}

/// Returns the stored seed of each of `rows`, if the table stores seeds.
pub fn read_seeds(schema: &TableSchema, rows: &EncodedRows) -> Option<Vec<RowSeed>> {
    let index = schema.find_seed_column()?;
    let seeds = rows.read_integers(Layout::new(schema).get_column(index)?);
    Some(seeds.into_iter().map(|seed| seed as RowSeed).collect())
}

/// Checks that each perturbed value of `rows` is possible for its measure. If the table stores seeds, it
/// must be the one that the row's seed gives. The error never contains a value.
///
/// # Soundness
///
/// The caller has checked that each value of `rows` is in the range of its column.
pub fn check_perturbed_rows(schema: &TableSchema, rows: &EncodedRows) -> Result<(), String> {
    if schema.stored_noise().is_none() {
        return Ok(());
    }
    let (layout, seeds) = (Layout::new(schema), read_seeds(schema, rows));
    for column in list_perturbed_columns(schema) {
        let layouts = [column.source, column.index].map(|x| &layout.columns()[usize::from(x)]);
        let [values, results] = layouts.map(|x| rows.read_integers(x));
        let [validity, result_validity] = layouts.map(|x| x.validity.map(|x| rows.get_vector(x)));
        let is_valid_row = |row: usize| {
            let (value, result) = (values[row], results[row]);
            let [is_null, is_null_result] = [validity, result_validity]
                .map(|validity| validity.is_some_and(|x| x.get_padded(row) == 0));
            match &seeds {
                _ if is_null || is_null_result => is_null == is_null_result,
                Some(seeds) => column.compute_value(value, seeds[row]) == result,
                None => column.is_possible_value(value, result),
            }
        };
        if !(0..rows.row_count).all(is_valid_row) {
            let name = &schema.columns()[usize::from(column.index)].name;
            return Err(format!(
                "a value of {name} does not follow from its measure"
            ));
        }
    }
    Ok(())
}
