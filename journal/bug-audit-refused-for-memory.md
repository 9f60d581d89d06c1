# Lead: `AUDIT VIEW` of a full segment is refused at the default budget of one thread

**Open.**

**Found by** an independent tester (a model).

**Symptom.** The audit of a default index of 1,048,576 rows needs 659 MiB, and a node with 1,024 MiB allows a job 409 MiB. Nodes with 2,048 MiB audited a similar table.

**Cause.** An audit proves a whole unit in one job.

**Why it is open.** No fix was tried. It needs an audit that is divided into several proofs.

**Test.** `test_default_index_of_a_full_segment_can_be_audited`, which is expected to fail.
