# A pipe with new dimension values hung until its timeout

**Found by** an independent tester (a model), once beside feeds, and then in 3 of 9 runs without any fault.

**Symptom.** `load t -`, with or without `--feed`, stopped for its whole `--timeout` and failed with "timed out before any node answered". Its error listed the saved rows correctly. To reproduce it on four nodes, run three pipes into one table, each of which writes five rows with a new dimension value every 40 ms.

**Cause.** `RowCollector::read_flushes` reads the table's definition for several flushes at once, in a buffered stream. Its consumer does not poll that stream while it submits a flush. A suspended read can hold the asynchronous lock of a dictionary that has grown, and the registration of the flush's values waits for the same lock.

**Fix.** `TableEncoder::read_current_definition` spawns the read, so it proceeds without being polled. `test_concurrent_pipes_with_new_dimension_values_finish` runs nine such pipes.
