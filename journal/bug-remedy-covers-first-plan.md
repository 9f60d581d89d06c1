# N64: The `GRANT` that a denial printed allowed only the statement's first plan

**Partly fixed.**

**Found by** an independent tester of grants (a model), as a lead.

**How it showed.** `SELECT max(w) ... UNION ALL SELECT count(DISTINCT w) ...` was denied with a `GRANT` of `min_max`. After the owner ran it, the query was denied again.

**Cause.** Planning stops at the first denial.

**Fix.** The client applies the printed statement to its copy of the grant, plans the query again as `EXPLAIN` does, and appends each further statement that it needs. That buys no answer, so a plan that is built from another plan's result is checked as if that result were empty, and can still need another option.

**Test.** `tests/test_grants.py::test_remedy_of_a_denial_allows_every_plan`. Its case of a dependent plan is expected to fail.

**Cost.** A denied statement is planned once more for each printed statement.
