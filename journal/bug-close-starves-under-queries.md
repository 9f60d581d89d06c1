# `credits close` times out while the key buys answers

**Found by** an independent tester of the core (a model).

**How it shows.** While another process of the key buys 10 answers a second from the table, `credits close` times out. A recorded history showed it for `withdraw` too.

**Cause.** `settle_vouchers` signs the newest totals in each attempt, and waits until the state has those.

**Open.** It should wait for the totals at its start.

**Test.** `test_escrow_closes_while_another_process_buys_answers` in `tests/test_known_issues_statements.py`. It depends on timing.
