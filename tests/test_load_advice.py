"""A failed or interrupted command says what it saved, and its advice adds each row once."""

import signal
import time
from datetime import timedelta
from io import TextIOWrapper
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow import csv

from support.format_corpus import extract_archive, format_moves
from support.network import TIMEOUT_SECONDS, User, run_network, wait_until
from support.shipment_files import HEADER, assert_has_ids, create_table, format_rows
from support.stored_networks import run_stored_network


def test_interrupt_does_not_complete_a_partial_line(owner: User) -> None:
    owner.run_sql("CREATE TABLE cut_short (id INTEGER)")
    with owner.start_command("load", "cut_short", "-") as process:
        assert process.stdin is not None and process.stderr is not None
        process.stdin.write("id\n1000\n10")
        process.stdin.flush()
        wait_until(lambda: owner.query_rows("SELECT id FROM cut_short"))
        # Ctrl-C can end the producer before the load has handled the signal.
        process.stdin.close()
        time.sleep(0.02)
        process.send_signal(signal.SIGINT)
        assert "--skip-rows 1\n" in process.stderr.read()
    assert process.returncode == 4
    assert owner.query_rows("SELECT id FROM cut_short") == [[1000]]


def test_create_streams_into_an_existing_table(owner: User) -> None:
    for _ in range(2):
        owner.run_command("load", "--create", "piped", "-", stdin=HEADER + format_rows(range(9)))
    assert owner.query_rows("SELECT count(*) FROM piped") == [[18]]


def test_failed_create_from_a_pipe_resumes_from_a_file(tmp_path: Path) -> None:
    ids, path = range(100_000), tmp_path / "rows.csv"
    path.write_text(HEADER + format_rows(ids))
    # With segments of 1,024 rows, the load takes many blocks.
    with run_network(tmp_path / "network", "--small-geometry", "--nodes-per-cluster=1") as network:
        owner = network.owner
        with owner.start_command("load", "--create", "resumed", "-") as process:
            assert process.stdin is not None and process.stderr is not None
            process.stdin.write(path.read_text())
            process.stdin.close()
            wait_until(lambda: any(table[2] for table in owner.query_rows("SHOW TABLES")))
            process.send_signal(signal.SIGINT)
            report = process.stderr.read()
        assert process.returncode == 0 or "write the same input to a file" in report
        owner.run_command("load", "--create", "resumed", path)
        assert_has_ids(owner, "resumed", ids)


def test_skipped_rows_stay_in_the_advice(owner: User) -> None:
    create_table(owner, "skipping")
    for flags in (["--skip-rows", "20"], ["--skip-ranges", "1-5,11-20"]):
        for ending in ("", "x\n"):
            rows = HEADER + format_rows(range(3)) + ending
            result = owner.run_command("load", *flags, "skipping", "-", stdin=rows, expected_code=2)
            assert "no rows were saved. This run skipped rows (1-" in result.stderr
            assert result.stderr.endswith(f"with {' '.join(flags)}\n")
    for ranges in ("1-5,11-20", "21-30,6-10"):
        rows = HEADER + format_rows(range(30))
        owner.run_command("load", "--skip-ranges", ranges, "skipping", "-", stdin=rows)
    assert_has_ids(owner, "skipping", range(30))


@pytest.mark.parametrize(
    ("table", "rows"),
    [
        ("bad_value", "id,a,firm\n0,,\n1,,\nx,,\n2,,\n"),
        ("short_row", "id,a,firm\n0,,\n1,,\n9\n2,,\n"),
        ("bad_writer", "id,a,firm\n0,,\n1,,\n9,,acme\n2,,\n"),
        ("bad_json", '{"id":0}\n{"id":1}\n{"id":\n{"id":2}\n'),
    ],
)
def test_stream_resumes_after_an_invalid_row(owner: User, table: str, rows: str) -> None:
    columns = "id INT NOT NULL, a TEXT, firm TEXT"
    owner.run_sql(f"CREATE TABLE {table} ({columns}) WITH (writer_column='firm')")
    for flags in ([], ["--skip-rows=2"]):
        result = owner.run_command("load", *flags, table, "-", stdin=rows, expected_code=2)
        assert "--skip-rows 2\n" in result.stderr
    owner.run_command("load", "--skip-rows=3", table, "-", stdin=rows)
    assert_has_ids(owner, table, range(3))


def test_stream_saves_the_rows_before_another_writer_or_a_total(owner: User) -> None:
    owner.run_sql("CREATE TABLE prefix (id INT, note TEXT, firm TEXT) WITH (writer_column='firm')")
    for rows, cause in [("1,,\n2,,\n9,,acme\n", "writer column"), ("3,,\n4,,\n7,Total,\n", "sum")]:
        stream = "id,note,firm\n" + rows
        error = owner.run_command("load", "prefix", "-", stdin=stream, expected_code=2).stderr
        assert "row 3" in error and cause in error and "--skip-rows 2" in error
    assert_has_ids(owner, "prefix", range(1, 5))


def test_interrupted_commands_exit_with_4(owner: User) -> None:
    for arguments in (["sql"], ["load", "--create", "never_created", "-"]):
        with owner.start_command(*arguments) as process:
            assert process.stdin is not None
            # This exceeds the pipe's buffer, so it returns only once the command is reading.
            process.stdin.write(" " * (1 << 20))
            process.stdin.flush()
            process.send_signal(signal.SIGINT)
            assert process.wait(TIMEOUT_SECONDS) == 4


