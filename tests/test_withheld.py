"""Every client tells a result over only the shown groups from the true one."""

import json
from pathlib import Path

import pandas as pd
import pytest
import sqlalchemy

import tallyhouse
from network import TIMEOUT_SECONDS, User

TOTALS = "SELECT port, sum(count(*)) OVER ()::int FROM shipments GROUP BY 1 ORDER BY 1"
RANKS = "SELECT port, rank() OVER (ORDER BY count(*)) FROM shipments GROUP BY 1 ORDER BY 1"
AVERAGE = "SELECT avg(n) FROM (SELECT count(*) AS n FROM shipments GROUP BY port) t"


def test_total_includes_withheld_groups(buyer: User, tmp_path: Path) -> None:
    path = tmp_path / "answer"
    answer = json.loads(buyer.run_sql(TOTALS, "--format", "json", "--save-answer", path).stdout)
    verified = json.loads(buyer.run_command("verify", "--format", "json", path).stdout)
    for result in answer, verified:
        assert (result["rows"], result["is_partial"]) == ([["NLRTM", 34], ["SGSIN", 34]], False)


def test_command_line_and_python_flag_a_partial_result(buyer: User) -> None:
    assert buyer.query_json(RANKS)["is_partial"] is True
    for output_format in "table", "csv":
        assert "PARTIAL RESULT" in buyer.run_sql(RANKS, "--format", output_format).stderr
    with (
        tallyhouse.connect(buyer.profile) as connection,
        pytest.warns(tallyhouse.PartialResultWarning),
    ):
        assert connection.query(RANKS, timeout=TIMEOUT_SECONDS).is_partial


def test_proxy_returns_a_partial_result_only_on_request(buyer: User) -> None:
    with buyer.run_proxy("--timeout", TIMEOUT_SECONDS) as uri:
        url = sqlalchemy.make_url(uri).set(drivername="postgresql+psycopg")
        engine = sqlalchemy.create_engine(url, isolation_level="AUTOCOMMIT")
        with engine.connect() as connection:
            assert pd.read_sql(AVERAGE, connection)["avg"].isna().tolist() == [True]
            with pytest.raises(Exception, match="SET partial_results = on"):
                pd.read_sql(RANKS, connection)
            connection.exec_driver_sql("SET partial_results = on")
            assert pd.read_sql(RANKS, connection)["rank"].tolist() == [2, 1]
        engine.dispose()
