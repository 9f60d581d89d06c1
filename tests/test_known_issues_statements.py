"""Open bugs of statements that run beside other statements, or that must be refused."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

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
from network import TIMEOUT_SECONDS, Network, Result, User, run_network, wait_until


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_small_network(tmp_path_factory.mktemp("statements")) as running_network:
        yield running_network


def attempt_sql(user: User, sql: str) -> Result:
    return attempt_command(user, "sql", sql, timeout_seconds=TIMEOUT_SECONDS)


@mark_open_bug("grant-by-other-key-times-out")
def test_grant_with_noise_by_another_key_is_denied(network: Network) -> None:
    network.owner.run_sql("CREATE TABLE unshared (x INTEGER)")
    sql = "GRANT AGGREGATE ON unshared TO PUBLIC"
    network.writer.run_sql(f"{sql} WITH (exact = true)", expected_code=3)
    result = attempt_command(network.writer, "sql", sql, timeout_seconds=5)
    assert result.returncode in (3, 4), result.stderr
    check_promise(result.returncode == 3, result.stderr)


@mark_open_bug("view-of-dropped-column", is_deterministic=False)
def test_view_is_not_created_on_a_concurrently_dropped_column(owner: User) -> None:
    for index, delay_seconds in enumerate([0, 0.05, 0.1, 0.2, 0.3]):
        owner.run_sql(f"""CREATE TABLE t{index} (port VARCHAR, x INTEGER)
            WITH (dimensions = 'port', measures = 'x')""")
        query = f"SELECT port, sum(x) FROM t{index} GROUP BY 1"
        with ThreadPoolExecutor(1) as executor:
            drop = executor.submit(attempt_sql, owner, f"ALTER TABLE t{index} DROP COLUMN x")
            time.sleep(delay_seconds)
            creation = attempt_sql(owner, f"CREATE MATERIALIZED VIEW v{index} AS {query}")
        success_count = [drop.result().returncode, creation.returncode].count(0)
        assert success_count > 0, (drop.result().stderr, creation.stderr)
        check_promise(success_count == 1, f"v{index} was created, and its column was dropped")


@mark_open_bug("conditional-column-change-fails", is_deterministic=False)
def test_concurrent_conditional_column_changes_succeed(owner: User) -> None:
    owner.run_sql("CREATE TABLE altered (x INTEGER)")
    for action in ("ADD COLUMN IF NOT EXISTS y INTEGER", "DROP COLUMN IF EXISTS y"):
        with ThreadPoolExecutor(4) as executor:
            results = executor.map(attempt_sql, [owner] * 4, [f"ALTER TABLE altered {action}"] * 4)
        errors = [result.stderr for result in results if result.returncode != 0]
        assert len(errors) < 4, errors
        check_promise(not errors, f"{action} failed: {errors}")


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


@mark_open_bug("invalidated-batch-blocks-lane", is_deterministic=False)
def test_batch_that_a_retention_invalidates_blocks_no_other_writer(tmp_path: Path) -> None:
    with run_small_network(tmp_path) as network:
        owner, writer = network.owner, network.writer
        owner.run_sql(f"""
            CREATE TABLE t (day DATE NOT NULL) WITH (time_column = 'day');
            GRANT INSERT ON t TO '{writer.get_identity()}';
            INSERT INTO t VALUES (current_date - 10)""")
        writer.run_sql("INSERT INTO t VALUES (current_date)")
        # The chain continues while no chunk reaches it, so the next batch stays queued.
        network.set_misbehavior("withhold-certificate")
        sql = "INSERT INTO t VALUES (current_date - 5), (current_date + 3)"
        result = attempt_command(writer, "sql", sql, timeout_seconds=5)
        assert result.returncode == 4, result.stderr
        owner.run_sql("ALTER TABLE t SET (retention_days = 30)")
        network.set_misbehavior("none")
        sql = "INSERT INTO t VALUES (current_date - 5)"
        check_completion(owner, "sql", sql, timeout_seconds=20)


@mark_open_bug("added-columns-block-lane", is_deterministic=False)
def test_stream_continues_after_many_added_columns(tmp_path: Path) -> None:
    flags = "--page-bits=10", "--nodes-per-cluster=1", "--threads-per-node=1"
    with run_network(tmp_path / "network", *flags) as network:
        owner, count_query = network.owner, "SELECT count(*) FROM t"
        owner.run_sql("CREATE TABLE t (id INTEGER NOT NULL)")
        with owner.start_command("load", "--timeout", 20, "t", "-") as stream:
            print("id\n0", file=stream.stdin, flush=True)
            wait_until(lambda: stream.poll() is not None or owner.query_rows(count_query) == [[1]])
            for start in range(0, 255, 51):
                actions = (f"ADD c{index} DECIMAL(38, 0)" for index in range(start, start + 51))
                owner.run_sql(f"ALTER TABLE t {', '.join(actions)}")
            # One batch of 15 pages, each with a commitment to every vector of the table.
            _, error = stream.communicate("1\n" * 15_500)
        assert stream.returncode in (0, 4), error
        check_promise(stream.returncode == 0, error)
