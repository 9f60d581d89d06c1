"""Queries of the default grant with more withheld groups than one ordinary proof has room for."""

from collections.abc import Iterator
from datetime import date, timedelta
from itertools import product

import pytest

from known_issues import check_promise, mark_open_bug
from network import TIMEOUT_SECONDS, User, run_network

SHOWN_KEYS = ["P0", "2026-01-01", "2026-01-01"]


@pytest.fixture(scope="module")
def calls_buyer(tmp_path_factory: pytest.TempPathFactory) -> Iterator[User]:
    """The holder of the default grant on `calls`, which has 270,000 groups by all three keys."""
    directory = tmp_path_factory.mktemp("group_limits")
    days = [date(2026, 1, 1) + timedelta(3 * index) for index in range(30)]
    lines = [f"P{port},{x},{y},7" for port, x, y in product(range(300), days, days)]
    (directory / "calls.csv").write_text("\n".join(lines + lines[:1] * 9))
    flags = "--nodes-per-cluster=1", "--threads-per-node=2", "--memory-budget-mib=512"
    with run_network(directory / "network", *flags) as network:
        network.owner.run_sql("""
            CREATE TABLE calls (port VARCHAR, arrived DATE, paid DATE, dwell INTEGER)
              WITH (dimensions = 'port', time_column = 'arrived', measures = 'dwell');
            GRANT AGGREGATE ON calls TO PUBLIC""")
        network.owner.run_command("load", "calls", directory / "calls.csv", "--no-header")
        yield network.buyer


def test_groups_within_the_second_limit_are_answered(calls_buyer: User) -> None:
    sql = "SELECT port, arrived, paid, count(*) FROM calls GROUP BY 1, 2, 3"
    assert calls_buyer.query_rows(sql) == [[*SHOWN_KEYS, 10]]


@mark_open_bug("classes-show-withheld-rows", is_deterministic=False)
def test_groups_beyond_the_second_limit_are_answered(calls_buyer: User) -> None:
    sql = "SELECT port, arrived, paid, var_pop(dwell) FROM calls GROUP BY 1, 2, 3"
    with calls_buyer.start_command("sql", "--timeout", TIMEOUT_SECONDS, sql) as process:
        _, error = process.communicate()
    assert process.returncode == 0 or "memory_budget_mib" in error, error
    check_promise(process.returncode == 0, error)
