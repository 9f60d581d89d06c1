# With a primary key, a repeated load restored deleted rows

**Found by** several independent testers (models).

**Symptom.** A job that loaded a directory again undid every erasure, with exit code 0. After an `UPDATE` it failed with 23505 instead.

**Cause.** Such a load was recognized only by equal live rows.

**Failed attempt.** A load skipped all rows up to the last one that had its id. That [omitted rows that were never saved](bug-keyed-load-skips-unsaved-rows.md). It also still restored rows that the load had shared with another, that a concurrent run had saved, or whose file had another id after a change of columns.

A session with each load's progress was considered. It would use one of the writer's 90,000 sessions for good, and a batch of only equal rows could not advance it.

**Fix.** Each row is decided by itself, in the state that its batch names, so concurrent and resumed runs agree.

| The key has | The row is |
|---|---|
| A live or retracted row with the load's id, under any earlier schema | Skipped |
| An equal row of another load that was retracted after this load first skipped an equal row | Skipped. If the key and that load have no live row, the load fails: the deletion may have been meant only for the other load. `--upsert` saves it |
| Another live row | Skipped if equal; otherwise 23505 |
| None of these | Saved. Expired rows and retractions do not count, so a longer retention admits them again |

For the second case, `RecordKeyedLoad` stores the id of the table's next retraction in a fingerprint. The first version did not compare the retracted row's values. An independent tester (a model) showed that a resumed load then omitted a row for good, once the user had deleted the conflicting one. The second version took NULL in an added column as equal to any value, and another tester showed the same loss with it. All values must now be equal, so a shared row is restored if the file has values for a column that was added since.

**Limits.** An [upsert records nothing](bug-load-after-upsert-restores-row.md). Format 4 has no second case, and restores such rows. Loads of release 0.4.0 had random ids, so their rows count as another load's. A deleted row that has also expired is saved again after a longer retention.

**Cost.** A load's index also keeps the writer's unexpired retractions. A file with equal rows takes one transaction and one fingerprint. After a change of columns, a file is read again for each other reading.

**Tests.** In `tests/test_upserts.py`, from `test_a_repeated_load_restores_no_row` to `test_a_new_load_saves_the_rows_of_a_deleted_load`.
