# A file whose rows had expired was skipped after a longer retention

**Found by** an independent tester of the core (a model).

**Symptom.** A file's rows expired at once. After the owner lengthened the retention, `load` skipped them as saved and succeeded.

**Cause.** Neither a load's id nor its entries in the ledger say under which `first_day` it was saved.

**First attempt.** A load compared its rows of each day with the writer's live rows, and failed if some were missing. The counts proved nothing in a mutable table, or if the writer's other rows made up for the missing ones. Failing on exact evidence alone would have stopped a job that loads a directory until the rows left the longer retention too.

**Fix.** From format 5 on, a load's sessions and fingerprints have the cohorts of their rows. A cohort's `first_day` then tells exactly which skipped rows have expired. In an append-only table, a further load for each such segment saves them again. Its id follows from the first one's, so it is resumed and skipped in the same way, and it gets a further one after another longer retention. In a mutable table those rows may have been deleted, so the load fails and names their days. A [keyed load](bug-keyed-load-restores-deleted-rows.md) sees each row, and saves them.

**Limits.** A segment that was saved in format 4, or across a change of the retention, is still checked by the counts. Those now cover mutable tables and [rows from before the first retention](bug-first-retention-hides-skipped-rows.md), but the writer's other rows can hide missing ones.

**Tests.** `test_repeated_load_restores_rows_that_expired_too_early`, `test_load_of_a_mutable_table_names_expired_rows` and `test_format_4_names_the_rows_that_it_cannot_save`.

**Cost.** A fingerprint takes 40 bytes of memory instead of 20. Once a table's retention has changed, a repeated load reads the state up to twice more for each segment, and a restored file once more.
