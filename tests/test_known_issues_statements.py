"""Open bugs that a few statements show: ignored input, disclosed rows and refused queries."""

from bisect import bisect_left
from collections.abc import Iterator

import pytest

from known_issues import attempt_command, check_promise, mark_open_bug, run_small_network
from network import TIMEOUT_SECONDS, Network, User

SECRET_WEIGHT = 181
MAX_WEIGHT = 255


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_small_network(tmp_path_factory.mktemp("statements")) as running_network:
        yield running_network


def check_query_succeeds(user: User, sql: str, known_error: str) -> None:
    """Promise that `sql` succeeds. Only an error that contains `known_error` is expected."""
    result = attempt_command(user, "sql", sql, timeout_seconds=TIMEOUT_SECONDS)
    assert result.returncode == 0 or known_error in result.stderr, result.stderr
    check_promise(result.returncode == 0, result.stderr)


@mark_open_bug("thresholds-disclose-measure")
def test_measure_thresholds_do_not_disclose_a_measure_under_noise(network: Network) -> None:
    # Noisy sums are rounded. The factor keeps those with and without the secret row unequal.
    factor = 10**9
    rows = ["(100)"] * 500 + [f"({SECRET_WEIGHT * factor})"]
    network.owner.run_sql(f"""
        CREATE TABLE weights (weight BIGINT) WITH (measures = 'weight');
        INSERT INTO weights VALUES {", ".join(rows)};
        GRANT AGGREGATE ON weights TO '{network.buyer.get_identity()}'
            WITH (measure_thresholds = true)""")

    def query_sum(max_weight: int) -> object:
        sql = f"SELECT sum(weight) FROM weights WHERE weight <= {max_weight * factor}"
        answer = network.buyer.query_json(sql)
        assert not answer["is_exact"]
        return answer["rows"]

    total = query_sum(MAX_WEIGHT)
    weight = bisect_left(range(MAX_WEIGHT), True, lo=1, key=lambda x: query_sum(x) == total)
    check_promise(weight != SECRET_WEIGHT, f"a binary search found the weight {weight * factor}")


@mark_open_bug("join-columns-select-rows")
def test_join_columns_do_not_disclose_the_row_of_a_guessed_key(network: Network) -> None:
    owner, buyer = network.owner, network.buyer
    buyer_identity, secret_id = buyer.get_identity(), 7
    rows = (f"({i}, {SECRET_WEIGHT if i == secret_id else i})" for i in range(40))
    owner.run_sql(f"""
        CREATE TABLE containers (id BIGINT NOT NULL, weight INTEGER)
            WITH (identifiers = 'id', measures = 'weight');
        INSERT INTO containers VALUES {", ".join(rows)};
        GRANT AGGREGATE ON containers TO '{buyer_identity}'
            WITH (exact = true, min_group_size = 10, join_columns = 'id')""")
    guesses = f'"{buyer_identity}".guesses'
    keys = (f"({i})" for i in range(40) if i != secret_id)
    buyer.run_sql(f"""
        CREATE TABLE {guesses} (id BIGINT NOT NULL) WITH (identifiers = 'id');
        INSERT INTO {guesses} VALUES {", ".join(keys)}""")
    sql = "SELECT sum(weight) FROM containers"
    [[total]] = buyer.query_rows(sql)
    [[joined_total]] = buyer.query_rows(f"{sql} JOIN {guesses} USING (id)")
    weight = int(total) - int(joined_total)
    check_promise(weight != SECRET_WEIGHT, f"the buyer derived weight {weight} of id {secret_id}")


@mark_open_bug("joined-extremes-after-delete")
def test_maximum_in_a_joined_subquery_succeeds_after_a_delete(network: Network) -> None:
    buyer_identity = network.buyer.get_identity()
    options = "exact = true, min_group_size = 1, min_max = true, identifier_counts = true"
    network.owner.run_sql(f"""
        CREATE TABLE ships (id BIGINT NOT NULL) WITH (identifiers = 'id');
        CREATE TABLE invoices (ship BIGINT NOT NULL, amount INTEGER, firm VARCHAR) WITH (
            identifiers = 'ship', measures = 'amount', writer_column = 'firm', mutable = true);
        INSERT INTO ships VALUES (1), (2);
        INSERT INTO invoices (ship, amount) VALUES (1, 10), (1, 20), (2, 30), (2, 40);
        GRANT AGGREGATE ON ships TO '{buyer_identity}' WITH ({options}, join_columns = 'id');
        GRANT AGGREGATE ON invoices TO '{buyer_identity}'
            WITH ({options}, join_columns = 'ship')""")
    sql = """
        SELECT sum(largest) FROM ships
        JOIN (SELECT ship, max(amount) AS largest FROM invoices GROUP BY ship) i ON ship = id"""
    assert int(network.buyer.query_rows(sql)[0][0]) == 60
    network.owner.run_sql("DELETE FROM invoices WHERE amount = 40")
    check_query_succeeds(network.buyer, sql, known_error="which has deleted or updated rows")
    assert int(network.buyer.query_rows(sql)[0][0]) == 50
