"""Times common writes and queries on a new local network, to compare two builds.

python3 experiments/measure_statements.py target/release/tallyhouse
"""

import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROW_COUNT = 2_000_000
REPEAT_COUNT = 7
SCHEMA = """
CREATE TABLE moves (port VARCHAR, day DATE NOT NULL, dwell INTEGER, weight INTEGER)
  WITH (dimensions = 'port', measures = 'dwell, weight', time_column = 'day');
CREATE MATERIALIZED VIEW daily AS
  SELECT port, day, count(dwell), sum(dwell) FROM moves GROUP BY 1, 2;
GRANT AGGREGATE ON moves TO PUBLIC;
CREATE TABLE rates (id INTEGER PRIMARY KEY, usd INTEGER, firm VARCHAR)
  WITH (writer_column = 'firm', mutable = true)"""
UPSERT = (
    "INSERT INTO rates (id, usd) VALUES (1, {0}) ON CONFLICT (id) DO UPDATE SET usd = excluded.usd"
)
# Each repetition has another bound, so that no cache serves it.
QUERY = "SELECT port, sum({0}) FROM moves WHERE day >= '2024-01-0{{0}}' GROUP BY 1"


def format_rows(row_count: int) -> str:
    lines = (
        f"P{x * x % 97},2024-01-{1 + x * 28 // row_count:02},{x % 997},{x * 31 % 30_011}\n"
        for x in range(row_count)
    )
    return "port,day,dwell,weight\n" + "".join(lines)


def measure_network(executable: str, directory: Path) -> dict[str, float]:
    def time_command(user: str, *arguments: object, stdin: str = "") -> float:
        profile = directory / f"profiles/{user}.toml"
        command = [executable, *map(str, arguments), f"--profile={profile}", "--timeout=120"]
        start = time.monotonic()
        subprocess.run(command, input=stdin, text=True, stdout=subprocess.DEVNULL, check=True)
        return time.monotonic() - start

    def time_statements(user: str, template: str) -> float:
        numbers = range(1, REPEAT_COUNT + 1)
        return statistics.median(time_command(user, "sql", template.format(x)) for x in numbers)

    time_command("owner", "sql", SCHEMA)
    (path := directory / "rows.csv").write_text(format_rows(ROW_COUNT))
    seconds = {"load": time_command("owner", "load", "moves", path)}
    # The holders derive their views meanwhile.
    time.sleep(20)
    for user, grant in ("owner", "exact"), ("buyer", "noise"):
        seconds[f"{grant}_view"] = time_statements(user, QUERY.format("dwell"))
        seconds[f"{grant}_scan"] = time_statements(user, QUERY.format("weight"))
    seconds["insert"] = time_statements("owner", "INSERT INTO moves (day) VALUES ('2024-01-28')")
    seconds["upsert"] = time_statements("owner", UPSERT)
    seconds["update"] = time_statements("owner", "UPDATE rates SET usd = {0} WHERE id = 1")
    seconds["pipe"] = time_command("owner", "load", "moves", "-", stdin=format_rows(500_000))
    return seconds


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        localnet = [sys.argv[1], "localnet"]
        flags = "--nodes-per-cluster=1", "--threads-per-node=8"
        try:
            subprocess.run([*localnet, "up", f"--dir={name}/net", *flags], check=True)
            results = measure_network(sys.argv[1], Path(name, "net"))
        finally:
            subprocess.run([*localnet, "down", f"--dir={name}/net"], check=True)
    print(" ".join(f"{key}={value:.3f}" for key, value in results.items()))
