"""Changes to the prover key's file under running nodes."""

from pathlib import Path

from network import run_network


def test_nodes_keep_working_while_their_prover_key_is_overwritten(tmp_path: Path) -> None:
    flags = ["--small-geometry", "--nodes-per-cluster", "1"]
    with run_network(tmp_path / "network", *flags) as network:
        network.owner.run_sql("CREATE TABLE a (id INT)")
        path = network.directory / "prover.key"
        content = path.read_bytes()
        with path.open("wb") as file:
            network.owner.run_sql("INSERT INTO a VALUES (1), (2)")
            assert network.owner.query_rows("SELECT sum(id) FROM a") == [[3]]
            file.write(content)
        assert len(list(network.directory.glob(".prover.key.mapped-*"))) == 1
