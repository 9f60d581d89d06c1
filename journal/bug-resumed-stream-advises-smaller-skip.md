# D17: a resumed stream advised a smaller `--skip-rows`

**Found by.** An independent tester of the clients and connectors (a model).

**How it showed.** A download that was cut off earlier the second time led to 26,120 rows instead of
20,000.

**Cause.** Only the skipped rows that were read counted as saved.

**Fix.** All rows to skip count as saved from the start, and an input that ends within them is an
error.

**Test.** `test_skipped_rows_stay_in_the_advice` in `tests/test_load_advice.py`.

**Cost.** None.
