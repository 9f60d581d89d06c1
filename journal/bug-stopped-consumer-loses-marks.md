# A run that ends with SIGINT or an invalid message does not save its marks

**Found by** an independent tester of the Kafka fixes (a model).

**Symptom.** The run has read a tombstone, which the retention then deletes. The next run [reports it as an unread message](bug-read-offsets-reported-as-deleted.md), and exits with 2.

**Cause.** `dispatch_messages` skips its last `save_marks` after an error or a cancellation.

**Open.** No row is lost, and `--allow-deleted-messages` continues the feed.

**Test.** `test_tombstone_before_an_invalid_message_counts_as_read` in `tests/test_known_issues_kafka.py`. It depends on no periodic mark being saved before the invalid message.
