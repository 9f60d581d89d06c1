//! The grammar of queries. Every query orders its rows completely.

use super::{
    Column, Kind, Workload,
    expression::{EXACT_AGGREGATES, OTHER_AGGREGATES},
};

/// Window functions over the columns `k` (a key), `g` (a coarser key) and `v` (an exact number).
#[rustfmt::skip]
const WINDOW_CALLS: &[&str] = &[
    "<rank|dense_rank|percent_rank|cume_dist>() OVER (<|PARTITION BY g> ORDER BY v <|DESC>)",
    "<row_number()|ntile(3)|lag(v)|lead(v, 2, 0)|first_value(v)|last_value(k)|nth_value(v, 2)> OVER (<|PARTITION BY g> ORDER BY k, g)",
    "<sum|avg|min|count|stddev>(v) OVER (<|PARTITION BY g> <|ORDER BY v|ORDER BY k DESC NULLS LAST>)",
    "<sum|max|last_value>(v) OVER (ORDER BY k, g ROWS BETWEEN <2 PRECEDING|UNBOUNDED PRECEDING> AND <CURRENT ROW|1 FOLLOWING|1 PRECEDING>)",
    "<sum|count>(v) OVER (ORDER BY v <|DESC> <RANGE|GROUPS> BETWEEN <1 PRECEDING|CURRENT ROW> AND <2 FOLLOWING|UNBOUNDED FOLLOWING>)",
];

/// Queries over `SOURCE`, a `FROM` and a `WHERE` clause, whose result an inexact rewrite changes.
#[rustfmt::skip]
const REWRITTEN_QUERIES: &[&str] = &[
    "WITH r AS (SELECT <T> AS k, <bool> AS g, <int> AS v SOURCE <|ORDER BY 2> LIMIT <2|5>) \
     SELECT count(k) * 0 AS zero, coalesce(sum(v), 0) - (SELECT coalesce(sum(v), 0) FROM r) AS difference FROM r",
    "WITH r AS (SELECT DISTINCT ON (2) <T> AS k, <bool> AS g, <int> AS v SOURCE) \
     SELECT count(k) FROM r WHERE v IS NOT NULL AND v NOT IN (SELECT v FROM r WHERE v IS NOT NULL)",
    "SELECT t + terms, count(*) FROM (SELECT <bool> AS g, <time> AS t SOURCE) r \
     JOIN (VALUES (true, INTERVAL '<1 month|720 hours>'), (false, INTERVAL '30 days')) p (g, terms) USING (g) GROUP BY 1 ORDER BY 1",
    "SELECT <bool>, extract(<day|hour|minute> FROM <sum|min>(<time> - <time>)) SOURCE GROUP BY 1 ORDER BY 1",
    "SELECT round(extract(epoch FROM avg(<time> - <time>)) / 997) SOURCE GROUP BY <|ROLLUP> (<bool>) ORDER BY 1",
    "SELECT v, <stddev|var_pop>(v / <60.0|0.7>) = 0 FROM (SELECT <num> AS v SOURCE) r GROUP BY 1 ORDER BY 1",
    "SELECT * FROM (SELECT <CASE k WHEN 1 THEN true ELSE false END|k IN (1, 2)|k IS NOT NULL>, count(*) \
     FROM (SELECT <int> AS k SOURCE OFFSET 0) r GROUP BY ROLLUP (<k = 1|k IS NULL>, k) OFFSET 0) sets ORDER BY 1, 2",
    "SELECT 40 / k, count(*) FROM (SELECT <int> AS k SOURCE) r WHERE k != 0 GROUP BY 1 ORDER BY 1",
    "WITH r AS (SELECT count(*) AS n SOURCE) SELECT CASE WHEN (SELECT n FROM r) = 0 THEN 0 ELSE (SELECT 900 / n FROM r) END AS v",
];

pub struct RandomQuery {
    pub sql: String,
    /// Whether nothing is filtered, sorted or computed by the value of an aggregate.
    pub is_aggregation_last: bool,
}

impl Workload {
    pub fn generate_query(&mut self) -> RandomQuery {
        self.is_simple = self.draw(0.5);
        let shape = self.pick(&[0, 0, 0, 0, 0, 1, 1, 2, 3, 4]);
        let sql = match shape {
            0 | 1 => self.generate_aggregation(shape == 1),
            2 => self.generate_row_query(),
            3 => self.generate_outer_query(),
            _ => self.generate_set_operation(),
        };
        RandomQuery {
            sql,
            is_aggregation_last: shape == 0,
        }
    }

