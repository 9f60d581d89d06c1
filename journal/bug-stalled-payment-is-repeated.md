# N157: An answer that went stale during its payment was paid for twice

- **Found by:** an independent tester of the core (a model). The [check of an answer's age after its payment](bug-paused-client-stale-answer.md) caused it, and no release had it.
- **Symptom:** A buyer whose disk stalled for over 10 s while rows arrived paid twice for one result.
- **Cause:** The client had paid before it found the answer stale, and then paid for the repeated query too.
- **Fix:** The first payment becomes an advance at its coordinator, which that coordinator's next answer uses up.
- **Test:** `test_answer_that_goes_stale_during_its_payment_is_replaced_for_free` spent 215 credits in place of 210.
- **Cost:** One more write of the account in that case. If another coordinator answers the repeated query, the advance remains until the first one answers again.
