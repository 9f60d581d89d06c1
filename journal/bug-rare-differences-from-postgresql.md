# N36: Three rare wrong values

**Found by** an independent tester of SQL and the clients (a model).

**Symptom.** `'2024-02-29 12:00' IN (date_column, timestamp_column)` was false. `ROLLUP` of an outer query's column made it NULL. A buyer's count of percentiles with a NULL fraction was the number of groups.

**Cause.** `IN` gave all its items one type, where PostgreSQL does so only for the constants. Every column that equalled a key was replaced by it. The total assumed that a group with a value has a non-NULL aggregate.

**Fix.** The first two follow PostgreSQL's rules, and the third is withheld.

**Test.** `resolution.slt` and `withheld.slt`.

**Cost.** The first can change a plan, so it applies from format 3.
