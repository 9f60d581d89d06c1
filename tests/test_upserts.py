"""Primary keys and upserts, through the command, the Python package and the proxy."""

import itertools
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

import tallyhouse
from support.known_issues import repeat_in_background
from support.network import TIMEOUT_SECONDS, Network, User, wait_until

UPSERT = "INSERT INTO {} (id, amount) VALUES {} ON CONFLICT (id) DO UPDATE SET {}"


def create_table(network: Network, name: str) -> None:
    network.owner.run_sql(f"""
        CREATE TABLE {name} (id BIGINT PRIMARY KEY, port VARCHAR, amount INTEGER, firm VARCHAR)
          WITH (dimensions = 'port', measures = 'amount', writer_column = 'firm', mutable = true);
        GRANT INSERT, UPDATE, DELETE, SELECT ON {name} TO '{network.writer.get_identity()}'""")


def list_rows(network: Network, table: str) -> list[list[object]]:
    return list(network.writer.query_rows(f"SELECT id, port, amount FROM {table} ORDER BY 1, 3"))


def test_on_conflict_follows_postgresql(network: Network) -> None:
    create_table(network, "events")
    writer = network.writer
    network.owner.run_sql("INSERT INTO events VALUES (1, 'OWNER', 100)")
    writer.run_sql("INSERT INTO events VALUES (1, 'A', 10), (2, 'B', 20)")
    for sql, row_count in [
        (UPSERT.format("events", "(1, 11), (3, 30)", "amount = excluded.amount"), 2),
        (UPSERT.format("events AS e", "(2, 5), (3, 5)", "amount = e.amount + 5 WHERE e.id < 3"), 1),
        ("INSERT INTO events VALUES (3, 'X'), (4, 'D'), (4, 'E') ON CONFLICT DO NOTHING", 1),
    ]:
        assert writer.run_sql(sql).stderr.split()[-1] == str(row_count)
    for sql, message in [
        ("INSERT INTO events VALUES (5), (1)", "(id)=(1) already exists"),
        ("INSERT INTO events VALUES (5), (5)", "(id)=(5) already exists"),
        ("INSERT INTO events VALUES (NULL)", "NOT NULL"),
        ("INSERT INTO events VALUES (5) ON CONFLICT (port) DO NOTHING", "PRIMARY KEY"),
        ("UPDATE events SET id = 7", "PRIMARY KEY"),
        (UPSERT.format("events", "(5, 1), (5, 2)", "amount = 0"), "a second time"),
        (UPSERT.format("events", "(5, 1), (1, 1)", "id = 9"), "cannot be updated"),
        (UPSERT.format("events", "(5, 1), (1, 0)", "amount = 1 / excluded.amount"), "by zero"),
        (UPSERT.format("events", "(1, 1)", "amount = amount + 1"), "ambiguous"),
        (UPSERT.format("events", "(1, 1)", "amount = (SELECT 1)"), "subqueries"),
        (UPSERT.format("events", "(1, 1)", "amount = sum(excluded.amount)"), "aggregate"),
    ]:
        assert message in writer.run_sql(sql, expected_code=2).stderr, sql
    drop = network.owner.run_sql("ALTER TABLE events DROP COLUMN id", expected_code=2)
    assert "primary key" in drop.stderr
    expected = [[1, "A", 11], [1, "OWNER", 100], [2, "B", 25], [3, None, 30], [4, "D", None]]
    assert list_rows(network, "events") == expected


