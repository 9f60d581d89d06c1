"""Runs a workload's queries through the planner and the grant, without a network or proofs.

    cargo build -p tallyhouse-testkit --example run_statements
    python3 workload.py generate --dir data --workload lanes --rows 50000
    python3 check_coverage.py --dir data

The exit code is 1 if more than 0.5% of the queries are refused, or an answer differs from DuckDB's.
"""

import json
import subprocess
import sys
from argparse import ArgumentParser
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from random import Random
from statistics import median

import pyarrow.parquet as pq

from dataset import Dataset
from domains import HISTORY_END
from network import Network
from oracle import Oracle, find_difference
from schedule import schedule_queries

DIRECTORY = Path(__file__).parent
MAX_REFUSED_SHARE = 0.005


def iterate_setup_statements(dataset: Dataset, schema_path: Path) -> Iterator[str]:
    for statement in Network("", Path(), schema_path).read_statements():
        if statement.startswith(("CREATE TABLE", "GRANT")):
            yield " ".join(statement.replace(":buyer", "PUBLIC").split())
    files = [(path.stem, path) for path in dataset.list_dimension_files()]
    for table, path in files + [(dataset.table, path) for path in dataset.list_bulk_files()]:
        for batch in pq.ParquetFile(path).iter_batches(4_096):
            rows = (
                ", ".join("NULL" if value is None else f"'{value}'" for value in row.values())
                for row in batch.to_pylist()
            )
            columns = ", ".join(batch.schema.names)
            yield f"INSERT INTO {table} ({columns}) VALUES ({'), ('.join(rows)})"


def main() -> bool:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a generated workload")
    parser.add_argument("--schema", type=Path, help="default: NAME.sql beside this program")
    parser.add_argument("--query-count", type=int, default=2_000)
    parser.add_argument(
        "--executable", default=DIRECTORY.parent / "target/debug/examples/run_statements"
    )
    options = parser.parse_args()
    dataset = Dataset.read_manifest(options.dir)
    schema_path = options.schema or DIRECTORY / f"{dataset.workload}.sql"
    setup = list(iterate_setup_statements(dataset, schema_path))
    rate = options.query_count / 4
    arrivals = schedule_queries(Random(dataset.seed), dataset.workload, HISTORY_END, 240, rate)
    counts = Counter(query for _, query in arrivals)
    script = "\n".join(setup + [f"/* buyer */ {query.sql}" for query in counts])
    output = subprocess.check_output([options.executable, "shown"], input=script, text=True)
    outcomes = [json.loads(line) for line in output.splitlines()]
    if errors := [outcome for outcome in outcomes[: len(setup)] if "error" in outcome]:
        sys.exit(f"the setup failed: {errors[0]['error']}")

    oracle, answer = Oracle(dataset, 2), {"states": [{"table": dataset.table, "version": 0}]}
    refusals, mismatch_count, times = Counter[str](), 0, defaultdict(list)
    for (query, count), outcome in zip(counts.items(), outcomes[len(setup) :], strict=True):
        if "error" in outcome:
            refusals[f"{query.template}: {outcome['error']}"] += count
            continue
        times[query.template].append(outcome["client_ms"])
        reference = oracle.compute_reference(query.sql, answer)
        if difference := find_difference(outcome["rows"], reference):
            mismatch_count += 1
            print(f"MISMATCH: {difference}\n  {query.sql}")
    for template, values in sorted(times.items()):
        print(f"{template:24} client ms: median {median(values):6.2f}, max {max(values):6.2f}")
    for message, count in refusals.most_common(20):
        print(f"{count:6} x {message}")
    print(f"{counts.total()} queries, {refusals.total()} refused, {mismatch_count} mismatches")
    return mismatch_count == 0 and refusals.total() <= MAX_REFUSED_SHARE * counts.total()


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
