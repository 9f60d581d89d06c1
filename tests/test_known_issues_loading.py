"""Inputs that `load` misreads, because they have the structure of another valid input."""

import pytest

from known_issues import check_promise, mark_open_bug
from network import User


@mark_open_bug("ambiguous-files")
@pytest.mark.parametrize(
    "content",
    [
        "Ann\n\nname,note,city\nBob,x,Oslo\n",
        "Author,Ann\nname,note,city\nBob,x,Oslo\n",
        "name,note,city\nDoe,Jane,x,\nRoe,Jim,y,\n",
    ],
)
def test_text_row_is_not_skipped_or_shifted(owner: User, content: str) -> None:
    owner.run_sql("CREATE TABLE IF NOT EXISTS people (name TEXT, note TEXT, city TEXT)")
    with owner.start_command("load", "--dry-run", "people", "-") as load:
        _, report = load.communicate(content)
    assert load.returncode in (0, 2), report
    check_promise(load.returncode == 2, report)


@mark_open_bug("ambiguous-files")
def test_serial_dates_under_any_name_do_not_become_a_measure(owner: User) -> None:
    with owner.start_command("load", "--create", "--dry-run", "sailings", "-") as load:
        _, report = load.communicate("port,sailing\nA,45292\nB,45293\n")
    assert load.returncode in (0, 2), report
    check_promise(load.returncode == 2, report)
