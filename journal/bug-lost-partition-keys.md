# Three ways to lose a partition's key

**Found by** independent testers of daily work and of the clients (models).

**Symptom.** `--create` omits the column if the file is a named pipe. A relative path inside a linked `key=value` directory has no key. The advice for an interrupted `--allow-duplicates` load, to send the file through a pipe, stores NULL in it.

**Cause.** The copy of a pipe is made without its keys. `path::absolute` resolves the working directory's links. The advice ignores that a pipe has no path.

**Open.** No fix has been tried.

**Tests.** `test_table_from_a_named_pipe_has_its_partition_column` and `test_relative_path_in_a_linked_partition_keeps_its_key`, expected to fail. The advice has none.
