//! Which plans are breakdowns, and how many a grant allows.

use std::collections::BTreeSet;

use tallyhouse_plan::{
    Aggregate, AggregateFunction, AggregatePolicy, DimensionUse, Expr,
    Expr::{Constant, IsValid, Value},
    PolicyExtensions, QueryPlan, StepFunction, TableBounds,
};
use tallyhouse_schema::{Column, DataType, Role, TableSchema};

const FIRM: u16 = 0;
const DAY: u16 = 1;
const WEIGHT: u16 = 2;
const HOLD: u16 = 3;
const PORT: u16 = 4;
const MAX_CODE: u32 = 40;
const ROW_COUNT: u64 = 1_000;

fn create_schema(column_count: usize) -> TableSchema {
    let columns = [
        Column::new("firm", DataType::Integer, Role::Dimension),
        Column::new("day", DataType::Date, Role::Time),
        Column::new("weight", DataType::Integer, Role::Measure),
        Column::new("hold", DataType::Boolean, Role::Dimension),
        Column::new("port", DataType::Integer, Role::Dimension),
    ];
    TableSchema::new(columns[..column_count].to_vec()).unwrap()
}

/// Every option but `dimension_sets`.
fn create_policy() -> AggregatePolicy {
    AggregatePolicy {
        allows_distinct_counts: true,
        allows_percentiles: true,
        allows_min_max: true,
        allows_measure_thresholds: true,
        ..AggregatePolicy::default()
    }
}

fn match_values(column: u16, values: &[i32]) -> Expr {
    let points = values.iter().map(|value| ((*value).into(), 1));
    Value(column).apply_step(StepFunction::from_points(0, points))
}

fn sum_weight(filter: Expr) -> Aggregate {
    Aggregate {
        filter,
        ..Aggregate::from_column(AggregateFunction::Sum, WEIGHT)
    }
}

fn find_use(
    policy: &AggregatePolicy,
    schema: &TableSchema,
    (filter, group_keys, aggregate): (Expr, Vec<Expr>, Aggregate),
) -> Option<DimensionUse> {
    let plan = QueryPlan {
        filter,
        group_keys,
        aggregates: vec![Aggregate::COUNT_ROWS, aggregate],
        outer: None,
        suppression: Some(policy.suppression),
    };
    (plan.validate(&TableBounds::new(schema, |_| MAX_CODE, None))).unwrap();
    (policy.find_dimension_use(&plan, schema, ROW_COUNT, |_| MAX_CODE)).unwrap()
}

fn is_breakdown(parts: (Expr, Vec<Expr>, Aggregate)) -> bool {
    let requested = find_use(&create_policy(), &create_schema(5), parts).unwrap();
    requested.breakdown_row_count == Some(ROW_COUNT)
}

#[test]
fn plans_over_single_values_are_breakdowns() {
    let total = || sum_weight(Expr::TRUE);
    let cases = [
        (Expr::TRUE, vec![Value(FIRM)], total()),
        (Expr::TRUE, vec![Value(FIRM) + Constant(7)], total()),
        (Expr::TRUE, vec![Value(HOLD), IsValid(HOLD)], total()),
        (match_values(FIRM, &[3]), vec![], total()),
        (!IsValid(FIRM), vec![], total()),
        (Value(HOLD), vec![], total()),
        (!match_values(FIRM, &[3]), vec![Value(FIRM)], total()),
        (Expr::TRUE, vec![], sum_weight(match_values(FIRM, &[3]))),
        (
            Expr::TRUE,
            vec![],
            Aggregate::from_column(AggregateFunction::CountDistinct, FIRM),
        ),
    ];
    for (index, case) in cases.into_iter().enumerate() {
        assert!(is_breakdown(case), "case {index}");
    }
}

#[test]
fn plans_whose_differences_can_isolate_a_row_are_not_breakdowns() {
    let (total, by_firm) = (|| sum_weight(Expr::TRUE), || vec![Value(FIRM)]);
    let aggregate = Aggregate::from_column;
    let cases = [
        (!match_values(FIRM, &[3]), vec![], total()),
        (match_values(FIRM, &[3, 4]), vec![], total()),
        (IsValid(FIRM), vec![], total()),
        (Expr::TRUE, vec![match_values(FIRM, &[3])], total()),
        (Expr::TRUE, vec![], sum_weight(match_values(FIRM, &[3, 4]))),
        // NULL and FALSE share the value 0.
        (Expr::TRUE, vec![Value(HOLD)], total()),
        (match_values(DAY, &[9]), by_firm(), total()),
        (IsValid(DAY), by_firm(), total()),
        (Expr::TRUE, vec![Value(FIRM), Value(DAY)], total()),
        (Expr::TRUE, by_firm(), sum_weight(match_values(DAY, &[9]))),
        (match_values(WEIGHT, &[9]), by_firm(), total()),
        (Expr::TRUE, by_firm(), sum_weight(IsValid(WEIGHT))),
        (
            Expr::TRUE,
            by_firm(),
            aggregate(AggregateFunction::Max, WEIGHT),
        ),
        (
            Expr::TRUE,
            by_firm(),
            aggregate(AggregateFunction::CountDistinct, DAY),
        ),
    ];
    for (index, case) in cases.into_iter().enumerate() {
        assert!(!is_breakdown(case), "case {index}");
    }
}

