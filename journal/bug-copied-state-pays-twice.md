# N124: A `state_dir` that was copied during a payment paid it twice

**Found by** an independent tester of the payment fixes (a model). The seeded test of subtotals had shown it, and its author had wrongly removed the case from the test.

**Symptom.** A client was paused after it printed its rows, and a copy of its `state_dir` ran a query. 24 answers for 240 credits cost 260.

**Cause.** The copy took the debt for that of a dead process, and signed it. The original then added it to the newer totals.

**Fix.** A debt is stored with the inode of its lock file. A directory with another inode leaves the debt to the original.

**Test.** `a_copy_of_the_state_directory_leaves_a_debt_to_the_original`, which fails without the fix. The seeded test has the case again.

**Cost.** The unsigned debt of a killed process is not paid if its `state_dir` then moves to another file system.

**What remains.** A clone of the whole disk has the same inodes. That was not run.
