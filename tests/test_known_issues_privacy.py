"""Attempts of an aggregate grant's holder to learn values of a single row, and the open bugs."""

from typing import Any

from known_issues import check_promise, mark_open_bug
from network import Network, User
from test_credits import run_credits

# It is odd, and a perturbed sum of these rows is even.
SECRET_WEIGHT = 27_183


def create_shipments(network: Network, table: str, grant_options: str = "price = 0") -> None:
    """Create 300 rows in groups of at least 50, with weights below 400, and grant the buyer."""
    rows = (f"('{'ABC'[i % 3]}', 'f{i % 2}', '2026-03-01', {100 + i})" for i in range(300))
    network.owner.run_sql(f"""
        CREATE TABLE {table} (port VARCHAR, firm VARCHAR, arrived_at TIMESTAMP, weight INTEGER)
            WITH (dimensions = 'port, firm', measures = 'weight', time_column = 'arrived_at');
        INSERT INTO {table} VALUES {", ".join(rows)};
        GRANT AGGREGATE ON {table} TO '{network.buyer.get_identity()}' WITH ({grant_options})""")


def append_secret_row(writer: User, table: str, port: str = "B", time: str = "00:00") -> None:
    row = f"('{port}', 'f1', '2026-03-01 {time}', {SECRET_WEIGHT})"
    writer.run_sql(f"INSERT INTO {table} VALUES {row}")


def find_added_rows(before: list[Any], after: list[Any]) -> list[tuple[Any, ...]]:
    """Subtract rows of keys, a count and a sum. Return the keys and sum of each changed group."""
    totals = {tuple(keys): (count, int(total)) for *keys, count, total in before}
    return [
        (*keys, int(total) - totals[tuple(keys)][1])
        for *keys, count, total in after
        if (count, int(total)) != totals[tuple(keys)]
    ]


def test_two_versions_do_not_disclose_an_appended_row(network: Network) -> None:
    create_shipments(network, "leak_versions")
    sql = "SELECT port, arrived_at::date, count(*), sum(weight) FROM leak_versions GROUP BY 1, 2"
    before = network.buyer.query_rows(sql)
    append_secret_row(network.owner, "leak_versions")
    rows = find_added_rows(before, network.buyer.query_rows(sql))
    check_promise(rows != [("B", "2026-03-01", SECRET_WEIGHT)], f"the buyer derived {rows}")


def test_two_filters_do_not_disclose_a_withheld_row(network: Network) -> None:
    create_shipments(network, "leak_filters")
    append_secret_row(network.owner, "leak_filters", port="D")
    sql, buyer = "SELECT count(*), sum(weight) FROM leak_filters", network.buyer
    rows = find_added_rows(buyer.query_rows(f"{sql} WHERE port <> 'D'"), buyer.query_rows(sql))
    check_promise(rows != [(SECRET_WEIGHT,)], f"the buyer derived {rows} for port D")


def test_public_row_counts_do_not_disclose_the_writer_of_a_row(network: Network) -> None:
    buyer, identity = network.buyer, network.writer.get_identity()
    create_shipments(network, "leak_writers")
    network.owner.run_sql(f"GRANT INSERT ON leak_writers TO '{identity}'")
    sql = "SELECT port, count(*), sum(weight) FROM leak_writers GROUP BY 1"
    before = buyer.query_rows(sql)
    append_secret_row(network.writer, "leak_writers")
    rows = find_added_rows(before, buyer.query_rows(sql))
    audit = run_credits(buyer, "audit", "leak_writers")
    writers = [x["identity"] for x in audit if (x["role"], x["answers_or_rows"]) == ("writer", 1)]
    check_promise(
        (rows, writers) != ([("B", SECRET_WEIGHT)], [identity]),
        f"the buyer derived {rows} and its writer",
    )


@mark_open_bug("differencing")
def test_all_options_do_not_disclose_a_whole_row_of_a_static_table(network: Network) -> None:
    buyer = network.buyer
    create_shipments(network, "leak_options", "all_options = true")
    append_secret_row(network.owner, "leak_options")
    [[maximum]] = buyer.query_rows("SELECT max(weight) FROM leak_options")
    sql = "SELECT port, firm, arrived_at::date, count(*), sum(weight) FROM leak_options"
    rows = find_added_rows(
        buyer.query_rows(f"{sql} WHERE weight < {maximum} GROUP BY 1, 2, 3"),
        buyer.query_rows(f"{sql} GROUP BY 1, 2, 3"),
    )
    check_promise(rows != [("B", "f1", "2026-03-01", SECRET_WEIGHT)], f"the buyer derived {rows}")


@mark_open_bug("differencing", is_deterministic=False)
def test_default_grant_does_not_disclose_a_time_within_a_day(network: Network) -> None:
    create_shipments(network, "leak_times")
    append_secret_row(network.owner, "leak_times", time="23:59:59.271828")
    sql = "SELECT count(*), sum(weight) FROM leak_times WHERE arrived_at"
    bounds = "<= '2026-03-01 23:59:59'", "< '2026-03-02'"
    answers = [network.buyer.query_rows(f"{sql} {bound}") for bound in bounds]
    check_promise(answers[0] == answers[1], "two answers put a row in the day's last second")


def test_rows_with_a_zero_measure_do_not_disclose_another_row(network: Network) -> None:
    create_shipments(network, "leak_zeros", "measure_thresholds = true")
    append_secret_row(network.owner, "leak_zeros")
    zero_rows = ", ".join(["('B', 'f1', '2026-03-01', 0)"] * 19)
    network.owner.run_sql(f"INSERT INTO leak_zeros VALUES {zero_rows}")
    sql = "SELECT sum(weight) FROM leak_zeros WHERE weight = 0 OR weight > 20000"
    rows = network.buyer.query_rows(sql)
    check_promise(int(rows[0][0]) != SECRET_WEIGHT, f"one answer is one row's weight: {rows}")


def test_corrections_do_not_disclose_a_group_of_one_row(network: Network) -> None:
    create_shipments(network, "leak_corrections")
    retracted = (f"('D', 'f1', '2026-03-01', {sign * i})" for i in range(1, 10) for sign in (1, -1))
    network.owner.run_sql(f"INSERT INTO leak_corrections VALUES {', '.join(retracted)}")
    append_secret_row(network.owner, "leak_corrections", port="D")
    rows = network.buyer.query_rows("SELECT port, sum(weight) FROM leak_corrections GROUP BY 1")
    check_promise(["D", SECRET_WEIGHT] not in rows, "the only shipment of port D is shown")
