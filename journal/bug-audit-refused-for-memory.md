# Lead: `AUDIT VIEW` of a full segment was refused at the default budget of one thread

**Found by** an independent tester (a model).

**Symptom.** The audit of a default index of 1,048,576 rows needed 659 MiB, and a node with 1,024 MiB allows a job 409 MiB. Nodes with 2,048 MiB audited a similar table.

**Cause.** An audit proves a whole unit in one job. Its estimate also included 192 MiB of hash tables that only a materialized view needs.

**Fix.** The estimate omits them for an index, and an audit that still does not fit uses a [compact tree](compact-trees.md).

**Test.** `test_default_index_of_a_full_segment_can_be_audited`.

**Cost.** None for an audit that fitted before.
