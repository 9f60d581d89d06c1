# N74, N75: Two kinds of subquery raise needless errors

**Open.**

**Found by** independent testers of SQL and of grants (models).

**Symptom.** `1 IN ((SELECT 1), 2)` is a syntax error. A buyer gets "division by zero" for a group that `HAVING` excludes by a subquery.

**Cause.** `sqlparser` takes a list that starts with a subquery for a subquery. The second is probably because conditions with subqueries are not moved from `HAVING` into the filter.

**Why it is open.** No fix was tried.

**Test.** `test_subquery_raises_no_error`, which is expected to fail.
