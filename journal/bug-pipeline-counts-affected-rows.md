# A failed executemany of UPDATEs lists the wrong rows as saved

**Found by** an independent tester of daily work with the clients (a model).

**Symptom.** The error says that rows 1 to 3 were saved after one statement that changed three rows. Resuming after them skips or repeats statements.

**Cause.** The proxy adds each statement's affected rows to the pipeline's position.

**Open.** No fix has been tried.

**Tests.** `test_failed_pipeline_of_updates_lists_only_statements_that_ran`, expected to fail.
