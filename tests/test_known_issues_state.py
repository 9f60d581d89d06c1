"""An open bug of the limit on the chain's state."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_issues import check_promise, mark_open_bug
from network import User, run_network

# By then every node has reported its memory budget.
HEARTBEAT_SECONDS = 24


def try_load_codes(owner: User, directory: Path, column_count: int) -> bool:
    """Return whether 16,000 new values in each column fit the chain's state."""
    names, path = ",".join(f"d{x}" for x in range(column_count)), directory / "rows.csv"
    rows = (",".join([str(x)] * column_count) for x in range(16_000))
    path.write_text("\n".join([names, *rows, ""]))
    arguments = "load", "--create", "--dimensions", names, f"codes_{column_count}", path
    with owner.start_command(*arguments) as process:
        _, error = process.communicate()
    assert process.returncode == 0 or "memory_budget_mib" in error, error
    return process.returncode == 0


@mark_open_bug("state-limit-stops-load-halfway", is_deterministic=False)
def test_load_just_above_the_limit_leaves_no_values(tmp_path: Path) -> None:
    flags = "--nodes-per-cluster=1", "--threads-per-node=1", "--memory-budget-mib=256"
    with run_network(tmp_path / "network", *flags) as network, ThreadPoolExecutor(8) as executor:
        owner, columns = network.owner, ", ".join(f"c{x} TIMESTAMP" for x in range(256))
        list(executor.map(owner.run_sql, [f"CREATE TABLE w{x} ({columns})" for x in range(80)]))
        time.sleep(HEARTBEAT_SECONDS)
        assert not try_load_codes(owner, tmp_path, 24)
        check_promise(try_load_codes(owner, tmp_path, 12), "the refused load left its values")
