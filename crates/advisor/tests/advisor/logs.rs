//! The choice of views from an owner's log, and from the grants alone.

use tallyhouse_advisor::*;
use tallyhouse_circuit::split::Branch;
use tallyhouse_plan::{Aggregate, AggregateFunction, AggregatePolicy, Expr, Fraction};

use crate::fixture::*;

#[test]
fn both_extremes_of_two_columns_need_no_further_key() {
    let functions = [AggregateFunction::Min, AggregateFunction::Max];
    let aggregates =
        [PRICE, COST].map(|column| functions.map(|x| Aggregate::from_column(x, column)));
    let plan = build_plan(Expr::TRUE, STORE, &aggregates.concat());
    let views = Scenario::new(&[])
        .add_queries(&plan, 1, 1..=3)
        .select_from_log(&[])
        .added;
    assert!(can_answer(&views, &plan));
    assert_eq!(views[0].group_keys, plan.group_keys);
}

#[test]
fn a_view_has_the_thresholds_of_the_log_and_stays_when_the_log_is_repeated() {
    let plans = [137, 481].map(|threshold| build_threshold_plan(STORE, threshold));
    let scenario = (plans.iter()).fold(Scenario::new(&[PRICE]), |x, plan| {
        x.add_queries(plan, 1, 1..=3)
    });
    let change = scenario.select_from_log(&[]);
    assert!(plans.iter().all(|plan| can_answer(&change.added, plan)));
    assert!(scenario.select_from_log(&change.added).is_empty());
}

#[test]
fn a_single_query_gets_no_view() {
    let scenario = Scenario::new(&[]).add_queries(&build_threshold_plan(STORE, 137), 1, 1..=1);
    assert!(scenario.select_from_log(&[]).is_empty());
}

#[test]
fn a_frequent_code_stands_in_for_a_dimension_with_too_many_values() {
    let [frequent, rare] =
        [1, 2].map(|code| build_plan(has_code(PRODUCT, code), STORE, &[Aggregate::COUNT_ROWS]));
    let views = Scenario::new(&[])
        .add_queries(&frequent, 1, 1..=3)
        .select_from_log(&[])
        .added;
    assert!(can_answer(&views, &frequent) && !can_answer(&views, &rare));
}

#[test]
fn percentiles_get_a_histogram_that_is_sorted_by_their_filter() {
    let median = AggregateFunction::PercentileDiscrete(Fraction {
        numerator: 1,
        denominator: 2,
    });
    let build_median_plan = |code| {
        let mut plan = build_plan(
            has_code(PRODUCT, code),
            STORE,
            &[Aggregate::from_column(median, QUANTITY)],
        );
        plan.group_keys.clear();
        plan
    };
    let scenario = (1..200).fold(Scenario::new(&[]), |x, code| {
        x.add_queries(&build_median_plan(code), 1, 1..=1)
    });
    let views = scenario.select_from_log(&[]).added;
    let view = views
        .iter()
        .find(|x| can_answer(&[(*x).clone()], &build_median_plan(4_000)));
    assert_eq!(
        view.unwrap().group_keys,
        [PRODUCT, QUANTITY].map(Expr::Value)
    );
}

#[test]
fn a_query_that_fits_no_view_gets_one_for_its_unfiltered_part() {
    // Each query has its own products. A view by store and product would have too many cells.
    let build_filter_plan = |code: i128| {
        let sum = Aggregate::from_column(AggregateFunction::Sum, COST);
        let filter = has_code(PRODUCT, 100 + code);
        build_plan(
            Expr::TRUE,
            STORE,
            &[sum.clone(), Aggregate { filter, ..sum }],
        )
    };
    let scenario = (1..=200).fold(Scenario::new(&[PRODUCT]), |x, code| {
        x.add_queries(&build_filter_plan(code), 1, 1..=1)
    });
    let (change, plan) = (scenario.select_from_log(&[]), build_filter_plan(400));
    let unfiltered = Branch::Unfiltered(compile_plan(&plan).list_separable_filters());
    assert!(
        can_answer_branch(&change.added, &plan, &unfiltered) && !can_answer(&change.added, &plan)
    );
    assert_eq!(change.removed_indexes, []);
}

#[test]
fn only_indexes_that_no_query_or_boundary_needs_are_removed() {
    let mut scenario = Scenario::new(&[STORE, PRODUCT, PRICE, COST]);
    for index in 1..200 {
        let rare_product = build_plan(
            has_code(PRODUCT, 1 + index),
            STORE,
            &[Aggregate::COUNT_ROWS],
        );
        for plan in [rare_product, build_threshold_plan(STORE, 5 * index)] {
            scenario = scenario.add_queries(&plan, 1, 1..=6);
        }
    }
    let change = scenario.select_from_log(&[]);
    assert_eq!(change.removed_indexes, [STORE, COST].map(usize::from));
    assert!(
        !change.added.is_empty() && change.stored_percent <= f64::from(scenario.budget_percent)
    );
}

#[test]
fn the_budget_limits_the_views() {
    let build_plans =
        |index: i128| [STORE, PRODUCT].map(|key| build_threshold_plan(key, 8 * index));
    let plans = Vec::from_iter((1..120).flat_map(build_plans));
    let mut scenario =
        (plans.iter()).fold(Scenario::new(&[]), |x, plan| x.add_queries(plan, 1, 1..=2));
    let [large, small] = [100, 1].map(|percent| {
        scenario.budget_percent = percent;
        let change = scenario.select_from_log(&[]);
        assert!(change.stored_percent <= f64::from(percent));
        plans
            .iter()
            .filter(|x| can_answer(&change.added, x))
            .count()
    });
    assert!(
        large == plans.len() && (1..large).contains(&small),
        "{large} and {small} queries"
    );
}

#[test]
fn without_traffic_each_dimension_gets_the_aggregates_that_its_grant_allows() {
    let plans = list_initial_plans(&build_schema(), Some(&AggregatePolicy::default()));
    let scenario = (plans.iter()).fold(Scenario::new(&[]), |x, plan| x.add_queries(plan, 1, 1..=1));
    let views = scenario.select_from_grants().added;
    for key in [STORE, PRODUCT] {
        let is_answered = |function| {
            can_answer(
                &views,
                &build_plan(Expr::TRUE, key, &[Aggregate::from_column(function, COST)]),
            )
        };
        assert!(is_answered(AggregateFunction::Sum) && !is_answered(AggregateFunction::Max));
    }
}

#[test]
fn an_index_on_two_columns_replaces_the_default_one_for_queries_that_fit_no_view() {
    let mut scenario = Scenario::new(&[PRODUCT]);
    for threshold in 0..200 {
        let filter = Expr::all([has_code(PRODUCT, 1), is_at_least(PRICE, 800 + threshold)]);
        let mut plan = build_plan(filter, STORE, &[Aggregate::COUNT_ROWS]);
        plan.group_keys.push(Expr::Value(COST));
        scenario = scenario.add_queries(&plan, 1, 1..=11);
    }
    let change = scenario.select_from_log(&[]);
    assert_eq!(
        (change.added_indexes, change.removed_indexes),
        (vec![vec![PRODUCT, PRICE]], vec![0])
    );
}
