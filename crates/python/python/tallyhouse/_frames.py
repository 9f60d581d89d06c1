"""Conversions between Arrow and data frames that keep every value."""

from __future__ import annotations

import sys
from collections.abc import Mapping, Sequence
from datetime import date, datetime, time, timedelta
from typing import Any

import pyarrow as pa


def convert_to_arrow(data: Any) -> tuple[pa.Table, pa.Table | None]:
    """Return the pandas, Polars or Arrow table `data` in types that Parquet can hold.

    The second table is the conversion of releases 0.1 and 0.2, if it has other values.
    """
    # Another thread may be importing pandas, which then lacks its attributes.
    frame_type: Any = getattr(sys.modules.get("pandas"), "DataFrame", ())
    if isinstance(data, frame_type):
        table = pa.Table.from_pandas(data, preserve_index=any(data.index.names))
        sources = [data.iloc[:, index] for index in range(data.shape[1])]
        sources += [data.index.get_level_values(level) for level in range(data.index.nlevels)]
    else:
        table = pa.table(data)
        sources = list(data.values()) if isinstance(data, Mapping) else []
    date_columns = {}
    for index, (name, column) in enumerate(zip(table.column_names, table.columns, strict=True)):
        if pa.types.is_dictionary(column.type) and column.type.value_type == pa.string_view():
            chunks = [x.dictionary.cast(pa.large_string()).take(x.indices) for x in column.chunks]
            table = table.set_column(index, name, pa.chunked_array(chunks, pa.large_string()))
        elif (
            sources and (corrected := _correct_times(name, column.type, sources[index])) is not None
        ):
            table = table.set_column(index, name, corrected)
            date_columns[index] = column
    earlier_columns = [date_columns.get(*entry) for entry in enumerate(table.columns)]
    return table, pa.table(earlier_columns, names=table.column_names) if date_columns else None


def _correct_times(name: str, data_type: pa.DataType, source: Any) -> pa.Array | None:
    """Convert the Python objects `source` again, if their inferred `data_type` changes one.

    pyarrow takes the type from the first value. It then reads a number as ticks and pandas' NaT as
    the year 1, and drops a time of day after a date.
    """
    if pa.types.is_dictionary(data_type):
        data_type = data_type.value_type
    has_objects = isinstance(source, Sequence) or str(getattr(source, "dtype", "")) in (
        "object",
        "category",
    )
    if not (has_objects and pa.types.is_temporal(data_type)):
        return None
    values = list(source)
    has_missing = has_time = False
    for row, value in enumerate(values):
        # NaT and NaN differ from themselves.
        if isinstance(value, datetime | float) and value != value:
            values[row], has_missing = None, True
        elif isinstance(value, datetime):
            has_time = True
        elif isinstance(value, float) or hasattr(value, "__index__"):
            raise ValueError(
                f"row {row + 1}, column {name!r}: {value} is a number, expected a {data_type}"
            )
    if has_time and pa.types.is_date(data_type):
        return pa.array([_convert_to_datetime(value) for value in values], from_pandas=True)
    return pa.array(values, data_type, from_pandas=True) if has_missing else None


def _convert_to_datetime(value: object) -> object:
    if isinstance(value, date) and not isinstance(value, datetime):
        return datetime.combine(value, time())
    return value


def adapt_to_polars(table: pa.Table) -> pa.Table:
    """Return `table` with distinct column names, and without the types that Polars lacks."""
    names: list[str] = []
    for name in table.column_names:
        unique_name, suffix = name, 0
        while unique_name in names or (suffix > 0 and unique_name in table.column_names):
            suffix += 1
            unique_name = f"{name}_{suffix}"
        names.append(unique_name)
    return pa.table([_adapt_column(column) for column in table.columns], names=names)


def _adapt_column(column: pa.ChunkedArray) -> pa.ChunkedArray | pa.Array:
    if pa.types.is_decimal256(column.type):
        return pa.array([x if x is None else f"{x:f}" for x in column.to_pylist()], pa.string())
    if not pa.types.is_interval(column.type):
        return column
    intervals = column.to_pylist()
    if any(interval and interval.months for interval in intervals):
        return pa.array(
            [x and {"months": x.months, "duration": _get_duration(x)} for x in intervals]
        )
    return pa.array([x and _get_duration(x) for x in intervals], pa.duration("us"))


def _get_duration(interval: pa.MonthDayNano) -> timedelta:
    return timedelta(days=interval.days, microseconds=interval.nanoseconds // 1000)
