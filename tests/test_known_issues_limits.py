"""Open bugs of quotas and memory budgets."""

import json
import re
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from known_issues import check_promise, mark_open_bug, poll_condition, run_small_network
from network import Network, run_network

MEMORY_BUDGET_MIB = 256
BUDGET_FLAG = f"--memory-budget-mib={MEMORY_BUDGET_MIB}"
NODE_FLAGS = "--nodes-per-cluster=1", "--threads-per-node=1"


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    """Nodes with the default memory budget of one thread."""
    directory = tmp_path_factory.mktemp("limits")
    with run_network(directory / "network", *NODE_FLAGS) as running_network:
        yield running_network
    shutil.rmtree(directory)


def read_max_anonymous_mib(network: Network) -> int:
    """Return the largest resident size of a node, without its mapped files."""
    nodes = json.loads((network.directory / "nodes.json").read_text())
    statuses = "".join(Path(f"/proc/{node['pid']}/status").read_text() for node in nodes)
    return max(int(kib) for kib in re.findall(r"RssAnon:\s+(\d+)", statuses)) >> 10


def check_memory_budget(network: Network) -> None:
    is_exceeded = poll_condition(lambda: read_max_anonymous_mib(network) > MEMORY_BUDGET_MIB, 5)
    message = f"a node has {read_max_anonymous_mib(network)} of {MEMORY_BUDGET_MIB} MiB"
    check_promise(not is_exceeded, message)


@mark_open_bug("chain-state-exceeds-budget", is_deterministic=False)
def test_empty_tables_stay_within_the_memory_budget(tmp_path: Path) -> None:
    columns = ", ".join(f"c{index} TIMESTAMP" for index in range(256))
    with run_small_network(tmp_path, BUDGET_FLAG) as network:
        statements = [f"CREATE TABLE t{index} ({columns})" for index in range(160)]
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(network.owner.run_sql, statements))
        check_memory_budget(network)
