//! Group keys in time zones, as the saved answers of format 1 proved them.
//!
//! Release 0.1.0 merged the two occurrences of a repeated hour, and applied daylight saving time to
//! abbreviations such as `CET`. Its answer is right if no row is in a group that this affects.

use std::{collections::BTreeSet, sync::Arc};

use super::Lowerer;
use crate::{
    Datum, SqlState, SqlType,
    logical::{
        Comparison, Function, Operator, Scalar,
        fold::{fold_scalar, truncate_local_time},
    },
};

/// The zones to which tzdata 2025b links these names.
const LINKED_ZONES: [(&str, &str); 4] = [
    ("WET", "Europe/Lisbon"),
    ("CET", "Europe/Brussels"),
    ("MET", "Europe/Brussels"),
    ("EET", "Europe/Athens"),
];

pub struct Format1Key {
    /// What the plan groups by.
    pub scalar: Scalar,
    /// Its values at the times at which the query's key has another value.
    wrong_values: BTreeSet<Datum>,
}

impl Lowerer<'_> {
    /// Returns the key that the table's format proves in place of `key`, if they differ.
    pub(super) fn find_format_1_key(&self, key: &Scalar) -> Option<Format1Key> {
        if self.table.get_rules().has_lossless_keys {
            return None;
        }
        let mut scalar = key.clone();
        restore_zones(&mut scalar);
        if scalar == *key {
            return None;
        }
        fold_scalar(&mut scalar, self.evaluator).ok()?;
        let is_wrong = scalar
            .clone()
            .compare(Comparison::EQUAL, key.clone())
            .negate();
        let table = self
            .tabulate_time(&scalar.clone().only_if(is_wrong))?
            .ok()?;
        let wrong_values = table.values.into_iter().filter(|value| !value.is_null());
        Some(Format1Key {
            scalar,
            wrong_values: wrong_values.collect(),
        })
    }
}

impl Format1Key {
    /// Returns `value`, which is a result of this key, or an error if it may be wrong.
    pub fn check_value(self, value: Scalar) -> Scalar {
        let error = SqlState::Unsupported.with_message(
            "release 0.1.0 proved a group of this answer with a wrong time zone offset; run the query again",
        );
        let (set, sql_type) = (Operator::InSet(Arc::new(self.wrong_values)), value.sql_type);
        let operands = [
            Scalar::new(set, [value.clone()], SqlType::Boolean),
            Scalar::new(Operator::Failure(error), [], sql_type),
            value,
        ];
        Scalar::new(Operator::Case, operands, sql_type)
    }
}

fn restore_zones(scalar: &mut Scalar) {
    if let Some((Function::TruncateInZone, [unit, source, zone])) = scalar.as_call() {
        *scalar = truncate_local_time(unit, source, zone);
    }
    if let Some((Function::AtTimeZone, [zone, _])) = scalar.as_call()
        && let Some(Datum::Text(name)) = zone.as_literal()
        && let Some((_, linked)) = (LINKED_ZONES.iter()).find(|x| x.0.eq_ignore_ascii_case(name))
    {
        scalar.operands[0] = Scalar::from_text(linked);
    }
    scalar.operands.iter_mut().for_each(restore_zones);
}
