# A key's first write follows its `DELETE` if its fence was rejected

**Found by** a review of the code (a model), and then shown on real processes.

**Symptom.** A key's first `INSERT` was killed while it was queued, and one candidate was paused. The owner revoked the key, which ran a query, and then granted it again. Its `DELETE` of that row reported 0 rows, and the row was saved after the candidate resumed, in 4 of 4 runs. Without the pause or the revocation, it was not saved.

**Cause.** The ledger rejects the [fence](../write-fences.md) of a key that has no contribution and cannot write, because any key could otherwise add permanent entries to any table. The client removed its marker anyway, so it sent no fence after the new grant.

**Fix.** A marker that is less than an hour old outlasts a rejected fence, unless the table is deleted. The first statement after a new grant then voids the batches.

**Cost.** From format 6 on, the marker lasts only until [its batches expire](../batch-preconditions.md). Until then, each statement of the key with that `state_dir` waits for one more transaction.

**Open.** While its fence is rejected, the key's statements void nothing. So a chunk that was signed before the revocation, or a batch that a new grant admits before the key's next statement, can be saved after a query has missed it. By reading, the same holds for a key that relies on a `PUBLIC` grant at the state limit. A fix needs an entry that expires, which is a new encoding, and was not tried.

**Tests.** `a_rejected_fence_is_sent_again_after_a_new_grant`. `an_unconfirmed_first_write_does_not_follow_a_statement_of_its_revoked_key` is expected to fail.

**Measured cost.** An independent tester of the fix (a model) had a `REVOKE` refuse a key's first write. Through a proxy, that key's queries on other tables then took 201 ms instead of 3, and priced ones about 1 s instead of 25 to 55 ms. None failed. The fix stays, since it prevents a row after its `DELETE`. Skipping a fence that the state would reject was not tried.
