# After a kill and a deletion, a Kafka feed could not continue

**Found by** an independent tester of the connectors (a model).

**Symptom.** A kill left one lane ahead, and the retention deleted messages between both positions. Every run failed with "the input differs", also with `--allow-deleted-messages`.

**Cause.** A restart replays the records between the lanes' positions, to learn which lane each row took. That depends on the feed's current day, and so on the deleted rows.

**Fix.** A consumer sends a row only if its unconfirmed rows all have one current day or one lane. Each remaining row then has a known lane. If records are missing, a restart saves those of the lagging lane without comparing digests. It compares the last saved message instead of the one before the earlier position.

| Rejected | Why |
|---|---|
| Continue only if all those records are deleted | The first fix. Compaction never deletes all |
| Try every current day between both positions | Up to 15 rows can stay ambiguous, and a guess repeats or loses them |

**Cost.** A consumer waits for its unconfirmed rows when the current day changes beside a late row. A feed that the previous release left in that state, across such a change, still stops until those records are deleted or skipped.

**Test.** `interrupted_runs_save_each_remaining_record_once_despite_deletions` in `crates/client/src/write/feed_cursor.rs`.
