"""Checks, reports and advice agree with the write."""

import os
import re
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import psycopg
import pytest

from support.files import copy_user, list_leaf_directories, write_files
from support.known_issues import run_small_network
from support.network import TIMEOUT_SECONDS, Network, User, wait_until
from support.proxy_messages import SYNC, build_execution, exchange_messages

FUTURE_DAY = "2999-01-01"


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_small_network(tmp_path_factory.mktemp("checks")) as small_network:
        yield small_network


@pytest.fixture(scope="module")
def uri(owner: User) -> Iterator[str]:
    with owner.run_proxy("--no-password", "--timeout", TIMEOUT_SECONDS) as proxy_uri:
        yield proxy_uri


def count_rows(owner: User, table: str) -> int:
    return int(owner.query_rows(f"SELECT count(*) FROM {table}")[0][0])


def create_expiring_table(owner: User, table: str, row_count: int) -> list[tuple[int, str]]:
    """Return `row_count` valid rows, and then one after tomorrow."""
    constraint = "PRIMARY KEY" if table.endswith("keyed") else ""
    owner.run_sql(f"""
        CREATE TABLE {table} (id INT {constraint}, day DATE NOT NULL, firm VARCHAR)
        WITH (time_column = 'day', retention_days = 30, writer_column = 'firm', mutable = true)""")
    return list(enumerate([str(datetime.now(UTC).date())] * row_count + [FUTURE_DAY]))


def format_rows(rows: list[tuple[int, str]]) -> str:
    return "id,day\n" + "".join(f"{row_id},{day}\n" for row_id, day in rows)


@pytest.mark.parametrize("table", ["files_plain", "files_keyed"])
def test_row_after_tomorrow_saves_no_file(owner: User, tmp_path: Path, table: str) -> None:
    rows = create_expiring_table(owner, table, 5000)
    write_files(tmp_path, {"a.csv": format_rows(rows[:1]), "b.csv": format_rows(rows[1:])})
    for arguments in (["--dry-run", tmp_path / "b.csv"], [tmp_path / "b.csv"], [tmp_path]):
        error = owner.run_command("load", table, *arguments, expected_code=2).stderr
        assert 'b.csv: row 5000, column "day"' in error and "no rows were saved" in error
    assert count_rows(owner, table) == 0


@pytest.mark.parametrize("table", ["piped_plain", "piped_keyed"])
def test_pipe_saves_the_rows_before_one_after_tomorrow(owner: User, table: str) -> None:
    rows = create_expiring_table(owner, table, 700)
    text = format_rows([*rows, (701, rows[0][1])])
    error = owner.run_command("load", table, "-", stdin=text, expected_code=2).stderr
    assert "add its number, 701," in error and error.endswith("--skip-rows 700\n")
    owner.run_command("load", "--skip-rows=700", "--skip-ranges=701", table, "-", stdin=text)
    assert count_rows(owner, table) == 701


def test_pipeline_saves_the_rows_before_one_after_tomorrow(owner: User, uri: str) -> None:
    rows = create_expiring_table(owner, "pipelined", 90)
    with (
        psycopg.connect(uri, autocommit=True) as connection,
        pytest.raises(psycopg.Error, match=r"after tomorrow.* 90 rows \(1-90\) were saved"),
    ):
        connection.cursor().executemany("INSERT INTO pipelined VALUES (%s, %s)", rows)
    assert count_rows(owner, "pipelined") == 90


def test_failed_pipeline_of_changes_lists_statements(owner: User, uri: str) -> None:
    owner.run_sql("""
        CREATE TABLE charges (id INT PRIMARY KEY, usd INT, firm VARCHAR)
          WITH (writer_column = 'firm', mutable = true);
        INSERT INTO charges (id, usd) VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1)""")
    update, upsert, invalid = map(
        build_execution,
        [
            "UPDATE charges SET usd = usd + 1",
            "INSERT INTO charges (id) VALUES (1) ON CONFLICT DO NOTHING",
            "UPDATE charges SET usd = 1 / 0",
        ],
    )
    error = exchange_messages(uri, *update, SYNC, *update, *upsert, *invalid, SYNC)[-2][1]
    assert b"2 write statements (1-2) were saved" in error
    assert b"1 more statements, 3 in total" in error
    assert owner.query_rows("SELECT DISTINCT usd FROM charges") == [[3]]


