//! Stacks of operators over the groups of a table under the default grant, which has noise.
//!
//! A condition, order or key that reads a perturbed value can select a row that the exact result
//! lacks. So each query comes with one for its *candidates*: the rows that noise may select, with
//! their exact values. A cell that has no exact value, such as the rank of such a row, is 999999 there.

use super::{Kind, Workload};

/// Relations have the columns `k` (a text), `n` and `v` (numbers).
#[rustfmt::skip]
const AGGREGATIONS: &[&str] = &[
    "SELECT port AS k, count(*) AS n, <sum|sum|avg|count>(amount) AS v FROM sales <||WHERE firm = 'x'|WHERE port IN ('a', 'b')> \
     GROUP BY <port|port|port|ROLLUP (port)|port, firm>",
    "SELECT <(port = 'a')::text|firm> AS k, count(*) AS n, sum(amount) AS v FROM sales GROUP BY 1",
    "SELECT port AS k, 1 AS n, 2 AS v FROM sales GROUP BY port",
    "SELECT 'a' AS k, count(*) AS n, sum(amount) AS v FROM sales <|WHERE port = '<a|e|none>'>",
    "SELECT * FROM ports",
];

/// How an operator's candidates follow from those of `INPUT` and `OTHER`.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// Each row derives from one row of `INPUT`.
    MapRows,
    /// It aggregates the rows of a table that `OTHER` selects.
    ScanTable,
    /// It keeps some rows of `INPUT`, by `k` alone.
    SelectByKey,
    /// It keeps some rows of `INPUT`, by `n` or `v`.
    SelectByValue,
    /// Each row is one of `INPUT` or `OTHER`.
    Combine,
    /// `n` and `v` depend on other rows of `INPUT`.
    Aggregate,
    /// Only `v` does.
    Window,
    InnerJoin,
    OuterJoin,
}

