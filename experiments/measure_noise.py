"""Compares a dashboard under a grant with noise and under an exact one, through the proxy.

    tallyhouse bench setup --dir DIR ... && tallyhouse bench load --dir DIR ...
    python experiments/measure_noise.py tallyhouse DIR/network/profiles errors
    tallyhouse bench run --dir DIR --query-rate 1 --no-faults ... &
    python experiments/measure_noise.py tallyhouse DIR/network/profiles latency

The profile `buyer` gets the grant with noise, and `writer` the exact one. Needs numpy and psycopg.
"""

import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import psycopg

Connection = psycopg.Connection[Any]

ROUND_COUNT = 15
RECENT = "FROM shipments WHERE arrived_at >= current_date - 30"
CHARTS = {
    "row count": f"SELECT count(*) {RECENT}",
    "total": f"SELECT sum(freight_usd) {RECENT}",
    "daily trend": f"SELECT arrived_at::date, count(*), avg(dwell_minutes) {RECENT} GROUP BY 1",
    "average by port": f"SELECT port, avg(dwell_minutes) {RECENT} GROUP BY 1",
    "top ten by count": f"SELECT firm, count(*) {RECENT} GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
    "top ten by sum": f"SELECT port, sum(freight_usd) {RECENT} GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
    "pie": f"SELECT container_type, count(*) {RECENT} GROUP BY 1",
    "no view": f"SELECT commodity, avg(weight_kg) {RECENT} GROUP BY 1",
    "filter values": "SELECT DISTINCT firm FROM shipments ORDER BY 1 LIMIT 1000",
}


def build_command(user: str, *arguments: str) -> list[str]:
    return [sys.argv[1], *arguments, "--profile", f"{sys.argv[2]}/{user}.toml"]


@contextmanager
def connect_proxy(user: str) -> Iterator[Connection]:
    command = build_command(user, "proxy", "--listen", "127.0.0.1:0", "--timeout", "300")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            with psycopg.connect(process.stdout.readline().strip(), autocommit=True) as connection:
                connection.execute("SET partial_results = " + ("on" if user == "writer" else "off"))
                yield connection
        finally:
            process.terminate()


def grant_buyers(owner: Connection) -> None:
    for user, is_exact in ("buyer", False), ("writer", True):
        identity = subprocess.check_output(build_command(user, "whoami"), text=True).strip()
        owner.execute(f"""GRANT AGGREGATE ON shipments TO '{identity}' WITH (exact = {is_exact},
            dimension_sets = 'port; firm; container_type; commodity')""")


def print_latencies(exact: Connection, perturbed: Connection) -> None:
    print("chart: exact, perturbed median ms (ratio); their maximums; median proof kB")
    for name, sql in CHARTS.items():
        samples = []
        for connection in (exact, perturbed) * (ROUND_COUNT + 1):
            # Each query reads a new release point.
            time.sleep(0.6)
            start = time.perf_counter()
            connection.execute(sql).fetchall()
            latency_ms = 1e3 * (time.perf_counter() - start)
            [[size]] = connection.execute("SELECT proof_bytes FROM tallyhouse.last_answer")
            samples.append([latency_ms, size / 1e3])
        rounds = np.reshape(samples, (-1, 2, 2))[1:]
        (latencies, sizes), maximums = np.median(rounds, axis=0).T, rounds[:, :, 0].max(axis=0)
        ratio = latencies[1] / latencies[0]
        print(f"{name}: {latencies.round()} ({ratio:.2f}); {maximums.round()}; {sizes.round()}")


def print_errors(owner: Connection, perturbed: Connection) -> None:
    print("rows, groups: p50 and p99 error and p50 margin, in %, of each aggregate")
    aggregates = "count(*), sum(dwell_minutes), avg(dwell_minutes), avg(weight_kg)"
    records = []
    for key, period in ("port", "quarter"), ("firm", "month"), ("container_type", "week"):
        sql = f"""SELECT {key}, date_trunc('{period}', arrived_at), {aggregates} FROM shipments
            WHERE arrived_at < current_date - 40 GROUP BY 1, 2"""
        expected = {row[:2]: row[2:] for row in owner.execute(sql)}
        rows = perturbed.execute(sql).fetchall()
        listing = perturbed.execute("SELECT margin FROM tallyhouse.last_margins").fetchall()
        for row, margins in zip(rows, np.reshape(listing, (-1, 4)), strict=True):
            if None not in row[2:]:
                records.append([expected[row[:2]], row[2:], margins])
    exact, values, margins = np.array(records, np.float64).transpose(1, 0, 2)
    print(f"{np.sum(np.abs(values - exact) > margins)} of {exact.size} exceed their margins")
    for size in 100, 1_000, 10_000:
        mask = (exact[:, 0] >= size) & (exact[:, 0] < 1.25 * size)
        errors = np.quantile(100 * np.abs(values / exact - 1)[mask], [0.5, 0.99], axis=0).round(2)
        shares = np.median(100 * (margins / exact)[mask], axis=0).round(2)
        print(f"{size}, {mask.sum()}: {errors[0]} {errors[1]} {shares}")


if __name__ == "__main__":
    with (
        connect_proxy("owner") as owner,
        connect_proxy("writer") as exact_buyer,
        connect_proxy("buyer") as perturbed_buyer,
    ):
        grant_buyers(owner)
        match sys.argv[3]:
            case "errors":
                print_errors(owner, perturbed_buyer)
            case "latency":
                print_latencies(exact_buyer, perturbed_buyer)
