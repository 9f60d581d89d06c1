"""Open bugs of claims, budgets and charges."""

import itertools
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg
import pytest

from known_issues import (
    check_promise,
    create_user,
    is_query_allowed,
    mark_open_bug,
    poll_condition,
    run_small_network,
)
from network import TIMEOUT_SECONDS, Network, User, wait_until
from test_credits import run_credits

COORDINATOR_COUNT = 4
FREE_DISCARD_COUNT = 16
# Three settlement intervals.
SETTLEMENT_SECONDS = 9
# Twice the time after which an unreachable coordinator is replaced.
REPLACEMENT_SECONDS = 60


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_small_network(tmp_path_factory.mktemp("payment")) as running_network:
        yield running_network


def create_table(network: Network, table: str, grant_options: str, grantee: str = "") -> None:
    """Create 40 rows, with an aggregate grant to `grantee`, by default the buyer."""
    rows = (f"('p{i % 2}', 'f{i // 20}', {i}, '2026-03-01')" for i in range(40))
    grantee = grantee or f"'{network.buyer.get_identity()}'"
    network.owner.run_sql(f"""
        CREATE TABLE {table} (port VARCHAR, firm VARCHAR, weight INTEGER, day DATE)
            WITH (dimensions = 'port, firm', measures = 'weight', time_column = 'day');
        INSERT INTO {table} VALUES {", ".join(rows)};
        GRANT AGGREGATE ON {table} TO {grantee} WITH (exact = true, {grant_options})""")


def count_settled_answers(network: Network, table: str) -> int:
    audit = run_credits(network.owner, "audit", table)
    return sum(entry["answers_or_rows"] for entry in audit if entry["role"] == "buyer")


def list_account_files(network: Network, identity: str) -> list[Path]:
    return list(network.directory.glob(f"nodes/*/data/**/buyers-v1/*-{identity}"))


def find_account_file(network: Network, buyer: User) -> tuple[int, Path]:
    """Return the cluster that last delivered an answer to `buyer`, and its file of that account."""
    paths = list_account_files(network, buyer.get_identity())
    path = max(paths, key=lambda path: path.stat().st_mtime_ns)
    node = path.relative_to(network.directory).parts[1]
    return int(node.removesuffix(".0")), path


def read_voucher_counts(network: Network, identity: str) -> Counter[Path]:
    """Return the answer count of the latest voucher in each account file of `identity`."""
    counts: Counter[Path] = Counter()
    for path in list_account_files(network, identity):
        with suppress(FileNotFoundError, IsADirectoryError):
            # The file ends with five counters of 8 bytes, of which the third is that count.
            counts[path] = int.from_bytes(path.read_bytes()[-24:-16], "little")
    return counts


def wait_for_settlement(network: Network, table: str, expected_count: int) -> None:
    poll_condition(lambda: count_settled_answers(network, table) >= expected_count, TIMEOUT_SECONDS)
    voucher_counts = read_voucher_counts(network, network.buyer.get_identity())
    assert count_settled_answers(network, table) == expected_count, voucher_counts


@contextmanager
def run_buyer_process(network: Network, query: str, answer_count: int = 1) -> Iterator[None]:
    """Yield once coordinators have vouchers for `answer_count` answers, then kill the process.

    A client can change its coordinator between two answers.
    """
    identity = network.buyer.get_identity()
    earlier_counts = read_voucher_counts(network, identity)

    def count_paid_answers() -> int:
        return (read_voucher_counts(network, identity) - earlier_counts).total()

    with network.buyer.start_command("proxy", "--listen", "127.0.0.1:0") as process:
        try:
            assert process.stdout is not None
            with psycopg.connect(process.stdout.readline().strip(), autocommit=True) as connection:
                connection.execute(";".join([query] * answer_count).encode())
            wait_until(lambda: count_paid_answers() >= answer_count)
            yield
        finally:
            process.kill()


def buy_with_killed_process(network: Network, query: str, answer_count: int = 1) -> None:
    """Leave the settlement to the coordinators. A process that exits submits its vouchers too."""
    with run_buyer_process(network, query, answer_count):
        pass


def request_answers(buyer: User, table: str) -> Iterator[bool]:
    """Yield whether the budget allows a query. Each plan has its own order of coordinators."""
    for day_count in itertools.count():
        sql = f"SELECT count(*) FROM {table} WHERE day >= DATE '2026-01-01' - {day_count}"
        yield is_query_allowed(buyer, sql, denial="budget")


def exhaust_budget(outcomes: Iterator[bool], coordinator_count: int = COORDINATOR_COUNT) -> None:
    """Use a `query_budget` of 1 at every coordinator that has it left."""
    for _ in range(coordinator_count):
        wait_until(lambda: next(outcomes))


@mark_open_bug("discarded-answers-are-paid", is_deterministic=False)
def test_statements_without_a_result_cost_nothing(network: Network) -> None:
    create_table(network, "discards", "price = 5")
    for _ in range(COORDINATOR_COUNT * FREE_DISCARD_COUNT + 1):
        result = network.buyer.run_sql("SELECT 1 / (count(*) - 40) FROM discards", expected_code=2)
        assert "division by zero" in result.stderr
    is_charged = poll_condition(
        lambda: count_settled_answers(network, "discards") > 0, SETTLEMENT_SECONDS
    )
    check_promise(not is_charged, "the buyer paid, and no statement returned a row")


@mark_open_bug("new-keys-renew-public-limits")
def test_new_key_does_not_renew_the_budget_of_a_public_grant(network: Network) -> None:
    create_table(network, "samples", "query_budget = 1", grantee="PUBLIC")
    exhaust_budget(request_answers(network.buyer, "samples"))
    is_answered = next(request_answers(create_user(network, "second-key"), "samples"))
    check_promise(not is_answered, "a new key without credits has a new query_budget")


@mark_open_bug("replaced-coordinator-adds-budget", is_deterministic=False)
def test_unpaid_answers_of_a_replaced_coordinator_count_against_the_budget(tmp_path: Path) -> None:
    with run_small_network(tmp_path, "--clusters=5") as network:
        create_table(network, "budgets", "price = 5, query_budget = 1")
        network.buyer.run_sql("SELECT 1 / (count(*) - 40) FROM budgets", expected_code=2)
        cluster, _ = find_account_file(network, network.buyer)
        outcomes = request_answers(network.buyer, "budgets")
        exhaust_budget(outcomes, COORDINATOR_COUNT - 1)
        network.kill_clusters([cluster])
        is_answered = poll_condition(lambda: next(outcomes), REPLACEMENT_SECONDS)
        check_promise(not is_answered, "the replacement gave an answer beyond all budgets")
