//! The hidden columns of row noise: a perturbed value beside each measure, a perturbed flag for each
//! listed threshold, and the seed of each row of a mutable table. See `journal/row-noise.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;

use crate::{
    Column, ColumnIndex, DataType, Layout, Role, SchemaError, TableSchema, table::contains_range,
};

/// The flags of thresholds that share a bucket have more noise.
pub const MAX_MEASURE_THRESHOLDS: usize = 8;
pub const MAX_TABLE_THRESHOLDS: usize = 64;
/// A perturbed value saturates here, so that its digits cannot sum to more than an `i128` holds. That biases
/// only the values above 7 * 10^37: by at most 0.6%, or 6% at the ratio 8.
pub const MAX_PERTURBED_MAGNITUDE: i128 = 169 * 10i128.pow(36);
const MAX_FLOOR: i128 = 10i128.pow(36);
const DEFAULT_FLOOR: i128 = 2;

/// The ratio of the top of a bucket to its bottom, for values far above the floor.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NoiseRatio {
    Two,
    #[default]
    Four,
    Eight,
}

/// How a table's grants with noise hide its rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NoiseMode {
    /// Each answer is perturbed, as in every table that was created before format 6.
    #[default]
    Answers,
    /// The table was created with `noise = false`.
    Disabled,
    Rows(RowNoise),
    /// The table has the hidden columns, but they are 0 in some earlier rows. No plan may read them, and grants
    /// with noise are as under [`Self::Answers`]. See `journal/noise-migration.md`.
    Pending(RowNoise),
}

/// The settings of a table with row noise. None changes once it is set.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowNoise {
    pub ratio: NoiseRatio,
    /// The one dimension that grants with noise can use without limit. It is `None` only while the table
    /// has no dimension, and it outlasts a `DROP COLUMN`: a second one would let buyers join rows.
    pub unlimited_dimension: Option<ColumnIndex>,
    /// A column that the owner declares unique, so that a row gets the same noise in each load.
    pub unique_identifier: Option<ColumnIndex>,
    /// The columns that the table had once `ALTER TABLE` had added the noise, or 0 if it was created with it.
    pub migrated_column_count: u16,
}

/// What the owner chooses for one measure. Both are in units of its last digit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeasureNoise {
    /// Below this magnitude, noise is additive.
    pub floor: i128,
    /// Each gets a flag for `value < threshold`.
    pub thresholds: BTreeSet<i128>,
}

/// How writers compute a hidden column.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Derivation {
    /// It is NULL where its measure is.
    Perturbed(Perturbation),
    /// The seed of the row's draws, which updates copy. No grant may read it.
    Seed,
}

/// An unbiased estimate of a measure, or of whether it is below a threshold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Perturbation {
    pub source: ColumnIndex,
    pub ratio: NoiseRatio,
    /// See [`MeasureNoise::floor`].
    pub floor: i128,
    /// If set, the column is a flag in `-4..=5`. A sum of flags `f` has the variance `sum(f^2 - f)`.
    pub threshold: Option<i128>,
    /// Selects the measure's draws from those of a row's seed. It follows from the measure's first name, so a
    /// table that is created again with other columns or thresholds keeps them.
    pub draw_key: u64,
}

impl NoiseRatio {
    pub const ALL: [Self; 3] = [Self::Two, Self::Four, Self::Eight];

    /// Returns the binary logarithm of the ratio.
    pub fn get_exponent(self) -> u32 {
        self as u32 + 1
    }

    pub fn get_value(self) -> u8 {
        1 << self.get_exponent()
    }

    /// Returns upper bounds, in thousandths, on `exp(h) / k` and `sinh(h) / k`, where `h = ln(ratio) / 2`
    /// and `k = sinh(h) / h`.
    fn get_bound_factors(self) -> [i128; 2] {
        match self {
            Self::Two => [1_387, 347],
            Self::Four => [1_849, 694],
            Self::Eight => [2_377, 1_040],
        }
    }
}

impl Default for MeasureNoise {
    fn default() -> Self {
        Self {
            floor: DEFAULT_FLOOR,
            thresholds: BTreeSet::new(),
        }
    }
}

