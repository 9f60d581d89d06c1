"""Conversions between Arrow and data frames that keep every value."""

from __future__ import annotations

from collections.abc import Mapping
from datetime import timedelta
from typing import Any

import pyarrow as pa

from ._objects import (
    correct_objects,
    get_loaded_types,
    has_converted_booleans,
    has_padded_numbers,
    prepare_column,
    read_objects,
)

# The loader refuses to save a field with this metadata as text, where True would become `1.0`.
_CONVERTED_BOOLEANS_METADATA = {"tallyhouse.has_converted_booleans": "true"}
# The same for one in which 1 would become `1.0`.
_PADDED_NUMBERS_METADATA = {"tallyhouse.has_padded_numbers": "true"}


def convert_to_arrow(data: Any) -> pa.Table:
    """Return the pandas, Polars or Arrow table `data` in types that Parquet can hold."""
    if isinstance(data, get_loaded_types("pandas", "DataFrame")):
        has_index = any(data.index.names)
        levels = map(data.index.get_level_values, range(data.index.nlevels if has_index else 0))
        sources = [read_objects(name, column) for name, column in data.items()]
        sources += [read_objects(level.name, level) for level in levels]
        table = pa.Table.from_pandas(data, preserve_index=has_index)
    elif isinstance(data, Mapping):
        _check_series_indexes(data)
        columns = {name: prepare_column(name, column) for name, column in data.items()}
        sources = [read_objects(name, column) for name, column in columns.items()]
        table = pa.table(columns)
    else:
        # The loader would add a pandas index in the metadata, which is no column of this table.
        table, sources = pa.table(data).replace_schema_metadata(), []
    for index, (name, column) in enumerate(zip(table.column_names, table.columns, strict=True)):
        if pa.types.is_dictionary(column.type) and column.type.value_type == pa.string_view():
            chunks = [x.dictionary.cast(pa.large_string()).take(x.indices) for x in column.chunks]
            table = table.set_column(index, name, pa.chunked_array(chunks, pa.large_string()))
        elif (
            sources
            and (values := sources[index])
            and (corrected := correct_objects(column, values)) is not None
        ):
            table = table.set_column(index, name, corrected)
    for index, values in enumerate(sources):
        if values and has_converted_booleans(values):
            metadata = _CONVERTED_BOOLEANS_METADATA
        elif values and has_padded_numbers(table.column(index), values):
            metadata = _PADDED_NUMBERS_METADATA
        else:
            continue
        field = table.field(index).with_metadata(metadata)
        table = table.set_column(index, field, table.column(index))
    return table


def _check_series_indexes(data: Mapping[str, Any]) -> None:
    """Refuse series that pandas pairs by their indexes, because pyarrow pairs them by position."""
    series_types = get_loaded_types("pandas", "Series")
    indexes = [(name, x.index) for name, x in data.items() if isinstance(x, series_types)]
    for name, index in indexes[1:]:
        if not index.equals(indexes[0][1]):
            raise ValueError(
                f"the series {indexes[0][0]!r} and {name!r} differ in their index; pass "
                "pandas.DataFrame(data) to pair them by index, or arrays to pair them by position"
            )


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
