//! Schemas and rows.

use rand::RngExt;

use super::{Kind, Workload};

const TEXTS: [&str; 12] = [
    "",
    "a",
    "A",
    "ab",
    "abc",
    "b%",
    "b_c",
    " pad ",
    "it''s",
    "żółć",
    "zz",
    "a text that is longer than thirty bytes",
];
/// Days around the ends of years, months and weeks, and around changes of daylight saving time.
const DAYS: [&str; 10] = [
    "2023-12-31",
    "2024-01-01",
    "2024-02-29",
    "2024-03-01",
    "2024-03-10",
    "2024-03-31",
    "2024-04-01",
    "2024-10-27",
    "2024-12-30",
    "2025-01-05",
];
const EPOCH_DAYS: [&str; 3] = ["1969-12-31", "1970-01-01", "1970-02-01"];
const TIMES: [&str; 6] = [
    "00:00:00",
    "00:00:00.000001",
    "01:30:00",
    "12:00:00",
    "18:45:30.25",
    "23:59:59.999999",
];

#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub kind: Kind,
    /// The name of the table option that gives the column its role, or empty.
    pub role: &'static str,
    pub sql_type: &'static str,
    is_nullable: bool,
    is_unique: bool,
}

#[derive(Clone)]
pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    row_count: usize,
    /// Whether times are around 1970-01-01, whose day number 0 also stands for NULL.
    is_near_epoch: bool,
}

impl Workload {
    pub(super) fn generate_table(&mut self, name: String, is_large: bool) -> Table {
        let mut kinds = Kind::ALL.to_vec();
        kinds.extend(self.repeat(2, 5, |workload| {
            workload.pick(&[Kind::Integer, Kind::Text, Kind::Decimal, Kind::Timestamp])
        }));
        let time_kind = self.pick(&[
            Some(Kind::Timestamp),
            Some(Kind::Timestamp),
            Some(Kind::Date),
            None,
        ]);
        // Half of the tables have only columns that an aggregate grant can use.
        let role_count = self.pick(&[3, 5]);
        let has_unique_keys = !is_large && self.draw(0.7);
        let generate_column = |(index, kind): (usize, Kind)| {
            let is_first_of_kind = index < Kind::ALL.len();
            let role = match kind {
                _ if is_first_of_kind && Some(kind) == time_kind => "time_column",
                Kind::Integer | Kind::Decimal => self.pick(
                    &[
                        "measures",
                        "measures",
                        "measures",
                        "dimensions",
                        "",
                        "identifiers",
                    ][..=role_count],
                ),
                _ => self.pick(
                    &["dimensions", "dimensions", "dimensions", "", "identifiers"][..role_count],
                ),
            };
            let sql_type = match kind {
                Kind::Boolean => "BOOLEAN",
                Kind::Integer => self.pick(&["SMALLINT", "INTEGER", "INTEGER", "BIGINT"]),
                Kind::Decimal => self.pick(&[
                    "DECIMAL(12,2)",
                    "DECIMAL(7,0)",
                    "DECIMAL(18,4)",
                    "DECIMAL(38,3)",
                ]),
                Kind::Text => "VARCHAR",
                Kind::Date => "DATE",
                Kind::Timestamp => self.pick(&["TIMESTAMP", "TIMESTAMPTZ"]),
            };
            let is_unique = has_unique_keys
                && is_first_of_kind
                && matches!(kind, Kind::Integer | Kind::Text | Kind::Date);
            Column {
                name: format!("c{index}"),
                kind,
                role,
                sql_type,
                is_nullable: self.draw(0.7),
                is_unique,
            }
        };
        let columns = kinds.into_iter().enumerate().map(generate_column).collect();
        let row_count = if is_large {
            self.pick(&[0, 1, 20, 60, 60, 150, 150, 300])
        } else {
            self.pick(&[0, 1, 6, 8, 10, 10])
        };
        Table {
            name,
            columns,
            row_count,
            is_near_epoch: self.draw(0.1),
        }
    }

