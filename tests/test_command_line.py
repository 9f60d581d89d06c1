"""`sql`, `verify`, the shell and the demo."""

import json
import os
import pty
import re
import signal
import subprocess
from pathlib import Path

import pytest

from support.network import EXECUTABLE, TIMEOUT_SECONDS, User, run_command

PORT_QUERY = (
    "SELECT port, count(*) AS n, sum(cost) AS cost FROM shipments GROUP BY port ORDER BY port"
)


def test_json_has_the_documented_shape(buyer: User) -> None:
    answer = buyer.query_json(PORT_QUERY)
    assert answer["columns"] == ["port", "n", "cost"]
    assert answer["rows"] == [["NLRTM", 20, "195.00"], ["SGSIN", 12, "309.00"]]
    assert answer["has_suppressed_groups"] is True
    assert answer["proof_bytes"] > 0 and answer["verify_ms"] > 0
    [commitment] = answer["commitments"]
    assert (commitment["table"], commitment["row_count"]) == ("shipments", 34)
    assert re.fullmatch(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z", commitment["signed_at"])


def test_summary_goes_to_standard_error(buyer: User) -> None:
    result = buyer.run_sql(PORT_QUERY, "--format", "csv")
    assert result.stdout == "port,n,cost\nNLRTM,20,195.00\nSGSIN,12,309.00\n"
    [summary] = result.stderr.splitlines()
    assert re.match(r"2 rows verified against shipments version \d+ \(34 rows\), signed", summary)
    assert "paid 5 credits" in summary and "withheld groups" in summary


def test_text_stays_text(owner: User) -> None:
    query = "SELECT '=1+2' AS a, 'x\x1b[2J\ny' AS b, '' AS c, NULL AS d, -3 AS e, 'q\"r' AS f"
    csv_text = owner.run_sql(query, "--format", "csv").stdout
    assert csv_text == 'a,b,c,d,e,f\n\'=1+2,"x\x1b[2J\ny","",,-3,"q""r"\n'
    assert "\n=1+2," in owner.run_sql(query, "--format", "csv", "--raw-text").stdout
    assert r"x\u{1b}[2J\ny" in owner.run_sql(query).stdout
    assert owner.query_rows(query) == [["=1+2", "x\x1b[2J\ny", "", None, -3, 'q"r']]


def test_errors_have_exit_codes_and_print_no_rows(owner: User, buyer: User) -> None:
    assert owner.run_sql("SELECT * FROM missing", expected_code=2).stdout == ""
    assert buyer.run_sql("SELECT * FROM shipments", expected_code=3).stdout == ""
    assert (
        "expected seconds"
        in owner.run_command("sql", "--timeout", "0", "SELECT 1", expected_code=2).stderr
    )
    assert (
        owner.run_command("sql", "--timeout", "0.000001", PORT_QUERY, expected_code=4).stdout == ""
    )


def test_syntax_error_in_a_script_runs_nothing(owner: User) -> None:
    result = owner.run_command("sql", stdin="CREATE TABLE never (a INT); SELEC 1", expected_code=2)
    assert "statement 2 of 2" in result.stderr
    assert "never" not in [row[0] for row in owner.query_rows("SHOW TABLES")]


def test_closed_output_does_not_stop_a_script(owner: User) -> None:
    with owner.start_command("sql") as process:
        assert process.stdin and process.stdout
        process.stdout.close()
        process.stdin.write("SELECT 1; CREATE TABLE after_closed_pipe (a INT)")
    assert process.returncode == 0
    assert owner.query_rows("SELECT count(*) FROM after_closed_pipe") == [[0]]


def test_saved_answer_verifies_until_it_is_changed(buyer: User, tmp_path: Path) -> None:
    path = tmp_path / "answer"
    original = json.loads(buyer.run_sql(PORT_QUERY, "--format=json", "--save-answer", path).stdout)
    text = buyer.run_command("verify", path).stdout
    [commitment] = original["commitments"]
    full_name = f'"{commitment["namespace"]}".shipments'
    assert all(part in text for part in (PORT_QUERY, full_name, "NLRTM", commitment["signed_at"]))
    assert (
        json.loads(buyer.run_command("verify", "--format=json", path).stdout)["rows"]
        == original["rows"]
    )
    path.write_bytes(path.read_bytes().replace(b"NLRTM", b"DEHAM"))
    assert buyer.run_command("verify", path, expected_code=5).stdout == ""


def test_shell_runs_statements_and_keeps_history(owner: User, buyer: User) -> None:
    controller, terminal = pty.openpty()
    os.write(controller, b"SELEC;\nSELECT 'a;\nb' AS text,\n 6 * 7 AS answer;\n\\dt\n\\q\n")
    result = subprocess.run(
        [EXECUTABLE, "sql", "--format=csv", "--profile", owner.profile],
        stdin=terminal,
        capture_output=True,
        text=True,
        env=os.environ | {"TERM": "dumb"},
        timeout=TIMEOUT_SECONDS,
    )
    os.close(controller)
    os.close(terminal)
    assert result.returncode == 0 and "syntax error" in result.stderr
    assert '"a;\nb",42\n' in result.stdout and "\nshipments," in result.stdout
    assert "6 * 7" in (owner.profile.parent / "state/history").read_text()


def test_completions_name_the_commands() -> None:
    assert "--save-answer" in run_command("completions", "bash").stdout


def assert_demo_left_nothing(first_line: str) -> None:
    directory = first_line.split(" in ", 1)[1].strip()
    assert not Path(directory).exists()
    assert directory not in subprocess.check_output(["ps", "-eww", "-o", "args"], text=True)


def test_demo_rejects_a_forged_answer() -> None:
    lines = run_command("demo").stdout.splitlines()
    assert any(line.startswith("The forged answer is rejected") for line in lines)
    assert_demo_left_nothing(lines[0])


def test_interrupted_demo_stops_its_nodes() -> None:
    with subprocess.Popen([EXECUTABLE, "demo"], stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        first_line = process.stdout.readline()
        assert "ready" in process.stdout.readline()
        process.send_signal(signal.SIGINT)
        assert process.wait(TIMEOUT_SECONDS) == 4
    assert_demo_left_nothing(first_line)


def test_script_with_a_byte_order_mark_is_never_truncated(owner: User) -> None:
    script = "\ufeff" + "SELECT 1;".ljust(4 << 20)
    owner.run_command("sql", stdin=script)
    result = owner.run_command("sql", stdin=script + "SELECT 2", expected_code=2)
    assert "the limit is 4194304" in result.stderr


def test_warm_up_reads_scripts_and_json_lines(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE warmed (a INT)")
    script, lines = tmp_path / "log.sql", tmp_path / "log.jsonl"
    script.write_text("SELECT sum(a) FROM warmed; SELECT ';'")
    lines.write_text('\ufeff{"sql": "SELECT sum(a) FROM warmed", "buyer": 1}\r\n\n')
    for path in script, lines:
        assert "too small" in owner.run_command("warm-up", "warmed", path).stdout
    lines.write_text('{"sql": "SELECT 1"}\n{"text": "SELECT 2"}\n')
    error = owner.run_command("warm-up", "warmed", lines, expected_code=2).stderr
    assert "missing field `sql` at line 2" in error
    owner.run_sql("DROP TABLE warmed")


def test_replication_limits_are_set_at_creation_and_shown(owner: User) -> None:
    owner.run_sql("CREATE TABLE limited (a INT) WITH (measures = 'a', max_read_replicas = 0)")
    assert owner.query_rows("SHOW REPLICATION ON limited") == [[0, 32, 100]]
    owner.run_sql("ALTER TABLE limited SET (replicated_segments = 255)")
    owner.run_sql("CREATE TABLE IF NOT EXISTS limited (a INT) WITH (max_read_replicas = 7)")
    error = owner.run_sql("ALTER TABLE limited SET (replicated_segments = 256)", expected_code=2)
    assert "replicated_segments: expected an integer from 0 to 255" in error.stderr
    assert owner.query_rows("SHOW REPLICATION ON limited") == [[0, 255, 100]]
    owner.run_sql("DROP TABLE limited")


@pytest.mark.parametrize(("sql", "exit_code"), [("SELECT 1", 0), ("SELECT * FROM missing", 2)])
def test_exit_runs_no_destructor_beside_live_threads(
    owner: User, monkeypatch: pytest.MonkeyPatch, sql: str, exit_code: int
) -> None:
    """After the destructors of AWS-LC, a thread's first TLS handshake aborts the process."""
    monkeypatch.setenv("LD_DEBUG", "libs")
    loader_log = owner.run_sql(sql, expected_code=exit_code).stderr
    assert "calling init" in loader_log
    assert "calling fini" not in loader_log
