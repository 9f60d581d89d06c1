//! Each spelling of a file gives the rows of the clean file, or an error with its position.

use std::{fs, io::Write, num::NonZero, sync::Arc};

use arrow::array::*;
use flate2::{Compression, write::GzEncoder};
use parquet::arrow::ArrowWriter;
use tallyhouse_file_formats::{
    ColumnTotals, DateOrder, InputError, InputNames, QuotedEmpty, ReadOptions, Source,
    propose_schema, read_file,
};
use tallyhouse_schema::{Column, DataType, Role, TableSchema, Value};
use tempfile::NamedTempFile;

const TEXT: DataType = DataType::Varchar { max_length: None };
const MONEY: DataType = DataType::Decimal {
    precision: 12,
    scale: 2,
};
const CLEAN: &str =
    "id,port_name,cost,day\n1,NA,1234.5,2024-01-05\n2,\"a,\"\"b\"\"\nç\",,1969-12-31\n";
const DAY: i128 = 19_727;
const DAY_MICROSECONDS: i128 = DAY * 86_400_000_000;

pub fn build_schema(columns: &[(&str, DataType)]) -> TableSchema {
    let columns = columns
        .iter()
        .map(|(name, data_type)| Column::new(*name, *data_type, Role::Plain));
    TableSchema::new(columns.collect()).unwrap()
}

fn build_shipment_schema() -> TableSchema {
    build_schema(&[
        ("id", DataType::Integer),
        ("port_name", TEXT),
        ("cost", MONEY),
        ("day", DataType::Date),
    ])
}

fn write_file(content: impl AsRef<[u8]>) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, content).unwrap();
    file
}

pub fn read_rows(
    content: impl AsRef<[u8]>,
    schema: &TableSchema,
    options: &ReadOptions,
) -> Result<Vec<Vec<Value>>, InputError> {
    let (file, mut rows) = (write_file(content), Vec::new());
    for batch in read_file(file.path(), schema, options)? {
        let batch = batch?;
        rows.extend(
            (0..batch.row_count())
                .map(|row| Vec::from_iter(batch.columns.iter().map(|values| values[row].clone()))),
        );
    }
    Ok(rows)
}

fn read_shipments(content: impl AsRef<[u8]>) -> Result<Vec<Vec<Value>>, InputError> {
    read_rows(content, &build_shipment_schema(), &ReadOptions::default())
}

