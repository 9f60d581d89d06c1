# `measure_thresholds` allows a binary search for a measure under noise

**Open.**

**Found by** developers (models), by reading.

**Symptom.** A buyer compares `sum(weight) ... WHERE weight <= x` with the sum of all rows. Nine answers gave the largest row's weight among 255 candidates, and each further one would halve the range.

**Cause.** Equal rows get equal noise, so two answers are equal once the threshold excludes no row.

**Why it is open.** Independent noise for each query could be averaged away, and the option exists to allow these conditions. No fix was tried. [Exact grants](bug-padded-groups.md) have the same leak.

**Test.** `test_measure_thresholds_do_not_disclose_a_measure_under_noise` in `tests/test_known_issues_statements.py` is expected to fail.
