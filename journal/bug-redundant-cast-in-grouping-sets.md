# A key and its redundant cast get other NULLs in grouping sets

**Open.**

- **Found by:** the random queries of `crates/testkit`, with seed 910270.
- **Symptom:** `SELECT d, d::numeric(12,2) ... GROUP BY ROLLUP (d, d::numeric(12,2))` over a `DECIMAL(12,2)` has NULL in the second column of the subtotals, where PostgreSQL repeats `d`. With `d::numeric` it is the other way round. So it is with casts between `varchar`, `varchar(n)` and `text`, and with `left(v, 3)` beside `v::varchar(3)`. It needs both forms of one value as keys of one `GROUP BY`.
- **Cause:** PostgreSQL takes two keys for the same if their trees are equal. It drops a cast to an operand's own type and length, and keeps any other. The binder drops each cast to the same type without a length, and keeps each one with a length.
- **Why it is open:** PostgreSQL keeps `v::text` for a `VARCHAR` and drops it for a `TEXT`, and a schema does not record which was declared. A refusal of all casts of another key would include `ROLLUP (price::numeric(10,0), price)`, which is right. One of only the redundant casts needs the declared length of every text expression, and was not built.
- **Workaround:** Positions, as in `ROLLUP (1, 2)`. They matched PostgreSQL for all 14 pairs that were tried, of which 9 differ as expressions.
- **Test:** `a_key_and_its_redundant_cast_are_one_key_of_grouping_sets` in `crates/sql/tests/sql/plans.rs`, which is expected to fail.