fn parse_field(text: &str, data_type: DataType, options: &ReadOptions) -> Result<Value, String> {
    let rows = read_rows(
        format!("value\n\"{text}\"\n"),
        &build_schema(&[("value", data_type)]),
        options,
    );
    rows.map(|rows| rows[0][0].clone())
        .map_err(|error| error.cause)
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn build_parquet() -> Vec<u8> {
    let columns: [(&str, ArrayRef); 4] = [
        (
            "Day",
            Arc::new(TimestampNanosecondArray::from(vec![
                DAY_MICROSECONDS as i64 * 1_000,
                -86_400_000_000_000,
            ])),
        ),
        ("id", Arc::new(UInt8Array::from(vec![1, 2]))),
        (
            "port_name",
            Arc::new(LargeStringArray::from(vec!["NA", "a,\"b\"\nç"])),
        ),
        ("cost", Arc::new(Float64Array::from(vec![1234.5, f64::NAN]))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn spellings_give_the_same_rows() {
    use Value::{Integer, Null, Text};
    let expected = vec![
        vec![
            Integer(1),
            Text("NA".into()),
            Integer(123_450),
            Integer(DAY),
        ],
        vec![Integer(2), Text("a,\"b\"\nç".into()), Null, Integer(-1)],
    ];
    let texts = [
        CLEAN,
        CLEAN.trim_end(),
        "\u{feff}ID;Port Name;COST;Day\r\n1;NA;1.234,50;05 Jan 2024\r\n;;;\r\n\r\n2;\"a,\"\"b\"\"\nç\";NA;1969/12/31\r\n",
        "Costs of the \"north\n\nday\tcost\tportName\tid\t\n20240105\t 1,234.5\tNA\t1.0\t\rDec 31, 1969\t\\N\t\"a,\"\"b\"\"\nç\"\t+2",
        "\n{\"id\":1,\"port_name\":\"NA\",\"cost\":1.2345e3,\"day\":\"2024-01-05\"}\r\n\n{\"day\":\"1969-12-31\",\"ID\":\"2\",\"port_name\":\"a,\\\"b\\\"\\nç\"}",
    ];
    let utf16 = Vec::from_iter(
        format!("\u{feff}{CLEAN}")
            .encode_utf16()
            .flat_map(u16::to_le_bytes),
    );
    let binaries = [
        utf16,
        compress(CLEAN.as_bytes()),
        build_parquet(),
        compress(&build_parquet()),
    ];
    for (index, content) in texts.map(Vec::from).into_iter().chain(binaries).enumerate() {
        assert_eq!(
            read_shipments(content),
            Ok(expected.clone()),
            "input {index}"
        );
    }
}

#[test]
fn errors_name_line_column_and_cause() {
    let cases = [
        (
            "3,x,1.005,\n",
            "line 5, column \"cost\": \"1.005\" has a decimal or a thousands",
        ),
        (
            "\r\n3,x,0.005,\n",
            "line 6, column \"cost\": \"0.005\" has more than 2 fractional",
        ),
        (
            "3,x,1,01/02/2024\n",
            "line 5, column \"day\": \"01/02/2024\" may start with the day or",
        ),
        (
            "3,x,1,2023-02-29\n",
            "line 5, column \"day\": \"2023-02-29\" is not a valid date",
        ),
        (
            "3000000000,x,1,\n",
            "line 5, column \"id\": the value is out of range for INTEGER",
        ),
        ("3,x,1\n", "line 5: the row has 3 fields, expected 4"),
        ("3,x,1,,5\n", "line 5: the row has 5 fields, expected 4"),
        (
            "3,\"x,1,\n4,y,1,\n",
            "line 5: a quoted field has no closing quote",
        ),
        (
            "3,\"x,1,\n4,\"y\",1,\n",
            "line 5: text follows the closing quote",
        ),
    ];
    for (suffix, expected) in cases {
        let error = read_shipments(format!("{CLEAN}{suffix}"))
            .unwrap_err()
            .to_string();
        assert!(error.starts_with(expected), "{error}");
    }
    let cases: [(&[u8], &str); 7] = [
        (
            b"id,port_name,cost,day\n1,\"a\n\xe7\",1,\n",
            "line 3: the text is not UTF-8",
        ),
        (
            b"id,port_name,cost,dya\n",
            "line 1, column \"dya\": the table has no such column",
        ),
        (
            b"id,port_name,cost\n",
            "line 1: the input lacks the column \"day\"",
        ),
        (
            b"1,x,1,2024-01-05\n",
            "line 1: \"1,x,1,2024-01-05\" is not a header",
        ),
        (
            b"{\"id\":1}\n{\"id\":1,\"id\":2}",
            "line 2, column \"id\": the object has this key twice",
        ),
        (
            b"{\"id\":1}\n{\"id\":",
            "line 2: the line is not one JSON object",
        ),
        (b"[{\"id\":1}]", "the input is a JSON array"),
    ];
    for (content, expected) in cases {
        let error = read_shipments(content).unwrap_err().to_string();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn truncated_binary_files_are_errors() {
    for content in [compress(CLEAN.as_bytes()), build_parquet()] {
        for length in (4..content.len()).step_by(7) {
            assert!(
                read_shipments(&content[..length]).is_err(),
                "{length} bytes"
            );
        }
    }
}

#[test]
fn rows_keep_their_order_and_lines_across_blocks() {
    let row_count = 120_000;
    let rows =
        String::from_iter((0..row_count).map(|id| format!("{id},\"line\r\n\"\"{id}\"\"\",,\r\n")));
    let content = format!("id,port_name,cost,day\r\n{rows}");
    let rows = read_shipments(&content).unwrap();
    assert_eq!(rows.len(), row_count);
    for (id, row) in (0..).zip(rows) {
        assert_eq!(
            row[..2],
            [Value::Integer(id), Value::Text(format!("line\r\n\"{id}\""))]
        );
    }
    let error = read_shipments(content + "x,,,").unwrap_err().to_string();
    assert!(
        error.starts_with(&format!("line {}, ", 2 * row_count + 2)),
        "{error}"
    );
}

#[test]
fn options_resolve_ambiguous_values() {
    let default = ReadOptions::default();
    let european = ReadOptions {
        date_order: Some(DateOrder::DayFirst),
        decimal_separator: Some(b','),
        rounds_numbers: true,
        ..default.clone()
    };
    let american = ReadOptions {
        date_order: Some(DateOrder::MonthFirst),
        decimal_separator: Some(b'.'),
        ..default.clone()
    };
    let hour = 3_600_000_000;
    let cases = [
        ("1,234", MONEY, [None, Some(123), Some(123_400)]),
        ("1.000", DataType::Integer, [None, Some(1_000), Some(1)]),
        ("-0,005", MONEY, [None, Some(-1), None]),
        ("12,5", MONEY, [Some(1_250), Some(1_250), None]),
        ("1 234 567", DataType::BigInt, [Some(1_234_567); 3]),
        ("1,23,4", DataType::BigInt, [None; 3]),
        ("(1,2)", MONEY, [None; 3]),
        ("2019-", MONEY, [None; 3]),
        ("1e400", MONEY, [None; 3]),
        (
            "05/01/2024",
            DataType::Date,
            [None, Some(DAY), Some(DAY + 117)],
        ),
        ("05/01/24", DataType::Date, [None; 3]),
        ("2024-01-05 10:00", DataType::Date, [None; 3]),
        (
            "Jan 5, 2024 1:00 PM",
            DataType::Timestamp,
            [Some(DAY_MICROSECONDS + 13 * hour); 3],
        ),
        (
            "2024-01-05T03:00:00.25+02:00",
            DataType::TimestampTz,
            [Some(DAY_MICROSECONDS + hour + 250_000); 3],
        ),
        ("Yes", DataType::Boolean, [Some(1); 3]),
    ];
    for (text, data_type, expected) in cases {
        let actual = [&default, &european, &american]
            .map(|options| parse_field(text, data_type, options).ok());
        assert_eq!(
            actual,
            expected.map(|integer| integer.map(Value::Integer)),
            "{text}"
        );
    }
    let options = ReadOptions {
        null_texts: vec!["NA".into()],
        keeps_empty_text: true,
        ..default
    };
    assert_eq!(parse_field("NA", TEXT, &options), Ok(Value::Null));
    assert_eq!(
        parse_field("", TEXT, &options),
        Ok(Value::Text(String::new()))
    );
}

#[test]
fn proposal_fits_every_row() {
    let rows = "7;01234;2;true;2024-01-05;2024-01-05 10:00:00\n".repeat(30_000);
    let file = write_file(format!(
        "Report\n\nOrder ID;Zip;Weight (kg);Late;Day;Seen\n{rows}12345678901;99;2.25;NA;;2024-01-05T10:00:00Z\n"
    ));
    let (source, options) = (
        Source::from_path(file.path()).unwrap(),
        ReadOptions::default(),
    );
    let proposal = propose_schema(std::slice::from_ref(&source), &options).unwrap();
    let expected = [
        Column::new("order_id", DataType::BigInt, Role::Plain),
        Column::new("zip", TEXT, Role::Plain),
        Column::new("weight_kg", MONEY, Role::Measure),
        Column::new("late", DataType::Boolean, Role::Plain),
        Column::new("day", DataType::Date, Role::Time),
        Column::new("seen", DataType::TimestampTz, Role::Plain),
    ];
    assert_eq!(proposal.columns, expected);
    assert_eq!(proposal.dimension_candidates, ["zip", "late"]);
    let schema = TableSchema::new(proposal.columns).unwrap();
    assert_eq!(count_checked_rows(&source, &schema, &options), Ok(30_001));
}

#[test]
fn proposal_names_the_value_that_makes_numbers_text() {
    let file = write_file(
        "net,footnote,usd,ratio,zip,port\n(1.50),(1),$5,1.5,01234,A\n2.25-,(2),$6,#DIV/0!,12345,B\n3,,$7,2.5,23456,3\n",
    );
    let source = Source::from_path(file.path()).unwrap();
    let proposal = propose_schema(&[source], &ReadOptions::default()).unwrap();
    let types = Vec::from_iter(proposal.columns.iter().map(|column| column.data_type));
    assert_eq!(types, [TEXT; 6]);
    let examples = Vec::from_iter(proposal.notes.iter().map(|x| x.split('"').nth(3).unwrap()));
    assert_eq!(examples, ["(1.50)", "(1)", "$5", "#DIV/0!"]);
}

/// Counts the rows of `source`, with the checks that span batches.
pub fn count_checked_rows(
    source: &Source,
    schema: &TableSchema,
    options: &ReadOptions,
) -> Result<u64, InputError> {
    let mut batches = source.read_batches(schema, options, |rows| ColumnTotals::from_rows(&rows));
    let (mut totals, mut names, mut row_count) =
        (ColumnTotals::default(), InputNames::default(), 0);
    while let Some(batch) = futures::executor::block_on(batches.read_rows_or_notes())? {
        totals.append_totals(batch.content, &batch.notes);
        (names.record_batch(&batch.notes, schema))
            .map_err(|(row, error)| error.at_row(row_count + row as u64 + 1))?;
        row_count += batch.row_count as u64;
    }
    totals
        .check_file_totals(schema, options)
        .map(|()| row_count)
}

/// Returns the column names and the row count that `load --create` finds.
pub fn infer_table(content: &[u8], options: &ReadOptions) -> Result<(String, u64), InputError> {
    let file = write_file(content);
    let source = Source::from_path(file.path())?;
    let columns = propose_schema(std::slice::from_ref(&source), options)?.columns;
    let names = Vec::from_iter(columns.iter().map(|column| column.name.as_str())).join(" ");
    let schema = TableSchema::new(columns).unwrap();
    Ok((names, count_checked_rows(&source, &schema, options)?))
}

#[test]
fn new_tables_get_the_header_and_every_row() {
    let cases = [
        ("id,port\n1,A,\n2,B,\n3,C,\n", "id port", 3),
        ("name,cost\na,1,\nb,2,\nc,3,\n", "name cost", 3),
        ("id,port,\n1,A\n2,B\n", "id port", 2),
        ("id,port\n", "id port", 0),
        ("id\n1\n2\n", "id", 2),
        ("name\na\nb;c\nd\n", "name", 3),
        ("id,\"Weight\n(kg)\"\n1,2\n", "id weight_kg", 1),
        (",id,port\n0,1,A\n1,2,B\n", "column_1 id port", 2),
        (",cost\n0,5\n1,6\n", "column_1 cost", 2),
        ("#,name,%\n1,a,5\n", "column_1 name column_3", 1),
        (
            "country,2023,2024\nNL,1,2\nDE,3,4\n",
            "country 2023 2024",
            2,
        ),
        ("region,NA,EU\nx,1,2\n", "region na eu", 1),
        ("id,tags\n1,a|b|c\n2,d|e|f\n3,g|h|i\n", "id tags", 3),
        (
            "name\tcity, state\na\tX, Y\nb\tZ, W\n",
            "name city_state",
            2,
        ),
        ("sep=;\nname;port\na;A\nb;B\n", "name port", 2),
        (
            "Report,,\n,,\nname,port,cost\na,A,5\nb,B,6\n",
            "name port cost",
            2,
        ),
        ("Ports, 2024\nid;port\n1;A\n2;B\n", "id port", 2),
        (
            "Created,2024-01-05\nBy,Ann\n\nid,port,cost\n1,A,2\n2,B,3\n",
            "id port cost",
            2,
        ),
        ("id,port\n1,A\n\u{feff}id,port\n2,B\n", "id port", 2),
        ("id,port\r\r\n1,A\r\r\n2,B\r\r\n", "id port", 2),
        ("id,note\n1,\"a\nb;c;d\ne;f;g\nh;i;j\"\n", "id note", 1),
        ("firm,cost\nShell,5\nEni,6\nTotal,7\n", "firm cost", 3),
    ];
    for (content, names, row_count) in cases {
        let actual = infer_table(content.as_bytes(), &ReadOptions::default());
        assert_eq!(actual, Ok((names.to_owned(), row_count)), "{content:?}");
    }
}

#[test]
fn ambiguous_inputs_of_new_tables_name_the_cause() {
    let cases: [(&[u8], &str); 21] = [
        (b"name,port\na,A,\nb,B,\nc,C,\n", "--trailing-delimiter"),
        (b"1,A\n2,B\n3,C\n", "--no-header"),
        (b"id,cost\n,EUR\n1,5\n2,6\n", "units"),
        (b"// Ports\n{\"id\":1}\n", "comment"),
        (b"Ann,NL\nBob,NL\n", "--no-header"),
        (b"id,port\n1,A,x\n2,B,y\n3,C,z\n", "--header-line"),
        (b"name,port\na,A,x\nb,B,y\nc,C,z\n", "--header-line"),
        (b"cost\n1,5\n2,5\n3,5\n", "--header-line"),
        (b"name\nDoe, Jane\nRoe, Jim\nPoe, Al\n", "--header-line"),
        (b"Report\nid\n1\n2\n", "or line 2 may be the header"),
        (
            b"Report,Ports\n\nid,port\n1,A\n2,B\n",
            "or line 3 may be the header",
        ),
        (
            b"port,weight\ncode,kg\nA,1\nB,2\n",
            "or line 2 may be the header",
        ),
        (b"name;cost, EUR\na;1,5\nb;2,5\n", "--delimiter"),
        (b"port,cost\nA,5\nB,6\nTotal,11\n", "--keep-total-row"),
        (b"id,gr\xf6\xdfe\n1,2\n", "--encoding windows-1252"),
        (b"i\0d\0\n\x001\0\n\0", "--encoding utf-16le"),
        (b"[ {\"id\": 1} ]", "JSON array"),
        (b"[\"id\"]\n[1]\n", "JSON array"),
        (b"<html>\n<table>\n", "HTML"),
        (b"\x28\xb5\x2f\xfd\x00", "Zstandard"),
        (b"\n\n", "no header"),
    ];
    for (content, expected) in cases {
        let options = ReadOptions {
            rejects_total_row: true,
            ..ReadOptions::default()
        };
        let result = infer_table(content, &options);
        let is_expected = (result.as_ref()).is_err_and(|error| error.cause.contains(expected));
        assert!(is_expected, "{}: {result:?}", content.escape_ascii());
    }
    let options = ReadOptions {
        header_line: NonZero::new(2),
        ..ReadOptions::default()
    };
    assert_eq!(
        infer_table(b"Report\nid\n1\n2\n", &options),
        Ok(("id".into(), 2))
    );
    let options = ReadOptions {
        is_headerless: true,
        ..ReadOptions::default()
    };
    assert_eq!(
        infer_table(b",A\n2,B\n", &options),
        Ok(("column_1 column_2".into(), 2))
    );
}

#[test]
fn a_first_row_of_distinct_texts_is_not_taken_for_the_header() {
    let cases = [
        "Ann,NL\nBob,DE\nCy,FR\n",
        "ann,oslo\nbob,rome\n",
        "Ann,Oslo\n",
        "name,nom\nhouse,maison\n",
        "Ann,NA\nBob,5\n",
        "Ann,Customer\nBob,Partner\n",
        "Ann,Peru\nBob,USA\nCy,UK\n",
        "Jakarta,ID\nOslo,NO\n",
        "Kansas City\nDenver\n",
        "Clean Code,Martin\nDune,Herbert\n",
        "adidas\nNike\nPuma\nFila\nAsics\nVans\nReebok\nUmbro\nKappa\n",
        "name1,city1\nname2,city2\n",
        "A-1;ann@example.com\nA-2;bob@example.com\n",
        "Ann,2019,2020\nBob,2011,2015\n",
        "東京,日本\n北京,中国\n",
    ];
    for content in cases {
        let count_rows = |is_headerless, header_line| {
            let options = ReadOptions {
                is_headerless,
                header_line: NonZero::new(header_line),
                ..ReadOptions::default()
            };
            infer_table(content.as_bytes(), &options).map(|(_, row_count)| row_count)
        };
        let error = count_rows(false, 0).expect_err(content).to_string();
        assert!(
            error.contains("--header-line 1") && error.contains("--no-header"),
            "{error}"
        );
        let line_count = content.lines().count() as u64;
        assert_eq!(count_rows(true, 0), Ok(line_count), "{content:?}");
        assert_eq!(count_rows(false, 1), Ok(line_count - 1), "{content:?}");
    }
}

#[test]
fn an_ordinary_header_of_text_columns_needs_no_option() {
    let cases = [
        "Name,City\nAnn,Oslo\nBob,Rome\n",
        "firstName,country\nAnn,Peru\n",
        "Country,Capital\nNorway,Oslo\nItaly,Rome\n",
        "ORIGIN,DESTINATION\nOSL,FCO\n",
        "port,skipper\nOslo,Ann\n",
        "home_port,home_country\noslo,norway\n",
        "email\nann@example.com\n",
        "hafen,land\nOslo,NO\nKiel,DE\nGent,BE\nRiga,LV\n",
    ];
    for content in cases {
        let (_, row_count) = infer_table(content.as_bytes(), &ReadOptions::default()).unwrap();
        assert_eq!(row_count, content.lines().count() as u64 - 1, "{content:?}");
    }
}

#[test]
fn no_row_is_taken_for_a_title_and_no_header_for_a_row() {
    let error = read_shipments(format!("0,x,1,2024-01-04\n{CLEAN}")).unwrap_err();
    assert!(error.cause.contains("use --header-line 2"), "{error}");
    assert_eq!(read_shipments(CLEAN.repeat(2)).unwrap().len(), 4);
    let options = ReadOptions {
        allows_missing_columns: true,
        ignores_extra_columns: true,
        ..ReadOptions::default()
    };
    let rows = read_rows(
        format!("Port name,,,\n{CLEAN}"),
        &build_shipment_schema(),
        &options,
    );
    assert_eq!(rows, read_shipments(CLEAN));
    let schema = build_schema(&[("name", TEXT), ("port", TEXT)]);
    let content = "name,port\na,A\n".repeat(2);
    let error = read_rows(&content, &schema, &ReadOptions::default()).unwrap_err();
    assert!(
        error
            .to_string()
            .starts_with("line 3: the line repeats the header")
    );
    let options = ReadOptions {
        header_line: NonZero::new(1),
        ..ReadOptions::default()
    };
    assert_eq!(read_rows(&content, &schema, &options).unwrap().len(), 3);
    let options = ReadOptions {
        is_headerless: true,
        ..ReadOptions::default()
    };
    let error = read_rows("a;1,5\n", &schema, &options).unwrap_err();
    assert!(error.cause.contains("--delimiter"), "{error}");
}

#[test]
fn quotes_distinguish_an_empty_text_from_null() {
    let read_name = |content: &str, id_type, quoted_empty| {
        let schema = build_schema(&[("id", id_type), ("name", TEXT)]);
        let options = ReadOptions {
            quoted_empty,
            ..ReadOptions::default()
        };
        read_rows(content, &schema, &options).map(|rows| rows[0][1].clone())
    };
    let (empty, all_quoted) = (Value::Text(String::new()), "\"id\",\"name\"\n\"1\",\"\"\n");
    let cases = [
        ("id,name\n1,\"\"\n", None, empty.clone()),
        ("id,name\n,\"\"\n", None, empty.clone()),
        ("id,name\n1,\n", None, Value::Null),
        ("id,name\n1,\"\"\n", Some(QuotedEmpty::Null), Value::Null),
        (all_quoted, None, Value::Null),
        (all_quoted, Some(QuotedEmpty::Text), empty),
        (
            "\"id\", \"name\"\n1, \" a,\nb\" \n",
            None,
            Value::Text(" a,\nb".into()),
        ),
    ];
    for (content, quoted_empty, expected) in cases {
        assert_eq!(
            read_name(content, DataType::Integer, quoted_empty),
            Ok(expected),
            "{content:?}"
        );
    }
    let error = read_name(all_quoted, TEXT, None).unwrap_err();
    assert!(error.cause.contains("--quoted-empty"), "{error}");
}

#[test]
fn text_inputs_have_bounded_records_and_batches() {
    let cases = [
        (
            format!("{CLEAN}3{}", ",".repeat(20_000)),
            "more than 16384 fields",
        ),
        (
            format!("{{{}}}", ["\"\":0"; 20_000].join(",")),
            "more than 16384 keys",
        ),
        (
            format!("{CLEAN}3,\"{}", "x\n".repeat(11 << 20)),
            "longer than 20971520 bytes",
        ),
    ];
    for (content, expected) in cases {
        let error = read_shipments(content).unwrap_err();
        assert!(error.cause.contains(expected), "{error}");
    }
    let names = Vec::from_iter((0..256).map(|index| format!("c{index}")));
    let schema = build_schema(&Vec::from_iter(
        names.iter().map(|name| (name.as_str(), TEXT)),
    ));
    let options = ReadOptions {
        allows_missing_columns: true,
        ..ReadOptions::default()
    };
    let quoted_lines = format!("c0\n\"{}\"\n{}", "x\n".repeat(3_000), "x\n".repeat(19_999));
    for content in ["{}\n".repeat(20_000), quoted_lines] {
        let file = write_file(content);
        let batches = read_file(file.path(), &schema, &options).unwrap();
        let row_counts = Vec::from_iter(batches.map(|batch| batch.unwrap().row_count()));
        assert_eq!(row_counts.iter().sum::<usize>(), 20_000);
        assert!(
            row_counts.iter().all(|count| *count <= 4_096),
            "{row_counts:?}"
        );
    }
}

#[test]
fn codes_with_zeros_after_a_minus_sign_stay_text() {
    let file = write_file("code,change\n-007,-0.25\n-07,-10.50\n");
    let source = Source::from_path(file.path()).unwrap();
    let proposal = propose_schema(&[source], &ReadOptions::default()).unwrap();
    let types = proposal.columns.iter().map(|x| x.data_type);
    assert_eq!(Vec::from_iter(types), [TEXT, MONEY]);
}
