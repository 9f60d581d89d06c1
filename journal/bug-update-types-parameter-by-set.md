# `UPDATE` types a parameter by `SET` before `WHERE`

**Found by** an independent tester of clients and connectors (a model).

**How it shows.** In `UPDATE stays SET billed_on = $1 WHERE arrived_at <= $1`, the value `2024-01-31 18:00` becomes a date. The condition compares with midnight, so a row of 09:00 is not updated. PostgreSQL 18 updates it.

**Cause.** `crates/sql/src/statement/mutation.rs` rewrites the statement as a `SELECT`, whose select list is bound before its `WHERE`. PostgreSQL binds an `UPDATE`'s condition first.

**Open.** A separate parameter for each use avoids it.

**Test.** `test_update_types_a_parameter_by_its_condition` in `tests/test_known_issues_clients.py`.
