# `consume --upsert` can keep the older row of a key that changes its partition

**Found by** an independent tester of other systems' bug reports (a model).

**How it showed.** Ten keys got a second revision in another partition, and five kept the first.

**Cause.** Partitions are saved independently, and Kafka has no order between them.

**Fix.** Open. Merging by timestamp would order only the messages of one flush: a partition can lag or resume later, and a row stores neither its partition nor its timestamp.

**Cost.** None.

**Test.** `test_upsert_keeps_the_last_row_of_a_key_that_changes_its_partition` in `tests/test_kafka_faults.py`.
