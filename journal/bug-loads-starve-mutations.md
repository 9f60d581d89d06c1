# Loads into other tables starve `UPDATE`, `DELETE` and upserts

**Found by** an independent tester of limits (a model).

**How it shows.** While ten files are loaded into ten other tables, one-row mutations of a table of 100 rows take 29 s or time out. An `INSERT` takes 0.7 s. With a budget of 4,096 MiB the mutations take 2 to 5 s.

**Cause.** `handle_row_request` waits for `min(80 MiB, limit)` of `Consumer::BulkIngest`. Below a budget of 1,143 MiB that is the whole limit, so a search starts only when no bulk batch is queued. Batches use `try_reserve`, which ignores waiters.

**Open.**

**Test.** `test_update_succeeds_while_other_tables_are_loaded` in `tests/test_known_issues_large_tables.py`. It depends on timing.
