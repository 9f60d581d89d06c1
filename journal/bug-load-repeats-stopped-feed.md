# `load` repeats the rows of a feed whose run ended with an error

**Found by** an independent tester of the loader's fixes (a model).

**Symptom.** A feed's first run saves rows and stops at an unfinished line. A plain `load` of the completed file adds them again.

**Cause.** `commands/load.rs` calls `record_feed` only after a successful run.

**Open; no fix was tried.**

**Test.** `test_load_repeats_no_row_of_a_stopped_feed`, an expected failure.
