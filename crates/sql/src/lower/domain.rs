//! Functions of one key, evaluated locally for each of its values.
//!
//! The key is a dictionary code, a time bucket, or the key of a join. A join with at most one match
//! for each key only adds columns to the key's domain.

use std::{cmp::Ordering, sync::Arc};

use chrono::{Datelike, NaiveDate};
use tallyhouse_plan::{Expr, StepFunction};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, DayRange, Dictionary, MICROSECONDS_PER_DAY, Role};

use super::{
    Lowerer,
    algebra::{select_predicate, select_value},
    number::{Number, convert_datum},
    resolution::TimeColumn,
};
use crate::{
    Datum, SqlType,
    error::Result,
    local::{Context, Rows},
    logical::{ColumnId, ColumnSet, Scalar},
    value::{calendar, zone::ZoneRules},
};

/// 800 years of days, 33 years of hours, or 8 years of quarter hours.
const MAX_TIME_BUCKETS: i64 = 300_000;

#[derive(Clone)]
pub struct Domain {
    pub(super) key: Key,
    /// Row 0 is for a NULL or unlisted key, and row `i + 1` for `key.points[i]`.
    pub(super) rows: Arc<Rows>,
}

#[derive(Clone)]
pub(super) struct Key {
    pub input: Expr,
    /// Whether the key is not NULL. Where it is NULL, `input` is 0.
    pub validity: Expr,
    /// Increasing values of `input`.
    pub points: Arc<[I256]>,
    /// Whether `input` takes only the listed values, unless the key is NULL.
    pub is_exhaustive: bool,
    pub is_time: bool,
}

/// The value of an expression for each row of a domain.
pub struct LookupTable {
    key: Key,
    pub values: Vec<Datum>,
}

impl Key {
    /// Returns the key of a domain with one row.
    pub fn create_constant() -> Self {
        Self {
            input: Expr::Constant(0),
            validity: Expr::TRUE,
            points: [].into(),
            is_exhaustive: true,
            is_time: false,
        }
    }
}

impl Domain {
    pub(super) fn covers(&self, columns: &ColumnSet) -> bool {
        columns
            .iter()
            .all(|column| self.rows.columns.contains(column))
    }
}

impl LookupTable {
    /// Returns the function on non-NULL keys, and the value for NULL.
    fn build_function(&self, encode: impl Fn(&Datum) -> i128) -> (StepFunction, i128) {
        let default = encode(&self.values[0]);
        let points = self
            .key
            .points
            .iter()
            .copied()
            .zip(self.values[1..].iter().map(&encode));
        let function = match self.values.get(1) {
            Some(first) if self.key.is_exhaustive && self.key.validity == Expr::TRUE => {
                StepFunction::new(encode(first), points)
            }
            _ if self.key.is_exhaustive => StepFunction::new(default, points),
            _ => StepFunction::from_points(default, points),
        };
        (function, default)
    }

    pub fn to_expression(&self, encode: impl Fn(&Datum) -> i128) -> Expr {
        let (function, default) = self.build_function(encode);
        let covers_null = function.evaluate(I256::ZERO) == default;
        let value = self.key.input.clone().apply_step(function);
        if covers_null {
            value
        } else {
            select_value(self.key.validity.clone(), value, Expr::Constant(default))
        }
    }

    pub fn to_predicate(&self, test: impl Fn(&Datum) -> bool) -> Expr {
        let (function, default) = self.build_function(|datum| test(datum).into());
        // Pruning needs the validity test of the time column, even where it is redundant.
        let covers_null =
            function.evaluate(I256::ZERO) == default && !(self.key.is_time && default == 0);
        let value = self.key.input.clone().apply_step(function);
        if covers_null {
            value
        } else {
            select_predicate(self.key.validity.clone(), value, Expr::Constant(default))
        }
    }

    pub fn to_number(&self) -> Result<Number> {
        let scale = self.values.iter().map(Datum::get_scale).max().unwrap_or(0);
        self.values
            .iter()
            .filter(|datum| !datum.is_null())
            .try_for_each(|datum| convert_datum(datum, scale).map(drop))?;
        let value = self.to_expression(|datum| datum.to_scaled(scale).unwrap_or(0));
        Ok(Number {
            value,
            validity: self.to_predicate(|datum| !datum.is_null()),
            scale,
        })
    }

