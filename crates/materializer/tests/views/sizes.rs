//! Views that are too large for their unit, or for a node's memory.

use tallyhouse_materializer::Derivation;
use tallyhouse_plan::{Aggregate, Expr, QueryPlan, Suppression};
use tallyhouse_primitives::codec;

use crate::fixture::*;

/// Returns a view with one group for each row.
fn define_counts(aggregate_count: i64) -> QueryPlan {
    let count_above = |minimum| Aggregate {
        filter: test_minimum(DWELL, minimum),
        ..Aggregate::COUNT_ROWS
    };
    let aggregates = (0..aggregate_count).map(count_above).collect();
    build_plan(Expr::TRUE, vec![Expr::Value(ID)], aggregates)
}

#[test]
fn the_copy_of_a_view_without_parts_is_accepted() {
    Fixture::new(false).with_derivation(define_counts(30), |derivation| {
        let data = derivation.derive_view(None).unwrap();
        let attested = derivation.view.build_attestation(&data.tree);
        assert_eq!(attested.page_count, 0);
        assert!(derivation.check_copy(data, attested).is_ok());
    });
}

#[test]
fn a_memory_limit_stops_a_derivation_or_leaves_its_result_unchanged() {
    let fixture = Fixture::new(false);
    let derive = |aggregate_count, max_vector_bytes| {
        fixture.with_derivation(define_counts(aggregate_count), |derivation| {
            let limited = Derivation {
                max_vector_bytes,
                ..derivation
            };
            limited.derive_view(None).map(|data| codec::encode(&data))
        })
    };
    let error = derive(8, 16 << 10).map(drop).unwrap_err().to_string();
    assert!(error.contains("memory_budget_mib"), "{error}");
    // The larger view has no parts, which is known although its sums do not fit.
    for aggregate_count in [2, 60] {
        assert!(
            derive(aggregate_count, 160 << 10).unwrap()
                == derive(aggregate_count, usize::MAX).unwrap()
        );
    }
}

#[test]
fn a_view_with_row_keys_does_not_hold_all_hashed_columns_at_once() {
    let plan = QueryPlan {
        suppression: Some(Suppression {
            min_group_size: 1,
            is_perturbed: true,
            contributors: None,
        }),
        ..build_plan(
            Expr::TRUE,
            vec![Expr::Value(PORT)],
            vec![Aggregate::COUNT_ROWS],
        )
    };
    Fixture::new(false).with_derivation(plan, |derivation| {
        let expected = codec::encode(&derivation.derive_view(None).unwrap());
        let limited = Derivation {
            max_vector_bytes: 48 << 10,
            ..derivation
        };
        assert!(codec::encode(&limited.derive_view(None).unwrap()) == expected);
    });
}
