//! A buyer's comparisons of local times with constants.

use tallyhouse_testkit::{Postgres, ReferenceDatabase, SqlSystem, User, compare_outputs};

#[test]
fn bounds_on_a_local_time_match_postgresql() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    let mut rows = vec!["(NULL, NULL)".to_owned()];
    // Both zones change their offsets on these days.
    for day in ["03-08", "03-29", "10-25", "11-01"] {
        for hour in 0..24 {
            for rest in ["00:00", "29:59", "29:59.5", "59:59", "59:59.000001"] {
                rows.push(format!(
                    "('2026-{day} {hour}:{rest}', '2026-{day} {hour}:{rest}')"
                ));
            }
        }
    }
    for sql in [
        "CREATE TABLE calls (t TIMESTAMPTZ, u TIMESTAMP) WITH (time_column = 't')".into(),
        format!("INSERT INTO calls VALUES {}", rows.join(", ")),
        "GRANT AGGREGATE ON calls TO PUBLIC WITH (all_options = true, min_group_size = 1)".into(),
    ] {
        database.run_statement(User::Owner, &sql).unwrap();
        oracle.run_statement(User::Owner, &sql).unwrap();
    }
    for (zone, days) in [
        ("Europe/Amsterdam", ["03-29", "10-25"]),
        ("America/New_York", ["03-08", "11-01"]),
    ] {
        for (column, day) in [
            ("t", days[0]),
            ("t", days[1]),
            ("u", days[0]),
            ("u", days[1]),
        ] {
            for time in ["00:59:59", "01:29:59", "02:29:59", "06:29:59", "23:59:59"] {
                let local = format!("{column} AT TIME ZONE '{zone}'");
                let bound = format!("'2026-{day} {time}'");
                for condition in [
                    format!("{local} BETWEEN '2026-03-01' AND {bound}"),
                    format!("NOT {local} > {bound}"),
                    format!("{bound} < {local}"),
                    format!("{local} <> {bound}"),
                ] {
                    let sql = format!("SELECT count(*) FROM calls WHERE {condition}");
                    let actual = database.run_statement(User::Buyer, &sql).expect(&sql);
                    let expected = oracle.run_statement(User::Owner, &sql).unwrap();
                    assert_eq!(compare_outputs(&actual, &expected), Ok(()), "{sql}");
                }
            }
        }
    }
}
