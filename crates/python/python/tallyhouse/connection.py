"""Queries, appends and offline verification."""

from __future__ import annotations

import os
import tempfile
import warnings
import weakref
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date, datetime, timedelta
from decimal import Decimal
from numbers import Integral, Real
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from . import _native
from ._frames import convert_to_arrow
from .answer import Answer, build_answer
from .errors import InvalidRequestError

PathArgument = str | os.PathLike[str]
Scalar = None | bool | int | float | Decimal | str | date | datetime | timedelta
Parameter = Scalar | Sequence[Scalar]

_PROFILE_VARIABLE = "TALLYHOUSE_PROFILE"
# The widest is first.
_NUMBER_TYPES = ("numeric", "bigint", "integer")


@dataclass(frozen=True)
class Receipt:
    """The verified fact that the table's signed `version` contains the appended rows."""

    added_row_count: int
    skipped_row_count: int
    version: int
    load_id: str | None = None
    """Names the rows for DELETE and UPDATE, if the table is mutable."""


def _resolve_profile(profile: PathArgument | None) -> PathArgument:
    resolved = profile or os.environ.get(_PROFILE_VARIABLE)
    if not resolved:
        raise InvalidRequestError(f"profile is missing, and {_PROFILE_VARIABLE} is not set")
    return resolved


def _encode_parameter(value: object) -> tuple[str | None, str]:
    """As `_encode_scalar`. A list or tuple has the text of an array, and its elements' type."""
    if not isinstance(value, list | tuple):
        return _encode_scalar(value)
    elements = [_encode_scalar(element) for element in value]
    type_names = {type_name for text, type_name in elements if text is not None}
    if len(type_names) > 1 and not type_names <= set(_NUMBER_TYPES):
        raise InvalidRequestError(f"a list has the types {sorted(type_names)}, expected one")
    widest = [name for name in _NUMBER_TYPES if name in type_names] or [*type_names, "unknown"]
    texts = (
        "NULL" if text is None else '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'
        for text, _ in elements
    )
    return "{" + ",".join(texts) + "}", widest[0]


def _encode_scalar(value: object) -> tuple[str | None, str]:
    """Return the text of `value` and its SQL type. The statement decides the type `unknown`."""
    match value:
        case None | str():
            return value, "unknown"
        case bool():
            return str(value), "boolean"
        # NumPy's boolean is no bool. The package does not depend on NumPy.
        case _ if getattr(value, "shape", None) == () and getattr(value, "dtype", None) == "bool":
            return str(bool(value)), "boolean"
        # pandas' NaT is a datetime that differs from itself.
        case datetime() if value != value:
            return None, "unknown"
        # NumPy's timedelta64 claims to be an integer.
        case Integral() if hasattr(value, "__index__"):
            bit_count = int(value).bit_length()
            return str(
                value
            ), "integer" if bit_count < 32 else "bigint" if bit_count < 64 else "numeric"
        case Decimal() | Real() if not isinstance(value, Integral):
            return str(value), "numeric"
        case datetime():
            zone = "without" if value.utcoffset() is None else "with"
            return value.isoformat(), f"timestamp {zone} time zone"
        case date():
            return value.isoformat(), "date"
        case timedelta():
            return f"{value.days} days {value.seconds}.{value.microseconds:06} seconds", "interval"
    raise InvalidRequestError(f"a parameter of type {type(value).__name__} is not supported")


def _write_parquet(data: Any, path: str) -> None:
    try:
        pq.write_table(convert_to_arrow(data), path)
    except (pa.ArrowException, OSError, OverflowError, TypeError, ValueError) as error:
        raise InvalidRequestError(f"data cannot be converted to Arrow: {error}") from error


