//! The inferred types of parameters that occur more than once, against PostgreSQL.

use tallyhouse_testkit::{Postgres, ReferenceDatabase, SqlSystem, User, compare_outputs};

const SETUP: [&str; 2] = [
    "CREATE TABLE t (d DATE, z TIMESTAMPTZ, n INTEGER)",
    "INSERT INTO t VALUES ('2026-03-01', '2026-03-02 08:00Z', 1), ('2026-03-02', '2026-03-02 09:00Z', 2), \
     ('2026-03-03', '2026-03-02 18:00Z', 4), ('2026-03-01', '2026-03-01 18:00Z', 8)",
];
const VALUE: &str = "2026-03-02 12:00:00+00";

/// `@a` and `@b` are a date and a timestamp, in both orders.
const TEMPLATES: [&str; 15] = [
    "SELECT sum(n) FROM t WHERE @a >= date($1) AND @b <= $1",
    "SELECT sum(n) FILTER (WHERE @a < $1) FROM t WHERE @b < $1",
    "SELECT sum(n) FILTER (WHERE z > $1::timestamptz) FROM t WHERE @b < $1::date",
    "SELECT sum(n) FILTER (WHERE @a < $1) FROM t HAVING min(@b) < $1",
    "SELECT sum(n * (@a < $1)::int) FILTER (WHERE @b < $1) FROM t",
    "SELECT CASE WHEN @a < $1 THEN @b < $1 END FROM t ORDER BY n",
    "SELECT CASE WHEN n = 2 THEN @a < $1 WHEN @b < $1 THEN true END FROM t ORDER BY n",
    "SELECT CASE @a WHEN $1 THEN @b < $1 END FROM t ORDER BY n",
    "WITH p AS (SELECT n FROM t WHERE @a < $1), q AS (SELECT n FROM t WHERE @b < $1) SELECT sum(n) FROM q JOIN p USING (n)",
    "WITH unused AS (SELECT n FROM t WHERE @a < $1) SELECT sum(n) FROM t WHERE @b < $1",
    "SELECT sum(n) OVER (PARTITION BY @a < $1), @b < $1 FROM t ORDER BY n",
    "SELECT sum(n) OVER (PARTITION BY @a < $1 ORDER BY @b < $1) FROM t ORDER BY n",
    "SELECT sum(n) OVER (ORDER BY @a < $1), sum(n) OVER w FROM t WINDOW w AS (ORDER BY @b < $1) ORDER BY n",
    "SELECT sum(n) FROM t GROUP BY @a < $1 ORDER BY bool_or(@b < $1), 1",
    "SELECT sum(n) FROM t WHERE $1 BETWEEN @a AND @b",
];

#[test]
fn a_parameter_takes_its_type_from_the_use_that_postgresql_analyzes_first() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    let mut run_on_oracle = |sql: &str| oracle.run_statement(User::Owner, sql).expect(sql);
    for sql in SETUP {
        database.run_statement(User::Owner, sql).unwrap();
        run_on_oracle(sql);
    }
    database.bindings.parameters = vec![VALUE.into()];
    let mut mismatches = Vec::new();
    for template in TEMPLATES {
        for [first, second] in [["d", "z"], ["z", "d"]] {
            let sql = template.replace("@a", first).replace("@b", second);
            run_on_oracle(&format!("PREPARE query AS {sql}"));
            let expected = run_on_oracle(&format!("EXECUTE query ('{VALUE}')"));
            run_on_oracle("DEALLOCATE query");
            let actual = database.run_statement(User::Owner, &sql).expect(&sql);
            if let Err(difference) = compare_outputs(&actual, &expected) {
                mismatches.push(format!("{sql}: {difference}"));
            }
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}

#[test]
fn a_repeated_parameter_of_an_insert_has_the_type_that_postgresql_gives_it() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    database.run_statement(User::Owner, SETUP[0]).unwrap();
    oracle.run_statement(User::Owner, SETUP[0]).unwrap();
    database.bindings.parameters = vec![VALUE.into()];
    let rows = [
        "date($1), $1",
        "$1, $1",
        "$1, $1::timestamptz",
        "$1::date, $1",
    ];
    for (index, row) in rows.into_iter().enumerate() {
        let sql = format!("INSERT INTO t VALUES ({row}, {index})");
        let expected = oracle
            .run_statement(User::Owner, &format!("PREPARE q{index} AS {sql}"))
            .and_then(|_| {
                oracle.run_statement(User::Owner, &format!("EXECUTE q{index} ('{VALUE}')"))
            });
        let [actual, expected] = [database.run_statement(User::Owner, &sql), expected]
            .map(|result| result.err().map(|failure| failure.sqlstate));
        assert_eq!(actual, expected, "{sql}");
    }
    let sql = "SELECT * FROM t ORDER BY n";
    let actual = database.run_statement(User::Owner, sql).unwrap();
    compare_outputs(&actual, &oracle.run_statement(User::Owner, sql).unwrap()).unwrap();
}
