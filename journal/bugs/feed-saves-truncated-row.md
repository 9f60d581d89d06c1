# A feed saved a truncated row that its file did not have

**Closed** by [load records](../load-records.md), which replace the mechanism below. Its tests are in `tests/test_repeated_loads.py`, `test_upserts.py` and `test_expired_rows.py`.

**Found by** an independent tester of daily work with the clients (a model).

**Symptom.** A producer had flushed `119990,12` of `119990,12345` when `load` checked the file. The load failed, because the file changed. `load --feed` then saved both rows.

**Cause.** A feed [finishes the earlier load](advice-repeats-grown-file.md) of its file's start, and did so with the last row, which it knew to be truncated.

**Fix.** It omits that row, unless the ledger has a reservation for it.

**Rejected.** Always omitting it: a session whose saved batches the load does not send again fails or times out.

**Limit.** A load that has reserved the row has read it unchanged, and may have sent it. The row is then saved in both forms, as after a finished load.

**Cost.** One state read for a feed with such a row.

**Test.** `test_feed_saves_no_truncated_row_of_a_failed_load` in `tests/test_load_checks.py`.
