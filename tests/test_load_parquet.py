"""Every Parquet type, from pyarrow and DuckDB, loads with its exact value or names the cause."""

import json
import subprocess
import sys
import uuid
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.network import EXECUTABLE, User

LAST_SECOND = datetime(9999, 12, 31, 23, 59, 59)
UUID_TEXT = "0198c0de-00ff-4a5b-8c6d-7e8f90a1b2c3"
# An Arrow type, a value, and the text of the loaded value.
ARROW_CASES = [
    (pa.bool_(), True, "true"),
    (pa.bool8(), 2, "true"),
    (pa.int8(), -128, "-128"),
    (pa.int16(), -(2**15), str(-(2**15))),
    (pa.int32(), -(2**31), str(-(2**31))),
    (pa.int64(), -(2**63), str(-(2**63))),
    (pa.uint8(), 255, "255"),
    (pa.uint16(), 2**16 - 1, str(2**16 - 1)),
    (pa.uint32(), 2**32 - 1, str(2**32 - 1)),
    (pa.uint64(), 2**64 - 1, str(2**64 - 1)),
    (pa.float16(), 1.5, "1.5"),
    (pa.float32(), 0.1, "0.1"),
    (pa.float32(), 123456792.0, "123456792"),
    (pa.float64(), -1234.56, "-1234.56"),
    (pa.float64(), 2.0**59, str(2**59)),
    (pa.decimal32(5, 2), Decimal("-1.25"), "-1.25"),
    (pa.decimal64(15, 3), Decimal("1.234"), "1.234"),
    (pa.decimal128(38, 0), Decimal("9" * 38), "9" * 38),
    (pa.decimal256(76, 38), Decimal("-1234.5"), "-1234.5" + "0" * 17),
    (pa.date32(), date(1, 1, 1), "0001-01-01"),
    (pa.date64(), date(9999, 12, 31), "9999-12-31"),
    (pa.timestamp("s"), LAST_SECOND, str(LAST_SECOND)),
    (pa.timestamp("ms"), datetime(1, 1, 1), "0001-01-01 00:00:00"),
    (pa.timestamp("us", "Asia/Tokyo"), datetime(1500, 1, 1, tzinfo=UTC), "1500-01-01 00:00:00+00"),
    (pa.timestamp("ns"), 1_700, "1970-01-01 00:00:00.000002"),
    (pa.timestamp("ns"), -1_700, "1969-12-31 23:59:59.999998"),
    (pa.time32("s"), time(13, 5), "13:05:00"),
    (pa.time64("ns"), time(13, 5, 0, 1), "13:05:00.000001"),
    (pa.duration("ms"), timedelta(seconds=90), "PT90S"),
    (pa.string(), "", ""),
    (pa.large_string(), "NA", "NA"),
    (pa.string_view(), " ç ", " ç "),
    (pa.dictionary(pa.int8(), pa.string()), "007", "007"),
    (pa.binary(), b"abc", "abc"),
    (pa.binary(3), b"abc", "abc"),
    (pa.uuid(), uuid.UUID(UUID_TEXT).bytes, UUID_TEXT),
    (pa.json_(), '{"a": 1}', '{"a": 1}'),
    (pa.null(), None, None),
]
DUCKDB_CASES = [
    (f"'{UUID_TEXT}'::UUID", UUID_TEXT),
    ("INTERVAL '14 months 2 days'", "14 mons 2 days"),
    ("'b'::ENUM('a', 'b')", "b"),
    ("1.5::DECIMAL(4, 1)", "1.5"),
    ("-1.5::DECIMAL(18, 1)", "-1.5"),
    ("-1.5::DECIMAL(38, 1)", "-1.5"),
    ("18446744073709551615::UBIGINT", "18446744073709551615"),
    ("12::HUGEINT", "12"),
    ("TIMESTAMP_S '9999-12-31'", "9999-12-31 00:00:00"),
    ("TIMESTAMP_NS '2024-01-05 10:00:00.25'", "2024-01-05 10:00:00.25"),
    ("TIMESTAMPTZ '2024-01-05 10:00:00+02'", "2024-01-05 08:00:00+00"),
    ("TIME '10:00:00'", "10:00:00"),
    ("'[1]'::JSON", "[1]"),
    ("'abc'::BLOB", "abc"),
]


def load_texts(owner: User, table: str, path: Path, column_count: int) -> Any:
    """Load a file whose columns are c0, c1, ..., and return its rows as text."""
    owner.run_command("load", "--create", table, path)
    texts = ", ".join(f"c{index}::text" for index in range(column_count))
    return owner.query_rows(f"SELECT {texts} FROM {table} ORDER BY 1")


