//! `AUDIT NOISE`, which finds writers whose perturbed values are possible one by one, but biased.

use tallyhouse_schema::{Column, ColumnIndex, DataType, Perturbation, Role, TableSchema};
use tallyhouse_sql::{Bindings, Datum, Statement, TableName, parse_statement, quote_identifier};
use tokio::time::Instant;

use crate::{
    Client, ClientError, QueryResponse,
    listing::{Listing, to_text},
};

/// An honest writer's group exceeds it with a probability of about 10^-10.
const MAX_DEVIATIONS: f64 = 8.0;
/// Each takes several of a plan's aggregates.
const COLUMNS_PER_QUERY: usize = 16;
/// A plan can sum the squares of errors of about so many digits.
const MAX_SQUARED_DIGITS: u32 = 29;
/// The row count, the sum of the errors and that of their squares.
const TOTAL_COUNT: usize = 3;

/// Returns the SQL of the totals of one perturbed column.
fn format_totals(schema: &TableSchema, index: ColumnIndex, perturbation: &Perturbation) -> String {
    let column = &schema.columns()[usize::from(index)];
    let source = &schema.columns()[usize::from(perturbation.source)];
    let name = quote_identifier(&source.name);
    let error = match perturbation.threshold {
        None => format!("(perturbed({name})::numeric - {name})"),
        Some(threshold) => {
            let test = format!("{name} < {}", source.data_type.format_number(threshold));
            format!("(perturbed({test}) - CASE WHEN {test} THEN 1 ELSE 0 END)")
        }
    };
    let max = (column.integer_range()).map_or(1, |x| x.start().abs().max(*x.end()));
    let squares = match (
        max.ilog10().saturating_sub(MAX_SQUARED_DIGITS),
        column.data_type,
    ) {
        // Rounding up to a coarser unit can only hide a bias.
        (excess @ 1.., DataType::Decimal { scale, .. }) => {
            let exponent = i64::from(scale) - i64::from(excess);
            let rounded = format!("ceil(abs({error}) * 1e{exponent})");
            format!("(sum({rounded} * {rounded}) * 1e{})", -2 * exponent)
        }
        _ => format!("sum({error} * {error})"),
    };
    format!("count({name}), sum({error})::float8, {squares}::float8")
}

/// Returns the sum of a group's errors, in units of the deviation that their squares imply.
fn compute_deviations(totals: &[Datum]) -> f64 {
    match totals {
        [_, Datum::Double(sum), Datum::Double(squares)] if *squares > 0.0 => sum / squares.sqrt(),
        _ => 0.0,
    }
}

impl Client {
    /// Returns, for each perturbed column, the most biased writer, and for each dimension the most biased
    /// pair of a writer and a value.
    pub(crate) async fn audit_noise(
        &self,
        name: &TableName,
        bindings: &Bindings,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let definition = self.find_table(name, deadline).await?.definition;
        let schema = &definition.schema;
        if schema.row_noise().is_none() {
            return Err(ClientError::invalid(format!(
                "table {name} has no perturbed columns"
            )));
        }
        let table = format!(
            "\"{}\".{}",
            definition.name.namespace,
            quote_identifier(&definition.name.name)
        );
        let writer = schema.find_writer_column().map(|(_, column)| column);
        let dimensions = (schema.iter_visible_columns().map(|(_, column)| column))
            .filter(|column| column.role == Role::Dimension && !column.holds_writer);
        let (perturbations, mut rows) = (Vec::from_iter(schema.iter_perturbations()), Vec::new());
        for dimension in std::iter::once(None).chain(dimensions.map(Some)) {
            let format_key =
                |key: Option<&Column>| key.map_or("NULL".into(), |x| quote_identifier(&x.name));
            let keys = Vec::from_iter(
                [writer, dimension]
                    .into_iter()
                    .filter(Option::is_some)
                    .map(format_key),
            );
            for columns in perturbations.chunks(COLUMNS_PER_QUERY) {
                let totals = Vec::from_iter(
                    columns
                        .iter()
                        .map(|(index, x)| format_totals(schema, *index, x)),
                );
                let sql = format!(
                    "SELECT {}::text, {}::text, {} FROM {table} GROUP BY ({})",
                    format_key(writer),
                    format_key(dimension),
                    totals.join(", "),
                    keys.join(", ")
                );
                let Statement::Query(query) = parse_statement(&sql)? else {
                    unreachable!("the text is a SELECT");
                };
                let response = self
                    .run_query((&sql, &query), bindings, &|_| Ok(()), None, deadline)
                    .await?;
                for (position, (index, _)) in columns.iter().enumerate() {
                    let groups = response.output.rows.iter().map(|row| {
                        let totals = &row[2 + position * TOTAL_COUNT..][..TOTAL_COUNT];
                        (compute_deviations(totals), row, totals)
                    });
                    let worst = groups.max_by(|x, y| x.0.abs().total_cmp(&y.0.abs()));
                    rows.extend(worst.map(|(deviations, row, totals)| {
                        vec![
                            to_text(&schema.columns()[usize::from(*index)].name),
                            row[0].clone(),
                            dimension.map_or(Datum::Null, |x| to_text(&x.name)),
                            row[1].clone(),
                            totals[0].clone(),
                            totals[1].clone(),
                            Datum::Double((deviations * 10.0).round() / 10.0),
                            Datum::Boolean(deviations.abs() > MAX_DEVIATIONS),
                        ]
                    }));
                }
            }
        }
        Ok(Listing::NoiseAudit.build_response(rows))
    }
}
