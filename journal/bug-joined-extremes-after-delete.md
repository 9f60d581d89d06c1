# After a `DELETE`, `MIN` and `MAX` are refused in a joined subquery

**Open.**

**Found by** developers (models), who had listed it as a known issue.

**Symptom.** A buyer's join on a hidden key to a subquery with `max(amount)` works until one row of that table is deleted. It is then denied. The manual says that extremes only cost more.

**Cause.** With [retractions](mutations.md), `MIN` and `MAX` become percentiles, whose partial results the circuit of a join does not accept.

**Why it is open.** A fix needs another circuit for the joined subquery. None was tried.

**Test.** `test_maximum_in_a_joined_subquery_succeeds_after_a_delete` in `tests/test_known_issues_statements.py` is expected to fail.
