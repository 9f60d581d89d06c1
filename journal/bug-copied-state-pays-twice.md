# N124, N134: A `state_dir` that was copied during a payment paid it twice

**Found by** an independent tester of the payment fixes (a model). The seeded test of subtotals had shown it, and its author had wrongly removed the case from the test.

**Symptom.** A client was paused after it printed its rows, and a copy of its `state_dir` ran a query. 24 answers for 240 credits cost 260.

**Cause.** The copy took the debt for that of a dead process, and signed it. The original then added it to the newer totals.

**Fix.** A debt is stored with a hash of its directory's path, and a directory at another path leaves it to the original. A first version compared inodes. An independent tester of that fix (a model) showed that a restored backup then dropped the debt of a killed process (N134), and that the seeded test no longer signed a restored debt.

**Test.** `a_copy_of_the_state_directory_leaves_a_debt_to_the_original` and `a_restored_state_directory_pays_its_debt`, each of which fails without its fix. The seeded test runs with both paths.

**What remains.** A copy cannot know whether the original still runs, so each choice has a wrong case, of one pending payment. Both have a test that is expected to fail.

| Case | Result | Test |
|---|---|---|
| A clone at the same path is used while the original waits to sign | Paid twice | `a_clone_at_the_same_path_does_not_repeat_a_pending_payment`, the seeded test's first form |
| A process is killed before it signs, and its directory moves | Not paid | `a_state_directory_that_is_restored_to_another_path_pays_its_debt` |
