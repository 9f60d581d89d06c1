"""What grants and their denials tell the owner and the buyer."""

from zlib import crc32

import pytest

from known_issues import check_promise, is_query_allowed, mark_open_bug
from network import User, wait_until


def test_choice_of_dimension_is_announced_and_its_denial_has_a_remedy(
    owner: User, buyer: User
) -> None:
    owner.run_sql(f"""
        CREATE TABLE chosen (port VARCHAR, firm VARCHAR, day DATE)
          WITH (dimensions = 'port, firm', time_column = 'day');
        INSERT INTO chosen VALUES ('A', 'X', '2026-01-01'), ('A', 'X', '2026-01-01');
        GRANT AGGREGATE ON chosen TO '{buyer.get_identity()}' WITH (min_group_size = 2)""")
    by_port, by_firm = (f"SELECT count(*) FROM chosen GROUP BY {x}, day" for x in ("port", "firm"))
    assert "used up the grant's choice of a dimension" in buyer.run_sql(by_port).stderr
    _, statement = buyer.run_sql(by_firm, expected_code=3).stderr.split("can allow it with: ")
    assert "this grant exposes: a single row's measures" in owner.run_sql(statement).stderr
    assert buyer.query_json(by_firm)["rows"] == buyer.query_json(by_port)["rows"] == [[2]]
    owner.run_sql("DROP TABLE chosen")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(weight) FROM plans UNION ALL SELECT count(DISTINCT weight) FROM plans",
        "SELECT max(weight) FROM plans HAVING max(weight) > (SELECT sum(weight) FROM plans "
        "WHERE weight > 0) / 2",
        pytest.param(
            "SELECT count(*) FROM plans WHERE weight >= (SELECT min(weight) FROM plans)",
            marks=mark_open_bug("remedy-covers-first-plan"),
        ),
        "SELECT count(*) FROM plans GROUP BY GROUPING SETS ((port, firm), (port, ship))",
        "SELECT max(weight) FROM plans GROUP BY GROUPING SETS (port, firm, ship)",
    ],
)
def test_remedy_of_a_denial_allows_every_plan(owner: User, buyer: User, sql: str) -> None:
    table = f"plans_{crc32(sql.encode())}"
    sql = sql.replace("plans", table)
    owner.run_sql(f"""
        CREATE TABLE {table} (port INT, firm INT, ship INT, weight INT)
          WITH (dimensions = 'port, firm, ship', measures = 'weight');
        INSERT INTO {table} VALUES (1, 1, 1, 5), (1, 1, 1, 6);
        GRANT AGGREGATE ON {table} TO '{buyer.get_identity()}' WITH (min_group_size = 2)""")
    _, statements = buyer.run_sql(sql, expected_code=3).stderr.split("can allow it with: ")
    owner.run_sql(statements)
    check_promise(is_query_allowed(buyer, sql, denial="does not allow"), "it is denied again")


def test_small_table_of_isolated_rows_allows_one_dimension(owner: User, buyer: User) -> None:
    def insert_rows(row_count: int, statement_count: int = 1) -> None:
        rows = ", ".join(["(1, 1, 1)"] * row_count)
        for _ in range(statement_count):
            owner.run_sql(f"INSERT INTO slow VALUES {rows}")
        total = "SELECT count(*) FROM slow"
        wait_until(lambda: buyer.query_rows(total) == owner.query_rows(total))

    owner.run_sql(f"""
        CREATE TABLE slow (port INT, firm INT, ship INT) WITH (dimensions = 'port, firm, ship');
        INSERT INTO slow VALUES (1, 1, 1), (1, 1, 1);
        GRANT AGGREGATE ON slow TO '{buyer.get_identity()}' WITH (min_group_size = 3)""")
    sql = "SELECT count(*) FROM slow GROUP BY"
    insert_rows(2)
    assert "used up" not in buyer.run_sql(f"{sql} ship").stderr
    insert_rows(1, statement_count=3)
    assert "used up" in buyer.run_sql(f"{sql} port").stderr
    denial = buyer.run_sql(f"{sql} firm", expected_code=3).stderr
    assert "5 of its 7 were saved in appends" in denial
    assert "WITH (dimension_sets = 'port; firm')" in denial
    insert_rows(3)
    assert buyer.query_rows(f"{sql} firm") == [[10]]


