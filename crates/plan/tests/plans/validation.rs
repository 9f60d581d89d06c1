//! Plans and grants that are refused before anything is derived from them.

use std::collections::BTreeSet;

use tallyhouse_plan::{
    Aggregate, AggregateFunction, AggregatePolicy, ContributorMinimum, Expr, Fraction, QueryPlan,
    TableBounds,
};
use tallyhouse_primitives::codec;
use tallyhouse_schema::{Column, DataType, Role, TableSchema};

const ID: u16 = 0;
const WEIGHT: u16 = 1;

fn create_schema() -> TableSchema {
    let id = Column::new("id", DataType::BigInt, Role::Identifier);
    let weight = Column::new("weight", DataType::Integer, Role::Measure);
    TableSchema::new(vec![id, weight]).unwrap()
}

fn create_plan() -> QueryPlan {
    QueryPlan {
        filter: Expr::TRUE,
        group_keys: Vec::new(),
        aggregates: vec![Aggregate::COUNT_ROWS],
        outer: None,
        suppression: Some(AggregatePolicy::default().suppression),
    }
}

fn set_percentile(plan: &mut QueryPlan, numerator: u32, denominator: u32) {
    plan.aggregates[0].function = AggregateFunction::PercentileDiscrete(Fraction {
        numerator,
        denominator,
    });
}

/// A predicate above 1 would count one row as ten, and so show it.
#[test]
fn malformed_plans_are_refused() {
    type Change = fn(&mut QueryPlan);
    let cases: [(Change, &str); 7] = [
        (|x| x.filter = Expr::Constant(10), "other than 0 and 1"),
        (
            |x| x.aggregates[0].filter = Expr::Constant(10),
            "other than",
        ),
        (
            |x| x.aggregates[0].is_valid = Expr::Constant(10),
            "other than",
        ),
        (|x| set_percentile(x, 0, 0), "percentile"),
        (|x| set_percentile(x, 3, 2), "percentile"),
        (|x| x.aggregates.resize(129, Aggregate::COUNT_ROWS), "128"),
        (
            |x| {
                // The initial value, and each step's start in two halves and its value.
                let unsorted = (0i128, vec![(0i128, 9i128, 1i128), (0, 3, 0)]);
                let function = codec::decode(&codec::encode(&unsorted)).unwrap();
                x.filter = Expr::Value(WEIGHT).apply_step(function);
            },
            "canonical",
        ),
    ];
    let bounds = TableBounds::new(&create_schema(), |_| 0, None);
    assert_eq!(create_plan().validate(&bounds), Ok(()));
    for (change, reason) in cases {
        let mut plan = create_plan();
        change(&mut plan);
        let message = plan.validate(&bounds).expect_err(reason).to_string();
        assert!(message.contains(reason), "`{message}` lacks `{reason}`");
    }
}

#[test]
fn grants_that_would_expose_rows_are_refused() {
    type Change = fn(&mut AggregatePolicy);
    let cases: [(Change, &str); 5] = [
        (|x| x.suppression.min_group_size = 0, "at least 1"),
        (|x| x.time_granularity_seconds = 7, "does not divide"),
        (|x| x.dimension_sets.push(BTreeSet::from([ID])), "dimension"),
        (|x| x.expressions.push(Expr::Value(ID)), "identifier"),
        (
            |x| {
                x.suppression.contributors = Some(ContributorMinimum {
                    column: WEIGHT,
                    min_count: 2,
                })
            },
            "contributor column",
        ),
    ];
    for (change, reason) in cases {
        let mut policy = AggregatePolicy::default();
        change(&mut policy);
        let message = policy.validate(&create_schema()).expect_err(reason);
        assert!(message.contains(reason), "`{message}` lacks `{reason}`");
    }
}

#[test]
fn the_nulls_of_an_identifier_cannot_be_counted() {
    let mut plan = create_plan();
    plan.aggregates[0].is_valid = Expr::IsValid(ID);
    let verdict = AggregatePolicy::default().check_plan(&plan, &create_schema());
    assert!(verdict.unwrap_err().usage.contains("identifier"));
}

/// With a filter for one row, `is_valid` would show whether its measure is NULL.
#[test]
fn a_test_for_a_contributing_row_has_only_a_filter_and_needs_noise() {
    let bounds = TableBounds::new(&create_schema(), |_| 0, None);
    let mut valid = create_plan();
    valid.aggregates[0].function = AggregateFunction::HasRows;
    valid.suppression.as_mut().unwrap().is_perturbed = true;
    assert_eq!(valid.validate(&bounds), Ok(()));
    let changes: [fn(&mut QueryPlan); 3] = [
        |x| x.aggregates[0].is_valid = Expr::IsValid(WEIGHT),
        |x| x.aggregates[0].argument = Expr::Value(WEIGHT),
        |x| x.suppression = create_plan().suppression,
    ];
    for change in changes {
        let mut plan = valid.clone();
        change(&mut plan);
        let error = plan.validate(&bounds).unwrap_err().to_string();
        assert!(error.contains("contributing row"), "{error}");
    }
}
