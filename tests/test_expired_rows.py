"""What statements and writes report about rows that a retention removes."""

from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

import tallyhouse
from support.known_issues import run_small_network
from support.network import TIMEOUT_SECONDS, User, wait_until


@pytest.fixture(scope="module")
def owner(tmp_path_factory: pytest.TempPathFactory) -> Iterator[User]:
    with run_small_network(tmp_path_factory.mktemp("expired-rows")) as network:
        yield network.owner


def get_day(age_days: int) -> date:
    return datetime.now(UTC).date() - timedelta(days=age_days)


def create_table(owner: User, table: str, *, is_mutable: bool = False) -> None:
    column, options = (", firm VARCHAR", ", mutable = true, writer_column = 'firm'")
    owner.run_sql(f"""
        CREATE TABLE {table} (day DATE NOT NULL{column * is_mutable})
        WITH (time_column = 'day', retention_days = 90{options * is_mutable})""")


def set_retention(owner: User, table: str, retention_days: int) -> str:
    """Return the statement's notice."""
    return owner.run_sql(f"ALTER TABLE {table} SET (retention_days = {retention_days})").stderr


def count_rows(owner: User, table: str) -> int:
    return int(owner.query_rows(f"SELECT count(*) FROM {table}")[0][0])


def write_file(path: Path, *ages_days: int) -> Path:
    path.write_text("day\n" + "".join(f"{get_day(age_days)}\n" for age_days in ages_days))
    return path


def test_notice_of_a_shorter_retention_counts_consents(owner: User) -> None:
    create_table(owner, "consents")
    owner.run_sql(f"INSERT INTO consents VALUES ('{get_day(20)}'), ('{get_day(20)}')")
    assert "the 2 earlier ones get it once" in set_retention(owner, "consents", 60)
    owner.run_sql("ALTER TABLE consents CONSENT TO (retention_days = 10)")
    notice = set_retention(owner, "consents", 30)
    assert "also covers 2 earlier rows" in notice
    assert "CONSENT TO" not in notice
    owner.run_sql(f"INSERT INTO consents VALUES ('{get_day(20)}')")
    notice = set_retention(owner, "consents", 10)
    assert "also covers 2 earlier rows" in notice
    assert "1 others get it once" in notice
    assert count_rows(owner, "consents") == 1


@pytest.mark.parametrize("is_mutable", [False, True])
def test_repeated_load_restores_no_expired_row(
    owner: User, tmp_path: Path, is_mutable: bool
) -> None:
    table, path = f"reloaded_{is_mutable:d}", write_file(tmp_path / "all.csv", 100, 50, 1)
    create_table(owner, table, is_mutable=is_mutable)
    owner.run_command("load", table, path)
    assert "retention_days" not in owner.run_command("load", table, path).stderr
    set_retention(owner, table, 30)
    owner.run_sql(f"ALTER TABLE {table} CONSENT TO (retention_days = 30)")
    wait_until(lambda: count_rows(owner, table) == 1)
    set_retention(owner, table, 365)
    report = owner.run_command("load", table, path).stderr
    assert "3 skipped" in report and "load a file of only those rows" in report
    assert count_rows(owner, table) == 1
    owner.run_command("load", table, write_file(tmp_path / "expired.csv", 100, 50))
    assert count_rows(owner, table) == 3


def test_update_names_the_first_unexpired_day_of_its_rows(owner: User) -> None:
    create_table(owner, "corrected", is_mutable=True)
    owner.run_sql(f"INSERT INTO corrected (day) VALUES ('{get_day(1)}')")
    set_retention(owner, "corrected", 365)
    error = owner.run_sql(f"UPDATE corrected SET day = '{get_day(100)}'", expected_code=2).stderr
    # The chain's day may have changed during the test.
    assert any(f"older than {get_day(age_days)}" in error for age_days in (90, 91)), error
    assert "INSERT" in error


def test_append_warns_about_expired_rows(owner: User) -> None:
    create_table(owner, "appended")
    rows = pa.table({"day": [get_day(0), get_day(100), get_day(100)]})
    with tallyhouse.connect(owner.profile) as connection:
        with pytest.warns(UserWarning, match="2 of the rows are older"):
            receipt = connection.append("appended", rows)
        assert receipt.added_row_count == 3


def test_open_pipe_counts_expired_rows_by_the_current_retention(owner: User) -> None:
    create_table(owner, "piped")
    with owner.start_command("load", "piped", "-") as process:
        assert process.stdin is not None
        process.stdin.write(f"day\n{get_day(0)}\n")
        process.stdin.flush()
        wait_until(lambda: count_rows(owner, "piped") == 1)
        set_retention(owner, "piped", 10)
        _, report = process.communicate(f"{get_day(20)}\n", timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0, report
    assert "1 of the rows are older" in report


def test_executemany_sends_a_notice_about_expired_rows(owner: User) -> None:
    create_table(owner, "pipelined")
    notices: list[str] = []
    with owner.run_proxy() as uri, psycopg.connect(uri, autocommit=True) as connection:
        connection.add_notice_handler(lambda notice: notices.append(str(notice.message_primary)))
        rows = [(get_day(age_days),) for age_days in (0, 100, 0, 100)]
        connection.cursor().executemany("INSERT INTO pipelined VALUES (%s)", rows)
    assert count_rows(owner, "pipelined") == 2
    counts = [int(notice.split()[0]) for notice in notices if "retention_days" in notice]
    assert sum(counts) == 2, notices