#[test]
fn a_sum_is_in_a_breakdown_only_if_its_argument_cannot_select_rows() {
    let mut policy = create_policy();
    policy.extensions = PolicyExtensions {
        allows_arithmetic: true,
        weight_columns: BTreeSet::from([DAY]),
        ..PolicyExtensions::default()
    };
    let mut columns = create_schema(5).columns().to_vec();
    columns.push(Column::new("fee", DataType::Integer, Role::Measure));
    let (schema, fee) = (TableSchema::new(columns).unwrap(), Value(5));
    let test_at_least = |threshold: i128| {
        (Value(WEIGHT) + Constant((1 << 40) - threshold)).floor_divide(Constant(1 << 40))
    };
    for (argument, expected) in [
        (Value(WEIGHT) * Value(WEIGHT), true),
        (Value(WEIGHT) * Constant(1_000) + Constant(7), true),
        // Counts the rows that have the weight 4,711, which shows the firm of a known row.
        (test_at_least(4_711) - test_at_least(4_712), false),
        (Value(WEIGHT) * match_values(DAY, &[9]), false),
        // Its difference from the two plain sums covers only the rows with one NULL.
        (Value(WEIGHT) + fee, false),
    ] {
        let aggregate = Aggregate {
            is_valid: Expr::all(argument.list_columns().into_iter().map(IsValid)),
            argument: argument.clone(),
            ..sum_weight(Expr::TRUE)
        };
        let requested = find_use(&policy, &schema, (Expr::TRUE, vec![Value(FIRM)], aggregate));
        let actual = requested.unwrap().breakdown_row_count.is_some();
        assert_eq!(actual, expected, "{argument:?}");
    }
}

#[test]
fn totals_named_dimensions_and_a_sole_dimension_are_not_limited() {
    let group_by = |key| (Expr::TRUE, vec![Value(key)], sum_weight(Expr::TRUE));
    let (schema, mut policy) = (create_schema(5), create_policy());
    assert_eq!(find_use(&policy, &schema, group_by(DAY)), None);
    assert_eq!(find_use(&policy, &create_schema(3), group_by(FIRM)), None);
    policy.dimension_sets = vec![BTreeSet::from([FIRM]), BTreeSet::from([HOLD])];
    assert_eq!(find_use(&policy, &schema, group_by(FIRM)), None);
    assert!(find_use(&policy, &schema, group_by(PORT)).is_some());
    policy.dimension_sets.push(BTreeSet::from([PORT]));
    assert_eq!(policy.create_allowance(&schema), None);
}

#[test]
fn only_the_first_dimension_that_needs_a_second_breakdown_is_unlimited() {
    let (schema, mut policy) = (create_schema(5), create_policy());
    let mut allowance = policy.create_allowance(&schema).unwrap();
    let build_use = |column, breakdown_row_count| DimensionUse {
        column,
        breakdown_row_count,
    };
    for (column, row_count, is_allowed) in [
        (FIRM, Some(100), true),
        (PORT, Some(100), true),
        (PORT, Some(101), true),
        (PORT, None, true),
        (FIRM, Some(100), true),
        (FIRM, Some(101), false),
        (FIRM, Some(99), false),
        (FIRM, None, false),
        (HOLD, None, false),
        (HOLD, Some(102), true),
    ] {
        let requested = build_use(column, row_count);
        assert_eq!(allowance.add_use(requested, &schema).is_ok(), is_allowed);
        assert_eq!(allowance.contains_use(requested), is_allowed);
    }
    let denial = (allowance.add_use(build_use(FIRM, None), &schema)).unwrap_err();
    assert!(denial.remedy.contains("dimension_sets = 'port; firm'"));

    // An owner who names a dimension has made the choice.
    policy.dimension_sets = vec![BTreeSet::from([FIRM])];
    let mut allowance = policy.create_allowance(&schema).unwrap();
    assert!(allowance.add_use(build_use(PORT, None), &schema).is_err());
}
