//! A holder of an aggregate grant, whose plans pass the same checks as on a node.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering},
};

use parking_lot::Mutex;
use rayon::prelude::*;
use tallyhouse_plan::{
    Aggregate, AggregateFunction, AggregatePolicy, Cell, DimensionAllowance, Expr, QueryPlan,
    StepFunction, TableBounds, allows_breakdown, reference::execute_plan,
};
use tallyhouse_schema::ColumnIndex;

use crate::{
    linking::{Cells, subtract_totals},
    table::{Table, Totals},
};

pub struct Buyer<'a> {
    pub table: &'a Table,
    policy: &'a AggregatePolicy,
    allowance: Mutex<Option<DimensionAllowance>>,
    pub answer_count: AtomicUsize,
}

/// The rows that pass `filter` in the version of the table that has `batch_count` batches.
#[derive(Clone)]
pub struct RowSet {
    pub batch_count: usize,
    pub filter: Expr,
}

impl<'a> Buyer<'a> {
    /// The buyer first claims `port`, which has the most values and so isolates the most rows.
    pub fn new(table: &'a Table, policy: &'a AggregatePolicy) -> Self {
        let mut allowance = policy.create_allowance(&table.schema);
        allowance
            .iter_mut()
            .for_each(|x| _ = x.unlimited.insert(table.get_port_column()));
        Self {
            table,
            policy,
            allowance: Mutex::new(allowance),
            answer_count: AtomicUsize::new(0),
        }
    }

    /// Returns the groups by `key` in which nothing is withheld, or `None` after a denial.
    fn query_groups(
        &self,
        rows: &RowSet,
        key: Expr,
        aggregates: Vec<Aggregate>,
    ) -> Option<BTreeMap<i64, Totals>> {
        let Table { schema, layout, .. } = self.table;
        let plan = QueryPlan {
            filter: rows.filter.clone(),
            group_keys: vec![key],
            aggregates,
            outer: None,
            suppression: Some(self.policy.suppression),
        };
        let get_max_code = |column| self.table.get_max_code(column);
        (plan.validate(&TableBounds::new(schema, get_max_code, None))).expect("a valid plan");
        let batches = &self.table.batches[..rows.batch_count];
        let row_count = batches.iter().map(|batch| batch.row_count as u64).sum();
        let requested = self
            .policy
            .find_dimension_use(&plan, schema, row_count, get_max_code);
        if let Some((mut requested, allowance)) =
            requested.ok()?.zip(self.allowance.lock().as_mut())
        {
            let counts = batches.iter().map(|batch| batch.row_count as u64);
            let isolated_count = counts.filter(|x| self.policy.is_small_append(*x)).sum();
            (requested.breakdown_row_count)
                .take_if(|x| !allows_breakdown(&plan, requested.column, *x, isolated_count));
            allowance.add_use(requested, schema).ok()?;
        }
        let result = execute_plan(&plan, layout, batches);
        self.policy
            .check_result_size(&plan, result.rows.len())
            .ok()?;
        self.answer_count.fetch_add(1, Ordering::Relaxed);
        let read_cell = |cell: &Cell| match cell {
            Cell::Value(value) | Cell::Perturbed { value, .. } => Some(value.as_i64()),
            Cell::Null | Cell::Withheld => None,
        };
        let groups = result.rows.iter().filter_map(|row| {
            let totals = row.cells.iter().map(read_cell).collect::<Option<_>>()?;
            Some((row.keys[0].as_i64(), totals))
        });
        Some(groups.collect())
    }

    pub fn query_totals(&self, rows: &RowSet, key: Expr) -> Option<BTreeMap<i64, Totals>> {
        self.query_groups(rows, key, self.table.list_aggregates())
    }

    pub fn query_total(&self, rows: &RowSet) -> Option<Totals> {
        self.query_totals(rows, Expr::Constant(0))?.remove(&0)
    }

    pub fn query_maximum(&self, rows: &RowSet, measure: ColumnIndex) -> Option<i64> {
        let aggregate = Aggregate::from_column(AggregateFunction::Max, measure);
        Some(self.query_groups(rows, Expr::Constant(0), vec![aggregate])?[&0][0])
    }

    /// Groups `rows` by each of `columns` that the grant allows.
    pub fn query_cells(&self, rows: &RowSet, columns: &[ColumnIndex]) -> Cells {
        let query_column =
            |column: &ColumnIndex| Some((*column, self.query_totals(rows, Expr::Value(*column))?));
        Cells {
            total: self.query_total(rows),
            by_dimension: columns.par_iter().filter_map(query_column).collect(),
        }
    }

    /// Adds each withheld group, as the total minus the total without its code.
    pub fn recover_withheld_cells(&self, rows: &RowSet, cells: &mut Cells) {
        let Some(total) = &cells.total else { return };
        for (column, groups) in &mut cells.by_dimension {
            let recover_cell = |code: i64| {
                let is_other = StepFunction::from_points(1, [(code.into(), 0)]);
                let is_other = Expr::Value(*column).apply_step(is_other);
                let rest = self.query_total(&RowSet {
                    filter: Expr::all([rows.filter.clone(), is_other]),
                    ..*rows
                })?;
                Some((code, subtract_totals(total, &rest)))
            };
            let codes = (0..=i64::from(self.table.get_max_code(*column))).into_par_iter();
            let withheld = codes.filter(|code| !groups.contains_key(code));
            let recovered: Vec<_> = withheld.filter_map(recover_cell).collect();
            groups.extend(recovered);
        }
    }
}
