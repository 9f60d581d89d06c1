"""Settings, cancel requests and the errors of failed transactions in the proxy."""

import time
from collections.abc import Iterator

import psycopg
import pytest
from psycopg.pq import DiagnosticField, ExecStatus
from psycopg.pq.abc import PGresult

from network import TIMEOUT_SECONDS, Network, User


@pytest.fixture(scope="module")
def uri(owner: User) -> Iterator[str]:
    owner.run_sql("CREATE TABLE events (id SMALLINT)")
    with owner.run_proxy("--timeout", TIMEOUT_SECONDS) as proxy_uri:
        yield proxy_uri


@pytest.mark.parametrize(
    ("value", "expected"), [("1.5s", "1500ms"), ("1d", "86400000ms"), ("2.5e6us", "2500ms")]
)
def test_timeout_has_the_units_of_postgresql(uri: str, value: str, expected: str) -> None:
    with psycopg.connect(uri, options=f"-c statement_timeout={value}") as connection:
        assert connection.execute("SHOW statement_timeout").fetchall() == [(expected,)]


@pytest.mark.parametrize(
    "setting",
    [
        "search_path=reports",
        'search_path="{identity}",public',
        "client_encoding=LATIN1",
        "standard_conforming_strings=off",
        "transform_null_equals=on",
    ],
)
def test_option_that_would_change_results_is_refused(owner: User, uri: str, setting: str) -> None:
    options = f"-c {setting.format(identity=owner.get_identity())}"
    with pytest.raises(psycopg.OperationalError, match="it is always"):
        psycopg.connect(uri, options=options)


@pytest.mark.parametrize(
    "setting",
    [
        "search_path=reports,public",
        "client_encoding=SQL_ASCII",
        "DateStyle=German",
        "search_path=",
        "standard_conforming_strings=yes",
        "transform_null_equals=0",
    ],
)
def test_option_without_an_effect_is_accepted(uri: str, setting: str) -> None:
    with psycopg.connect(uri, options=f"-c {setting}") as connection:
        assert connection.execute("SELECT 'ż' FROM events LIMIT 0").fetchall() == []


def test_pg_settings_agrees_with_show(uri: str) -> None:
    with psycopg.connect(uri) as connection:
        settings = connection.execute("SELECT name, setting FROM pg_settings").fetchall()
        assert ("default_transaction_read_only", "off") in settings
        for name, value in settings:
            assert connection.execute(f"SHOW {name}").fetchall() == [(value,)]


def test_failed_rollback_repeats_the_original_error(uri: str) -> None:
    with psycopg.connect(uri) as connection:
        connection.execute("INSERT INTO events VALUES (1)")
        with pytest.raises(psycopg.DataError):
            connection.execute("INSERT INTO events VALUES (100000)")
        with pytest.raises(psycopg.NotSupportedError, match=r"failed with 22003: .*out of range"):
            connection.rollback()


@pytest.mark.parametrize("is_buffered", [True, False])
def test_cancel_request_ends_an_insert_during_an_outage(
    uri: str, network: Network, is_buffered: bool
) -> None:
    with psycopg.connect(uri, autocommit=True) as connection:
        connection.execute("SET statement_timeout = '60s'")
        protocol = connection.pgconn
        protocol.enter_pipeline_mode()
        if not is_buffered:
            network.kill_clusters(range(4))
        try:
            protocol.send_query_params(b"SELECT 1", None)
            protocol.send_query_params(b"INSERT INTO events VALUES (2)", None)
            protocol.flush()
            if is_buffered:
                # Nothing shows that the row is buffered. If it is not yet, this is the other case.
                time.sleep(2)
                network.kill_clusters(range(4))
            protocol.pipeline_sync()
            results: list[PGresult] = []
            while not results or results[-1].status != ExecStatus.PIPELINE_SYNC:
                protocol.consume_input()
                if protocol.is_busy():
                    time.sleep(0.5)
                    connection.cancel()
                elif result := protocol.get_result():
                    results.append(result)
            protocol.exit_pipeline_mode()
            assert b"57014" in [result.error_field(DiagnosticField.SQLSTATE) for result in results]
            assert connection.execute("SHOW timezone").fetchall() == [("UTC",)]
        finally:
            network.start_nodes()
