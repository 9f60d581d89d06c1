//! What each option of an aggregate grant allows, compared with PostgreSQL.

use tallyhouse_sql::Datum;
use tallyhouse_testkit::{Postgres, ReferenceDatabase, SqlSystem, User, compare_outputs};

/// `expires` has placeholders in the years 1 and 9999, so its days cannot be tabulated.
fn list_setup_statements() -> Vec<String> {
    let format_row = |row: i64| {
        let format_time = |seconds: i64| {
            Datum::Timestamp((1_703_000_000 + seconds % 9_000_000) * 1_000_000 + row % 2 * 500_000)
        };
        let nullable = |period: i64, text: String| {
            if row % period == 0 {
                "NULL".into()
            } else {
                format!("'{text}'")
            }
        };
        let paid = match row % 40 {
            1 => "2024-02-01 00:00:00".into(),
            2 => "2024-02-01 00:00:00.000001".into(),
            3 => "2024-01-31 23:59:59.5".into(),
            _ => format_time(row * 104_729).to_string(),
        };
        let expires = Datum::Date(
            [-719_000, 2_932_896, 11_016, 47_540, -25_508]
                .get(row as usize % 50)
                .map_or(19_000 + row as i32 * 3, |day| *day),
        );
        format!(
            "({}, {}, 'C{}', 'P{}', '{}', '{}', {}, {}, {}.25, {}, {})",
            nullable(97, (row / 4).to_string()),
            nullable(89, format!("B{}", row / 3)),
            row % 3,
            row % 4,
            Datum::Date(19_700 + row as i32 % 70),
            format_time(row * 15_013),
            nullable(7, paid),
            nullable(19, expires.to_string()),
            row * 37 % 500 - 20,
            nullable(5, format!("{}.5", row * 53 % 400)),
            1 + row % 11
        )
    };
    let format_rate = |index: i64| {
        format!(
            "('C{}', '2024-0{}-01', 0.{})",
            index % 3,
            1 + index / 3,
            101 + index * 37
        )
    };
    vec![
        "CREATE TABLE t (invoice BIGINT, booking VARCHAR, currency VARCHAR, port VARCHAR, due DATE, at TIMESTAMP NOT NULL, paid TIMESTAMP, \
         expires DATE, amount DECIMAL(12,2) NOT NULL, fee DECIMAL(8,1), quantity INTEGER NOT NULL) WITH (identifiers = 'invoice, booking', \
         dimensions = 'currency, port, due', measures = 'amount, fee, quantity', time_column = 'at')".into(),
        format!("INSERT INTO t VALUES {}", Vec::from_iter((0..600).map(format_row)).join(", ")),
        "CREATE TABLE rates (code VARCHAR, month DATE, rate DECIMAL(6,3))".into(),
        format!("INSERT INTO rates VALUES (NULL, NULL, 1), {}", Vec::from_iter((0..8).map(format_rate)).join(", ")),
        "GRANT SELECT ON rates TO PUBLIC".into(),
    ]
}

