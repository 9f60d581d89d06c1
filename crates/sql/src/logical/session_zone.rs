//! Finds the expressions that PostgreSQL evaluates in the session's time zone, which is UTC here.

use super::{Function, Operator, Relation, Scalar};
use crate::{
    Datum, SqlType,
    value::{calendar::Field, template::Template},
};

pub fn relation_uses_zone(relation: &Relation) -> bool {
    relation
        .node
        .list_scalars()
        .into_iter()
        .any(scalar_uses_zone)
        || relation.inputs.iter().any(relation_uses_zone)
}

pub fn scalar_uses_zone(scalar: &Scalar) -> bool {
    use Function::*;
    if let Operator::Subquery(_, relation) = &scalar.operator
        && relation_uses_zone(relation)
    {
        return true;
    }
    let is_instant = |scalar: &Scalar| scalar.sql_type == SqlType::TimestampTz;
    let is_epoch = |name: &Scalar| matches!(name.as_literal(), Some(Datum::Text(name)) if matches!(Field::parse(name), Ok(Field::Epoch)));
    let has_fixed_length = |interval: &Scalar| matches!(interval.as_literal(), Some(Datum::Interval(interval)) if interval.months == 0 && interval.days == 0);
    match scalar.as_call() {
        Some((Cast, [time])) if is_instant(time) && is_instant(scalar) => scalar_uses_zone(time),
        // That depends on the value. See `Description::date_parameters`.
        Some((Cast, [time]))
            if scalar.sql_type == SqlType::Date
                && matches!(time.operator, Operator::Parameter(_)) =>
        {
            false
        }
        Some((Cast, [time])) if is_instant(time) => {
            scalar.sql_type != SqlType::Date || local_time_uses_zone(time)
        }
        // PostgreSQL formats a `timestamp` without this implicit cast.
        Some((FormatTime, [time, template]))
            if let Some((Cast, [local])) = time.as_call()
                && local.sql_type == SqlType::Timestamp
                && !time.is_explicit =>
        {
            scalar_uses_zone(local) || scalar_uses_zone(template)
        }
        Some((FormatTime, [time, text]) | (ExtractByName, [text, time]))
            if is_instant(time) && !is_epoch(text) =>
        {
            !reads_only_date(scalar, text) || local_time_uses_zone(time)
        }
        Some((Cast | TruncateByName | ParseTime, _)) if is_instant(scalar) => true,
        // A day has 23 or 25 hours when daylight saving time changes.
        Some((Add | Subtract, operands))
            if is_instant(scalar) && !operands.iter().any(has_fixed_length) =>
        {
            true
        }
        _ => scalar.operands.iter().any(scalar_uses_zone),
    }
}

/// Returns whether the template or field name `text` of `call` ignores the time of day.
fn reads_only_date(call: &Scalar, text: &Scalar) -> bool {
    let field = match (call.as_call(), text.as_literal()) {
        (Some((Function::FormatTime, _)), Some(Datum::Text(text))) => {
            Template::parse(text).map(|template| template.find_finest_field())
        }
        (_, Some(Datum::Text(name))) => Field::parse(name),
        _ => return false,
    };
    field.is_ok_and(|field| field >= Field::Day)
}

/// Returns whether the local date of `instant` depends on the zone. It does not if `instant` was
/// itself made from a date. Its time of day does: a zone can skip any hour, including the first.
fn local_time_uses_zone(instant: &Scalar) -> bool {
    match instant.as_call() {
        Some((Function::Cast, [time])) if time.sql_type == SqlType::Date => scalar_uses_zone(time),
        Some((Function::ParseTime, operands)) => operands.iter().any(scalar_uses_zone),
        Some((Function::TruncateByName, [unit, time])) => {
            scalar_uses_zone(unit) || local_time_uses_zone(time)
        }
        _ => true,
    }
}
