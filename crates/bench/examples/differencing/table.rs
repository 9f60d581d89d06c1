//! One day of the freight table, and the answers that a grant gives about it.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering},
};

use tallyhouse_bench::workload::{RowContext, Rows, Workload, WorkloadRng};
use tallyhouse_client::sql::{Statement, parse_statement};
use tallyhouse_plan::{
    Aggregate, AggregateFunction, AggregatePolicy, Cell, Expr, QueryPlan, StepFunction,
    TableBounds, reference::execute_plan,
};
use tallyhouse_schema::{
    ColumnIndex, Dictionaries, EncodedRows, Layout, MAX_BATCH_ROWS, MICROSECONDS_PER_DAY, Role,
    TableSchema,
};

const DAY: i64 = 20_000;

/// The row count, then each measure's sum, with its count if it is nullable. The totals of one row
/// are its measures.
pub type Totals = Vec<i64>;

/// Only the rows of one day are stored, because every plan filters on that day.
pub struct Table {
    schema: TableSchema,
    layout: Layout,
    pub dictionaries: Dictionaries,
    pub batches: Vec<EncodedRows>,
    pub dimensions: Vec<ColumnIndex>,
    pub measures: Vec<ColumnIndex>,
}

/// Answers the plans that `policy` allows, over the first `batch_count` batches.
pub struct Oracle<'a> {
    pub table: &'a Table,
    pub policy: &'a AggregatePolicy,
    pub batch_count: usize,
    pub query_count: &'a AtomicUsize,
}

impl Table {
    pub fn new(workload: &dyn Workload) -> Self {
        let statement = parse_statement(&format!("CREATE TABLE t {}", workload.table().definition));
        let Ok(Statement::CreateTable { schema, .. }) = statement else {
            panic!("the workload's definition is not a table");
        };
        let list_columns = |role| {
            let columns = schema.iter_columns().filter(|(_, x)| x.role == role);
            columns.map(|(index, _)| index).collect()
        };
        Self {
            layout: Layout::new(&schema),
            dictionaries: Dictionaries::new(),
            batches: Vec::new(),
            dimensions: list_columns(Role::Dimension),
            measures: list_columns(Role::Measure),
            schema,
        }
    }

    /// Returns the number of batches after the append.
    pub fn append_rows(
        &mut self,
        workload: &dyn Workload,
        row_count: usize,
        rng: &mut WorkloadRng,
    ) -> usize {
        let spec = workload.table();
        for start in (0..row_count).step_by(MAX_BATCH_ROWS) {
            let batch_rows = MAX_BATCH_ROWS.min(row_count - start);
            let mut rows = Rows::with_capacity(spec.columns.len(), batch_rows);
            for _ in 0..batch_rows {
                let context = RowContext {
                    id: 0,
                    writer: spec.writer_shares.sample_index(rng),
                    time_microseconds: DAY * MICROSECONDS_PER_DAY,
                };
                workload.generate_row(context, rng, &mut rows);
            }
            let batch = rows.to_batch(&spec.columns);
            for (column, values) in batch.find_unregistered_values(&self.schema, &self.dictionaries)
            {
                let dictionary = self.dictionaries.entry(column).or_default();
                values.into_iter().for_each(|x| _ = dictionary.insert(x));
            }
            let encoded = batch.encode(&self.schema, &self.dictionaries);
            self.batches
                .push(encoded.expect("generated rows are valid"));
        }
        self.batches.len()
    }

    fn list_aggregates(&self) -> Vec<Aggregate> {
        let mut aggregates = vec![Aggregate::COUNT_ROWS];
        for measure in &self.measures {
            aggregates.push(Aggregate::from_column(AggregateFunction::Sum, *measure));
            if self.schema.columns()[usize::from(*measure)].is_nullable {
                aggregates.push(Aggregate {
                    is_valid: Expr::IsValid(*measure),
                    ..Aggregate::COUNT_ROWS
                });
            }
        }
        aggregates
    }

    /// Returns the totals and the dimension codes of every row, against which claims are scored.
    pub fn list_true_rows(&self) -> Vec<(Totals, Vec<i64>)> {
        let aggregates = self.list_aggregates();
        let read_row = |batch: &EncodedRows, row| {
            let read_column = |column| {
                (self.layout.get_column(column)?).read_row(|vector| batch.get_vector(vector), row)
            };
            let evaluate = |expression: &Expr| expression.evaluate(&read_column).as_i64();
            let totals = aggregates.iter().map(|x| match x.function {
                AggregateFunction::Count => evaluate(&x.is_valid),
                _ => evaluate(&x.argument),
            });
            let codes = self.dimensions.iter().map(|x| evaluate(&Expr::Value(*x)));
            (totals.collect(), codes.collect())
        };
        (self.batches.iter())
            .flat_map(|batch| (0..batch.row_count).map(move |row| read_row(batch, row)))
            .collect()
    }
}

impl Oracle<'_> {
    /// Returns the groups by `key` in which nothing is withheld. Panics if the grant denies the plan.
    fn query_groups(
        &self,
        filter: &Expr,
        key: Expr,
        aggregates: Vec<Aggregate>,
    ) -> BTreeMap<i64, Totals> {
        let Table { schema, layout, .. } = self.table;
        let (time, _) = schema.find_time_column().expect("a time column");
        let day = Expr::Value(time).floor_divide(Expr::Constant(MICROSECONDS_PER_DAY.into()));
        let is_on_day = day.apply_step(StepFunction::from_points(0, [(DAY.into(), 1)]));
        let plan = QueryPlan {
            filter: Expr::all([is_on_day, filter.clone()]),
            group_keys: vec![key],
            aggregates,
            suppression: Some(self.policy.suppression),
        };
        let bounds = TableBounds::new(schema, |_| u16::MAX.into(), None);
        plan.validate(&bounds).expect("a valid plan");
        (self.policy.check_plan(&plan, schema)).expect("an allowed plan");
        let result = execute_plan(&plan, layout, &self.table.batches[..self.batch_count]);
        (self.policy.check_result_size(&plan, result.rows.len())).expect("an allowed size");
        self.query_count.fetch_add(1, Ordering::Relaxed);
        let read_cell = |cell: &Cell| match cell {
            Cell::Value(value) => Some(value.as_i64()),
            Cell::Null | Cell::Withheld => None,
        };
        let groups = result.rows.iter().filter_map(|row| {
            let totals = row.cells.iter().map(read_cell).collect::<Option<_>>()?;
            Some((row.keys[0].as_i64(), totals))
        });
        groups.collect()
    }

    pub fn query_totals(&self, filter: &Expr, key: Expr) -> BTreeMap<i64, Totals> {
        self.query_groups(filter, key, self.table.list_aggregates())
    }

    pub fn query_maximum(&self, filter: &Expr, measure: ColumnIndex) -> i64 {
        let aggregate = Aggregate::from_column(AggregateFunction::Max, measure);
        self.query_groups(filter, Expr::Constant(0), vec![aggregate])[&0][0]
    }
}
