"""Every client refuses the answers of a network in which all nodes forge results."""

from collections.abc import Iterator

import psycopg
import pytest

import tallyhouse
from network import User, run_network

QUERY = "SELECT count(*) FROM items"
# A client retries on other nodes until its timeout, and then reports the failed verification.
TIMEOUT_SECONDS = 8


@pytest.fixture(scope="module")
def user(tmp_path_factory: pytest.TempPathFactory) -> Iterator[User]:
    directory = tmp_path_factory.mktemp("forgery") / "network"
    with run_network(directory, "--small-geometry", "--nodes-per-cluster=1") as network:
        network.owner.run_sql("CREATE TABLE items (id INTEGER); INSERT INTO items VALUES (1), (2)")
        # This also caches the piece's proof, so that only the result is forged below.
        assert network.owner.query_rows(QUERY) == [[2]]
        network.set_misbehavior("wrong-result")
        yield network.owner


def test_command_exits_with_code_5(user: User) -> None:
    result = user.run_command("sql", "--timeout", TIMEOUT_SECONDS, QUERY, expected_code=5)
    assert result.stdout == ""


def test_proxy_returns_an_error(user: User) -> None:
    with (
        user.run_proxy("--timeout", TIMEOUT_SECONDS) as uri,
        psycopg.connect(uri) as connection,
        pytest.raises(psycopg.errors.DataCorrupted, match="verification failed"),
    ):
        connection.execute(QUERY)


def test_python_raises_an_error(user: User) -> None:
    with (
        tallyhouse.connect(user.profile) as connection,
        pytest.raises(tallyhouse.VerificationError),
    ):
        connection.query(QUERY, timeout=TIMEOUT_SECONDS)
