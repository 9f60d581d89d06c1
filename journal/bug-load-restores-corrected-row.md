# A repeated keyed load restores a deleted row that an `UPDATE` had made equal

**Open.** Found by an independent tester who checked records of clients under faults (a model).

**Symptom.** A load that shares a row is killed, and another write takes one of its remaining keys. The user updates that row to the file's values, finishes the load, and later deletes the row. Repeating the load saves it again, as in 0.4.0.

**Cause.** [`find_outcomes`](bug-keyed-load-restores-deleted-rows.md) compares only the key's first retraction after the load's record, which is the version before the `UPDATE`. Comparing all later ones is untried.

**Test.** `test_a_repeated_load_restores_no_row_that_was_updated_to_its_values` is expected to fail, unless the load ends before the kill.
