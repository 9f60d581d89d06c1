# A prepared statement skips the time zone check after a change of type

**Found by** an independent tester of daily work with the clients (a model).

**How it shows.** With `TimeZone=Asia/Tokyo`, a `DELETE` that was prepared for a `TIMESTAMP` column runs in UTC on the `TIMESTAMPTZ` that replaced it, and removes a wrong row.

**Cause.** The check uses the description from the Parse message, and the statement uses the current columns.

**Open.** Each execution should be described again, as an unprepared one is. A pipelined `INSERT` can use its buffer's columns, which are [checked when it is saved](bug-pipeline-keeps-old-columns.md).

**Test.** `test_prepared_statement_checks_the_zone_of_a_new_type` in `tests/test_column_changes.py`.
