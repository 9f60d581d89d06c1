//! Sets of texts, and limits on the groups under fixed classes.

use tallyhouse_plan::{AggregateFunction::*, Expr, StepFunction};
use tallyhouse_schema::{DayRange, encode_text};

use super::{fixture::*, shipments::*};
use crate::{
    MIN_GROUP_LIMIT,
    builder::{Builder, Role},
    piece::outputs::build_outputs,
};

#[test]
fn a_function_of_many_texts_matches_the_reference() {
    let table = build_table(&[Vec::from_iter(
        (0..60).map(|row| (1, (row > 0).then_some(row))),
    )]);
    for (point_count, value_count) in [(1, 1), (2, 1), (45, 1), (45, 3), (45, 45)] {
        let points = (0..point_count).map(|x| (encode_text(&format!("{x:>30}")), x % value_count));
        let mut plan = build_plan(PORT, &[Sum]);
        plan.group_keys =
            vec![Expr::Value(LABEL).apply_step(StepFunction::from_points(-2, points))];
        let answer = table.prove_query(&plan, 1);
        answer.verify().unwrap();
        assert_eq!(answer.result, table.execute_reference(&plan));
    }
}

#[test]
fn the_shape_under_a_group_limit_does_not_depend_on_the_groups() {
    let build_program = |group_count: i128, format_version| {
        // Each unit has its own two days, and every table has the same dictionary.
        let build_unit = |unit: i128| {
            let port_count = if unit == 0 { 512 } else { group_count / 160 };
            Vec::from_iter((0..1_024).map(|row| (row / 2 % port_count, None)))
        };
        let mut table = build_table(&Vec::from_iter((0..80).map(build_unit)));
        table.units[0].days = DayRange {
            first: -20_000,
            last: 1,
        };
        let mut plan = require_size(build_plan(PORT, &[Sum]), 10);
        plan.group_keys.push(Expr::Value(DAY));
        let query = table
            .compile_query(&plan)
            .unwrap()
            .with_format_version(format_version);
        assert!(query.has_fixed_classes());
        let statement = table.build_statement(&query, 0..80);
        let parts = table.read_inputs(&statement, 0);
        let mut builder = Builder::new(GEOMETRY, Role::Prover { parts: &parts });
        builder.max_group_count = MIN_GROUP_LIMIT;
        let row_count = build_outputs(&builder, &statement)[0].count_rows();
        let circuit = builder.finish();
        (!builder.has_excess_groups.get()).then(|| {
            (
                row_count,
                circuit.program.compute_digest(),
                circuit.capacity_classes,
            )
        })
    };
    let few_groups = build_program(160, 3).unwrap();
    assert_eq!(few_groups.0, MIN_GROUP_LIMIT);
    assert_eq!(build_program(40_000, 3), Some(few_groups));
    assert_eq!(build_program(80_000, 3), None);
    assert_eq!(build_program(80_000, 2).unwrap().0, 2 * MIN_GROUP_LIMIT);
}
