"""Open bugs of statements that run beside other statements, or that must be refused."""

from collections.abc import Iterator
from contextlib import suppress

import pytest

import tallyhouse
from known_issues import (
    attempt_command,
    check_completion,
    check_promise,
    mark_open_bug,
    repeat_in_background,
    run_small_network,
)
from network import TIMEOUT_SECONDS, Network, Result, User


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_small_network(tmp_path_factory.mktemp("statements")) as running_network:
        yield running_network


def attempt_sql(user: User, sql: str) -> Result:
    return attempt_command(user, "sql", sql, timeout_seconds=TIMEOUT_SECONDS)


@mark_open_bug("close-starves-under-queries", is_deterministic=False)
def test_escrow_closes_while_another_process_buys_answers(network: Network) -> None:
    network.owner.run_sql(f"""
        CREATE TABLE priced (x INTEGER);
        INSERT INTO priced VALUES {", ".join(["(1)"] * 20)};
        GRANT AGGREGATE ON priced TO '{network.buyer.get_identity()}'
            WITH (exact = true, price = 1)""")
    sql = "SELECT count(*) FROM priced"
    with tallyhouse.connect(network.buyer.profile) as connection:

        def buy_answer() -> None:
            # A query that races with the closing is not the subject.
            with suppress(tallyhouse.Error):
                connection.query(sql, timeout=TIMEOUT_SECONDS)

        assert connection.query(sql, timeout=TIMEOUT_SECONDS).rows == [(20,)]
        with repeat_in_background(buy_answer, 0.1):
            check_completion(network.buyer, "credits", "close", "priced", timeout_seconds=15)
