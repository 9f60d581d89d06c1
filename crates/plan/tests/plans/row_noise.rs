//! Hand-made plans against a grant with noise on a table with row noise.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyhouse_plan::{
    Aggregate, AggregateFunction,
    AggregateFunction::*,
    AggregatePolicy, DimensionUse, Expr,
    Expr::{Constant, IsValid, Value},
    Fraction, QueryPlan, StepFunction, TableBounds,
};
use tallyhouse_schema::{
    Column, ColumnChange, DataType, MeasureNoise, Role, RowNoise, TableSchema,
};

const FIRM: u16 = 0;
const PORT: u16 = 1;
const TIME: u16 = 2;
const DUE: u16 = 3;
const WEIGHT: u16 = 4;
const PRICE: u16 = 5;
const PERTURBED_WEIGHT: u16 = 6;
const LIGHT_FLAG: u16 = 7;
const PERTURBED_PRICE: u16 = 8;
const SEED: u16 = 9;

fn create_declared_schema() -> TableSchema {
    let columns = [
        ("firm", DataType::Integer, Role::Dimension),
        ("port", DataType::Integer, Role::Dimension),
        ("time", DataType::Timestamp, Role::Time),
        ("due", DataType::Timestamp, Role::Plain),
        ("weight", DataType::Integer, Role::Measure),
        ("price", DataType::Integer, Role::Measure),
    ];
    let columns = columns.map(|(name, data_type, role)| Column::new(name, data_type, role));
    TableSchema::new(columns.into()).unwrap()
}

fn create_schema() -> TableSchema {
    let noise = RowNoise {
        unlimited_dimension: Some(PORT),
        ..RowNoise::default()
    };
    let weight_noise = MeasureNoise {
        thresholds: BTreeSet::from([60]),
        ..MeasureNoise::default()
    };
    let measures = BTreeMap::from([(WEIGHT, weight_noise)]);
    (create_declared_schema().add_row_noise(noise, &measures, true)).unwrap()
}

fn create_default_policy() -> AggregatePolicy {
    let mut policy = AggregatePolicy::default();
    policy.suppression.is_perturbed = true;
    policy.extensions.allows_all_time_columns = true;
    policy
}

/// Returns the policy with every option that keeps the guarantee.
fn create_widest_policy() -> AggregatePolicy {
    let mut policy = create_default_policy();
    policy.dimension_sets = vec![BTreeSet::from([FIRM, PORT])];
    policy.time_granularity_seconds = 1;
    policy.expressions = vec![
        Value(WEIGHT) + Value(PRICE),
        Value(WEIGHT).floor_divide(Constant(10)),
    ];
    policy.extensions.allows_arithmetic = true;
    policy.extensions.allows_identifier_counts = true;
    policy.extensions.weight_columns = BTreeSet::from([PORT, TIME]);
    policy
}

fn create_plan(policy: &AggregatePolicy, aggregates: Vec<Aggregate>) -> QueryPlan {
    QueryPlan {
        filter: Expr::TRUE,
        group_keys: Vec::new(),
        aggregates,
        outer: None,
        suppression: Some(policy.get_plan_suppression(&create_schema())),
    }
}

fn build_aggregate(function: AggregateFunction, argument: Expr) -> Aggregate {
    Aggregate {
        function,
        is_valid: Expr::all(argument.list_columns().into_iter().map(IsValid)),
        argument,
        filter: Expr::TRUE,
    }
}

/// Returns the options that the denial of `aggregate` proposes, or `Ok` if it is allowed.
fn check_aggregate(policy: &AggregatePolicy, aggregate: Aggregate) -> Result<(), Option<String>> {
    let plan = create_plan(policy, vec![aggregate]);
    (policy.check_plan(&plan, &create_schema())).map_err(|violation| violation.options)
}

fn count_if(filter: Expr) -> Aggregate {
    Aggregate {
        filter,
        ..Aggregate::COUNT_ROWS
    }
}

fn test_at_least(input: Expr, threshold: i128) -> Expr {
    input.apply_step(StepFunction::at_least(threshold.into()))
}

