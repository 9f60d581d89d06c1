# `consume` ignores `--timeout` if a partition cannot be fetched

**Found by** an independent tester of the Kafka fixes (a model).

**Symptom.** A partition's only replica goes down during a run, and another broker still answers metadata requests. `consume --until-end --timeout=5` still ran after 75 s, with 3 of 40 rows and no message. The same fault at the start gives exit code 4.

**Cause.** `poll_messages` ignores transport errors and relies on the check of the topic, which needs only one broker. `read_until_end` has no deadline for a partition with unread offsets.

**Open.** The previous release has it too.

**Test.** `test_until_end_times_out_if_every_fetch_fails` in `tests/test_known_issues_kafka.py`. Its broker refuses each fetch. On a busy machine, another request can time out first.
