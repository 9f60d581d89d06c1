"""Open bugs in which `load` exits with 0 and saves other rows than the file has."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from known_issues import check_promise, mark_open_bug
from network import TIMEOUT_SECONDS, User


def check_load(owner: User, path: Path, expected: list[list[object]], *flags: str) -> None:
    """Load `path` into the table of its name. The load must be refused or save `expected`."""
    with owner.start_command("load", "--timeout", TIMEOUT_SECONDS, *flags, path.stem, path) as load:
        _, error = load.communicate()
    assert load.returncode in (0, 2), error
    rows = owner.query_rows(f"SELECT * FROM {path.stem} ORDER BY 1")
    check_promise(rows == ([] if load.returncode else expected), f"{path.name} loaded as {rows}")


@mark_open_bug("rows-above-header-are-skipped")
def test_text_rows_above_a_wider_header_are_not_skipped(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE ports (code TEXT, city TEXT, country TEXT)")
    path = tmp_path / "ports.csv"
    path.write_text("DEHAM,Hamburg\nNLRTM,Rotterdam\ncode,city,country\nSGSIN,Singapore,SG\n")
    narrow_rows: list[list[object]] = [["DEHAM", "Hamburg", None], ["NLRTM", "Rotterdam", None]]
    check_load(owner, path, [*narrow_rows, ["SGSIN", "Singapore", "SG"]])


@mark_open_bug("files-are-misread")
def test_thousands_separator_in_every_row_shifts_no_field(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE weights (id INTEGER, weight INTEGER, note TEXT)")
    path = tmp_path / "weights.csv"
    path.write_text("id,weight,note\n1,1,200,\n2,3,400,\n")
    check_load(owner, path, [[1, 1_200, None], [2, 3_400, None]])


@mark_open_bug("files-are-misread")
def test_total_with_a_skipped_parquet_label_is_not_saved(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE amounts (amount INTEGER)")
    path = tmp_path / "amounts.parquet"
    pq.write_table(pa.table({"label": ["a", "b", "c", "Total"], "amount": [10, 25, 40, 75]}), path)
    check_load(owner, path, [[10], [25], [40]], "--ignore-extra-columns")