fn square_column(column: u16) -> Expr {
    Value(column) * Value(column)
}

#[test]
fn the_default_grant_sums_only_perturbed_columns() {
    let policy = &create_default_policy();
    let require = |options: &str| Err(Some(format!("{options} = true")));
    for (argument, expected) in [
        (Value(PERTURBED_WEIGHT), Ok(())),
        (square_column(PERTURBED_WEIGHT), Ok(())),
        (Value(LIGHT_FLAG), Ok(())),
        (square_column(LIGHT_FLAG), Ok(())),
        (Value(WEIGHT), require("exact")),
        (square_column(WEIGHT), require("exact")),
        (
            Value(PERTURBED_WEIGHT) * Value(PERTURBED_PRICE),
            require("arithmetic"),
        ),
        (
            Value(PERTURBED_WEIGHT) * Value(PRICE),
            require("arithmetic = true, exact"),
        ),
        (
            Value(DUE) - Value(TIME),
            require("arithmetic = true, exact"),
        ),
    ] {
        let actual = check_aggregate(policy, build_aggregate(Sum, argument.clone()));
        assert_eq!(actual, expected, "{argument:?}");
    }
    let with_nulls = Aggregate {
        is_valid: Expr::TRUE,
        ..build_aggregate(Sum, Value(PERTURBED_WEIGHT))
    };
    assert_eq!(check_aggregate(policy, with_nulls), Err(None));
}

#[test]
fn a_plan_has_exact_suppression() {
    let (policy, schema) = (create_default_policy(), create_schema());
    let mut plan = create_plan(&policy, vec![Aggregate::COUNT_ROWS]);
    assert!(!plan.is_perturbed() && policy.check_plan(&plan, &schema).is_ok());
    assert!(policy.check_plan(&plan, &create_declared_schema()).is_err());
    plan.suppression = Some(policy.suppression);
    assert!(policy.check_plan(&plan, &schema).is_err());
    assert!(policy.check_plan(&plan, &create_declared_schema()).is_ok());
}

#[test]
fn each_use_of_a_true_value_needs_an_option_that_voids_the_guarantee() {
    let median = Fraction {
        numerator: 1,
        denominator: 2,
    };
    type Case<'a> = (
        &'a dyn Fn(u16) -> Aggregate,
        &'a str,
        fn(&mut AggregatePolicy),
    );
    let build_order = |function| move |column| build_aggregate(function, Value(column));
    let cases: [Case; 5] = [
        (
            &|column| count_if(test_at_least(Value(column), 60)),
            "measure_thresholds",
            |x| x.allows_measure_thresholds = true,
        ),
        (
            &|column| count_if(test_at_least(Value(column) - Value(PRICE), 0)),
            "measure_thresholds",
            |x| x.allows_measure_thresholds = true,
        ),
        (&build_order(Max), "min_max", |x| x.allows_min_max = true),
        (
            &build_order(PercentileDiscrete(median)),
            "percentiles",
            |x| x.allows_percentiles = true,
        ),
        (&build_order(CountDistinct), "distinct_counts", |x| {
            x.allows_distinct_counts = true
        }),
    ];
    for (build, option, enable) in cases {
        let mut policy = create_widest_policy();
        assert_eq!(
            check_aggregate(&policy, build(WEIGHT)),
            Err(Some(format!("{option} = true")))
        );
        enable(&mut policy);
        assert_eq!(policy.list_true_value_options(), [option]);
        assert_eq!(check_aggregate(&policy, build(WEIGHT)), Ok(()));
        for column in [PERTURBED_WEIGHT, LIGHT_FLAG, SEED] {
            assert_eq!(check_aggregate(&policy, build(column)), Err(None));
        }
    }
}

#[test]
fn the_remedy_for_a_null_test_keeps_the_guarantee() {
    let mut policy = create_default_policy();
    let expected = Err(Some("arithmetic = true".into()));
    assert_eq!(
        check_aggregate(&policy, count_if(IsValid(WEIGHT))),
        expected
    );
    policy.allows_measure_thresholds = true;
    assert_eq!(check_aggregate(&policy, count_if(IsValid(WEIGHT))), Ok(()));
}

