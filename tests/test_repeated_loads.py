"""A file's rows are saved once, whatever flags, directories and feeds its commands have."""

import json
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from support.files import copy_user, list_leaf_directories
from support.id_files import KEYED_COLUMNS, SKIP_FLAG, read_ids, write_ids
from support.known_issues import run_small_network
from support.network import Network, User, wait_until

FEED_ERROR = "a feed has saved rows of this file"


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_small_network(tmp_path_factory.mktemp("repeated")) as small_network:
        yield small_network


@pytest.mark.parametrize(("table", "last_line"), [("unfinished", "3"), ("invalid", "x\n4\n")])
def test_load_repeats_no_row_of_a_stopped_feed(
    owner: User, tmp_path: Path, table: str, last_line: str
) -> None:
    owner.run_sql(f"CREATE TABLE {table} (id INT)")
    (path := tmp_path / "events.csv").write_text(f"id\n1\n2\n{last_line}")
    owner.run_command("load", "--feed=log", table, path, expected_code=2)
    for text in ("id\n1\n2\n34\n", "id\n1\n2"):
        path.write_text(text)
        assert FEED_ERROR in owner.run_command("load", table, path, expected_code=2).stderr
    # A file that lacks one of the saved rows is another file.
    owner.run_command("load", table, write_ids(path, 1, 5, 6))
    owner.run_command("load", "--feed=log", table, write_ids(path, 1, 2, 34))
    assert read_ids(owner, table) == [1, 1, 2, 5, 6, 34]


