# J25: two machines with one key underpay a coordinator that lost a voucher

**Open.**

**Found by** developers (models), by reading. An independent tester (a model) saw 125 of 126 answers paid under link faults.

**Symptom.** One machine buys an answer, and the coordinator loses the voucher before it is settled. A second machine and then the first buy one more each. Two of the three answers are paid.

**Cause.** A voucher states cumulative totals for one key, table and cluster. Both machines extend the same totals, so two vouchers stand for one payment.

**Why it is open.** It needs separate totals for each machine, in the ledger. [The refused work](refused-work.md) had such payment channels, and they were not ported.

**Test.** `test_two_machines_pay_for_every_answer_after_a_voucher_is_lost`, which is expected to fail. It passes if the settlement precedes the loss.
