"""Networks and answers that earlier releases stored still open, whole."""

import json
import subprocess
from pathlib import Path

import pytest

from format_fixture import (
    PORTS,
    PRICE,
    ROW_COUNT,
    SAVED_QUERIES,
    SELECT_ROWS,
    SUM_BY_PORT,
    format_rows,
    get_dwell,
)
from network import User, run_network

FORMAT_VERSIONS = (1,)


@pytest.fixture(params=FORMAT_VERSIONS)
def directory(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    archive_path = Path(__file__).parent / f"fixtures/format-{request.param}.tar.xz"
    subprocess.run(["tar", "--extract", "--file", archive_path], cwd=tmp_path, check=True)
    return tmp_path


def compute_sums(row_count: int) -> list[list[object]]:
    return [
        [port, sum(get_dwell(row_id) or 0 for row_id in range(index, row_count, len(PORTS)))]
        for index, port in enumerate(PORTS)
    ]


def test_saved_answers_verify(directory: Path) -> None:
    user = User(directory / "network/profiles/buyer.toml")
    answers = {
        name: json.loads(user.run_command("verify", "--format", "json", directory / name).stdout)
        for name in SAVED_QUERIES
    }
    assert {name: answer["sql"] for name, answer in answers.items()} == SAVED_QUERIES
    assert answers["sums.answer"]["rows"] == compute_sums(ROW_COUNT)
    dwells = sorted(dwell for dwell in map(get_dwell, range(ROW_COUNT)) if dwell and dwell > 100)
    statistics = [dwells[0], dwells[-1], len(PORTS), dwells[(len(dwells) - 1) // 2]]
    assert answers["statistics.answer"]["rows"] == [statistics]
    rows = user.run_command("verify", "--format", "csv", directory / "rows.answer").stdout
    assert rows == format_rows(range(3))


def test_stored_network_keeps_its_rows_grants_and_views(directory: Path) -> None:
    with run_network(directory / "network") as network:
        owner, writer, buyer = network.owner, network.writer, network.buyer
        # The stored session recognizes the file, so that this adds no row.
        owner.run_command("load", "shipments", directory / "rows.csv")
        assert owner.run_sql(SELECT_ROWS, "--format", "csv").stdout == format_rows(range(ROW_COUNT))
        assert "daily" in owner.run_sql(f"EXPLAIN {SUM_BY_PORT}").stdout

        new_rows = format_rows(range(ROW_COUNT, ROW_COUNT + 300))
        writer.run_command("load", "shipments", "-", stdin=new_rows)
        answer = buyer.query_json(SUM_BY_PORT)
        assert (answer["rows"], answer["price"]) == (compute_sums(ROW_COUNT + 300), PRICE)
        buyer.run_sql(SELECT_ROWS, expected_code=3)
