"""The Python containers and objects that `append` accepts as a column.

pyarrow iterates over any container, infers a type from the first values, and converts the others to
it without checking for a loss. Therefore only the listed types are accepted, one kind in a column,
except for numeric kinds whose conversion is checked.
"""

from __future__ import annotations

import sys
from collections.abc import Iterator, KeysView, Sequence, ValuesView
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from functools import lru_cache
from typing import Any
from uuid import UUID

import pyarrow as pa

_TEXT_TYPES = (str, bytes, bytearray, memoryview)
_ARRAY_PROTOCOLS = ("__array__", "__arrow_array__", "__arrow_c_array__", "__arrow_c_stream__")
# pyarrow keeps every value of a column that has only one of these types, and None.
_EXACT_TYPES = {str, bytes, bool, int, float, Decimal, date, datetime, timedelta}
_NUMERIC_KINDS = {"a number", "a boolean", "a numpy.float16", "a numpy.longdouble"}


def get_loaded_types(module: str, *names: str) -> tuple[Any, ...]:
    """Return the types `names` of an optional `module`, without importing it."""
    # Another thread may be importing the module, which then lacks its attributes.
    return tuple(getattr(sys.modules.get(module), name, ()) for name in names)


def prepare_column(name: str, column: Any) -> Any:
    """Return the value `column` of a mapping as a container that can be read more than once."""
    if any(hasattr(column, protocol) for protocol in _ARRAY_PROTOCOLS):
        _check_time_unit(name, column)
        if getattr(column, "ndim", 1) == 1 and not hasattr(type(column), "columns"):
            # pyarrow ends a text of fixed width at its first NUL.
            return column.tolist() if _get_numpy_kind(column) in ("S", "U") else column
    elif isinstance(column, Sequence) and not isinstance(column, _TEXT_TYPES):
        return column
    elif isinstance(column, Iterator | KeysView | ValuesView):
        return list(column)
    raise TypeError(
        f"column {name!r} has the type {type(column).__name__}, "
        "expected a list, a tuple, an iterator, a series or a one-dimensional array"
    )


def _get_numpy_kind(value: object) -> str | None:
    dtype: Any = getattr(value, "dtype", None)
    return str(dtype.kind) if isinstance(dtype, get_loaded_types("numpy", "dtype")) else None


def _check_time_unit(name: str, value: Any) -> None:
    """Refuse a NumPy array or scalar with a unit such as `10s`, which pyarrow reads as `s`."""
    if (
        _get_numpy_kind(value) in ("m", "M")
        and sys.modules["numpy"].datetime_data(value.dtype)[1] != 1
    ):
        raise TypeError(
            f"column {name!r} has the type {value.dtype}, expected a unit without a factor"
        )


@lru_cache
def _describe_kind(value_type: type) -> str | None:
    """Return the kind of `value_type`, or None if the type is not accepted."""
    kinds: dict[str, Any] = {
        "a text": _TEXT_TYPES,
        "a boolean": (bool, get_loaded_types("numpy", "bool_")),
        # numpy.timedelta64 is a subclass of numpy.integer.
        "a timedelta": (timedelta, get_loaded_types("numpy", "timedelta64")),
        "a numpy.float16": get_loaded_types("numpy", "float16"),
        "a numpy.longdouble": get_loaded_types("numpy", "longdouble"),
        "a number": (int, float, Decimal, get_loaded_types("numpy", "integer", "float32")),
        "a date or datetime": (date, get_loaded_types("numpy", "datetime64")),
        "a time": time,
        "an interval": pa.MonthDayNano,
        "a UUID": UUID,
        "an Arrow scalar": pa.Scalar,
        # The loader refuses such a column, unless it skips it.
        "a collection": (list, tuple, set, dict, ValuesView, get_loaded_types("numpy", "ndarray")),
    }
    return next((kind for kind, types in kinds.items() if issubclass(value_type, types)), None)


def read_objects(name: str, source: Any) -> list[Any] | None:
    """Check the column `source`. Return its values, unless pyarrow is known to keep them."""
    if isinstance(source, Sequence):
        values = list(source)
    elif str(getattr(source, "dtype", "")).lower() in ("object", "category"):
        values = source.tolist() if hasattr(source, "tolist") else list(source)
    else:
        return None
    types = set(map(type, values)) - {type(None)}
    if len(types) <= 1 and types <= _EXACT_TYPES:
        # pyarrow gives all decimals one scale.
        return values if Decimal in types else None
    values = _replace_missing_values(values)
    if not _is_exact_numeric_mixture(values):
        _check_kinds(name, values)
    return values


def _list_kinds(values: list[Any]) -> set[str | None]:
    types: set[type] = set(map(type, values)) - {type(None)}
    return set(map(_describe_kind, types))