/// Each has one exact result. With `true`, its `k` or its set of rows can depend on `n` or `v`.
#[rustfmt::skip]
const OPERATORS: &[(Rule, bool, &str)] = &[
    (Rule::MapRows, false, "SELECT k, n, <coalesce(v, 0)|v / nullif(n, 0)|greatest(n, v)|(v IS NULL)::int|(SELECT <sum|max|count>(n) FROM OTHER)|(SELECT max(v) FROM OTHER o WHERE o.k = INPUT.k)> AS v FROM INPUT"),
    (Rule::MapRows, false, "SELECT k, n, (<k IN (SELECT k FROM OTHER)|'e' IN (SELECT k FROM OTHER)|n IN (SELECT n FROM OTHER)|EXISTS (SELECT 1 FROM OTHER <|OFFSET 3|o WHERE o.k = INPUT.k>)>)::int AS v FROM INPUT"),
    (Rule::MapRows, true, "SELECT CASE WHEN n <cmp> <40|(SELECT <max|avg>(n) FROM OTHER)> THEN 'a' ELSE 'b' END AS k, n, v FROM INPUT"),
    (Rule::ScanTable, false, "SELECT port AS k, count(*) AS n, sum(amount) AS v FROM sales <WHERE port IN (SELECT k FROM OTHER)|JOIN (SELECT DISTINCT k FROM OTHER) o ON k = port> GROUP BY 1"),
    (Rule::ScanTable, true, "SELECT <k|(SELECT max(n) FROM OTHER)::text> AS k, count(*) AS n, sum(<v|v * (SELECT max(n) FROM OTHER)>) AS v FROM ports <|WHERE n <cmp> (SELECT max(n) FROM OTHER)> GROUP BY 1"),
    (Rule::OuterJoin, false, "SELECT p.k, p.n, o.v FROM ports p LEFT JOIN OTHER o USING (k) <|WHERE (SELECT count(*) FROM sales WHERE firm = 'x') IS NOT NULL|WHERE p.k IN (SELECT port FROM sales WHERE port = 'a' GROUP BY 1 UNION SELECT 'b')>"),
    (Rule::SelectByKey, false, "SELECT * FROM INPUT ORDER BY k <|DESC>, n, v <LIMIT <0|1|2|3|1000>|LIMIT 2 OFFSET 1>"),
    (Rule::SelectByKey, false, "SELECT * FROM INPUT WHERE <k != 'b'|k <|NOT> IN (SELECT k FROM OTHER)|<|NOT> EXISTS (SELECT 1 FROM OTHER o WHERE o.k = INPUT.k)>"),
    (Rule::SelectByValue, true, "SELECT * FROM INPUT ORDER BY <n DESC|n DESC|n|v DESC>, k, n, v LIMIT <1|2|3|1000>"),
    (Rule::SelectByValue, true, "SELECT * FROM INPUT WHERE <n NOT BETWEEN 0 AND <9|9|17>|n NOT BETWEEN 0 AND 9|n <cmp> <40|(SELECT max(n) FROM OTHER)>|v <cmp> 2000>"),
    (Rule::SelectByValue, true, "SELECT * FROM INPUT <INTERSECT|EXCEPT|EXCEPT ALL> SELECT * FROM OTHER"),
    (Rule::Combine, false, "SELECT * FROM INPUT UNION ALL <SELECT * FROM OTHER|VALUES ('e', 40, 1)>"),
    (Rule::Combine, true, "<SELECT DISTINCT * FROM INPUT|SELECT DISTINCT 'a' AS k, n, 0 AS v FROM INPUT|SELECT 'a' AS k, n, 0 AS v FROM INPUT UNION SELECT 'a', n, 0 FROM OTHER>"),
    (Rule::Aggregate, false, "SELECT 'a' AS k, <count(*)|sum(n)|count(DISTINCT n)> AS n, <<sum|max|count|avg>(v)|percentile_disc(<0.5|(SELECT count(*) % 2 FROM sales)>) WITHIN GROUP (ORDER BY n)> AS v FROM INPUT"),
    (Rule::Aggregate, false, "SELECT k, <count(*)|sum(n)> AS n, <sum|max>(v) <|FILTER (WHERE n <cmp> 40)> AS v FROM INPUT GROUP BY <k|ROLLUP (k)>"),
    (Rule::Aggregate, true, "SELECT (n <cmp> 40)::text AS k, count(*) AS n, sum(n) AS v FROM INPUT GROUP BY 1"),
    (Rule::Aggregate, true, "SELECT DISTINCT ON (k) * FROM INPUT ORDER BY k, n, v"),
    (Rule::Aggregate, true, "SELECT DISTINCT ON (1) 'a' AS k, strpos('abcdefgh', k) AS n, v FROM INPUT ORDER BY 1, 3, 2"),
    (Rule::Aggregate, false, "SELECT 'a' AS k, count(*) AS n, 0 AS v FROM (SELECT 1 FROM INPUT LIMIT (SELECT count(*) % 4 FROM sales)) l"),
    (Rule::Window, false, "SELECT k, n, <sum(n)|max(v)|count(*)|rank()|sum(1)> OVER (<|PARTITION BY k|PARTITION BY n|ORDER BY k|ORDER BY n DESC>) AS v FROM INPUT"),
    (Rule::Window, false, "SELECT k, n, <lag(n)|lag(1, n::int % 3)|ntile(1 + (SELECT count(*) FROM sales)::int % 3)|nth_value(1, 1 + n::int % 3)> OVER (ORDER BY k) AS v FROM (SELECT k, sum(n) AS n FROM INPUT GROUP BY k) g"),
    (Rule::InnerJoin, false, "SELECT a.k, a.n, b.v FROM INPUT a JOIN OTHER b ON a.k = b.k"),
    (Rule::InnerJoin, true, "SELECT a.k, a.n, b.v FROM INPUT a JOIN OTHER b ON a.n <cmp> b.n"),
    (Rule::OuterJoin, false, "SELECT k, <a.n|coalesce(a.n, 0)> AS n, <b.v|coalesce(b.n, 0)|(b.k IS NULL)::int> AS v FROM INPUT a <LEFT|LEFT|RIGHT|FULL> JOIN OTHER b USING (k)"),
    (Rule::OuterJoin, true, "SELECT a.k, a.n, coalesce(strpos('abcdefgh', b.k), 0) AS v FROM INPUT a <LEFT|FULL> JOIN OTHER b ON a.n <cmp> b.n"),
];

/// A query under noise. Its rows have no order.
pub struct PerturbedQuery {
    pub sql: String,
    /// The owner's query for the rows that a result that is not partial may have.
    pub candidates_sql: String,
}

