# A view with positional aliases swaps two counts after `DROP COLUMN`

**Found by** an independent tester of the fixes of column changes (a model).

**How it shows.** `SELECT count(a), count(b) FROM t AS x (a, b)` over `(id NOT NULL, fee, teu NOT NULL)` gave (3, 1), and (1, 3) after `DROP id`.

**Cause.** The view's schema was found by the set of columns that its plan reads, and the count of a `NOT NULL` column reads none.

**Fix.** A schema that gives exactly the stored plan is preferred.

**Open.** With `count(*)` before those counts, both schemas give the same plan, and the newer one wins. Only a schema version in the view's definition can decide that, which needs a new format.

**Test.** `test_materialized_view_keeps_its_counts` in `tests/test_column_changes.py`.
