# Some catalog expressions differ from PostgreSQL's

**Found by** an independent tester of clients and connectors (a model).

**How it shows.** `attrelid::regclass || '.'` gives the table's OID instead of its name. `SELECT true OR count(*) > 3`, and a `count(*)` in an unreached `CASE` branch, return a row for each input row instead of one.

**Cause.** The proxy evaluates catalog queries with its own interpreter (`crates/proxy/src/catalog`). By the symptoms, a `regclass` is concatenated as its number, and an aggregate is noticed only if it is evaluated. Queries of tables do not use this interpreter.

**Open.**

**Test.** `test_catalog_expression_equals_that_of_postgres` in `tests/test_known_issues_clients.py`.
