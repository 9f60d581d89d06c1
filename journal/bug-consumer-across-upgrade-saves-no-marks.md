# A consumer that runs across the upgrade to format 5 saves no marks

**Found by** an independent tester of the Kafka fixes (a model).

**Symptom.** `consume` starts in format 4, saves rows in format 5, and is stopped. Its topic, which had 0, 1 and 2, is replaced by one with 100, 101, 2 and 103. The next run exits with 0, and the table has 0, 1, 2 and 103. If such a consumer has read a tombstone that the retention then deletes, `ALTER TABLE ADD COLUMN` ends it with a false report of deleted messages.

**Cause.** `SourceMarks::open` sets `is_persistent` once. A later `open` in format 5 reads the empty state, and drops the [marks](source-marks.md) in memory with the topic's id.

**Open.** A consumer that starts after the upgrade is not affected.

**Test.** `test_consumer_records_its_topic_after_an_upgrade` in `tests/test_known_issues_kafka.py`. It shows the first symptom, unless the consumer reopens its feed after the upgrade.