impl Perturbation {
    /// Returns an upper bound on the perturbed values of measures up to `max`.
    fn bound_value(&self, max: i128) -> i128 {
        let scale = |value: i128, thousandths: i128| {
            ((value / 1_000).saturating_mul(thousandths))
                .saturating_add(value % 1_000 * thousandths / 1_000 + 1)
        };
        let [value_factor, floor_factor] = self.ratio.get_bound_factors();
        let floor_bound = scale(self.floor.clamp(0, MAX_FLOOR), floor_factor);
        (scale(max.max(0), value_factor).saturating_add(floor_bound)).min(MAX_PERTURBED_MAGNITUDE)
    }

    /// Returns the hidden column for the measure `source`.
    fn build_column(self, source: &Column) -> Column {
        let bound_range = |range: &RangeInclusive<i128>| match self.threshold {
            None => {
                -self.bound_value(range.start().saturating_neg())..=self.bound_value(*range.end())
            }
            Some(_) => -4..=5,
        };
        let range = bound_range(&source.integer_range().unwrap_or(0..=0));
        let scale = match (source.data_type, self.threshold) {
            (DataType::Decimal { scale, .. }, None) => Some(scale),
            _ => None,
        };
        let has_range = |data_type: &DataType| {
            (data_type.integer_range()).is_some_and(|x| contains_range(&x, &range))
        };
        let integer_type = [DataType::Integer, DataType::BigInt]
            .into_iter()
            .find(has_range);
        let data_type = (integer_type.filter(|_| scale.is_none())).unwrap_or(DataType::Decimal {
            precision: 38,
            scale: scale.unwrap_or(0),
        });
        let name = match self.threshold {
            None => format!("perturbed({})", source.name),
            Some(threshold) => {
                let threshold = source.data_type.format_number(threshold);
                format!("perturbed({} < {threshold})", source.name)
            }
        };
        Column {
            is_nullable: source.is_nullable,
            initial_range: (source.initial_range.as_deref()).map(|x| bound_range(x).into()),
            check_range: Some(range),
            derivation: Some(Derivation::Perturbed(self)),
            history: source.history,
            ..Column::new(name, data_type, Role::Measure)
        }
    }

    fn find_definition_error(&self, source: &Column) -> Option<&'static str> {
        let is_constant = |threshold: i128| {
            (source.integer_range()).is_none_or(|x| threshold <= *x.start() || threshold > *x.end())
        };
        if source.role != Role::Measure || source.is_hidden() {
            Some("cannot be perturbed because it is not a measure")
        } else if !(1..=MAX_FLOOR).contains(&self.floor) {
            Some("needs a noise_floor of 1 to 10^36 units of its last digit")
        } else if self.threshold.is_some_and(is_constant) {
            Some("has a noise threshold with the same result for all of its possible values")
        } else {
            None
        }
    }
}

fn build_seed_column() -> Column {
    Column {
        is_nullable: false,
        derivation: Some(Derivation::Seed),
        ..Column::new("noise_seed()", DataType::BigInt, Role::Identifier)
    }
}

impl Column {
    /// Returns whether writers derive the column. SQL cannot name it, and inputs lack it.
    pub fn is_hidden(&self) -> bool {
        self.derivation.is_some()
    }

    pub fn get_perturbation(&self) -> Option<&Perturbation> {
        match &self.derivation {
            Some(Derivation::Perturbed(perturbation)) => Some(perturbation),
            Some(Derivation::Seed) | None => None,
        }
    }

    /// Returns the column as it is in a schema with `offset` more columns before it.
    pub fn shift_references(mut self, offset: ColumnIndex) -> Self {
        if let Some(Derivation::Perturbed(perturbation)) = &mut self.derivation {
            perturbation.source = perturbation.source.saturating_add(offset);
        }
        self
    }
}

