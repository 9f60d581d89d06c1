//! Values in PostgreSQL's text and binary formats.

use bytes::{BufMut, BytesMut};
use pgwire::{
    api::{
        Type,
        results::{FieldFormat, FieldInfo},
    },
    messages::data::DataRow,
};
use tallyhouse_client::{
    ClientError,
    sql::{Datum, SqlType, TimeInterval},
};
use tallyhouse_schema::{DataType, MICROSECONDS_PER_DAY, Value};

/// PostgreSQL counts from 2000-01-01.
const EPOCH_DAY: i32 = 10_957;
const EPOCH_MICROSECONDS: i64 = EPOCH_DAY as i64 * MICROSECONDS_PER_DAY;
const NEGATIVE_SIGN: i16 = 0x4000;

/// Each type with its wire type and its size in bytes. A type's first entry describes results.
pub(crate) const WIRE_TYPES: [(SqlType, Type, i16); 15] = [
    (SqlType::Text, Type::TEXT, -1),
    (SqlType::Text, Type::VARCHAR, -1),
    (SqlType::Text, Type::BPCHAR, -1),
    (SqlType::Text, Type::NAME, 64),
    (SqlType::Boolean, Type::BOOL, 1),
    (SqlType::SmallInt, Type::INT2, 2),
    (SqlType::Integer, Type::INT4, 4),
    (SqlType::BigInt, Type::INT8, 8),
    (SqlType::Numeric, Type::NUMERIC, -1),
    (SqlType::Double, Type::FLOAT8, 8),
    (SqlType::Double, Type::FLOAT4, 4),
    (SqlType::Date, Type::DATE, 4),
    (SqlType::Timestamp, Type::TIMESTAMP, 8),
    (SqlType::TimestampTz, Type::TIMESTAMPTZ, 8),
    (SqlType::Interval, Type::INTERVAL, 16),
];

pub(crate) fn to_wire_type(sql_type: SqlType) -> (Type, i16) {
    let entry = WIRE_TYPES
        .into_iter()
        .find(|(candidate, ..)| *candidate == sql_type);
    entry.map_or((Type::TEXT, -1), |(_, wire_type, size)| (wire_type, size))
}

/// Returns `None` for a type that is left to be inferred.
pub(crate) fn to_sql_type(wire_type: &Type) -> Result<Option<SqlType>, ClientError> {
    match WIRE_TYPES
        .iter()
        .find(|(_, candidate, _)| candidate == wire_type)
    {
        None if *wire_type != Type::UNKNOWN => Err(ClientError::invalid(format!(
            "parameters of type {wire_type} are not supported"
        ))
        .with_sqlstate("0A000")),
        entry => Ok(entry.map(|(sql_type, ..)| *sql_type)),
    }
}

pub(crate) fn encode_row(row: &[Datum], fields: &[FieldInfo]) -> DataRow {
    let mut data = BytesMut::new();
    for (datum, field) in row.iter().zip(fields) {
        let bytes = match field.format() {
            _ if datum.is_null() => {
                data.put_i32(-1);
                continue;
            }
            FieldFormat::Text => datum.to_string().into_bytes(),
            FieldFormat::Binary => encode_binary(datum, field),
        };
        data.put_i32(bytes.len() as i32);
        data.put_slice(&bytes);
    }
    DataRow::new(data, row.len() as i16)
}

fn encode_binary(datum: &Datum, field: &FieldInfo) -> Vec<u8> {
    match datum {
        Datum::Boolean(boolean) => vec![u8::from(*boolean)],
        Datum::Integer(_) | Datum::Numeric(_) if *field.datatype() == Type::NUMERIC => {
            encode_numeric(&datum.to_string())
        }
        Datum::Integer(integer) => {
            integer.to_be_bytes()[8 - field.type_size().clamp(2, 8) as usize..].to_vec()
        }
        Datum::Double(number) => number.to_be_bytes().to_vec(),
        Datum::Date(day) => (day - EPOCH_DAY).to_be_bytes().to_vec(),
        Datum::Timestamp(time) | Datum::TimestampTz(time) => {
            (time - EPOCH_MICROSECONDS).to_be_bytes().to_vec()
        }
        Datum::Interval(interval) => [
            &interval.microseconds.to_be_bytes()[..],
            &interval.days.to_be_bytes(),
            &interval.months.to_be_bytes(),
        ]
        .concat(),
        _ => datum.to_string().into_bytes(),
    }
}

/// The format is 16-bit words: the digit count, the first digit's weight, the sign, the scale, and
/// the digits in base 10,000.
fn encode_numeric(text: &str) -> Vec<u8> {
    let unsigned = text.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let (whole_count, fraction_count) = (whole.len().div_ceil(4), fraction.len().div_ceil(4));
    let padded = format!(
        "{whole:0>0$}{fraction:0<1$}",
        4 * whole_count,
        4 * fraction_count
    );
    let digits = padded.as_bytes().chunks(4).map(|group| {
        group
            .iter()
            .fold(0, |digit, byte| digit * 10 + i16::from(byte - b'0'))
    });
    let mut digits = Vec::from_iter(digits.skip_while(|digit| *digit == 0));
    let weight = if digits.is_empty() {
        0
    } else {
        digits.len() as i16 - fraction_count as i16 - 1
    };
    digits.truncate(
        digits
            .iter()
            .rposition(|digit| *digit != 0)
            .map_or(0, |index| index + 1),
    );
    let sign = if text.starts_with('-') {
        NEGATIVE_SIGN
    } else {
        0
    };
    [digits.len() as i16, weight, sign, fraction.len() as i16]
        .iter()
        .chain(&digits)
        .flat_map(|word| word.to_be_bytes())
        .collect()
}

