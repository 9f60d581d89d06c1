# `consume --upsert` could keep the older row of a key that changed its partition

**Found by** an independent tester of other systems' bug reports (a model).

**Symptom.** Ten keys got a second revision in another partition, and five kept the first. Keys move like that when a topic gains partitions.

**Cause.** Partitions were read and saved independently.

**Fix.** An upsert merges the partitions by the timestamps of their next messages. After each fetch it reads every partition's end, and a message waits while a partition has only unread ones. The last row of a key in a merge is sent only after its rows in other partitions are confirmed, so no kill can leave an older row to be replayed over it.

| Rejected | Why |
|---|---|
| Sort each flush | A partition can lag or resume later |
| Omit the replaced rows | After a kill, one is replayed if its partition's position has not passed it |
| Confirm each row of a key before its next | A hot key without a fixed partition would take a round trip through consensus for each message |
| Store the timestamp with the row | It needs a column |

**What remains.** Kafka has no order between messages of different partitions whose timestamps are equal, or contradict the order within a partition.

**Cost.** With `--upsert` and several partitions: a request to each leader for each flush, up to 128 MiB of waiting messages, and no progress while one partition is unreachable. Keys that alternate between partitions are saved in many small batches.

**Tests.** `test_upsert_keeps_the_last_row_of_a_key_that_changes_its_partition` and the next in `tests/test_kafka_faults.py`.