/// Appends the hidden columns of the measure with the index `source`.
pub(crate) fn append_perturbed_columns(
    columns: &mut Vec<Column>,
    source: ColumnIndex,
    ratio: NoiseRatio,
    noise: &MeasureNoise,
) -> Result<(), SchemaError> {
    let measure = (columns.get(usize::from(source)).cloned())
        .ok_or_else(|| SchemaError::UnknownColumn(source.to_string()))?;
    if noise.thresholds.len() > MAX_MEASURE_THRESHOLDS {
        return Err(SchemaError::ThresholdCount);
    }
    // A renamed measure still has the key of this name. A dropped one passes its draws on.
    let live_columns = columns.iter().filter(|x| !x.history.is_dropped);
    let used_keys =
        BTreeSet::from_iter(live_columns.filter_map(|x| Some(x.get_perturbation()?.draw_key)));
    let derive_key = |counter: u16| {
        let Digest(bytes) = Digest::hash_value("tallyhouse/draw-key/v6", &(&measure.name, counter));
        bytes.first_chunk().copied().map(u64::from_le_bytes)
    };
    let mut keys = (0..=u16::MAX).filter_map(derive_key);
    let draw_key = keys.find(|x| !used_keys.contains(x)).unwrap_or_default();
    let thresholds = std::iter::once(None).chain(noise.thresholds.iter().copied().map(Some));
    for threshold in thresholds {
        let perturbation = Perturbation {
            source,
            ratio,
            floor: noise.floor,
            threshold,
            draw_key,
        };
        columns.push(perturbation.build_column(&measure));
    }
    Ok(())
}

/// Gives each perturbed column the name, the type and the history that follow from those of its measure.
pub(crate) fn update_perturbed_columns(columns: &mut [Column]) {
    for index in 0..columns.len() {
        let perturbation = columns.get(index).and_then(Column::get_perturbation);
        let updated =
            perturbation.and_then(|x| Some(x.build_column(columns.get(usize::from(x.source))?)));
        if let (Some(column), Some(updated)) = (columns.get_mut(index), updated) {
            let is_added = column.history.is_added;
            *column = updated;
            column.history.is_added = is_added;
        }
    }
}

impl RowNoise {
    /// Checks that `columns` have exactly the hidden columns that these settings imply.
    pub(crate) fn validate_columns(&self, columns: &[Column]) -> Result<(), SchemaError> {
        // The perturbed value and the thresholds of each measure.
        let mut measures = BTreeMap::<ColumnIndex, (Perturbation, BTreeSet<i128>)>::new();
        let (mut live_keys, mut has_seed) = (BTreeSet::new(), false);
        for (index, column) in columns.iter().enumerate() {
            let expected = match column.derivation {
                None => continue,
                Some(Derivation::Seed) => {
                    (!std::mem::replace(&mut has_seed, true)).then(build_seed_column)
                }
                Some(Derivation::Perturbed(perturbation)) => {
                    let source = (columns.get(..index))
                        .and_then(|earlier| earlier.get(usize::from(perturbation.source)))
                        .ok_or_else(|| column.report_error("must follow its measure"))?;
                    if let Some(reason) = perturbation.find_definition_error(source) {
                        return Err(source.report_error(reason));
                    }
                    let value = Perturbation {
                        threshold: None,
                        ..perturbation
                    };
                    let is_new = match perturbation.threshold {
                        None => {
                            (measures.insert(value.source, (value, BTreeSet::new()))).is_none()
                                && (source.history.is_dropped || live_keys.insert(value.draw_key))
                        }
                        Some(threshold) => {
                            (measures.get_mut(&value.source)).is_some_and(|(x, thresholds)| {
                                *x == value && thresholds.insert(threshold)
                            })
                        }
                    };
                    (is_new && value.ratio == self.ratio).then(|| perturbation.build_column(source))
                }
            };
            let expected = expected.map(|mut x| {
                x.history.is_added |= index < self.migrated_column_count.into();
                x
            });
            if expected.as_ref() != Some(column) {
                return Err(column.report_error("is not a hidden column of this table's noise"));
            }
        }
        let threshold_counts = measures.values().map(|(_, thresholds)| thresholds.len());
        if threshold_counts.clone().sum::<usize>() > MAX_TABLE_THRESHOLDS
            || threshold_counts.max() > Some(MAX_MEASURE_THRESHOLDS)
        {
            return Err(SchemaError::ThresholdCount);
        }
        for (index, column) in (0..).zip(columns).filter(|(_, x)| !x.is_hidden()) {
            let may_precede_noise = column.history.is_dropped && index < self.migrated_column_count;
            if column.role == Role::Measure && !may_precede_noise && !measures.contains_key(&index)
            {
                return Err(column.report_error("is a measure without a perturbed column"));
            }
        }
        self.validate_references(columns)
    }

