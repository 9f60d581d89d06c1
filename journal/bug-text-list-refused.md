# H27: `text IN ('a', 'b')` was refused once a table had a full segment

**Found by** an independent tester of the query engine (a model).

**Symptom.** Exit code 2, "too many groups or columns", for one group and one column.

**Cause.** Only an equality with one constant used an inverse. Two took two range checks of 248 bits on every row, and a segment cannot be divided.

**Fix.** In format 3, up to 20 constants share one inverse, of the product of the differences.

**What remains.** Each further 20 constants need one more full-width column, so a long list is slow or refused. On one segment with 2 GiB and a heavily loaded machine, 20 constants took 9 s, 60 took 58 s, 100 exceeded a timeout of 60 s, and 200 were refused for memory.

**Tests.** `test_texts_of_a_full_segment_are_matched_and_counted`, which fails on 0940dcd, `a_function_of_many_texts_matches_the_reference` and `membership_in_a_set_has_one_provable_bit`.

**Cost.** Circuit version 3.

**Expected failure.** `test_list_of_300_texts_is_matched_in_a_full_segment`.