def test_a_composite_key_is_found_by_the_index_and_by_a_search(network: Network) -> None:
    owner, prefix = network.owner, "a text that is stored only as its digest: "
    owner.run_sql("""
        CREATE TABLE visits (port VARCHAR, name VARCHAR, day DATE, n INTEGER, firm VARCHAR,
                             PRIMARY KEY (port, name, day))
          WITH (dimensions = 'port', time_column = 'day', writer_column = 'firm', mutable = true)
        """)
    upsert = f"""INSERT INTO visits VALUES ('P1', '{prefix}0', '1960-01-01', 1)
                 ON CONFLICT (day, name, port) DO UPDATE SET n = visits.n + 1"""
    for numbers in (range(10), range(10, 6000)):
        lines = "".join(f"P{n % 2},{prefix}{n // 2},1960-01-01,0\n" for n in numbers)
        owner.run_command("load", "visits", "-", stdin="port,name,day,n\n" + lines)
        owner.run_sql(upsert)
    assert owner.query_rows("SELECT count(*), sum(n), max(n) FROM visits") == [[6000, 2, 2]]


def test_loads_replace_rows_only_with_upsert(network: Network, tmp_path: Path) -> None:
    create_table(network, "loads")
    path = tmp_path / "rows.csv"

    def load_lines(source: Path | str, lines: str, *flags: str, expected_code: int = 0) -> str:
        path.write_text("id,port,amount\n" + lines.replace(" ", "\n") + "\n")
        return network.writer.run_command(
            "load", *flags, "loads", source, stdin=path.read_text(), expected_code=expected_code
        ).stderr

    assert "2 rows saved" in load_lines(path, "1,A,1 2,B,2")
    assert "1 row saved, 2 skipped;" in load_lines(path, "1,A,1 2,B,2 3,C,3")
    assert "no rows were saved" in load_lines(path, "4,D,4 1,A,9", expected_code=2)
    assert "1 rows (1-1) were saved" in load_lines("-", "4,D,4 1,A,9 5,E,5", expected_code=2)
    report = load_lines(path, "1,A,8 6,F,6 1,Z,9 2,B,2", "--upsert")
    (load_id,) = re.findall(r"load_id = '\w+'", report)
    assert "DELETE 1" in network.writer.run_sql(f"DELETE FROM loads WITH ({load_id})").stderr
    load_lines("-", "2,B,7 2,B,8", "--upsert")

    load_lines("-", "3,C,30 7,G,70", "--upsert", "--feed=changes")
    network.writer.run_sql("DELETE FROM loads WHERE id = 7")
    report = load_lines("-", "3,C,30 7,G,70 3,C,31", "--upsert", "--feed=changes")
    assert "1 row saved, 2 skipped" in report
    assert "(id)=(4)" in load_lines("-", "8,H,8 4,D,5", "--feed=new", expected_code=2)
    load_lines("-", "8,H,8 4,D,5", "--feed=new", "--upsert")
    expected = [[1, "Z", 9], [2, "B", 8], [3, "C", 31], [4, "D", 5], [8, "H", 8]]
    assert list_rows(network, "loads") == expected

    network.owner.run_sql("CREATE TABLE plain (id BIGINT, port VARCHAR, amount INTEGER)")
    result = network.owner.run_command("load", "--upsert", "plain", path, expected_code=2)
    assert "needs a PRIMARY KEY" in result.stderr


def write_rows(path: Path, ids: Iterable[int], last_line: str = "") -> Path:
    """Write a file with a row for each of `ids`. A batch has 65,536 rows."""
    path.parent.mkdir(exist_ok=True)
    path.write_text("id,port,amount\n" + "".join(f"{x},A,1\n" for x in ids) + last_line)
    return path


def load_and_parse_id(network: Network, table: str, path: Path) -> str:
    """Return the condition `load_id = '...'` that the load prints."""
    output = network.writer.run_command("load", table, path).stderr
    (condition,) = re.findall(r"load_id = '\w+'", output)
    return str(condition)


