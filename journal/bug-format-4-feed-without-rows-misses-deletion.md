# In format 4, a feed without any row does not report deleted messages

**Found by** an independent tester of the Kafka fixes (a model).

**Symptom.** A topic is empty in the first run. It gets 5 messages, and the retention deletes 3. The next run saves 2 and exits with 0.

**Cause.** Format 4 stores nothing for such a feed, so `find_unread_offsets` takes each run for the first, which may start at the earliest message.

**Open.** In format 5, the first run saves [marks](source-marks.md), and the next reports the deletion.

**Test.** `test_deletion_in_a_feed_without_rows_is_an_error_in_format_4` in `tests/test_known_issues_kafka.py`.
