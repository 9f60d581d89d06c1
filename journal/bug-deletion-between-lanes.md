# After a kill and a deletion, a Kafka feed could not continue

**Found by** an independent tester of the connectors (a model).

**Symptom.** A kill left one lane ahead, and the retention deleted messages between both positions. Every run failed with "the input differs", also with `--allow-deleted-messages`.

**Cause.** A restart replays the records between the lanes' positions, to learn which lane each row took. That depends on the feed's current day, and so on the deleted rows.

**Fix.** A consumer sends a row only if its unconfirmed rows all have one current day or one lane. Each remaining row then has a known lane. If records are missing, a restart saves those of the lagging lane without comparing digests. It compares the last saved message instead of the one before the earlier position.

| Rejected | Why |
|---|---|
| Continue only if all those records are deleted | The first fix. Compaction never deletes all |
| Always wait | A tester's backlog of 300 days took 124 s instead of 3 s |
| Try every current day between both positions | Up to 15 rows can stay ambiguous, and a guess repeats or loses them |

**Cost.** A consumer waits for its unconfirmed rows when the current day changes beside a late row, at most 8 times and then once in 10 s.

**What remains.** A faster backlog is sent without waiting, as the previous release sent everything. If such a run is killed between its lanes and only some of those records are deleted, the feed stops until all are deleted or skipped. It saves nothing wrong.

**Test.** `interrupted_runs_save_each_remaining_record_once_despite_deletions` in `crates/client/src/write/feed_cursor.rs`. The next test there is the expected failure.
