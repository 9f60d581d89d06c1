"""The Python package keeps every value of a data frame, also in a forked worker."""

import multiprocessing
import pickle
import sys
from collections.abc import Iterator
from datetime import date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import tallyhouse
from support.network import TIMEOUT_SECONDS, User


@pytest.fixture
def connection(owner: User) -> Iterator[tallyhouse.Connection]:
    with tallyhouse.connect(owner.profile) as open_connection:
        yield open_connection


def test_frames_keep_columns_of_one_name(connection: tallyhouse.Connection) -> None:
    answer = connection.query("SELECT 1.25 AS a, date '2024-01-06' AS a, 'x' AS a, 2 AS a_1")
    frame = answer.to_pandas()
    assert list(frame.columns) == answer.columns
    assert list(frame.itertuples(index=False, name=None)) == answer.rows
    assert answer.to_polars().columns == ["a", "a_2", "a_3", "a_1"]
    assert answer.to_polars().rows() == answer.rows


def test_polars_gets_intervals_and_wide_numbers(connection: tallyhouse.Connection) -> None:
    number = Decimal("0." + "1" * 50)
    sql = f"VALUES (interval '1 day 1 s', interval '1 mon 2 days', {number}), (NULL, NULL, NULL)"
    assert connection.query(sql).to_polars().rows() == [
        (timedelta(days=1, seconds=1), {"months": 1, "duration": timedelta(days=2)}, str(number)),
        (None, None, None),
    ]


def test_append_pairs_series_only_if_their_indexes_agree(connection: tallyhouse.Connection) -> None:
    connection.query("CREATE TABLE paired (teu INT, calls INT)", timeout=TIMEOUT_SECONDS)
    teu, calls = pd.Series({"DEHAM": 5, "NLRTM": 600}), pd.Series({"NLRTM": 3, "DEHAM": 1})
    with pytest.raises(tallyhouse.InvalidRequestError, match="differ in their index"):
        connection.append("paired", {"teu": teu, "calls": calls})
    connection.append("paired", {"teu": teu, "calls": calls.sort_index()})
    assert connection.query("SELECT * FROM paired ORDER BY 1").rows == [(5, 1), (600, 3)]


def test_append_keeps_values(connection: tallyhouse.Connection, tmp_path: Path) -> None:
    connection.query("CREATE TABLE converted (label TEXT, at TIMESTAMP)", timeout=TIMEOUT_SECONDS)
    times = {"at": [date(2024, 1, 1), datetime(2024, 1, 2, 13, 5)]}
    categories = pl.DataFrame({"label": pl.Series(["a", None], dtype=pl.Categorical)})
    for data in (pl.DataFrame({"label": [float("nan")]}), pd.DataFrame(times), times, categories):
        connection.append("converted", data, allow_missing_columns=True)
    sql = "SELECT DISTINCT label, at FROM converted ORDER BY 1, 2"
    answer = connection.query(sql, timeout=TIMEOUT_SECONDS)
    expected_times = [(None, datetime(2024, 1, 1)), (None, times["at"][1])]
    assert answer.rows == [("a", None), *expected_times, (None, None)]
    frame = pickle.loads(pickle.dumps(answer.to_pandas().head()))
    assert frame.attrs["commitments"] == answer.commitments
    frame.to_parquet(tmp_path / "answer.parquet")


def test_append_during_the_import_of_pandas(
    connection: tallyhouse.Connection, monkeypatch: pytest.MonkeyPatch
) -> None:
    rows = pa.table({"id": [1]})
    monkeypatch.setitem(sys.modules, "pandas", ModuleType("pandas"))
    with pytest.raises(tallyhouse.InvalidRequestError, match="does not exist"):
        connection.append("missing", rows)


def test_unusual_arguments_raise_the_errors_of_the_package(
    connection: tallyhouse.Connection,
) -> None:
    values: list[Any] = [pd.NaT, np.int32(7), np.timedelta64(5, "ns")]
    assert connection.query("SELECT $1::timestamp, $2", values[:2]).rows == [(None, 7)]
    with pytest.raises(tallyhouse.InvalidRequestError, match="timedelta64"):
        connection.query("SELECT $1", values[2:])
    with pytest.raises(tallyhouse.InvalidRequestError):
        connection.append("missing", pd.DataFrame({"bin": pd.cut([1, 5], 2)}))
    with pytest.raises(tallyhouse.InvalidRequestError, match="price is -1"):
        connection.accept_price("missing", -1)


