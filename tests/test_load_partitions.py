"""The directories of a Hive-partitioned dataset are columns, and part of each file's identity."""

import random
import shutil
from datetime import date
from pathlib import Path

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.files import copy_user, write_files
from support.known_issues import check_promise, mark_open_bug
from support.network import User

NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


@pytest.mark.parametrize("writer", ["pyarrow", "polars", "parquet", "csv", "json"])
def test_partition_keys_become_columns(owner: User, tmp_path: Path, writer: str) -> None:
    ports = ["A", "a/b c+%=é", None]
    rows = pa.table({"teu": [5] * 3, "Port Name": ports, "day": [date(2024, 1, 5)] * 3})
    if writer == "pyarrow":
        pq.write_to_dataset(rows, tmp_path, ["Port Name", "day"])
    elif writer == "polars":
        pl.DataFrame(rows).write_parquet(tmp_path, partition_by=["Port Name", "day"])
    else:
        options = f'FORMAT {writer}, PARTITION_BY ("Port Name", day)'
        duckdb.connect().register("source", rows).execute(
            f"COPY source TO '{tmp_path}' ({options})"
        )
    table = f"from_{writer}"
    assert '"day" DATE' in owner.run_command("load", "--create", table, tmp_path).stdout
    report = owner.run_command("load", table, *tmp_path.glob("*/*/*")).stderr
    assert report.count("0 rows saved, 1 skipped") == 3
    actual = owner.query_rows(f"SELECT port_name, day, teu FROM {table} ORDER BY 1")
    assert actual == [[port, "2024-01-05", 5] for port in ports]


def test_equal_files_of_a_dataset_are_each_loaded_once(owner: User, tmp_path: Path) -> None:
    names = ["port=A/0.csv", "port=A/1.csv", "port=B/bucket/0.csv", "_temporary/port=C/0.csv"]
    write_files(tmp_path, dict.fromkeys(names, "5\n") | {"_SUCCESS": "", "port=A/.0.csv.crc": "x"})
    owner.run_sql("CREATE TABLE parts (port TEXT NOT NULL, teu INT)")
    command = ["load", "--no-header", "parts"]
    owner.run_command(*command, tmp_path / "port=B/../port=A/1.csv")
    assert "_temporary: skipped" in owner.run_command(*command, tmp_path).stderr
    owner.run_command(*command, tmp_path, tmp_path / "port=A")
    assert owner.query_rows("SELECT * FROM parts ORDER BY 1") == [["A", 5], ["A", 5], ["B", 5]]


def test_skipped_key_still_identifies_a_file(owner: User, tmp_path: Path) -> None:
    write_files(tmp_path, dict.fromkeys(["port=A/0.csv", "port=B/0.csv"], "teu\n5\n"))
    owner.run_sql("CREATE TABLE keyless (teu INT)")
    error = owner.run_command("load", "keyless", tmp_path, expected_code=2).stderr
    assert 'the directory "port=A" names a column that the table lacks' in error
    for name in ("port=A", "port=B", ""):
        owner.run_command("load", "--ignore-extra-columns", "keyless", tmp_path / name)
    assert owner.query_rows("SELECT * FROM keyless") == [[5], [5]]


@pytest.mark.parametrize(
    ("name", "content", "expected"),
    [
        ("id=1/0.csv", "id,teu\n01,5\n2,5\n", 'line 3, column "id": the directory "id=1" and the'),
        ("id=1/0.json", '{"teu":5}\n{"id":2}\n', "line 2"),
        ("id=x/0.csv", "teu\n5\n", '"x" is not a number'),
        (f"id={NULL_PARTITION}/0.csv", "teu\n5\n", "has an invalid value"),
        ("id=%FF/0.csv", "teu\n5\n", "not URL-escaped UTF-8"),
        ("id=1/id=2/0.csv", "teu\n5\n", "another value"),
        ("_delta_log/0.json", "{}", "Delta Lake"),
        ("_SUCCESS", "", "no data file"),
    ],
)
def test_invalid_dataset_names_the_cause(
    owner: User, tmp_path: Path, name: str, content: str, expected: str
) -> None:
    write_files(tmp_path, {name: content})
    owner.run_sql("CREATE TABLE IF NOT EXISTS checked (id INT NOT NULL, teu INT)")
    assert expected in owner.run_command("load", "checked", tmp_path, expected_code=2).stderr


