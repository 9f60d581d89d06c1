"""Runs `freight` on nodes that are pinned to cores, and prints its figures for each 10 s.

    python3 experiments/time_pinned_network.py run target/release/tallyhouse \\
        --nodes avx2:0 avx2:1 avx2:2 portable:3 -- --rows=1000000 --duration=60
    python3 experiments/time_pinned_network.py report HISTORY...

See `journal/pinned-networks.md`.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import Any

INTERVAL_SECONDS = 10
# A query that fails later than this was not refused at once.
MAX_REFUSAL_SECONDS = 2


def compute_latency(event: dict[str, Any]) -> float:
    return float(event["timing"]["done_at"] - event["timing"]["due_at"]) / 1e6


def format_quantiles(values: list[float]) -> str:
    ordered = sorted(values) or [math.nan]
    return " ".join(f"p{x} {ordered[len(ordered) * x // 100]:.2f}" for x in (50, 95, 99))


def print_report(history_paths: list[Path]) -> None:
    events = [json.loads(line) for path in history_paths for line in path.read_text().splitlines()]
    start_seconds = events[0]["run"]["start_ms"] / 1e3

    def compute_interval(seconds: float) -> int:
        return int((seconds - start_seconds) // INTERVAL_SECONDS) * INTERVAL_SECONDS

    saved_counts: Counter[int] = Counter()
    write_latencies: defaultdict[int, list[float]] = defaultdict(list)
    for write in (event["write"] for event in events if "write" in event):
        latency = math.inf if write["error"] else compute_latency(write)
        write_latencies[compute_interval(write["timing"]["due_at"] / 1e6)].append(latency)
        for receipt in write["receipts"]:
            interval = compute_interval(receipt["state"]["signed_at_ms"] / 1e3)
            saved_counts[interval] += sum(end - start for start, end in receipt["rows"])
    for interval in sorted({*saved_counts, *write_latencies}):
        rate = saved_counts[interval] // INTERVAL_SECONDS
        print(f"{interval} s: {rate} rows/s, writes {format_quantiles(write_latencies[interval])}")

    queries = [x["query"] for x in events if "query" in x and x["query"]["class"] != "idle"]
    answers = [compute_latency(x) for x in queries if "answer" in x["outcome"]]
    failures = [compute_latency(x) for x in queries if "error" in x["outcome"]]
    late_count = sum(latency > MAX_REFUSAL_SECONDS for latency in failures)
    quantiles = format_quantiles(answers + [math.inf] * len(failures))
    print(f"{len(queries)} queries: {quantiles}; {len(failures)} failed, {late_count} of them late")


def run_network(options: argparse.Namespace, bench_flags: list[str], directory: Path) -> None:
    def run_command(*arguments: str) -> None:
        subprocess.run([options.executable, *arguments], check=True, stdout=sys.stderr)

    network, history_path = directory / "network", directory / "history.jsonl"
    run_command(
        *("localnet", "up", f"--dir={network}", f"--clusters={len(options.nodes)}"),
        *("--nodes-per-cluster=1", f"--threads-per-node={options.threads}"),
        "--memory-budget-mib=2560",
    )
    run_command("localnet", "down", f"--dir={network}")
    with ExitStack() as stack:
        log = stack.enter_context((directory / "nodes.log").open("a"))
        for cluster, (backend, cores) in enumerate(x.split(":") for x in options.nodes):
            config_path = network / f"nodes/{cluster}.0/node.toml"
            command = ["taskset", "-c", cores, options.executable, "node", "--config", config_path]
            environment = {**os.environ, "TALLYHOUSE_BACKEND": backend}
            node = subprocess.Popen(command, env=environment, stderr=log, start_new_session=True)
            stack.callback(stack.enter_context(node).kill)
        flags = [f"--dir={directory}/bench", f"--profile={network}/profiles/owner.toml"]
        run_command("bench", "setup", *flags, *bench_flags)
        run_command("bench", "load", *flags, *bench_flags)
        time.sleep(options.derivation_seconds)
        run_command("bench", "run", f"--history={history_path}", *flags, *bench_flags)
    print_report([history_path])
    lines = (directory / "nodes.log").read_text().splitlines()
    complaints = Counter(x.partition(" lane=")[2] for x in lines if "voting to replace" in x)
    print("complaints:", dict(complaints), flush=True)
    run_command("bench", "check", flags[0], "--sample=100")
    print("no violations")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("report").add_argument("history_paths", type=Path, nargs="+")
    run_parser = commands.add_parser("run")
    run_parser.add_argument("executable")
    run_parser.add_argument("--nodes", nargs="+", required=True, metavar="BACKEND:CORES")
    run_parser.add_argument("--threads", type=int, default=1)
    run_parser.add_argument("--derivation-seconds", type=float, default=0)
    end_index = [*sys.argv, "--"].index("--")
    options = parser.parse_args(sys.argv[1:end_index])
    if options.command == "report":
        print_report(options.history_paths)
        return
    with tempfile.TemporaryDirectory() as directory:
        run_network(options, sys.argv[end_index + 1 :], Path(directory))


if __name__ == "__main__":
    main()