def append_and_query(profile: Path) -> None:
    with tallyhouse.connect(profile) as connection:
        connection.append("forked", {"id": range(1_000)})
        connection.query("SELECT sum(id) FROM forked", timeout=TIMEOUT_SECONDS)
        connection.query("SELECT id FROM forked", timeout=TIMEOUT_SECONDS)


@pytest.mark.filterwarnings("ignore:.*fork")
def test_forked_worker_uses_its_own_connection(owner: User) -> None:
    owner.run_sql("CREATE TABLE forked (id BIGINT)")
    append_and_query(owner.profile)
    worker = multiprocessing.get_context("fork").Process(
        target=append_and_query, args=[owner.profile]
    )
    worker.start()
    worker.join(TIMEOUT_SECONDS)
    worker.kill()
    assert worker.exitcode == 0


def append_equal_rows(profile: Path) -> str | None:
    with tallyhouse.connect(profile) as connection:
        return connection.append("siblings", {"id": range(10)}).load_id


@pytest.mark.filterwarnings("ignore:.*fork")
def test_forked_workers_have_separate_loads(owner: User) -> None:
    owner.run_sql("""CREATE TABLE siblings (id BIGINT, firm VARCHAR)
        WITH (mutable = true, writer_column = 'firm')""")
    load_ids = {append_equal_rows(owner.profile)}
    with multiprocessing.get_context("fork").Pool(3, maxtasksperchild=1) as pool:
        load_ids.update(pool.map(append_equal_rows, [owner.profile] * 3, chunksize=1))
    assert len(load_ids) == 4
    assert owner.query_rows("SELECT count(*) FROM siblings") == [[40]]


def test_forked_worker_drops_an_inherited_connection(owner: User) -> None:
    connections = [tallyhouse.connect(owner.profile)]
    connections[0].query("SHOW TABLES")

    def replace_connection() -> None:
        connections.pop().close()
        tallyhouse.connect(owner.profile).query("SHOW TABLES", timeout=TIMEOUT_SECONDS)

    worker = multiprocessing.get_context("fork").Process(target=replace_connection)
    worker.start()
    worker.join(TIMEOUT_SECONDS)
    worker.kill()
    assert worker.exitcode == 0
    with connections[0] as connection:
        connection.query("SHOW TABLES", timeout=TIMEOUT_SECONDS)


def test_append_invents_no_dates(connection: tallyhouse.Connection) -> None:
    connection.query("CREATE TABLE mixed (seen TIMESTAMP)", timeout=TIMEOUT_SECONDS)
    day, time = date(2024, 1, 1), datetime(2024, 1, 2, 5)
    for invalid in (pd.DataFrame({"seen": [time, 45_000]}), {"seen": [day, 0]}):
        with pytest.raises(tallyhouse.InvalidRequestError, match=r"row 2, .* is a number"):
            connection.append("mixed", invalid)
    connection.append("mixed", {"seen": [day, pd.NaT]})
    connection.append("mixed", pd.DataFrame({"seen": pd.Categorical([day, time, None])}))
    answer = connection.query("SELECT seen FROM mixed ORDER BY 1", timeout=TIMEOUT_SECONDS)
    assert answer.rows == [(datetime(2024, 1, 1),)] * 2 + [(time,)] + [(None,)] * 2


def test_interval_beyond_the_range_of_nanoseconds_is_returned(
    connection: tallyhouse.Connection,
) -> None:
    answer = connection.query("SELECT -2604001 * interval '1 hour'")
    assert answer.to_polars().item() == timedelta(hours=-2_604_001)


def test_lone_surrogate_is_an_invalid_request(connection: tallyhouse.Connection) -> None:
    with pytest.raises(tallyhouse.InvalidRequestError, match="surrogate"):
        connection.query("SELECT $1", ["\ud800"])
