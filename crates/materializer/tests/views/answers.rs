//! Honest answers from views equal those of the reference executor.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rayon::prelude::*;
use tallyhouse_plan::{
    Aggregate, AggregateFunction, ContributorMinimum, Expr, Fraction, QueryPlan, StepFunction,
    Suppression,
};
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use crate::fixture::*;

pub fn generate_plan(rng: &mut StdRng) -> QueryPlan {
    let start = (FIRST_DAY + rng.random_range(-1..8)) * MICROSECONDS_PER_DAY;
    let ports =
        Vec::from_iter((0..rng.random_range(1..4)).map(|_| rng.random_range(1..=PORT_COUNT / 4)));
    let filters = [
        test_codes(PORT, ports.clone()),
        test_codes(PORT, [8]),
        !test_codes(PORT, ports),
        !Expr::IsValid(PORT),
        test_codes(FIRM, [rng.random_range(1..=4)]),
        Expr::Value(HOLD),
        Expr::all([Expr::IsValid(HOLD), !Expr::Value(HOLD)]),
        test_minimum(TIME, start),
        test_minimum(TIME, start + 12_345),
        !test_minimum(TIME, start + 5 * MICROSECONDS_PER_DAY),
        test_minimum(DWELL, 40),
        test_minimum(LEFT, start + 4 * MICROSECONDS_PER_DAY),
        !test_minimum(LEFT, start + 6 * MICROSECONDS_PER_DAY + 12_345),
        !Expr::IsValid(LEFT),
        test_due_days(rng.random_range(0..12)..rng.random_range(12..30)),
    ];
    let regions = StepFunction::from_points(
        0,
        (1..=PORT_COUNT).map(|code| (code.into(), (code % 3).into())),
    );
    let keys = [
        Expr::Value(PORT),
        Expr::Value(FIRM),
        Expr::Value(PORT).apply_step(regions),
        get_day(),
        get_day().floor_divide(Expr::Constant(7)),
        Expr::Value(HOLD),
        Expr::Value(DUE),
        truncate_time(LEFT, 24),
        truncate_time(LEFT, 7 * 24),
    ];
    let median = AggregateFunction::PercentileContinuous(Fraction {
        numerator: 1,
        denominator: 2,
    });
    let sum = Aggregate::from_column(AggregateFunction::Sum, DWELL);
    let aggregates = [
        Aggregate::COUNT_ROWS,
        sum.clone(),
        Aggregate {
            filter: test_codes(FIRM, [2]),
            ..sum.clone()
        },
        Aggregate {
            argument: Expr::Value(DWELL) * Expr::Value(DWELL),
            ..sum
        },
        count_long_dwells(),
        Aggregate::from_column(AggregateFunction::CountDistinct, FIRM),
        Aggregate::from_column(AggregateFunction::Max, DWELL),
        Aggregate::from_column(median, DWELL),
        Aggregate::from_column(AggregateFunction::Min, LEFT),
    ];
    let [filter_count, key_count, aggregate_count] =
        [0..4, 0..3, 1..3].map(|range| rng.random_range(range));
    let mut plan = build_plan(
        Expr::all(filters.sample(rng, filter_count).cloned()),
        keys.sample(rng, key_count).cloned().collect(),
        aggregates.sample(rng, aggregate_count).cloned().collect(),
    );
    let contributors = rng.random_bool(0.5).then_some(ContributorMinimum {
        column: FIRM,
        min_count: 3,
    });
    plan.suppression = rng.random_bool(0.4).then_some(Suppression {
        min_group_size: 10,
        is_perturbed: false,
        contributors,
    });
    let threshold = match rng.random_range(0..16) {
        0 => test_minimum(DWELL, rng.random_range(-25..105)),
        1 => !test_minimum(DWELL, rng.random_range(-25..105)),
        2 => test_minimum(PRICE, rng.random_range(-999..=999) * PRICE_STEP),
        3 => !test_minimum(PRICE, rng.random_range(-999..=999) * PRICE_STEP + 1),
        _ => return plan,
    };
    plan.filter = Expr::all([plan.filter, threshold]);
    plan
}

