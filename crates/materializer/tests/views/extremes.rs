//! Answers that omit units because their days cannot change the earliest or latest time.

use tallyhouse_plan::{
    Aggregate, AggregateFunction, ContributorMinimum, Expr, QueryPlan, Suppression,
};
use tallyhouse_verifier::AnswerError;

use crate::fixture::*;

#[test]
fn valid_proofs_over_any_subset_of_the_units_are_accepted_only_with_the_true_result() {
    let fixture = Fixture::new(true);
    let suppression = Suppression {
        min_group_size: 10,
        is_perturbed: false,
        contributors: Some(ContributorMinimum {
            column: FIRM,
            min_count: 4,
        }),
    };
    // The last two units have fewer than 10 rows of port 3, so they alone would withhold the result.
    for (function, column, filter, suppression) in [
        (AggregateFunction::Min, TIME, Expr::TRUE, None),
        (AggregateFunction::Max, LEFT, Expr::TRUE, None),
        (
            AggregateFunction::Max,
            TIME,
            test_codes(PORT, [3]),
            Some(suppression),
        ),
    ] {
        let aggregate = Aggregate {
            argument: truncate_time(column, 24),
            ..Aggregate::from_column(function, column)
        };
        let plan = QueryPlan {
            suppression,
            ..build_plan(filter, Vec::new(), vec![aggregate])
        };
        let (expected, mut accepted_count, mut false_count) =
            (fixture.execute_reference(&plan), 0, 0);
        // The two pages are read or omitted together.
        for mask in 0..15 {
            let answer = fixture.prove_subset(&plan, |index| mask >> index.min(3) & 1 == 1);
            false_count += usize::from(answer.result != expected);
            match fixture.verify_answer(&plan, &answer) {
                Ok(result) => {
                    assert_eq!(result, expected, "units {mask:04b} of {plan:?}");
                    accepted_count += 1;
                }
                Err(error) => assert!(matches!(error, AnswerError::OmittedUnit(_)), "{error}"),
            }
        }
        assert!(accepted_count > 0 && false_count > 0, "{plan:?}");
    }
}
