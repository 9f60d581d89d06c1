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
        "name,note,city\nred,green,blue,,\n",
        "name;note;city\nMain St;12;x;\n",
        "name,note,city\na,1,200,\nb,3,400,\nc,5,x,\n",
    ],
)
def test_text_row_is_not_skipped_or_shifted(owner: User, content: str) -> None:
    owner.run_sql("CREATE TABLE IF NOT EXISTS people (name TEXT, note TEXT, city TEXT)")
    with owner.start_command("load", "--dry-run", "people", "-") as load:
        _, report = load.communicate(content)
    assert load.returncode in (0, 2), report
    check_promise(load.returncode == 2, report)


@mark_open_bug("ambiguous-files")
@pytest.mark.parametrize(("name", "number"), [("sailing", 45292), ("cutoff", 35292)])
def test_serial_dates_under_any_name_do_not_become_a_measure(
    owner: User, name: str, number: int
) -> None:
    with owner.start_command("load", "--create", "--dry-run", "sailings", "-") as load:
        _, report = load.communicate(f"port,{name}\nA,{number}\nB,{number + 1}\n")
    assert load.returncode in (0, 2), report
    check_promise(load.returncode == 2, report)