def test_a_repeated_load_keeps_its_id(network: Network, tmp_path: Path) -> None:
    create_table(network, "repeats")
    writer, path = network.writer, write_rows(tmp_path / "a.csv", range(70_000))
    # Another load has the first row, so the file's load skips it.
    writer.run_sql("INSERT INTO repeats VALUES (0, 'A', 1)")
    load_id = load_and_parse_id(network, "repeats", path)
    network.owner.run_sql("ALTER TABLE repeats ADD COLUMN note VARCHAR")
    output = writer.run_command("load", "repeats", path).stderr
    assert f"0 rows saved, 70000 skipped; {load_id}" in output
    assert "DELETE 69999" in writer.run_sql(f"DELETE FROM repeats WITH ({load_id})").stderr
    assert list_rows(network, "repeats") == [[0, "A", 1]]
    writer.run_sql("DELETE FROM repeats")
    output = writer.run_command("load", "--allow-duplicates", "repeats", path).stderr
    assert "70000 rows saved" in output


def test_a_repeated_load_restores_no_row(network: Network, tmp_path: Path) -> None:
    create_table(network, "erased")
    writer, path = network.writer, write_rows(tmp_path / "a.csv", range(3))
    writer.run_command("load", "erased", path)
    assert "DELETE 1" in writer.run_sql("DELETE FROM erased WHERE id = 1").stderr
    writer.run_command("load", "erased", path)
    network.owner.run_sql("VACUUM erased")
    assert "--upsert saves them again" in writer.run_command("load", "erased", path).stderr
    assert list_rows(network, "erased") == [[0, "A", 1], [2, "A", 1]]
    writer.run_command("load", "--upsert", "erased", path)
    assert len(list_rows(network, "erased")) == 3


def test_a_repeated_load_skips_an_updated_row(network: Network, tmp_path: Path) -> None:
    create_table(network, "revised")
    writer, path = network.writer, write_rows(tmp_path / "a.csv", range(2))
    writer.run_command("load", "revised", path)
    writer.run_sql("UPDATE revised SET amount = 2 WHERE id = 1")
    assert "2 skipped" in writer.run_command("load", "revised", path).stderr
    assert list_rows(network, "revised") == [[0, "A", 1], [1, "A", 2]]


def test_repeated_overlapping_files_restore_no_row(network: Network, tmp_path: Path) -> None:
    create_table(network, "overlaps")
    writer = network.writer
    for name, ids in [("a", [1, 2, 3]), ("b", [2, 3, 4]), ("c", [3, 2])]:
        write_rows(tmp_path / f"{name}.csv", ids)
    writer.run_command("load", "overlaps", tmp_path)
    writer.run_sql("DELETE FROM overlaps WHERE id = 2; UPDATE overlaps SET amount = 5 WHERE id = 3")
    writer.run_command("load", "overlaps", tmp_path)
    assert list_rows(network, "overlaps") == [[1, "A", 1], [3, "A", 5], [4, "A", 1]]
    # The shared rows now differ from those of the files.
    network.owner.run_sql("ALTER TABLE overlaps DROP amount, ADD amount INTEGER")
    writer.run_command("load", "overlaps", tmp_path)
    assert list_rows(network, "overlaps") == [[x, "A", None] for x in (1, 3, 4)]
    writer.run_sql("UPDATE overlaps SET amount = CASE id WHEN 3 THEN 5 ELSE 1 END")
    # A new file may have a deleted key, with other values.
    write_rows(tmp_path / "d.csv", [1], "2,B,2\n")
    for _ in range(2):
        writer.run_command("load", "overlaps", tmp_path)
    assert list_rows(network, "overlaps") == [[1, "A", 1], [2, "B", 2], [3, "A", 5], [4, "A", 1]]


def test_a_withdrawn_later_load_does_not_fail_a_finished_one(
    network: Network, tmp_path: Path
) -> None:
    create_table(network, "withdrawn")
    writer, directory = network.writer, tmp_path / "daily"
    write_rows(directory / "1.csv", [1, 2])
    write_rows(directory / "2.csv", [2, 3])
    writer.run_command("load", "withdrawn", directory)
    writer.run_sql("DELETE FROM withdrawn WHERE id = 2")
    load_id = load_and_parse_id(network, "withdrawn", write_rows(tmp_path / "wrong.csv", [2, 9]))
    writer.run_sql(f"DELETE FROM withdrawn WITH ({load_id})")
    writer.run_command("load", "withdrawn", directory)
    assert list_rows(network, "withdrawn") == [[1, "A", 1], [3, "A", 1]]


