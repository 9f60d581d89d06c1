"""Open bugs in which a check, a report or an advice disagrees with the write."""

from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from known_issues import check_promise, mark_open_bug, run_small_network
from network import TIMEOUT_SECONDS, Network, User, wait_until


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
