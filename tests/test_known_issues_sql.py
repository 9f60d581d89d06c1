"""Valid queries that fail."""

import pytest

from known_issues import check_promise, mark_open_bug
from network import TIMEOUT_SECONDS, Network, User


@pytest.fixture(scope="module")
def sizes_buyer(network: Network) -> User:
    network.owner.run_sql(f"""
        CREATE TABLE sizes (teu INTEGER) WITH (dimensions = 'teu');
        INSERT INTO sizes VALUES {", ".join(["(0), (2)"] * 20)};
        GRANT AGGREGATE ON sizes TO PUBLIC WITH (all_options = true)""")
    return network.buyer


@mark_open_bug("subqueries-raise-needless-errors")
@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT 1 IN ((SELECT 1), 2)", "syntax error"),
        (
            "SELECT sum(40 / teu) FROM sizes GROUP BY teu HAVING teu = (SELECT 2) OR teu IS NULL",
            "division by zero",
        ),
    ],
)
def test_subquery_raises_no_error(sizes_buyer: User, sql: str, message: str) -> None:
    with sizes_buyer.start_command("sql", "--timeout", TIMEOUT_SECONDS, sql) as process:
        _, error = process.communicate()
    assert process.returncode == 0 or message in error, error
    check_promise(process.returncode == 0, error)
