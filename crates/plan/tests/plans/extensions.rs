//! Plans that try to read a row through time columns, arithmetic, weights and identifier counts.

use std::collections::BTreeSet;

use tallyhouse_plan::{
    Aggregate, AggregateFunction,
    AggregateFunction::*,
    AggregatePolicy, Expr,
    Expr::{Constant, IsValid, Value},
    OuterAggregation, PolicyExtensions, QueryPlan, StepFunction,
};
use tallyhouse_schema::{Column, DataType, MICROSECONDS_PER_DAY, Role, TableSchema};

const ID: Expr = Value(0);
const FIRM: Expr = Value(1);
const CURRENCY: Expr = Value(2);
const TIME: Expr = Value(3);
const PAID: Expr = Value(4);
const AMOUNT: Expr = Value(5);
const FEE: Expr = Value(6);
const QUANTITY: Expr = Value(7);
const SECRET_DATE: Expr = Value(8);
const LARGE: Expr = Constant(1 << 40);
const DAY: i128 = MICROSECONDS_PER_DAY as i128;

fn create_policy() -> AggregatePolicy {
    AggregatePolicy {
        dimension_sets: vec![BTreeSet::from([1, 2])],
        allows_distinct_counts: true,
        allows_percentiles: true,
        allows_min_max: true,
        allows_measure_thresholds: true,
        extensions: PolicyExtensions {
            allows_all_time_columns: true,
            allows_arithmetic: true,
            allows_identifier_counts: true,
            weight_columns: BTreeSet::new(),
            join_columns: BTreeSet::new(),
        },
        ..AggregatePolicy::default()
    }
}

fn create_schema() -> TableSchema {
    let columns = [
        ("id", DataType::BigInt, Role::Identifier),
        ("firm", DataType::Integer, Role::Dimension),
        ("currency", DataType::Integer, Role::Dimension),
        ("time", DataType::Timestamp, Role::Time),
        ("paid", DataType::Timestamp, Role::Plain),
        ("amount", DataType::Integer, Role::Measure),
        ("fee", DataType::Integer, Role::Measure),
        ("quantity", DataType::Integer, Role::Measure),
        ("secret_date", DataType::Date, Role::Identifier),
    ];
    let columns = columns.map(|(name, data_type, role)| Column::new(name, data_type, role));
    TableSchema::new(columns.into()).unwrap()
}

fn allows_plan(policy: &AggregatePolicy, group_keys: Vec<Expr>, aggregate: Aggregate) -> bool {
    let plan = QueryPlan {
        filter: Expr::TRUE,
        group_keys,
        aggregates: vec![aggregate],
        outer: None,
        suppression: Some(policy.suppression),
    };
    policy.check_plan(&plan, &create_schema()).is_ok()
}

fn allows_key(policy: &AggregatePolicy, key: Expr) -> bool {
    allows_plan(policy, vec![key], Aggregate::COUNT_ROWS)
}

/// The aggregate excludes the NULLs of each column whose validity `argument` does not read.
fn build_aggregate(function: AggregateFunction, argument: &Expr) -> Aggregate {
    let mut tests = Vec::from_iter(argument.list_columns().into_iter().map(IsValid));
    argument.visit_nodes(&mut |node| tests.retain(|test| test != node));
    Aggregate {
        function,
        argument: argument.clone(),
        is_valid: Expr::all(tests),
        filter: Expr::TRUE,
    }
}

fn allows_argument(policy: &AggregatePolicy, function: AggregateFunction, argument: &Expr) -> bool {
    allows_plan(policy, Vec::new(), build_aggregate(function, argument))
}

fn test_at_least(input: Expr, threshold: i128) -> Expr {
    input.apply_step(StepFunction::at_least(threshold.into()))
}

fn divide(dividend: Expr, divisor: i128) -> Expr {
    dividend.floor_divide(Constant(divisor))
}

/// Returns `greatest(value, 0)`.
fn clamp_at_zero(value: Expr) -> Expr {
    test_at_least(value.clone(), 0) * value
}

#[test]
fn grants_of_format_1_allow_no_new_form() {
    let policy = create_policy();
    let old_policy = AggregatePolicy {
        extensions: PolicyExtensions::default(),
        ..create_policy()
    };
    for (function, argument) in [
        (Sum, AMOUNT * FEE),
        (Sum, PAID - TIME),
        (Sum, AMOUNT + IsValid(6) * FEE),
        (Sum, clamp_at_zero(FEE - Constant(5))),
        (Max, TIME),
        (Max, AMOUNT - FEE),
        (CountDistinct, ID),
    ] {
        assert!(
            allows_argument(&policy, function, &argument),
            "{argument:?}"
        );
        assert!(
            !allows_argument(&old_policy, function, &argument),
            "{argument:?}"
        );
    }
    for key in [
        IsValid(4),
        divide(PAID, DAY),
        test_at_least(TIME, DAY + 1),
        test_at_least(TIME, DAY - 999_999),
        test_at_least(AMOUNT - FEE, 0),
    ] {
        assert!(allows_key(&policy, key.clone()) && !allows_key(&old_policy, key));
    }
}