def test_a_repeated_load_restores_no_row_after_column_changes(
    network: Network, tmp_path: Path
) -> None:
    create_table(network, "retyped")
    writer, path = network.writer, tmp_path / "a.csv"
    path.write_text("id,port,amount,note\n1,A,1,x\n2,A,1,y\n")
    arguments = "load", "--ignore-extra-columns", "retyped", path
    (load_id,) = re.findall(r"load_id = '\w+'", writer.run_command(*arguments).stderr)
    writer.run_sql("DELETE FROM retyped WHERE id = 2")
    for change in ("ADD note VARCHAR", "DROP amount, ADD amount BIGINT"):
        network.owner.run_sql(f"ALTER TABLE retyped {change}")
        assert f"2 skipped; {load_id}" in writer.run_command(*arguments).stderr
    assert writer.query_rows("SELECT id FROM retyped") == [[1]]


def interrupt_load(writer: User, table: str, path: Path, values: str) -> bool:
    """Kill a load of 140,000 rows that shares its first, and insert its last key with `values`.

    Returns False if the load had already saved that key.
    """
    write_rows(path, range(1, 140_001))
    insert = f"INSERT INTO {table} (id, port, amount) VALUES"
    writer.run_sql(f"{insert} (1, 'A', 1)")
    with writer.start_command("load", table, path) as process:
        wait_until(lambda: writer.query_rows(f"SELECT count(*) FROM {table}") != [[1]])
        process.kill()
    sql = f"{insert} (140000, {values}), (-1, 'B', 7) ON CONFLICT DO NOTHING"
    return writer.run_sql(sql).stderr.split()[-1] == "2"


@pytest.mark.parametrize(("table", "values"), [("conflicted", "'B', 7"), ("extended", "'A', NULL")])
def test_a_resumed_load_saves_a_row_whose_conflict_was_deleted(
    network: Network, tmp_path: Path, table: str, values: str
) -> None:
    create_table(network, table)
    if "NULL" in values:
        network.owner.run_sql(
            f"ALTER TABLE {table} DROP COLUMN amount; ALTER TABLE {table} ADD COLUMN amount INTEGER"
        )
    writer, path = network.writer, tmp_path / "a.csv"
    # If the load had finished, the row is its own, and stays deleted.
    is_unsaved = interrupt_load(writer, table, path, values)
    writer.run_sql(f"DELETE FROM {table} WHERE id = 140000")
    writer.run_command("load", table, path)
    rows = writer.query_rows(f"SELECT count(*) FROM {table} WHERE port = 'A'")
    assert rows == [[139_999 + is_unsaved]]


def test_a_repeated_load_restores_no_row_that_was_updated_to_its_values(
    network: Network, tmp_path: Path
) -> None:
    create_table(network, "corrected")
    writer, path = network.writer, tmp_path / "a.csv"
    interrupt_load(writer, "corrected", path, "'B', 7")
    writer.run_sql("UPDATE corrected SET port = 'A', amount = 1 WHERE id = 140000")
    writer.run_command("load", "corrected", path)
    writer.run_sql("DELETE FROM corrected WHERE id = 140000")
    writer.run_command("load", "corrected", path)
    assert writer.query_rows("SELECT id FROM corrected WHERE id = 140000") == []


def test_a_load_after_its_upsert_restores_no_row(network: Network, tmp_path: Path) -> None:
    create_table(network, "reloaded")
    writer, path = network.writer, write_rows(tmp_path / "a.csv", [1, 2])
    writer.run_sql("INSERT INTO reloaded VALUES (1, 'B', 7)")
    writer.run_command("load", "--upsert", "reloaded", path)
    writer.run_sql("DELETE FROM reloaded WHERE id = 1")
    writer.run_command("load", "reloaded", path)
    assert list_rows(network, "reloaded") == [[2, "A", 1]]


