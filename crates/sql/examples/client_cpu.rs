//! Prints the client's CPU time for each freight query: parsing, planning, decoding and the local
//! remainder. Plan results are cached, so their execution is not included.

#[path = "../tests/sql/freight.rs"]
mod freight;

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Instant,
};

use futures::executor::block_on;
use tallyhouse_plan::QueryPlan;
use tallyhouse_sql::{
    Bindings, Catalog, PlanOutput, SqlError, Statement, TableInfo, TableName, parse_statement,
};
use tallyhouse_testkit::{ReferenceDatabase, User};

struct CachingCatalog<C> {
    inner: C,
    outputs: Mutex<HashMap<QueryPlan, Arc<PlanOutput>>>,
}

impl<C: Catalog<Error = SqlError>> Catalog for CachingCatalog<C> {
    type Error = SqlError;

    async fn get_table(&self, name: &TableName) -> Result<Arc<TableInfo>, SqlError> {
        self.inner.get_table(name).await
    }

    async fn execute_plan(
        &self,
        name: &TableName,
        plan: &QueryPlan,
    ) -> Result<Arc<PlanOutput>, SqlError> {
        if let Some(output) = self.outputs.lock().unwrap().get(plan) {
            return Ok(output.clone());
        }
        let output = self.inner.execute_plan(name, plan).await?;
        self.outputs
            .lock()
            .unwrap()
            .insert(plan.clone(), output.clone());
        Ok(output)
    }
}

fn main() -> Result<(), SqlError> {
    let mut database = ReferenceDatabase::default();
    freight::create_freight_tables(&mut database, 24_000, 10);
    let catalog = CachingCatalog {
        inner: database.get_catalog(User::Buyer),
        outputs: Mutex::default(),
    };
    for sql in freight::FREIGHT_QUERIES {
        let mut runs = Vec::new();
        for _ in 0..101 {
            let start = Instant::now();
            let Statement::Query(query) = parse_statement(sql)? else {
                unreachable!("{sql} is a query")
            };
            let row_count = block_on(query.execute(&catalog, &Bindings::default()))?
                .rows
                .len();
            runs.push((start.elapsed(), row_count));
        }
        runs.sort();
        println!(
            "median {:8.2?}, best {:8.2?}, {:3} rows: {sql:.70}",
            runs[runs.len() / 2].0,
            runs[0].0,
            runs[0].1
        );
    }
    Ok(())
}
