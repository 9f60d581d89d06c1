//! Arrow arrays, from Parquet files, as values of a table's columns.

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray},
    compute::{CastOptions, cast, cast_with_options, nullif},
    datatypes::{
        DataType as ArrowType, Decimal128Type, Float32Type, Float64Type, Int64Type, TimeUnit,
    },
};
use tallyhouse_schema::{DataType, MICROSECONDS_PER_DAY, Value};

use crate::{
    InputError, ReadOptions,
    values::{
        datetime::{convert_microseconds, round_to_microseconds},
        null_numbers::NullNumbers,
        number::{Decimal, NumberError, convert_float},
        parser::ValueParser,
    },
};

pub(crate) struct ColumnConverter<'a> {
    pub parser: &'a ValueParser,
    pub options: &'a ReadOptions,
    /// The index of the array's first row in its input.
    pub first_row: u64,
}

/// Returns which values of `array` are NaN, if any is.
pub(crate) fn mark_nans(array: &ArrayRef) -> Option<BooleanArray> {
    let doubles = (array.data_type().is_floating())
        .then(|| cast(array, &ArrowType::Float64))?
        .ok()?;
    let is_nan = BooleanArray::from_unary(doubles.as_primitive::<Float64Type>(), f64::is_nan);
    (is_nan.true_count() > 0).then_some(is_nan)
}

/// Returns which numbers of `array` equal one of the `null_texts` of `options`, if any does.
pub(crate) fn mark_null_numbers(array: &ArrayRef, options: &ReadOptions) -> Option<BooleanArray> {
    let numbers = NullNumbers::new(options);
    if numbers.is_empty() || !array.data_type().is_numeric() {
        return None;
    }
    let texts = cast(array, &ArrowType::Utf8View).ok()?;
    let is_null = BooleanArray::from_unary(texts.as_string_view(), |text| {
        numbers.contains(text, array.data_type().is_integer())
    });
    (is_null.true_count() > 0).then_some(is_null)
}

