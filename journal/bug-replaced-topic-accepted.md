# A replaced topic was accepted

**Found by** an independent tester of the connectors (a model).

**How it showed.** Another cluster's topic had a tombstone or a transaction's marker at the last saved offset. `consume` skipped its earlier messages and exited with 0. A review had predicted the same for an equal message.

**Cause.** Only a row that arrived below the position was compared, and nothing else identified the topic.

**Fix.** The [source marks](source-marks.md) have the topic's id. Without an id, the last saved message must be equal, and may be absent only from a compacted topic.

**Cost.** A topic that was copied to another cluster with its offsets is refused too. A transaction at each start.

**Test.** `test_replaced_topic_is_refused_before_any_row` in `tests/test_kafka_faults.py`.
