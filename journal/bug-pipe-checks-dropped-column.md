# An open pipe still checks a dropped column

**Found by** an independent tester of the fixes of column changes (a model).

**How it shows.** After `DROP COLUMN email`, which was `NOT NULL`, a running pipe stopped at a row without it, and advised skipping that row.

**Cause.** Its parser keeps the schema of its start.

**Fix.** The error names the change, and no longer advises skipping. A restart continues with that row.

**Open.** The pipe should continue. Its parser runs ahead on other threads, and keeps no text to read again.

**Test.** `test_pipe_loses_no_row_without_a_dropped_value` in `tests/test_column_changes.py`.
