"""What the command shows and accepts on a terminal."""

import os
import pty
import select
import subprocess
import termios
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from network import EXECUTABLE, TIMEOUT_SECONDS, User

PROMPT = "tallyhouse=> "
ARROW_UP, CONTROL_C, CONTROL_D = "\x1b[A", "\x03", "\x04"


@dataclass
class Terminal:
    descriptor: int
    process: subprocess.Popen[bytes]
    unread: bytes = b""

    def type_text(self, text: str) -> None:
        os.write(self.descriptor, text.encode())

    def wait_for_text(self, text: str) -> bytes:
        """Consume the output up to and including `text`, and return what preceded it."""
        while text.encode() not in self.unread:
            assert select.select([self.descriptor], [], [], TIMEOUT_SECONDS)[0], self.unread
            self.unread += os.read(self.descriptor, 4096)
        skipped, self.unread = self.unread.split(text.encode(), 1)
        return skipped


@contextmanager
def run_on_terminal(user: User, *arguments: object, has_pipe: bool = False) -> Iterator[Terminal]:
    """With `has_pipe`, standard input is a pipe. The command must exit with code 0."""
    controller, device = pty.openpty()
    termios.tcsetwinsize(device, (24, 200))
    with subprocess.Popen(
        [str(EXECUTABLE), *map(str, arguments), "--profile", str(user.profile)],
        stdin=subprocess.PIPE if has_pipe else device,
        stdout=device,
        stderr=device,
        env=os.environ | {"TERM": "xterm"},
    ) as process:
        os.close(device)
        try:
            yield Terminal(controller, process)
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            process.kill()
            os.close(controller)


def test_file_load_shows_progress_bars(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE with_bar (id INTEGER)")
    path = tmp_path / "rows.csv"
    path.write_text("id\n" + "".join(f"{index}\n" for index in range(1_500)))
    with run_on_terminal(owner, "load", "with_bar", path) as terminal:
        for text in ("checking", "%", "saving", "/1,500 rows", "1500 rows saved"):
            terminal.wait_for_text(text)


def test_stream_counts_saved_rows_before_it_ends(owner: User) -> None:
    owner.run_sql("CREATE TABLE with_counter (id INTEGER)")
    with run_on_terminal(owner, "load", "with_counter", "-", has_pipe=True) as terminal:
        assert terminal.process.stdin is not None
        with terminal.process.stdin as pipe:
            pipe.write(b"id\n1\n2\n3\n")
            pipe.flush()
            terminal.wait_for_text('saving "standard input" 3 rows')
        terminal.wait_for_text("3 rows saved")


def test_shell_edits_lines_and_recalls_history(owner: User, buyer: User) -> None:
    query = "SELECT count(*) * 1001 FROM shipments;"
    for keys in (f"{query}\r", f"{ARROW_UP}\r"):
        with run_on_terminal(owner, "sql", "--timeout", TIMEOUT_SECONDS) as terminal:
            terminal.wait_for_text(PROMPT)
            terminal.type_text("SELECT abandoned\r")
            terminal.wait_for_text("tallyhouse-> ")
            terminal.type_text(CONTROL_C)
            terminal.wait_for_text(PROMPT)
            terminal.type_text(keys)
            for text in ("34034", "1 row verified against shipments", PROMPT):
                terminal.wait_for_text(text)
            terminal.type_text(CONTROL_D)


def test_shell_runs_every_line_that_arrives_together(owner: User) -> None:
    with run_on_terminal(owner, "sql", "--format", "json") as terminal:
        terminal.wait_for_text(PROMPT)
        terminal.type_text("SELECT 1\r+ 20\r+ 300\r")
        terminal.wait_for_text("tallyhouse-> ")
        terminal.type_text(";\r")
        assert terminal.wait_for_text("]]").endswith(b"[[321")
        terminal.wait_for_text(PROMPT)
        terminal.type_text(CONTROL_D)


def test_shell_keeps_tabs(owner: User) -> None:
    with run_on_terminal(owner, "sql", "--format", "json") as terminal:
        terminal.wait_for_text(PROMPT)
        terminal.type_text("SELECT\t'a\t\tb';\r")
        assert terminal.wait_for_text("]]").split(b"[[")[-1] == rb'"a\t\tb"'
        terminal.wait_for_text(PROMPT)
        terminal.type_text(CONTROL_D)
