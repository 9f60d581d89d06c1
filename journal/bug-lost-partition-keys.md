# Four ways to lose a partition's key

**Found by** independent testers of daily work and of the clients (models).

| Symptom | Cause | Fix |
|---|---|---|
| A key that the table lacks was ignored if it had no sibling and a plain directory lay below it | `port=B/bucket/0.csv` has the form of `/home/user=ann/exports/0.csv`, and `load` guessed | It is an error like any other such key. `--ignore-extra-columns` or `--no-partitions` decides, which also [fixes the load's id](bug-sibling-directory-repeats-load.md) |
| `--create` omitted the column if the file was a named pipe | Its copy was made without its keys | The copy has them |
| A relative path inside a linked `key=value` directory had no key | `path::absolute` resolves the working directory's links | The keys of `PWD` are added, if that leads to the same file. A file that was loaded without them is refused |
| The advice for an interrupted `--allow-duplicates` load, to send the file through a pipe, stored NULL | A pipe has no path | `--skip-rows` and `--skip-ranges` resume the file itself |

That advice also repeated rows if the file had a shell's line or a skipped JSON object, which only a stream counts as a row. The error now has a stream's numbers.

**Rejected.** Using only `PWD` would lose the key of a plain link to a partition.

**Cost.** A load below `/home/user=ann` needs one of those flags.

**Limits that break no promise.** A `TIMESTAMP` ignores an offset as in PostgreSQL, and no column can hold NaN. The files of a partitioned frame do not store its `RangeIndex`, so a table with that column reports it as missing.

**Tests.** `test_table_from_a_named_pipe_has_its_partition_column`, `test_relative_path_in_a_linked_partition_keeps_its_key` and `test_advice_for_an_interrupted_copy_of_a_partition_adds_each_row_once` in `tests/test_load_checks.py`. `test_key_above_a_plain_directory_is_not_ignored` in `tests/test_load_partitions.py`.
