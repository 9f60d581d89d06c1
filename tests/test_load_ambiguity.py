"""`load` prints the lines that it skips, and names an ambiguity instead of guessing."""

from pathlib import Path

import pytest

from support.network import User


@pytest.mark.parametrize(
    "content",
    [
        "name,note,city\nDoe,Jane,x,\nRoe,Jim,y,\n",
        "name,note,city\nred,green,blue,,\n",
        "name;note;city\nMain St;12;x;\n",
        "name,note,city\na,1,200,\nb,3,400,\nc,5,x,\n",
    ],
)
def test_text_row_is_not_shifted(owner: User, content: str) -> None:
    owner.run_sql("CREATE TABLE IF NOT EXISTS people (name TEXT, note TEXT, city TEXT)")
    error = owner.run_command("load", "people", "-", stdin=content, expected_code=2).stderr
    assert "may be one value" in error and "no rows were saved" in error


def test_row_is_not_shifted_by_a_skipped_field(owner: User) -> None:
    owner.run_sql("CREATE TABLE ages (name TEXT, age INT)")
    command, rows = ["load", "--ignore-extra-columns", "ages", "-"], "name,code,age\nDoe,Jane,5,\n"
    assert "may be one value" in owner.run_command(*command, stdin=rows, expected_code=2).stderr


@pytest.mark.parametrize("title", ["Shipments\n", "Exported by:,Ann"])
def test_skipped_lines_are_printed(owner: User, title: str) -> None:
    owner.run_sql("CREATE TABLE IF NOT EXISTS titled (name TEXT, age INT, city TEXT)")
    content = f"{title}\nname,age,city\nBob,5,Oslo\n(1 row)\n"
    header_line = title.count("\n") + 2
    for flags in ([], ["--dry-run"], ["--dry-run", f"--header-line={header_line}"]):
        report = owner.run_command("load", *flags, "titled", "-", stdin=content).stderr
        assert f'skipped line 1: "{title.strip()}"' in report
        assert f'skipped line {header_line + 2}: "(1 row)"' in report


def test_named_quantity_stays_a_number(owner: User) -> None:
    rows = "name,salary\nAnn,45292\nBob,51000\n"
    result = owner.run_command("load", "--create", "--dry-run", "salaries", "-", stdin=rows)
    assert '"salary" INTEGER' in result.stdout


@pytest.mark.parametrize(
    ("table", "content"),
    [
        ("people", "Ann\n\nname,note,city\nBob,x,Oslo\n"),
        ("people", "Author,Ann\nname,note,city\nBob,x,Oslo\n"),
        ("words", "name,nom\nhouse,maison\n"),
        ("sailings", "port,sailing\nA,45292\nB,45293\n"),
        ("shipped", "id,shipped_at\n1,35292\n"),
    ],
)
def test_row_or_date_is_not_misread(owner: User, table: str, content: str) -> None:
    owner.run_sql("CREATE TABLE IF NOT EXISTS people (name TEXT, note TEXT, city TEXT)")
    command = "load", "--create", "--dry-run", table, "-"
    error = owner.run_command(*command, stdin=content, expected_code=2).stderr
    assert "--header-line" in error or "--keep-serial-numbers" in error


def test_tab_separated_export_keeps_its_quotes(owner: User, tmp_path: Path) -> None:
    path = tmp_path / "cargo.tsv"
    path.write_text('id\tgoods\n1\t"Blue\n2\t\\N\n3\tpipe\\t12"\n')
    command = "load", "--create", "cargo", path
    assert "--quoting backslash" in owner.run_command(*command, expected_code=2).stderr
    owner.run_command(*command, "--quoting=backslash")
    expected = [[1, '"Blue'], [2, None], [3, 'pipe\t12"']]
    assert owner.query_rows("SELECT * FROM cargo ORDER BY 1") == expected


def test_skipped_ruler_keeps_its_row_number(owner: User) -> None:
    owner.run_sql("CREATE TABLE ruled (id INT, port TEXT)")
    rows = "id,port\n--,----\n1,A\nx,B\n\n(2 rows affected)\n"
    error = owner.run_command("load", "ruled", "-", stdin=rows, expected_code=2).stderr
    assert error.endswith("--skip-ranges 2-2\n")
    owner.run_command("load", "--skip-ranges=2-2", "ruled", "-", stdin=rows.replace("x", "2"))
    assert owner.query_rows("SELECT * FROM ruled ORDER BY 1") == [[1, "A"], [2, "B"]]


def test_file_whose_footer_was_saved_is_not_added_again(owner: User, tmp_path: Path) -> None:
    path = tmp_path / "ports.csv"
    path.write_text("port\nNLRTM\nDEHAM\n(2 rows)\n")
    owner.run_command("load", "--create", "--shell-lines=keep", "ports", path)
    result = owner.run_command("load", "--shell-lines=skip", "ports", path, expected_code=2)
    assert "these flags read other values" in result.stderr


def test_names_with_different_symbols_share_no_column(owner: User, tmp_path: Path) -> None:
    paths = [tmp_path / "usd.csv", tmp_path / "eur.csv"]
    for path, symbol in zip(paths, "$€", strict=True):
        path.write_text(f"port,price {symbol}\nA,5\n")
    error = owner.run_command("load", "--create", "prices", *paths, expected_code=2).stderr
    assert 'eur.csv: column "price": the names "price $" and "price €"' in error
    owner.run_sql("CREATE TABLE prices (price INT)")
    rows = '{"price $":1}\n{"price €":2}\n'
    owner.run_command("load", "prices", "-", stdin=rows, expected_code=2)
    assert owner.query_rows("SELECT * FROM prices") == [[1]]
