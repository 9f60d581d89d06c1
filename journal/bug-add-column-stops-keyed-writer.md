# `ADD COLUMN` ends a running load into a table with a primary key

**Found by** an independent tester of the write path (a model).

**How it shows.** A load into nine `BIGINT` columns exits halfway after a tenth is added, because nodes expect "at most 32768 rows".

**Cause.** A keyed writer limits a batch by its first schema, and declares the vector count of the current one. The nodes' limit halves when that count passes 64, 128 and so on.

**Open.** The limit should follow the schema of the state in which the keys were looked up.

**Test.** `test_keyed_writer_continues_with_smaller_batches` in `tests/test_column_changes.py`.
