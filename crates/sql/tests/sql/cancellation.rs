//! Cancellation of local evaluation.

use tallyhouse_sql::CancellationGuard;
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

#[test]
fn evaluation_stops_once_its_guard_is_dropped() {
    let count_rows = || {
        let sql = "WITH t AS (VALUES (1), (2), (3), (4)) SELECT 1 FROM t a, t b, t c, t d, t e";
        let result = ReferenceDatabase::default().run_statement(User::Owner, sql);
        result
            .map(|output| output.rows.len())
            .map_err(|failure| failure.sqlstate)
    };
    let guard = CancellationGuard::default();
    assert_eq!(guard.attach_work(count_rows)(), Ok(1024));
    let cancelled = guard.attach_work(count_rows);
    drop(guard);
    assert_eq!(cancelled(), Err("57014".into()));
    assert_eq!(count_rows(), Ok(1024));
}
