# After a kill and a deletion, a Kafka feed could not continue

**Found by** an independent tester of the connectors (a model).

**How it showed.** A kill left one lane ahead, and the retention deleted messages between both positions. Every run failed with "the input differs", also with `--allow-deleted-messages`.

**Cause.** A restart replays the records between the lanes' positions, to learn which lane each row took.

**Fix.** Partial. If all of those records are deleted, as a retention eventually does, the flag gives up the lagging lane's rows. It is open if only some are, as after compaction: a row's lane depends on the days of the deleted rows, so a guess could repeat or lose it. The feed stops, and saves nothing wrong.

**Cost.** None.

**Test.** `a_feed_continues_after_the_deletion_of_all_records_between_its_lanes` in `crates/client/src/write/feed_cursor.rs`. The next test there is the expected failure.