#[test]
fn random_plans_match_the_reference() {
    let seed_count =
        std::env::var("TALLYHOUSE_VIEW_SEEDS").map_or(150, |count| count.parse().unwrap());
    for fixture in [Fixture::new(false), Fixture::with_inherited_views()] {
        let check_seed = |seed: u64| {
            let mut rng = StdRng::seed_from_u64(seed);
            let plan = generate_plan(&mut rng);
            let answer = fixture.prove_answer(&plan, |views| views.choose(&mut rng).copied());
            let result = fixture.verify_answer(&plan, &answer).unwrap();
            assert!(
                result == fixture.execute_reference(&plan),
                "seed {seed}: {plan:?}"
            );
            Vec::from_iter(answer.views.into_keys())
        };
        let used_views: BTreeSet<_> = (0..seed_count)
            .into_par_iter()
            .flat_map(check_seed)
            .collect();
        assert_eq!(
            used_views.len(),
            fixture.views.len(),
            "only {used_views:?} were read"
        );
    }
}

#[test]
fn a_view_is_useful_exactly_if_it_has_the_keys_and_sums() {
    let fixture = Fixture::new(true);
    let list_useful = |filter, keys: &[Expr], aggregate: &Aggregate| {
        let plan = build_plan(filter, keys.to_vec(), vec![aggregate.clone()]);
        let mut ids = Vec::from_iter(fixture.list_usable_views(&plan).iter().map(|x| x.view.id.0));
        ids.sort_unstable();
        ids
    };
    let [sum, max] =
        [AggregateFunction::Sum, AggregateFunction::Max].map(|x| Aggregate::from_column(x, DWELL));
    let at_port = || test_codes(PORT, [3]);
    assert_eq!(list_useful(Expr::TRUE, &[], &sum), [2, 3, 4, 8, 9]);
    assert_eq!(list_useful(at_port(), &[get_day()], &sum), [0, 2]);
    assert_eq!(list_useful(Expr::Value(HOLD), &[], &sum), [1, 3, 9]);
    assert_eq!(list_useful(Expr::TRUE, &[Expr::Value(FIRM)], &max), [4, 9]);
    assert_eq!(list_useful(!test_minimum(DWELL, 40), &[], &max), [4, 10]);
    assert_eq!(list_useful(test_minimum(DWELL, 40), &[], &sum), [4, 5, 10]);
    assert_eq!(
        list_useful(test_minimum(DWELL, 40), &[], &Aggregate::COUNT_ROWS),
        [2, 3, 4, 5, 8, 10]
    );
    assert_eq!(
        list_useful(test_minimum(DWELL, 41), &[], &Aggregate::COUNT_ROWS),
        [4, 10]
    );
    let unaligned = test_minimum(TIME, FIRST_DAY * MICROSECONDS_PER_DAY + 1);
    assert_eq!(
        list_useful(unaligned, &[Expr::Value(PORT)], &sum),
        [0, 1, 2, 3, 6, 7, 8, 10, 11]
    );
    assert_eq!(list_useful(at_port(), &[Expr::Value(ID)], &sum), [0]);
    assert_eq!(
        list_useful(test_due_days(3..5), &[Expr::Value(ID)], &max),
        [6]
    );
}

#[test]
fn a_view_that_is_larger_than_its_unit_is_not_stored() {
    let fixture = Fixture::new(false);
    let count_parts = |sum_count: i64| {
        let count_above = |minimum| Aggregate {
            filter: test_minimum(DWELL, minimum),
            ..Aggregate::COUNT_ROWS
        };
        let plan = build_plan(
            Expr::TRUE,
            vec![Expr::Value(ID)],
            (0..sum_count).map(count_above).collect(),
        );
        fixture.derive_view(plan).tree.count_pages()
    };
    assert_eq!((count_parts(2), count_parts(30)), (16, 0));
}
