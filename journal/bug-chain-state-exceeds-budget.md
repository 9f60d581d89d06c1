# H11, H12, J10: empty tables and dictionaries take every node past its memory budget

**Open.**

**Found by** an independent tester of resource limits (a model).

**Symptom.** With a budget of 1,024 MiB, 900 empty tables of 256 timestamps took every node to 2.2 times its budget, and 149 MB of dimension values past twice. With 256 MiB, 160 such tables took a node to 415 MiB.

**Cause.** Every node keeps the whole chain state in memory, outside the [memory pool](memory-pool.md). That includes dictionaries and the definitions of default indexes. Their quotas are for each table, and know nothing of a node's budget. The share of each structure was not measured.

**Why it is open.** [Retained dictionaries are smaller](bug-registrations-stall-chain.md) than they were, and the case of H12 then peaked at 903 of 1,024 MiB in one run. Nothing bounds larger ones. No fix for the rest was tried: it needs state on disk, or a limit for the whole network.

**Test.** `test_empty_tables_stay_within_the_memory_budget`, which is expected to fail.