#[test]
fn no_grant_reads_the_seed() {
    let mut policy = create_widest_policy();
    policy.suppression.is_perturbed = false;
    policy.allows_distinct_counts = true;
    let count = build_aggregate(CountDistinct, Value(SEED));
    assert_eq!(check_aggregate(&policy, count.clone()), Err(None));
    let mut plan = create_plan(&policy, vec![count]);
    plan.suppression = None;
    assert!(plan.check_hidden_columns(&create_schema()).is_err());
}

#[test]
fn no_grant_reads_a_perturbed_column_while_it_is_pending() {
    let change = ColumnChange::AddRowNoise {
        noise: RowNoise::default(),
        measures: BTreeMap::new(),
        has_seed: false,
    };
    let (schema, policy) = (
        create_declared_schema().apply_change(&change).unwrap(),
        create_default_policy(),
    );
    let check_sum = |column, schema: &TableSchema| {
        let mut plan = create_plan(&policy, vec![build_aggregate(Sum, Value(column))]);
        plan.suppression = Some(policy.get_plan_suppression(schema));
        policy.check_plan(&plan, schema).is_ok()
    };
    assert!(policy.get_plan_suppression(&schema).is_perturbed);
    assert!(check_sum(WEIGHT, &schema) && !check_sum(PERTURBED_WEIGHT, &schema));
    let schema = schema.finish_noise_migration().unwrap();
    assert!(!check_sum(WEIGHT, &schema) && check_sum(PERTURBED_WEIGHT, &schema));
}

fn draw_expression(rng: &mut ChaCha8Rng, depth: u32) -> Expr {
    let [left, right] = match depth {
        0 => [Constant(1), Constant(1)],
        _ => [(); 2].map(|()| draw_expression(rng, depth - 1)),
    };
    let column = rng.random_range(0..=SEED);
    let constant = *[0, 1, 10, 60].choose(rng).unwrap();
    match rng.random_range(0..if depth == 0 { 4 } else { 11 }) {
        0 => Constant(constant),
        1 => IsValid(column),
        2..=4 => Value(column),
        5 => left + right,
        6 => left - right,
        7 | 8 => left * right,
        9 => left.floor_divide(Constant(constant.max(2))),
        _ => test_at_least(left, constant),
    }
}

fn draw_predicate(rng: &mut ChaCha8Rng) -> Expr {
    match rng.random_range(0..8) {
        0 => test_at_least(draw_expression(rng, 2), rng.random_range(0..2)),
        1 => IsValid(rng.random_range(0..=SEED)),
        _ => Expr::TRUE,
    }
}

#[test]
fn no_random_plan_that_a_grant_with_the_guarantee_allows_reads_a_true_value() {
    let (policy, schema) = (create_widest_policy(), create_schema());
    let bounds = TableBounds::new(&schema, |_| 40, None);
    let (rng, mut allowed_sum_count) = (&mut ChaCha8Rng::seed_from_u64(0), 0);
    for _ in 0..50_000 {
        let function = *[Count, Sum, Sum, Average, Min, CountDistinct]
            .choose(rng)
            .unwrap();
        let mut aggregate = build_aggregate(function, draw_expression(rng, 2));
        aggregate.filter = draw_predicate(rng);
        aggregate.is_valid = Expr::all([aggregate.is_valid, draw_predicate(rng)]);
        let plan = QueryPlan {
            filter: draw_predicate(rng),
            group_keys: Vec::from_iter(rng.random_bool(0.3).then(|| draw_expression(rng, 2))),
            ..create_plan(&policy, vec![aggregate])
        };
        if plan.validate(&bounds).is_err() || policy.check_plan(&plan, &schema).is_err() {
            continue;
        }
        allowed_sum_count += usize::from(function == Sum);
        for expression in plan.iter_expressions() {
            expression.visit_nodes(&mut |node| {
                let is_secret = matches!(node, Value(WEIGHT | PRICE | SEED) | IsValid(SEED));
                assert!(!is_secret, "{plan:?}");
            });
        }
    }
    assert!(allowed_sum_count > 300, "{allowed_sum_count}");
}