def test_counts_reveal_no_pattern_of_nulls_and_no_hidden_value(owner: User, buyer: User) -> None:
    rows = ", ".join(["('A', 'X', '2026-01-01 10:00', 1, 2, NULL)"] * 3)
    owner.run_sql(f"""
        CREATE TABLE counted (port TEXT, firm TEXT, at TIMESTAMP, a INT, b INT, failed BOOLEAN)
          WITH (dimensions = 'port, firm', measures = 'a, b', time_column = 'at');
        INSERT INTO counted VALUES {rows}, ('A', 'X', '2026-01-01 11:00', 1, NULL, true);
        GRANT AGGREGATE ON counted TO '{buyer.get_identity()}' WITH (
          min_group_size = 2, dimension_sets = 'port', identifier_counts = true,
          distinct_counts = true)""")
    allowed = "SELECT count(a), count(b), sum(b) FROM counted GROUP BY firm"
    assert buyer.query_rows(allowed) == [[4, 3, 6]]
    assert buyer.query_rows("SELECT count(a + b) FROM counted GROUP BY port") == [[3]]
    assert buyer.query_rows("SELECT count(DISTINCT at::date) FROM counted") == [[1]]
    for sql, reason in [
        ("SELECT count(a + b) FROM counted GROUP BY firm", "two dimensions reveal rows"),
        ("SELECT count(DISTINCT coalesce(failed, false)) FROM counted", "replacing the NULLs"),
        ("SELECT count(DISTINCT at) FROM counted", "exact values of the timestamp"),
    ]:
        assert reason in buyer.run_sql(sql, expected_code=3).stderr
    owner.run_sql("DROP TABLE counted")


def test_time_bounds_cannot_search_the_last_second_of_a_day(owner: User, buyer: User) -> None:
    rows = ", ".join(["('2026-03-01 10:00')"] * 10)
    owner.run_sql(f"""
        CREATE TABLE timed (at TIMESTAMP) WITH (time_column = 'at');
        INSERT INTO timed VALUES {rows}, ('2026-03-01 23:59:59.271828'), ('2026-03-02 10:00');
        GRANT AGGREGATE ON timed TO '{buyer.get_identity()}'""")
    sql = "SELECT count(*) FROM timed WHERE at"
    for condition, expected_count in [
        ("< '2026-03-01 23:59:59'", 10),
        ("<= '2026-03-01 23:59:59'", 10),
        ("<= '2026-03-01 23:59:59.999'", 11),
        ("<= '2026-03-01 23:59:59.999999'", 11),
        ("BETWEEN '2026-03-01' AND '2026-03-02'", 11),
    ]:
        assert buyer.query_rows(f"{sql} {condition}") == [[expected_count]]
    probe = f"{sql} <= '2026-03-01 23:59:59.271827'"
    denial, statement = buyer.run_sql(probe, expected_code=3).stderr.split("can allow it with: ")
    assert "the nearest range that it allows is at < '2026-03-02 00:00:00'" in denial
    owner.run_sql(statement)
    assert buyer.query_rows(probe) == [[10]]
    owner.run_sql("DROP TABLE timed")


@pytest.mark.xfail(strict=True, reason="the counts of a breakdown locate a column's only NULL")
def test_breakdowns_do_not_give_every_dimension_of_the_only_row_with_a_null(
    owner: User, buyer: User
) -> None:
    rows = ", ".join(f"({index % 2}, {index % 3}, 1)" for index in range(60))
    owner.run_sql(f"""
        CREATE TABLE one_null (port INT, firm INT, weight INT)
          WITH (dimensions = 'port, firm', measures = 'weight');
        INSERT INTO one_null VALUES {rows}, (1, 2, NULL);
        GRANT AGGREGATE ON one_null TO '{buyer.get_identity()}'""")
    located = [
        value
        for dimension in ("port", "firm")
        for value, null_count in buyer.query_rows(
            f"SELECT {dimension}, count(*) - count(weight) FROM one_null GROUP BY 1"
        )
        if null_count == 1
    ]
    assert located != [1, 2]
