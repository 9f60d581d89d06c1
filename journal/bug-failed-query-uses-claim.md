# X21, J30: a failed breakdown uses up its claim, and its retry is denied

**Open.**

**Found by** developers (models), by reading. An independent tester of grants (a model) showed it on real nodes.

**Symptom.** A buyer's first `GROUP BY firm` times out. One row arrives. The retry is denied, although the buyer never received a breakdown, and faults are promised to cause no denial. The owner can reset the claim with a `GRANT AGGREGATE` without options.

**Cause.** The client records the claim in the ledger, with the table's row count, before it sends the query. A retry at another row count is a second breakdown.

**Why it is open.** No fix was tried. The ledger cannot know that no coordinator delivered the answer, and a buyer that could release a claim on its own word would get two breakdowns to subtract. Answering at the claimed version would break the 10 s bound.

**Test.** `test_failed_breakdown_can_be_retried_after_an_append`, which is expected to fail.
