//! The Arrow type of each Parquet column, and decoders for the types that the `parquet` crate
//! reads with a loss.

use std::sync::Arc;

use arrow::{
    array::{
        ArrayRef, AsArray, IntervalMonthDayNanoArray, StringViewArray, TimestampMicrosecondArray,
    },
    compute::cast,
    datatypes::{
        ArrowPrimitiveType, DataType as ArrowType, Field, Float16Type, Float64Type,
        IntervalMonthDayNano, IntervalUnit, TimeUnit,
    },
};
use parquet::{
    basic::{LogicalType, Type as PhysicalType},
    errors::ParquetError,
    schema::types::{Type, TypePtr},
};
use tallyhouse_schema::{MAX_TEXT_BYTES, MICROSECONDS_PER_DAY};

use crate::{
    InputError,
    parquet::{hybrid_calendar::TimeEncoding, metadata::WriterMetadata},
    values::datetime::round_to_microseconds,
};

/// The column in which pandas stores a data frame's unnamed index.
const PANDAS_INDEX_COLUMN: &str = "__index_level_0__";
/// The keys of the field metadata that Python's `append` sets if the column's one type has changed the
/// text of a value, and how.
const TEXT_CHANGES: [(&str, &str); 2] = [
    (
        "tallyhouse.has_converted_booleans",
        "it mixes numbers and booleans, so True would become the text of 1",
    ),
    (
        "tallyhouse.has_padded_numbers",
        "its numbers have different types or scales, so some would gain digits, as 1 becomes \"1.0\" beside 2.5",
    ),
];
const UNIX_EPOCH_JULIAN_DAY: i128 = 2_440_588;
/// The length of an INT96 and of an INTERVAL.
const RAW_LENGTH: i32 = 12;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Decoder {
    Library,
    /// The library's nanoseconds wrap outside the years 1677 to 2262.
    Int96,
    /// The library drops the months.
    Interval,
    Uuid,
    /// The library gives it the digits of a Float32.
    Float16,
}

type Half = <Float16Type as ArrowPrimitiveType>::Native;

/// A top-level column of a Parquet file.
#[derive(Debug, Clone)]
pub(crate) struct ParquetColumn {
    pub name: String,
    /// The type that the `parquet` crate is asked for. Views do not expand a dictionary's texts.
    pub storage_type: ArrowType,
    /// The type that [`Self::decode_array`] returns.
    pub value_type: ArrowType,
    /// The description of a type that no column can hold.
    pub unsupported_type: Option<String>,
    /// Why the texts of its values would differ from those of the Python objects that they were.
    pub text_change: Option<&'static str>,
    /// Whether the column only has the row numbers of a pandas data frame.
    pub is_row_index: bool,
    /// What remains to be converted after [`Self::decode_array`].
    pub time_encoding: Option<TimeEncoding>,
    decoder: Decoder,
}

impl ParquetColumn {
    /// `declared` follows from `parquet_type`, and `hinted` also from the Arrow schema that some
    /// writers embed. That can be stale, so it only annotates plain integers and adds a time zone.
    pub fn new(
        parquet_type: &Type,
        declared: &Field,
        hinted: &Field,
        metadata: &WriterMetadata<'_>,
    ) -> Self {
        let hinted_type = match hinted.data_type() {
            ArrowType::Dictionary(_, values) => values,
            other => other,
        };
        let is_uuid = parquet_type.get_basic_info().logical_type_ref() == Some(&LogicalType::Uuid);
        let raw_type = ArrowType::FixedSizeBinary(RAW_LENGTH);
        let read_as =
            |arrow_type: &ArrowType| (Decoder::Library, arrow_type.clone(), arrow_type.clone());
        let extension = hinted.extension_type_name();
        let (decoder, storage_type, value_type) = match declared.data_type() {
            ArrowType::Timestamp(..) if parquet_type.get_physical_type() == PhysicalType::INT96 => {
                let has_zone = matches!(hinted_type, ArrowType::Timestamp(_, Some(_)))
                    || metadata.has_instants(declared.name());
                let zone = has_zone.then(|| "UTC".into());
                (
                    Decoder::Int96,
                    raw_type,
                    ArrowType::Timestamp(TimeUnit::Microsecond, zone),
                )
            }
            ArrowType::Interval(_) => (
                Decoder::Interval,
                raw_type,
                ArrowType::Interval(IntervalUnit::MonthDayNano),
            ),
            binary @ ArrowType::FixedSizeBinary(16) if is_uuid => {
                (Decoder::Uuid, binary.clone(), ArrowType::Utf8View)
            }
            binary @ ArrowType::FixedSizeBinary(_) => {
                (Decoder::Library, binary.clone(), ArrowType::BinaryView)
            }
            ArrowType::Int8 if extension == Some("arrow.bool8") => {
                (Decoder::Library, ArrowType::Int8, ArrowType::Boolean)
            }
            ArrowType::Float16 => (Decoder::Float16, ArrowType::Float16, ArrowType::Float64),
            integer
                if let Some(interval) = metadata.find_interval_type(declared.name(), integer) =>
            {
                (Decoder::Library, integer.clone(), interval)
            }
            ArrowType::Utf8 => read_as(&ArrowType::Utf8View),
            ArrowType::Binary => read_as(&ArrowType::BinaryView),
            ArrowType::Int32 | ArrowType::Int64 => read_as(hinted_type),
            other => read_as(other),
        };
        let unsupported_type = match (declared.data_type(), extension) {
            (ArrowType::Struct(_), _) => Some("a struct".to_owned()),
            (ArrowType::Map(..), _) => Some("a map".to_owned()),
            (nested, _) if nested.is_nested() => Some("a list".to_owned()),
            (ArrowType::FixedSizeBinary(length), _) if *length as usize > MAX_TEXT_BYTES => Some(
                format!("a binary of {length} bytes, above the limit of {MAX_TEXT_BYTES}"),
            ),
            // For example, the integers of `pandas.period` count periods since 1970.
            (_, Some(name)) if value_type.is_numeric() => Some(format!("the extension {name:?}")),
            _ => None,
        };
        Self {
            name: declared.name().clone(),
            text_change: (TEXT_CHANGES.iter())
                .find_map(|(key, cause)| hinted.metadata().contains_key(key).then_some(*cause)),
            is_row_index: declared.name() == PANDAS_INDEX_COLUMN
                && value_type.is_integer()
                && !metadata.has_multi_index(),
            time_encoding: metadata.find_time_encoding(&value_type, decoder == Decoder::Int96),
            storage_type,
            value_type,
            unsupported_type,
            decoder,
        }
    }

