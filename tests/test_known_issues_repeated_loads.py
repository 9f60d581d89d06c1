"""Open bugs of repeated loads. Each test is expected to fail."""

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
