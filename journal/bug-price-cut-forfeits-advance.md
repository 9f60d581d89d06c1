# N22: A price cut forfeited part of an advance

**Found by** an independent tester of the payment fixes (a model).

**Symptom.** A statement paid ahead at 100 credits and failed. After a cut to 50 the buyer had spent 22,400 credits where 21,200 were due.

**Cause.** One cheaper answer used up the advance of one dearer answer, and the difference was dropped: a voucher below the price frees no slot of the credit window.

**Fix.** The difference is kept, and offset by whole answers that stay unpaid. They take at most a quarter of the window each day.

**Test.** `an_advance_is_used_up_after_a_price_cut`, which was an expected failure, and `a_large_overpayment_is_offset_over_days_without_filling_the_window`. Under varying prices the seeded test of `Account` now checks the exact amount in place of the count.

**Cost.** The audit counts fewer answers than were returned, for the right amount. A large difference takes days: the tester's case had spent 21,300 on its first day, and less than one price of it stays unused.

`a_large_overpayment_is_offset_on_the_same_day` shows that, and is expected to fail.

**Why the rest is open.** To offset the difference at once, the coordinator would have to count the dear answer as unpaid again, and accept vouchers without an amount for a hundred cheap ones. It keeps only totals and the latest price, so it cannot tell that from a buyer that underpays. With a history of prices, any buyer could turn each of its 32 unpaid answers into as many cheap ones as the cut allows. That was reasoned, and not built.