    /// Returns whether release 0.3 may have read other values, for a column that `is_text` or not.
    pub fn differs_from_release_0_3(&self, is_text: bool) -> bool {
        self.time_encoding.is_some()
            || match self.decoder {
                Decoder::Float16 => true,
                Decoder::Int96 => is_text,
                Decoder::Library => self.storage_type.is_integer() && self.value_type.is_temporal(),
                Decoder::Interval | Decoder::Uuid => false,
            }
    }

    /// Returns whether release 0.3 may have skipped the column as a data frame's row numbers.
    pub fn is_first_index_level(&self) -> bool {
        self.name == PANDAS_INDEX_COLUMN
    }

    /// Returns the type under which the `parquet` crate reads the column's pages.
    pub fn override_type(&self, parquet_type: &TypePtr) -> Result<TypePtr, ParquetError> {
        if !matches!(self.decoder, Decoder::Int96 | Decoder::Interval) {
            return Ok(parquet_type.clone());
        }
        Type::primitive_type_builder(&self.name, PhysicalType::FIXED_LEN_BYTE_ARRAY)
            .with_repetition(parquet_type.get_basic_info().repetition())
            .with_length(RAW_LENGTH)
            .build()
            .map(Arc::new)
    }

    /// Converts `array` from `storage_type` to `value_type`.
    pub fn decode_array(&self, array: &ArrayRef) -> Result<ArrayRef, InputError> {
        let iter_bytes = || array.as_fixed_size_binary().iter();
        Ok(match self.decoder {
            Decoder::Library => cast(array, &self.value_type).map_err(InputError::new)?,
            Decoder::Int96 => Arc::new(
                TimestampMicrosecondArray::from_iter(
                    iter_bytes().map(|bytes| bytes.map(decode_int96)),
                )
                .with_data_type(self.value_type.clone()),
            ),
            Decoder::Interval => Arc::new(IntervalMonthDayNanoArray::from_iter(
                iter_bytes().map(|bytes| bytes.map(decode_interval)),
            )),
            Decoder::Float16 => Arc::new(
                array
                    .as_primitive::<Float16Type>()
                    .unary::<_, Float64Type>(find_shortest_decimal),
            ),
            Decoder::Uuid => Arc::new(StringViewArray::from_iter(
                iter_bytes().map(|bytes| bytes.map(format_uuid)),
            )),
        })
    }
}

/// Returns the decimal with the fewest fractional digits that rounds to `half`.
fn find_shortest_decimal(half: Half) -> f64 {
    let exact = half.to_f64();
    if !exact.is_finite() || exact.fract() == 0.0 {
        return exact;
    }
    // `Half::from_f64` rounds twice, so candidates are compared with the midpoints to the neighbors.
    let [lower, upper] = [half.to_bits() - 1, half.to_bits() + 1]
        .map(|bits| Half::from_bits(bits).to_f64().midpoint(exact).abs());
    // Float16 values are at least 6e-8 apart.
    let factors = [1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8];
    // Above a power of two the interval is wider, so it may lack only the nearest candidate.
    let mut candidates = factors.into_iter().flat_map(|factor| {
        let scaled = exact.abs() * factor;
        [scaled.round_ties_even() / factor, scaled.ceil() / factor]
    });
    let shortest = candidates.find(|candidate| lower < *candidate && *candidate < upper);
    shortest.map_or(exact, |shortest| shortest.copysign(exact))
}

fn read_words(bytes: &[u8]) -> [u32; 3] {
    std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]))
}

/// Returns microseconds since 1970. They saturate, so that the range check of the column fails.
fn decode_int96(bytes: &[u8]) -> i64 {
    let [low, high, julian_day] = read_words(bytes);
    let nanoseconds = (u64::from(high) << 32 | u64::from(low)).cast_signed();
    let days = i128::from(julian_day.cast_signed()) - UNIX_EPOCH_JULIAN_DAY;
    let microseconds =
        days * i128::from(MICROSECONDS_PER_DAY) + round_to_microseconds(nanoseconds.into());
    microseconds.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

fn decode_interval(bytes: &[u8]) -> IntervalMonthDayNano {
    let [months, days, milliseconds] = read_words(bytes);
    let nanoseconds = i64::from(milliseconds) * 1_000_000;
    IntervalMonthDayNano::new(months.cast_signed(), days.cast_signed(), nanoseconds)
}

fn format_uuid(bytes: &[u8]) -> String {
    let groups = [0..4, 4..6, 6..8, 8..10, 10..16];
    groups.map(|range| hex::encode(&bytes[range])).join("-")
}
