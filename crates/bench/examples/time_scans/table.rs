//! The oldest rows of a workload's table as committed units, and the plans of queries on it.

use std::sync::{Arc, OnceLock};

use anyhow::Context;
use foldhash::{HashSet, HashSetExt};
use futures::executor::block_on;
use rayon::prelude::*;
use tallyhouse_bench::{
    driver::format_grant_terms,
    workload::{BULK_BATCH_ROWS, Generator, Rows},
};
use tallyhouse_commit::{Commitment, ProverKey, UnitHint};
use tallyhouse_field::{Field, Scalar};
use tallyhouse_plan::QueryPlan;
use tallyhouse_primitives::Level;
use tallyhouse_schema::{EncodedRows, Layout, UnitInfo, VectorIndex};
use tallyhouse_sql::{Catalog, TableInfo, TableName};
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

pub struct Table {
    /// Holds only the rows that register a dimension's value.
    database: ReferenceDatabase,
    pub info: Arc<TableInfo>,
    pub units: Vec<UnitInfo>,
    pub rows: Vec<EncodedRows>,
    /// By unit and vector. Only those that a query reads are computed.
    commitments: Vec<Vec<OnceLock<(Commitment, UnitHint)>>>,
}

impl Table {
    pub fn generate(
        key: &ProverKey,
        generator: &Generator,
        level: Level,
        unit_count: usize,
    ) -> anyhow::Result<Self> {
        let table = generator.table();
        let unit_rows = key.geometry().row_capacity(level);
        let mut rows = Rows::with_capacity(table.columns.len(), unit_rows * unit_count);
        for index in 0..((unit_rows * unit_count) as u64).div_ceil(BULK_BATCH_ROWS) {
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
        let terms = format_grant_terms(table, 0);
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
        let encode_unit = |unit: usize| {
            to_batch(Vec::from_iter(unit * unit_rows..(unit + 1) * unit_rows))
                .encode(&info.schema, &info.dictionaries)
        };
        let rows = (0..unit_count).into_par_iter().map(encode_unit);
        let rows = rows.collect::<Result<Vec<_>, _>>()?;
        let layout = Layout::new(&info.schema);
        let describe_unit = |rows: &EncodedRows| UnitInfo {
            level,
            row_count: unit_rows as u32,
            days: rows.compute_day_range(&layout, 0..unit_rows),
        };
        Ok(Self {
            units: rows.iter().map(describe_unit).collect(),
            commitments: vec![vec![OnceLock::new(); layout.vector_count()]; unit_count],
            database,
            info,
            rows,
        })
    }

    /// Returns the plan that a buyer's client derives from `sql`.
    pub fn plan_query(&mut self, sql: &str) -> anyhow::Result<QueryPlan> {
        run_statement(&mut self.database, User::Buyer, sql)?;
        (self.database.executed_plans.lock().pop()).context("the query has no plan")
    }

    pub fn commit_vector(
        &self,
        key: &ProverKey,
        unit: usize,
        vector: VectorIndex,
    ) -> &(Commitment, UnitHint) {
        let slot = &self.commitments[unit][usize::from(vector)];
        // Committing inside `get_or_init` could deadlock, because it runs other rayon jobs.
        slot.get().unwrap_or_else(|| {
            let (values, blinder) = (self.rows[unit].get_vector(vector), Scalar::ONE);
            let commitment = key.commit_unit(self.units[unit].level, values, blinder);
            slot.get_or_init(|| commitment)
        })
    }
}

fn run_statement(database: &mut ReferenceDatabase, user: User, sql: &str) -> anyhow::Result<()> {
    let output = database.run_statement(user, sql);
    (output.map(drop)).map_err(|failure| anyhow::anyhow!("{sql} failed: {failure:?}"))
}
