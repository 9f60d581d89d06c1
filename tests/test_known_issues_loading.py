"""Open bugs in which a check, a report or an advice disagrees with the write."""

import os
import re
import threading
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psycopg
import pytest

from known_issues import check_promise, mark_open_bug, run_small_network
from network import TIMEOUT_SECONDS, Network, User, wait_until

FUTURE_DAY = "2999-01-01"


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_small_network(tmp_path_factory.mktemp("loading")) as small_network:
        yield small_network


def write_file(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def run_load(user: User, *arguments: object, stdin: str = "") -> str:
    """Return the messages of a load that may fail."""
    with user.start_command("load", "--timeout", TIMEOUT_SECONDS, *arguments) as process:
        return process.communicate(stdin)[1]


def count_rows(user: User, table: str) -> int:
    [[row_count]] = user.query_rows(f"SELECT count(*) FROM {table}")
    return int(row_count)


def create_expiring_table(owner: User, table: str, row_count: int) -> list[str]:
    """Return `row_count` valid days, and then an invalid one."""
    owner.run_sql(
        f"CREATE TABLE {table} (day DATE NOT NULL) WITH (time_column = 'day', retention_days = 30)"
    )
    return [str(datetime.now(UTC).date())] * row_count + [FUTURE_DAY]


@mark_open_bug("future-row-passes-check")
def test_dry_run_refuses_a_row_after_tomorrow(owner: User, tmp_path: Path) -> None:
    days = create_expiring_table(owner, "checked", 10)
    path = write_file(tmp_path / "days.csv", "\n".join(["day", *days, ""]))
    assert "error" in run_load(owner, "checked", path)
    messages = run_load(owner, "--dry-run", "checked", path)
    check_promise("error" in messages, f"the dry run accepted the file: {messages}")


@mark_open_bug("future-row-drops-earlier-rows")
def test_pipe_saves_the_rows_before_one_after_tomorrow(owner: User) -> None:
    days = create_expiring_table(owner, "piped", 10)
    assert "error" in run_load(owner, "piped", "-", stdin="\n".join(["day", *days, ""]))
    check_promise(count_rows(owner, "piped") == 10, "the valid rows were not saved")


@mark_open_bug("future-row-drops-earlier-rows", is_deterministic=False)
def test_pipeline_saves_the_rows_before_one_after_tomorrow(owner: User) -> None:
    days = create_expiring_table(owner, "pipelined", 90)
    with (
        owner.run_proxy("--timeout", TIMEOUT_SECONDS) as uri,
        psycopg.connect(uri, autocommit=True) as connection,
        pytest.raises(psycopg.Error),
    ):
        connection.cursor().executemany("INSERT INTO pipelined VALUES (%s)", [[x] for x in days])
    check_promise(count_rows(owner, "pipelined") == 90, "the valid rows were not saved")


@mark_open_bug("sibling-directory-repeats-load")
def test_sibling_directory_does_not_change_a_load(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE outputs (id BIGINT)")
    path = write_file(tmp_path / "run=2/output/rows.csv", "id\n1\n2\n")
    (tmp_path / "run=1").mkdir()
    owner.run_command("load", "--ignore-extra-columns", "outputs", path)
    (tmp_path / "run=1").rmdir()
    owner.run_command("load", "--ignore-extra-columns", "outputs", path)
    check_promise(count_rows(owner, "outputs") == 2, "the file was added again")


@mark_open_bug("pipeline-counts-affected-rows")
def test_failed_pipeline_of_updates_lists_only_statements_that_ran(owner: User) -> None:
    owner.run_sql("""
        CREATE TABLE charges (booking INTEGER, usd INTEGER, firm VARCHAR)
          WITH (writer_column = 'firm', mutable = true);
        INSERT INTO charges (booking, usd) VALUES (0, 1), (0, 1), (0, 1), (1, 1), (2, 1)""")
    sql = "UPDATE charges SET usd = usd + %s WHERE booking = %s"
    with (
        owner.run_proxy("--timeout", TIMEOUT_SECONDS) as uri,
        psycopg.connect(uri, autocommit=True) as connection,
        pytest.raises(psycopg.DataError) as raised,
    ):
        connection.cursor().executemany(sql, [(5, 0), (2**31 - 1, 1), (5, 2)])
    check_promise("(1-3)" not in str(raised.value), f"only statement 1 ran: {raised.value}")


@mark_open_bug("incomplete-last-line-of-feed")
def test_feed_does_not_advise_skipping_an_incomplete_line(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE events (id BIGINT)")
    path = write_file(tmp_path / "events.log", '{"id": 1}\n{"id": 2}\n{"id": 3')
    messages = run_load(owner, "--feed=events", "events", path)
    assert count_rows(owner, "events") == 2
    check_promise(not re.search("add its number, 3,", messages), messages)


@mark_open_bug("incomplete-last-line-of-feed")
def test_feed_infers_no_type_from_an_incomplete_line(owner: User, tmp_path: Path) -> None:
    lines = "".join(f"{number},2026-01-{number:02}\n" for number in range(1, 20))
    path = write_file(tmp_path / "growing.csv", f"n,day\n{lines}20,2026-0")
    run_load(owner, "--create", "--feed=log", "growing", path)
    [column] = [row for row in owner.query_rows("DESCRIBE growing") if row[0] == "day"]
    check_promise("date" in str(column).lower(), f"the column of dates is {column}")


@mark_open_bug("lost-partition-keys")
def test_table_from_a_named_pipe_has_its_partition_column(owner: User, tmp_path: Path) -> None:
    (tmp_path / "port=NLRTM").mkdir()
    os.mkfifo(path := tmp_path / "port=NLRTM/rows.csv")
    threading.Thread(target=path.write_text, args=["teu\n1\n2\n"], daemon=True).start()
    owner.run_command("load", "--create", "from_pipe", path)
    names = [row[0] for row in owner.query_rows("DESCRIBE from_pipe")]
    check_promise("port" in names, f"the table has the columns {names}")


@mark_open_bug("lost-partition-keys")
def test_relative_path_in_a_linked_partition_keeps_its_key(
    owner: User, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    owner.run_sql("CREATE TABLE linked (teu INTEGER, port VARCHAR)")
    write_file(tmp_path / "data/rows.jsonl", '{"teu": 1}\n')
    (directory := tmp_path / "port=NLRTM").symlink_to(tmp_path / "data")
    owner.run_command("load", "linked", directory / "rows.jsonl")
    monkeypatch.chdir(directory)
    monkeypatch.setenv("PWD", str(directory))
    owner.run_command("load", "linked", "rows.jsonl")
    check_promise(count_rows(owner, "linked") == 1, "the row was added again, without its port")


def format_past_day(age_days: int) -> str:
    return str(datetime.now(UTC).date() - timedelta(age_days))


@mark_open_bug("first-retention-hides-skipped-rows")
def test_load_skips_no_row_that_a_first_retention_expired(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE aged (day DATE NOT NULL) WITH (time_column = 'day')")
    days = map(format_past_day, (100, 40, 1))
    path = write_file(tmp_path / "days.csv", "\n".join(["day", *days, ""]))
    owner.run_command("load", "aged", path)
    owner.run_sql("""
        ALTER TABLE aged SET (retention_days = 30);
        ALTER TABLE aged CONSENT TO (retention_days = 30)""")
    wait_until(lambda: count_rows(owner, "aged") == 1)
    owner.run_sql("ALTER TABLE aged SET (retention_days = 365)")
    messages = run_load(owner, "aged", path)
    check_promise("error" in messages or count_rows(owner, "aged") == 3, messages)


@mark_open_bug("expired-key-blocks-repeated-load")
def test_keyed_load_with_an_expired_key_can_be_repeated(owner: User, tmp_path: Path) -> None:
    owner.run_sql("""
        CREATE TABLE reused (id BIGINT PRIMARY KEY, day DATE NOT NULL, firm VARCHAR)
          WITH (writer_column = 'firm', mutable = true, time_column = 'day', retention_days = 30)
    """)
    paths = [
        write_file(tmp_path / f"{index}.csv", f"id,day\n1,{format_past_day(age_days)}\n")
        for index, age_days in enumerate((100, 1))
    ]
    owner.run_command("load", "reused", *paths)
    messages = run_load(owner, "reused", *paths)
    check_promise("error" not in messages, messages)