def read_error(owner: User, path: Path) -> str:
    return owner.run_command("load", "--create", "refused", path, expected_code=2).stderr


def measure_command(owner: User, *arguments: str | Path) -> tuple[str, int]:
    """Return the standard error of a command, and its peak resident memory in bytes."""
    # A child inherits its parent's peak, so the parent is a new interpreter.
    script = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:]);"
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    command = [sys.executable, "-c", script, EXECUTABLE, *arguments, "--profile", owner.profile]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=True)
    return result.stderr, int(result.stdout) << 10


def test_types_from_pyarrow(owner: User, tmp_path: Path) -> None:
    path = tmp_path / "rows.parquet"
    arrays = [pa.array([value, None], arrow_type) for arrow_type, value, _ in ARROW_CASES]
    table = pa.table({f"c{index}": array for index, array in enumerate(arrays)})
    pq.write_table(table, path)
    expected = [[text for *_, text in ARROW_CASES], [None] * len(arrays)]
    assert load_texts(owner, "arrow_types", path, len(arrays)) == expected
    writer_options: list[dict[str, Any]] = [
        {"use_deprecated_int96_timestamps": True},
        {"use_deprecated_int96_timestamps": True, "use_dictionary": False},
        {"store_decimal_as_integer": True, "row_group_size": 1},
        {"write_page_checksum": True, "write_page_index": True},
        {"data_page_version": "2.0", "compression": "gzip"},
        *({"compression": codec} for codec in ("none", "gzip", "brotli", "lz4", "zstd")),
    ]
    for options in writer_options:
        pq.write_table(table, path, **options)
        report = owner.run_command("load", "arrow_types", path).stderr
        assert "0 rows saved, 2 skipped" in report, options


def test_types_from_duckdb(owner: User, tmp_path: Path) -> None:
    path = tmp_path / "rows.parquet"
    columns = ", ".join(f"{sql} AS c{index}" for index, (sql, _) in enumerate(DUCKDB_CASES))
    duckdb.execute(f"COPY (SELECT {columns}) TO '{path}'")
    expected = [[text for _, text in DUCKDB_CASES]]
    assert load_texts(owner, "duckdb_types", path, len(DUCKDB_CASES)) == expected
    duckdb.execute(f"COPY (SELECT {columns}) TO '{path}' (PARQUET_VERSION V2)")
    assert "0 rows saved, 1 skipped" in owner.run_command("load", "duckdb_types", path).stderr


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("[1, 2]", "a list"),
        ("{'a': 1}", "a struct"),
        ("MAP {'a': 1}", "a map"),
        ("'\\xFF'::BLOB", "not UTF-8"),
        ("'infinity'::DATE", "out of range"),
        ("'-infinity'::TIMESTAMP", "out of range"),
        ("'infinity'::TIMESTAMP_NS", "out of range"),
        ("TIMESTAMP '10000-01-01'", "out of range"),
    ],
)
def test_unsupported_values_name_the_cause(
    owner: User, tmp_path: Path, sql: str, expected: str
) -> None:
    path = tmp_path / "rows.parquet"
    duckdb.execute(f"COPY (SELECT {sql} AS extra, 1 AS id) TO '{path}'")
    error = read_error(owner, path)
    assert 'column "extra"' in error and expected in error
    owner.run_sql("CREATE TABLE IF NOT EXISTS only_ids (id INTEGER)")
    owner.run_command("load", "--dry-run", "--ignore-extra-columns", "only_ids", path)


def test_pandas_periods_and_indexes(owner: User, tmp_path: Path) -> None:
    path = tmp_path / "rows.parquet"
    pd.DataFrame({"month": pd.period_range("2024-01", periods=2, freq="M")}).to_parquet(path)
    assert "pandas.period" in read_error(owner, path)
    pd.DataFrame({"cost": [1, 2]}, index=pd.date_range("2024-01-05", periods=2)).to_parquet(path)
    proposal = owner.run_command("load", "--create", "--dry-run", "refused", path).stdout
    assert '"index_level_0" TIMESTAMP' in proposal


