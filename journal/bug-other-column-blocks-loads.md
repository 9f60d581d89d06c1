# N132: A write to another column makes two accepted loads block each other

**Open.** No fix was tried.

**Found by** an independent tester of the ledger's fixes (a model).

**Symptom.** Three loads shared 240,000 values of `x`. The first also had 250,000 of `y`, and was interrupted. After a fourth load added values of `y`, the other two waited 120 s or timed out, although all values fit. No row was lost.

**Cause.** `check_value_reservations` removes [the ended reservation](bug-overlapping-loads-deadlock.md) because `y` fits only without it. The two loads that overlapped it then count in full in `x`, and do not search for a new overlap.

**Test.** `a_write_to_another_column_does_not_block_overlapping_loads`, which is expected to fail.
