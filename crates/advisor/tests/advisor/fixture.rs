//! A table of a billion rows, and its traffic.

use std::{ops::RangeInclusive, sync::LazyLock};

use tallyhouse_advisor::*;
use tallyhouse_circuit::{
    QueryCircuit,
    split::{Branch, PartId},
};
use tallyhouse_plan::{
    Aggregate, AggregateFunction, Expr, QueryPlan, RowFacts, StepFunction, ViewDefinition,
};
use tallyhouse_primitives::{Geometry, I256, Identity};
use tallyhouse_schema::{Column, ColumnIndex, DataType, Role, TableSchema};
use tallyhouse_views::ViewLayout;

pub const STORE: ColumnIndex = 0;
pub const PRODUCT: ColumnIndex = 1;
pub const PRICE: ColumnIndex = 2;
pub const COST: ColumnIndex = 3;
pub const QUANTITY: ColumnIndex = 4;
const CODE_COUNT: i128 = 5_000;
pub const MAX_FAULTY_COUNT: usize = 2;
pub const REPORT_COUNT: usize = 12;

/// Half of the rows have the first product. All pairs of dimensions are too many for a view.
static SAMPLE: LazyLock<RowSample> = LazyLock::new(|| {
    RowSample::new(&build_schema(), 16_384, |column, row| {
        let row = row as i128;
        let values = [
            1 + row % CODE_COUNT,
            1 + row % 2 * (row / 2 * 7 % CODE_COUNT),
            row * 37 % 1_000,
            row * 53 % 1_000,
            row % 47,
        ];
        Some(values[usize::from(column)].into())
    })
});

pub fn build_schema() -> TableSchema {
    let columns = [
        ("store", Role::Dimension),
        ("product", Role::Dimension),
        ("price", Role::Measure),
        ("cost", Role::Measure),
        ("quantity", Role::Measure),
    ];
    TableSchema::new(
        columns
            .map(|(name, role)| Column::new(name, DataType::Integer, role))
            .into(),
    )
    .unwrap()
}

pub fn is_at_least(column: ColumnIndex, threshold: i128) -> Expr {
    Expr::all([
        Expr::IsValid(column),
        Expr::Value(column).apply_step(StepFunction::at_least(threshold.into())),
    ])
}

pub fn has_code(column: ColumnIndex, code: i128) -> Expr {
    Expr::Value(column).apply_step(StepFunction::from_points(0, [(I256::from(code), 1)]))
}

pub fn build_plan(filter: Expr, key: ColumnIndex, aggregates: &[Aggregate]) -> QueryPlan {
    QueryPlan {
        filter,
        group_keys: vec![Expr::Value(key)],
        aggregates: aggregates.into(),
        outer: None,
        suppression: None,
    }
}

pub fn build_threshold_plan(key: ColumnIndex, threshold: i128) -> QueryPlan {
    build_plan(
        is_at_least(PRICE, threshold),
        key,
        &[Aggregate::from_column(AggregateFunction::Sum, COST)],
    )
}

pub fn compile_plan(plan: &QueryPlan) -> QueryCircuit {
    QueryCircuit::new(
        Geometry::DEFAULT,
        plan,
        &build_schema(),
        |_| CODE_COUNT as u32,
        None,
    )
    .unwrap()
}

pub fn can_answer(views: &[QueryPlan], plan: &QueryPlan) -> bool {
    let mut rollups = views
        .iter()
        .map(|view| compile_plan(view).derive_computed_rollup());
    rollups.any(|rollup| compile_plan(plan).can_read_rollup(&rollup, &RowFacts::default()))
}

/// Returns whether each of `branch`'s parts without a boundary can read one of `views`.
pub fn can_answer_branch(views: &[QueryPlan], plan: &QueryPlan, branch: &Branch) -> bool {
    let circuit = compile_plan(plan);
    views.iter().any(|view| {
        let rollup = compile_plan(view).derive_computed_rollup();
        let ids = branch.list_parts(&circuit.find_thresholds(branch, &rollup));
        let part = circuit.derive_part(&ids[0]).unwrap();
        part.can_read_rollup(&rollup, &RowFacts::default())
    })
}

struct NoDeclaredViews;

