"""Open bugs of large queries and writes, which the small geometry does not show."""

import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from known_issues import (
    attempt_command,
    check_promise,
    mark_open_bug,
)
from network import TIMEOUT_SECONDS, Network, User, run_network


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    directory = tmp_path_factory.mktemp("memory") / "network"
    flags = "--nodes-per-cluster=1", "--threads-per-node=1", "--memory-budget-mib=512"
    with run_network(directory, *flags) as running_network:
        yield running_network
    shutil.rmtree(directory)


def load_lines(owner: User, path: Path, lines: list[str]) -> str:
    """Load `lines` into the table that is named like `path`, and return the command's messages."""
    path.write_text("\n".join(lines))
    return owner.run_command("load", "--timeout", TIMEOUT_SECONDS, path.stem, path).stderr


def check_query_fits_in_memory(user: User, sql: str) -> None:
    result = attempt_command(user, "sql", sql, timeout_seconds=TIMEOUT_SECONDS)
    check_promise("memory_budget_mib" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@mark_open_bug("deleted-keys-refuse-select")
def test_rows_that_remain_after_a_large_delete_can_be_read(owner: User, tmp_path: Path) -> None:
    owner.run_sql("""
        CREATE TABLE pruned (id BIGINT, amount INTEGER, firm VARCHAR)
            WITH (writer_column = 'firm', mutable = true);
        INSERT INTO pruned (id, amount) VALUES (0, 0)""")
    lines = ["id,amount", *(f"{index},{index % 1000}" for index in range(1, 300_000))]
    messages = load_lines(owner, tmp_path / "pruned.csv", lines)
    [load_id] = re.findall(r"load_id\W+([0-9a-f]+)", messages)
    owner.run_sql(f"DELETE FROM pruned WITH (load_id = '{load_id}')")
    assert owner.query_rows("SELECT count(*) FROM pruned") == [[1]]
    check_query_fits_in_memory(owner, "SELECT * FROM pruned")