@pytest.mark.parametrize("table", ["unchanged", "altered"])
def test_sibling_directory_does_not_change_a_load(owner: User, tmp_path: Path, table: str) -> None:
    def load_directory(name: str) -> int:
        owner.run_command("load", "--ignore-extra-columns", table, tmp_path / name)
        return count_rows(owner, table)

    owner.run_sql(f"CREATE TABLE {table} (id INT, port TEXT)")
    write_files(tmp_path, {"a/run=2/out/port=A/0.csv": "id\n1\n", "b/run=2/out/0.json": '{"id":2}'})
    (tmp_path / "b/run=1").mkdir()
    assert load_directory("") == 2
    (tmp_path / "b/run=1").rmdir()
    (tmp_path / "a/run=1").mkdir()
    if table == "altered":
        owner.run_sql("ALTER TABLE altered ADD teu INT")
    assert load_directory("") == 2
    owner.run_command("load", table, tmp_path / "b/run=2")
    write_files(tmp_path, {"a/run=1/out/port=A/1.json": '{"id": 1}'})
    assert [load_directory("a/run=1"), load_directory("")] == [3, 3]
    shutil.rmtree(tmp_path / "a/run=2")
    write_files(tmp_path, {"a/run=3/out/port=A/0.csv": "id\n1\n"})
    assert load_directory("a") == 4
    write_files(tmp_path, {f"a/run={run}/out/port=A/0.csv": "id\n1\n" for run in (4, 5)})
    for run in (1, 3):
        shutil.rmtree(tmp_path / f"a/run={run}")
    assert load_directory("a") == 6


def test_table_from_a_named_pipe_has_its_partition_column(owner: User, tmp_path: Path) -> None:
    (tmp_path / "port=NLRTM").mkdir()
    os.mkfifo(path := tmp_path / "port=NLRTM/rows.csv")
    threading.Thread(target=path.write_text, args=["teu\n1\n"], daemon=True).start()
    owner.run_command("load", "--create", "from_pipe", path)
    assert owner.query_rows("SELECT teu, port FROM from_pipe") == [[1, "NLRTM"]]