const QUERIES: &str = "
SELECT count(*), count(paid), count(*) FILTER (WHERE paid IS NULL) FROM t WHERE expires >= '2024-01-01'
SELECT count(*) FROM t WHERE paid BETWEEN DATE '2024-01-01' AND DATE '2024-02-01'
SELECT count(*) FROM t WHERE paid BETWEEN '2024-01-01' AND '2024-01-31 23:59:59' AND at > '2024-01-05'
SELECT count(*) FROM t WHERE paid >= TIMESTAMP '2024-03-01 10:11:12.345' - interval '30 days'
SELECT date_trunc('week', paid), to_char(at, 'YYYY-MM'), extract(hour FROM paid), count(*) FROM t GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
SELECT (paid AT TIME ZONE 'UTC' AT TIME ZONE 'America/New_York')::date, count(*) FROM t GROUP BY 1 ORDER BY 1
SELECT floor(extract(epoch FROM paid) / 21600) * 21600 AS bucket, count(*) FROM t GROUP BY 1 ORDER BY 1
SELECT date_bin('15 minutes', paid, '2001-01-01'), date_bin('7 days', at, '2024-01-01 06:00'), count(*) FROM t GROUP BY 1, 2 ORDER BY 1, 2
SELECT to_timestamp(floor(extract(epoch FROM paid) / 3600) * 3600), extract(epoch FROM at)::bigint / 86400 AS day, count(*) FROM t GROUP BY 1, 2 ORDER BY 1, 2
SELECT date_trunc('hour', paid::timestamptz, 'Asia/Kolkata'), count(*) FROM t WHERE paid AT TIME ZONE 'Europe/Amsterdam' >= '2024-02-01' GROUP BY 1 ORDER BY 1
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY extract(epoch FROM paid - at) / 3600), max(2 * amount / 2204.6), avg(extract(day FROM paid - at)), sum(round(amount * fee / 100, 2)) FROM t
SELECT quantity, round(extract(epoch FROM paid - at) / 86400 / 7), count(*) FROM t WHERE extract(epoch FROM paid - at) / 3600 > -480 AND amount / 2.5 >= fee / 3 GROUP BY 1, 2 ORDER BY 1, 2
SELECT port || '-' || currency AS lane, CASE WHEN amount > 99 THEN port WHEN fee > 99 THEN 'other' ELSE currency END AS choice, coalesce(nullif(port, 'P1'), currency), count(*) FROM t WHERE port IS NOT NULL AND currency IS NOT NULL GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
SELECT concat(nullif(port, 'P1'), '-', currency), count(*) FROM t GROUP BY 1 ORDER BY 1
SELECT min(paid), max(at), max(expires), min(due), max(paid::date), max(date_trunc('month', paid)) FROM t
SELECT date_trunc('month', expires), date_trunc('week', expires), extract(day FROM expires), extract(dow FROM expires), count(*) FROM t GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3
SELECT date_trunc('quarter', expires), date_trunc('year', expires), extract(doy FROM expires), extract(isodow FROM expires), count(*) FROM t GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3
SELECT extract(year FROM expires), extract(month FROM expires), extract(quarter FROM expires), extract(decade FROM expires), count(*) FROM t GROUP BY 1, 2, 3, 4 ORDER BY 1, 2
SELECT extract(isoyear FROM expires), extract(week FROM expires), count(*) FROM t GROUP BY 1, 2 ORDER BY 1, 2
SELECT port, sum(amount * quantity), avg(amount - fee), sum(amount * (1 - fee)), stddev(amount + fee), corr(amount, fee) FROM t GROUP BY 1 ORDER BY 1
SELECT sum(amount * fee / 100), sum(amount * (1 + fee / 100)), sum(1.5 * amount + quantity) FROM t
SELECT avg(amount + coalesce(fee, 0)), avg(coalesce(fee, 0)), sum(coalesce(fee, 0) - coalesce(amount, 0)), sum(coalesce(fee, amount)) FROM t
SELECT sum(greatest(amount, fee)), avg(least(fee, 100)), sum(greatest(quantity - 5, 0)), max(least(amount, quantity)), avg(abs(amount - fee)) FROM t
SELECT sum(round(amount * fee, 1)), max(amount - fee), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount * quantity) FROM t
SELECT sum(paid - at), avg(extract(epoch FROM paid - at) / 3600), avg(paid::date - at::date), max(paid - at), stddev(expires - at::date) FROM t
SELECT count(*), sum((amount > fee)::int) FROM t WHERE paid > at AND paid < expires AND amount <> quantity
SELECT count(*) FROM t WHERE paid - at > interval '3 days' AND amount * quantity > 100 AND coalesce(fee, 0) < 300 AND paid::date > due
SELECT floor(extract(epoch FROM paid - at) / 864000) AS bucket, count(*) FROM t WHERE paid > due GROUP BY 1 ORDER BY 1
SELECT port, sum(amount * rate), avg(quantity / rate), count(*) FROM t JOIN rates ON code = currency AND month = date_trunc('month', paid)::date GROUP BY 1 ORDER BY 1
SELECT sum(amount * coalesce(rate, 1)), avg(rate) FROM t LEFT JOIN rates ON month = date_trunc('month', due) AND code = currency
SELECT count(amount / rate), coalesce(sum(amount * rate), 0) FROM t JOIN rates ON code = currency AND month = due WHERE at < '2000-01-01'
SELECT rate, count(*) FROM t JOIN rates ON code = currency AND month = date_trunc('month', expires) GROUP BY 1 ORDER BY 1
SELECT port, count(DISTINCT invoice), count(DISTINCT booking), count(booking) FROM t GROUP BY 1 ORDER BY 1
SELECT avg(total), count(*), avg(line_count), max(largest), avg(fees) FROM (SELECT sum(amount) total, count(*) line_count, max(amount) largest, sum(fee) fees FROM t GROUP BY invoice) i
SELECT port, avg(total) FROM (SELECT port, booking, sum(amount) total FROM t GROUP BY 1, 2) b GROUP BY 1 ORDER BY 1
SELECT count(*) FROM (SELECT DISTINCT booking FROM t) b
SELECT date_trunc('hour', paid) + INTERVAL '15 minutes' * floor(extract(minute FROM paid) / 15), date_trunc('minute', at) + INTERVAL '30 seconds' * floor(extract(second FROM at) / 30), count(*) FROM t GROUP BY 1, 2 ORDER BY 1, 2
SELECT date_trunc('day', paid) + floor(extract(hour FROM paid) / 6) * INTERVAL '6 hours', count(*) FROM t GROUP BY 1 ORDER BY 1
SELECT count(*), sum(total), min(total), max(total), var_samp(total), percentile_cont(0.3) WITHIN GROUP (ORDER BY total), percentile_disc(0.5) WITHIN GROUP (ORDER BY fees), count(fees) FROM (SELECT sum(amount) total, sum(fee) fees FROM t GROUP BY invoice) i
SELECT port, count(*), avg(total), stddev(total) FROM (SELECT port, booking, sum(amount) total FROM t WHERE at >= '2024-01-01' GROUP BY 1, 2 HAVING sum(amount) > 100 AND min(quantity) < 9) b GROUP BY 1 ORDER BY 1
SELECT lower(currency), max(total) FROM (SELECT currency, invoice, sum(amount * quantity) total FROM t GROUP BY 1, 2) i WHERE currency <> 'C1' AND total < 4000 GROUP BY ROLLUP (1) ORDER BY 1
SELECT line_count, floor(total / 500), count(*) FROM (SELECT count(*) line_count, sum(amount) total FROM t GROUP BY booking) b GROUP BY 1, 2 ORDER BY 1, 2
SELECT round(avg(mean), 9), round(max(mean), 9), round(stddev(mean), 9), avg(ports), max(median), sum(least) FROM (SELECT avg(fee) mean, count(DISTINCT port) ports, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) median, min(quantity) AS least FROM t GROUP BY invoice HAVING avg(quantity) >= 4.5) i
SELECT first::date, avg(last - first), max(first) FROM (SELECT min(at) AS first, max(paid) AS last FROM t GROUP BY invoice) i WHERE last IS NOT NULL GROUP BY 1 ORDER BY 1
SELECT date_trunc('month', first), count(*), count(DISTINCT line_count) FROM (SELECT min(at) AS first, count(*) line_count FROM t GROUP BY booking) b GROUP BY 1 ORDER BY 1
SELECT avg(total), max(part), sum(total) FILTER (WHERE currency = 'C1') FROM (SELECT currency, sum(amount) total, sum(fee) FILTER (WHERE port = 'P1') part FROM t GROUP BY invoice, currency HAVING bool_or(port = 'P1') OR sum(CASE WHEN port = 'P2' THEN quantity ELSE 0 END) FILTER (WHERE fee > 50) < 5) i
SELECT avg(total + coalesce(fees, 0)), min(total - fees) FROM (SELECT sum(amount) total, sum(fee) fees FROM t GROUP BY booking, port) b
SELECT region, max(total), count(rate) FROM (VALUES ('P0', 'east'), ('P1', 'east'), ('P2', 'west')) v (code, region) JOIN (SELECT port, currency, sum(amount) total FROM t GROUP BY 1, 2, invoice) i ON port = v.code AND total > 9 LEFT JOIN rates r ON r.code = currency AND month = '2024-03-01' GROUP BY 1 ORDER BY 1
SELECT count(*) FROM (SELECT invoice FROM t GROUP BY 1 HAVING count(*) > 3) i
SELECT count(*), max(total) FROM (SELECT sum(amount) total FROM t GROUP BY invoice HAVING count(*) > 99) i";