    fn validate_references(&self, columns: &[Column]) -> Result<(), SchemaError> {
        let get_column = |index: ColumnIndex| {
            (columns.get(usize::from(index)))
                .ok_or_else(|| SchemaError::UnknownColumn(index.to_string()))
        };
        let is_dimension = |column: &&Column| column.role == Role::Dimension;
        match self.unlimited_dimension.map(get_column).transpose()? {
            Some(column) if !is_dimension(&column) => {
                let reason = "cannot be the unlimited_dimension because it is not a dimension";
                return Err(column.report_error(reason));
            }
            None if let Some(column) = columns.iter().find(is_dimension) => {
                return Err(
                    column.report_error("is a dimension, so the table needs an unlimited one")
                );
            }
            _ => {}
        }
        let Some(column) = self.unique_identifier.map(get_column).transpose()? else {
            return Ok(());
        };
        let reason = if columns.iter().any(|x| x.is_key) {
            "cannot be the unique_identifier because the primary key identifies each row"
        } else if column.history.is_dropped {
            "cannot be dropped because it is the unique_identifier"
        } else if column.is_nullable
            || column.is_hidden()
            || !matches!(column.role, Role::Identifier | Role::Plain)
        {
            "cannot be the unique_identifier: expected a NOT NULL column that is no dimension, measure or time_column"
        } else {
            return Ok(());
        };
        Err(column.report_error(reason))
    }

    /// Returns the settings for `columns`, which are more or fewer than those of the table so far.
    pub(crate) fn adapt_to_columns(self, columns: &[Column]) -> Self {
        let first_dimension = (0..).zip(columns).find(|(_, x)| x.role == Role::Dimension);
        Self {
            unlimited_dimension: (self.unlimited_dimension)
                .filter(|index| usize::from(*index) < columns.len())
                .or(first_dimension.map(|(index, _)| index)),
            ..self
        }
    }
}

impl TableSchema {
    /// Returns the schema of a new table with these columns and row noise. A measure that `measures` omits
    /// gets the defaults, and the default `unlimited_dimension` is the first. A mutable table `has_seed`.
    pub fn add_row_noise(
        &self,
        noise: RowNoise,
        measures: &BTreeMap<ColumnIndex, MeasureNoise>,
        has_seed: bool,
    ) -> Result<Self, SchemaError> {
        let columns = self.append_hidden_columns(noise.ratio, measures, has_seed)?;
        let noise = noise.adapt_to_columns(&columns);
        Self::from_parts(columns, NoiseMode::Rows(noise))
    }

    fn append_hidden_columns(
        &self,
        ratio: NoiseRatio,
        measures: &BTreeMap<ColumnIndex, MeasureNoise>,
        has_seed: bool,
    ) -> Result<Vec<Column>, SchemaError> {
        let (mut columns, default) = (self.columns().to_vec(), MeasureNoise::default());
        for (index, column) in self.iter_live_columns() {
            let is_measure = column.role == Role::Measure;
            if let Some(measure) = measures.get(&index).or(is_measure.then_some(&default)) {
                append_perturbed_columns(&mut columns, index, ratio, measure)?;
            }
        }
        columns.extend(has_seed.then(build_seed_column));
        Ok(columns)
    }

    /// As [`Self::add_row_noise`], for an existing table. The result is [`NoiseMode::Pending`].
    pub(crate) fn start_noise_migration(
        &self,
        noise: RowNoise,
        measures: &BTreeMap<ColumnIndex, MeasureNoise>,
        has_seed: bool,
    ) -> Result<Self, SchemaError> {
        if self.stored_noise().is_some() {
            return Err(SchemaError::NoiseExists);
        }
        let mut columns = self.append_hidden_columns(noise.ratio, measures, has_seed)?;
        for column in columns.iter_mut().filter(|x| x.is_hidden()) {
            column.history.is_added = true;
        }
        let noise = RowNoise {
            migrated_column_count: columns.len() as u16,
            ..noise.adapt_to_columns(&columns)
        };
        Self::from_parts(columns, NoiseMode::Pending(noise))
    }

