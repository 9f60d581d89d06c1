# A file whose rows had expired was skipped after a longer retention

**Closed** by [load records](../load-records.md), which replace the mechanism below. Its tests are in `tests/test_repeated_loads.py`, `test_upserts.py` and `test_expired_rows.py`.

**Found by** an independent tester of the core (a model).

**Symptom.** A file's rows expired at once. After the owner lengthened the retention, `load` skipped them as saved and succeeded.

**Cause.** Neither a load's id nor its entries in the ledger say under which `first_day` it was saved.

**First attempt.** A load compared its rows of each day with the writer's live rows, and failed if some were missing. The counts proved nothing in a mutable table, or if the writer's other rows made up for the missing ones. Failing on exact evidence alone would have stopped a job that loads a directory until the rows left the longer retention too.

**Fix.** From format 5 on, a load's sessions and fingerprints have the cohorts of their rows. A cohort's `first_day` then tells exactly which skipped rows have expired. A further load for each such segment saves its rows before that day again, under the same `load_id`. Its id follows from the first one's and an index, so it is resumed and skipped in the same way, and its row count tells which rows it has. A [keyed load](keyed-load-restores-deleted-rows.md) sees each row, and saves them.

**Second attempt.** An independent tester of this fix (a model) showed three flaws of its first version. The further load had no index, so it failed for good once the cohort's first day had advanced and the retention grew again. A mutable table failed on the cohort alone, which no remedy changes, and so stopped a directory's job. In format 4, one `DELETE` after any removed cohort gave a false error.

**Deletions.** A cohort with a deletion or an update was still checked by the counts. A load's origin now also has the cohort's first day when it was saved. Earlier rows were never live, so nobody can have deleted them, and they are saved again. So are later ones, if every retraction of their cohorts is still stored and none has an expired day: the row roots of the retraction lanes show that. Otherwise the counts still decide, because nobody can tell which of the expired rows were deleted. Failing whatever the counts was built and undone: an independent tester (a model) showed that one unrelated `DELETE` then stopped a directory's job until its files were moved. A refusal needs a remedy that the next run can see, and rows that are loaded again by hand look like any others. `test_other_rows_do_not_hide_ones_that_expired_with_a_deleted_row` is expected to fail.

**Following the advice.** An independent tester of that change (a model) loaded the named days by hand. The file's next run then restored a segment that shared one of those days, and so repeated its rows. Segments of never-live rows had the same fault before. Now a segment is restored only if its missing days precede every segment that the counts decide. Restoring none at all was tried first, and let other rows hide far earlier ones (`test_rows_that_were_loaded_again_as_advised_are_not_restored`).

**Limits.** Some segments are still checked by the counts, as are those that reach their days, so the writer's other rows can hide missing ones: those saved in format 4, across a change of the retention, or in a cohort of which a deleted or updated row has expired. With both an unknown cohort and deletions, only the days that a stored cohort has expired are counted.

**Tests.** In `tests/test_expired_rows.py`, from `test_repeated_load_restores_rows_that_expired_too_early` to `test_format_4_names_the_rows_that_it_cannot_save`.

**Cost.** A fingerprint takes 20 more bytes of memory. Once a table's retention has changed, a repeated load reads the state up to twice more for each segment and each further load, and a restored file once more. A segment with once-live expired rows in a cohort with deletions also reads the table's row roots.
