# J37: an interrupted load left dictionary values without rows

**Found by** a developer (a model). The fix is ported from [8de29e5](refused-work.md), whose figures these are.

**Symptom.** Ctrl-C on a load with 250,000 new values left 54,614 of them without a row. They are never freed, and count toward the dictionary's limit.

**Cause.** A load encodes a whole segment before it reserves a lane, and encoding registered the values.

**Fix.** A batch is packed with provisional codes, and its values are registered just before it is sent. An abort still sends the batch whose registration has started. No more are registered while 4,096 values have no saved row.

**What remains.** A killed process or an outage can leave 4,096 values, or one batch's. Two concurrent writers can both pass the check of the limit.

**Tests.** `an_aborted_load_registers_only_the_values_of_its_saved_rows` and `a_load_whose_rows_are_not_saved_stops_registering_values`.

**Cost.** Batches with many new values wait for each other: that load took 18.9 s in place of 11.2 s.

**Expected failure.** `test_concurrent_load_above_the_dictionary_limit_adds_no_value`, which depends on a race.