def test_relative_path_in_a_linked_partition_keeps_its_key(
    owner: User, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    owner.run_sql("CREATE TABLE linked (teu INT, port TEXT, bay INT)")
    write_files(tmp_path, {f"data/bay=7/{teu}.json": f'{{"teu": {teu}}}' for teu in (1, 2)})
    (directory := tmp_path / "port=NLRTM").symlink_to(tmp_path / "data")
    owner.run_command("load", "linked", directory / "bay=7/1.json")
    monkeypatch.chdir(directory)
    monkeypatch.setenv("PWD", str(directory))
    owner.run_command("load", "linked", "bay=7")
    expected = [[1, "NLRTM", 7], [2, "NLRTM", 7]]
    assert owner.query_rows("SELECT * FROM linked ORDER BY 1") == expected


def test_advice_for_an_interrupted_copy_of_a_partition_adds_each_row_once(
    owner: User, tmp_path: Path
) -> None:
    owner.run_sql("CREATE TABLE moves (id INT, note TEXT, port TEXT)")
    # A stream counts the skipped ruler as a row, and a file does not.
    row_count, path = 60_000, tmp_path / "port=NLRTM/0.csv"
    lines = "".join(f"{row},x\n" for row in range(row_count))
    write_files(tmp_path, {"port=NLRTM/0.csv": f"id,note\n--,----\n{lines}"})
    command = ["load", "--allow-duplicates", "moves", path]
    with owner.start_command(*command) as process:
        wait_until(lambda: process.poll() is not None or count_rows(owner, "moves"))
        process.send_signal(signal.SIGINT)
        error = process.communicate()[1]
    if process.returncode != 0:
        owner.run_command(*command, *re.split("with --allow-duplicates and", error)[1].split())
    sql = "SELECT port, count(*), sum(id) FROM moves GROUP BY 1"
    assert owner.query_rows(sql) == [["NLRTM", row_count, sum(range(row_count))]]


@pytest.mark.parametrize(
    ("table", "text"),
    [
        ("growing_json", '{"id": 1, "day": "2026-01-01"}\n{"id": 2, "day": "2026-0|1-02"}'),
        ("growing_csv", "id,day\n1,2026-01-01\n2,2026-0|1-02\n"),
        ("growing_quote", 'id,day\n1,2026-01-01\n2,"\n2026-0|1-02"\n'),
        ("growing_row", "id,day\n1,2026-0|1-01\n2,2026-01-02\n"),
        ("growing_header", "id,d|ay\n1,2026-01-01\n2,2026-01-02\n"),
    ],
)
def test_feed_reads_nothing_of_an_incomplete_record(
    owner: User, tmp_path: Path, table: str, text: str
) -> None:
    command = ["load", "--create", "--feed=log", table, path := tmp_path / "events.log"]
    path.write_text(text.split("|")[0])
    error = owner.run_command(*command, expected_code=2).stderr
    assert "may be incomplete" in error and "skip" not in error
    path.write_text(text.replace("|", ""))
    owner.run_command(*command)
    rows = owner.query_rows(f"SELECT id, day + 1 FROM {table} ORDER BY 1")
    assert rows == [[1, "2026-01-02"], [2, "2026-01-03"]]


@pytest.mark.parametrize("table", ["tried_plain", "tried_keyed"])
def test_dry_run_of_a_feed_agrees_with_the_feed(owner: User, table: str) -> None:
    [(_, day), _] = create_expiring_table(owner, table, 1)
    first = f"id,day\n1,{day}\n2,{day}\n"
    owner.run_command("load", "--feed=log", table, "-", stdin=first)
    for text, flags, code in [
        (f"id,day\n1,{day}\n", [], 2),
        (first.replace("1,", "7,"), [], 2),
        (f"{first}3,{day}", [], 2),
        (f"{first}3,{FUTURE_DAY}\n", [], 2),
        (f"{first}x,x\n2,{day}\n", ["--skip-ranges=3"], 2 * table.endswith("keyed")),
    ]:
        for mode in (["--dry-run"], []):
            assert count_rows(owner, table) == 2
            arguments = ["load", "--feed=log", *mode, *flags, table, "-"]
            owner.run_command(*arguments, stdin=text, expected_code=code)


@pytest.mark.parametrize(
    ("table", "text", "expected"),
    [
        ("grown_lines", "id,a\n--,-\n1,x\n2,x\n|3,x\n", [1, 2, 3, 4]),
        ("grown_break", "id,a\n1,x\n2,x|\n3,x\n", [1, 2, 3, 4]),
        ("grown_value", "a,id\nx,1\nx,2|2\n", [1, 2, 4, 22]),
    ],
)
def test_grown_file_repeats_no_row(
    owner: User, tmp_path: Path, table: str, text: str, expected: list[int]
) -> None:
    (path := tmp_path / "events.csv").write_text(text.split("|")[0])
    owner.run_sql(f"CREATE TABLE {table} (id INT, a TEXT)")
    owner.run_command("load", table, path)
    path.write_text(text := text.replace("|", ""))
    flags = ["--keep-truncated-row"] * (table == "grown_value")
    for mode in ([], ["--dry-run"], ["--feed=log"]) * len(flags):
        assert flags[0] in owner.run_command("load", *mode, table, path, expected_code=2).stderr
    owner.run_command("load", *flags, table, path)
    path.write_text(text + "4,4\n")
    owner.run_command("load", "--feed=log", table, path)
    assert owner.query_rows(f"SELECT id FROM {table} ORDER BY 1") == [[x] for x in expected]


def test_grown_file_repeats_no_row_after_an_empty_export(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE emptied (id INT)")
    path = tmp_path / "export.csv"
    for text in ("id\n1\n", "id\n", "id\n1\n2\n"):
        path.write_text(text)
        owner.run_command("load", "emptied", path)
    assert owner.query_rows("SELECT id FROM emptied ORDER BY 1") == [[1], [2]]


def test_grown_file_repeats_no_row_after_a_kept_total(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE totalled (id INT, name VARCHAR, amount INT)")
    text = "id,name,amount\n1,a,5\n2,a,5\n3,a,5\n4,Total,15\n"
    (path := tmp_path / "export.csv").write_text(text)
    owner.run_command("load", "--keep-total-row", "totalled", path)
    path.write_text(text + "".join(f"{index},a,5\n" for index in range(5, 41)))
    owner.run_command("load", "totalled", path)
    assert owner.query_rows("SELECT count(*), count(DISTINCT id) FROM totalled") == [[40, 40]]


def test_grown_file_repeats_no_row_after_its_field_gets_a_column(
    owner: User, tmp_path: Path
) -> None:
    owner.run_sql("CREATE TABLE widened (id INT)")
    (path := tmp_path / "events.csv").write_text("id,extra\n1,1\n")
    owner.run_command("load", "--ignore-extra-columns", "widened", path)
    owner.run_sql("ALTER TABLE widened ADD extra INT")
    path.write_text("id,extra\n1,1\n2,2\n")
    owner.run_command("load", "--feed=log", "widened", path)
    assert owner.query_rows("SELECT * FROM widened ORDER BY 1") == [[1, None], [2, 2]]


def test_growth_before_the_check_is_recorded(owner: User, tmp_path: Path) -> None:
    (path := tmp_path / "events.csv").write_text("id\n1\n")
    os.mkfifo(pipe_path := tmp_path / "pipe.csv")
    # `--create` opens the file, and checks it once it has read the pipe.
    with owner.start_command("load", "--create", "early_growth", path, pipe_path) as process:
        with pipe_path.open("w") as pipe:
            path.write_text("id\n1\n2\n")
            pipe.write("id\n0\n")
        assert "2 rows saved" in process.communicate()[1]
    path.write_text("id\n1\n2\n3\n")
    owner.run_command("load", "--feed=log", "early_growth", path)
    assert owner.query_rows("SELECT id FROM early_growth ORDER BY 1") == [[0], [1], [2], [3]]


def test_advice_for_a_file_that_grows_during_its_load_adds_each_row_once(
    owner: User, tmp_path: Path
) -> None:
    owner.run_sql("CREATE TABLE busy_log (id INT)")
    row_count, path = 60_000, tmp_path / "events.csv"
    path.write_text("id\n" + "".join(f"{row}\n" for row in range(row_count)))
    with owner.start_command("load", "busy_log", path) as process:
        wait_until(lambda: process.poll() is not None or count_rows(owner, "busy_log"))
        with path.open("a") as file:
            file.write(f"{row_count}\n")
        process.send_signal(signal.SIGINT)
        error = process.communicate()[1]
    assert process.returncode == 0 or "the same command again adds only the missing" in error
    owner.run_command("load", "busy_log", path)
    expected = [[row_count + 1, sum(range(row_count + 1))]]
    assert owner.query_rows("SELECT count(*), sum(id) FROM busy_log") == expected


def test_feed_saves_no_truncated_row_of_a_failed_load(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE cut_log (id INT, amount INT)")
    row_count, path = 120_000, tmp_path / "events.csv"
    text = "id,amount\n" + "".join(f"{row},12345\n" for row in range(row_count))
    path.write_text(text.removesuffix("345\n"))
    # The load checks the file, and reads it again once the stream has ended.
    with owner.start_command("load", "cut_log", "-", path) as process:
        assert process.stdin is not None
        print("id,amount\n-1,12345", file=process.stdin, flush=True)
        wait_until(lambda: process.poll() is not None or count_rows(owner, "cut_log"))
        path.write_text(text)
        assert "the file changed during the load" in process.communicate()[1]
    for _ in range(2):
        owner.run_command("load", "--feed=log", "cut_log", path)
    expected = [[row_count + 1, (row_count + 1) * 12345]]
    assert owner.query_rows("SELECT count(*), sum(amount) FROM cut_log") == expected


def test_load_repeats_no_row_of_a_feed(owner: User, tmp_path: Path) -> None:
    (path := tmp_path / "events.csv").write_text("id\n1\n")
    owner.run_command("load", "--create", "--feed=log", "fed", path)
    for text in ("id\n1\n", "id\n1\n2\n"):
        path.write_text(text)
        assert "a feed has saved" in owner.run_command("load", "fed", path, expected_code=2).stderr
    path.write_text("id\n3\n4\n")
    owner.run_command("load", "fed", path)
    assert owner.query_rows("SELECT id FROM fed ORDER BY 1") == [[1], [3], [4]]


def test_other_table_of_the_same_name_keeps_a_grown_file_known(owner: User, tmp_path: Path) -> None:
    command = ["load", "--create", "undropped", path := tmp_path / "events.csv"]
    for text in ("id\n1\n", "id\n1\n2\n"):
        path.write_text(text)
        owner.run_command(*command)
        owner.run_sql("DROP TABLE undropped")
    first_id = min(row[1] for row in owner.query_rows("SHOW DROPPED TABLES"))
    owner.run_sql(f"UNDROP TABLE undropped WITH (table_id = {first_id})")
    assert "1 row saved, 1 skipped" in owner.run_command(*command).stderr


def test_replaced_file_is_added_in_full(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE replaced (id INT)")
    for text, flags in [("1", []), ("12", []), ("3\n4\n", []), ("3\n4\n5\n", ["--feed=all"])]:
        (path := tmp_path / "today.csv").write_text(f"id\n{text}")
        owner.run_command("load", *flags, *["--allow-duplicates"] * len(flags), "replaced", path)
    assert owner.query_rows("SELECT count(*), sum(id) FROM replaced") == [[7, 32]]


@pytest.mark.parametrize(
    ("table", "constraint", "row_count"),
    [("cancelled_keyed", "PRIMARY KEY", 10_000), ("cancelled_large", "", 40_000)],
)
def test_cancelled_copy_lists_its_rows(
    owner: User, uri: str, table: str, constraint: str, row_count: int
) -> None:
    owner.run_sql(f"""
        CREATE TABLE {table} (id INT {constraint}, note TEXT, firm TEXT)
          WITH (writer_column = 'firm', mutable = true)""")
    text = "".join(f"{row}\t{'x' * 500}\n" for row in range(1, row_count + 1))
    with psycopg.connect(uri, autocommit=True) as connection, ThreadPoolExecutor() as pool:

        def copy_rows() -> None:
            with connection.cursor().copy(f"COPY {table} (id, note) FROM STDIN".encode()) as copy:
                copy.write(text)

        future = pool.submit(copy_rows)
        wait_until(lambda: future.done() or count_rows(owner, table))
        connection.cancel_safe()
        error = str(future.exception() or f"(1-{row_count}) were saved")
    saved, listed = (
        {
            row
            for first, last in re.findall(r"(\d+)-(\d+)", part)
            for row in range(int(first), int(last) + 1)
        }
        for part in (error.rpartition("were saved")[0], error)
    )
    assert saved <= {row for [row] in owner.query_rows(f"SELECT id FROM {table}")} <= listed, error


def test_grown_file_blocks_no_directory_and_no_refresh(owner: User, tmp_path: Path) -> None:
    owner.run_sql("""
        CREATE TABLE logs (id INT);
        CREATE TABLE refreshed (id INT, firm TEXT) WITH (writer_column = 'firm', mutable = true)""")
    write_files(tmp_path, {"1.csv": "id\n1\n"})
    for table in ("logs", "refreshed"):
        owner.run_command("load", table, tmp_path)
    owner.run_sql("DELETE FROM refreshed")
    write_files(tmp_path, {"1.csv": "id\n1\n2\n", "2.csv": "id\n3\n"})
    owner.run_command("load", "--assume-new", "refreshed", tmp_path / "1.csv")
    owner.run_command("load", "logs", tmp_path)
    assert owner.query_rows("SELECT id FROM refreshed ORDER BY 1") == [[1], [2]]
    assert owner.query_rows("SELECT id FROM logs ORDER BY 1") == [[1], [2], [3]]


@pytest.mark.parametrize("partial_line", ["", "2"])
def test_feed_remembers_the_loaded_rows_that_it_skipped(
    owner: User, tmp_path: Path, partial_line: str
) -> None:
    table, code = f"replayed_{partial_line}", 2 * bool(partial_line)
    owner.run_sql(f"CREATE TABLE {table} (id INT)")
    (path := tmp_path / "rows.csv").write_text("id\n1\n")
    owner.run_command("load", table, path)
    path.write_text(f"id\n1\n{partial_line}")
    owner.run_command("load", "--feed=log", table, path, expected_code=code)
    other, command = copy_user(owner, table), ["load", "--feed=log", table, "-"]
    assert "differs" in other.run_command(*command, stdin="id\n7\n2\n", expected_code=2).stderr
    for text in ("id\n1\n", "id\n1\n2\n", "id\n1\n2\n3\n"):
        other.run_command(*command, stdin=text)
    owner.refresh_state()
    assert owner.query_rows(f"SELECT id FROM {table} ORDER BY 1") == [[1], [2], [3]]


@pytest.mark.parametrize("has_first_flag", [True, False])
def test_equal_file_of_a_second_partition_is_loaded(
    owner: User, tmp_path: Path, has_first_flag: bool
) -> None:
    table = f"runs_{has_first_flag:d}"
    owner.run_sql(f"CREATE TABLE {table} (id INT)")
    for run, has_flag in [(1, has_first_flag), (2, True)]:
        write_files(tmp_path, {f"run={run}/out/0.csv": "id\n1\n"})
        paths = [tmp_path] if has_flag else list_leaf_directories(tmp_path)
        owner.run_command("load", *["--ignore-extra-columns"] * has_flag, table, *paths)
        assert count_rows(owner, table) == run


def test_exported_blank_text_is_loaded_again(owner: User) -> None:
    owner.run_sql("CREATE TABLE blanks (id INT, note TEXT)")
    text = owner.run_sql("SELECT NULL::INT AS id, ' ' AS note", "--format=csv").stdout
    owner.run_command("load", "blanks", "-", stdin=text)
    assert owner.query_rows("SELECT * FROM blanks") == [[None, " "]]


def test_concurrent_pipes_with_new_dimension_values_finish(owner: User) -> None:
    owner.run_sql("CREATE TABLE piped (id INT, port TEXT) WITH (dimensions = 'port')")

    def load_pipe(index: int) -> None:
        flags = [f"--feed=feed-{index}"] * (index % 3 == 2)
        process = owner.start_command("load", *flags, "piped", "-")
        assert process.stdin
        process.stdin.write("id,port\n")
        for row in range(100):
            process.stdin.write(f"{row},{index}-{row}\n")
            process.stdin.flush()
            time.sleep(0.04)
        error = process.communicate()[1]
        assert process.returncode == 0, error

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(load_pipe, range(9)))
    assert count_rows(owner, "piped") == 900
