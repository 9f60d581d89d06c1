# A2: Two references to one WITH query saw different rows

- **Found by:** an independent tester of SQL results (a model).
- **Symptom:** Shares of the three latest shipments added up to 4,000%.
- **Cause:** Each reference is a copy that was pruned to its own columns. A plan returns rows in the order of its columns, so `LIMIT`, `DISTINCT ON` and `row_number` broke ties differently. A `LIMIT` was also narrowed by time outside of subqueries, but not inside them.
- **Fix:** The copies of such a query keep the union of the columns that any of them needs, and get the same rewrites (`logical/shared.rs`). Their plans are then equal, and are executed once.
- **Test:** `crates/testkit/cases/rewrites.txt` and `REWRITTEN_QUERIES` of the random generator, both against PostgreSQL.
- **Cost:** One wider plan replaces several narrow ones. Plans change only for tables of format 3, so that saved answers verify. Until a network starts format 3, and in its earlier saved answers, the old result remains.
