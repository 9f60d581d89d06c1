# N15: A distant node made a writer's receipts fall a minute behind

Found by an independent tester of the core (a model).

**Symptom.** With one node 400 ms away, the latency of 6 `INSERT`s a second grew to 59 s, although their rows were saved at once.

**Cause.** A receipt covers one block, and a session requests one at a time. The chain makes two blocks in such a round trip.

**Fix.** Once a receipt is 2 s older than the best of its session, the writer asks for the latest block, and refuses an older answer.

**Test.** `receipts_keep_up_with_the_chain_over_a_long_round_trip`.

**Cost.** The receipts of skipped blocks name a later version, with `is_first_version` false.