#[test]
fn the_default_grant_allows_the_inputs_of_a_sum_and_of_a_listed_threshold() {
    let (policy, schema) = (create_default_policy(), create_schema());
    let is_heavy = test_at_least(Value(WEIGHT), 60);
    for (aggregate, expected_count) in [
        (build_aggregate(Sum, Value(WEIGHT)), 3),
        (build_aggregate(Sum, square_column(WEIGHT)), 2),
        (count_if(is_heavy.clone()), 3),
        (count_if(!is_heavy), 4),
        (count_if(test_at_least(Value(WEIGHT), 61)), 0),
        (count_if(test_at_least(Value(PRICE), 60)), 0),
        (
            build_aggregate(Sum, square_column(WEIGHT) * Value(PRICE)),
            0,
        ),
        (build_aggregate(Max, Value(WEIGHT)), 0),
    ] {
        let plan = create_plan(&policy, aggregate.list_perturbed_inputs(&schema));
        assert_eq!(plan.aggregates.len(), expected_count, "{aggregate:?}");
        assert_eq!(policy.check_plan(&plan, &schema), Ok(()), "{aggregate:?}");
    }
}

#[test]
fn margins_do_not_count_toward_max_cells() {
    let (policy, schema) = (create_default_policy(), create_schema());
    let inputs = build_aggregate(Sum, Value(WEIGHT)).list_perturbed_inputs(&schema);
    let mut plan = create_plan(&policy, inputs);
    plan.group_keys.push(Value(PORT));
    assert_eq!(policy.get_max_row_count(&plan), 50_000);
    assert_eq!(AggregatePolicy::default().get_max_row_count(&plan), 25_000);
}

#[test]
fn no_query_claims_the_unlimited_dimension() {
    let (policy, schema) = (create_default_policy(), create_schema());
    let mut allowance = policy.create_allowance(&schema).unwrap();
    assert_eq!(allowance.unlimited, BTreeSet::from([PORT]));
    let find_use = |column, filter| {
        let inputs = build_aggregate(Sum, Value(WEIGHT)).list_perturbed_inputs(&schema);
        let plan = QueryPlan {
            filter,
            group_keys: vec![Value(column)],
            ..create_plan(&policy, inputs)
        };
        (policy.find_dimension_use(&plan, &schema, 1_000, |_| 40)).unwrap()
    };
    let is_recent = test_at_least(Value(TIME), 0);
    assert_eq!(find_use(PORT, is_recent.clone()), None);
    let unlimited_use = find_use(FIRM, is_recent).unwrap();
    assert!(allowance.add_use(unlimited_use, &schema).is_err());
    let breakdown = DimensionUse {
        column: FIRM,
        breakdown_row_count: Some(1_000),
    };
    assert_eq!(find_use(FIRM, Expr::TRUE), Some(breakdown));
    assert_eq!(allowance.add_use(breakdown, &schema), Ok(()));
}

#[test]
fn a_dropped_unlimited_dimension_is_in_no_remedy_and_has_no_successor() {
    let change = ColumnChange::Drop {
        name: "port".into(),
    };
    let (policy, schema) = (
        create_default_policy(),
        create_schema().apply_change(&change).unwrap(),
    );
    let mut allowance = policy.create_allowance(&schema).unwrap();
    let requested = DimensionUse {
        column: FIRM,
        breakdown_row_count: None,
    };
    let denial = allowance
        .add_use(requested, &schema)
        .unwrap_err()
        .to_string();
    let expected = "dimension_sets = 'firm'";
    assert!(
        denial.contains(expected) && !denial.contains("port"),
        "{denial}"
    );
    assert_eq!(
        policy.propose_dimension_sets(&allowance, FIRM, &schema),
        expected
    );
}

#[test]
fn a_table_without_noise_refuses_a_grant_with_noise() {
    let schema = create_declared_schema().disable_noise().unwrap();
    assert!(create_default_policy().validate(&schema).is_err());
    assert_eq!(AggregatePolicy::default().validate(&schema), Ok(()));
}