#[test]
fn queries_are_allowed_by_all_options_and_by_the_statement_in_their_denial() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    for sql in list_setup_statements() {
        database.run_statement(User::Owner, &sql).unwrap();
        oracle.run_statement(User::Owner, &sql).unwrap();
    }
    let mut failures = Vec::new();
    for sql in QUERIES.trim().lines() {
        let expected = oracle.run_statement(User::Owner, sql).unwrap();
        for options in [
            "",
            ", all_options = true",
            ", all_options = true, weight_columns = 'currency, paid, due'",
        ] {
            let grant = format!(
                "GRANT AGGREGATE ON t TO PUBLIC WITH (exact = true, min_group_size = 1{options})"
            );
            for statement in ["REVOKE AGGREGATE ON t FROM PUBLIC", &grant] {
                database.run_statement(User::Owner, statement).unwrap();
            }
            let mut result = database
                .run_statement(User::Buyer, sql)
                .map_err(|x| x.to_string());
            if let (Err(message), "") = (&result, options)
                && let Some((_, statement)) = message.split_once("can allow it with: ")
            {
                database.run_statement(User::Owner, statement).unwrap();
                result = database
                    .run_statement(User::Buyer, sql)
                    .map_err(|x| x.to_string());
            }
            if let Err(reason) = result.and_then(|actual| compare_outputs(&actual, &expected)) {
                failures.push(format!("{sql}\n  [{options}] {reason}"));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
