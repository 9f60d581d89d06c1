//! Type names.

use sqlparser::ast::{CharacterLength, DataType, ExactNumberInfo, TimezoneInfo};

use crate::{
    SqlType,
    error::{Result, bail},
    value::numeric::MAX_DIGITS,
};

/// A type with its modifiers.
pub struct TypeName {
    pub sql_type: SqlType,
    /// The precision of a `numeric`, or the most characters of a `varchar`.
    pub length: Option<u32>,
    pub scale: u32,
}

pub fn bind_type(syntax: &DataType) -> Result<TypeName> {
    use DataType::*;
    let (mut length, mut scale) = (None, 0);
    let sql_type = match syntax {
        Bool | Boolean => SqlType::Boolean,
        SmallInt(None) | Int2(None) => SqlType::SmallInt,
        Int(None) | Integer(None) | Int4(None) => SqlType::Integer,
        BigInt(None) | Int8(None) => SqlType::BigInt,
        Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53))
        | Float8
        | DoublePrecision => SqlType::Double,
        _ if is_real(syntax) => bail!(
            Unsupported,
            "the type {syntax} is not supported here; use DOUBLE PRECISION in an expression, or DECIMAL(p,s) for a column"
        ),
        Numeric(modifiers) | Decimal(modifiers) | Dec(modifiers) => {
            (length, scale) = match *modifiers {
                ExactNumberInfo::None => (None, 0),
                ExactNumberInfo::Precision(precision) => (Some(precision), 0),
                ExactNumberInfo::PrecisionAndScale(precision, scale) => (Some(precision), scale),
            };
            SqlType::Numeric
        }
        Text | Varchar(None) | CharacterVarying(None) => SqlType::Text,
        Varchar(Some(CharacterLength::IntegerLength {
            length: limit,
            unit: None,
        }))
        | CharacterVarying(Some(CharacterLength::IntegerLength {
            length: limit,
            unit: None,
        })) => {
            length = Some(*limit);
            SqlType::Text
        }
        Date => SqlType::Date,
        Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            SqlType::Timestamp
        }
        Timestamp(None | Some(6), _) => SqlType::TimestampTz,
        Interval {
            fields: None,
            precision: None,
        } => SqlType::Interval,
        Char(_) | Character(_) => bail!(
            Unsupported,
            "the blank-padded type {syntax} is not supported; use VARCHAR"
        ),
        _ => bail!(Unsupported, "the type {syntax} is not supported"),
    };
    let max_length = if sql_type == SqlType::Text {
        i32::MAX as u64
    } else {
        MAX_DIGITS as u64
    };
    if length.is_some_and(|length| length == 0 || length > max_length)
        || !(0..=MAX_DIGITS).contains(&scale)
    {
        bail!(
            InvalidParameter,
            "the length, precision or scale of {syntax} is out of range"
        );
    }
    Ok(TypeName {
        sql_type,
        length: length.map(|length| length as u32),
        scale: scale as u32,
    })
}

/// Returns whether `syntax` is the 4-byte floating-point type.
pub fn is_real(syntax: &DataType) -> bool {
    matches!(
        syntax,
        DataType::Real | DataType::Float4 | DataType::Float(ExactNumberInfo::Precision(1..=24))
    )
}

/// Returns the name of the type in PostgreSQL's catalog.
pub fn get_internal_name(syntax: &DataType) -> &'static str {
    match bind_type(syntax).map_or(SqlType::Unknown, |name| name.sql_type) {
        SqlType::Unknown if is_real(syntax) => "float4",
        SqlType::Unknown => "unknown",
        SqlType::Boolean => "bool",
        SqlType::SmallInt => "int2",
        SqlType::Integer => "int4",
        SqlType::BigInt => "int8",
        SqlType::Numeric => "numeric",
        SqlType::Real => "float4",
        SqlType::Double => "float8",
        SqlType::Character => "bpchar",
        SqlType::Text if *syntax == DataType::Text => "text",
        SqlType::Text => "varchar",
        SqlType::Date => "date",
        SqlType::Timestamp => "timestamp",
        SqlType::TimestampTz => "timestamptz",
        SqlType::Interval => "interval",
    }
}
