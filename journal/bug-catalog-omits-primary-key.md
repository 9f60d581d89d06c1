# The catalogs omit primary keys

**Found by** an independent tester of daily work with the clients (a model).

**How it shows.** SQLAlchemy reflects no key, so its ORM refuses to map the table. JDBC's `getPrimaryKeys` returns no row, and psql's `\d` shows no key.

**Cause.** `crates/proxy/src/catalog/relations.rs` builds no rows of `pg_constraint` or `pg_index`.

**Open.**

**Test.** `test_reflected_table_has_its_primary_key` in `tests/test_known_issues_clients.py`.
