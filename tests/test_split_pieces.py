"""A coordinator survives a piece that it must split many times, and reports one that it cannot."""

import json
import random
from datetime import datetime, timedelta
from pathlib import Path

from support.network import is_process_running, run_network

ROW_COUNT = 700_000
DENIED_CODE = 3
FIRST_TIME = datetime(2024, 1, 1)


def test_a_query_with_too_many_groups_stops_no_node(tmp_path: Path) -> None:
    generator, lines = random.Random(1), ["port,arrived_at,due_date,weight"]
    for index in range(ROW_COUNT):
        arrived_at = FIRST_TIME + timedelta(seconds=index * 100 * 86_400 // ROW_COUNT)
        due_date = FIRST_TIME.date() + timedelta(generator.randrange(100))
        lines.append(f"p{generator.randrange(240)},{arrived_at},{due_date},{index % 1_000}")
    (path := tmp_path / "rows.csv").write_text("\n".join(lines))
    flags = "--nodes-per-cluster=1", "--threads-per-node=1"
    with run_network(tmp_path / "network", *flags) as network:
        network.owner.run_sql(f"""
            CREATE TABLE shipments (
                port VARCHAR, arrived_at TIMESTAMP NOT NULL, due_date DATE, weight INTEGER NOT NULL
            ) WITH (dimensions = 'port', measures = 'weight', time_column = 'arrived_at');
            GRANT AGGREGATE ON shipments TO '{network.buyer.get_identity()}'
              WITH (all_time_columns = true)""")
        network.owner.run_command("load", "shipments", path)
        sql = "SELECT port, arrived_at::date, due_date, count(*) FROM shipments GROUP BY 1, 2, 3"
        with network.buyer.start_command("sql", "--timeout=60", sql) as process:
            print(error := process.communicate()[1])
        assert process.returncode != DENIED_CODE, error
        nodes = json.loads((network.directory / "nodes.json").read_text())
        assert [node for node in nodes if not is_process_running(node["pid"])] == []
        assert network.owner.query_rows("SELECT count(*) FROM shipments") == [[ROW_COUNT]]


def test_a_query_whose_smallest_piece_exceeds_a_job_is_refused(tmp_path: Path) -> None:
    measures = [f"m{index}" for index in range(40)]
    generator, lines = random.Random(1), [",".join(["site", *measures])]
    # The first 65,536 rows are one block, which no piece can divide.
    for index in range(65_600):
        values = index % 100, *(generator.randrange(1_000) for _ in measures)
        lines.append(",".join(map(str, values)))
    (path := tmp_path / "rows.csv").write_text("\n".join(lines))
    flags = "--nodes-per-cluster=1", "--threads-per-node=1", "--memory-budget-mib=512"
    with run_network(tmp_path / "network", *flags) as network:
        owner = network.owner
        owner.run_sql(f"""
            CREATE TABLE readings (site INTEGER, {", ".join(f"{x} BIGINT" for x in measures)})
              WITH (dimensions = 'site', measures = '{", ".join(measures)}', noise = false);
            GRANT AGGREGATE ON readings TO '{network.buyer.get_identity()}'
              WITH (all_options = true)""")
        for name, *_ in owner.query_rows("SHOW VIEWS ON readings"):
            owner.run_sql(f"DROP INDEX {name}")
        owner.run_command("load", "readings", path)
        # Each sum needs several witnesses for each row.
        sums = ", ".join(f"sum({x} / 7), sum({x} / 1009), sum(abs({x}))" for x in measures)
        sql = f"SELECT site, {sums} FROM readings GROUP BY 1"
        assert "those of 65536 rows" in network.buyer.run_sql(sql, expected_code=2).stderr