def test_feed_without_rows_blocks_no_load(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE unfed (id INT)")
    path = write_ids(tmp_path / "events.csv", "x", 2)
    owner.run_command("load", "--feed=log", "unfed", path, expected_code=2)
    owner.run_command("load", "unfed", write_ids(path, 1, 2))
    assert read_ids(owner, "unfed") == [1, 2]


def test_load_repeats_no_row_of_a_killed_feed(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE killed (id INT)")
    path = write_ids(tmp_path / "events.csv", *range(100_000))
    with owner.start_command("load", "--feed=log", "killed", path) as process:
        wait_until(lambda: owner.query_rows("SELECT count(*) FROM killed") != [[0]])
        process.kill()
    assert FEED_ERROR in owner.run_command("load", "killed", path, expected_code=2).stderr


@pytest.mark.parametrize(
    ("table", "flag_lists"),
    [("dropped_flag", [[SKIP_FLAG], []]), ("added_flag", [[], [SKIP_FLAG]])],
)
def test_flag_changes_no_load_of_equal_files(
    owner: User, tmp_path: Path, table: str, flag_lists: list[list[str]]
) -> None:
    """Each command has all files, of which some are new."""
    owner.run_sql(f"CREATE TABLE {table} (id INT)")
    file_count = 0
    for flags, names in zip(
        flag_lists * 2,
        [
            ["a/env=1/out/0.csv", "b/env=2/out/0.csv", "c/0.csv"],
            ["b/env=2/out/1.csv"],
            [],
            ["d/0.csv"],
        ],
        strict=True,
    ):
        file_count += len([write_ids(tmp_path / name, 1) for name in names])
        owner.run_command("load", *flags, table, *list_leaf_directories(tmp_path))
        assert len(read_ids(owner, table)) == file_count, names


def test_partitions_load_without_an_equal_plain_file(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE beside (id INT)")
    for name in ("a/env=1/out/0.csv", "b/0.csv"):
        write_ids(tmp_path / name, 1)
    owner.run_command("load", "beside", *list_leaf_directories(tmp_path))
    write_ids(tmp_path / "a/env=2/out/0.csv", 2)
    owner.run_command("load", SKIP_FLAG, "beside", tmp_path / "a")
    assert read_ids(owner, "beside") == [1, 1, 2]


@pytest.mark.parametrize(
    ("table", "column", "flags", "directories"),
    [
        ("other_column", "note", [], ["a/env=1/out", "b/env=2/out"]),
        ("key_column", "env", [SKIP_FLAG], ["b/env=1/out", "a/env=1/run=1/out"]),
    ],
)
def test_equal_files_around_an_added_column_are_each_loaded_once(
    owner: User, tmp_path: Path, table: str, column: str, flags: list[str], directories: list[str]
) -> None:
    owner.run_sql(f"CREATE TABLE {table} (id INT)")
    for directory in directories:
        write_ids(tmp_path / directory / "0.csv", 1)
        owner.run_command("load", *flags, table, *list_leaf_directories(tmp_path))
        owner.run_sql(f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {column} INT")
    owner.run_command("load", SKIP_FLAG, table, tmp_path)
    assert read_ids(owner, table) == [1, 1]


def test_flag_repeats_no_file_below_a_column_and_an_ignored_key(
    owner: User, tmp_path: Path
) -> None:
    owner.run_sql("CREATE TABLE two_keys (id INT, env INT)")
    owner.run_command("load", "two_keys", write_ids(tmp_path / "env=1/run=1/out/0.csv", 1))
    write_ids(tmp_path / "env=2/run=1/out/0.csv", 1)
    owner.run_command("load", SKIP_FLAG, "two_keys", tmp_path)
    assert owner.query_rows("SELECT * FROM two_keys ORDER BY 2") == [[1, 1], [1, 2]]


def test_no_partitions_repeats_no_load_with_skipped_keys(owner: User, tmp_path: Path) -> None:
    owner.run_sql(f"CREATE TABLE unread (id INT); CREATE TABLE unread_keyed {KEYED_COLUMNS}")
    path = write_ids(tmp_path / "env=prod/out/0.csv", 1, 2)
    for table in ("unread", "unread_keyed"):
        owner.run_command("load", SKIP_FLAG, table, path)
    owner.run_sql("DELETE FROM unread_keyed WHERE id = 2")
    for table, expected in [("unread", [1, 2]), ("unread_keyed", [1])]:
        owner.run_command("load", "--no-partitions", table, path)
        assert read_ids(owner, table) == expected


def test_column_for_an_ignored_key_repeats_no_load(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE widened (id INT)")
    for run in (1, 2):
        write_ids(tmp_path / f"run={run}/out/0.csv", run)
        owner.run_command("load", "widened", *list_leaf_directories(tmp_path))
        owner.run_sql("ALTER TABLE widened ADD COLUMN IF NOT EXISTS run INT")
    assert owner.query_rows("SELECT * FROM widened ORDER BY 1") == [[1, None], [2, 2]]


@pytest.mark.parametrize(
    ("table", "directories"),
    [
        ("moved_out", ["env=prod/exports", "archive", "cold/env=old/exports"]),
        ("moved_in", ["inbox", "env=prod/exports"]),
    ],
)
def test_moved_keyed_file_restores_no_deleted_row(
    owner: User, tmp_path: Path, table: str, directories: list[str]
) -> None:
    owner.run_sql(f"CREATE TABLE {table} {KEYED_COLUMNS}")
    first_path, *later_paths = (write_ids(tmp_path / x / "0.csv", 1, 2) for x in directories)
    owner.run_command("load", table, first_path)
    owner.run_sql(f"DELETE FROM {table} WHERE id = 2")
    for path in later_paths:
        owner.run_command("load", table, path)
        assert read_ids(owner, table) == [1], path


@pytest.mark.parametrize(
    ("table", "directory", "flags"),
    [
        ("read_outer", "env=prod/exports", ["--no-partitions", SKIP_FLAG]),
        ("read_inner", "env=prod", ["--no-partitions", SKIP_FLAG]),
        ("unread_inner", "env=prod", [SKIP_FLAG, "--no-partitions"]),
    ],
)
def test_other_flag_restores_no_deleted_row(
    owner: User, tmp_path: Path, table: str, directory: str, flags: list[str]
) -> None:
    owner.run_sql(f"CREATE TABLE {table} {KEYED_COLUMNS}")
    path = write_ids(tmp_path / directory / "0.csv", 1, 2)
    owner.run_command("load", flags[0], table, path)
    owner.run_sql(f"DELETE FROM {table} WHERE id = 2")
    owner.run_command("load", flags[1], table, path)
    assert read_ids(owner, table) == [1]


def test_moved_keyed_file_restores_no_row_from_another_state_dir(
    owner: User, tmp_path: Path
) -> None:
    owner.run_sql(f"CREATE TABLE moved {KEYED_COLUMNS}")
    owner.run_command("load", "moved", write_ids(tmp_path / "env=prod/exports/0.csv", 1, 2))
    owner.run_sql("DELETE FROM moved WHERE id = 2")
    path = write_ids(tmp_path / "archive/0.csv", 1, 2)
    copy_user(owner, "moved").run_command("load", "moved", path)
    owner.refresh_state()
    ids = read_ids(owner, "moved")
    assert ids == [1]


def test_other_state_dir_repeats_a_load_whose_directory_has_got_a_sibling(
    owner: User, tmp_path: Path
) -> None:
    owner.run_sql("CREATE TABLE runs (id INT)")
    owner.run_command("load", "runs", write_ids(tmp_path / "run=1/out/0.csv", 1))
    write_ids(tmp_path / "run=2/out/0.csv", 2)
    copy_user(owner, "runs").run_command("load", SKIP_FLAG, "runs", tmp_path)
    owner.refresh_state()
    assert read_ids(owner, "runs") == [1, 2]


def test_flag_after_no_partitions_restores_no_row_from_another_state_dir(
    owner: User, tmp_path: Path
) -> None:
    owner.run_sql(f"CREATE TABLE flagged {KEYED_COLUMNS}")
    path = write_ids(tmp_path / "env=prod/exports/0.csv", 1, 2)
    owner.run_command("load", "--no-partitions", "flagged", path)
    owner.run_sql("DELETE FROM flagged WHERE id = 2")
    copy_user(owner, "flagged").run_command("load", SKIP_FLAG, "flagged", path)
    owner.refresh_state()
    ids = read_ids(owner, "flagged")
    assert ids == [1]


def test_column_for_one_of_two_ignored_keys_repeats_no_file(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE nested (id INT)")
    for directory in ("a/env=1/run=1", "b/env=1", "d/run=1"):
        write_ids(tmp_path / directory / "out/1.csv", 1)
    copy_user(owner, "nested").run_command("load", "nested", *list_leaf_directories(tmp_path))
    owner.run_sql("ALTER TABLE nested ADD env INT")
    owner.run_command("load", "nested", *list_leaf_directories(tmp_path))
    for name in ("1.csv", "0.csv"):
        write_ids(tmp_path / "a/env=1/out" / name, 1)
        owner.run_command("load", "nested", *list_leaf_directories(tmp_path))
    row_count = len(read_ids(owner, "nested"))
    assert row_count == 5


def test_flag_repeats_no_equal_file_below_a_further_key(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE further (id INT); ALTER TABLE further ADD env INT")
    for directory in ("a/env=1/run=1", "b/env=1"):
        write_ids(tmp_path / directory / "out/0.csv", 1)
    for flags in ([], [SKIP_FLAG]):
        owner.run_command("load", *flags, "further", *list_leaf_directories(tmp_path))
    ids = read_ids(owner, "further")
    assert ids == [1, 1]


def test_dropped_flag_repeats_no_equal_file_below_reordered_keys(
    owner: User, tmp_path: Path
) -> None:
    owner.run_sql("CREATE TABLE reordered (id INT)")
    for name in ("1.csv", "2.csv"):
        write_ids(tmp_path / "a/env=1/run=1/out" / name, 1)
    copy_user(owner, "reordered").run_command("load", "reordered", *list_leaf_directories(tmp_path))
    write_ids(tmp_path / "b/run=1/env=1/out/0.csv", 1)
    owner.run_sql("ALTER TABLE reordered ADD run INT")
    for flags in ([SKIP_FLAG], []):
        owner.run_command("load", *flags, "reordered", *list_leaf_directories(tmp_path))
    ids = read_ids(owner, "reordered")
    assert ids == [1, 1, 1]


def test_column_for_a_skipped_key_repeats_no_plain_file(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE mixed (id INT)")
    for directory in ("a/env=1", "b"):
        write_ids(tmp_path / directory / "0.csv", 1)
    for _ in range(2):
        owner.run_command("load", SKIP_FLAG, "mixed", tmp_path)
        owner.run_sql("ALTER TABLE mixed ADD COLUMN IF NOT EXISTS env INT")
    ids = read_ids(owner, "mixed")
    assert ids == [1, 1]


def test_no_partitions_repeats_no_file_of_a_skipped_partition(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE unread_key (id INT)")
    path = write_ids(tmp_path / "env=1/0.csv", 1)
    for flag in (SKIP_FLAG, "--no-partitions"):
        owner.run_command("load", flag, "unread_key", path)
    ids = read_ids(owner, "unread_key")
    assert ids == [1]


def test_new_file_takes_no_load_from_before_its_column(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE noted (id INT)")
    for note in (2, 1):
        (tmp_path / f"{note}.csv").write_text(f"id,note\n1,{note}\n")
        owner.run_command("load", SKIP_FLAG, "noted", tmp_path)
        owner.run_sql("ALTER TABLE noted ADD COLUMN IF NOT EXISTS note INT")
    notes = owner.query_rows("SELECT note FROM noted ORDER BY 1")
    assert notes == [[1], [None]]


@pytest.mark.parametrize(
    ("table", "columns"), [("grown_plain", "(id INT)"), ("grown_keyed", KEYED_COLUMNS)]
)
def test_grown_file_adds_its_new_rows_from_any_machine(
    owner: User, tmp_path: Path, table: str, columns: str
) -> None:
    owner.run_sql(f"CREATE TABLE {table} {columns}")
    first, second = tmp_path / "first/log.csv", tmp_path / "second/log.csv"
    owner.run_command("load", table, write_ids(first, 1, 2))
    if columns == KEYED_COLUMNS:
        owner.run_sql(f"DELETE FROM {table} WHERE id = 2; VACUUM {table}")
    owner.run_sql(f"ALTER TABLE {table} ADD note INT; ALTER TABLE {table} RENAME id TO number")
    report = copy_user(owner, table).run_command("load", table, write_ids(second, 1, 2, 3)).stderr
    assert "1 row saved, 2 skipped" in report
    # The first path's last record is no longer the file's last.
    for path in (write_ids(first, 1, 2, 3, 4), second):
        owner.run_command("load", table, path)
    expected = [[1], [3], [4]] if columns == KEYED_COLUMNS else [[1], [2], [3], [4]]
    assert owner.query_rows(f"SELECT number FROM {table} ORDER BY 1") == expected


@pytest.mark.parametrize("table", ["raced_first", "raced_later"])
def test_concurrent_loads_of_a_growing_file_add_each_row_once(
    owner: User, tmp_path: Path, table: str
) -> None:
    owner.run_sql(f"CREATE TABLE {table} (id INT)")
    if table == "raced_later":
        owner.run_command("load", table, write_ids(tmp_path / "log.csv", 0))
    paths = [write_ids(tmp_path / f"{end}/log.csv", *range(end)) for end in (2, 4, 6, 8)]
    with ExitStack() as stack:
        processes = [stack.enter_context(owner.start_command("load", table, x)) for x in paths]
        for process in processes:
            report = process.communicate()[1]
            # A state that is older than the loaded one cannot be compared with it.
            assert process.returncode == 0 or "load its latest state" in report, report
    assert processes[-1].returncode == 0
    for path in paths:
        owner.run_command("load", table, write_ids(path, *range(9)))
    assert read_ids(owner, table) == list(range(9))


def test_copy_that_lags_the_first_load_is_refused(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE lagging (id INT)")
    owner.run_command("load", "lagging", write_ids(tmp_path / "a/log.csv", *range(100)))
    path = write_ids(tmp_path / "b/log.csv", *range(50))
    report = owner.run_command("load", "lagging", path, expected_code=2).stderr
    assert "load its latest state" in report
    # Another file has the same name and first row.
    other_ids = [0, *range(200, 230)]
    owner.run_command("load", "lagging", write_ids(tmp_path / "c/log.csv", *other_ids))
    assert read_ids(owner, "lagging") == sorted([*range(100), *other_ids])


def test_grown_file_of_a_directory_keeps_its_own_load(owner: User, tmp_path: Path) -> None:
    """Its new rows make it equal to another file, and a new file starts with its old rows."""
    owner.run_sql("CREATE TABLE crossed (id INT)")
    for contents, expected in [
        ({"a": [1], "b": [1, 2]}, [1, 1, 2]),
        ({"a": [1, 2], "c": [1, 2, 3]}, [1, 1, 1, 2, 2, 2, 3]),
    ]:
        for name, ids in contents.items():
            write_ids(tmp_path / name / "0.csv", *ids)
        for _ in range(2):
            owner.run_command("load", "crossed", tmp_path)
            assert read_ids(owner, "crossed") == expected


def test_other_values_of_a_loaded_file_are_refused(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE dated (day DATE)")
    (path := tmp_path / "days.csv").write_text("day\n01/02/2024\n")
    owner.run_command("load", "--date-order=dmy", "dated", path)
    owner.run_command("load", "--date-order=dmy", "--round", "dated", path)
    result = owner.run_command("load", "--date-order=mdy", "dated", path, expected_code=2)
    assert "these flags read other values" in result.stderr
    assert owner.query_rows("SELECT * FROM dated") == [["2024-02-01"]]


def test_marked_file_is_skipped_and_can_grow(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE marked (id INT)")
    path = write_ids(tmp_path / "log.csv", 1)
    owner.run_command("load", "--mark-loaded", "marked", path)
    owner.run_command("load", "marked", path)
    owner.run_command("load", "marked", write_ids(path, 1, 2))
    assert read_ids(owner, "marked") == [2]


def test_show_loads_and_feeds_list_the_records_of_a_key(network: Network, tmp_path: Path) -> None:
    owner = network.owner
    owner.run_sql(f"CREATE TABLE listed {KEYED_COLUMNS}")
    path = tmp_path / "log.csv"
    for ids in ([1, 2], [1, 2, 3]):
        owner.run_command("load", "listed", write_ids(path, *ids))
    owner.run_command("load", "--feed=night", "listed", "-", stdin="id\n7\n8\n")
    loads = owner.query_rows("SHOW LOADS ON listed")
    assert [row[1:5] for row in loads] == [["finished", 1, 2, 7], ["finished", 3, 1, 9]]
    assert all(row[0].endswith("/log.csv") for row in loads)
    assert [row[:3] for row in owner.query_rows("SHOW FEEDS ON listed")] == [["night", None, 2]]
    owner.run_sql(f"DELETE FROM listed WITH (load_id = '{loads[1][5]}')")
    assert read_ids(owner, "listed") == [1, 2, 7, 8]
    assert network.writer.query_rows("SHOW LOADS ON listed") == []


@pytest.mark.parametrize("mode", ["file", "pipe", "feed"])
def test_rejected_rows_are_written_once_and_the_others_saved(
    owner: User, tmp_path: Path, mode: str
) -> None:
    table, rejects, path = f"rejects_{mode}", tmp_path / "rejects.jsonl", tmp_path / "log.csv"
    owner.run_sql(f"CREATE TABLE {table} (id INT NOT NULL, note TEXT)")
    path.write_text('id,note\n1,a\nx,"b\nc"\n3,d,e\n4,f\n')

    def load_rows(max_count: int, *flags: str, code: int = 0) -> str:
        arguments = [f"--rejects={rejects}", f"--max-errors={max_count}", *flags, table]
        arguments += {"file": [str(path)], "pipe": ["-"], "feed": ["--feed=log", str(path)]}[mode]
        return owner.run_command(
            "load", *arguments, stdin=path.read_text(), expected_code=code
        ).stderr

    assert "line 5" in load_rows(1, "--dry-run", code=2)
    rejects.write_text("")
    assert "2 invalid rows not saved" in load_rows(2)
    if mode != "pipe":
        load_rows(2)
    rows = [json.loads(line) for line in rejects.read_text().splitlines()]
    expected = [(3, "id", 'x,"b\nc"'), (5, None, "3,d,e")]
    assert [(row["line"], row["column"], row["record"]) for row in rows] == expected
    assert read_ids(owner, table) == [1, 4]


def test_grown_file_continues_after_its_rejected_rows(owner: User, tmp_path: Path) -> None:
    """An earlier record becomes valid, and the last one was rejected while it was incomplete."""
    owner.run_sql("CREATE TABLE regrown (id INT, teu INT, note TEXT)")
    text, path = "id,teu,note\n1,x,a\n2,2,a\n3,3,a\n4,4,a\n", tmp_path / "log.csv"
    command = "load", f"--rejects={tmp_path}/rejects", "--max-errors=2", "regrown", path
    path.write_text(text[: text.index("3,a")])
    owner.run_command(*command)
    owner.run_sql("ALTER TABLE regrown DROP teu")
    path.write_text(text)
    owner.run_command(*command)
    assert read_ids(owner, "regrown") == [2, 3, 4]
