# J6: rows that add nothing count toward the minimum group size

**Open.**

**Found by** developers (models), by reading. The tests below first showed it on real nodes.

**Symptom.** One answer is one row's measure. Under `measure_thresholds`, `sum(weight) ... WHERE weight = 0 OR weight > 20000` covered nine zeros and one other row. Under the default grant, a port with one shipment that was corrected five times had 11 rows, and its sum was shown.

**Cause.** Suppression counts rows. It cannot tell that a buyer knows some of them, or that they cancel. By the same cause a buyer that may also write can fill a group, and `weight_columns` and `expressions` are exempt by the owner's choice; those three cases were not run.

**Why it is open.** No fix was tried. Counting only non-zero values would not help, since any common value serves as well as 0. Corrections would need the proof to know a `sign` column, which is a feature. [Differencing](bug-differencing.md) gives the same rows with two answers.

**Tests.** `test_rows_with_a_zero_measure_do_not_disclose_another_row` and `test_corrections_do_not_disclose_a_group_of_one_row`, which are expected to fail.