class Connection:
    """A client for one profile. Threads may share it."""

    def __init__(self, profile: PathArgument | None = None) -> None:
        self._native = _native.Connection(_resolve_profile(profile))
        self._finalizer = weakref.finalize(self, self._native.flush_payments)

    def __enter__(self) -> Connection:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def identity(self) -> str:
        """The profile's identity, as GRANT takes it."""
        return self._native.get_identity()

    def _get_open_native(self) -> _native.Connection:
        if not self._finalizer.alive:
            raise InvalidRequestError("the connection is closed", "08003")
        return self._native

    def query(
        self,
        sql: str,
        parameters: Sequence[Parameter] = (),
        *,
        timeout: float = 30,
        window_scope: str = "all",
    ) -> Answer:
        """Run one statement of any kind, with `parameters` as `$1`, `$2` and so on."""
        if isinstance(parameters, str | dict):
            raise InvalidRequestError("parameters must be a list or a tuple of values")
        encoded = [_encode_parameter(value) for value in parameters]
        arrays = [i for i, value in enumerate(parameters) if isinstance(value, list | tuple)]
        try:
            fields = self._get_open_native().execute(sql, encoded, arrays, timeout, window_scope)
        except UnicodeEncodeError as error:
            raise InvalidRequestError(
                f"sql or a parameter is not valid Unicode: {error}", "22021"
            ) from error
        fields["parameter_types"] = [type_name for _, type_name in encoded]
        return build_answer(fields | {"sql": sql, "parameters": [text for text, _ in encoded]})

    def append(
        self,
        table: str,
        data: Any,
        *,
        allow_duplicates: bool = True,
        upsert: bool = False,
        feed: str | None = None,
        first_row: int = 0,
        epoch_unit: str | None = None,
        round_numbers: bool = False,
        ignore_extra_columns: bool = False,
        allow_missing_columns: bool = False,
        timeout: float = 120,
    ) -> Receipt:
        """Add the rows of a pandas, Polars or Arrow table, whose columns match by name.

        An invalid value saves nothing. If `allow_duplicates` is false, repeating the call with the
        same rows adds only those that are still missing.

        With `upsert`, a row replaces the one that this writer has with the same primary key.

        With `feed`, `data` has that feed's rows from the index `first_row` on, and only the missing
        ones are added. `first_row` is 0, the feed's position, or that of the call being repeated.
        """
        if not 0 <= first_row < 1 << 63 or (first_row and feed is None):
            raise InvalidRequestError(f"first_row is {first_row}, expected 0 or a position of feed")
        options: dict[str, bool | int | str | None] = {
            "epoch_unit": epoch_unit,
            "feed": feed,
            "first_row": first_row,
            "allows_duplicates": allow_duplicates,
            "is_upsert": upsert,
            "rounds_numbers": round_numbers,
            "ignores_extra_columns": ignore_extra_columns,
            "allows_missing_columns": allow_missing_columns,
        }
        with tempfile.TemporaryDirectory(prefix="tallyhouse-") as directory:
            path = os.path.join(directory, "rows.parquet")
            _write_parquet(data, path)
            native = self._get_open_native()
            fields, notice = native.append_file(table, path, options, timeout)
        if notice:
            warnings.warn(notice, stacklevel=2)
        return Receipt(*fields)

    def get_feed_position(self, table: str, feed: str, *, timeout: float = 30) -> int:
        """Return the index in `feed` before which all rows are saved."""
        return self._get_open_native().get_feed_position(table, feed, timeout)

    def accept_price(self, table: str, price: int) -> None:
        """Agree to pay up to `price` credits for each answer from `table`."""
        if not 0 <= price < 1 << 64:
            raise InvalidRequestError(f"price is {price}, expected 0 to 2^64 - 1")
        self._get_open_native().accept_price(table, price)

    def close(self) -> None:
        """Deliver outstanding payments. This also happens when the interpreter exits."""
        self._finalizer()


def connect(profile: PathArgument | None = None) -> Connection:
    """Open the profile file `profile`, by default `$TALLYHOUSE_PROFILE`."""
    return Connection(profile)


def verify(
    path: PathArgument,
    profile: PathArgument | None = None,
    *,
    genesis: PathArgument | None = None,
    expect_table: str | Sequence[str] = (),
    max_age: float | timedelta | None = None,
) -> Answer:
    """Check a saved answer offline, against the `genesis` file or else that of `profile`.

    The answer must read each table of `expect_table`, and others only in the namespace of
    `profile`. With neither, it may read any key's tables: check its `commitments`. `max_age`, a
    timedelta or seconds, limits the age of its state and of its `now()`.

    The file chooses the query: check the answer's `sql`, `parameters`, `parameter_types`, `now`
    and `requester`.
    """
    if genesis is None:
        profile = _resolve_profile(profile)
    tables = [expect_table] if isinstance(expect_table, str) else list(expect_table)
    seconds = max_age.total_seconds() if isinstance(max_age, timedelta) else max_age
    if seconds is not None and not 0 <= seconds < timedelta.max.total_seconds():
        raise InvalidRequestError(f"max_age is {max_age}, expected a finite duration of 0 or more")
    duration = None if seconds is None else timedelta(seconds=seconds)
    return build_answer(_native.verify_file(path, profile, genesis, tables, duration))