    /// Returns a query with ties, equal values that are not identical, or guarded errors.
    pub fn generate_rewritten_query(&mut self) -> RandomQuery {
        self.is_simple = self.draw(0.7);
        let (source, kind) = (self.generate_source(), self.pick(&Kind::ALL));
        RandomQuery {
            sql: self
                .pick_and_expand(REWRITTEN_QUERIES, kind, 0)
                .replace("SOURCE", &source),
            is_aggregation_last: false,
        }
    }

    fn generate_aggregation(&mut self, uses_results: bool) -> String {
        let source = self.generate_source();
        let keys = self.repeat(0, 3, Self::generate_any_expression);
        let mut aggregates = self.repeat(1, 3, |workload| {
            let templates = workload.pick(&[EXACT_AGGREGATES, OTHER_AGGREGATES]);
            workload.generate_aggregate(templates)
        });
        let (list, mut order) = (keys.join(", "), list_positions(keys.len()));
        let mut clauses = match keys.as_slice() {
            [] => String::new(),
            [first, ..] if self.draw(0.15) => {
                aggregates.insert(0, format!("grouping({list})"));
                order = list_positions(keys.len() + 1);
                self.pick(&[
                    format!("GROUP BY ROLLUP ({list})"),
                    format!("GROUP BY CUBE ({list})"),
                    format!("GROUP BY GROUPING SETS (({list}), ({first}), ())"),
                ])
            }
            _ => format!("GROUP BY {}", self.pick(&[&list, &order])),
        };
        if uses_results && self.draw(0.7) {
            clauses += &format!(
                " HAVING {} {}",
                self.generate_aggregate(EXACT_AGGREGATES),
                self.expand_template("<cmp> <#int>", Kind::Integer, 0)
            );
        }
        let has_sets = aggregates[0].starts_with("grouping");
        let (mut first, mut suffix) = (None, String::new());
        if !keys.is_empty() {
            first =
                (uses_results && self.draw(0.7)).then(|| self.generate_aggregate(EXACT_AGGREGATES));
            suffix = self.generate_order_suffix();
        }
        let select = format!(
            "SELECT {} {source} {clauses}",
            [keys, aggregates].concat().join(", ")
        );
        match first {
            _ if order.is_empty() => select,
            // PostgreSQL 15 does not sort by a key that `WHERE` equates with a constant, although
            // a grouping set can make it NULL. `OFFSET 0` hides the equality from the sort.
            _ if has_sets => {
                format!("SELECT * FROM ({select} OFFSET 0) sets ORDER BY {order} {suffix}")
            }
            Some(first) => format!("{select} ORDER BY {first} DESC, {order} {suffix}"),
            None => format!("{select} ORDER BY {order} {suffix}"),
        }
    }

    fn generate_row_query(&mut self) -> String {
        let source = self.generate_source();
        let outputs = self.repeat(1, 4, Self::generate_any_expression);
        let distinct = self.pick(&["", "DISTINCT"]);
        format!(
            "SELECT {distinct} {} {source} ORDER BY {} {}",
            outputs.join(", "),
            list_positions(outputs.len()),
            self.generate_order_suffix()
        )
    }

    /// Returns a query with the columns `k` of kind `kind`, `g` and `v`, grouped by `k` and `g`.
    fn generate_groups(&mut self, kind: Kind) -> String {
        let (source, depth) = (self.generate_source(), self.pick_depth());
        let (key, class, value) = (
            self.generate_expression(kind, depth),
            self.generate_predicate(),
            self.generate_aggregate(EXACT_AGGREGATES),
        );
        format!("SELECT {key} AS k, {class} AS g, {value} AS v {source} GROUP BY 1, 2")
    }

    fn generate_outer_query(&mut self) -> String {
        let kind = self.pick(&Kind::ALL);
        let groups = self.generate_groups(kind);
        let windows = format!(
            "SELECT k, g, {} FROM r ORDER BY 1, 2",
            self.pick(WINDOW_CALLS)
        );
        let outer = [
            &windows,
            &windows,
            &windows,
            "SELECT g, <sum|max|avg|count>(v) FROM r GROUP BY g ORDER BY 1",
            "SELECT k, g, v FROM r WHERE v <cmp> (SELECT <min|max>(v) FROM r <|o WHERE o.g = r.g>) ORDER BY 1, 2",
            "SELECT DISTINCT ON (g) g, k, v FROM r ORDER BY g, v DESC, k",
            "SELECT k, a.v, b.v FROM (SELECT * FROM r WHERE g) a <|LEFT|RIGHT|FULL> JOIN (SELECT * FROM r WHERE NOT g) b USING (k) ORDER BY 1, 2, 3",
        ];
        format!(
            "WITH r AS ({groups}) {}",
            self.pick_and_expand(&outer, kind, 0)
        )
    }