    /// Returns the schema under which grants read the hidden columns, if this one is [`NoiseMode::Pending`].
    pub fn finish_noise_migration(&self) -> Option<Self> {
        let NoiseMode::Pending(noise) = self.noise_mode() else {
            return None;
        };
        Self::from_parts(self.columns().to_vec(), NoiseMode::Rows(noise)).ok()
    }

    pub fn is_noise_pending(&self) -> bool {
        matches!(self.noise_mode(), NoiseMode::Pending(_))
    }

    /// Returns the vectors up to the last hidden column that `ALTER TABLE` added with the noise, or 0 if it added
    /// none. A batch or unit with fewer is from before that statement, and has no perturbed values.
    pub fn count_migrated_vectors(&self) -> usize {
        let find_last_vector = || {
            let index = self.stored_noise()?.migrated_column_count.checked_sub(1)?;
            self.get_column(index).filter(|x| x.is_hidden())?;
            Layout::new(self).get_column(index)?.list_vectors().pop()
        };
        find_last_vector().map_or(0, |vector| usize::from(vector) + 1)
    }

    /// Returns the schema of a new table with these columns and `noise = false`.
    pub fn disable_noise(&self) -> Result<Self, SchemaError> {
        Self::from_parts(self.columns().to_vec(), NoiseMode::Disabled)
    }

    /// Returns the schema of the rows that writers take: this one without its hidden columns. A column that
    /// was added after those has a lower index there.
    pub fn to_input_schema(&self) -> Self {
        // `ALTER TABLE` can give any table row noise, which must not change its input schema.
        let columns = self.columns().iter().filter(|x| !x.is_hidden());
        Self::new(columns.cloned().collect()).unwrap_or_else(|_| self.clone())
    }

    /// Returns the index in this schema of each column of [`Self::to_input_schema`].
    pub fn list_input_columns(&self) -> Vec<ColumnIndex> {
        let columns = self.iter_columns().filter(|(_, x)| !x.is_hidden());
        columns.map(|(index, _)| index).collect()
    }

    /// Returns the perturbed columns that are not dropped.
    pub fn iter_perturbations(&self) -> impl Iterator<Item = (ColumnIndex, &Perturbation)> {
        (self.iter_live_columns()).filter_map(|(index, x)| Some((index, x.get_perturbation()?)))
    }

    /// Returns the column that estimates the measure `source`.
    pub fn find_perturbed_column(&self, source: ColumnIndex) -> Option<ColumnIndex> {
        self.find_perturbation(source, None)
    }

    /// Returns the column that estimates `source < threshold`.
    pub fn find_flag_column(&self, source: ColumnIndex, threshold: i128) -> Option<ColumnIndex> {
        self.find_perturbation(source, Some(threshold))
    }

    fn find_perturbation(
        &self,
        source: ColumnIndex,
        threshold: Option<i128>,
    ) -> Option<ColumnIndex> {
        self.iter_perturbations()
            .find(|(_, x)| x.source == source && x.threshold == threshold)
            .map(|(index, _)| index)
    }

    /// Returns the dates and timestamps of a table with row noise, if a measure could be a duration between
    /// two of them. Exact counts give each of them for an isolated row.
    pub fn find_duration_columns(&self) -> Option<BTreeSet<ColumnIndex>> {
        let times = (self.iter_visible_columns()).filter(|(_, column)| {
            matches!(column.role, Role::Time | Role::Plain)
                && column.data_type.ticks_per_day().is_some()
        });
        let times = BTreeSet::from_iter(times.map(|(index, _)| index));
        (times.len() > 1 && self.iter_perturbations().next().is_some()).then_some(times)
    }

    /// Returns whether grants with row noise could read a duration under this schema, and not under the `old` one.
    pub fn gains_duration_columns(&self, old: &Self) -> bool {
        let has_durations = |x: &Self| x.row_noise().and(x.find_duration_columns()).is_some();
        has_durations(self) && !has_durations(old)
    }

    pub fn find_seed_column(&self) -> Option<ColumnIndex> {
        self.iter_columns()
            .find(|(_, column)| column.derivation == Some(Derivation::Seed))
            .map(|(index, _)| index)
    }
}
