"""Random histories of loads into a table with a primary key, compared with a model.

The invariant: `load` without `--upsert` skips a row exactly if an earlier run of the same file has
confirmed it, whether it is live, deleted or expired. Any other row is saved,
is skipped as equal to the live row of its key, or fails the load before it saves anything.

`KEYED_LOAD_SEEDS=0..20` runs other histories.
"""

import os
import random
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from support.known_issues import run_small_network
from support.network import TIMEOUT_SECONDS, User, wait_until

SEEDS = range(*map(int, os.environ.get("KEYED_LOAD_SEEDS", "0..1").split("..")))
STEP_COUNT = 45
BATCH_ROWS = 1_024
SHARED_KEYS = range(9)
# Only the longer retention covers the rows of these keys.
OLD_KEYS = 0, 1
OLD_AGE_DAYS, SHORT_RETENTION_DAYS, LONG_RETENTION_DAYS = 50, 30, 90


@dataclass(frozen=True)
class Row:
    amount: int
    note: int | None


@dataclass
class InputFile:
    path: Path
    # The shared keys of each batch. In a file of several, keys of its own fill each batch.
    batches: list[dict[int, Row]]
    own_keys: range
    confirmed_batch_count: int = 0
    confirmed_keys: set[int] = field(default_factory=set)


@pytest.fixture(scope="module")
def owner(tmp_path_factory: pytest.TempPathFactory) -> Iterator[User]:
    with run_small_network(tmp_path_factory.mktemp("keyed-load-model")) as network:
        yield network.owner


