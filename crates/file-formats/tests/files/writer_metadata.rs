//! Parquet values have the meaning that their writer's metadata declares.

use std::sync::Arc;

use parquet::{
    column::writer::ColumnWriter,
    data_type::Int96,
    file::{metadata::KeyValue, writer::SerializedFileWriter},
    schema::parser::parse_message_type,
};
use tallyhouse_file_formats::ReadOptions;
use tallyhouse_schema::{DataType, MICROSECONDS_PER_DAY, Value};
use tallyhouse_sql::Datum;

use crate::formats::{build_schema, read_rows};

const DATE: &str = "int32 x (DATE)";
const INT96: &str = "int96 x";
const INSTANT: &str = "int64 x (TIMESTAMP(MICROS, true))";
const SPARK_2_4: &str = "org.apache.spark.version=2.4.8";
const SPARK_3_0: &str = "org.apache.spark.version=3.0.3";
const SPARK_3_5: &str = "org.apache.spark.version=3.5.1";
const SPARK_LEGACY: &str =
    "org.apache.spark.version=3.5.1 org.apache.spark.legacyDateTime= org.apache.spark.legacyINT96=";

/// Returns a file of one value, which has `ticks` days or microseconds. `metadata` is `KEY=VALUE ...`.
fn build_file(column: &str, ticks: i64, metadata: &str) -> Vec<u8> {
    let schema = parse_message_type(&format!("message m {{ required {column}; }}")).unwrap();
    let mut file = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::default()).unwrap();
    for (key, value) in metadata
        .split(' ')
        .filter_map(|entry| entry.split_once('='))
    {
        file.append_key_value_metadata(KeyValue::new(key.into(), value.to_owned()));
    }
    let mut group = file.next_row_group().unwrap();
    let mut writer = group.next_column().unwrap().unwrap();
    match writer.untyped() {
        ColumnWriter::Int32ColumnWriter(writer) => writer.write_batch(&[ticks as i32], None, None),
        ColumnWriter::Int64ColumnWriter(writer) => writer.write_batch(&[ticks], None, None),
        ColumnWriter::Int96ColumnWriter(writer) => {
            let nanoseconds = ticks.rem_euclid(MICROSECONDS_PER_DAY) * 1_000;
            let julian_day = ticks.div_euclid(MICROSECONDS_PER_DAY) + 2_440_588;
            let words = [nanoseconds, nanoseconds >> 32, julian_day].map(|word| word as u32);
            writer.write_batch(&[Int96::from(words.to_vec())], None, None)
        }
        _ => panic!("column {column:?} has no integer type"),
    }
    .unwrap();
    writer.close().unwrap();
    group.close().unwrap();
    file.into_inner().unwrap()
}

fn parse_value(text: &str, data_type: DataType) -> Value {
    Datum::from(text).to_value(data_type).unwrap()
}

fn read_value(file: &[u8], data_type: DataType) -> Result<Value, String> {
    let options = ReadOptions::default();
    let rows = read_rows(file, &build_schema(&[("x", data_type)]), &options);
    rows.map(|rows| rows[0][0].clone())
        .map_err(|error| error.to_string())
}

/// `stored` is the value without `metadata`.
fn decode_time(
    column: &str,
    stored: &str,
    metadata: &str,
    data_type: DataType,
) -> Result<Value, String> {
    let Value::Integer(ticks) = parse_value(stored, data_type) else {
        panic!("stored is {stored:?}, expected a date or timestamp");
    };
    let file = build_file(column, ticks as i64, metadata);
    read_value(&file, data_type)
}

#[test]
fn dates_of_the_hybrid_calendar_keep_their_year_month_and_day() {
    for (stored, expected) in [
        ("1001-01-07", "1001-01-01"),
        ("0001-01-01", "0001-01-03"),
        ("1500-03-09", "1500-02-28"),
        ("1500-03-11", "1500-03-01"),
        ("1582-10-14", "1582-10-04"),
        ("1582-10-15", "1582-10-15"),
    ] {
        for (metadata, expected) in [
            (SPARK_2_4, expected),
            (SPARK_LEGACY, expected),
            ("writer.date.proleptic=false", expected),
            ("writer.date.proleptic=true", stored),
            (SPARK_3_0, stored),
            ("", stored),
        ] {
            let actual = decode_time(DATE, stored, metadata, DataType::Date);
            assert_eq!(
                actual,
                Ok(parse_value(expected, DataType::Date)),
                "{stored} {metadata}"
            );
        }
    }
    let error = decode_time(DATE, "1500-03-10", SPARK_2_4, DataType::Date).unwrap_err();
    assert!(error.contains("Julian calendar"), "{error}");
}

#[test]
fn legacy_timestamps_of_spark_keep_their_local_time() {
    for (zone, stored, expected) in [
        ("UTC", "1001-01-07 01:02:03", "1001-01-01 01:02:03"),
        ("GMT+08:00", "1001-01-07 01:02:03", "1001-01-01 01:02:03"),
        (
            "America/Los_Angeles",
            "1001-01-07 09:02:03",
            "1001-01-01 01:02:03 America/Los_Angeles",
        ),
        (
            "Europe/Berlin",
            "1850-06-01 11:00",
            "1850-06-01 12:00 Europe/Berlin",
        ),
        ("GMT-8", "1500-03-10 01:00", "1500-02-28 17:00-08"),
        ("Unknown", "1900-01-01 00:00", "1900-01-01 00:00"),
    ] {
        let metadata = format!("{SPARK_LEGACY} org.apache.spark.timeZone={zone}");
        for (column, metadata, expected) in [
            (INT96, &metadata[..], expected),
            (INSTANT, &metadata, expected),
            ("int64 x (TIMESTAMP(MICROS, false))", &metadata, stored),
            (INSTANT, SPARK_3_0, stored),
            (INT96, SPARK_3_5, stored),
        ] {
            let actual = decode_time(column, stored, metadata, DataType::TimestampTz);
            assert_eq!(
                actual,
                Ok(parse_value(expected, DataType::TimestampTz)),
                "{column} {metadata}"
            );
        }
    }
    let error = decode_time(INT96, "1850-01-01", SPARK_3_0, DataType::Timestamp).unwrap_err();
    assert!(
        error.starts_with("row 1, column \"x\": the value depends on the writer's time zone"),
        "{error}"
    );
}

#[test]
fn timestamps_of_hive_are_local_times_of_the_writer() {
    for (stored, is_legacy, data_type, expected) in [
        (
            "2024-01-05 09:00",
            false,
            DataType::Timestamp,
            "2024-01-05 10:00",
        ),
        (
            "2024-07-05 08:00",
            true,
            DataType::Timestamp,
            "2024-07-05 10:00",
        ),
        (
            "2024-07-05 08:00",
            false,
            DataType::TimestampTz,
            "2024-07-05 10:00+02",
        ),
        (
            "1001-01-07 09:00",
            true,
            DataType::Timestamp,
            "1001-01-01 10:00",
        ),
        (
            "1001-01-07 09:06:32",
            false,
            DataType::Timestamp,
            "1001-01-01 10:00",
        ),
        (
            "9999-12-31 22:59:59",
            false,
            DataType::Timestamp,
            "9999-12-31 23:59:59",
        ),
    ] {
        let metadata =
            format!("writer.time.zone=Europe/Berlin writer.zone.conversion.legacy={is_legacy}");
        assert_eq!(
            decode_time(INT96, stored, &metadata, data_type),
            Ok(parse_value(expected, data_type)),
            "{stored}"
        );
    }
}
