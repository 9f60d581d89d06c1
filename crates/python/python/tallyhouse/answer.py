"""Verified results."""

from __future__ import annotations

import warnings
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, SupportsBytes

import pyarrow as pa

from ._frames import adapt_to_polars
from .errors import (
    InvalidRequestError,
    PartialResultWarning,
    PerturbedResultWarning,
    WithheldDataWarning,
)

if TYPE_CHECKING:
    import pandas as pd
    import polars as pl

_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


@dataclass(frozen=True)
class Commitment:
    """A version of a table that a validator quorum signed."""

    table: str
    namespace: str
    version: int
    row_count: int
    digest: str
    height: int
    signed_at: datetime


class _JsonCommitment(Commitment, dict[str, Any]):
    """A commitment that is also a JSON object, which pandas needs to write `attrs` to Parquet."""

    def __init__(self, commitment: Commitment) -> None:
        Commitment.__init__(self, **vars(commitment))
        self.update(vars(commitment), signed_at=commitment.signed_at.isoformat())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Commitment) and vars(self) == vars(other)

    def __hash__(self) -> int:  # type: ignore[override]
        return Commitment.__hash__(self)


@dataclass(frozen=True)
class Answer:
    """The rows of a statement, and the signed state against which they were verified.

    `is_exact` is false if the statement read a value with noise. Each sum is then within its
    margin with a probability of at least `margin_confidence`.
    Only `verify` sets `now`, `requester` and `namespace`, to the values that the file chose.
    """

    sql: str
    parameters: tuple[str | None, ...]
    parameter_types: tuple[str | None, ...]
    now: str | None
    requester: str | None
    namespace: str | None
    commitments: tuple[Commitment, ...]
    has_suppressed_groups: bool
    has_withheld_values: bool
    is_partial: bool
    is_exact: bool
    margin_confidence: float
    price: int
    statement_id: int | None = field(compare=False)
    proof_bytes: int
    verify_ms: float
    affected_row_count: int | None
    _table: pa.Table = field(repr=False)
    _margins: list[list[float | None]] | None = field(repr=False)
    _saved_answer: SupportsBytes | bytes | None = field(repr=False, compare=False)

    @property
    def columns(self) -> list[str]:
        return list(self._table.column_names)

    @property
    def rows(self) -> list[tuple[Any, ...]]:
        return list(zip(*(column.to_pylist() for column in self._table.columns), strict=True))

    @property
    def margins(self) -> list[tuple[float | None, ...]]:
        """For each value of `rows`, a bound on its noise; `None` if withheld or unknown."""
        if self._margins is None:
            return [(0.0,) * self._table.num_columns] * int(self._table.num_rows)
        return list(map(tuple, self._margins))

    def to_arrow(self) -> pa.Table:
        return self._table

    def to_pandas(self, *, coerce_float: bool = False) -> pd.DataFrame:
        """Return a data frame with nullable integers, and `commitments` and `is_exact` in `attrs`.

        A `numeric` column holds exact `Decimal` objects, or floats if `coerce_float` is true.
        """
        import pandas as pd

        nullable_types = {
            pa.bool_(): pd.BooleanDtype(),
            pa.int16(): pd.Int16Dtype(),
            pa.int32(): pd.Int32Dtype(),
            pa.int64(): pd.Int64Dtype(),
        }
        columns = [
            column.cast(pa.string()).cast(pa.float64())
            if coerce_float and pa.types.is_decimal(column.type)
            else column
            for column in self._table.columns
        ]
        # pyarrow chooses the types by name, and names can repeat.
        table = pa.table(columns, names=[str(index) for index in range(len(columns))])
        frame: pd.DataFrame = table.to_pandas(types_mapper=nullable_types.get)
        frame.columns = pd.Index(self.columns)
        frame.attrs["commitments"] = tuple(map(_JsonCommitment, self.commitments))
        frame.attrs["is_exact"] = self.is_exact
        return frame

    def to_polars(self) -> pl.DataFrame:
        import polars as pl

        return pl.DataFrame(adapt_to_polars(self._table))

    def save(self, path: str | PathLike[str]) -> None:
        """Write the query and its proofs, for `verify` or `tallyhouse verify`."""
        if self._saved_answer is None:
            raise InvalidRequestError("the statement read no table, so it has no proof to save")
        Path(path).write_bytes(bytes(self._saved_answer))


def build_answer(fields: dict[str, Any]) -> Answer:
    """Convert the native module's `fields`, and warn the user's code about withheld data."""
    if fields["notice"]:
        warnings.warn(fields["notice"], stacklevel=3)
    if fields["noise_warning"] is not None:
        warnings.warn(fields["noise_warning"], PerturbedResultWarning, stacklevel=3)
    if fields["warning"] is not None:
        category = PartialResultWarning if fields["is_partial"] else WithheldDataWarning
        warnings.warn(fields["warning"], category, stacklevel=3)
    commitments = tuple(
        Commitment(
            table,
            namespace,
            version,
            row_count,
            digest,
            height,
            _EPOCH + timedelta(milliseconds=signed_at_ms),
        )
        for table, namespace, version, row_count, digest, height, signed_at_ms in fields[
            "commitments"
        ]
    )
    return Answer(
        sql=fields["sql"],
        parameters=tuple(fields["parameters"]),
        parameter_types=tuple(fields["parameter_types"]),
        now=fields.get("now"),
        requester=fields.get("requester"),
        namespace=fields.get("namespace"),
        commitments=commitments,
        has_suppressed_groups=fields["has_suppressed_groups"],
        has_withheld_values=fields["has_withheld_values"],
        is_partial=fields["is_partial"],
        is_exact=fields["is_exact"],
        margin_confidence=fields["margin_confidence"],
        price=fields["price"],
        statement_id=fields["statement_id"],
        proof_bytes=fields["proof_bytes"],
        verify_ms=fields["verify_ms"],
        affected_row_count=fields.get("affected_row_count"),
        _table=pa.ipc.open_stream(fields["rows"]).read_all(),
        _margins=fields["margins"],
        _saved_answer=fields["saved_answer"],
    )
