"""Retention, quotas and changes of columns, through the command and the proxy."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psycopg
import pytest

from support.format_corpus import extract_archive
from support.format_fixture import ROW_COUNT, SUM_BY_PORT, format_rows
from support.network import Network, User, run_network, wait_until
from support.status import read_status
from support.stored_networks import compute_sums, run_stored_network

SMALL_NETWORK_FLAGS = ("--small-geometry", "--nodes-per-cluster=1", "--threads-per-node=2")


def format_day(age_days: int) -> str:
    return (datetime.now(UTC) - timedelta(days=age_days)).date().isoformat()


def test_retention_covers_earlier_rows_only_with_consent(network: Network) -> None:
    owner, writer = network.owner, network.writer
    insert = f"INSERT INTO visits VALUES ('{format_day(0)}'), ('{format_day(50)}')"
    count_rows = "SELECT count(*) FROM visits"
    owner.run_sql(f"""
        CREATE TABLE visits (day DATE NOT NULL) WITH (time_column = 'day', retention_days = 90);
        GRANT INSERT ON visits TO '{writer.get_identity()}'""")
    writer.run_sql(insert)
    assert "CONSENT TO" in owner.run_sql("ALTER TABLE visits SET (retention_days = 30)").stderr
    assert "1 of the rows are older" in writer.run_sql(insert).stderr
    assert owner.query_rows(count_rows) == [[3]]
    with owner.run_proxy() as uri, psycopg.connect(uri) as connection:
        cohorts = connection.execute("SHOW RETENTION ON visits").fetchall()
    assert [(row[1], *row[3:]) for row in cohorts] == [
        (90, 2, 2, writer.get_identity()),
        (30, 2, 1, ""),
    ]

    writer.run_sql("ALTER TABLE visits SET (retention_days = 1)", expected_code=3)
    writer.run_sql("ALTER TABLE visits CONSENT TO (retention_days = 30)")
    wait_until(lambda: owner.query_rows(count_rows) == [[2]])
    error = writer.run_sql(f"INSERT INTO visits VALUES ('{format_day(-3)}')", expected_code=2)
    assert "after tomorrow" in error.stderr


def test_stream_with_retention_continues_after_a_full_segment(tmp_path: Path) -> None:
    """The second batch completes a segment of 1,024 rows whose first block is already saved."""
    insert = "INSERT INTO visits VALUES " + ", ".join([f"('{format_day(0)}')"] * 600)
    with run_network(tmp_path / "network", *SMALL_NETWORK_FLAGS) as network:
        network.owner.run_sql("""
            CREATE TABLE visits (day DATE NOT NULL)
            WITH (time_column = 'day', retention_days = 90)""")
        for _ in range(4):
            network.owner.run_sql(insert)
        assert network.owner.query_rows("SELECT count(*) FROM visits") == [[2_400]]


@pytest.mark.parametrize(
    ("definition", "message"),
    [
        ("(day DATE) WITH (time_column = 'day', retention_days = 9)", "NOT NULL"),
        ("(day DATE NOT NULL) WITH (retention_days = 9)", "time_column"),
        ("(day DATE NOT NULL) WITH (time_column = 'day', retention_days = 0)", "1 to 36500"),
    ],
)
def test_invalid_retention_creates_no_table(owner: User, definition: str, message: str) -> None:
    assert message in owner.run_sql(f"CREATE TABLE invalid {definition}", expected_code=2).stderr
    owner.run_sql("DESCRIBE invalid", expected_code=2)


def test_quotas_show_their_use_and_remedy(network: Network) -> None:
    owner = network.owner
    owner.run_sql("CREATE TABLE counted (id INTEGER); INSERT INTO counted VALUES (1), (2)")
    owner.run_command("credits", "deposit", "counted", 1_000)
    [rows, *_] = owner.query_rows("SHOW QUOTAS ON counted")
    assert rows[:4] == ["rows", "counted", 2, 100_000_000_000]
    status = read_status(network).stdout
    assert re.search(r"quota rows \(\w+\): \d+ of \d+ used.*credits deposit", status)
    # The limits on memory follow from the nodes' heartbeats.
    pattern = r"quota table_memory_bytes .* of \d{1,12} used.*memory_budget_mib"
    wait_until(lambda: re.search(pattern, read_status(network).stdout) is not None)


def test_files_of_earlier_schemas_load_once(owner: User, tmp_path: Path) -> None:
    def load_file(text: str) -> None:
        (tmp_path / "rows.csv").write_text(text)
        owner.run_command("load", "boxes", tmp_path / "rows.csv")

    owner.run_sql("CREATE TABLE boxes (id INT, kind VARCHAR NOT NULL) WITH (dimensions = 'kind')")
    first_file = "id,kind\n1,dry\n"
    load_file(first_file)
    for change, text in [
        ("ADD COLUMN teu INTEGER", "id,kind,teu\n2,dry,20\n"),
        ("ADD COLUMN left_at TIMESTAMP", "id,kind,left_at\n3,wet,2026-02-03 04:05\n"),
        ("DROP COLUMN kind", "id,teu\n4,40\n"),
        ("RENAME COLUMN teu TO size", "id,kind,size\n5,new,50\n"),
    ]:
        owner.run_sql(f"ALTER TABLE boxes {change}")
        load_file(first_file)
        load_file(text)
    answer = owner.query_json("SELECT * FROM boxes ORDER BY id")
    assert answer["columns"] == ["id", "size", "left_at"]
    assert [row[:2] for row in answer["rows"]] == [[1, None], [2, 20], [3, None], [4, 40], [5, 50]]
    by_month = "SELECT date_trunc('month', left_at)::date, count(*) FROM boxes GROUP BY 1"
    assert owner.query_rows(f"{by_month} ORDER BY 1") == [["2026-02-01", 1], [None, 4]]


@pytest.mark.parametrize(
    ("table", "columns", "changes"),
    [
        ("added", "id INT", ["ADD b INT", "ADD c INT"]),
        ("replaced", "id INT, b INT", ["DROP b, ADD b VARCHAR", "DROP b", "ADD b INT"]),
        ("renamed", "id INT, b INT", ["RENAME b TO c", "ADD b INT"]),
        ("retargeted", "id INT, c INT", ["RENAME c TO b"]),
    ],
)
def test_file_whose_field_fills_another_column_loads_once(
    owner: User, tmp_path: Path, table: str, columns: str, changes: list[str]
) -> None:
    owner.run_sql(f"CREATE TABLE {table} (n INT, {columns})")
    for index, change in enumerate(["", *changes]):
        if change:
            owner.run_sql(f"ALTER TABLE {table} {change}")
        (tmp_path / f"{index}.csv").write_text(f"n,id,b\n0,{index},7\n")
        flags = ["--ignore-extra-columns", "--allow-missing-columns"]
        owner.run_command("load", *flags, table, tmp_path)
    expected = [[index] for index in range(len(changes) + 1)]
    assert owner.query_rows(f"SELECT id FROM {table} ORDER BY 1") == expected


def test_rows_that_differ_only_in_an_added_column_are_never_dropped(
    owner: User, tmp_path: Path
) -> None:
    def load_file(text: str) -> None:
        (path := tmp_path / "rows.csv").write_text(text)
        owner.run_command("load", "exports", path)

    owner.run_sql("CREATE TABLE exports (id INT)")
    load_file("id\n1\n")
    owner.run_sql("ALTER TABLE exports ADD b INT")
    for text in ["id,b\n1,7\n", "id\n2\n", "id,b\n2,7\n", "id,b\n2,8\n", "id,b\n2,7\n"]:
        load_file(text)
    expected = [[1, 7], [1, None], [2, 7], [2, 8], [2, None]]
    assert owner.query_rows("SELECT * FROM exports ORDER BY 1, 2") == expected


def test_loads_that_start_during_column_changes_add_a_file_once(
    owner: User, tmp_path: Path
) -> None:
    (path := tmp_path / "rows.csv").write_text("id,b\n1,7\n")
    owner.run_sql("CREATE TABLE changing (id INT, b INT)")
    with ThreadPoolExecutor() as pool:
        changes = pool.submit(owner.run_sql, "ALTER TABLE changing DROP b, ADD b INT;" * 5)
        list(pool.map(lambda _: owner.run_command("load", "changing", path), range(4)))
        changes.result()
    assert owner.query_rows("SELECT id FROM changing") == [[1]]


def test_drop_column_drops_only_the_indexes_that_name_it(owner: User) -> None:
    owner.run_sql("""
        CREATE TABLE cranes (port VARCHAR, moves INT)
            WITH (dimensions = 'port', measures = 'moves');
        ALTER TABLE cranes ADD teu INT WITH (measures = 'teu');
        CREATE INDEX implicit ON cranes (port, teu);
        CREATE INDEX including ON cranes (port) INCLUDE (moves);
        CREATE INDEX keyed ON cranes (port, moves);
        ALTER TABLE cranes DROP moves""")
    names = {row[0] for row in owner.query_rows("SHOW VIEWS ON cranes")}
    assert names & {"implicit", "including", "keyed"} == {"implicit"}


def test_open_connections_follow_column_changes(owner: User) -> None:
    with owner.run_proxy() as uri, psycopg.connect(uri, autocommit=True) as connection:
        connection.execute("CREATE TABLE items (a INT NOT NULL, b INT) WITH (measures = 'a, b')")
        connection.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(b) FROM items")
        connection.execute("INSERT INTO items VALUES (1, 2)")
        owner.run_sql("ALTER TABLE items DROP a, DROP IF EXISTS z, ADD IF NOT EXISTS c TEXT")
        connection.execute("INSERT INTO items VALUES (3, 'x')")
        rows = connection.execute("SELECT * FROM items ORDER BY 1").fetchall()
        assert rows == [(2, None), (3, "x")]
        names = "SELECT column_name FROM information_schema.columns WHERE table_name = 'items'"
        assert connection.execute(names).fetchall() == [("b",), ("c",)]
        for change, message in [
            ("ADD c INT", "already exists"),
            ("ADD d INT NOT NULL", "NULL in earlier rows"),
            ("ADD d INT DEFAULT 1", "not supported"),
            ("RENAME a TO d", "does not exist"),
            ("RENAME b TO d", "drop that view first"),
            ("ADD d INT, DROP b", "drop that view first"),
        ]:
            with pytest.raises(psycopg.Error, match=message):
                connection.execute(f"ALTER TABLE items {change}".encode())
        assert connection.execute("SELECT * FROM total").fetchall() == [(5,)]


def test_an_added_dimension_is_no_second_unlimited_one(owner: User, buyer: User) -> None:
    owner.run_sql("""
        ALTER TABLE shipments ADD firm VARCHAR WITH (dimensions = 'firm');
        INSERT INTO shipments (id, firm) VALUES (100, 'a'), (101, 'b')""")
    wait_until(lambda: "firm" in buyer.run_sql("DESCRIBE shipments").stdout)
    sql = "SELECT {}, count(*) FROM shipments WHERE arrived_at >= '2026-01-02' GROUP BY 1"
    buyer.run_sql(sql.format("firm"), expected_code=3)
    buyer.run_sql(sql.format("port"))


def test_added_columns_do_not_change_the_sums_of_an_earlier_view(tmp_path: Path) -> None:
    """An added column has the vector indexes of the stored sums of an earlier view."""
    with run_network(tmp_path / "network", *SMALL_NETWORK_FLAGS) as network:
        owner = network.owner
        for definition, value in [
            ("DATE", "2026-01-05"),
            ("INTEGER CHECK (added BETWEEN 5 AND 9)", "7"),
        ]:
            owner.run_sql(f"""
                CREATE TABLE calls (port INTEGER NOT NULL, amount INTEGER NOT NULL)
                    WITH (dimensions = 'port', measures = 'amount');
                CREATE MATERIALIZED VIEW totals AS
                    SELECT port, count(*), sum(amount), sum(amount * amount) AS squares
                    FROM calls GROUP BY 1;
                ALTER TABLE calls ADD COLUMN added {definition}""")
            rows = f"1,3,{value}\n2,5,\n" * 1_024
            owner.run_command("load", "calls", "-", stdin=f"port,amount,added\n{rows}")
            wait_until(lambda: owner.query_rows("AUDIT VIEW totals")[0][2] >= 2)
            assert owner.query_rows("SELECT * FROM totals ORDER BY 1") == [
                [1, 1_024, 3 * 1_024, 9 * 1_024],
                [2, 1_024, 5 * 1_024, 25 * 1_024],
            ]
            owner.run_sql("DROP MATERIALIZED VIEW totals; DROP TABLE calls")


def test_closed_segment_gets_a_new_holder(tmp_path: Path) -> None:
    with run_network(tmp_path / "network", *SMALL_NETWORK_FLAGS) as network:
        owner = network.owner
        owner.run_sql("CREATE TABLE boxes (id INTEGER)")
        # Clusters 0 to 2 become the holders of the segment that ADD COLUMN closes.
        network.kill_clusters([3])
        owner.run_sql("INSERT INTO boxes VALUES (1); ALTER TABLE boxes ADD COLUMN teu INTEGER")
        network.start_nodes()
        network.kill_clusters([0])
        # This note lasts from the first failed audit until cluster 3 attests, at least 30 s later.
        repair_note = "node 1.0: 1 of its segments need repair"
        wait_until(lambda: repair_note in read_status(network).stdout)
        wait_until(lambda: "need repair" not in read_status(network).stdout)
        assert owner.query_rows("SELECT * FROM boxes") == [[1, None]]


def test_table_of_format_3_changes_columns_and_is_repaired(tmp_path: Path) -> None:
    extract_archive("format-3", tmp_path)
    with run_stored_network(tmp_path) as network:
        owner = network.owner
        wait_until(lambda: re.search(r"runs format (?!3)\d+$", read_status(network).stdout, re.M))
        owner.run_sql("ALTER TABLE shipments ADD COLUMN teu INTEGER")
        owner.run_command("load", "shipments", tmp_path / "rows.csv")
        new_rows = format_rows(range(ROW_COUNT, ROW_COUNT + 300))
        network.writer.run_command("load", "shipments", "-", stdin=new_rows)
        network.kill_clusters([0])
        shutil.rmtree(json.loads((network.directory / "nodes.json").read_text())[0]["data_dir"])
        network.start_nodes()
        wait_until(lambda: "need repair" not in read_status(network).stdout)
        network.kill_clusters([1])
        assert network.buyer.query_rows(SUM_BY_PORT) == compute_sums(ROW_COUNT + 300)
        counts = owner.query_rows("SELECT count(*), count(teu) FROM shipments")
        assert counts == [[ROW_COUNT + 300, 0]]


def test_vacuum_keeps_the_rows_and_loads_of_an_append_only_table(
    network: Network, tmp_path: Path
) -> None:
    owner, path = network.owner, tmp_path / "berths.csv"
    owner.run_sql("""CREATE TABLE berths (id BIGINT, minutes INTEGER, fee INTEGER)
        WITH (identifiers = 'id', measures = 'minutes, fee', noise = true)""")
    path.write_text("id,minutes,fee\n" + "".join(f"{x},{x % 977},{x}\n" for x in range(70_000)))
    owner.run_command("load", "berths", path)
    owner.run_sql("INSERT INTO berths VALUES (-1, 5, 5); ALTER TABLE berths DROP COLUMN fee")
    sql = "SELECT count(*), sum(id), sum(minutes), sum(id * perturbed(minutes)) FROM berths"
    expected = owner.query_rows(sql)
    assert "VACUUM" in owner.run_sql("VACUUM berths").stderr
    owner.run_command("load", "--ignore-extra-columns", "berths", path)
    assert owner.query_rows(sql) == expected
