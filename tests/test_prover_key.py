"""Changes to the prover key's files, and errors in reading them."""

import os
import signal
import subprocess
from pathlib import Path

from known_issues import check_promise, mark_open_bug
from network import TIMEOUT_SECONDS, run_network, wait_until
from validators import create_validators

# Reads of the file LINK, under any of its names, fail with EIO, or with SIGBUS in a mapping.
UNREADABLE_FILE_SOURCE = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_unreadable(int descriptor) {
    struct stat actual, expected;
    return !fstat(descriptor, &actual) && S_ISREG(actual.st_mode) && !stat(LINK, &expected)
        && actual.st_dev == expected.st_dev && actual.st_ino == expected.st_ino;
}
ssize_t read(int descriptor, void *buffer, size_t length) {
    if (!is_unreadable(descriptor)) return syscall(SYS_read, descriptor, buffer, length);
    errno = EIO;
    return -1;
}
void *mmap64(void *address, size_t length, int mode, int flags, int descriptor, long offset) {
    if (is_unreadable(descriptor)) offset = 1L << 40;
    return (void *)syscall(SYS_mmap, address, length, mode, flags, descriptor, offset);
}
"""


def build_unreadable_file_library(directory: Path, unreadable_path: Path) -> str:
    path, link_path = str(directory / "unreadable_file.so"), directory / "unreadable_file"
    link_path.hardlink_to(unreadable_path)
    command = ["cc", "-shared", "-fPIC", f'-DLINK="{link_path}"', "-x", "c", "-", "-o", path]
    subprocess.run(command, input=UNREADABLE_FILE_SOURCE, text=True, check=True)
    return path


def test_nodes_keep_working_while_their_prover_key_is_overwritten(tmp_path: Path) -> None:
    flags = ["--small-geometry", "--nodes-per-cluster", "1"]
    with run_network(tmp_path / "network", *flags) as network:
        network.owner.run_sql("CREATE TABLE a (id INT)")
        path = network.directory / "prover.key"
        content = path.read_bytes()
        with path.open("wb") as file:
            network.owner.run_sql("INSERT INTO a VALUES (1), (2)")
            assert network.owner.query_rows("SELECT sum(id) FROM a") == [[3]]
            file.write(content)
        assert len(list(network.directory.glob(".prover.key.mapped-*"))) == 1


def test_node_replaces_an_unreadable_key_copy_when_it_starts(tmp_path: Path) -> None:
    with create_validators(tmp_path) as network:
        network.start_nodes([0])
        wait_until(lambda: network.read_endpoint(0, "/metrics") != "")
        network.kill_nodes([0])
        [copy_path] = network.directory.glob(".prover.key.mapped-*")
        old_inode = copy_path.stat().st_ino
        environment = {"LD_PRELOAD": build_unreadable_file_library(tmp_path, copy_path)}
        network.environments = dict.fromkeys(network.clusters, environment)
        network.start_nodes(network.clusters)
        node = network.processes[0]
        wait_until(lambda: node.poll() is not None or network.read_endpoint(0, "/metrics") != "")
        assert node.poll() is None
        assert copy_path.stat().st_ino != old_inode
        network.wait_until_voting()
        network.owner.run_sql("CREATE TABLE a (id INT); INSERT INTO a VALUES (1), (2)")
        assert network.owner.query_rows("SELECT sum(id) FROM a") == [[3]]


@mark_open_bug("prover-key-copy-ends-nodes")
def test_running_nodes_survive_a_read_error_in_their_key_copy(tmp_path: Path) -> None:
    with create_validators(tmp_path) as network:
        network.start_nodes(network.clusters)
        network.wait_until_voting()
        network.owner.run_sql("CREATE TABLE a (id INT)")
        [copy_path] = network.directory.glob(".prover.key.mapped-*")
        # A mapped page beyond the end of its file faults like an unreadable sector.
        os.truncate(copy_path, 0)
        nodes, sql = network.processes.values(), "INSERT INTO a VALUES (1)"
        with network.owner.start_command("sql", "--timeout", TIMEOUT_SECONDS, sql) as insert:
            wait_until(lambda: insert.poll() is not None or any(node.poll() for node in nodes))
            insert.kill()
        exit_codes = [node.poll() for node in nodes]
        check_promise(-signal.SIGBUS not in exit_codes, f"the nodes' exit codes are {exit_codes}")
        assert insert.returncode == 0
