# N29: `credits close` left answers unpaid

**Found by** an independent tester of grants and payment (a model), by reading.

**Symptom.** A coordinator failed before it settled a voucher. The buyer closed its escrows, and had spent nothing.

**Cause.** A lost voucher was sent again only with the next query.

**Fix.** `credits close` and `withdraw` first settle the vouchers and debts of their `state_dir`.

**Test.** `test_closing_escrows_pays_the_vouchers_that_a_coordinator_lost`.

**Cost.** One more read of the state for each table.
