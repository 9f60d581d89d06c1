//! The oldest rows of a workload's table as encoded segments, and the plans of queries on it.

use std::sync::Arc;

use anyhow::Context;
use foldhash::{HashSet, HashSetExt};
use futures::executor::block_on;
use rayon::prelude::*;
use tallyhouse_bench::{
    driver::{Grants, format_grant_terms},
    workload::{BULK_BATCH_ROWS, Generator, Rows},
};
use tallyhouse_plan::{QueryPlan, ViewDefinition};
use tallyhouse_primitives::{Geometry, Level};
use tallyhouse_row_noise::perturb_rows;
use tallyhouse_schema::EncodedRows;
use tallyhouse_sql::{Catalog, Statement, TableInfo, TableName, parse_statement};
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

pub struct Table {
    /// Holds only the rows that register a dimension's value.
    database: ReferenceDatabase,
    pub info: Arc<TableInfo>,
    pub rows: Vec<EncodedRows>,
}

impl Table {
    pub fn generate(generator: &Generator, row_count: usize) -> anyhow::Result<Self> {
        let table = generator.table();
        let mut rows = Rows::with_capacity(table.columns.len(), row_count);
        for index in 0..(row_count as u64).div_ceil(BULK_BATCH_ROWS) {
            let batch = generator.generate_bulk_batch(index);
            rows.append_rows(&batch, 0..batch.row_count());
        }
        let to_batch = |indexes: Vec<usize>| {
            let mut part = Rows::with_capacity(table.columns.len(), indexes.len());
            part.append_rows(&rows, indexes.into_iter());
            part.to_batch(&table.columns)
        };
        let mut seen = HashSet::new();
        let has_new_value = |row: &usize| {
            let values = table
                .dimensions
                .iter()
                .map(|x| (x.column, rows.columns[x.column][*row]));
            values.filter(|value| seen.insert(*value)).count() > 0
        };
        let first_rows = Vec::from_iter((0..rows.row_count()).filter(has_new_value));
        let mut database = ReferenceDatabase::default();
        let terms = format_grant_terms(table, 0, Grants::Noise);
        for sql in [
            format!("CREATE TABLE {} {}", table.name, table.definition),
            format!("GRANT AGGREGATE ON {} TO PUBLIC {terms}", table.name),
        ] {
            run_statement(&mut database, User::Owner, &sql)?;
        }
        database.append_batch(table.name, &to_batch(first_rows))?;
        let name = TableName {
            namespace: None,
            name: table.name.into(),
        };
        let info = block_on(database.get_catalog(User::Owner).get_table(&name))?;
        let capacity = Geometry::DEFAULT.row_capacity(Level::Segment);
        let encode_segment = |start: usize| {
            let indexes = start..row_count.min(start + capacity);
            let seeds = Vec::from_iter(indexes.clone().map(|index| index as i64));
            perturb_rows(&info.schema, to_batch(indexes.collect()), &seeds)?
                .encode(&info.schema, &info.dictionaries)
        };
        let starts = (0..row_count).into_par_iter().step_by(capacity);
        let rows = starts.map(encode_segment).collect::<Result<_, _>>()?;
        Ok(Self {
            database,
            info,
            rows,
        })
    }

    /// Returns the definitions of the views that `statements` create.
    pub fn define_views(&mut self, statements: &str) -> anyhow::Result<Vec<ViewDefinition>> {
        let (catalog, mut definitions) = (self.database.get_catalog(User::Owner), Vec::new());
        for sql in statements.split(';').filter(|sql| !sql.trim().is_empty()) {
            definitions.push(match parse_statement(sql)? {
                Statement::CreateView { query, .. } => block_on(query.define_view(&catalog))?.1,
                Statement::CreateIndex { definition, .. } => {
                    definition.define_view(&self.info.schema, sql.into())?
                }
                _ => anyhow::bail!("expected a view or an index, found: {sql}"),
            });
        }
        Ok(definitions)
    }

    /// Returns the plan that a buyer's client derives from `sql`.
    pub fn plan_query(&mut self, sql: &str) -> anyhow::Result<QueryPlan> {
        run_statement(&mut self.database, User::Buyer, sql)?;
        (self.database.executed_plans.lock().pop()).context("the query has no plan")
    }
}

fn run_statement(database: &mut ReferenceDatabase, user: User, sql: &str) -> anyhow::Result<()> {
    let output = database.run_statement(user, sql);
    (output.map(drop)).map_err(|failure| anyhow::anyhow!("{sql} failed: {failure:?}"))
}
