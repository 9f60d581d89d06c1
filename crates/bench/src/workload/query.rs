//! Structured queries, which render to SQL and which the oracle evaluates.

use serde::{Deserialize, Serialize};

use super::table::TableSpec;

/// A filtered GROUP BY over a workload's main table. Columns are named by index.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Query {
    pub keys: Vec<GroupKey>,
    pub aggregates: Vec<Aggregate>,
    /// All must hold.
    pub predicates: Vec<Predicate>,
    /// `HAVING count(DISTINCT writer column) >= min_writer_count`.
    pub min_writer_count: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupKey {
    Column(usize),
    Day,
    Month,
    /// The look-up table's group column, joined through this column.
    Lookup(usize),
}

/// A condition on one column. It is false for NULL.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Predicate {
    In(usize, Vec<i64>),
    AtLeast(usize, i64),
    Below(usize, i64),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: Function,
    pub filter: Option<Predicate>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    CountRows,
    /// The fraction of the group's rows that pass the filter.
    Share,
    Sum(usize),
    Average(usize),
    Min(usize),
    Max(usize),
    StandardDeviation(usize),
    /// `percentile_cont` of a column, at a percentage.
    Percentile(usize, u8),
}

impl From<Function> for Aggregate {
    fn from(function: Function) -> Self {
        Self {
            function,
            filter: None,
        }
    }
}

impl Function {
    pub fn get_column(self) -> Option<usize> {
        match self {
            Self::CountRows | Self::Share => None,
            Self::Sum(column)
            | Self::Average(column)
            | Self::Min(column)
            | Self::Max(column)
            | Self::StandardDeviation(column)
            | Self::Percentile(column, _) => Some(column),
        }
    }
}

impl Predicate {
    pub fn from_equality(column: usize, value: i64) -> Self {
        Self::In(column, vec![value])
    }

    pub fn get_column(&self) -> usize {
        let (Self::In(column, _) | Self::AtLeast(column, _) | Self::Below(column, _)) = self;
        *column
    }

    fn render_sql(&self, table: &TableSpec) -> String {
        let column = &table.columns[self.get_column()];
        let format_literal = |value: &i64| column.kind.format_literal(*value);
        let condition = match self {
            Self::In(_, values) if values.len() == 1 => format!("= {}", format_literal(&values[0])),
            Self::In(_, values) => format!(
                "IN ({})",
                join_texts(values.iter().map(format_literal), ", ")
            ),
            Self::AtLeast(_, value) => format!(">= {}", format_literal(value)),
            Self::Below(_, value) => format!("< {}", format_literal(value)),
        };
        format!("{} {condition}", column.name)
    }
}

impl GroupKey {
    fn render_sql(self, table: &TableSpec) -> String {
        let (time, lookup) = (table.columns[table.time_column].name, &table.lookup);
        match self {
            Self::Column(column) => table.columns[column].name.into(),
            Self::Day => format!("date_trunc('day', {time})::date AS day"),
            Self::Month => format!("date_trunc('month', {time})::date AS month"),
            Self::Lookup(_) => format!(
                "{}.{}",
                lookup.name, lookup.columns[lookup.group_column].name
            ),
        }
    }
}

impl Aggregate {
    fn render_sql(&self, table: &TableSpec) -> String {
        let name = self
            .function
            .get_column()
            .map_or("*", |column| table.columns[column].name);
        let filter = self
            .filter
            .as_ref()
            .map(|filter| format!(" FILTER (WHERE {})", filter.render_sql(table)));
        let filter = filter.unwrap_or_default();
        match self.function {
            Function::CountRows => format!("count(*){filter}"),
            Function::Share => format!("(count(*){filter})::numeric / count(*)"),
            Function::Sum(_) => format!("sum({name}){filter}"),
            Function::Average(_) => format!("avg({name}){filter}"),
            Function::Min(_) => format!("min({name}){filter}"),
            Function::Max(_) => format!("max({name}){filter}"),
            Function::StandardDeviation(_) => format!("stddev({name}){filter}"),
            Function::Percentile(_, percent) => {
                let fraction = f64::from(percent) / 100.0;
                format!("percentile_cont({fraction}) WITHIN GROUP (ORDER BY {name}){filter}")
            }
        }
    }
}

impl Query {
    /// Returns whether a key or a predicate uses `column` directly.
    pub fn uses_column(&self, column: usize) -> bool {
        self.keys.contains(&GroupKey::Column(column))
            || self
                .predicates
                .iter()
                .any(|predicate| predicate.get_column() == column)
    }

    pub fn render_sql(&self, table: &TableSpec) -> String {
        let keys = self.keys.iter().map(|key| key.render_sql(table));
        let aggregates = self.aggregates.iter().zip(1..);
        let aggregates = aggregates.map(|(aggregate, number)| {
            format!("{} AS value_{number}", aggregate.render_sql(table))
        });
        let mut sql = format!(
            "SELECT {} FROM {}",
            join_texts(keys.chain(aggregates), ", "),
            table.name
        );
        for key in &self.keys {
            if let GroupKey::Lookup(column) = key {
                let (lookup, lookup_key) = (table.lookup.name, table.lookup.columns[0].name);
                sql += &format!(
                    " JOIN {lookup} ON {lookup}.{lookup_key} = {}",
                    table.columns[*column].name
                );
            }
        }
        if !self.predicates.is_empty() {
            let predicates = self
                .predicates
                .iter()
                .map(|predicate| predicate.render_sql(table));
            sql += &format!(" WHERE {}", join_texts(predicates, " AND "));
        }
        let key_numbers = join_texts((1..=self.keys.len()).map(|number| number.to_string()), ", ");
        if !self.keys.is_empty() {
            sql += &format!(" GROUP BY {key_numbers}");
        }
        if let Some(count) = self.min_writer_count {
            sql += &format!(
                " HAVING count(DISTINCT {}) >= {count}",
                table.columns[table.writer_column].name
            );
        }
        if !self.keys.is_empty() {
            sql += &format!(" ORDER BY {key_numbers}");
        }
        sql
    }
}

pub(crate) fn join_texts(texts: impl Iterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(texts).join(separator)
}
