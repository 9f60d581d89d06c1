# J6: rows that add nothing count toward the minimum group size

**Fixed for the documented recipe for corrections,** under grants that are made from format 3 on. The other cases are open.

**Found by** developers (models), by reading. The tests below first showed it on real nodes.

**Symptom.** One answer is one row's measure. Under `measure_thresholds`, `sum(weight) ... WHERE weight = 0 OR weight > 20000` covered nine zeros and one other row. Under the default grant, a port with one shipment that was corrected five times had 11 rows, and its sum was shown.

**Cause.** Suppression counts rows. It cannot tell that a buyer knows some of them, or that they cancel. By the same cause a buyer that may also write can fill a group, and `weight_columns` and `expressions` are exempt by the owner's choice; those three cases were not run.

**Fix.** A grant has a `sign_column`, which defaults to the recipe's `sign SMALLINT NOT NULL` measure. The proof then applies the rule for values a second time, to sums of signs in place of counts of rows. A sum over one row with five corrections has a net count of 1, and is withheld. The group still appears, with its counts and `sum(sign)`: the manual promises every group of `k` rows, and the recipe's `HAVING sum(sign) > 0` stays exact.

**Why the rest is open.**

| Case | Why no rule closes it |
|---|---|
| A buyer that writes | Its nine rows are the same as an honest writer's, and it can use a second key. The group has `k` rows, so it must be shown, and withholding its sum would withhold every sum of `k` rows |
| `measure_thresholds` | A rule could withhold a sum unless `k` values differ from the commonest one, at the cost of a histogram for each sum. The buyer needs no sum, though: counts of `weight = 0 OR weight > x` are shown exactly while `x` is below the row's weight, so whether the group appears is a binary search for it |
| Retractions without a sign column | The table equals one of ordinary signed amounts. Pairing opposite values needs a histogram of the measure, whose size would show withheld rows or have one entry for each row |
| `weight_columns`, `expressions` | The owner lifts the rule, as documented |

[Differencing](bug-differencing.md) gives the same rows with two answers, also with a sign column.

**Tests.** `tests/test_corrections.py`, which failed with `['B', 1, 6] != ['B', 1, None]`, and `net_counts_withhold_the_values_that_the_reference_does` in `crates/circuit/src/tests/format3.rs`. `test_rows_with_a_zero_measure_do_not_disclose_another_row` and `test_corrections_do_not_disclose_a_group_of_one_row`, whose table has no sign column, are expected to fail.

**Cost.** Format 3. Up to three more sums for each aggregate, which a materialized view must hold to serve the buyer. A table whose `sign` has that type and another meaning needs `sign_column = ''` in new grants. Earlier grants keep their rule until the owner sets the option.
