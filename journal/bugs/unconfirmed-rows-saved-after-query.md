# J31: Unconfirmed rows can be saved after a query has missed them

- **Found by:** a review of the documented limits (a model).
- **Symptom:** With two of four clusters paused, an `append` timed out with 2,048 rows saved and 8,192 unconfirmed. After the clusters resumed, a query counted 2,048 rows, and 1.3 s later 8,192. A user who resends what the first query lacks duplicates rows. With `allow_duplicates=False`, a retry gave exactly the 60,000 rows. A stream's unconfirmed rows were saved too.
- **Cause:** A signed batch stays valid until its session expires. A stream and a default `append` have random sessions, so a retry cannot recognize them. The error of a stream said only that a query shows the outcome.
- **Fix:** At first only the error and the manual said so. From format 5 on, the next query or write with the same key and `state_dir` first voids those batches with a [fence](../write-fences.md), which lists what remains.
- **Other machines** have no marker, so a write that times out now sends a fence itself, and waits 1 s for it. If the chain has stopped, the validators keep the fence for 5 minutes and execute it when they resume.
- **After an outage,** an independent tester of that fix (a model) still found rows behind another machine's `DELETE`, in 1 to 3 of 32 tables. There were four causes. Hedging spent the second on two paused clusters, so the fence now goes to all validators at once. The first block after an outage evicted every record older than 20 s, so fences now stay until they expire. A restarted validator had an empty mempool, so peers now announce the fences that are pending for 1 s. And appends preceded a fence in its own block, so up to 128 fences now go first. Sending pending fences again, instead of their digests, was rejected for its quadratic number of messages.
- **Format 6** replaces that fence and those four rules: [each batch expires](../batch-preconditions.md).
- **Open:** Until its timeout, a killed or cancelled write can follow a `DELETE` or query from another `state_dir`.
- **Tests:** `test_timed_out_insert_does_not_follow_a_delete`, `test_timed_out_writes_do_not_follow_a_delete_from_another_machine` and `test_query_voids_a_killed_pipe_but_not_a_running_one`. For the outage: `a_timed_out_write_does_not_follow_a_read_from_another_machine`. `test_killed_insert_does_not_follow_a_delete_from_another_machine` is expected to fail.
