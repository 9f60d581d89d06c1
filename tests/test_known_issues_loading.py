"""Inputs that `load` misreads, because they have the structure of another valid input."""

import pytest

from known_issues import check_promise, mark_open_bug
from network import User


@mark_open_bug("ambiguous-files")
@pytest.mark.parametrize("first_part", ["Ann\n\n", "Author,Ann\n"])
def test_text_row_is_not_skipped(owner: User, first_part: str) -> None:
    owner.run_sql("CREATE TABLE IF NOT EXISTS people (name TEXT, note TEXT, city TEXT)")
    with owner.start_command("load", "--dry-run", "people", "-") as load:
        _, report = load.communicate(first_part + "name,note,city\nBob,x,Oslo\n")
    assert load.returncode in (0, 2), report
    check_promise(load.returncode == 2, report)


@mark_open_bug("ambiguous-files")
def test_serial_dates_before_2000_under_any_name_do_not_become_a_measure(owner: User) -> None:
    with owner.start_command("load", "--create", "--dry-run", "sailings", "-") as load:
        _, report = load.communicate("port,cutoff\nA,35292\nB,35293\n")
    assert load.returncode in (0, 2), report
    check_promise(load.returncode == 2, report)
