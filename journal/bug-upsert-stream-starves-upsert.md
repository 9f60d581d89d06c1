# A writer's upsert stream starves its larger upserts

**Found by** an independent tester of the write path (a model).

**How it shows.** Beside a stream of 50 upserts a second, an upsert of 20,000 other rows by the same key times out after 30 s. It takes 1 s if another key runs the stream. One-row statements succeed.

**Cause.** Each attempt of `save_batch` needs an unchanged version of the writer's keys, and the stream changes it before a large batch is ready.

**Open.**

**Test.** `test_large_upsert_succeeds_beside_its_writers_stream` in `tests/test_known_issues_large_tables.py`. It depends on timing.
