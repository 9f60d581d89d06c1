//! A verified sample of a table's rows.

use tallyhouse_advisor::RowSample;
use tallyhouse_client_types::ClientError;
use tallyhouse_plan::{Aggregate, Cell, Expr, MAX_SAMPLE_ROWS, QueryPlan, ResultRow};
use tallyhouse_schema::{ColumnIndex, TableSchema};
use tallyhouse_sql::{Catalog, TableName};

use crate::query::RemoteCatalog;

const SAMPLE_HASH_MODULUS: i128 = 1_009;

/// Returns the plan of a sample of the `columns` of a table, each as its value and its validity.
fn build_sample_plan(columns: &[ColumnIndex]) -> QueryPlan {
    // Only the first groups of a sample are delivered, so the first key is unrelated to any one column.
    let terms = (1..)
        .zip(columns)
        .map(|(index, x)| Expr::Value(*x) * Expr::Constant(index * 337));
    let (sum, modulus) = (
        terms.fold(Expr::Constant(0), |sum, x| sum + x),
        Expr::Constant(SAMPLE_HASH_MODULUS),
    );
    let hash = sum.clone() - sum.floor_divide(modulus.clone()) * modulus;
    let keys = columns
        .iter()
        .flat_map(|x| [Expr::Value(*x), Expr::IsValid(*x)]);
    QueryPlan {
        filter: Expr::RowSample(MAX_SAMPLE_ROWS),
        group_keys: std::iter::once(hash).chain(keys).collect(),
        aggregates: vec![Aggregate::COUNT_ROWS],
        outer: None,
        suppression: None,
    }
}

pub(super) async fn read_sample(
    catalog: &RemoteCatalog<'_>,
    name: &TableName,
    schema: &TableSchema,
) -> Result<RowSample, ClientError> {
    let columns = RowSample::list_columns(schema);
    let output = catalog
        .execute_plan(name, &build_sample_plan(&columns))
        .await?;
    let repeat_row = |(index, row): (usize, &ResultRow)| {
        let count = match row.cells[0] {
            Cell::Value(count) => count.as_usize(),
            _ => 1,
        };
        std::iter::repeat_n(index, count)
    };
    let rows = Vec::from_iter(output.result.rows.iter().enumerate().flat_map(repeat_row));
    let step = rows.len().div_ceil(RowSample::MAX_ROW_COUNT).max(1);
    Ok(RowSample::new(schema, rows.len() / step, |column, row| {
        let keys = &output.result.rows[rows[row * step]].keys[1..];
        let index = columns.binary_search(&column).ok()?;
        (keys[2 * index + 1] == 1).then(|| keys[2 * index])
    }))
}
