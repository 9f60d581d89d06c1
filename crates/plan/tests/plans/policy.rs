//! Plans that try to read a row through an aggregate grant.

use std::collections::BTreeSet;

use tallyhouse_plan::{
    Aggregate, AggregateFunction,
    AggregateFunction::*,
    AggregatePolicy, Cell, ContributorMinimum, Expr,
    Expr::{Constant, IsValid, Value},
    Fraction, QueryPlan, StepFunction, Suppression, TableBounds, reference,
};
use tallyhouse_schema::{
    self as schema, Column, DataType, Layout, MICROSECONDS_PER_DAY, Role, RowBatch, TableSchema,
};

const ID: u16 = 0;
const FIRM: u16 = 1;
const HOLD: u16 = 2;
const TIME: u16 = 3;
const WEIGHT: u16 = 4;
const PRICE: u16 = 5;
const NOTE: u16 = 6;
const DAY: i128 = MICROSECONDS_PER_DAY as i128;

fn create_schema() -> TableSchema {
    let columns = [
        ("id", DataType::BigInt, Role::Identifier),
        ("firm", DataType::Integer, Role::Dimension),
        ("hold", DataType::Boolean, Role::Dimension),
        ("time", DataType::Timestamp, Role::Time),
        ("weight", DataType::Integer, Role::Measure),
        ("price", DataType::Integer, Role::Measure),
        ("note", DataType::Integer, Role::Plain),
    ];
    TableSchema::new(
        columns
            .map(|(name, data_type, role)| Column::new(name, data_type, role))
            .into(),
    )
    .unwrap()
}

fn create_widest_policy() -> AggregatePolicy {
    AggregatePolicy {
        dimension_sets: vec![BTreeSet::from([FIRM, HOLD])],
        allows_distinct_counts: true,
        allows_percentiles: true,
        allows_min_max: true,
        allows_measure_thresholds: true,
        ..AggregatePolicy::default()
    }
}

fn create_plan(
    policy: &AggregatePolicy,
    filter: Expr,
    group_keys: Vec<Expr>,
    aggregate: Aggregate,
) -> QueryPlan {
    let plan = QueryPlan {
        filter,
        group_keys,
        aggregates: vec![aggregate],
        outer: None,
        suppression: Some(policy.suppression),
    };
    plan.validate(&TableBounds::new(&create_schema(), |_| 40, None))
        .unwrap();
    plan
}

fn allows_aggregate(policy: &AggregatePolicy, aggregate: Aggregate) -> bool {
    policy
        .check_plan(
            &create_plan(policy, Expr::TRUE, Vec::new(), aggregate),
            &create_schema(),
        )
        .is_ok()
}

/// Returns whether `predicate` is allowed, which must not depend on where it is used.
fn allows_predicate(policy: &AggregatePolicy, predicate: Expr) -> bool {
    let plans = [
        create_plan(policy, predicate.clone(), Vec::new(), Aggregate::COUNT_ROWS),
        create_plan(
            policy,
            Expr::TRUE,
            vec![predicate.clone()],
            Aggregate::COUNT_ROWS,
        ),
        create_plan(
            policy,
            Expr::TRUE,
            Vec::new(),
            Aggregate {
                filter: predicate,
                ..aggregate_weight(Sum)
            },
        ),
    ];
    let verdicts = plans.map(|plan| policy.check_plan(&plan, &create_schema()).is_ok());
    assert_eq!(verdicts, [verdicts[0]; 3]);
    verdicts[0]
}

fn aggregate_weight(function: AggregateFunction) -> Aggregate {
    Aggregate::from_column(function, WEIGHT)
}

fn test_at_least(input: Expr, threshold: i128) -> Expr {
    input.apply_step(StepFunction::at_least(threshold.into()))
}

#[test]
fn the_default_grant_allows_moments_by_one_dimension_and_day() {
    let policy = AggregatePolicy::default();
    let square = Aggregate {
        argument: Value(WEIGHT) * Value(WEIGHT),
        ..aggregate_weight(Sum)
    };
    for aggregate in [
        Aggregate::COUNT_ROWS,
        Aggregate {
            is_valid: IsValid(WEIGHT),
            ..Aggregate::COUNT_ROWS
        },
        aggregate_weight(Sum),
        square,
    ] {
        let filter = Expr::all([IsValid(TIME), test_at_least(Value(TIME), 5 * DAY)]);
        let plan = create_plan(
            &policy,
            filter,
            vec![Value(FIRM), Value(TIME).floor_divide(Constant(DAY))],
            aggregate,
        );
        assert_eq!(policy.check_plan(&plan, &create_schema()), Ok(()));
    }
}