def test_a_sibling_directory_restores_no_row(network: Network, tmp_path: Path) -> None:
    create_table(network, "siblings")
    (tmp_path / "run=2").mkdir()
    path = write_rows(tmp_path / "run=2/output/rows.csv", [1, 2])
    network.writer.run_command("load", "--ignore-extra-columns", "siblings", path)
    network.writer.run_sql("DELETE FROM siblings WHERE id = 2")
    (tmp_path / "run=1").mkdir()
    network.writer.run_command("load", "--ignore-extra-columns", "siblings", path)
    assert list_rows(network, "siblings") == [[1, "A", 1]]


def test_only_an_upsert_restores_the_rows_that_a_load_shared_with_a_deleted_one(
    network: Network, tmp_path: Path
) -> None:
    create_table(network, "overlaps_deleted")
    writer, corrected = network.writer, write_rows(tmp_path / "corrected.csv", [1, 2, 3])
    wrong = write_rows(tmp_path / "wrong.csv", [1, 2, 9])
    load_id = load_and_parse_id(network, "overlaps_deleted", wrong)
    writer.run_command("load", "overlaps_deleted", corrected)
    writer.run_sql(f"DELETE FROM overlaps_deleted WITH ({load_id})")
    writer.run_command("load", "overlaps_deleted", corrected)
    assert list_rows(network, "overlaps_deleted") == [[3, "A", 1]]
    for flags in (["--upsert"], []):
        writer.run_command("load", *flags, "overlaps_deleted", corrected)
        assert list_rows(network, "overlaps_deleted") == [[x, "A", 1] for x in (1, 2, 3)]


def test_a_new_load_saves_the_rows_of_a_deleted_load(network: Network, tmp_path: Path) -> None:
    create_table(network, "replaced")
    writer, corrected = network.writer, write_rows(tmp_path / "corrected.csv", [1, 2, 3])
    load_id = load_and_parse_id(network, "replaced", write_rows(tmp_path / "wrong.csv", [1, 2, 9]))
    writer.run_sql(
        f"DELETE FROM replaced WITH ({load_id}); INSERT INTO replaced VALUES (3, 'A', 1)"
    )
    assert "2 rows saved, 1 skipped" in writer.run_command("load", "replaced", corrected).stderr


def create_expiring_table(network: Network, name: str) -> None:
    network.owner.run_sql(f"""
        CREATE TABLE {name} (id BIGINT PRIMARY KEY, day DATE NOT NULL, firm VARCHAR) WITH
          (writer_column = 'firm', mutable = true, time_column = 'day', retention_days = 30)""")


def write_dated_rows(path: Path, age_days_by_id: dict[int, int]) -> Path:
    today = datetime.now(UTC).date()
    lines = (f"{key},{today - timedelta(age)}\n" for key, age in age_days_by_id.items())
    path.write_text("id,day\n" + "".join(lines))
    return path


def test_only_an_upsert_saves_the_loaded_rows_that_a_longer_retention_admits(
    network: Network, tmp_path: Path
) -> None:
    create_expiring_table(network, "history")
    owner, path = network.owner, write_dated_rows(tmp_path / "a.csv", {1: 200, 2: 100, 3: 5})
    owner.run_command("load", "history", path)
    assert owner.query_rows("SELECT id FROM history") == [[3]]
    owner.run_sql("ALTER TABLE history SET (retention_days = 365)")
    report = owner.run_command("load", "history", path).stderr
    assert "3 skipped" in report and "retention_days has changed" in report
    owner.run_command("load", "--upsert", "history", path)
    assert owner.query_rows("SELECT id FROM history ORDER BY id") == [[1], [2], [3]]