class History:
    def __init__(self, owner: User, directory: Path, seed: int) -> None:
        self.owner, self.directory, self.table = owner, directory, f"history_{seed}"
        self.generator = random.Random(seed)
        self.today = datetime.now(UTC).date()
        self.files: list[InputFile] = []
        self.live_rows: dict[int, Row] = {}
        self.has_note, self.has_long_retention = True, False
        self.run_sql(f"""
            CREATE TABLE $t (id INT PRIMARY KEY, day DATE NOT NULL, amount INT, note INT,
                             firm VARCHAR)
            WITH (writer_column = 'firm', mutable = true, time_column = 'day',
                  retention_days = {SHORT_RETENTION_DAYS})""")

    def run_sql(self, sql: str) -> None:
        print(sql)
        self.owner.run_sql(sql.replace("$t", self.table))

    def format_day(self, key: int) -> str:
        return str(self.today - timedelta(OLD_AGE_DAYS * (key in OLD_KEYS)))

    def is_expired(self, key: int) -> bool:
        return key in OLD_KEYS and not self.has_long_retention

    def save_row(self, key: int, row: Row) -> None:
        if not self.is_expired(key):
            self.live_rows[key] = row

    def create_file(self) -> InputFile:
        path, generator = self.directory / f"{len(self.files)}.csv", self.generator
        first_key = 10_000 * (len(self.files) + 1)
        own_keys = iter(range(first_key, first_key + 10_000))
        batch_count = generator.choice([1, 3])
        keys = generator.sample(SHARED_KEYS, 2 * batch_count)
        # Equal files would be one load.
        if batch_count == 1 and any({*keys} == {*x.batches[0]} for x in self.files):
            return self.create_file()
        batches, lines = [], ["id,day,amount,note"]
        for index in range(batch_count):
            amounts = {key: int(generator.random() < 0.1) for key in keys[index::batch_count]}
            batches.append({key: Row(amount, 7) for key, amount in amounts.items()})
            while batch_count > 1 and len(amounts) < BATCH_ROWS:
                amounts[next(own_keys)] = 0
            lines += (f"{key},{self.format_day(key)},{x},7" for key, x in amounts.items())
        path.write_text("\n".join(lines) + "\n")
        self.files.append(InputFile(path, batches, range(first_key, next(own_keys))))
        return self.files[-1]

    def count_saved_batches(self, file: InputFile) -> int:
        keys = file.own_keys
        sql = f"SELECT count(*) FROM {self.table} WHERE id >= {keys.start} AND id < {keys.stop}"
        batch_count, remainder = divmod(
            self.owner.query_rows(sql)[0][0], len(keys) // len(file.batches)
        )
        assert remainder == 0
        return int(batch_count)

    def load_file(self, file: InputFile, *, is_upsert: bool, is_killed: bool) -> None:
        writes, errors = [], []
        for index, batch in enumerate(file.batches):
            for key, row in batch.items():
                row = row if self.has_note else replace(row, note=None)
                live_row = self.live_rows.get(key)
                is_confirmed = key in file.confirmed_keys
                if is_upsert or not (is_confirmed or live_row):
                    writes.append((index, key, row))
                elif not is_confirmed and live_row != row:
                    errors.append("already exists")
        flags = ["--upsert"] * is_upsert + ["--ignore-extra-columns", "--timeout", TIMEOUT_SECONDS]
        is_killed &= bool(file.own_keys) and file.confirmed_batch_count < len(file.batches)
        with self.owner.start_command("load", *flags, self.table, file.path) as process:
            if is_killed:
                wait_until(
                    lambda: (
                        process.poll() is not None
                        or self.count_saved_batches(file) > file.confirmed_batch_count
                    )
                )
                process.kill()
            _, report = process.communicate()
        print(f"load {file} {is_upsert=} {is_killed=}: {process.returncode} {report}")
        if process.returncode > 0:
            assert process.returncode == 2, report
            assert any(message in report for message in errors), report
            return
        assert not errors
        batch_count = self.count_saved_batches(file) if file.own_keys else 1
        assert batch_count == len(file.batches) or process.returncode < 0
        file.confirmed_batch_count = batch_count
        file.confirmed_keys |= {key for batch in file.batches[:batch_count] for key in batch}
        for index, key, row in writes:
            if index < batch_count:
                self.save_row(key, row)

    def run_load(self) -> None:
        generator = self.generator
        is_new = not self.files or generator.random() < 0.25
        file = self.create_file() if is_new else generator.choice(self.files[-3:])
        is_upsert, is_killed = generator.random() < 0.25, generator.random() < 0.6
        self.load_file(file, is_upsert=is_upsert, is_killed=is_killed)

    def insert_row(self) -> None:
        key, amount = self.generator.choice(SHARED_KEYS), self.generator.randrange(2)
        note = ", note" * self.has_note, ", 7" * self.has_note
        self.run_sql(f"""INSERT INTO $t (id, day, amount{note[0]})
                         VALUES ({key}, '{self.format_day(key)}', {amount}{note[1]})
                         ON CONFLICT DO NOTHING""")
        if key not in self.live_rows:
            self.save_row(key, Row(amount, 7 if self.has_note else None))

    def update_row(self) -> None:
        key, amount = self.generator.choice(SHARED_KEYS), self.generator.randrange(2)
        self.run_sql(f"UPDATE $t SET amount = {amount} WHERE id = {key}")
        if key in self.live_rows:
            self.live_rows[key] = replace(self.live_rows[key], amount=amount)

    def delete_rows(self) -> None:
        keys = self.generator.sample(SHARED_KEYS, 3)
        self.run_sql(f"DELETE FROM $t WHERE id IN {tuple(keys)}")
        for key in self.live_rows.keys() & keys:
            del self.live_rows[key]

    def change_columns(self) -> None:
        self.run_sql(f"ALTER TABLE $t {'DROP note' if self.has_note else 'ADD note INT'}")
        self.has_note = not self.has_note
        self.live_rows = {key: replace(row, note=None) for key, row in self.live_rows.items()}

    def change_retention(self) -> None:
        self.has_long_retention = not self.has_long_retention
        days = LONG_RETENTION_DAYS if self.has_long_retention else SHORT_RETENTION_DAYS
        option = f"(retention_days = {days})"
        self.run_sql(f"ALTER TABLE $t CONSENT TO {option}; ALTER TABLE $t SET {option}")
        for key in filter(self.is_expired, OLD_KEYS):
            self.live_rows.pop(key, None)

    def check_rows(self) -> None:
        note = "note" if self.has_note else "NULL"
        sql = f"SELECT id, amount, {note} FROM {self.table} WHERE id < 10000 ORDER BY id"
        expected = [[key, row.amount, row.note] for key, row in sorted(self.live_rows.items())]
        assert self.owner.query_rows(sql) == expected


@pytest.mark.parametrize("seed", SEEDS)
def test_loads_follow_the_model(owner: User, tmp_path: Path, seed: int) -> None:
    history = History(owner, tmp_path, seed)
    weights = {
        history.run_load: 10,
        history.delete_rows: 4,
        history.insert_row: 2,
        history.update_row: 2,
        history.change_columns: 1,
        history.change_retention: 1,
    }
    for run_step in history.generator.choices([*weights], [*weights.values()], k=STEP_COUNT):
        run_step()
        if run_step == history.run_load:
            history.check_rows()