#[test]
fn no_argument_weights_rows_differently() {
    let policy = AggregatePolicy {
        time_granularity_seconds: 1,
        ..create_policy()
    };
    let coalesced = || AMOUNT + IsValid(6) * FEE;
    for argument in [
        AMOUNT * (test_at_least(FIRM, 7) * LARGE + Constant(1)),
        AMOUNT * FIRM,
        AMOUNT + test_at_least(FIRM, 7) * LARGE,
        AMOUNT * test_at_least(FEE, 7),
        AMOUNT * test_at_least(AMOUNT, 7),
        AMOUNT * (divide(PAID, DAY) - Constant(20_000)),
        AMOUNT * (PAID - divide(PAID, DAY) * Constant(DAY)),
        AMOUNT * divide(PAID, 20_000 * DAY),
        AMOUNT * divide(FEE, 1_000),
        AMOUNT * clamp_at_zero(FEE),
        AMOUNT * FEE * QUANTITY,
        (AMOUNT * FEE) * (AMOUNT * FEE),
        divide(AMOUNT + test_at_least(AMOUNT, 7), 2),
        clamp_at_zero(AMOUNT * LARGE + FEE),
        IsValid(6) * FEE,
        IsValid(6) * AMOUNT,
        AMOUNT + IsValid(6) * FEE * LARGE,
        coalesced() - AMOUNT,
        coalesced() * FEE,
        AMOUNT + ID,
        PAID - SECRET_DATE * Constant(DAY),
    ] {
        for function in [Sum, Max] {
            assert!(
                !allows_argument(&policy, function, &argument),
                "{function:?} {argument:?}"
            );
        }
    }
}

#[test]
fn an_extreme_does_not_pack_the_columns_of_a_row() {
    for argument in [
        AMOUNT * LARGE + FEE,
        AMOUNT * AMOUNT + FEE,
        (AMOUNT + LARGE) * FEE,
        AMOUNT * FEE + QUANTITY,
    ] {
        assert!(allows_argument(&create_policy(), Sum, &argument));
        assert!(
            !allows_argument(&create_policy(), Max, &argument),
            "{argument:?}"
        );
    }
    for argument in [PAID + AMOUNT * Constant(DAY), FIRM * LARGE + CURRENCY, FIRM] {
        assert!(
            !allows_argument(&create_policy(), Max, &argument),
            "{argument:?}"
        );
    }
    let policy = AggregatePolicy {
        allows_min_max: false,
        ..create_policy()
    };
    assert!(!allows_argument(&policy, Sum, &clamp_at_zero(FEE - LARGE)));
}

#[test]
fn identifiers_are_only_counted() {
    let policy = create_policy();
    for hidden in [ID, SECRET_DATE] {
        for argument in [
            divide(hidden.clone(), 2),
            test_at_least(hidden.clone(), 7),
            hidden.clone() - AMOUNT,
        ] {
            assert!(
                !allows_argument(&policy, CountDistinct, &argument),
                "{argument:?}"
            );
            assert!(!allows_key(&policy, test_at_least(argument, 1)));
        }
        assert!(!allows_argument(&policy, Max, &hidden) && !allows_argument(&policy, Sum, &hidden));
    }
}

#[test]
fn arithmetic_does_not_refine_the_time_granularity() {
    let (policy, time_of_day) = (create_policy(), PAID - divide(PAID, DAY) * Constant(DAY));
    for key in [
        PAID,
        test_at_least(PAID, DAY + 2),
        test_at_least(PAID, DAY - 1_000_001),
        divide(PAID + Constant(1), DAY),
        test_at_least(time_of_day.clone(), 5),
        test_at_least(PAID + PAID - TIME, 5),
        test_at_least(PAID - divide(TIME, DAY) * Constant(DAY), 5),
    ] {
        assert!(!allows_key(&policy, key.clone()), "{key:?}");
    }
    assert!(!allows_argument(&policy, Sum, &time_of_day));
}

