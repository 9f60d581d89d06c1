# A streamed row after tomorrow discards the valid rows before it

**Found by** independent testers of retention and of the clients (models).

**Symptom.** A pipe or an `executemany` reports the failure for row 1, and does not save the valid rows of that batch.

**Cause.** Streams and the buffer of `INSERT`s stop at an invalid writer, but not at an invalid day.

**Open.** No fix has been tried.

**Tests.** `test_pipe_saves_the_rows_before_one_after_tomorrow` and `test_pipeline_saves_the_rows_before_one_after_tomorrow`, expected to fail.
