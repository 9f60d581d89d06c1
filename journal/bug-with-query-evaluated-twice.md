# A2: Two references to one WITH query saw different rows

- **Found by:** an independent tester of SQL results (a model).
- **Symptom:** Shares of the three latest shipments added up to 4,000%.
- **Cause:** Each reference is a copy that was pruned to its own columns. A plan returns rows in the order of its columns, so `LIMIT`, `DISTINCT ON` and `row_number` broke ties differently. A `LIMIT` was also narrowed by time outside of subqueries, but not inside them.
- **Fix:** The copies of such a query keep the union of the columns that any of them needs, and get the same rewrites (`logical/shared.rs`). Their plans are then equal, and are executed once.
- **Test:** `crates/testkit/cases/rewrites.txt` and `REWRITTEN_QUERIES` of the random generator, both against PostgreSQL.
- **Cost:** One wider plan replaces several narrow ones. The fix was later [extended to all formats](bug-right-answers-of-format-1.md#k17-wrong-answers-of-formats-1-to-3-verified).

## Open: the same for a proved `DISTINCT ON`

- **Found by:** an independent tester of the core (a model).
- **Symptom:** With two events of a container on its last day, the only group had 1% of `(SELECT sum(fee) FROM t)`, for a buyer, and for an owner above 131,072 rows.
- **Cause:** A plan that selects the last row of each key breaks ties by the columns that its own aggregation reads.
- **A reverted fix:** 8bb6dbd1 ordered such a selection by every column that any reference reads. A buyer's query was then denied if a column had no proved order (a text identifier, a quotient or a double), and correct saved answers of 0.4.0 failed to verify. A fix should order by the stored columns, from a new format on.
- **Workaround:** An `ORDER BY` without ties.
- **Test:** `all_references_to_proved_last_rows_break_ties_alike` in `crates/sql/tests/sql/large_joins.rs`, which is expected to fail.
