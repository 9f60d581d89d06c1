# A14: Rows and branches that a query left out raised errors

- **Found by:** an independent tester of SQL results (a model).
- **Symptom:** `max(valid_to + 1)` failed on a 9999-12-31 that `WHERE` excluded. So did a division in a `CASE` branch that no row took, a cast of an unmatched row, and a buyer's `40 / teu` under `WHERE teu <> 0`.
- **Cause:** Dates were range-checked when decoded, subqueries were evaluated while planning, aggregates moved below a left join, and look-up tables covered every dictionary value.
- **Fix:** The range is checked, and a subquery's error raised, where the value is used. An expression that can fail stays above the join. For a buyer, a failing function is NULL in its look-up table, and one more key separates the rows that would raise its error (`lower/guard.rs`).
- **Test:** `crates/testkit/cases/rewrites.txt` and `REWRITTEN_QUERIES` of the random generator, both against PostgreSQL; `crates/sql/tests/slt/product/rewrites.slt`.
- **Cost:** From format 3, such an aggregate over the nullable side of a left join needs finer groups. If a buyer's failing rows are fewer than `min_group_size`, they are reported as a withheld group and raise no error.
