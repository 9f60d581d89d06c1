# A keyed load cannot be repeated if a later file reuses an expired key

**Found by** an independent tester of the fixes of retention, loads and margins (a model). Release 0.4.0 has it too.

**Symptom.** The same command fails with `23505` in the earlier file.

**Cause.** That file's expired row is compared with the later file's live one.

**Open.** `test_keyed_load_with_an_expired_key_can_be_repeated` is expected to fail.