def test_a_longer_retention_restores_no_deleted_row(network: Network, tmp_path: Path) -> None:
    create_expiring_table(network, "erased_history")
    owner, path = network.owner, write_dated_rows(tmp_path / "a.csv", {1: 1, 2: 20})
    owner.run_command("load", "erased_history", path)
    owner.run_sql("""
        DELETE FROM erased_history WHERE id = 2;
        ALTER TABLE erased_history CONSENT TO (retention_days = 10);
        ALTER TABLE erased_history SET (retention_days = 10);
        ALTER TABLE erased_history SET (retention_days = 30)""")
    owner.run_command("load", "erased_history", path)
    assert owner.query_rows("SELECT id FROM erased_history") == [[1]]


def test_only_a_live_row_of_an_earlier_file_conflicts(network: Network, tmp_path: Path) -> None:
    create_expiring_table(network, "reused_keys")
    owner = network.owner
    expired, older, newer = (write_dated_rows(tmp_path / f"{x}.csv", {1: x}) for x in (100, 2, 1))
    result = owner.run_command("load", "reused_keys", expired, older, newer, expected_code=2)
    assert "1.csv: duplicate key: row 1 has (id)=(1)" in result.stderr
    assert owner.query_rows("SELECT id FROM reused_keys") == []
    for _ in range(2):
        owner.run_command("load", "reused_keys", expired, newer)
        assert owner.query_rows("SELECT id FROM reused_keys") == [[1]]


def test_an_interrupted_load_resumes_under_its_id(network: Network, tmp_path: Path) -> None:
    create_table(network, "resumed")
    writer, path = network.writer, write_rows(tmp_path / "a.csv", range(140_000))
    with writer.start_command("load", "resumed", path) as process:
        wait_until(lambda: writer.query_rows("SELECT count(*) FROM resumed") != [[0]])
        process.kill()
    (load_id,) = re.findall(r"load_id = '\w+'", writer.run_command("load", "resumed", path).stderr)
    assert "DELETE 140000" in writer.run_sql(f"DELETE FROM resumed WITH ({load_id})").stderr


def test_a_duplicate_key_in_a_later_batch_saves_no_row(network: Network, tmp_path: Path) -> None:
    create_table(network, "checked")
    writer, ids = network.writer, range(70_000)
    writer.run_sql("INSERT INTO checked VALUES (-1, 'A', 1)")
    write_rows(tmp_path / "parts" / "a.csv", ids)
    write_rows(tmp_path / "parts" / "b.csv", [], "5,B,2\n")
    for source, message in [
        (write_rows(tmp_path / "repeated.csv", ids, "5,B,2\n"), "row 70001 has (id)=(5)"),
        (write_rows(tmp_path / "saved.csv", ids, "-1,B,2\n"), "(id)=(-1) already exists"),
        (tmp_path / "parts", "b.csv: duplicate key: row 1 has (id)=(5)"),
    ]:
        for flags in (["--dry-run"], []):
            result = writer.run_command("load", *flags, "checked", source, expected_code=2)
            assert message in result.stderr
    with writer.run_proxy() as uri, psycopg.connect(uri, autocommit=True) as connection:
        for last_id in (5, -1):
            with (
                pytest.raises(psycopg.errors.UniqueViolation),
                connection.cursor().copy("COPY checked (id) FROM STDIN") as copy,
            ):
                copy.write("".join(f"{x}\n" for x in [*ids, last_id]))
    assert list_rows(network, "checked") == [[-1, "A", 1]]


