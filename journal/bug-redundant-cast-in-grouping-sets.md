# A key and its redundant cast got other NULLs in grouping sets

**Refused from format 5 on,** except for [two spellings](#open-two-more-spellings-of-a-key). Earlier formats keep the bug, because the refusal includes some right answers that they may have saved.

- **Found by:** the random queries of `crates/testkit`, with seed 910270.
- **Symptom:** `SELECT d, d::numeric(12,2) ... GROUP BY ROLLUP (d, d::numeric(12,2))` over a `DECIMAL(12,2)` had NULL in the second column of the subtotals, where PostgreSQL repeats `d`. With `d::numeric` it was the other way round. So it was with casts between `varchar`, `varchar(n)` and `text`, and with `left(v, 3)` beside `v::varchar(3)`.
- **Cause:** PostgreSQL takes two expressions for the same key if their trees are equal. It drops a cast to an operand's own type and length, and keeps any other. The binder drops each cast to the same type without a length, and keeps each one with a length.
- **Why no result is possible:** PostgreSQL keeps `v::text` for a `VARCHAR` and drops it for a `TEXT`, and a schema does not record which was declared.
- **Fix** (`bind/key_casts.rs`): An expression remembers the spelling of its casts to text and `numeric`. Grouping sets are refused if two keys differ only in casts that keep their value. So is an expression that differs in that way from a key whose columns are keys too. A cast that can round or truncate, as in `ROLLUP (price::numeric(10,0), price)`, is a key of its own, as before.
- **A wrong turn:** Keys that were named by position were at first exempt. An independent tester (a model) showed that `HAVING` and `grouping` then still read the wrong one. Two columns of a subquery are always two keys.
- **Cost:** `ROLLUP (x, x::text)` over a `TEXT`, which was right, is refused too.
- **Test:** `crates/sql/tests/sql/key_casts.rs`, against PostgreSQL.

## Open: two more spellings of a key

- **Found by:** an independent tester of the refusal (a model). Earlier releases have them too.
- **Symptom:** `round(d)` keeps its value in the subtotals of `GROUP BY d, ROLLUP (round(d, 0))`, where PostgreSQL has NULL. `i::text::varchar(5)` under `CUBE (i::varchar(5), i::text)` follows the first key, and in PostgreSQL the second.
- **Cause, not confirmed:** PostgreSQL inlines `round(d)` as `round(d, 0)`. In the second query `i` is no key, so the check takes no key for one that others determine.
- **Tried:** Nothing beyond the refusal above.
- **Workaround:** Write a key alike everywhere.
- **Test:** `a_function_with_a_default_argument_is_the_key_that_spells_it_out` shows the first, and is expected to fail.
