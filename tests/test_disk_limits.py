"""Disk limits in networks with few clusters."""

from pathlib import Path

from known_issues import run_small_network
from network import TIMEOUT_SECONDS, Network, wait_until
from test_cluster_management import run_operation
from test_data_directory import DURABLE_OBJECT_PATTERN


def list_objects(network: Network, cluster: int) -> set[str]:
    paths = network.directory.glob(f"nodes/{cluster}.0/data/units/{DURABLE_OBJECT_PATTERN}")
    return {path.name for path in paths}


def test_disk_limit_moves_segments_to_the_fourth_cluster(tmp_path: Path) -> None:
    with run_small_network(tmp_path) as network:
        path = tmp_path / "rows.csv"
        path.write_text("a\n" + "".join(f"{index}\n" for index in range(48 * 1_024)))
        network.owner.run_sql("CREATE TABLE t (a INTEGER)")
        network.owner.run_command("load", "--timeout", TIMEOUT_SECONDS, "t", path)
        objects = list_objects(network, 0)
        run_operation(network.get_operator(0), "cluster", "set-disk-limit", "0.0", 0)
        run_operation(network.get_operator(0), "cluster", "wait")
        wait_until(lambda: all(objects <= list_objects(network, cluster) for cluster in (1, 2, 3)))