def test_named_range_index_is_a_column(owner: User, tmp_path: Path) -> None:
    path, ids = tmp_path / "rows.parquet", pd.RangeIndex(50_000, 0, -3, name="Row ID")
    frame = pd.DataFrame({"copied": ids}, index=ids)
    frame.to_parquet(path, row_group_size=5_000)
    owner.run_command("load", "--create", "ranged", path)
    assert owner.query_rows("SELECT count(*) FROM ranged WHERE row_id = copied") == [[len(ids)]]
    command = ["load", "--create", "--dry-run", "proposed", path]
    # A slice keeps the metadata of the whole table.
    pq.write_table(pa.Table.from_pandas(frame).slice(1), path)
    assert "row_id" not in owner.run_command(*command).stdout
    frame.rename_axis("copied").to_parquet(path)
    assert owner.run_command(*command).stdout.count("BIGINT") == 1


def test_every_level_of_an_unnamed_multi_index_is_a_column(owner: User, tmp_path: Path) -> None:
    path, frame = tmp_path / "rows.parquet", pd.DataFrame({"teu": [5]})
    pd.concat([frame, frame], keys=[2023, 2024]).to_parquet(path)
    owner.run_command("load", "--create", "levels", path)
    assert owner.query_rows("SELECT * FROM levels ORDER BY 2") == [[5, 2023, 0], [5, 2024, 0]]


def test_every_float16_is_its_shortest_decimal(owner: User, tmp_path: Path) -> None:
    # Larger values are integers.
    halves = np.arange(0x6400, dtype=np.uint16).view(np.float16)
    halves = np.concatenate([halves, -halves])
    path, texts = tmp_path / "rows.parquet", list(map(np.format_float_positional, halves))
    pq.write_table(pa.table({"half": halves, "expected": texts}), path)
    owner.run_sql("CREATE TABLE halves (half DECIMAL(12, 8), expected DECIMAL(12, 8))")
    owner.run_command("load", "halves", path)
    assert owner.query_rows("SELECT * FROM halves WHERE half <> expected") == []


def test_spark_types_follow_its_schema(owner: User, tmp_path: Path) -> None:
    path = tmp_path / "rows.parquet"
    table = pa.table({"c0": pa.array([14], pa.int32()), "c1": [90_000_000], "c2": [LAST_SECOND]})
    types = ["interval year to month", "interval day to second", "timestamp"]
    fields = [{"name": f"c{index}", "type": name} for index, name in enumerate(types)]
    metadata = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"fields": fields})}
    with pq.ParquetWriter(
        path, table.schema, store_schema=False, use_deprecated_int96_timestamps=True
    ) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata(metadata)
    assert load_texts(owner, "spark_types", path, 3) == [
        ["1 years 2 mons", "PT90S", f"{LAST_SECOND}+00"]
    ]


def test_file_without_a_column_of_the_table_is_an_error(owner: User, tmp_path: Path) -> None:
    path, flags = tmp_path / "rows.parquet", ["--ignore-extra-columns", "--allow-missing-columns"]
    pq.write_table(pa.table({"after": [{"id": 1}]}), path)
    owner.run_sql("CREATE TABLE IF NOT EXISTS only_ids (id INTEGER)")
    error = owner.run_command("load", *flags, "only_ids", path, expected_code=2).stderr
    assert "neither this nor another column" in error


def test_damaged_page_fails_its_checksum(owner: User, tmp_path: Path) -> None:
    path = tmp_path / "rows.parquet"
    table = pa.table({"port": ["NLRTM"]})
    pq.write_table(table, path, compression="none", write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace(b"NLRTM", b"NLRTN", 1))
    assert "checksum" in read_error(owner, path)


@pytest.mark.parametrize(
    ("text_length", "row_count", "options", "expected"),
    [
        (240_000, 16_384, {}, "the limit is 65536"),
        (60_000, 16_384, {}, "16384 rows checked"),
        (300_000_000, 1, {}, "expands to more than"),
        (
            60_000,
            8_192,
            {"use_dictionary": False, "column_encoding": "DELTA_BYTE_ARRAY"},
            "8192 rows checked",
        ),
    ],
)
def test_small_file_takes_bounded_memory(
    owner: User, tmp_path: Path, text_length: int, row_count: int, options: Any, expected: str
) -> None:
    path = tmp_path / "rows.parquet"
    notes = pa.DictionaryArray.from_arrays([0] * row_count, ["x" * text_length])
    pq.write_table(
        pa.table({"note": notes}), path, compression="zstd", store_schema=False, **options
    )
    owner.run_sql("CREATE TABLE IF NOT EXISTS long_notes (note VARCHAR)")
    report, peak_bytes = measure_command(owner, "load", "--dry-run", "long_notes", path)
    assert expected in report
    assert peak_bytes < 800 << 20
