"""Run a workload at setup H: ten one-node clusters on this machine. See README.md."""

import json
import os
import signal
import subprocess
import sys
import time
import tomllib
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path

from dataset import Dataset
from network import Network
from replay import WARMUP_S, execute_run, read_run

CLUSTER_COUNT, BUYER_COUNT = 10, 32
NETWORK_FLAGS = (
    f"--clusters={CLUSTER_COUNT}",
    "--nodes-per-cluster=1",
    "--threads-per-node=3",
    "--memory-budget-mib=8192",
)
FAULT_DURATION_S = 40
IDLE_INTERVAL_S, IDLE_CORE_COUNT = 5, 3
BACKLOG_METRICS = (
    "views_backlog",
    "generations_backlog",
    "ingest_uncopied_segments",
    "ingest_incomplete_segments",
)


@dataclass(frozen=True)
class LocalNodes:
    executable: str
    directory: Path

    def run_localnet(self, *arguments: str) -> None:
        command = [self.executable, "localnet", *arguments, f"--dir={self.directory}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start_nodes(self, *flags: str) -> None:
        self.run_localnet("up", *NETWORK_FLAGS, *flags)

    def read_pid(self, cluster: int) -> int:
        return int(json.loads((self.directory / "nodes.json").read_text())[cluster]["pid"])

    def fetch_metrics(self, cluster: int) -> dict[str, float]:
        config = tomllib.loads((self.directory / f"nodes/{cluster}.0/node.toml").read_text())
        with closing(HTTPConnection(config["metrics_listen"])) as connection:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name.removeprefix("tallyhouse_"): float(value) for name, value in samples}

    def sum_metrics(self, *prefixes: str) -> float:
        metrics = map(self.fetch_metrics, range(CLUSTER_COUNT))
        return sum(x for node in metrics for name, x in node.items() if name.startswith(prefixes))

    def wait_until_idle(self, timeout_s: int) -> None:
        """Wait until no node copies, derives or merges, and the machine is idle."""
        deadline = time.monotonic() + timeout_s
        while True:
            initial_cpu_s = read_machine_cpu_s()
            time.sleep(IDLE_INTERVAL_S)
            core_count = (read_machine_cpu_s() - initial_cpu_s) / IDLE_INTERVAL_S
            backlog = self.sum_metrics(*BACKLOG_METRICS)
            if backlog == 0 and core_count < IDLE_CORE_COUNT:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"the backlog is {backlog:.0f} and {core_count:.1f} cores are busy after "
                    f"--idle-timeout {timeout_s} s, expected 0 and under {IDLE_CORE_COUNT}"
                )

    def find_ingesting_cluster(self) -> int:
        """Return the cluster with the most ingest CPU time among those that signed rows."""

        def rank_cluster(cluster: int) -> tuple[bool, float]:
            metrics = self.fetch_metrics(cluster)
            cpu_s = metrics.get('thread_cpu_seconds_total{pool="ingest"}', 0)
            return metrics["ingest_signed_rows_total"] > 0, cpu_s

        return max(range(CLUSTER_COUNT), key=rank_cluster)

    @contextmanager
    def inject_fault(self, fault: str) -> Iterator[None]:
        """`kill` and `pause` end after FAULT_DURATION_S, and a misbehavior with the context."""
        cluster = self.find_ingesting_cluster()
        print(f"fault: {cluster}={fault}", flush=True)
        if fault == "kill":
            os.kill(self.read_pid(cluster), signal.SIGKILL)
            time.sleep(FAULT_DURATION_S)
            self.start_nodes()
            yield
        elif fault == "pause":
            os.kill(self.read_pid(cluster), signal.SIGSTOP)
            try:
                time.sleep(FAULT_DURATION_S)
            finally:
                os.kill(self.read_pid(cluster), signal.SIGCONT)
            yield
        else:
            self.start_nodes(f"--misbehave={cluster}={fault}")
            try:
                yield
            finally:
                self.start_nodes(f"--misbehave={cluster}=none")


