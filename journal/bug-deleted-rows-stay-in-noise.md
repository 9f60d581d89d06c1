# After DROP COLUMN, deleted rows stay in the noise

**Found by** an independent tester of the [row keys](row-keys.md) (a model).

**Symptom.** Nine sums of the same 30 live rows had 8 values, which a buyer can average. It also found the day and the dimension of the deleted rows.

**Cause.** The row key still hashes a dropped column, while a retraction stores 0 in it. The two keys do not cancel. Format 4 has the bug only if its one seed column is dropped.

**Open.** The row keys stay, because format 4 gave the exact measures of all rows of any table. Two fixes are untried: leaving dropped columns out of the key, which changes every draw and needs new views; and keeping their values in retractions, which sends them to the nodes again.

**Test.** `test_rows_deleted_after_a_dropped_column_leave_the_noise`, expected to fail.