    /// Returns the statements that create, fill and share the tables.
    pub fn generate_setup(&mut self) -> Vec<String> {
        let mut statements = Vec::new();
        for (index, table) in self.tables.clone().iter().enumerate() {
            let name = &table.name;
            let define = |column: &Column| {
                format!(
                    "{} {}{}",
                    column.name,
                    column.sql_type,
                    if column.is_nullable { "" } else { " NOT NULL" }
                )
            };
            let list_columns = |role| {
                Vec::from_iter(
                    table
                        .columns
                        .iter()
                        .filter(|column| column.role == role)
                        .map(|column| column.name.as_str()),
                )
                .join(", ")
            };
            let roles = ["dimensions", "measures", "identifiers", "time_column"]
                .map(|role| format!("{role} = '{}'", list_columns(role)));
            statements.push(format!(
                "CREATE TABLE {name} ({}) WITH ({})",
                Vec::from_iter(table.columns.iter().map(define)).join(", "),
                roles.join(", ")
            ));
            let mut rows =
                Vec::from_iter((0..table.row_count).map(|row| self.generate_row(table, row)));
            // Sorting by time gives the batches different day ranges.
            let time_index = table
                .columns
                .iter()
                .position(|column| column.role == "time_column");
            rows.sort_by_key(|row| time_index.map(|index| row[index].clone()));
            for batch in rows.chunks(40) {
                statements.push(format!(
                    "INSERT INTO {name} VALUES ({})",
                    Vec::from_iter(batch.iter().map(|row| row.join(", "))).join("), (")
                ));
            }
            statements.push(match index {
                0 => format!(
                    "GRANT AGGREGATE ON {name} TO PUBLIC WITH (exact = true, min_group_size = 1, arithmetic = true, identifier_counts = true, dimension_sets = '{}', time_granularity = 'second', \
                     distinct_counts = true, percentiles = true, min_max = true, measure_thresholds = true)",
                    list_columns("dimensions")
                ),
                _ => format!("GRANT SELECT ON {name} TO PUBLIC"),
            });
        }
        statements
    }

    pub fn generate_teardown(&self) -> Vec<String> {
        self.tables
            .iter()
            .map(|table| format!("DROP TABLE {}", table.name))
            .collect()
    }

    fn generate_row(&mut self, table: &Table, row: usize) -> Vec<String> {
        let generate_value = |column: &Column| match column.kind {
            _ if column.is_nullable && self.draw(0.15) => "NULL".into(),
            Kind::Integer if column.is_unique => (row as i64 - 3).to_string(),
            Kind::Text if column.is_unique => format!("'{}'", TEXTS[TEXTS.len() - 1 - row]),
            Kind::Date if column.is_unique => format!("'{}'", DAYS[row]),
            Kind::Integer if column.sql_type == "BIGINT" && self.draw(0.02) => {
                self.pick(&["3000000000", "-2147483649"]).into()
            }
            kind => self.generate_value(kind, table.is_near_epoch),
        };
        table.columns.iter().map(generate_value).collect()
    }

    /// Returns a constant that is likely to occur in the large table.
    pub(super) fn generate_constant(&mut self, kind: Kind) -> String {
        let value = self.generate_value(kind, self.tables[0].is_near_epoch);
        match kind {
            Kind::Integer | Kind::Decimal if value.starts_with('-') => format!("({value})"),
            Kind::Date => format!("DATE {value}"),
            Kind::Timestamp => format!("{} {value}", self.pick(&["TIMESTAMP", "TIMESTAMPTZ"])),
            Kind::Text => format!("{value}::text"),
            _ => value,
        }
    }

    fn generate_value(&mut self, kind: Kind, is_near_epoch: bool) -> String {
        let day = self.pick(if is_near_epoch {
            &EPOCH_DAYS[..]
        } else {
            &DAYS
        });
        let magnitude = self.pick(&[4, 4, 8, 150]);
        let integer: i32 = self.rng.random_range(-magnitude..=magnitude);
        match kind {
            Kind::Boolean => self.draw(0.5).to_string(),
            Kind::Integer => integer.to_string(),
            Kind::Decimal => format!(
                "{integer}.{}",
                self.pick(&["0", "00", "5", "25", "99", "005"])
            ),
            Kind::Text => format!("'{}'", self.pick(&TEXTS)),
            Kind::Date => format!("'{day}'"),
            Kind::Timestamp => format!("'{day} {}'", self.pick(&TIMES)),
        }
    }
}
