"""The chain after unreadable files, slow links and steps of the process's wall clock."""

import shutil
import time
from pathlib import Path

from network import wait_until
from validators import create_validators


def test_unreadable_snapshots_do_not_restart_the_chain(tmp_path: Path) -> None:
    with create_validators(tmp_path) as network:
        network.start_nodes(network.clusters)
        network.wait_until_voting()
        network.owner.run_sql("CREATE TABLE t (x BIGINT); INSERT INTO t VALUES (1)")
        network.wait_for_blocks(0, 5)
        network.kill_nodes(reversed(network.clusters))
        damaged_clusters = [1, 2, 3]
        for cluster in damaged_clusters:
            directory = network.get_node_path(cluster, "data/chain")
            shutil.rmtree(directory)
            directory.mkdir()
            (directory / "snapshot.v1").write_bytes(bytes(100))
        network.start_nodes(damaged_clusters)
        wait_until(lambda: all(network.read_endpoint(x, "/metrics") for x in damaged_clusters))
        time.sleep(4)
        assert [network.read_metric(x, "chain_height") for x in damaged_clusters] == [0, 0, 0]
        network.start_nodes([0])
        network.wait_until_voting()
        assert network.owner.query_rows("SELECT count(*) FROM t") == [[1]]
