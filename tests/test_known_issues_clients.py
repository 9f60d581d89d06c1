"""Open bugs of the proxy, the Python package and the client's own evaluation."""

from collections.abc import Iterator

import psycopg
import pytest
import sqlalchemy

from known_issues import check_promise, mark_open_bug, run_small_network
from network import TIMEOUT_SECONDS, Network, User
from test_proxy_copy import Connection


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
