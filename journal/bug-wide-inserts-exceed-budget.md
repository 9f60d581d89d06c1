# Wide inserts took a node past its memory budget

**Found by** an independent tester of the write path (a model).

**Symptom.** Eight pipes wrote 16,384 rows each into four tables of 256 `TEXT` columns. Nodes with a budget of 512 MiB passed 700 MiB of anonymous memory.

**Cause.** A lane reserved a batch's packed size, but each check of a batch and each build of a chunk unpacked up to 128 MiB, on four threads or more. [An earlier fix](bug-wide-block-exceeds-budget.md) covered only the builder of blocks.

**Fix.** Jobs that unpack 16 MiB or more wait for a share of 20% of the budget, one for streaming lanes and one for bulk lanes. A larger job runs alone. These are no consumers of the memory pool, whose limit for proposals the packed rows already use, so the resident size must still make caches and proofs yield.

**Cost.** The tester's script, alternately three times each on a busy machine. The old build is a release build, and the new one a development build.

| | Highest node, MiB | Whole script, s |
|---|---|---|
| Before | 726, 714, 747 | 35, 30, 29 |
| After | 475, 496, 472 | 36, 37, 29 |

**Test.** `wide_batches_are_unpacked_one_at_a_time_under_a_small_budget` in `crates/ingest/src/executor.rs` checks only the limit. The script depends on timing, and needs eight busy writers.
