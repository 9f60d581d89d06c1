"""Open bugs of repeated loads. Each test is expected to fail."""

import re
from pathlib import Path

from known_issues import check_promise, mark_open_bug
from network import User

KEYED_COLUMNS = "(id INT PRIMARY KEY, firm VARCHAR) WITH (mutable = true, writer_column = 'firm')"


def write_ids(path: Path, *ids: int) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("id\n" + "".join(f"{x}\n" for x in ids))
    return path


def read_ids(owner: User, table: str) -> list[int]:
    return [x for [x] in owner.query_rows(f"SELECT id FROM {table} ORDER BY 1")]


def repeat_load(owner: User, table: str, path: Path) -> bool:
    """Return whether the load succeeded. A refusal keeps the promises too."""
    with owner.start_command("load", table, path) as process:
        _, error = process.communicate()
    assert process.returncode in (0, 2), error
    return process.returncode == 0


@mark_open_bug("withdrawn-load-drops-shared-row")
def test_repeated_load_reports_the_row_of_a_withdrawn_load(owner: User, tmp_path: Path) -> None:
    owner.run_sql(f"""
        CREATE TABLE shared {KEYED_COLUMNS};
        INSERT INTO shared (id) VALUES (2), (9);
        DELETE FROM shared WHERE id = 2""")
    report = owner.run_command("load", "shared", write_ids(tmp_path / "wrong.csv", 1, 2)).stderr
    match = re.search(r"load_id\W+(\w+)", report)
    assert match, report
    path = write_ids(tmp_path / "right.csv", 2, 3)
    owner.run_command("load", "shared", path)
    owner.run_sql(f"DELETE FROM shared WITH (load_id = '{match[1]}')")
    is_accepted = repeat_load(owner, "shared", path)
    ids = read_ids(owner, "shared")
    check_promise(not is_accepted or 2 in ids, f"the load succeeded, and the ids are {ids}")


@mark_open_bug("ignored-key-changes-load")
def test_equal_files_are_not_repeated_without_the_flag(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE equal_files (id INT)")
    for name in ("a/env=1/out/0.csv", "b/env=2/out/0.csv"):
        write_ids(tmp_path / name, 1)
    owner.run_command("load", "--ignore-extra-columns", "equal_files", tmp_path)
    repeat_load(owner, "equal_files", tmp_path)
    ids = read_ids(owner, "equal_files")
    check_promise(ids == [1, 1], f"the ids are {ids}")


@mark_open_bug("ignored-key-changes-load")
def test_moved_keyed_file_restores_no_deleted_row(owner: User, tmp_path: Path) -> None:
    owner.run_sql(f"CREATE TABLE moved {KEYED_COLUMNS}")
    owner.run_command("load", "moved", write_ids(tmp_path / "env=prod/exports/0.csv", 1, 2))
    owner.run_sql("DELETE FROM moved WHERE id = 2")
    repeat_load(owner, "moved", write_ids(tmp_path / "archive/0.csv", 1, 2))
    ids = read_ids(owner, "moved")
    check_promise(ids == [1], f"the ids are {ids}")


@mark_open_bug("load-repeats-stopped-feed")
def test_load_repeats_no_row_of_a_stopped_feed(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE stopped (id INT)")
    path = tmp_path / "events.csv"
    path.write_text("id\n1\n2\n3")
    owner.run_command("load", "--feed=log", "stopped", path, expected_code=2)
    repeat_load(owner, "stopped", write_ids(path, 1, 2, 34))
    ids = read_ids(owner, "stopped")
    check_promise(ids.count(1) == 1, f"the ids are {ids}")
