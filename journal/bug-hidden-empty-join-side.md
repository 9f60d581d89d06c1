# A buyer's join fails if the grant hides that one side is empty

**Open.**

**Found by** a tester of [the fix for empty sides](bug-errors-from-excluded-rows.md#joins-with-an-empty-side) (a model).

**Symptom.** A join of an empty subquery to one that divides by zero fails with `22012` for a buyer. The owner gets a result.

**Cause.** The client removes a failing side only after it has counted the other one, and the grant forbids that count.

**Why it is open.** Succeeding would reveal that the side is empty. The error names this cause.

**Test.** `test_join_with_a_hidden_empty_side_succeeds` in `tests/test_known_issues_statements.py` is expected to fail.
