//! Finds the calls and casts of constants that depend on the session's time zone.

use super::{Binder, Tables};
use crate::{
    Datum, SqlType,
    logical::{Scalar, session_zone::scalar_uses_zone},
    value::calendar::lacks_zone,
};

/// Returns whether [`crate::call_function`] can have another result in another zone.
pub fn call_uses_zone(name: &str, arguments: &[Datum]) -> bool {
    let tables = Tables::new();
    let mut binder = Binder::new(&tables, &[]);
    let operands = arguments.iter().map(|argument| match argument.get_type() {
        SqlType::Text => Scalar::from_datum(argument.clone(), SqlType::Unknown),
        sql_type => Scalar::from_datum(argument.clone(), sql_type),
    });
    let call = binder.resolve_call(name, operands.collect());
    call.is_ok_and(|call| binder.has_local_literal || scalar_uses_zone(&call))
}

/// Returns whether casting `value` to `target` can have another result in another zone.
pub fn cast_uses_zone(value: &Datum, target: SqlType) -> bool {
    match value {
        Datum::TimestampTz(_) => target != SqlType::TimestampTz,
        Datum::Date(_) | Datum::Timestamp(_) => target == SqlType::TimestampTz,
        _ => lacks_zone(value, target),
    }
}