#[test]
fn a_plan_must_use_the_grants_suppression() {
    let policy = create_widest_policy();
    let plan = create_plan(&policy, Expr::TRUE, Vec::new(), aggregate_weight(Sum));
    for suppression in [
        None,
        Some(Suppression {
            min_group_size: 9,
            is_perturbed: false,
            contributors: None,
        }),
    ] {
        assert!(
            policy
                .check_plan(
                    &QueryPlan {
                        suppression,
                        ..plan.clone()
                    },
                    &create_schema()
                )
                .is_err()
        );
    }
}

#[test]
fn identifiers_and_plain_columns_are_never_usable() {
    let policy = create_widest_policy();
    for column in [ID, NOTE] {
        let hidden_in_bucket = Value(WEIGHT) + test_at_least(Value(column), 7);
        let hidden_in_divisor =
            Value(WEIGHT).floor_divide(test_at_least(Value(column), 7) + Constant(1));
        for input in [
            Value(column),
            IsValid(column),
            Value(FIRM) + Value(column),
            hidden_in_bucket,
            hidden_in_divisor,
        ] {
            assert!(!allows_predicate(&policy, test_at_least(input, 1)));
        }
        for function in [Count, Sum, Min, Max, CountDistinct] {
            assert!(!allows_aggregate(
                &policy,
                Aggregate::from_column(function, column)
            ));
            assert!(!allows_aggregate(
                &policy,
                Aggregate {
                    is_valid: Expr::TRUE,
                    ..Aggregate::from_column(function, column)
                }
            ));
        }
    }
}

#[test]
fn exact_measures_and_times_are_not_keys() {
    let policy = create_widest_policy();
    for key in [
        Value(WEIGHT),
        Value(WEIGHT) + Constant(1),
        Value(TIME),
        Value(TIME).floor_divide(Constant(DAY + 1)),
    ] {
        assert!(
            policy
                .check_plan(
                    &create_plan(&policy, Expr::TRUE, vec![key], Aggregate::COUNT_ROWS),
                    &create_schema()
                )
                .is_err()
        );
    }
}

#[test]
fn time_is_usable_only_at_the_granularity() {
    let hours = Value(TIME).floor_divide(Constant(DAY / 24));
    let (daily, hourly) = (
        create_widest_policy(),
        AggregatePolicy {
            time_granularity_seconds: 3600,
            ..create_widest_policy()
        },
    );
    assert!(allows_predicate(&daily, test_at_least(hours.clone(), -48)));
    assert!(!allows_predicate(&daily, test_at_least(hours.clone(), 49)));
    assert!(allows_predicate(&hourly, test_at_least(hours, 49)));
    assert!(!allows_predicate(
        &hourly,
        test_at_least(Value(TIME), DAY + 1)
    ));
    assert!(!allows_predicate(
        &hourly,
        test_at_least((Value(TIME) + Constant(1)).floor_divide(Constant(DAY)), 3)
    ));
}

#[test]
fn conditions_on_measures_need_thresholds() {
    let rounded = Value(WEIGHT) + Value(WEIGHT).apply_step(StepFunction::new(59, [(0.into(), 0)]));
    for predicate in [
        test_at_least(Value(WEIGHT), 5),
        IsValid(WEIGHT),
        test_at_least(rounded.floor_divide(Constant(60)), 2),
    ] {
        assert!(!allows_predicate(
            &AggregatePolicy::default(),
            predicate.clone()
        ));
        assert!(allows_predicate(&create_widest_policy(), predicate));
    }
    assert!(!allows_predicate(
        &create_widest_policy(),
        test_at_least(Value(WEIGHT) - Value(PRICE), 0)
    ));
}

