//! Seeded random joins on hidden keys, and selections of one row for each key.
//!
//! Both tables have NULL, duplicate, missing and frequent keys. Some seeds leave one table empty, or give
//! it unique keys.

use std::ops::Range;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyhouse_sql::Datum;

use crate::{SqlSystem, User, compare_outputs};

const COLUMNS: &str = "id BIGINT NOT NULL, k BIGINT, code VARCHAR, part INTEGER NOT NULL, port VARCHAR, \
    kind INTEGER, at TIMESTAMP, amount INTEGER, price DECIMAL(8,2) NOT NULL";
const ROLES: &str = "identifiers = 'id, k, code, part', dimensions = 'port, kind', \
    measures = 'amount, price', time_column = 'at'";

/// `#` is the alias of either table.
const ROW_CONDITIONS: [&str; 9] = [
    "#.port = 'p1'",
    "#.port <> 'p2'",
    "#.port = 'none'",
    "#.kind IN (1, 2)",
    "#.amount > 0",
    "#.amount IS NULL",
    "(#.price < 40 OR #.kind = 0)",
    "#.at >= '2026-01-20'",
    "#.at >= '2030-01-01'",
];
const ROW_KEYS: [&str; 5] = [
    "#.port",
    "#.kind",
    "date_trunc('month', #.at)",
    "#.amount > 10",
    "coalesce(#.port, 'p0')",
];
const ROW_AGGREGATES: [&str; 13] = [
    "count(*)",
    "count(#.amount)",
    "count(#.k)",
    "sum(#.amount)",
    "sum(#.price)",
    "avg(#.price)",
    "sum(#.price * #.amount)",
    "sum(#.price) FILTER (WHERE #.kind = 1)",
    "var_pop(#.amount)",
    "min(#.amount)",
    "max(#.at)",
    "count(DISTINCT #.code)",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY #.price)",
];
const PAIR_CONDITIONS: [&str; 3] = [
    "a.at < b.at",
    "a.amount >= b.amount",
    "(a.kind = 1 OR b.port = 'p1')",
];
const PAIR_AGGREGATES: [&str; 5] = [
    "sum(a.price * b.amount)",
    "sum(a.amount - b.amount)",
    "max(a.price - b.price)",
    "avg(extract(epoch FROM b.at - a.at))",
    "sum(a.price) FILTER (WHERE b.port = 'p1')",
];
const JOIN_CONDITIONS: [&str; 9] = [
    "a.k = b.k",
    "b.k = a.k",
    "a.id = b.k",
    "a.k = b.id",
    "a.part = b.id",
    "a.code = b.code",
    "a.k = b.k AND a.part = b.part",
    "a.k = b.k AND a.port = b.port",
    "a.kind = b.kind AND a.code = b.code",
];
const GROUP_CONDITIONS: [&str; 6] = [
    "g.n > 1",
    "g.total > a.amount",
    "g.total IS NULL",
    "g.k IS NULL",
    "g.latest = a.at",
    "coalesce(g.least, 0) < 30",
];
/// `#` is the `FROM` and `WHERE` of a correlated subquery.
const CORRELATED_CONDITIONS: [&str; 4] = [
    "(SELECT count(*) #) < 2",
    "a.at = (SELECT max(b.at) #)",
    "a.amount < (SELECT sum(b.amount) - count(*) #)",
    "(SELECT min(b.amount) #) IS NULL",
];
const ORDERS: [&str; 5] = [
    "at DESC",
    "at",
    "amount DESC NULLS LAST",
    "amount NULLS FIRST, at",
    "kind DESC, price",
];

pub struct JoinWorkload {
    rng: ChaCha8Rng,
    seed: u64,
    tables: [String; 2],
}

