# A deletion before a feed's first run stops the feed in format 4

**Found by** an independent tester of the Kafka fixes (a model).

**Symptom.** A partition lost its messages to the retention before the feed existed, and has had none since. Once another partition has a row, each run exits with 2 and reports deleted messages. The previous release continued.

**Cause.** [A fix](bug-deletion-in-partition-without-rows.md) added `has_rows` to `find_unread_offsets`, so a partition without a row or a [mark](source-marks.md) must start at 0. Format 4 stores no marks.

**Open.** No row is lost. The feed needs `--allow-deleted-messages` in every run in format 4, and once in format 5.

**Test.** `test_deletion_before_the_first_run_is_no_error_in_format_4` in `tests/test_known_issues_kafka.py`.
