# In format 4, a refused row leaves part of an `--upsert` file saved

**Open.**

**Found by** an independent tester of the fixes of mutations (a model).

**Symptom.** It takes a table with a primary key whose retention was [lengthened before format 5](bug-keyed-table-ignores-longer-retention.md). Row 3,001 of a file was within only the new retention, so it had to be refused. `load --upsert --dry-run` accepted the file. The load saved 2,048 rows, and its error named row 953. A pipe did not save the valid row before the refused one. A plain `load` of a file is right.

**Cause.** Only the writer's `count_expired_rows` has that rule, and the loader's check of rows does not. `KeyCheck::check_input` returns at once for an upsert, and `KeyedWriter::save_batches` counts rows from the start of its batch.

**Workaround.** Upgrade the network, repeat `SET (retention_days = N)`, and load the input again.

**Test.** None. It needs a network that stays in format 4, and the stored networks move to format 5 when their nodes start.
