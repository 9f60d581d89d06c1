"""Open bugs of the proxy, the Python package and the client's own evaluation."""

import re
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest
import sqlalchemy

import tallyhouse
from known_issues import check_promise, mark_open_bug, run_small_network
from network import TIMEOUT_SECONDS, Network, User, wait_until
from test_proxy_copy import Connection

# The same statement needs under 100 MiB if its replacement reads no group.
MAX_CLIENT_MIB = 512


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_small_network(tmp_path_factory.mktemp("clients")) as running_network:
        running_network.owner.run_sql("""
            CREATE TABLE calls (id INT NOT NULL CHECK (id >= 0), port VARCHAR(5), usd DECIMAL(4, 2))
        """)
        yield running_network


@pytest.fixture(scope="module")
def uri(owner: User) -> Iterator[str]:
    with owner.run_proxy("--timeout", TIMEOUT_SECONDS) as proxy_uri:
        yield proxy_uri


@pytest.fixture
def proxy(uri: str) -> Iterator[Connection]:
    with psycopg.connect(uri, autocommit=True) as connection:
        yield connection


def read_anonymous_rss_mib(pid: int) -> int:
    """Return 0 for a child process that has exited and has not been waited for."""
    match = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(match[1]) >> 10 if match else 0


@mark_open_bug("update-types-parameter-by-set")
def test_update_types_a_parameter_by_its_condition(owner: User) -> None:
    owner.run_sql("""
        CREATE TABLE stays (arrived_at TIMESTAMP, billed_on DATE, firm VARCHAR)
            WITH (mutable = true, writer_column = 'firm');
        INSERT INTO stays (arrived_at) VALUES ('2024-01-31 09:00'), ('2024-01-31 20:00')""")
    sql = "UPDATE stays SET billed_on = $1 WHERE arrived_at <= $1"
    owner.run_sql(sql, "--parameter", "2024-01-31 18:00")
    rows = owner.query_rows("SELECT billed_on FROM stays ORDER BY arrived_at")
    check_promise(rows == [["2024-01-31"], [None]], f"billed_on is {rows}")


@mark_open_bug("invalid-values-share-sqlstate")
@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ("NULL, 'NLRTM', 1", "23502"),
        ("-1, 'NLRTM', 1", "23514"),
        ("1, 'NLRTMX', 1", "22001"),
        ("1, 'NLRTM', 12345.6", "22003"),
        ("1, 'NLRTM   ', 1", None),
    ],
)
def test_insert_has_the_sqlstate_of_postgres(
    proxy: Connection, row: str, expected: str | None
) -> None:
    try:
        proxy.execute(f"INSERT INTO calls VALUES ({row})".encode())
        actual = None
    except (psycopg.DataError, psycopg.IntegrityError) as error:
        actual = error.sqlstate
    check_promise(actual == expected, f"the SQLSTATE is {actual}, expected {expected}")


@mark_open_bug("catalog-omits-primary-key")
def test_reflected_table_has_its_primary_key(owner: User, uri: str) -> None:
    owner.run_sql("""
        CREATE TABLE rates (id BIGINT PRIMARY KEY, firm VARCHAR)
            WITH (mutable = true, writer_column = 'firm')""")
    engine = sqlalchemy.create_engine(uri.replace("postgresql:", "postgresql+psycopg:"))
    table = sqlalchemy.Table("rates", sqlalchemy.MetaData(), autoload_with=engine)
    engine.dispose()
    assert "id" in table.columns
    names = [column.name for column in table.primary_key]
    check_promise("id" in names, f"the primary key is {names}")


@mark_open_bug("catalog-expressions-differ")
@pytest.mark.parametrize(
    ("expression", "attribute_filter", "expected"),
    [
        ("attrelid::regclass || '.'", "attname = 'port'", "calls."),
        ("true OR count(*) > 3", "attnum > 0", True),
        ("CASE WHEN true THEN 1 ELSE count(*) END", "attnum > 0", 1),
    ],
)
def test_catalog_expression_equals_that_of_postgres(
    proxy: Connection, expression: str, attribute_filter: str, expected: object
) -> None:
    source = f"pg_attribute WHERE attrelid = 'calls'::regclass AND {attribute_filter}"
    rows = proxy.execute(f"SELECT {expression} FROM {source}".encode()).fetchall()
    assert rows
    check_promise(rows == [(expected,)], f"the rows are {rows}, expected one with {expected!r}")


@mark_open_bug("python-withheld-cell-has-zero-margin")
@pytest.mark.filterwarnings("ignore:.*withheld")
def test_python_gives_a_withheld_cell_no_margin(network: Network) -> None:
    network.owner.run_sql(f"""
        CREATE TABLE parcels (kg INTEGER) WITH (measures = 'kg');
        INSERT INTO parcels VALUES (5){", (NULL)" * 20};
        GRANT AGGREGATE ON parcels TO PUBLIC WITH (exact = true)""")
    with tallyhouse.connect(network.buyer.profile) as connection:
        answer = connection.query("SELECT count(*), sum(kg) FROM parcels", timeout=TIMEOUT_SECONDS)
    assert answer.rows == [(21, None)]
    margin = answer.margins[0][1]
    check_promise(margin is None, f"the withheld sum has the margin {margin}")


@mark_open_bug("regexp-replace-exhausts-client")
def test_short_regexp_replace_has_bounded_memory(owner: User) -> None:
    pattern = "(a?)" * 250 + "(?:(?:.{255}){30})?"
    sql = rf"""SELECT regexp_replace('{"a" * 250}', '{pattern}' || suffix, '\1')
        FROM (VALUES (''), ('b?'), ('c?')) AS suffixes (suffix)"""
    with owner.start_command("sql", "--timeout", TIMEOUT_SECONDS, sql) as process:
        try:
            wait_until(
                lambda: (
                    process.poll() is not None
                    or read_anonymous_rss_mib(process.pid) > MAX_CLIENT_MIB
                )
            )
            exit_code = process.returncode
        finally:
            process.kill()
        error = process.communicate()[1]
    check_promise(exit_code is not None, f"the client exceeded {MAX_CLIENT_MIB} MiB")
    assert exit_code in (0, 2), error
