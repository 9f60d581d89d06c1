//! The choice of views from the reports of coordinators, and what their definitions reveal.

use tallyhouse_advisor::*;
use tallyhouse_circuit::split::Branch;
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, QueryPlan};
use tallyhouse_schema::ColumnIndex;

use crate::fixture::*;

fn build_sum_plan(key: ColumnIndex, column: ColumnIndex) -> QueryPlan {
    build_plan(
        Expr::TRUE,
        key,
        &[Aggregate::from_column(AggregateFunction::Sum, column)],
    )
}

#[test]
fn an_aggregate_needs_three_funded_buyers_that_honest_coordinators_have_seen() {
    let functions = [AggregateFunction::Min, AggregateFunction::Max];
    let aggregates =
        [PRICE, COST].map(|column| functions.map(|x| Aggregate::from_column(x, column)));
    let plans = Vec::from_iter(
        aggregates
            .concat()
            .into_iter()
            .map(|x| build_plan(Expr::TRUE, STORE, &[x])),
    );
    let scenario = Scenario::new(&[])
        .add_queries(&plans[0], REPORT_COUNT, 1..=3)
        .add_queries(&plans[1], REPORT_COUNT, 0..=2)
        .add_queries(&plans[2], REPORT_COUNT, 1..=2)
        .add_queries(&plans[2], MAX_FAULTY_COUNT, 3..=200)
        .add_queries(&plans[3], MAX_FAULTY_COUNT + 1, 1..=3);
    let views = scenario.select_from_reports(&[]).added;
    assert_eq!(
        Vec::from_iter(plans.iter().map(|plan| can_answer(&views, plan))),
        [true, false, false, true]
    );
}

#[test]
fn no_definition_has_a_constant_of_a_query_however_many_keys_use_it() {
    let multiple = Aggregate {
        argument: Expr::Value(COST) * Expr::Constant(1_234),
        ..Aggregate::from_column(AggregateFunction::Sum, COST)
    };
    let plans = [
        build_threshold_plan(STORE, 137),
        build_plan(has_code(PRODUCT, 4_321), STORE, &[Aggregate::COUNT_ROWS]),
        build_plan(Expr::TRUE, STORE, &[multiple]),
    ];
    let scenario = (plans.iter()).fold(Scenario::new(&[PRICE]), |x, plan| {
        x.add_queries(plan, REPORT_COUNT, 1..=20)
    });
    let [public, consented] = [
        scenario.select_from_reports(&[]),
        scenario.select_from_log(&[]),
    ];
    for (plan, constant) in plans.iter().zip(["137", "4321", "1234"]) {
        assert!(!format!("{:?}", public.added).contains(constant));
        assert!(can_answer(&consented.added, plan));
    }
    // The index has the rows between the threshold and the grid.
    assert!(can_answer_branch(
        &public.added,
        &plans[0],
        &Branch::Unfiltered([].into())
    ));
    assert!(list_thresholds(&public.added).contains(&150));
}

/// See `journal/bugs/automatic-view-shows-constant.md`.
#[test]
fn a_buyer_with_two_keys_cannot_tell_whether_another_uses_a_constant() {
    let plans = [137, 138].map(|threshold| build_threshold_plan(STORE, threshold));
    // One buyer has the keys 1 and 2, and guesses the first constant.
    let [right_guess, wrong_guess] = plans.each_ref().map(|other_plan| {
        let scenario = Scenario::new(&[PRICE])
            .add_queries(&plans[0], REPORT_COUNT, 1..=2)
            .add_queries(other_plan, REPORT_COUNT, 3..=3);
        scenario.select_from_reports(&[]).added
    });
    assert!(!right_guess.is_empty() && right_guess == wrong_guess);
}

#[test]
fn a_constant_that_the_owner_has_published_serves_further_views() {
    let [old, new] = [STORE, PRODUCT].map(|key| build_threshold_plan(key, 137));
    let views = Scenario::new(&[])
        .add_queries(&old, 1, 1..=3)
        .select_from_log(&[])
        .added;
    let scenario = Scenario::new(&[]).add_queries(&new, REPORT_COUNT, 1..=3);
    assert!(scenario.select_from_reports(&[]).is_empty());
    let change = scenario.select_from_reports(&views);
    assert!(can_answer(&change.added, &new) && change.removed.is_empty());
}