def _is_exact_numeric_mixture(values: list[Any]) -> bool:
    """Return whether `values` have several numeric kinds, and pyarrow keeps each value."""
    kinds = _list_kinds(values)
    if len(kinds) < 2 or not kinds <= _NUMERIC_KINDS:
        return False
    try:
        converted = pa.array(values).to_pylist()
    except (pa.ArrowException, OverflowError):
        return False
    # NumPy would compare at the precision of its own scalar.
    originals = [value.item() if _get_numpy_kind(value) else value for value in values]
    return _replace_missing_values(converted) == _replace_missing_values(originals)


def has_converted_booleans(values: list[Any]) -> bool:
    """Return whether pyarrow turns booleans among `values` into numbers."""
    kinds = _list_kinds(values)
    return len(kinds) > 1 and "a boolean" in kinds


def _get_value_type(column: pa.ChunkedArray) -> pa.DataType:
    return column.type.value_type if pa.types.is_dictionary(column.type) else column.type


def has_padded_numbers(column: pa.ChunkedArray, values: list[Any]) -> bool:
    """Return whether a number among `values` has more digits in `column`, as 1 has beside 2.5."""
    data_type = _get_value_type(column)
    if pa.types.is_decimal(data_type) and data_type.scale > 0:
        unit = Decimal(f"1e-{data_type.scale}")
        numbers = (x for x in values if not (isinstance(x, Decimal) and x.same_quantum(unit)))
        return any(x is not None and not _is_nan(x) for x in numbers)
    if pa.types.is_floating(data_type) and len(set(map(type, values)) - {type(None)}) > 1:
        numbers = (x for x in values if x is not None and not isinstance(x, float))
        return any(str(x) != str(float(x)) for x in numbers)
    return False


def correct_objects(column: pa.ChunkedArray, values: list[Any]) -> pa.Array | None:
    """Convert the result `values` of `read_objects`, if pyarrow's own `column` differs."""
    data_type = _get_value_type(column)
    if pa.types.is_date(data_type) and any(isinstance(value, datetime) for value in values):
        return pa.array([_convert_to_datetime(_round_nanoseconds(value)) for value in values])
    if pa.types.is_timestamp(data_type) and data_type.unit == "us" and any(map(_rounds_up, values)):
        return pa.array([_round_nanoseconds(value) for value in values], data_type)
    if sum(value is None for value in values) > column.null_count:
        # pyarrow read NaT as the year 1, or the integers around a NaN as floats.
        return pa.array(values, data_type if pa.types.is_temporal(data_type) else None)
    return None


def _replace_missing_values(values: list[Any]) -> list[Any]:
    """Return `values` with None for NaN, NaT and pandas' NA."""
    missing_value = getattr(sys.modules.get("pandas"), "NA", None)
    return [None if value is missing_value or _is_nan(value) else value for value in values]


def _is_nan(value: object) -> bool:
    if isinstance(value, Decimal):
        return value.is_nan()
    # pandas' NaT is a datetime that differs from itself.
    return isinstance(value, float | datetime) and value != value


def _check_kinds(name: str, values: list[Any]) -> None:
    expected_kind, numpy_time_types = None, get_loaded_types("numpy", "datetime64", "timedelta64")
    float_types = (float, get_loaded_types("numpy", "floating"))
    unsigned_types = get_loaded_types("numpy", "uint64", "ulonglong")
    has_floats = any(isinstance(value, float_types) for value in values)
    for row, value in enumerate(values, 1):
        if value is None:
            continue
        value_type: type = type(value)
        kind = _describe_kind(value_type)
        expected_kind = expected_kind or kind
        if kind is None:
            cause = f"has the unsupported type {value_type.__name__}"
        elif kind != expected_kind:
            cause = f"is {kind}, expected {expected_kind}"
        elif isinstance(value, time) and value.tzinfo is not None:
            cause = "has a time zone but no date"
        elif has_floats and isinstance(value, unsigned_types) and value >= 2**63:
            # pyarrow would read it as a negative int64.
            cause = "is too large for a column that also has floats"
        else:
            if isinstance(value, numpy_time_types):
                _check_time_unit(name, value)
            continue
        raise ValueError(f"row {row}, column {name!r}: {value!s:.60} {cause}")


def _convert_to_datetime(value: object) -> object:
    if isinstance(value, date) and not isinstance(value, datetime):
        return datetime.combine(value, time())
    return value


def _rounds_up(value: object) -> bool:
    return getattr(value, "nanosecond", 0) >= 500


def _round_nanoseconds(value: Any) -> Any:
    """Round a pandas `Timestamp` to microseconds as the loader does, because pyarrow truncates."""
    if not _rounds_up(value):
        return value
    truncated = value.to_pydatetime(warn=False)
    start = truncated.astimezone(timezone.utc) if truncated.tzinfo else truncated
    return start + timedelta(microseconds=1)