#[test]
fn dimensions_are_counted_wherever_they_occur() {
    let (default, widest) = (
        AggregatePolicy {
            allows_distinct_counts: true,
            ..AggregatePolicy::default()
        },
        create_widest_policy(),
    );
    let uses_of_hold = [
        Aggregate {
            filter: Value(HOLD),
            ..aggregate_weight(Sum)
        },
        Aggregate {
            is_valid: IsValid(HOLD),
            ..Aggregate::COUNT_ROWS
        },
        Aggregate::from_column(CountDistinct, HOLD),
    ];
    for aggregate in uses_of_hold {
        let plan = create_plan(&default, Expr::TRUE, vec![Value(FIRM)], aggregate);
        let violation = default.check_plan(&plan, &create_schema()).unwrap_err();
        assert!(
            violation.remedy.contains("dimension_sets = 'firm, hold'"),
            "{violation}"
        );
        assert_eq!(widest.check_plan(&plan, &create_schema()), Ok(()));
    }
}

#[test]
fn weights_and_powers_are_refused_unless_named() {
    let (weight, one_firm) = (Value(WEIGHT), test_at_least(Value(FIRM), 40));
    let arguments = [
        weight.clone() * (one_firm.clone() * Constant(1_000_000_000) + Constant(1)),
        weight.clone() * one_firm,
        weight.clone() * weight.clone() * weight.clone(),
        (weight.clone() * weight.clone()) * (weight.clone() * weight.clone()),
        weight
            .clone()
            .apply_step(StepFunction::new(0, [(1.into(), 1), (2.into(), 1 << 40)])),
        weight.clone() + Constant(1),
    ];
    for argument in arguments {
        for function in [Sum, Max] {
            let aggregate = Aggregate {
                argument: argument.clone(),
                ..aggregate_weight(function)
            };
            assert!(
                !allows_aggregate(&create_widest_policy(), aggregate),
                "{argument:?}"
            );
        }
    }
    let product = Aggregate {
        argument: weight * Value(PRICE),
        is_valid: Expr::all([IsValid(WEIGHT), IsValid(PRICE)]),
        ..aggregate_weight(Sum)
    };
    let named = AggregatePolicy {
        expressions: vec![product.argument.clone()],
        ..AggregatePolicy::default()
    };
    assert!(!allows_aggregate(&create_widest_policy(), product.clone()));
    assert!(allows_aggregate(&named, product.clone()));
    assert!(!allows_aggregate(
        &named,
        Aggregate {
            is_valid: IsValid(WEIGHT),
            ..product
        }
    ));
}

#[test]
fn validity_excludes_exactly_the_nulls() {
    let policy = create_widest_policy();
    let conditions = [
        Expr::TRUE,
        IsValid(PRICE),
        Expr::all([IsValid(WEIGHT), IsValid(PRICE)]),
        Expr::all([IsValid(WEIGHT), Value(HOLD)]),
    ];
    for is_valid in conditions {
        for function in [
            Sum,
            Min,
            Max,
            CountDistinct,
            PercentileDiscrete(Fraction {
                numerator: 1,
                denominator: 2,
            }),
        ] {
            assert!(!allows_aggregate(
                &policy,
                Aggregate {
                    is_valid: is_valid.clone(),
                    ..aggregate_weight(function)
                }
            ));
        }
        assert!(!allows_aggregate(
            &policy,
            Aggregate {
                is_valid,
                argument: Value(WEIGHT) * Value(WEIGHT),
                ..aggregate_weight(Sum)
            }
        ));
    }
}

#[test]
fn percentiles_do_not_replace_min_and_max() {
    let policy = AggregatePolicy {
        allows_percentiles: true,
        ..AggregatePolicy::default()
    };
    for (numerator, is_allowed) in [
        (0, false),
        (1, false),
        (100, false),
        (101, true),
        (500, true),
        (900, true),
        (901, false),
        (1000, false),
    ] {
        for function in [PercentileDiscrete, PercentileContinuous] {
            let aggregate = aggregate_weight(function(Fraction {
                numerator,
                denominator: 1000,
            }));
            assert_eq!(
                allows_aggregate(&policy, aggregate.clone()),
                is_allowed,
                "{numerator}"
            );
            assert!(!allows_aggregate(
                &AggregatePolicy::default(),
                aggregate.clone()
            ));
            assert!(allows_aggregate(&create_widest_policy(), aggregate));
        }
    }
    assert!(
        [Min, Max, CountDistinct]
            .into_iter()
            .all(|function| !allows_aggregate(&policy, aggregate_weight(function)))
    );
}

