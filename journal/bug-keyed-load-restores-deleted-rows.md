# With a primary key, a repeated load restored deleted rows

**Found by** several independent testers (models).

**Symptom.** A job that loaded a directory again undid every erasure. After an `UPDATE` it failed instead.

**Cause.** Such a load was recognized only by equal live rows.

**Fix.** Deleted rows stay stored with their load id, which is now derived from the file. A load saves its rows in order, so it skips all rows up to the last one that has its id. `--upsert` still applies every row, since it must undo later changes.

A session that never expires would record the same. But only reservations of bulk lanes become fingerprints, so each file would use one of the writer's 90,000 sessions for good.

**Test.** `test_a_repeated_load_keeps_its_id_and_restores_no_row`.

**Cost.** A second reading of the file. A load is not recognized if 0.4.0 saved it, or if it skipped all of its rows; nor are equal rows that it skipped after its last saved one.