#[test]
fn weights_read_only_the_named_columns_and_whole_days() {
    let mut policy = AggregatePolicy {
        time_granularity_seconds: 1,
        ..create_policy()
    };
    policy.extensions.weight_columns = BTreeSet::from([2, 4]);
    let allows_weight = |key| allows_argument(&policy, Sum, &(AMOUNT * test_at_least(key, 7)));
    assert!(allows_weight(CURRENCY * LARGE + divide(PAID, DAY)));
    for key in [
        FIRM,
        divide(TIME, DAY),
        PAID,
        divide(PAID, DAY / 24),
        CURRENCY + FEE,
        CURRENCY + ID,
    ] {
        assert!(!allows_weight(key.clone()), "{key:?}");
    }
}

#[test]
fn an_outer_aggregation_shows_no_identifier_and_weights_no_group() {
    let policy = create_policy();
    let [
        id,
        firm,
        total,
        fees,
        row_count,
        fee_count,
        firm_total,
        large_count,
        packed,
    ] = std::array::from_fn(|index| Value(index as u16));
    let allows = |key: &Expr, function, argument: &Expr| {
        let firm_sum = Aggregate {
            filter: test_at_least(FIRM, 7),
            ..build_aggregate(Sum, &AMOUNT)
        };
        let fee_count = Aggregate {
            is_valid: IsValid(6),
            ..Aggregate::COUNT_ROWS
        };
        let plan = QueryPlan {
            filter: Expr::TRUE,
            group_keys: vec![ID, FIRM],
            aggregates: vec![
                build_aggregate(Sum, &AMOUNT),
                build_aggregate(Sum, &FEE),
                Aggregate::COUNT_ROWS,
                fee_count,
                firm_sum,
                build_aggregate(Sum, &LARGE),
                build_aggregate(Sum, &(AMOUNT * LARGE + FEE)),
            ],
            outer: Some(Box::new(OuterAggregation {
                source: Default::default(),
                filter: Expr::TRUE,
                group_keys: vec![key.clone()],
                aggregates: vec![build_aggregate(function, argument)],
            })),
            suppression: Some(policy.suppression),
        };
        policy.check_plan(&plan, &create_schema()).is_ok()
    };
    for argument in [&total, &row_count, &fee_count, &firm_total] {
        assert!(allows(&firm, Max, argument), "{argument:?}");
        assert!(allows(&test_at_least(argument.clone(), 7), Sum, &packed));
    }
    // The last key is 0 if the group is one row.
    for key in [
        id.clone(),
        test_at_least(id.clone(), 7),
        !IsValid(4) * id.clone(),
    ] {
        assert!(!allows(&key, Sum, &total), "{key:?}");
    }
    for (function, argument) in [
        (Max, id.clone()),
        (Sum, total.clone() + id),
        (Sum, total.clone() * firm.clone()),
        (Sum, total.clone() * test_at_least(row_count, 7)),
        (
            Sum,
            total.clone() * test_at_least(large_count.clone(), 7 << 40),
        ),
        (Sum, total.clone() - firm_total),
        (Sum, total.clone() * fee_count.clone()),
        (Sum, fee_count + IsValid(3) * fees),
        (Max, total + large_count),
        (Max, packed),
    ] {
        assert!(!allows(&firm, function, &argument), "{argument:?}");
    }
}

/// `sum((count(DISTINCT firm >= 7) - 1) * total)` covers every invoice, and adds up only chosen ones.
#[test]
fn a_distinct_count_of_an_expression_cannot_weight_an_inner_group() {
    let policy = create_policy();
    let allows = |counted: &Expr, argument: Expr| {
        let distinct_count = Aggregate {
            is_valid: Expr::TRUE,
            ..build_aggregate(CountDistinct, counted)
        };
        let plan = QueryPlan {
            filter: Expr::TRUE,
            group_keys: vec![ID],
            aggregates: vec![distinct_count, build_aggregate(Sum, &AMOUNT)],
            outer: Some(Box::new(OuterAggregation {
                source: Default::default(),
                filter: Expr::TRUE,
                group_keys: Vec::new(),
                aggregates: vec![build_aggregate(Sum, &argument)],
            })),
            suppression: Some(policy.suppression),
        };
        policy.check_plan(&plan, &create_schema()).is_ok()
    };
    for (counted, is_column) in [
        (FIRM, true),
        (FIRM.tag_validity(IsValid(1)), true),
        (test_at_least(FIRM, 7), false),
        (test_at_least(TIME, 7 * DAY), false),
        (divide(TIME, 20_000 * DAY), false),
    ] {
        assert!(allows(&counted, Value(1)), "{counted:?}");
        let weighted_total = (Value(1) - Constant(1)) * Value(2);
        assert_eq!(allows(&counted, weighted_total), is_column, "{counted:?}");
    }
}
