"""The network of format 5 that stopped under traffic, and its saved answers, still open whole."""

import json
import re
from pathlib import Path

import pytest

from support.format_corpus import extract_archive, run_query
from support.format_features import read_credits, read_merged_segment_counts
from support.format_workloads import (
    CALL_SEGMENT_COUNT,
    MOVE_COUNT,
    PRICED_QUERY,
    QUERIES,
    UNSETTLED_ANSWER_COUNT,
)
from support.network import User, wait_until
from support.payments import wait_for_settlement
from support.stored_networks import continue_stored_clock, run_stored_network, verify_saved_answers

STORED_ROWS = {
    "fees": [[960, sum(range(10, 900)) + 60, 899, sum(n % 9 for n in range(2_000, 2_060))]],
    "quotes": [[3, 31], [4, 40]],
    "bookings": [["DEHAM", 2023, 11], ["DEHAM", 2024, 11], ["NLRTM", 2024, 17]],
    "orders": [[1], [3]],
}


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    extract_archive("format-5-workloads", tmp_path)
    return tmp_path


def test_saved_answers_verify(directory: Path) -> None:
    results = verify_saved_answers(directory, QUERIES)
    assert results == json.loads((directory / "expected.json").read_text())
    assert {name: results[name]["rows"] for name in STORED_ROWS} == STORED_ROWS
    assert results["moves"]["rows"][0][0] == MOVE_COUNT
    assert results["noise_automatic_view"]["rows"] != results["calls"]["rows"]


def test_stored_network_keeps_its_answers_loads_and_vouchers(
    directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    extract_archive("format-1", directory, "./network/prover.key")
    expected = json.loads((directory / "expected.json").read_text())
    # The voided batch has not expired by then, and neither has the automatic view.
    continue_stored_clock(directory, monkeypatch, 60)
    with run_stored_network(directory) as network:
        owner = network.owner
        # No client runs before the coordinator has settled its stored voucher.
        wait_for_settlement(network, "sales", 1 + UNSETTLED_ANSWER_COUNT)
        assert network.buyer.query_rows(PRICED_QUERY) == [[40]]
        wait_for_settlement(network, "sales", 2 + UNSETTLED_ANSWER_COUNT)
        stored_credits = json.loads((directory / "credits.json").read_text())
        assert read_credits(network)["writer"] == stored_credits["writer"]

        # The stored loads prevent duplicates.
        owner.run_command("load", "bookings", directory / "bookings/port=DEHAM")
        owner.run_command("load", "moves", directory / "moves.csv")
        owner.run_command("load", "--upsert", "quotes", directory / "quotes.csv")
        wait_until(lambda: CALL_SEGMENT_COUNT in read_merged_segment_counts(network, "calls"))
        # A table keeps its noise. Format 6 has PostgreSQL's last digits of quotients.
        names = QUERIES.keys() - {"quotients"}
        results = {name: run_query(network, QUERIES[name]) for name in names}
        assert {name: result for name, result in results.items() if result != expected[name]} == {}

        owner.run_sql("VACUUM fees; VACUUM quotes")
        owner.run_command("load", "--upsert", "quotes", directory / "quotes.csv")
        for name in names:
            if re.search(r"\b(fees|quotes)\b", QUERIES[name].sql):
                assert run_query(network, QUERIES[name]) == expected[name]

        check_unrecorded_loads(owner, directory)

        network.writer.run_sql("INSERT INTO orders VALUES (4)")
        owner.refresh_state()
        assert owner.query_rows(QUERIES["orders"].sql) == [[1], [3], [4]]


def check_unrecorded_loads(owner: User, directory: Path) -> None:
    """The stored loads of `bookings` have two rows each, and one has no record yet."""
    owner.run_sql("ALTER TABLE bookings ADD note INT")
    # Only the id of format 5 shows that these are the rows of a stored load.
    path = directory / "bookings/port=NLRTM/year=2024/part-0.csv"
    assert "2 skipped" in owner.run_command("load", "bookings", path).stderr
    # Release 0.5 may have loaded this file with other flags, before `note` was a column.
    path = path.with_name("other.csv")
    path.write_text("teu,note\n8,1\n9,1\n")
    error = owner.run_command("load", "bookings", path, expected_code=2).stderr
    assert "use --mark-loaded if it was loaded, or --assume-new" in error
    assert "2 rows saved" in owner.run_command("load", "--assume-new", "bookings", path).stderr
    path.write_text("teu\n1\n2\n3\n")
    assert "3 rows saved" in owner.run_command("load", "bookings", path).stderr
    assert owner.query_rows("SELECT count(*) FROM bookings") == [[11]]
