# After a large `DELETE`, the remaining rows are refused for memory

**Found by** an independent tester of mutations (a model).

**How it shows.** A load of 600,000 consecutive ids is deleted from a table with 10 other rows. `SELECT *` and `GROUP BY id` then fail with `its final step needs 1684 MiB of memory`. Both worked before the deletion, and 250,000 deleted rows were too few.

**Cause.** `choose_table_cuts` in `crates/witness/src/splitting.rs` skips each key whose count cancels, so a run of deleted keys becomes one range of any size.

**Open.** Nothing compacts retractions, so without a retention the refusal lasts.

**Test.** `test_rows_that_remain_after_a_large_delete_can_be_read` in `tests/test_known_issues_large_tables.py`.
