# J11: a new key renews the budget and credit window of a `PUBLIC` grant

**Open.**

**Found by** developers (models), by reading. The test below first showed it on real nodes.

**Symptom.** After one key had used its `query_budget` at every coordinator, a new key without credits got another answer. By the code, each new key also gets a new credit window, so a client that never signs a voucher need never pay. That half needs a changed client, and was not run.

**Cause.** Both limits are counted for each key, and keys are free.

**Why it is open.** No fix was tried. It needs a deposit for each buyer, or payment before delivery, which would make buyers pay for unverified answers. Grants to named keys are not affected.

**Test.** `test_new_key_does_not_renew_the_budget_of_a_public_grant`, which is expected to fail.
