# Under a `query_budget`, free discards were never renewed, and a restart refilled the credit window

**Found by** a developer (a model), by reading. The test below first showed it on real nodes.

**Symptom.** Under a budget, 11 statements failed on the client on each of three days. The buyer paid for 17, although 16 a day are free. For the same reason, [an advance](bug-price-cut-forfeits-advance.md) covered 8 cheaper answers in all, not 8 a day. And a key whose [lost answers](bug-shared-key-discards.md#answers-that-killed-processes-lost) had once filled a window was locked out again on each day on which that coordinator restarted.

**Cause.** In 0.4.0, unpaid answers under a budget never left the window, so the client's day never ended. Coordinators have since reopened the window each day, but only in memory.

**Fix.** From format 5, the account's file has the window's day, and the unpaid answers that precede it. The client then renews its free discards as it does without a budget. The budget still counts every answer.

**Cost.** 27 more bytes in each account's file. Under a budget, an operator now loses up to 16 discarded answers a day to an honest buyer. Format 4 keeps both bugs: a coordinator may run 0.4.0, or be rolled back to it, which would discard the longer file.

**Faults of the first version**, found by an independent tester (a model). A running client took the format from its cached escrows, and missed an upgrade. It now uses each answer's header (`a_running_wallet_renews_free_discards_under_a_budget_after_an_upgrade`). And an account got no renewal on the day of its first answer in format 5, because the coordinator's file had no window's day until then. The coordinator now takes that from the file's modification time, and the client renews unless it had an answer in format 4 on the same day. [Price 0](bug-price-0-uses-free-discards.md) was a third fault.

**What remains.** After an answer in format 4, the renewal waits for the next day: a restart may have put the earlier days' answers back into the window. So may a restart after the file was copied, or changed by another machine of the key. On that one day, 16 old and 16 new discards can fill that coordinator's window.

**Tests.** `test_each_day_under_a_budget_has_free_discards_and_a_new_credit_window`, which fails without the fix, `a_restart_keeps_earlier_answers_out_of_the_window`, `the_first_day_with_a_daily_window_has_free_discards` and `a_file_without_a_window_fills_it_only_on_the_day_of_its_modification`.