def test_parquet_column_must_agree_with_its_key(owner: User, tmp_path: Path) -> None:
    (tmp_path / "id=1").mkdir()
    pq.write_table(pa.table({"id": [1, 2]}), tmp_path / "id=1/0.parquet")
    command = ["load", "--create", "--dry-run", "conflicting", tmp_path]
    assert 'row 2, column "id"' in owner.run_command(*command, expected_code=2).stderr
    assert "2 rows checked" in owner.run_command(*command, "--no-partitions").stderr


@pytest.mark.parametrize(
    ("table", "columns"), [("narrow", "teu INT"), ("wide", "teu INT, port TEXT")]
)
def test_file_that_was_loaded_without_its_keys_is_not_added_again(
    owner: User, tmp_path: Path, table: str, columns: str
) -> None:
    write_files(tmp_path, {"port=A/0.csv": "teu\n5\n"})
    owner.run_sql(f"CREATE TABLE {table} ({columns})")
    owner.run_command("load", "--no-partitions", "--allow-missing-columns", table, tmp_path)
    # With a column for the key, the rows differ from the loaded ones.
    code = 2 * (table == "wide")
    owner.run_command("load", "--ignore-extra-columns", table, tmp_path, expected_code=code)
    assert owner.query_rows(f"SELECT teu FROM {table}") == [[5]]


def test_directory_without_a_sign_of_a_dataset_is_no_partition(owner: User, tmp_path: Path) -> None:
    write_files(tmp_path, dict.fromkeys(["user=ann/exports/0.csv", "copy.csv"], "teu\n5\n"))
    owner.run_sql('CREATE TABLE plain (teu INT); CREATE TABLE keyed (teu INT, "user" TEXT)')
    path = tmp_path / "user=ann/exports/0.csv"
    owner.run_command("load", "plain", path)
    owner.run_command("load", "plain", tmp_path / "copy.csv")
    assert owner.query_rows("SELECT * FROM plain") == [[5]]
    owner.run_command("load", "keyed", path)
    assert owner.query_rows("SELECT * FROM keyed") == [[5, "ann"]]
    (tmp_path / "user=bob").mkdir()
    owner.run_command("load", "plain", path)
    path.write_text("teu\n6\n")
    assert "--no-partitions" in owner.run_command("load", "plain", path, expected_code=2).stderr


