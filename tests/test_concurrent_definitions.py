"""Idempotent commands that several clients run at once."""

from pathlib import Path

from network import TIMEOUT_SECONDS, Network


def run_concurrently(network: Network, command: str, *arguments: object) -> None:
    arguments = command, "--timeout", TIMEOUT_SECONDS, *arguments
    processes = [network.owner.start_command(*arguments) for _ in range(4)]
    errors = [process.communicate()[1] for process in processes]
    assert [process.returncode for process in processes] == [0] * 4, errors


def test_concurrent_loads_create_their_table_once(network: Network, tmp_path: Path) -> None:
    path = tmp_path / "rows.csv"
    path.write_text("id\n1\n2\n")
    run_concurrently(network, "load", "--create", "raced_creation", path)
    assert network.owner.query_rows("SELECT count(*) FROM raced_creation") == [[2]]
    network.owner.run_sql("DROP TABLE raced_creation")


def test_concurrent_drops_if_exists_succeed(network: Network) -> None:
    network.owner.run_sql("CREATE TABLE raced_drop (k TEXT) WITH (dimensions = 'k')")
    run_concurrently(network, "sql", "DROP INDEX IF EXISTS raced_drop_k_default_idx")
    run_concurrently(network, "sql", "DROP TABLE IF EXISTS raced_drop")