impl ColumnConverter<'_> {
    pub fn convert_array(&self, array: &ArrayRef) -> Result<Vec<Value>, InputError> {
        let (source, target) = (array.data_type(), self.parser.column.data_type);
        let cast_to = |arrow_type: &ArrowType| {
            let options = CastOptions {
                safe: false,
                ..CastOptions::default()
            };
            cast_with_options(array, arrow_type, &options)
                .map_err(|error| self.parser.build_error(error))
        };
        let (scale, rounds) = (self.parser.scale, self.options.rounds_numbers);
        let is_number = target.is_numeric() || target == DataType::Boolean;
        let is_datetime = target.ticks_per_day().is_some();
        match source {
            _ if array.logical_null_count() == array.len() => {
                self.collect_values((0..array.len()).map(|_| None), Ok)
            }
            ArrowType::Utf8View => self.collect_values(array.as_string_view().iter(), |text| {
                self.parser.parse_text(text, self.options)
            }),
            ArrowType::BinaryView => self.collect_values(array.as_binary_view().iter(), |bytes| {
                let report = |_| {
                    self.parser
                        .build_error("the binary value is not UTF-8 text")
                };
                self.parser
                    .parse_text(str::from_utf8(bytes).map_err(report)?, self.options)
            }),
            _ if self.parser.is_text()
                && let Some(is_nan) = mark_nans(array) =>
            {
                self.convert_array(&nullif(array, &is_nan).map_err(InputError::new)?)
            }
            _ if self.parser.is_text()
                && (source.is_primitive() || *source == ArrowType::Boolean) =>
            {
                self.convert_array(&cast_to(&ArrowType::Utf8View)?)
            }
            ArrowType::Int64 if is_number => {
                self.collect_integers(array.as_primitive::<Int64Type>().iter(), |integer| {
                    Decimal::new(integer.into(), 0)
                    .rescale(scale, rounds)
                })
            }
            ArrowType::Decimal128(_, source_scale) if is_number => {
                self.collect_integers(array.as_primitive::<Decimal128Type>().iter(), |digits| {
                    Decimal::new(digits, (*source_scale).into())
                    .rescale(scale, rounds)
                })
            }
            ArrowType::UInt64 if is_number => {
                self.convert_array(&cast_to(&ArrowType::Decimal128(38, 0))?)
            }
            ArrowType::Decimal256(..) if is_number => self.collect_integers(
                cast_to(&ArrowType::Utf8View)?.as_string_view().iter(),
                |text| Decimal::parse(text)?.rescale(scale, rounds),
            ),
            ArrowType::Float16 if is_number => self.convert_array(&cast_to(&ArrowType::Float32)?),
            _ if is_number && (source.is_integer() || *source == ArrowType::Boolean) => {
                self.convert_array(&cast_to(&ArrowType::Int64)?)
            }
            ArrowType::Float32 if is_number => {
                self.convert_floats(array.as_primitive::<Float32Type>().iter())
            }
            ArrowType::Float64 if is_number => {
                self.convert_floats(array.as_primitive::<Float64Type>().iter())
            }
            ArrowType::Date32 | ArrowType::Date64 | ArrowType::Timestamp(..) if is_datetime => {
                let nanoseconds_per_tick: i128 = match source {
                    ArrowType::Date32 => i128::from(MICROSECONDS_PER_DAY) * 1_000,
                    ArrowType::Timestamp(TimeUnit::Second, _) => 1_000_000_000,
                    ArrowType::Timestamp(TimeUnit::Microsecond, _) => 1_000,
                    ArrowType::Timestamp(TimeUnit::Nanosecond, _) => 1,
                    _ => 1_000_000,
                };
                self.collect_integers(
                    cast_to(&ArrowType::Int64)?
                        .as_primitive::<Int64Type>()
                        .iter(),
                    |ticks| {
                        let microseconds = match nanoseconds_per_tick {
                            // DuckDB writes infinity as the largest number of ticks.
                            1 if ticks.unsigned_abs() >= i64::MAX as u64 => {
                                return Err("is out of range");
                            }
                            1 => round_to_microseconds(ticks.into()),
                            _ => i128::from(ticks) * (nanoseconds_per_tick / 1_000),
                        };
                        convert_microseconds(microseconds, target)
                    },
                )
            }
            _ if is_datetime && source.is_numeric() => match self.options.epoch_unit {
                Some(_) => self.convert_array(&cast_to(&ArrowType::Utf8View)?),
                None => Err(self.parser.build_error(format!(
                    "the input has the type {source}, expected one that converts to {target}; for times since 1970 use --epoch-unit s, ms, us or ns"
                ))),
            },
            _ => Err(self.parser.build_error(format!(
                "the input has the type {source}, expected one that converts to {target}"
            ))),
        }
    }

    /// NaN is NULL, as in pandas.
    fn convert_floats<T: Copy + Into<f64> + std::fmt::LowerExp>(
        &self,
        floats: impl Iterator<Item = Option<T>>,
    ) -> Result<Vec<Value>, InputError> {
        let (scale, rounds) = (self.parser.scale, self.options.rounds_numbers);
        let is_integer_column = !matches!(self.parser.column.data_type, DataType::Decimal { .. });
        let factor = 10f64.powi(scale.into());
        self.collect_integers(
            floats.map(|float| float.filter(|float| !(*float).into().is_nan())),
            |float| {
                if float.into().is_infinite() {
                    return Err(NumberError::Overflow);
                }
                // The shortest representation of a large integer has other final digits.
                if is_integer_column && float.into().fract() == 0.0 {
                    return Ok(float.into() as i128);
                }
                // A decimal of at most 15 digits that rounds to the value is its shortest representation.
                let scaled = (float.into() * factor).round();
                match size_of::<T>() == 8
                    && scale <= 22
                    && scaled.abs() < 1e15
                    && scaled / factor == float.into()
                {
                    true => Ok((scaled as i64).into()),
                    false => convert_float(&format!("{float:e}"), scale, rounds),
                }
            },
        )
    }

    fn collect_integers<T, E: std::fmt::Display>(
        &self,
        elements: impl Iterator<Item = Option<T>>,
        convert: impl Fn(T) -> Result<i128, E>,
    ) -> Result<Vec<Value>, InputError> {
        self.collect_values(elements, |element| match convert(element) {
            Ok(integer) => self.parser.validate_value(Value::Integer(integer)),
            Err(error) => Err(self.parser.build_error(format!("the value {error}"))),
        })
    }

    fn collect_values<T>(
        &self,
        elements: impl Iterator<Item = Option<T>>,
        convert: impl Fn(T) -> Result<Value, InputError>,
    ) -> Result<Vec<Value>, InputError> {
        let mut values = Vec::with_capacity(elements.size_hint().0);
        for (row, element) in (self.first_row + 1..).zip(elements) {
            let value = element.map_or_else(|| self.parser.validate_value(Value::Null), &convert);
            values.push(value.map_err(|error| error.at_row(row))?);
        }
        Ok(values)
    }
}
