# Sums of `x / 3.0` that PostgreSQL separates are equal

**Open,** and listed in the manual as a difference from PostgreSQL.

**Found by** an independent tester of the fixes for wrong values (a model).

**How it shows.** For the groups {1, 1, 1} and {3}, PostgreSQL's `sum(x / 3.0)` gives 0.99999999999999999999 and 1. Both are 1 here, so an outer `GROUP BY` or equality merges them.

**Cause.** A plan sums `x`, and the client divides. PostgreSQL rounds each row's quotient, to a scale that depends on its size.

**Why it is open.** The groups {1, 1, 1} and {0, 0, 3} have the same sum and count, and differ in PostgreSQL. So no formula over those gives its digits: they count the rows by their remainder and magnitude. An aggregate grant must not show such counts, and no view stores them. A `SELECT` holder's plan could round each row, but the usual `avg(minutes / 60.0)` would then lose its materialized views and compare every measure, to become less accurate. `sum(round(x / 3.0, 20))` asks for that explicitly.

**A reverted fix.** 8bb6dbd1 rounded each row of a sum that a `SELECT` holder tests for equality. Other references to the sum stayed exact, so a value was less than itself, and `nullif(sum(x / c), 0)` was refused for too many groups. A fix must round all such sums of a statement or none, and needs a fallback after a refusal.

**Test.** `sums_of_quotients_have_the_last_digits_of_postgresql` in `crates/sql/tests/sql/plans.rs`, which is expected to fail.
