"""Open differences from PostgreSQL."""

from collections.abc import Iterator

import psycopg
import pytest

from known_issues import BrokenPromiseError, check_promise, mark_open_bug
from network import User


@pytest.fixture(scope="module")
def connection(owner: User) -> Iterator[psycopg.Connection]:
    with owner.run_proxy() as uri, psycopg.connect(uri, autocommit=True) as open_connection:
        yield open_connection


@mark_open_bug("catalog-branch-keeps-text")
def test_empty_subquery_of_a_catalog_query_has_a_type(connection: psycopg.Connection) -> None:
    sql = "SELECT coalesce((SELECT now() FROM pg_database WHERE false), %s) FROM pg_database"
    [(value,)] = connection.execute(sql, ["2024-01-02 10:00"]).fetchall()
    check_promise(not isinstance(value, str), f"{value!r} is text, expected a timestamptz")


@mark_open_bug("misspelled-catalog-is-empty")
def test_misspelled_catalog_in_an_empty_join_is_an_error(connection: psycopg.Connection) -> None:
    try:
        connection.execute("SELECT 1 FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_clas ON true")
    except psycopg.errors.UndefinedTable:
        return
    raise BrokenPromiseError("the unknown relation raised no error")


@mark_open_bug("errors-from-excluded-rows")
def test_group_that_a_join_excludes_raises_no_error(connection: psycopg.Connection) -> None:
    connection.execute("CREATE TABLE divisors (teu INTEGER)")
    connection.execute("INSERT INTO divisors VALUES (0), (1)")
    try:
        cursor = connection.execute("""
            SELECT ratio FROM (SELECT teu, count(*) / teu AS ratio FROM divisors GROUP BY 1) s
            JOIN divisors k ON s.teu = k.teu AND k.teu = 1""")
    except psycopg.errors.DivisionByZero as error:
        raise BrokenPromiseError(error) from error
    finally:
        connection.execute("DROP TABLE divisors")
    assert cursor.fetchall() == [(1,)]