def test_load_refuses_a_partition_key_that_the_table_lacks(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE arrivals (weight INTEGER)")
    write_files(tmp_path, {"port=NLRTM/bucket/0.csv": "weight\n2\n"})
    assert '"port=NLRTM"' in owner.run_command("load", "arrivals", tmp_path, expected_code=2).stderr
    assert owner.query_rows("SELECT * FROM arrivals") == []
    report = owner.run_command("load", "arrivals", tmp_path / "port=NLRTM/bucket").stderr
    assert '"port=NLRTM" is not read as a partition' in report
    for flag in ("--ignore-extra-columns", "--no-partitions"):
        assert "0 rows saved" in owner.run_command("load", flag, "arrivals", tmp_path).stderr


def test_partition_of_a_table_with_a_log_needs_a_flag(owner: User, tmp_path: Path) -> None:
    write_files(tmp_path, {"_delta_log/0.json": "{}", "port=NULL/0.csv": "teu\n5\n"})
    owner.run_sql("CREATE TABLE logged (teu INT, port TEXT)")
    command: list[str | Path] = ["load", "logged", tmp_path / "port=NULL"]
    for flag in ("--ignore-table-log", "--null-partitions=null"):
        assert flag.split("=")[0] in owner.run_command(*command, expected_code=2).stderr
        command.append(flag)
    owner.run_command(*command)
    assert owner.query_rows("SELECT teu, port FROM logged") == [[5, None]]


@pytest.mark.parametrize(("seed", "inner_path"), [(0, "out"), (1, "out/port=A")])
def test_rows_and_keys_alone_identify_a_file(
    owner: User, tmp_path: Path, seed: int, inner_path: str
) -> None:
    """Neither siblings, their ages, the `state_dir` nor an added column change a load."""
    generator, table = random.Random(seed), f"runs_{seed}"
    users = [owner, copy_user(owner, table)]
    owner.run_sql(f"CREATE TABLE {table} (n INT{', port TEXT' * ('port' in inner_path)})")
    present: dict[int, int] = {}
    loaded: set[tuple[int, int]] = set()
    for step in range(12):
        run = generator.randrange(3)
        for removed in {run, generator.randrange(4)} & present.keys():
            shutil.rmtree(tmp_path / f"run={removed}")
            del present[removed]
        present[run] = generator.choice([1, 1, 1, 2])
        write_files(tmp_path, {f"run={run}/{inner_path}/0.csv": f"n\n{present[run]}\n"})
        if step == 6:
            owner.run_sql(f"ALTER TABLE {table} ADD teu INT")
        runs = generator.choice([[run], sorted(present)])
        paths = [tmp_path / f"run={x}" for x in runs]
        generator.choice(users).run_command("load", "--ignore-extra-columns", table, *paths)
        loaded |= {(x, present[x]) for x in runs}
        expected = sorted([n] for _, n in loaded)
        owner.refresh_state()
        assert owner.query_rows(f"SELECT n FROM {table} ORDER BY 1") == expected, step


def test_partition_of_a_keyed_table_takes_no_other_load(owner: User, tmp_path: Path) -> None:
    owner.run_sql("""CREATE TABLE snapshots (id INT PRIMARY KEY, firm TEXT)
        WITH (mutable = true, writer_column = 'firm')""")
    for name in ("plain.csv", "day=1/out/0.csv", "day=2/out/0.csv"):
        write_files(tmp_path, {name: "id\n1\n"})
        owner.run_sql("DELETE FROM snapshots")
        owner.run_command("load", "--ignore-extra-columns", "snapshots", tmp_path / name)
        assert owner.query_rows("SELECT id FROM snapshots") == [[1]], name


@pytest.mark.parametrize("name", ["base", "tail"])
def test_partition_takes_no_load_of_an_equal_plain_file(
    owner: User, tmp_path: Path, name: str
) -> None:
    owner.run_sql(f"CREATE TABLE {name} (id INT)")
    for row_count, directory in enumerate([name, "run=1/out", "run=2/out"], 1):
        write_files(tmp_path, {f"{directory}/0.csv": "id\n1\n"})
        owner.run_command("load", "--ignore-extra-columns", name, tmp_path)
        assert owner.query_rows(f"SELECT count(*) FROM {name}") == [[row_count]]


@mark_open_bug("skipped-key-stops-feed")
def test_feed_below_a_skipped_key_continues_from_a_pipe(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE logs (id INT, a INT)")
    write_files(tmp_path, {"env=prod/0.csv": "id,a\n1,5\n"})
    command = "load", "--ignore-extra-columns", "--feed=log", "logs"
    owner.run_command(*command, tmp_path / "env=prod/0.csv")
    owner.run_sql("ALTER TABLE logs DROP a, ADD a INT")
    with owner.start_command(*command, "-") as process:
        report = process.communicate("id,a\n1,5\n2,6\n")[1]
    assert process.returncode == 0 or "differs" in report
    check_promise(process.returncode == 0, report)
