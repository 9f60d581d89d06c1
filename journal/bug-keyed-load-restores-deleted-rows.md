# With a primary key, a repeated load restores deleted rows

**Open.** A fix was built and undone.

**Found by** several independent testers (models).

**Symptom.** A job that loads a directory again undoes every erasure, with exit code 0. After an `UPDATE` it fails with 23505 instead, before it saves any file of the command.

**Cause.** Such a load is recognized only by equal live rows. Nothing records that it has finished.

**Attempt.** Deleted rows stay stored with their load id, so a load skipped all rows up to the last one that had its id. That [omitted rows that were never saved](bug-keyed-load-skips-unsaved-rows.md), which is worse. An independent tester (a model) also showed three cases in which it still restored rows. They remain, and a fix must cover them:

- **Overlapping files.** A load leaves no trace of the rows that it skips as equal to another load's. If one of them is deleted, the next run saves it.
- **Concurrent runs.** One run pauses, another finishes the file, and a late row is deleted. The first run then saves that row again, so each batch must check the progress.
- **Changed columns.** After a change of a column's type, or `ADD COLUMN` for a field that `--ignore-extra-columns` had skipped, the file has another digest and `load_id`. All of its deleted rows are saved again, and live ones can fail with 23505. Other loads also look for the file's digests in earlier columns.

A fix needs a record of each load's progress in the state. A session that never expires would be one. But only reservations of bulk lanes become fingerprints, so each file would use one of the writer's 90,000 sessions for good.

**Tests.** `test_a_repeated_load_restores_no_row` and `test_a_repeated_load_skips_an_updated_row` are expected to fail. The three cases have no tests of their own.
