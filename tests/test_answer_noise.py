"""The answer noise of the stored network of format 5, and its migration to row noise."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pytest

from support.format_corpus import format_moves
from support.format_workloads import MOVE_COUNT
from support.network import Network, wait_until
from support.stored_networks import run_archived_network

DELETED_PORTS = [f"D{index}" for index in range(8)]


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_archived_network("format-5-workloads", tmp_path_factory.mktemp("stored")) as network:
        yield network


def test_a_first_grant_perturbs_counts_despite_a_false_signature(network: Network) -> None:
    """The faulty coordinator stores nothing, so its signature arrives first."""
    network.set_misbehavior("false-secret", [0])
    try:
        for table in "bookings", "quotes", "orders":
            network.owner.run_sql(f"GRANT AGGREGATE ON {table} TO '{network.buyer.get_identity()}'")
    finally:
        network.set_misbehavior("none", [0])
    [[expected]] = network.owner.query_rows("SELECT count(*) FROM bookings WHERE year > 0")
    network.owner.run_sql("INSERT INTO bookings VALUES " + ", ".join(["('A', 2025, 1)"] * 30))
    answer = network.buyer.query_json("SELECT count(*) FROM bookings")
    assert (answer["margins"], answer["margin_confidence"]) == ([[4]], 1)
    assert abs(answer["rows"][0][0] - expected - 30) <= 4


def test_rows_deleted_after_a_dropped_column_leave_the_noise(network: Network) -> None:
    rows = [("A", 50_000), *(("A", x) for x in range(1, 30)), *((x, 7) for x in DELETED_PORTS)]
    network.owner.run_sql(f"""
        ALTER TABLE orders ADD minutes INTEGER WITH (measures = 'minutes'),
          ADD port VARCHAR WITH (dimensions = 'port'),
          ADD weight INTEGER WITH (measures = 'weight');
        GRANT AGGREGATE ON orders TO '{network.buyer.get_identity()}'
          WITH (dimension_sets = 'port');
        INSERT INTO orders (port, weight, minutes)
          VALUES {", ".join(f"('{port}', {weight}, 5)" for port, weight in rows)};
        ALTER TABLE orders DROP COLUMN minutes;
        DELETE FROM orders WHERE port <> 'A'""")
    sums = ", ".join(f"sum(weight) FILTER (WHERE port IN ('A', '{x}'))" for x in DELETED_PORTS)
    [values] = network.buyer.query_rows(f"SELECT {sums} FROM orders")
    assert len(set(values)) == 1 and values[0] is not None, values


def test_views_and_scans_have_equal_noise_after_a_dropped_column(
    network: Network, tmp_path: Path
) -> None:
    owner, buyer = network.owner, network.buyer
    sql = "SELECT port, count(*), sum(levy) FROM fees WHERE port LIKE 'Q%' AND port < 'Q3'"
    sql += " GROUP BY 1 ORDER BY 1"
    lines = (f"{9_000 + i},Q{i % 4},{i * 7_919 % 30_011},{i % 97}\n" for i in range(8_192))
    (tmp_path / "rows.csv").write_text("id,port,levy,tax\n" + "".join(lines))

    def wait_for_views() -> None:
        wait_until(lambda: all(x[3] == x[4] for x in owner.query_rows("SHOW VIEWS ON fees")))

    owner.run_sql("""
        DROP MATERIALIZED VIEW fees_total;
        ALTER TABLE fees DROP amount, ADD levy INTEGER WITH (measures = 'levy');
        CREATE MATERIALIZED VIEW totals AS SELECT port, sum(levy) FROM fees GROUP BY 1;
        CREATE INDEX levies ON fees (port) INCLUDE (levy)""")
    owner.run_command("load", "fees", tmp_path / "rows.csv")
    wait_for_views()
    buyer.query_rows(sql)
    owner.run_sql("ALTER TABLE fees DROP COLUMN tax")
    wait_for_views()
    expected = buyer.query_rows(sql)
    assert len(expected) == 3
    owner.run_sql("AUDIT VIEW totals; DELETE FROM fees WHERE port = 'Q3' AND levy < 3000")
    for statement in "SHOW TABLES", "DROP MATERIALIZED VIEW totals", "DROP INDEX levies":
        owner.run_sql(statement)
        assert buyer.query_rows(sql) == expected, statement
    network.assert_no_honest_rejection()


def test_one_failing_row_raises_its_error(network: Network) -> None:
    """The table has no measure, and the divisor is an added column. Each day has its own noise."""
    days = [f"current_date - {day}" for day in range(6)]
    cells = ((day, teu) for day in days for teu in [0] + [2] * 30)
    rows = (f"({100 + index}, {day}, {teu})" for index, (day, teu) in enumerate(cells))
    network.owner.run_sql(f"""
        ALTER TABLE quotes DROP usd, ADD teu INTEGER WITH (dimensions = 'teu');
        INSERT INTO quotes (id, day, teu) VALUES {", ".join(rows)};
        GRANT AGGREGATE ON quotes TO '{network.buyer.get_identity()}'
          WITH (dimension_sets = 'teu');
        DELETE FROM quotes WHERE teu = 0 AND day = {days[0]}""")
    sql = "SELECT count(*) FROM quotes WHERE 40 / teu > 1 AND day ="
    [[row_count]] = network.buyer.query_rows(f"{sql} {days[0]}")
    assert abs(row_count - 30) <= 4
    for day in days[1:5]:
        assert "division by zero" in network.buyer.run_sql(f"{sql} {day}", expected_code=2).stderr


def stream_moves(network: Network, is_stopped: Event) -> int:
    """Return the number of rows that one process has written. It keeps the table's first schema."""
    row_count = MOVE_COUNT
    with network.writer.start_command("load", "--feed", "moves", "moves", "-") as process:
        assert process.stdin is not None
        while not is_stopped.wait(0.1):
            header, lines = format_moves(range(row_count, row_count + 5), MOVE_COUNT).split("\n", 1)
            process.stdin.write((f"{header}\n" if row_count == MOVE_COUNT else "") + lines)
            process.stdin.flush()
            row_count += 5
        _, stderr = process.communicate()
    assert process.returncode == 0, stderr
    return row_count - MOVE_COUNT


