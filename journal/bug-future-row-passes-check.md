# A row after tomorrow passes the check of a file

**Found by** an independent tester of mutations and retention (a model).

**Symptom.** Under a retention, `--dry-run` accepts a file with a mistyped year. `load` saves the batches before it, and the corrected file then duplicates them.

**Cause.** `CheckedFile::check` knows only the schema. The day is first checked when a batch is drafted.

**Open.** No fix has been tried.

**Tests.** `test_dry_run_refuses_a_row_after_tomorrow`, expected to fail.
