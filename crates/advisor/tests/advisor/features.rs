//! What a view needs to answer a query.

use tallyhouse_advisor::*;
use tallyhouse_circuit::QueryCircuit;
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, RowFacts, StepFunction, Suppression};
use tallyhouse_primitives::{Geometry, I256};
use tallyhouse_schema::{Column, ColumnChange, DataType, Role};

use crate::fixture::*;

#[test]
fn the_view_of_a_query_answers_it_and_no_query_that_needs_more() {
    use AggregateFunction::{Max, Min, Sum};
    let filter_aggregate = |function, filter| Aggregate {
        filter,
        ..Aggregate::from_column(function, COST)
    };
    let squares = Aggregate {
        argument: Expr::Value(COST) * Expr::Value(COST),
        ..Aggregate::from_column(Sum, COST)
    };
    let is_profitable =
        (Expr::Value(PRICE) - Expr::Value(COST)).apply_step(StepFunction::at_least(I256::ONE));
    let queries = [
        (Expr::TRUE, vec![filter_aggregate(Min, Expr::TRUE)]),
        (
            Expr::TRUE,
            vec![filter_aggregate(Max, is_at_least(PRICE, 5))],
        ),
        (
            Expr::TRUE,
            vec![filter_aggregate(Max, is_at_least(PRICE, 6))],
        ),
        (
            is_at_least(PRICE, 7),
            vec![filter_aggregate(Min, Expr::TRUE)],
        ),
        (has_code(PRODUCT, 1), vec![squares.clone()]),
        (has_code(PRODUCT, 2), vec![squares]),
        (
            is_profitable,
            vec![filter_aggregate(Sum, !has_code(PRODUCT, 9))],
        ),
        // A NULL counts as 0 here, which the stored minimum ignores.
        (
            Expr::TRUE,
            vec![Aggregate {
                is_valid: Expr::TRUE,
                ..Aggregate::from_column(Min, COST)
            }],
        ),
        (
            Expr::TRUE,
            [Min, Max].map(|x| filter_aggregate(x, Expr::TRUE)).into(),
        ),
    ];
    let mut views = Vec::new();
    for (index, (filter, aggregates)) in queries.into_iter().enumerate() {
        let plan = build_plan(filter, STORE, &aggregates);
        assert!(!can_answer(&views, &plan), "query {index}");
        let features = list_query_features(&compile_plan(&plan), &[])
            .unwrap()
            .concat();
        let view = build_view_plan(&features);
        assert_eq!(
            build_view_plan(&list_view_features(&view, &build_schema())),
            view
        );
        views.push(view);
        assert_eq!(can_answer(&views, &plan), index != 7, "query {index}");
    }
}

#[test]
fn the_view_of_a_query_with_noise_stores_the_inputs_of_that_noise() {
    let sum = Aggregate {
        filter: is_at_least(PRICE, 5),
        ..Aggregate::from_column(AggregateFunction::Sum, COST)
    };
    let mut plan = build_plan(Expr::TRUE, STORE, &[sum]);
    plan.suppression = Some(Suppression {
        min_group_size: 10,
        is_perturbed: true,
        contributors: None,
    });
    let features = list_query_features(&compile_plan(&plan), &[]).unwrap();
    assert!(can_answer(&[build_view_plan(&features.concat())], &plan));
}

#[test]
fn an_added_column_is_not_taken_for_a_bucket() {
    let plan = build_plan(is_at_least(PRICE, 5), STORE, &[Aggregate::COUNT_ROWS]);
    let features = list_query_features(&compile_plan(&plan), &[]).unwrap();
    let rollup = compile_plan(&build_view_plan(&features.concat())).derive_computed_rollup();
    let mut schema = build_schema();
    for index in QUANTITY + 1..QUANTITY + 4 {
        let column = Column::new(
            format!("added_{index}").as_str(),
            DataType::Integer,
            Role::Dimension,
        );
        schema = schema.apply_change(&ColumnChange::Add(column)).unwrap();
        let can_group_by = |key| {
            let plan = build_plan(plan.filter.clone(), key, &plan.aggregates);
            let circuit =
                QueryCircuit::new(Geometry::DEFAULT, &plan, &schema, |_| 9, None).unwrap();
            circuit.can_read_rollup(&rollup, &RowFacts::default())
        };
        assert!(can_group_by(STORE) && !can_group_by(index));
    }
}