    fn generate_set_operation(&mut self) -> String {
        let kind = self.pick(&Kind::ALL);
        let operator = self.pick(&[
            "UNION ALL",
            "UNION ALL",
            "UNION",
            "INTERSECT",
            "EXCEPT",
            "INTERSECT ALL",
            "EXCEPT ALL",
        ]);
        format!(
            "{} {operator} {} ORDER BY 1, 2, 3",
            self.generate_groups(kind),
            self.generate_groups(kind)
        )
    }

    fn generate_any_expression(&mut self) -> String {
        let (kind, depth) = (self.pick(&Kind::ALL), self.pick_depth());
        self.generate_expression(kind, depth)
    }

    fn generate_order_suffix(&mut self) -> String {
        self.expand_template(
            "<||DESC|NULLS FIRST|DESC NULLS LAST> <|||LIMIT 3|LIMIT 5 OFFSET 2>",
            Kind::Integer,
            0,
        )
    }

    /// Returns the `FROM` and `WHERE` clauses, and sets the scope to their columns.
    fn generate_source(&mut self) -> String {
        self.scope = self.qualify_columns(0, "f");
        let mut sql = format!("FROM {} f", self.tables[0].name);
        if self.draw(0.1) {
            let define = |column: &Column| {
                format!(
                    "{} AS {}",
                    column.name,
                    column.name.trim_start_matches("f.")
                )
            };
            let mut outputs = Vec::from_iter(self.scope.iter().map(define));
            outputs[1] = format!("{} AS c1", self.generate_expression(Kind::Integer, 1));
            sql = format!(
                "FROM (SELECT {} {sql} WHERE {}) f",
                outputs.join(", "),
                self.generate_predicate()
            );
        }
        for (index, alias) in [(1, "s"), (2, "t")] {
            if self.draw(0.2) {
                let side = self.qualify_columns(index, alias);
                let mut condition = self.generate_join_condition(&side);
                self.scope.extend(side);
                if self.draw(0.25) {
                    condition += &format!(" AND {}", self.generate_predicate());
                }
                let kind = self.pick(&["", "", "", "LEFT", "LEFT", "LEFT", "RIGHT"]);
                sql += &format!(
                    " {kind} JOIN {} {alias} ON {condition}",
                    self.tables[index].name
                );
            }
        }
        let mut conjuncts = self.repeat(0, 2, Self::generate_predicate);
        if self.draw(0.15) {
            conjuncts.push(self.generate_subquery_test());
        }
        if conjuncts.is_empty() {
            sql
        } else {
            format!("{sql} WHERE {}", conjuncts.join(" AND "))
        }
    }

    fn generate_join_condition(&mut self, side: &[Column]) -> String {
        let kind = self.pick(&[
            Kind::Text,
            Kind::Text,
            Kind::Integer,
            Kind::Integer,
            Kind::Date,
        ]);
        let (depth, operator) = (
            self.pick(&[0, 0, 0, 1]),
            if self.draw(0.9) { "=" } else { "<" },
        );
        let key = side
            .iter()
            .find(|column| column.kind == kind)
            .expect("a table has a column of each kind");
        format!(
            "{} {operator} {}",
            self.generate_expression(kind, depth),
            key.name
        )
    }

    fn generate_subquery_test(&mut self) -> String {
        let (side, kind) = (self.qualify_columns(1, "q"), self.pick(&Kind::ALL[1..]));
        let (operand, correlation) = (
            self.generate_expression(kind, 0),
            self.generate_join_condition(&side),
        );
        let outer_scope = std::mem::replace(&mut self.scope, side);
        let (value, predicate) = (self.generate_expression(kind, 0), self.generate_predicate());
        self.scope = outer_scope;
        let (source, negation) = (
            format!("FROM {} q WHERE {predicate}", self.tables[1].name),
            self.pick(&["", "NOT"]),
        );
        self.pick(&[
            format!("{operand} {negation} IN (SELECT {value} {source})"),
            format!("{negation} EXISTS (SELECT 1 {source} AND {correlation})"),
            format!("{operand} >= (SELECT min({value}) {source})"),
            format!("{operand} <= (SELECT max({value}) {source} AND {correlation})"),
        ])
    }

    fn qualify_columns(&self, table_index: usize, alias: &str) -> Vec<Column> {
        let qualify = |mut column: Column| {
            column.name = format!("{alias}.{}", column.name);
            column
        };
        self.tables[table_index]
            .columns
            .iter()
            .cloned()
            .map(qualify)
            .collect()
    }
}

fn list_positions(count: usize) -> String {
    Vec::from_iter((1..=count).map(|position| position.to_string())).join(", ")
}
