# N21: A buyer gets "division by zero" although the query excludes that divisor (open)

**Found by** an independent tester of the last fixes (a model). Release 0.2.0 has it too.

**Symptom.** `sum(40 / teu) ... WHERE teu > 0` raises `22012` under an aggregate grant if `teu` is a dimension. The owner gets the result.

**Cause**, from reading. `list_branches` in `lower/aggregate.rs` splits the guarding `CASE` into a filter and a bare result, which is then tabulated over all values of the dictionary.

**Fix.** None yet. Dividing by `nullif(teu, 0)` avoids it.

**Test.** `test_excluded_divisor_raises_no_error_for_a_buyer`, an expected failure.