def read_machine_cpu_s() -> float:
    """Return the busy time of all cores since boot, which includes clients and killed nodes."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:8])
    user, nice, system, _idle, _iowait, irq, softirq = ticks
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


@contextmanager
def measure_step(name: str) -> Iterator[None]:
    started_at, initial_cpu_s = time.monotonic(), read_machine_cpu_s()
    yield
    elapsed_s, cpu_s = time.monotonic() - started_at, read_machine_cpu_s() - initial_cpu_s
    print(f"{name}: {elapsed_s:.0f} s, {cpu_s:.0f} core-seconds", flush=True)


def load_dataset(dataset: Dataset, network: Network, nodes: LocalNodes, options: Namespace) -> None:
    network.apply_schema(dataset.directory / "buyers", BUYER_COUNT)
    file_count = len(dataset.list_bulk_files())
    shards = [slice(index, None, file_count) for index in range(file_count)]
    with measure_step("load"), ThreadPoolExecutor(file_count) as pool:
        list(pool.map(lambda shard: network.load_shard(dataset, shard), shards))
    with measure_step("derive"):
        nodes.wait_until_idle(options.idle_timeout)
    row_gb, view_gb = (nodes.sum_metrics(f"{x}_stored_bytes") / 1e9 for x in ("ingest", "views"))
    print(f"stored on all nodes: rows {row_gb:.1f} GB, views {view_gb:.1f} GB")


def run_workload(dataset: Dataset, network: Network, nodes: LocalNodes, options: Namespace) -> None:
    nodes.wait_until_idle(options.idle_timeout)
    directory = dataset.directory / "runs" / f"{len(dataset.list_runs()):03}"
    with measure_step("run"), ThreadPoolExecutor(1) as pool:
        run = pool.submit(execute_run, dataset, network, options)
        while not (directory / "buyer-0.log").exists():  # Created after run.json is complete.
            if run.done():
                return run.result()
            time.sleep(1)
        fault_at_s = read_run(directory)["start_s"] + WARMUP_S + options.duration / 4
        time.sleep(max(fault_at_s - time.time(), 0))
        with nodes.inject_fault(options.fault):
            return run.result()


def parse_options() -> Namespace:
    parser = ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    for name, execute_step in ("load", load_dataset), ("run", run_workload):
        subparser = subparsers.add_parser(name)
        subparser.set_defaults(execute_step=execute_step, stable_seconds=0)
        add_flag = subparser.add_argument
        add_flag("--dir", type=Path, required=True, help="written by `workload.py generate`")
        add_flag("--tallyhouse", default="tallyhouse", help="built with the feature byzantine")
        add_flag("--schema", type=Path, help="default: NAME.sql beside this program")
        add_flag("--idle-timeout", type=int, default=1_800, help="seconds to wait for views")
        if name == "run":
            add_flag("--duration", type=int, default=240, help="seconds")
            add_flag("--query-rate", type=int, default=2_000, help="per minute")
            add_flag("--ingest-rate", type=int, default=5_000, help="rows per second")
            add_flag("--run-seed", type=int, help="default: the number of earlier runs")
            add_flag("--fault", default="kill", help="kill, pause, or a mode of --misbehave")
    return parser.parse_args()


def execute_command(options: Namespace) -> None:
    dataset = Dataset.read_manifest(options.dir)
    nodes = LocalNodes(options.tallyhouse, options.dir / "network")
    schema_path = options.schema or Path(__file__).with_name(f"{dataset.workload}.sql")
    network = Network(options.tallyhouse, nodes.directory / "profiles/owner.toml", schema_path)
    try:
        nodes.start_nodes()
        options.execute_step(dataset, network, nodes, options)
    finally:
        nodes.run_localnet("down")


if __name__ == "__main__":
    try:
        execute_command(parse_options())
    except (OSError, RuntimeError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