/// Returns the text of a finite number.
fn decode_numeric(bytes: &[u8]) -> Option<String> {
    let words = Vec::from_iter(
        bytes
            .as_chunks()
            .0
            .iter()
            .map(|word| i16::from_be_bytes(*word)),
    );
    let [
        count,
        weight,
        sign @ (0 | NEGATIVE_SIGN),
        scale @ 0..=i16::MAX,
        ref digits @ ..,
    ] = words[..]
    else {
        return None;
    };
    if usize::try_from(count) != Ok(digits.len())
        || digits.iter().any(|digit| !(0..10_000).contains(digit))
    {
        return None;
    }
    let (weight, scale) = (i32::from(weight), scale as usize);
    let format_digit = |power: i32| {
        format!(
            "{:04}",
            usize::try_from(weight - power)
                .ok()
                .and_then(|index| digits.get(index))
                .unwrap_or(&0)
        )
    };
    let whole = String::from_iter((0..=weight.max(0)).rev().map(format_digit));
    let fraction =
        String::from_iter((1..=scale.div_ceil(4) as i32).map(|power| format_digit(-power)));
    let point = if scale > 0 { "." } else { "" };
    Some(format!(
        "{}{whole}{point}{}",
        if sign == 0 { "" } else { "-" },
        &fraction[..scale]
    ))
}

/// A value in text format stays text, which the statement casts to the parameter's type.
pub(crate) fn decode_parameter(
    bytes: Option<&[u8]>,
    wire_type: &Type,
    format: FieldFormat,
) -> Result<Datum, ClientError> {
    let Some(bytes) = bytes else {
        return Ok(Datum::Null);
    };
    let datum = match (format, to_sql_type(wire_type)?) {
        (FieldFormat::Text, _)
            if *wire_type == Type::FLOAT4
                && let Some(real) = parse_real(bytes) =>
        {
            decode_binary(&real.to_be_bytes(), SqlType::Double)
        }
        (FieldFormat::Text, _) | (_, None | Some(SqlType::Text)) => {
            str::from_utf8(bytes).ok().map(Datum::from)
        }
        (_, Some(sql_type)) => decode_binary(bytes, sql_type),
    };
    datum.ok_or_else(|| {
        ClientError::invalid(format!("the value is not a valid, finite {wire_type}"))
            .with_sqlstate("22P03")
    })
}

/// Some drivers print a `real` with the digits of a double. Zero needs no rounding, and for other
/// texts the cast reports the error.
fn parse_real(bytes: &[u8]) -> Option<f32> {
    let real = str::from_utf8(bytes).ok()?.trim().parse::<f32>().ok()?;
    (real.is_finite() && real != 0.0).then_some(real)
}

fn decode_binary(bytes: &[u8], sql_type: SqlType) -> Option<Datum> {
    let read_integer = |bytes: &[u8]| {
        bytes
            .iter()
            .fold(i64::from(bytes[0] as i8 >> 7), |integer, byte| {
                integer << 8 | i64::from(*byte)
            })
    };
    let build_datetime = |epoch: i64, data_type: DataType| {
        Datum::from_value(
            &Value::Integer(i128::from(read_integer(bytes)) + i128::from(epoch)),
            data_type,
        )
        .ok()
    };
    let build_double = |number: f64| number.is_finite().then_some(Datum::Double(number));
    match (sql_type, bytes.len()) {
        (SqlType::Boolean, 1) => Some(Datum::Boolean(bytes != [0])),
        (SqlType::SmallInt, 2) | (SqlType::Integer, 4) | (SqlType::BigInt, 8) => {
            Some(Datum::Integer(read_integer(bytes)))
        }
        (SqlType::Numeric, _) => Datum::from(decode_numeric(bytes)?).cast(sql_type).ok(),
        // A `real` is its shortest decimal. Widening it would add digits.
        (SqlType::Double, 4) => build_double(
            f32::from_be_bytes(bytes.try_into().ok()?)
                .to_string()
                .parse()
                .ok()?,
        ),
        (SqlType::Double, _) => build_double(f64::from_be_bytes(bytes.try_into().ok()?)),
        (SqlType::Date, 4) => build_datetime(EPOCH_DAY.into(), DataType::Date),
        (SqlType::Timestamp, 8) => build_datetime(EPOCH_MICROSECONDS, DataType::Timestamp),
        (SqlType::TimestampTz, 8) => build_datetime(EPOCH_MICROSECONDS, DataType::TimestampTz),
        (SqlType::Interval, 16) => Some(Datum::Interval(TimeInterval {
            microseconds: read_integer(&bytes[..8]),
            days: read_integer(&bytes[8..12]) as i32,
            months: read_integer(&bytes[12..]) as i32,
        })),
        _ => None,
    }
}
