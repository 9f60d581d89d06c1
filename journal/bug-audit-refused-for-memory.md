# Lead: `AUDIT VIEW` of a full segment was refused at the default budget of one thread

**Partly fixed.**

**Found by** an independent tester (a model).

**Symptom.** The audit of a default index of 1,048,576 rows needed 659 MiB, and a node with 1,024 MiB allows a job 409 MiB. Nodes with 2,048 MiB audited a similar table.

**Cause.** An audit proves a whole unit in one job. Its estimate also included 192 MiB of hash tables that only a materialized view needs.

**Fix.** The estimate omits them for an index, and counts each input at its real width in place of 8 bytes. An audit that still does not fit uses a [compact tree](compact-trees.md).

A first version passed only because its test had lost the table's measure when it was moved. An independent tester (a model) reported that as N65, and the measure is restored.

**What remains.** Each `INTEGER` measure in an index adds about 36 MiB to the one job. So the audit of a wide table's index still needs a larger budget: 467 MiB for a job with 12 measures. Lifting that needs an audit in several proofs. `test_index_of_a_wide_table_can_be_audited` is expected to fail.

**Test.** `test_view_of_a_full_segment_can_be_audited`.

**Cost.** None for an audit that fitted before.
