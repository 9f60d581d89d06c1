//! A table with groups around the minimum size, and stacks of operators over its groups.

use super::{Kind, Workload};

/// Each has the columns `k` (a text), `n` and `v` (numbers).
#[rustfmt::skip]
const AGGREGATIONS: &[&str] = &[
    "SELECT port AS k, count(*) AS n, <sum|max|count>(amount) AS v FROM sales FILTER GROUP BY <port|port|ROLLUP (port)|port, firm|CUBE (port, firm)> \
     <|||HAVING count(*) NOT BETWEEN 0 AND <1|2> <|AND port != 'a'|OR port = 'f'>>",
    "SELECT 'all' AS k, count(*) AS n, <sum|min>(amount) AS v FROM sales FILTER",
];
/// Replaces `amount` as an argument. The divisor is 0 for the firm `y`.
const DIVIDING_ARGUMENTS: &str = "(CASE WHEN <firm = 'y' OR|firm != 'y' AND|port = 'a' OR|> amount <cmp> 4 / strpos(firm, 'x') THEN 1 ELSE 0 END)";
const DIVIDING_FILTERS: &str =
    "WHERE <firm = 'y' OR|firm = 'y' OR|port = 'a' OR|> amount <cmp> 4 / strpos(firm, 'x')";
const FILTERS: &str =
    "<|||WHERE firm = 'x'|WHERE port = '<a|f|none>'|WHERE port IN ('a', 'b')|WHERE false>";
/// Each keeps the columns of `INPUT`, and has only one right result.
#[rustfmt::skip]
const OPERATORS: &[&str] = &[
    "SELECT * FROM INPUT ORDER BY <n DESC|n DESC|n|v DESC|k>, k, n, v <LIMIT <0|1|2|3|4|5|6|50>|LIMIT <1|3> OFFSET <1|4>|OFFSET 2>",
    "SELECT * FROM INPUT ORDER BY <n|v> <|DESC>, k, n, v LIMIT <2|3|4|5>",
    "SELECT * FROM INPUT WHERE <n <cmp> <2|3|5>|n NOT BETWEEN 0 AND 2|v <cmp> 20|v IS NULL|k != 'b'>",
    "SELECT * FROM INPUT WHERE <k <|NOT> IN (SELECT k FROM OTHER)|<|NOT> EXISTS (SELECT 1 FROM OTHER o WHERE o.n <cmp> INPUT.n)>",
    "SELECT k, n, <coalesce(v, 0)|(SELECT <sum|max|count>(n) FROM OTHER)|(SELECT max(v) FROM OTHER o WHERE o.k = INPUT.k)> AS v FROM INPUT",
    "SELECT k, n, (<k IN (SELECT k FROM OTHER)|'f' IN (SELECT k FROM OTHER)|EXISTS (SELECT 1 FROM OTHER <|OFFSET 3>)>)::int AS v FROM INPUT",
    "SELECT k, n, <sum(n)|max(v)|count(*)|count(v)|rank()> OVER (<|PARTITION BY k|ORDER BY n DESC>) AS v FROM INPUT",
    "SELECT 'all' AS k, <count(*)|sum(n)> AS n, <sum|max|count>(v) AS v FROM INPUT",
    "SELECT k, <count(*)|sum(n)> AS n, <sum|max>(v) AS v FROM INPUT GROUP BY <k|ROLLUP (k)>",
    "SELECT DISTINCT <|ON (k)> * FROM INPUT ORDER BY k, n, v",
    "SELECT * FROM INPUT <UNION ALL|UNION ALL|UNION|INTERSECT|EXCEPT|EXCEPT ALL> <SELECT * FROM OTHER|VALUES ('f', 1, 1)>",
    "SELECT k, a.n, b.v FROM INPUT a <|LEFT|RIGHT|FULL> JOIN OTHER b USING (k)",
];

impl Workload {
    /// Returns the statements that create `sales`, which may be empty, and share its groups of at
    /// least 3 rows.
    pub fn generate_suppressed_table(&mut self) -> Vec<String> {
        let row_count = self.pick(&[0, 2, 12, 20, 20, 30, 30, 60]);
        let insert = "INSERT INTO sales VALUES (<'<a|a|a|b|b|c>'|'<a|b|c|d>'|<'e'|'f'|'g'|NULL>>, '<x|x|y>', <NULL|-5|1|2|7|30|400>)";
        let mut statements = vec![
            "CREATE TABLE sales (port VARCHAR, firm VARCHAR, amount INTEGER) WITH (dimensions = 'port, firm', measures = 'amount')".into(),
            "GRANT AGGREGATE ON sales TO PUBLIC WITH (all_options = true, min_group_size = 3)".into(),
        ];
        statements.extend((0..row_count).map(|_| self.expand_template(insert, Kind::Integer, 0)));
        statements
    }

    /// Returns a query over the groups of `sales`. Its rows have no order.
    pub fn generate_query_over_groups(&mut self) -> String {
        let aggregations = self.repeat(2, 2, |workload| {
            workload.generate_sales_aggregation(FILTERS)
        });
        self.add_operators(aggregations)
    }

    /// Returns such a query whose aggregations have `/ strpos(firm, 'x')`, which is a division by
    /// zero in some rows.
    pub fn generate_query_with_division(&mut self) -> String {
        let aggregations = self.repeat(2, 2, |workload| {
            if workload.pick(&[false, true]) {
                return workload.generate_sales_aggregation(DIVIDING_FILTERS);
            }
            let argument = workload.expand_template(DIVIDING_ARGUMENTS, Kind::Integer, 0);
            workload
                .generate_sales_aggregation(FILTERS)
                .replace("(amount)", &argument)
        });
        self.add_operators(aggregations)
    }

    fn generate_sales_aggregation(&mut self, filter_template: &str) -> String {
        let filter = self.expand_template(filter_template, Kind::Integer, 0);
        self.pick_and_expand(AGGREGATIONS, Kind::Integer, 0)
            .replace("FILTER", &filter)
    }

    fn add_operators(&mut self, mut definitions: Vec<String>) -> String {
        for index in 1..=self.pick(&[0, 1, 1, 2, 2, 3]) {
            let other_index = self.pick(&[0, index - 1, index]);
            let operator = self.pick_and_expand(OPERATORS, Kind::Integer, 0);
            definitions.push(
                operator
                    .replace("INPUT", &format!("r{index}"))
                    .replace("OTHER", &format!("r{other_index}")),
            );
        }
        let named =
            (definitions.iter().enumerate()).map(|(index, sql)| format!("r{index} AS ({sql})"));
        format!(
            "WITH {} SELECT * FROM r{}",
            Vec::from_iter(named).join(", "),
            definitions.len() - 1
        )
    }
}
