# Sums of `x / 3.0` that PostgreSQL separates were equal

**Fixed for `SELECT` access. Open under an aggregate grant,** and listed in the manual as a difference from PostgreSQL.

**Found by** an independent tester of the fixes for wrong values (a model).

**Symptom.** For the groups {1, 1, 1} and {3}, PostgreSQL's `sum(x / 3.0)` gives 0.99999999999999999999 and 1. Both were 1 here, so an outer `GROUP BY` or equality merged them.

**Cause.** A plan sums `x`, and the client divides. PostgreSQL rounds each row's quotient, to a scale that depends on its size.

**Fix.** From format 5, a sum or average of quotients that reaches an equality, `IN`, `DISTINCT`, a group or partition key, or a set operation without being rounded is computed from each row's quotient. The plan then also groups by `x`.

**Cost.** Such a query reads no materialized view, and has a group for each distinct dividend, of which a result may have 4,194,304. Rounding the sum avoids that.

**What remains.**

- Other sums keep the exact quotient, whose digits past the 16th can differ. So can an order or a `<` between values that agree in 16 digits. Rounding each row there would take the views from every `ORDER BY avg(minutes / 60.0)`, to make it less accurate.
- The groups {1, 1, 1} and {0, 0, 3} have the same sum and count, and differ in PostgreSQL. So no formula over those gives its digits: they count the rows by their remainder and magnitude. An aggregate grant must not show such counts.

**Tests.** `sums_of_quotients_that_are_tested_for_equality_have_the_digits_of_postgresql` in `crates/sql/tests/sql/plans.rs`. `sums_of_quotients_have_the_last_digits_of_postgresql_for_a_buyer` is expected to fail.
