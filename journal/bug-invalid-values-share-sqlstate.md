# Invalid values share one SQLSTATE, and excess spaces are refused

**Found by** an independent tester of clients and connectors (a model).

**How it shows.** `INSERT` and `UPDATE` give `23000` where PostgreSQL has `23502`, `23514`, `22001` and `22003`, so `except NotNullViolation` misses the error. `'NLRTM   '` in a `VARCHAR(5)` is refused, which PostgreSQL truncates.

**Cause.** `INSERT`, `UPDATE`, `ON CONFLICT` and `COPY` map every invalid value to one `ConstraintViolation`.

**Open.**

**Test.** `test_insert_has_the_sqlstate_of_postgres` in `tests/test_known_issues_clients.py`.