#[test]
fn a_filter_cannot_select_one_contributor() {
    let mut policy = create_widest_policy();
    policy.suppression.contributors = Some(ContributorMinimum {
        column: FIRM,
        min_count: 3,
    });
    let one_firm = test_at_least(Value(FIRM), 40);
    assert!(allows_aggregate(&policy, aggregate_weight(Sum)));
    assert!(allows_aggregate(
        &policy,
        Aggregate {
            filter: Value(HOLD),
            ..Aggregate::COUNT_ROWS
        }
    ));
    assert!(!allows_aggregate(
        &policy,
        Aggregate {
            filter: one_firm.clone(),
            ..Aggregate::COUNT_ROWS
        }
    ));
    assert!(!allows_aggregate(
        &policy,
        Aggregate {
            filter: one_firm,
            ..aggregate_weight(Sum)
        }
    ));
    assert!(!allows_aggregate(
        &policy,
        Aggregate {
            filter: Value(HOLD),
            ..aggregate_weight(Sum)
        }
    ));
}

#[test]
fn allowed_plans_withhold_a_lone_row_and_its_complement() {
    let (table, policy) = (create_schema(), create_widest_policy());
    // Of 20 rows, only the first is on hold, and only the first has a price.
    let create_value = |column, row: i128| match column {
        HOLD => schema::Value::Integer((row == 0).into()),
        WEIGHT => schema::Value::Integer(row),
        PRICE if row == 0 => schema::Value::Integer(77),
        _ => schema::Value::Null,
    };
    let batch = RowBatch {
        columns: (0..=NOTE)
            .map(|column| (0..20).map(|row| create_value(column, row)).collect())
            .collect(),
    };
    let rows = [batch.encode(&table, &Default::default()).unwrap()];
    let execute = |filter, keys, aggregate| {
        let plan = create_plan(&policy, filter, keys, aggregate);
        policy.check_plan(&plan, &table).unwrap();
        let result = reference::execute_plan(&plan, &Layout::new(&table), &rows);
        (
            Vec::from_iter(result.rows.iter().map(|row| row.cells[0])),
            result.has_suppressed_groups,
        )
    };
    assert_eq!(
        execute(Value(HOLD), vec![], aggregate_weight(Sum)),
        (vec![], true)
    );
    assert_eq!(
        execute(Expr::TRUE, vec![Value(HOLD)], aggregate_weight(Sum)),
        (vec![Cell::Value(190.into())], true)
    );
    let filter_by = |filter| Aggregate {
        filter,
        ..aggregate_weight(Sum)
    };
    for aggregate in [
        filter_by(Value(HOLD)),
        filter_by(!Value(HOLD)),
        Aggregate::from_column(Sum, PRICE),
        Aggregate::from_column(Max, PRICE),
    ] {
        assert_eq!(
            execute(Expr::TRUE, vec![], aggregate),
            (vec![Cell::Withheld], false)
        );
    }
}

#[test]
fn the_size_of_an_answer_is_limited() {
    let policy = AggregatePolicy {
        max_cells: 10,
        ..AggregatePolicy::default()
    };
    let plan = create_plan(
        &policy,
        Expr::TRUE,
        vec![Value(FIRM)],
        Aggregate::COUNT_ROWS,
    );
    assert!(
        policy.check_result_size(&plan, 5).is_ok() && policy.check_result_size(&plan, 6).is_err()
    );
}

#[test]
fn a_node_allows_no_plan_that_reads_a_dropped_column() {
    let policy = create_widest_policy();
    let count_by = |filter, keys| create_plan(&policy, filter, keys, Aggregate::COUNT_ROWS);
    for (name, plan) in [
        ("firm", count_by(Expr::TRUE, vec![Value(FIRM)])),
        ("hold", count_by(Value(HOLD), Vec::new())),
        (
            "weight",
            create_plan(&policy, Expr::TRUE, Vec::new(), aggregate_weight(Sum)),
        ),
    ] {
        let check_plan = |schema| policy.find_dimension_use(&plan, &schema, 1_000, |_| 40);
        let change = schema::ColumnChange::Drop { name: name.into() };
        check_plan(create_schema()).expect(name);
        let violation = check_plan(create_schema().apply_change(&change).unwrap()).unwrap_err();
        assert!(violation.to_string().contains("dropped"), "{violation}");
    }
}
