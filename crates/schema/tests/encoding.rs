use tallyhouse_primitives::{I256, codec};
use tallyhouse_schema::*;

fn encode_column(column: Column, values: Vec<Value>) -> (Layout, EncodedRows) {
    let schema = TableSchema::new(vec![column]).unwrap();
    let rows = RowBatch {
        columns: vec![values],
    }
    .encode(&schema, &Dictionaries::new())
    .unwrap();
    (Layout::new(&schema), rows)
}

#[test]
fn extreme_integers_round_trip_with_digits_in_range() {
    let decimals = [(1, 0), (12, 2), (38, 10)]
        .map(|(precision, scale)| DataType::Decimal { precision, scale });
    let others = [
        DataType::Boolean,
        DataType::SmallInt,
        DataType::Integer,
        DataType::BigInt,
        DataType::Date,
        DataType::Timestamp,
    ];
    for data_type in others.into_iter().chain(decimals) {
        for role in [Role::Plain, Role::Identifier, Role::Time] {
            if role == Role::Time && data_type.ticks_per_day().is_none() {
                continue;
            }
            let (min, max) = data_type.integer_range().unwrap().into_inner();
            let integers = [min, min + 1, min / 3, (-1).max(min), 0, 1, max / 7, max];
            let values = integers
                .into_iter()
                .map(Value::Integer)
                .chain([Value::Null])
                .collect();
            let (layout, rows) = encode_column(Column::new("c", data_type, role), values);
            let column = &layout.columns()[0];
            let actual: Vec<_> = (0..rows.row_count)
                .map(|row| column.read_row(|vector| rows.get_vector(vector), row))
                .collect();
            let expected: Vec<_> = integers
                .into_iter()
                .map(|integer| Some(I256::from(integer)))
                .chain([None])
                .collect();
            assert_eq!(actual, expected, "{data_type} {role:?}");
            let Encoding::Digits(digits) = &column.encoding else {
                panic!("{data_type} has no digits")
            };
            for digit in digits {
                assert!(
                    rows.get_vector(digit.vector)
                        .iter()
                        .all(|value| value >= digit.min && value <= digit.max)
                );
                assert!(
                    role != Role::Plain || digit.max - digit.min <= 2048,
                    "{data_type} {digit:?}"
                );
            }
        }
    }
}

#[test]
fn day_range_ignores_nulls_and_rounds_down() {
    let values = vec![
        Value::Integer(-1),
        Value::Null,
        Value::Integer(-3 * i128::from(MICROSECONDS_PER_DAY)),
    ];
    let (layout, rows) = encode_column(Column::new("t", DataType::Timestamp, Role::Time), values);
    assert_eq!(
        rows.compute_day_range(&layout, 0..3),
        DayRange {
            first: -3,
            last: -1
        }
    );
    assert_eq!(rows.compute_day_range(&layout, 1..2), DayRange::EMPTY);
}

#[test]
fn short_text_is_invertible_and_long_text_is_kept() {
    let (short, long) = ("é".repeat(15), "x".repeat(31));
    for text in ["", "a", &short] {
        assert_eq!(decode_short_text(encode_text(text)).as_deref(), Some(text));
    }
    assert_eq!(decode_short_text(encode_text(&long)), None);
    assert_eq!(decode_short_text(I256::ZERO), None);
    let column = Column::new("s", DataType::Varchar { max_length: None }, Role::Plain);
    let (_, rows) = encode_column(column, vec![Value::Text(short), Value::Text(long.clone())]);
    assert_eq!(Vec::from_iter(rows.long_texts), [long]);
}

#[test]
fn invalid_values_name_the_row_and_column() {
    let column = Column {
        check_range: Some(1..=9),
        ..Column::new("n", DataType::Integer, Role::Measure)
    };
    let schema = TableSchema::new(vec![column]).unwrap();
    let error = RowBatch {
        columns: vec![vec![Value::Integer(1), Value::Integer(10)]],
    }
    .validate(&schema)
    .unwrap_err();
    assert_eq!(
        error.to_string(),
        "row 2, column \"n\": the value violates the CHECK constraint"
    );
}

#[test]
fn decoding_validates_the_schema() {
    let column = Column::new("a", DataType::Integer, Role::Plain);
    assert!(codec::decode::<TableSchema>(&codec::encode(&vec![column.clone()])).is_ok());
    assert!(codec::decode::<TableSchema>(&codec::encode(&vec![column.clone(), column])).is_err());
}