def test_the_proxy_binds_parameters_and_reports_violations(network: Network) -> None:
    create_table(network, "stays")
    with network.writer.run_proxy() as uri, psycopg.connect(uri, autocommit=True) as connection:
        cursor = connection.cursor()
        cursor.executemany("INSERT INTO stays VALUES (%s, 'A', 1)", [[1], [2]])
        with cursor.copy("COPY stays (id, amount) FROM STDIN") as copy:
            copy.write_row([3, 3])
        sql = UPSERT.format("stays", "(%s, %s)", "amount = stays.amount + %s, port = %s")
        cursor.executemany(sql, [[1, 0, 5, "B"], [1, 0, 6, "C"], [4, 4, 0, None]])
        assert cursor.rowcount == 3
        with pytest.raises(psycopg.errors.UniqueViolation):
            cursor.execute("INSERT INTO stays VALUES (%s)", [2])
        with (
            pytest.raises(psycopg.errors.UniqueViolation),
            cursor.copy("COPY stays (id) FROM STDIN") as copy,
        ):
            copy.write("5\n3\n")
    assert list_rows(network, "stays") == [[1, "C", 12], [2, "A", 1], [3, None, 3], [4, None, 4]]


def test_python_upserts_a_frame(network: Network) -> None:
    create_table(network, "frames")
    frame = pa.table({"id": [1, 2], "port": ["B", "B"], "amount": [2, 2]})
    with tallyhouse.connect(network.writer.profile) as connection:
        connection.append("frames", pa.table({"id": [1], "port": ["A"], "amount": [1]}))
        with pytest.raises(tallyhouse.InvalidRequestError, match="already exists"):
            connection.append("frames", frame)
        connection.append("frames", frame, upsert=True)
    assert list_rows(network, "frames") == [[1, "B", 2], [2, "B", 2]]


@contextmanager
def stream_upserts(user: User, table: str) -> Iterator[None]:
    """Replace the row with id 0 fifty times a second."""
    lines = itertools.chain(["id,port,amount"], (f"0,A,{amount}" for amount in itertools.count()))
    with user.start_command("load", "--upsert", "--timeout", TIMEOUT_SECONDS, table, "-") as stream:
        with repeat_in_background(lambda: print(next(lines), file=stream.stdin, flush=True), 0.02):
            wait_until(lambda: user.query_rows(f"SELECT id FROM {table} WHERE id = 0") == [[0]])
            yield
        _, error = stream.communicate()
    assert stream.returncode == 0, error


def test_large_upsert_succeeds_beside_its_writers_stream(network: Network, tmp_path: Path) -> None:
    create_table(network, "streamed")
    path = tmp_path / "rows.csv"
    with stream_upserts(network.writer, "streamed"):
        for amount in range(4):
            lines = (f"{key},A,{amount}\n" for key in range(1, 50_000))
            path.write_text("id,port,amount\n" + "".join(lines))
            network.writer.run_command("load", "--upsert", "--timeout", 60, "streamed", path)


def test_delete_succeeds_beside_a_stream_of_its_rows(network: Network, tmp_path: Path) -> None:
    create_table(network, "contended")
    path = write_rows(tmp_path / "rows.csv", range(1, 20_000))
    for user in (network.owner, network.writer):
        network.writer.run_command("load", "--upsert", "contended", path)
        with stream_upserts(network.writer, "contended"):
            user.run_command("sql", "--timeout", 60, "DELETE FROM contended")
        assert user.query_rows("SELECT count(*) FROM contended WHERE id > 0") == [[0]]


def test_an_upsert_without_an_update_grant_saves_no_row(network: Network, tmp_path: Path) -> None:
    create_table(network, "ungranted")
    writer, ids = network.writer, range(70_000)
    network.owner.run_sql(f"REVOKE UPDATE ON ungranted FROM '{writer.get_identity()}'")
    writer.run_command("load", "--upsert", "ungranted", write_rows(tmp_path / "a.csv", [-1, -1]))
    for last_line in ("-1,B,2\n", "5,B,2\n"):
        path = write_rows(tmp_path / "b.csv", ids, last_line)
        for flags in (["--dry-run"], []):
            writer.run_command("load", "--upsert", *flags, "ungranted", path, expected_code=3)
    assert list_rows(network, "ungranted") == [[-1, "A", 1]]