    /// Returns the non-NULL values that are distinct by `compare` in order, and the one-based index
    /// among them. The last of equal values represents them.
    pub fn to_labels(&self, compare: fn(&Datum, &Datum) -> Ordering) -> (Expr, Vec<Datum>) {
        let mut labels = Vec::from_iter(self.values.iter().rev().filter(|datum| !datum.is_null()));
        labels.sort_by(|left, right| compare(left, right));
        labels.dedup_by(|left, right| compare(left, right).is_eq());
        let index = self.to_expression(|datum| {
            labels
                .binary_search_by(|label| compare(label, datum))
                .map_or(0, |index| index as i128 + 1)
        });
        (index, labels.into_iter().cloned().collect())
    }
}

impl Lowerer<'_> {
    /// Lowers a function of one dimension or join key by `convert`, and anything else by `lower`.
    /// If that fails, a function of the time bucket is lowered by `convert` too.
    pub(super) fn lower_or_tabulate<T>(
        &self,
        scalar: &Scalar,
        lower: impl FnOnce(&Self, &Scalar) -> Result<T>,
        convert: impl FnOnce(LookupTable) -> Result<T>,
    ) -> Result<T> {
        self.count_steps(&Expr::TRUE)?;
        match self.tabulate(scalar) {
            Some(table) => convert(table?),
            None => lower(self, scalar).or_else(|error| match self.tabulate_time(scalar) {
                Some(table) => convert(table?),
                None => Err(error),
            }),
        }
    }

    /// Evaluates `scalar` if it depends on one dimension or join key alone.
    pub(super) fn tabulate(&self, scalar: &Scalar) -> Option<Result<LookupTable>> {
        let domain = self.find_domain(&scalar.list_columns())?;
        Some(self.evaluate_on_domain(scalar, domain))
    }

    /// Evaluates `scalar` if it depends on the bucket of one time column alone.
    pub(super) fn tabulate_time(&self, scalar: &Scalar) -> Option<Result<LookupTable>> {
        let domain = self.find_time_domain(scalar)?;
        let buckets = domain.rows.clone();
        let mut table = self.evaluate_on_domain(scalar, domain);
        if let (Ok(table), 1) = (&mut table, self.table.format_version)
            && self.find_column(buckets.columns[0])?.1.role == Role::Time
        {
            self.apply_format_1_zones(scalar, &buckets, &mut table.values);
        }
        Some(table)
    }

    /// Evaluates `scalar` by the zone rules of format 1 for the `buckets` that have no rows. A saved
    /// answer then has this plan unless the rules changed on one of the table's days.
    fn apply_format_1_zones(&self, scalar: &Scalar, buckets: &Rows, values: &mut [Datum]) {
        let (evaluator, days) = (
            self.evaluator.with_zone_rules(ZoneRules::Format1),
            self.table.days,
        );
        for (row, value) in buckets.rows.iter().zip(values) {
            if let Ok(Datum::Date(day)) = row[0].cast(SqlType::Date)
                && !(days.first..=days.last).contains(&day)
                && let Ok(original) =
                    evaluator.evaluate(scalar, &Context::default().with_row(&buckets.columns, row))
            {
                *value = original;
            }
        }
    }

    /// As [`Self::tabulate`], also for a constant.
    pub(super) fn tabulate_text(&self, scalar: &Scalar) -> Option<LookupTable> {
        match scalar.as_literal() {
            Some(constant) => Some(LookupTable {
                key: Key::create_constant(),
                values: vec![constant.clone()],
            }),
            None => self.tabulate(scalar)?.ok(),
        }
    }

    fn evaluate_on_domain(&self, scalar: &Scalar, domain: Domain) -> Result<LookupTable> {
        let root = Context::default();
        let values = domain.rows.rows.iter().map(|row| {
            self.evaluator
                .evaluate(scalar, &root.with_row(&domain.rows.columns, row))
        });
        Ok(LookupTable {
            values: values.collect::<Result<_>>()?,
            key: domain.key,
        })
    }

    pub(super) fn find_domain(&self, columns: &ColumnSet) -> Option<Domain> {
        let first = *columns.first().filter(|_| self.uses_table_state)?;
        if let Some(domain) = self
            .joined_domains
            .iter()
            .rfind(|domain| domain.covers(columns))
        {
            return Some(domain.clone());
        }
        let (index, _) = self
            .find_column(first)
            .filter(|(_, column)| columns.len() == 1 && column.has_dictionary())?;
        Some(
            self.dictionary_domains[usize::from(index)]
                .get_or_init(|| self.build_dictionary_domain(index))
                .clone(),
        )
    }

    fn build_dictionary_domain(&self, index: ColumnIndex) -> Domain {
        let data_type = self.table.schema.columns()[usize::from(index)].data_type;
        let values = self
            .table
            .read_dictionary(index)
            .into_iter()
            .flat_map(Dictionary::iter_values);
        let datums = values.map(|value| Datum::from_value(value, data_type).unwrap_or(Datum::Null));
        let rows = Vec::from_iter(
            [Datum::Null]
                .into_iter()
                .chain(datums)
                .map(|datum| vec![datum]),
        );
        let points = (1..rows.len() as u64).map(I256::from).collect();
        let key = Key {
            input: Expr::Value(index),
            validity: self.get_validity(index),
            points,
            is_exhaustive: true,
            is_time: false,
        };
        Domain {
            key,
            rows: Rows::new(vec![self.columns[usize::from(index)]], rows).into(),
        }
    }

    fn get_day_range(&self, id: ColumnId) -> Option<DayRange> {
        let (index, column) = self.find_column(id)?;
        match column.role {
            Role::Time => Some(self.table.days),
            Role::Plain if self.has_derived_expressions() => {
                self.table.other_days.get(&index).copied()
            }
            _ => None,
        }
    }

    /// From format 3 on, returns whether a column of `scalar` spans years of over [`MAX_TIME_BUCKETS`] days.
    pub(super) fn reads_distant_dates(&self, scalar: &Scalar) -> bool {
        let mut ranges = scalar
            .list_columns()
            .into_iter()
            .filter_map(|id| self.get_day_range(id));
        self.table.get_rules().has_extended_time_buckets
            && ranges.any(|days| {
                i64::from(days.last) - i64::from(days.first) + 2 * 366 > MAX_TIME_BUCKETS
            })
    }

    /// Returns the buckets on which `scalar` is constant, if it reads only one time column. They
    /// cover whole years, so that a plan changes at most once a year as rows arrive.
    pub(super) fn find_time_domain(&self, scalar: &Scalar) -> Option<Domain> {
        let columns = scalar.list_columns();
        let id = *columns
            .first()
            .filter(|_| columns.len() == 1 && self.uses_table_state)?;
        let (index, column) = self.find_column(id)?;
        let range = self.get_day_range(id)?;
        let find_day = |day, month, day_of_month| {
            Some(i64::from(
                NaiveDate::from_ymd_opt(calendar::to_date(day).year(), month, day_of_month)?
                    .to_epoch_days(),
            ))
        };
        let days = if range.is_empty() {
            0..0
        } else {
            find_day(range.first, 1, 1)?..find_day(range.last, 12, 31)? + 1
        };
        let resolution = TimeColumn {
            id,
            days: days.clone(),
        }
        .find_resolution(scalar);
        if let Some(domain) = self.time_domains.borrow().get(&(index, resolution)) {
            return Some(domain.clone());
        }
        let buckets_per_day = MICROSECONDS_PER_DAY / resolution;
        let buckets = days.start * buckets_per_day..days.end * buckets_per_day;
        if buckets.end - buckets.start > MAX_TIME_BUCKETS || buckets_per_day > MAX_TIME_BUCKETS {
            return None;
        }
        let sql_type = SqlType::from(column.data_type);
        let ticks = column.data_type.ticks_per_day()? / buckets_per_day;
        let datums = buckets.clone().map(|bucket| {
            Datum::from_scaled((bucket * ticks).into(), 0, sql_type).unwrap_or(Datum::Null)
        });
        let rows = [Datum::Null]
            .into_iter()
            .chain(datums)
            .map(|datum| vec![datum])
            .collect();
        let input = Expr::Value(index).floor_divide(Expr::Constant(ticks.into()));
        let key = Key {
            input,
            validity: self.get_validity(index),
            points: buckets.map(I256::from).collect(),
            is_exhaustive: true,
            is_time: true,
        };
        let domain = Domain {
            key,
            rows: Rows::new(vec![id], rows).into(),
        };
        self.time_domains
            .borrow_mut()
            .insert((index, resolution), domain.clone());
        Some(domain)
    }

    /// Returns whether `column` belongs to the table or to an attached one.
    pub(super) fn has_column(&self, column: ColumnId) -> bool {
        self.columns.contains(&column)
            || self
                .joined_domains
                .iter()
                .any(|domain| domain.rows.columns.contains(&column))
    }
}