def test_file_that_release_0_1_read_differently_needs_its_mark(
    tmp_path: Path,
) -> None:
    extract_archive("format-1-network", tmp_path)
    extract_archive("format-1", tmp_path, "./network/prover.key")
    # The stored network has these rows with NULL for each empty text.
    path = tmp_path / "moves.csv"
    path.write_text(format_moves(range(9_500, 10_600), 12_300).replace(",,F", ',"",F'))
    with run_stored_network(tmp_path) as network:
        command = "load", "moves", path
        assert "--mark-loaded" in network.owner.run_command(*command, expected_code=2).stderr
        network.owner.run_command(*command, "--mark-loaded")
        assert "1100 skipped" in network.owner.run_command(*command).stderr
        # That release read an INT96 modulo 2^64 nanoseconds, which gives the same rows again.
        table = csv.read_csv(path, convert_options=csv.ConvertOptions(strings_can_be_null=True))
        period = timedelta(microseconds=2**64 // 1_000 + 1)
        times = [value and value + period for value in table["left_at"].to_pylist()]
        table = table.drop_columns("left_at").append_column("left_at", [times])
        pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)
        error = network.owner.run_command("load", "moves", path, expected_code=2).stderr
        assert "releases before 0.4 read some files differently" in error


def test_empty_line_of_one_column_is_null_or_an_error(owner: User) -> None:
    command, rows = ["load", "--create", "one_column", "-"], "id\n1\n\n2\n"
    assert "--empty-rows" in owner.run_command(*command, stdin=rows, expected_code=2).stderr
    owner.run_command(*command, "--empty-rows=null", stdin=rows)
    assert owner.query_rows("SELECT id FROM one_column ORDER BY id") == [[1], [2], [None]]


def test_serial_dates_do_not_become_a_measure(owner: User) -> None:
    command, rows = ["load", "--create", "--dry-run", "serial", "-"], "id,date\n1,45306\n2,45307\n"
    assert "serial number" in owner.run_command(*command, stdin=rows, expected_code=2).stderr
    proposal = owner.run_command(*command, "--keep-serial-numbers", stdin=rows).stdout
    assert '"date" INTEGER' in proposal


@pytest.mark.parametrize(
    ("table", "line", "flag"), [("gaps", "", "--empty-rows"), ("repeats", "id", "--header-line")]
)
def test_line_that_may_be_no_row_has_no_row_number(
    owner: User, table: str, line: str, flag: str
) -> None:
    owner.run_sql(f"CREATE TABLE {table} (id TEXT)")
    rows = f"id\n1\n2\n{line}\n3\n"
    error = owner.run_command("load", table, "-", stdin=rows, expected_code=2).stderr
    assert flag in error and "its number" not in error and error.endswith("--skip-rows 2\n")
    owner.run_command("load", "--skip-rows=3", table, "-", stdin=rows, expected_code=2)
    assert owner.query_rows(f"SELECT id FROM {table} ORDER BY 1") == [["1"], ["2"]]


def test_total_is_found_after_a_skipped_invalid_row(owner: User) -> None:
    owner.run_sql("CREATE TABLE report (port TEXT, day DATE, id INT)")
    command = ["load", "--skip-rows=2", "report", "-"]
    for last_id, invalid_row in enumerate(["B,2024-02-30,30", "B,,3O"]):
        rows = f"port,day,id\nA,,10\n{invalid_row}\nTotal SA,,{last_id}\nTotal,,{40 + last_id}\n"
        error = owner.run_command(*command, stdin=rows, expected_code=2).stderr
        assert "--keep-total-row" in error and error.endswith("--skip-rows 3\n")
    assert_has_ids(owner, "report", range(2))


def test_parquet_stream_resumes_after_invalid_rows(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE columnar (id INT, note TEXT)")
    path = tmp_path / "rows.parquet"
    notes = ["", "", "", "x" * 70_000, ""]
    pq.write_table(pa.table({"id": [0, 2**40, 1, 9, 2], "note": notes}), path)
    for count, expected in [(0, "its number, 2,"), (2, "its number, 4,"), (4, "4 skipped")]:
        with owner.start_command("load", f"--skip-rows={count}", "columnar", "-") as process:
            assert isinstance(process.stdin, TextIOWrapper)
            process.stdin.buffer.write(path.read_bytes())
            assert expected in process.communicate()[1]
    assert_has_ids(owner, "columnar", range(3))


def test_skipped_short_row_does_not_set_the_field_count(owner: User) -> None:
    owner.run_sql("CREATE TABLE short_first (id INT, a TEXT)")
    owner.run_command("load", "--skip-rows=1", "short_first", "-", stdin="id,a\n9\n0,x,\n1,y,\n")
    assert_has_ids(owner, "short_first", range(2))


@pytest.mark.parametrize(
    ("columns", "rows", "flag"),
    [
        ("id INT", "id\n \n1\n\n2\n", "--empty-rows null"),
        ("id TEXT, a TEXT", '"id","a"\n"",""\n"1","x"\n"2",""\n', "--quoted-empty text"),
    ],
)
def test_advice_counts_the_blank_lines_that_its_flag_makes_rows(
    owner: User, columns: str, rows: str, flag: str
) -> None:
    table = f"renumbered_{flag.split()[1]}"
    owner.run_sql(f"CREATE TABLE {table} ({columns})")
    error = owner.run_command("load", table, "-", stdin=rows, expected_code=2).stderr
    assert f"with {flag}, add 1 " in error and error.endswith("--skip-rows 1\n")
    owner.run_command("load", *flag.split(), "--skip-rows=2", table, "-", stdin=rows)
    assert owner.query_rows(f"SELECT count(id) FROM {table}") == [[2]]
