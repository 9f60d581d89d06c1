# An ignored partition key changes a load's id

**Found by** an independent tester of the loader's fixes (a model).

**Symptom.** Equal files in `a/env=1/out` and `b/env=2/out` are loaded with `--ignore-extra-columns`. Repeating that without the flag adds one again, which 0.4.0 did not. A keyed file that is moved out of `env=prod/exports` restores its deleted rows.

**Cause.** Regressions of 261b9584. Under the flag, and with a primary key, the id covers an isolated key that the load otherwise ignores. Without the flag, the second file's copy index differs from that of its first run.

**Open; no fix was tried.** The commit stays, because without it documented loads below `env=prod/exports` are refused.

**Tests.** `test_equal_files_are_not_repeated_without_the_flag` and `test_moved_keyed_file_restores_no_deleted_row`, expected failures.