impl ViewSupport for NoDeclaredViews {
    fn has_declared_view(&self, _part: Option<&PartId>) -> bool {
        false
    }

    fn accepts_view(&self, _part: Option<&PartId>, _view: QueryPlan) -> bool {
        true
    }
}

pub fn list_thresholds(views: &[QueryPlan]) -> Vec<i128> {
    let features = views
        .iter()
        .flat_map(|x| list_view_features(x, &build_schema()));
    Vec::from_iter(features.filter_map(|feature| match feature {
        Feature::Threshold(_, threshold) => Some(threshold),
        _ => None,
    }))
}

pub struct Scenario {
    pub reports: Vec<TrafficReport>,
    /// Those of the default indexes.
    pub indexed_columns: Vec<ColumnIndex>,
    pub budget_percent: u16,
    pub max_view_count: usize,
}

impl Scenario {
    pub fn new(indexed_columns: &[ColumnIndex]) -> Self {
        let report = TrafficReport {
            duration_s: 600,
            queries: Vec::new(),
        };
        Self {
            reports: vec![report; REPORT_COUNT],
            indexed_columns: indexed_columns.into(),
            budget_percent: 300,
            max_view_count: 8,
        }
    }

    /// Each of the first `reporter_count` coordinators reports `plan` for each of `buyers`. Buyer 0 has no funds.
    pub fn add_queries(
        mut self,
        plan: &QueryPlan,
        reporter_count: usize,
        buyers: RangeInclusive<u8>,
    ) -> Self {
        let layouts = Vec::from_iter(self.indexed_columns.iter().map(|column| {
            let definition = ViewDefinition::for_index(String::new(), vec![Expr::Value(*column)]);
            ViewLayout::new(Geometry::DEFAULT, &build_schema(), &definition).unwrap()
        }));
        let observer = Observer {
            sample: &SAMPLE,
            layouts: layouts.iter().collect(),
        };
        let window = Window::from_segments(&[Some(Vec::new())]);
        let query = observer.observe_circuit(
            Identity([0; 32]),
            &compile_plan(plan),
            &window,
            &NoDeclaredViews,
        );
        for buyer in buyers.map(|index| Identity([index; 32])) {
            for report in &mut self.reports[..reporter_count] {
                report.queries.push(ObservedQuery {
                    buyer,
                    ..query.clone().unwrap()
                });
            }
        }
        self
    }

    fn select_views(
        &self,
        traffic: &Traffic,
        existing: &[QueryPlan],
        is_owner: bool,
    ) -> ViewChange {
        let indexes = self.indexed_columns.iter().map(|column| ExistingIndex {
            key_columns: vec![*column],
            is_optional: is_owner,
        });
        let views = existing.iter().map(|plan| ExistingView {
            plan,
            cell_count: 16_384,
            is_derived: true,
        });
        let table = TableProfile {
            geometry: Geometry::DEFAULT,
            schema: &build_schema(),
            sample: &SAMPLE,
            segment_count: 1_024,
            replicated_segment_count: 32,
            run_length: 32.0,
            day_count: 1,
            signer_count: MAX_FAULTY_COUNT + 2,
            max_view_count: self.max_view_count,
            max_new_index_count: 4 * usize::from(is_owner),
            budget_percent: self.budget_percent,
            declared_values_per_row: 0.0,
            indexes: indexes.collect(),
            views: views.collect(),
        };
        select_views(&table, traffic)
    }

    pub fn select_from_reports(&self, existing: &[QueryPlan]) -> ViewChange {
        let reports = Vec::from_iter(&self.reports);
        let traffic = Traffic::from_reports(&reports, MAX_FAULTY_COUNT, |x| x.0[0] > 0);
        self.select_views(&traffic, existing, false)
    }

    /// The first report stands for the owner's log.
    pub fn select_from_log(&self, existing: &[QueryPlan]) -> ViewChange {
        self.select_views(&Traffic::from_log(&self.reports[0].queries), existing, true)
    }

    /// The first report has what the grants allow.
    pub fn select_from_grants(&self) -> ViewChange {
        self.select_views(&Traffic::from_grants(&self.reports[0].queries), &[], false)
    }
}