#[test]
fn faulty_coordinators_neither_add_nor_remove_a_view() {
    let [honest_plan, false_plan] = [STORE, PRODUCT].map(|key| build_threshold_plan(key, 100));
    let mut scenario = Scenario::new(&[]).add_queries(&honest_plan, REPORT_COUNT, 1..=3);
    let views = scenario.select_from_reports(&[]).added;
    assert_eq!(views.len(), 1);
    for (index, report) in scenario.reports.iter_mut().enumerate() {
        report.duration_s = if index < MAX_FAULTY_COUNT {
            u32::MAX
        } else {
            86_400
        };
        report.queries.retain(|_| index >= MAX_FAULTY_COUNT);
    }
    let mut scenario = scenario.add_queries(&false_plan, MAX_FAULTY_COUNT, 1..=255);
    for max_view_count in [1, 8] {
        scenario.max_view_count = max_view_count;
        assert!(scenario.select_from_reports(&views).is_empty());
    }
}

#[test]
fn malformed_reports_are_ignored() {
    let mut scenario =
        Scenario::new(&[]).add_queries(&build_threshold_plan(STORE, 100), REPORT_COUNT, 1..=18);
    let features = [
        Feature::Column(99, 1),
        Feature::Column(PRICE, 0),
        Feature::Code(PRICE, 1),
        Feature::Sum(Expr::Value(PRICE).floor_divide(Expr::Value(COST))),
        Feature::Sum((0..5).fold(Expr::Value(PRICE), |x, _| x * Expr::Value(COST))),
        Feature::Threshold(Expr::Value(PRODUCT), 1),
        Feature::Bound(Bound {
            column: 99,
            threshold: i128::MAX,
            is_lower: true,
        }),
    ];
    for report in &mut scenario.reports {
        for (query, feature) in report.queries.iter_mut().zip(features.iter().cycle()) {
            query.features.push(feature.clone());
            let restriction = Restriction {
                column: query.buyer.0[0].into(),
                passing_ppm: u32::MAX,
                range_count: 0,
            };
            let branch = ObservedBranch {
                features: Some([query.features.clone(), vec![feature.clone()]]),
                restrictions: vec![restriction; 100],
                has_declared_view: false,
            };
            query.details.branches = vec![branch; query.buyer.0[0].into()];
            (query.window_ppm, query.decided_ppm, query.scan_ppm) = (u32::MAX, u32::MAX, u32::MAX);
        }
    }
    assert!(scenario.select_from_reports(&[]).is_empty());
}

#[test]
fn an_unused_view_is_removed_only_for_room_or_after_enough_traffic() {
    let plans = [STORE, PRODUCT].map(|key| build_sum_plan(key, COST));
    let scenario = Scenario::new(&[]).add_queries(&plans[0], REPORT_COUNT, 1..=3);
    let views = scenario.select_from_reports(&[]).added;
    assert!(scenario.select_from_reports(&views).is_empty());

    // Coordinators that have just restarted know too little.
    let mut scenario = Scenario::new(&[]);
    assert!(scenario.select_from_reports(&views).is_empty());
    (scenario.reports.iter_mut()).for_each(|report| report.duration_s = 86_400);
    assert_eq!(scenario.select_from_reports(&views).removed, [0]);

    let mut scenario = Scenario::new(&[]).add_queries(&plans[1], REPORT_COUNT, 1..=3);
    for (max_view_count, expected) in [(2, vec![]), (1, vec![0])] {
        scenario.max_view_count = max_view_count;
        let change = scenario.select_from_reports(&views);
        assert!(can_answer(&change.added, &plans[1]));
        assert_eq!(change.removed, expected);
    }
}

#[test]
fn a_view_that_gains_little_on_the_held_out_queries_is_not_added() {
    let [frequent, other] = [STORE, PRODUCT].map(|key| build_sum_plan(key, COST));
    let unanswerable = QueryPlan {
        group_keys: [STORE, PRODUCT].map(Expr::Value).into(),
        ..frequent.clone()
    };
    let views = Scenario::new(&[])
        .add_queries(&frequent, 1, 1..=3)
        .select_from_log(&[])
        .added;
    let select_views = |buyers| {
        let scenario = Scenario::new(&[]).add_queries(&unanswerable, REPORT_COUNT, 1..=61);
        scenario
            .add_queries(&other, REPORT_COUNT, buyers)
            .select_from_reports(&views)
    };
    assert!(select_views(1..=4).is_empty());
    assert!(can_answer(&select_views(1..=20).added, &other));
}
