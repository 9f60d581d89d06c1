"""Every way to write, on each kind of table, through seeded column changes and kills."""

import json
import random
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from confluent_kafka import Producer

import tallyhouse
from network import TIMEOUT_SECONDS, User, wait_until

Row = dict[str, int | str]

TODAY = str(datetime.now(UTC).date())
TABLE_OPTIONS = {
    "plain": ("", "mutable = false"),
    "keyed": ("PRIMARY KEY", "mutable = true"),
    "expiring": ("", "time_column = 'day', retention_days = 30"),
}


@dataclass
class Model:
    """Each row has a value in every column that the table has when it is written."""

    columns: list[str] = field(default_factory=lambda: ["a", "b"])
    rows: list[Row] = field(default_factory=list)

    def add_row(self) -> Row:
        row_id = len(self.rows)
        values = {name: 10 * row_id + index for index, name in enumerate(self.columns)}
        self.rows.append({"id": row_id, "day": TODAY, **values})
        return dict(self.rows[-1])

    def change_columns(self, action: str, name: str, new_name: str) -> str:
        """Return the actions of the `ALTER TABLE`."""
        if action != "add":
            self.columns.remove(name)
            for row in self.rows:
                if (value := row.pop(name, None)) is not None and action == "rename":
                    row[new_name] = value
        self.columns += {"drop": [], "retype": [name]}.get(action, [new_name])
        return {
            "add": f"ADD {new_name} INT",
            "rename": f"RENAME {name} TO {new_name}",
            "drop": f"DROP {name}",
            "retype": f"DROP {name}, ADD {name} BIGINT",
        }[action]


@dataclass
class RunningWriter:
    """A command that stays open. It is started again if it names a change, or after a kill."""

    owner: User
    table: str
    arguments: list[str]
    # Gives a row to the source, unless that is the standard input.
    send_message: Callable[[str], None] | None = None
    lines: list[str] = field(default_factory=list)
    process: subprocess.Popen[str] | None = None

    def stop_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.communicate()
        self.process = None

    def start_process(self) -> None:
        is_replayed = "--feed=pipe" in self.arguments
        self.process = self.owner.start_command(*self.arguments)
        for line in [] if self.send_message else self.lines[0 if is_replayed else -1 :]:
            print(line, file=self.process.stdin, flush=True)

    def write_row(self, row: Row) -> None:
        self.lines.append(line := json.dumps(row))
        if self.send_message:
            self.send_message(line)
        elif self.process:
            print(line, file=self.process.stdin, flush=True)

        def is_saved() -> bool:
            if self.process and self.process.poll() is not None:
                assert "ALTER TABLE (" in self.process.communicate()[1]
                self.process = None
            if not self.process:
                self.start_process()
            return bool(self.owner.query_rows(f"SELECT 1 FROM {self.table} WHERE id = {row['id']}"))

        wait_until(is_saved)


@dataclass
class Writers:
    """The writes that end with each call."""

    owner: User
    table: str
    directory: Path
    connection: tallyhouse.Connection
    proxy_uri: str
    frames: list[pa.Table] = field(default_factory=list)

    def load_directory(self, row: Row) -> None:
        """The earlier files are repeated."""
        text = f"{','.join(row)}\n{','.join(map(str, row.values()))}\n"
        (self.directory / f"{row['id']}.csv").write_text(text)
        self.owner.run_command("load", self.table, self.directory)

    def append_frame(self, row: Row) -> None:
        self.connection.append(self.table, pa.Table.from_pylist([row]))

    def replay_frames(self, row: Row) -> None:
        self.frames.append(pa.Table.from_pylist([row]))
        frame = pa.concat_tables(self.frames, promote_options="default")
        self.connection.append(self.table, frame, feed="frames", ignore_extra_columns=True)

    def insert_rows(self, *rows: Row) -> None:
        placeholders = ", ".join(["%s"] * len(rows[0]))
        sql = f"INSERT INTO {self.table} ({', '.join(rows[0])}) VALUES ({placeholders})"
        with psycopg.connect(self.proxy_uri, autocommit=True) as connection:
            connection.cursor().executemany(sql.encode(), [list(row.values()) for row in rows])

    def copy_row(self, row: Row) -> None:
        sql = f"COPY {self.table} ({', '.join(row)}) FROM STDIN"
        with (
            psycopg.connect(self.proxy_uri, autocommit=True) as connection,
            connection.cursor().copy(sql.encode()) as copy,
        ):
            copy.write_row(list(row.values()))


@pytest.mark.parametrize("table", TABLE_OPTIONS)
def test_each_value_is_saved_once_in_its_column(owner: User, tmp_path: Path, table: str) -> None:
    rng, model, (constraint, options) = random.Random(table), Model(), TABLE_OPTIONS[table]
    owner.run_sql(f"""
        CREATE TABLE {table} (id INT {constraint}, day DATE NOT NULL, firm VARCHAR, a INT, b INT)
            WITH (dimensions = 'a', writer_column = 'firm', {options})""")
    producer = Producer({"test.mock.num.brokers": 1})
    [broker] = producer.list_topics(timeout=TIMEOUT_SECONDS).brokers.values()

    def send_message(text: str) -> None:
        producer.produce(table, text, partition=0)
        assert producer.flush(TIMEOUT_SECONDS) == 0

    consume_arguments = ["consume", f"--brokers={broker.host}:{broker.port}", table, table]
    running = [
        RunningWriter(owner, table, ["load", "--ignore-extra-columns", table, "-"]),
        RunningWriter(owner, table, ["load", "--feed=pipe", table, "-"]),
        RunningWriter(owner, table, consume_arguments, send_message),
    ]
    with ExitStack() as stack:
        for writer in running:
            stack.callback(writer.stop_process)
        connection = stack.enter_context(tallyhouse.connect(owner.profile))
        writers = Writers(
            owner, table, tmp_path, connection, stack.enter_context(owner.run_proxy())
        )
        pool = stack.enter_context(ThreadPoolExecutor(max_workers=8))
        functions: list[Callable[[Row], None]] = [writer.write_row for writer in running]
        functions += [writers.append_frame, writers.replay_frames, writers.copy_row]
        # A keyed table compares a repeated file with its current rows, instead of recognizing it.
        functions += [writers.load_directory] * (table != "keyed")
        for step, action in enumerate(["", *rng.sample(["add", "rename", "drop", "retype"], 4)]):
            if action:
                change = model.change_columns(action, rng.choice(model.columns), f"c{step}")
                owner.run_sql(f"ALTER TABLE {table} {change}")
                rng.choice(running).stop_process()
            writes = [pool.submit(function, model.add_row()) for function in functions]
            writers.insert_rows(*(model.add_row() for _ in range(3)))
            for write in writes:
                write.result()
            names = ["id", *model.columns]
            expected = [[row.get(name) for name in names] for row in model.rows]
            sql = f"SELECT {', '.join(names)} FROM {table} ORDER BY 1"
            assert owner.query_rows(sql) == expected, action