def test_a_table_gets_row_noise_under_a_stream(network: Network) -> None:
    owner, buyer = network.owner, network.buyer
    advice = 'ALTER TABLE "moves" SET (noise = true)'
    grant = f"GRANT AGGREGATE ON moves TO '{buyer.get_identity()}' WITH (price = 0)"
    assert advice in owner.run_sql(grant).stderr
    assert advice in owner.run_command("status").stdout
    secret_count = len(list(network.directory.glob("nodes/*/data/noise/*")))

    def wait_for_more_rows() -> None:
        [[row_count]] = owner.query_rows("SELECT count(*) FROM moves")
        wait_until(lambda: owner.query_rows("SELECT count(*) FROM moves")[0][0] > row_count + 50)

    is_stopped = Event()
    with ThreadPoolExecutor(1) as executor:
        stream = executor.submit(stream_moves, network, is_stopped)
        try:
            wait_for_more_rows()
            network.kill_clusters([3])
            options = "noise = true, noise_thresholds = 'dwell < 60'"
            notice = owner.run_sql(f"ALTER TABLE moves SET ({options})").stderr
            assert "unlimited dimension is port" in notice and "second unlimited" in notice
            assert "no longer sum a duration" in notice
            # It has answer noise or row noise, and is never exact.
            assert not buyer.query_json("SELECT sum(weight) FROM moves")["is_exact"]
            owner.run_sql("VACUUM moves")
            network.start_nodes()
            wait_for_more_rows()
        finally:
            is_stopped.set()
    assert owner.query_rows("SELECT count(*) FROM moves") == [[MOVE_COUNT + stream.result()]]
    assert advice not in owner.run_sql(grant).stderr
    wait_until(lambda: len(list(network.directory.glob("nodes/*/data/noise/*"))) < secret_count)

    wait_until(lambda: all(x[3] == x[4] for x in owner.query_rows("SHOW VIEWS ON moves")))
    sql = "SELECT firm, count(*), sum({}), sum({}) FROM moves GROUP BY 1 ORDER BY 1"
    buyer.refresh_state()
    answer = buyer.query_json(sql.format("dwell", "weight"))
    stored_sql = sql.format("perturbed(dwell)::int", "perturbed(weight)")
    assert answer["rows"] == owner.query_rows(stored_sql)
    true_rows = owner.query_rows(sql.format("dwell", "weight"))
    for row, margins, true_row in zip(answer["rows"], answer["margins"], true_rows, strict=True):
        assert row[1] == true_row[1] and row != true_row
        assert all(abs(row[x] - true_row[x]) <= margins[x] < true_row[x] / 4 for x in (2, 3))
    audit = owner.query_rows("AUDIT NOISE ON moves")
    assert audit and not any(row[-1] for row in audit)
    for view, sql in (
        ("daily", "SELECT firm, avg(dwell) FROM moves GROUP BY 1"),
        ("moves_port_", "SELECT sum(weight) FROM moves WHERE port = 'P07'"),
        ("moves_size_idx", "SELECT sum(rate) FROM moves WHERE size = 40"),
    ):
        assert view in buyer.run_sql(f"EXPLAIN {sql}").stdout
        buyer.query_rows(sql)
    assert len(buyer.query_rows("SELECT * FROM by_size")) >= 3
    sql = "SELECT count(*) FROM moves GROUP BY left_at::date"
    assert "all_time_columns" in buyer.run_sql(sql, expected_code=3).stderr
    owner.run_sql("AUDIT VIEW daily")


def test_updates_and_compactions_keep_the_noise_of_migrated_rows(network: Network) -> None:
    owner = network.owner
    sql = "SELECT id, perturbed(levy) FROM fees ORDER BY 1"
    owner.run_sql(sql, expected_code=2)
    owner.run_sql("""
        ALTER TABLE fees SET (noise = true); UPDATE fees SET port = 'Q0' WHERE id = 9001;
        VACUUM fees""")
    expected = owner.query_rows(sql)
    owner.run_sql("UPDATE fees SET port = 'Q1' WHERE id BETWEEN 9000 AND 9100; VACUUM fees")
    assert owner.query_rows(sql) == expected
    network.buyer.refresh_state()
    total = sum(value or 0 for _, value in expected)
    assert network.buyer.query_rows("SELECT sum(levy) FROM fees") == [[total]]
