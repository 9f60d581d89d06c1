# `--allow-deleted-messages` accepts a replaced topic whose id was not recorded

**Found by** an independent tester of the Kafka fixes (a model).

**Symptom.** In format 4, a topic is replaced by an uncompacted one that has a commit marker at the last saved offset. With the flag, `consume` exits with 0 and skips the messages before that offset, which still exist. By reading the code, an older feed's first run in format 5 does the same, and records the new id.

**Cause.** `find_unread_offsets` takes the flag as proof that compaction removed the last saved message, and does not ask the broker whether the topic is compacted.

**Open.** [Some feeds of format 4](bug-old-deletion-stops-format-4-feed.md) need the flag in every run.

**Test.** `test_deletion_flag_does_not_accept_a_replaced_topic` in `tests/test_known_issues_kafka.py`.