impl JoinWorkload {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            seed,
            tables: ["parents", "children"].map(|name| format!("{name}_{seed}")),
        }
    }

    fn choose_text(&mut self, texts: &[&str], aliases: &[&str]) -> String {
        let alias = aliases.choose(&mut self.rng).expect("there is an alias");
        texts
            .choose(&mut self.rng)
            .expect("there is a text")
            .replace('#', alias)
    }

    fn generate_row(&mut self, id: usize, key_count: f64, has_unique_keys: bool) -> String {
        let rng = &mut self.rng;
        let key = match has_unique_keys {
            true => id as i64,
            false => (rng.random::<f64>().powi(2) * key_count) as i64,
        };
        let padding = "x".repeat(if key % 5 == 0 { 40 } else { 0 });
        let (month, day) = (rng.random_range(1..4), rng.random_range(1..29));
        let nullable = [
            (key - 2).to_string(),
            format!("'{padding}{key}'"),
            format!("'p{}'", rng.random_range(0..4)),
            rng.random_range(0..3).to_string(),
            format!(
                "'2026-0{month}-{day:02} 0{}:00:00'",
                rng.random_range(0..10)
            ),
            rng.random_range(-20..60).to_string(),
        ];
        let [key, code, port, kind, time, amount] = nullable.map(|x| {
            if rng.random_ratio(1, 8) {
                "NULL".into()
            } else {
                x
            }
        });
        let (part, price) = (
            rng.random_range(0..3),
            f64::from(rng.random_range(0..400)) / 4.0,
        );
        format!("({id}, {key}, {code}, {part}, {port}, {kind}, {time}, {amount}, {price})")
    }

    /// Returns the statements that create both tables, with at most `max_row_count` rows each.
    pub fn generate_setup(&mut self, max_row_count: usize) -> Vec<String> {
        let mut statements = Vec::new();
        for (index, table) in (0..).zip(self.tables.clone()) {
            statements.push(format!("CREATE TABLE {table} ({COLUMNS}) WITH ({ROLES})"));
            let has_unique_keys = index == 0 && self.seed % 2 == 1;
            let rows = Vec::from_iter(
                (0..self.rng.random_range(max_row_count / 2..=max_row_count))
                    .map(|id| self.generate_row(id, max_row_count as f64, has_unique_keys)),
            );
            if self.seed % 10 != 8 + index {
                statements.push(format!("INSERT INTO {table} VALUES {}", rows.join(", ")));
            }
        }
        statements
    }

    /// Returns the statements that allow every query of the workload.
    pub fn generate_grants(&self, min_group_size: u32) -> [String; 2] {
        self.tables.each_ref().map(|table| {
            format!(
                "GRANT AGGREGATE ON {table} TO PUBLIC WITH (all_options = true, min_group_size = {min_group_size}, \
                 join_columns = 'id, k, code, part, port, kind')"
            )
        })
    }

    /// Returns a `FROM` clause, the conditions that go with it, and whether it has the alias `b`.
    fn generate_source(&mut self) -> (String, Vec<String>, bool) {
        let [left, right] = [0; 2].map(|_| self.tables[self.rng.random_range(0..2)].clone());
        let mut condition = self.choose_text(&JOIN_CONDITIONS, &[""]);
        let right_condition = match self.rng.random() {
            true => self.choose_text(&ROW_CONDITIONS, &["b"]),
            false => "TRUE".into(),
        };
        condition += &format!(" AND {right_condition}");
        let partition = self.choose_text(&["k", "code", "k, part", "port, k"], &[""]);
        let order = self.choose_text(&ORDERS, &[""]) + ", id";
        let (table, rows) = (
            format!("{left} a"),
            format!("{right} b WHERE {right_condition}"),
        );
        let join = |kind| {
            (
                format!("{table} {kind} JOIN {right} b ON {condition}"),
                Vec::new(),
                true,
            )
        };
        let filter = |test| (table.clone(), vec![test], false);
        let exists = format!("EXISTS (SELECT 1 FROM {right} b WHERE {condition})");
        let grouped = format!(
            "(SELECT b.k, count(*) AS n, sum(b.amount) AS total, min(b.price) AS least, max(b.at) AS latest \
             FROM {rows} GROUP BY 1 {}) g",
            self.choose_text(
                &["", "HAVING count(*) > 1", "HAVING sum(b.price) < 60"],
                &[""]
            )
        );
        let group_condition = self.choose_text(&GROUP_CONDITIONS, &[""]);
        let correlated = self.choose_text(
            &CORRELATED_CONDITIONS,
            &[&format!("FROM {right} b WHERE {condition}")],
        );
        match self.rng.random_range(0..21) {
            15 => (
                format!("{table} JOIN {grouped} USING (k)"),
                vec![group_condition],
                false,
            ),
            16 => (
                format!("{table} LEFT JOIN {grouped} ON a.k = g.k"),
                vec![group_condition],
                false,
            ),
            17 => {
                let source =
                    format!("{table} LEFT JOIN {grouped} ON a.part = g.k AND {group_condition}");
                (source, vec!["g.least IS NULL".into()], false)
            }
            18 => filter(format!("a.k IN (SELECT k FROM {grouped} WHERE n < 3)")),
            19.. => filter(correlated),
            0..4 => join("INNER"),
            4..7 => join("LEFT"),
            7 => filter(exists),
            8 => filter(format!("NOT {exists}")),
            9 => filter(format!("(a.kind = 1 OR {exists})")),
            10 => filter(format!("a.k IN (SELECT DISTINCT b.k FROM {rows})")),
            11 => filter(format!(
                "a.id NOT IN (SELECT b.k FROM {rows} AND b.k IS NOT NULL)"
            )),
            12 => {
                let columns = "k, code, port, kind, at, price, coalesce(amount, 0) > 5 AS is_large";
                let source =
                    format!("(SELECT {columns} FROM {rows}) b RIGHT JOIN {table} USING (k)");
                (source, vec!["b.is_large IS NOT FALSE".into()], false)
            }
            13 => {
                let source = format!(
                    "(SELECT DISTINCT ON ({partition}) * FROM {rows} ORDER BY {partition}, {order}) a"
                );
                (source, Vec::new(), false)
            }
            _ => {
                let number =
                    format!("row_number() OVER (PARTITION BY {partition} ORDER BY {order})");
                (
                    format!("(SELECT *, {number} AS n FROM {rows}) a"),
                    vec!["n = 1".into()],
                    false,
                )
            }
        }
    }

    pub fn generate_query(&mut self) -> String {
        let (source, mut conditions, has_pairs) = self.generate_source();
        let aliases = &["a", "b"][..1 + usize::from(has_pairs)];
        let mut choose_texts = |counts: Range<usize>, row_texts: &[&str], pair_texts: &[&str]| {
            let texts = [row_texts, if has_pairs { pair_texts } else { &[] }].concat();
            Vec::from_iter(
                (0..self.rng.random_range(counts)).map(|_| self.choose_text(&texts, aliases)),
            )
        };
        conditions.extend(choose_texts(0..2, &ROW_CONDITIONS, &PAIR_CONDITIONS));
        conditions.push("TRUE".into());
        let keys = choose_texts(0..3, &ROW_KEYS, &PAIR_CONDITIONS[..1]);
        let columns = [
            keys.clone(),
            choose_texts(1..4, &ROW_AGGREGATES, &PAIR_AGGREGATES),
        ]
        .concat();
        let mut sql = format!(
            "SELECT {} FROM {source} WHERE {}",
            columns.join(", "),
            conditions.join(" AND ")
        );
        if !keys.is_empty() {
            let numbers = Vec::from_iter((1..=keys.len()).map(|x| x.to_string())).join(", ");
            sql += &format!(" GROUP BY {numbers} ORDER BY {numbers}");
        }
        sql
    }

    /// Returns the differences between the buyer of `system` and `oracle_user` of `oracle`, in
    /// `query_count` queries. For the owner, a NULL or a count of 0 also matches a withheld value.
    pub fn compare_systems(
        &mut self,
        system: &mut dyn SqlSystem,
        (oracle, oracle_user): (&mut dyn SqlSystem, User),
        query_count: usize,
    ) -> Vec<String> {
        let mut compare_answers = |sql: &str| {
            let expected = oracle
                .run_statement(oracle_user, sql)
                .map_err(|x| format!("oracle: {x}"))?;
            let mut actual = system
                .run_statement(User::Buyer, sql)
                .map_err(|x| x.to_string())?;
            for (actual, expected) in actual
                .rows
                .iter_mut()
                .flatten()
                .zip(expected.rows.iter().flatten())
            {
                let is_empty = expected.is_null() || expected.to_string() == "0";
                if matches!((oracle_user, &actual), (User::Owner, Datum::Withheld)) && is_empty {
                    *actual = expected.clone();
                }
            }
            if actual.has_suppressed_groups != expected.has_suppressed_groups {
                return Err(format!(
                    "has_suppressed_groups is {}",
                    actual.has_suppressed_groups
                ));
            }
            compare_outputs(&actual, &expected)
        };
        let find_difference = |_| {
            let sql = self.generate_query();
            let difference = compare_answers(&sql).err()?;
            Some(format!("seed {}: {sql}\n  {difference}", self.seed))
        };
        (0..query_count).filter_map(find_difference).collect()
    }
}
