# load skips rows that a table's first retention expired

**Found by** an independent tester of the fixes of retention, loads and margins (a model). Release 0.4.0 has it too.

**Symptom.** After a longer retention, the load exits with 0 and reports three rows, of which queries return one.

**Cause.** The check of [skipped, expired rows](bug-expired-load-is-skipped.md) adds `undated_live_count`, which still counts them.

**Open.** `test_load_skips_no_row_that_a_first_retention_expired` is expected to fail.