impl Workload {
    /// Returns the statements that create `sales`, whose groups have sizes around the thresholds of
    /// the grant and of the queries, and `ports`, which everyone can read.
    pub fn generate_perturbed_tables(&mut self) -> Vec<String> {
        let sizes: &[usize] = match self.draw(0.5) {
            true => &[2, 10, 12, 15, 18, 39, 40, 41, 80],
            false => &[38, 39, 40, 40, 41, 42, 80],
        };
        let (mut sales, mut ports) = (Vec::new(), Vec::new());
        for port in ["a", "b", "c", "d", "e", "f"] {
            let row = format!("('{port}', '<x|x|y>', <NULL|-5|1|2|7|30|31|32|400>)");
            for _ in 0..self.pick(sizes) {
                sales.push(self.expand_template(&row, Kind::Integer, 0));
            }
            ports.push(format!("('{port}', {}, 3)", self.pick(sizes)));
        }
        vec![
            format!(
                "CREATE TABLE sales (port VARCHAR {}, firm VARCHAR NOT NULL, amount INTEGER) WITH (dimensions = 'port, firm', measures = 'amount')",
                self.pick(&["", "NOT NULL", "NOT NULL"])
            ),
            format!("INSERT INTO sales VALUES {}", sales.join(", ")),
            "GRANT AGGREGATE ON sales TO PUBLIC".into(),
            "CREATE TABLE ports (k VARCHAR, n INTEGER, v INTEGER)".into(),
            format!("INSERT INTO ports VALUES {}", ports.join(", ")),
            "GRANT SELECT ON ports TO PUBLIC".into(),
        ]
    }

    /// The relation `r1` has the candidates `c1`, and so on.
    pub fn generate_perturbed_query(&mut self) -> PerturbedQuery {
        let mut relations = self.repeat(2, 2, |workload| {
            workload.pick_and_expand(AGGREGATIONS, Kind::Integer, 0)
        });
        let (mut candidates, mut is_selected) = (relations.clone(), vec![false; 2]);
        for input in 1..=self.pick(&[1, 2, 2, 3, 3]) {
            let other = self.pick(&[0, input - 1, input]);
            let (input, other) = self.pick(&[(input, other), (input, other), (other, input)]);
            let (rule, selects_by_value, template) = self.pick(OPERATORS);
            let operator = self.expand_template(template, Kind::Integer, 0);
            let apply = |input_prefix: char, other_prefix: char| {
                (operator.replace("INPUT", &format!("{input_prefix}{input}")))
                    .replace("OTHER", &format!("{other_prefix}{other}"))
            };
            let exact = apply('r', 'r');
            let is_uncertain = selects_by_value
                || is_selected[input]
                || operator.contains("OTHER") && is_selected[other];
            let extra_rows = match rule {
                Rule::SelectByKey if !is_uncertain => format!(
                    "SELECT * FROM c{input} WHERE coalesce(k, '') IN (SELECT coalesce(k, '') FROM ({exact}) e)"
                ),
                Rule::SelectByKey | Rule::SelectByValue => format!("SELECT * FROM c{input}"),
                Rule::MapRows => apply('c', 'r'),
                Rule::ScanTable => "SELECT k, 999999, 999999 FROM ports".into(),
                Rule::Combine => apply('c', 'c'),
                Rule::Aggregate => format!("SELECT k, 999999, 999999 FROM ({}) e", apply('c', 'r')),
                Rule::Window => format!("SELECT k, n, 999999 FROM ({}) e", apply('c', 'r')),
                Rule::InnerJoin if is_uncertain => {
                    format!("SELECT a.k, a.n, b.v FROM c{input} a, c{other} b")
                }
                Rule::InnerJoin => exact.clone(),
                Rule::OuterJoin if operator.contains("LEFT") => apply('c', 'r'),
                Rule::OuterJoin if operator.contains("RIGHT") => apply('r', 'c'),
                Rule::OuterJoin => format!("({}) UNION ({})", apply('c', 'r'), apply('r', 'c')),
            };
            candidates.push(format!("({exact}) UNION ({extra_rows})"));
            relations.push(exact);
            is_selected.push(is_uncertain);
        }
        let define = |prefix: char, queries: &[String]| {
            let indexed = queries.iter().enumerate();
            Vec::from_iter(indexed.map(|(index, sql)| format!("{prefix}{index} AS ({sql})")))
                .join(", ")
        };
        let (last, definitions) = (relations.len() - 1, define('r', &relations));
        PerturbedQuery {
            sql: format!("WITH {definitions} SELECT * FROM r{last}"),
            candidates_sql: format!(
                "WITH {definitions}, {} SELECT * FROM c{last}",
                define('c', &candidates)
            ),
        }
    }
}
