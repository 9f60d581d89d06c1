//! Statements that another node or a forged answer describes, and that no program may be built for.

use std::sync::Arc;

use tallyhouse_plan::{AggregateFunction::*, Expr, QueryPlan, QueryResult};

use super::{fixture::*, shipments::*};
use crate::{
    builder::{Builder, FormatVersion, Role},
    gadgets::GroupLayout,
    merge::reveal::build_final,
    *,
};

fn create_verifier<'a>() -> Builder<'a> {
    let role = Role::Verifier {
        version: FormatVersion::LATEST,
        capacity_classes: &[],
    };
    Builder::new(GEOMETRY, role)
}

/// Returns a query with one histogram, its two pieces, and the cuts of two key ranges.
fn build_pieces() -> (QueryCircuit, Vec<Arc<VerifiedPiece>>, Vec<Cut>) {
    let table = build_small_table();
    let query = table
        .compile_query(&build_plan(PORT_ID, &[CountDistinct]))
        .unwrap();
    let outputs = table.check_pieces(&query, 1, None).unwrap();
    let (pieces, secrets) = split_outputs(&outputs);
    let cuts = KeyRanges::new(&KEY, &query, &pieces, &secrets, 4)
        .unwrap()
        .cuts;
    assert_eq!(cuts.len(), 2);
    (query, pieces, cuts)
}

#[test]
fn cuts_must_fit_the_tables_of_the_pieces() {
    let (query, pieces, cuts) = build_pieces();
    let is_valid = |pieces: &[_], change: fn(&mut Vec<Cut>)| {
        let mut cuts = cuts.clone();
        change(&mut cuts);
        MergeStatement::list_ranges(pieces, &cuts)
            .is_ok_and(|all| all.iter().all(|x| x.check_shape(&query).is_ok()))
    };
    assert!(is_valid(&pieces, |_| {}));
    let changes: [fn(&mut Vec<Cut>); 4] = [
        |x| _ = x.splice(..1, vec![x[0].clone(); MAX_RANGE_COUNT]),
        |x| x[1].pages[0] += 1,
        |x| x[0].pages.push(0),
        |x| _ = x[0].commitments.pop(),
    ];
    assert_eq!(changes.map(|change| is_valid(&pieces, change)), [false; 4]);
    assert!(!is_valid(&[], |x| {
        x.remove(0);
        x[0].pages.clear();
    }));
}

#[test]
fn a_piece_must_have_the_tables_of_the_query() {
    let (query, pieces, _) = build_pieces();
    let changes: [fn(&mut VerifiedPiece); 7] = [
        |x| x.partials.histograms[0].count = 0,
        |x| _ = x.tables.pop(),
        |x| _ = x.tables[1].shape.key_bounds.pop(),
        |x| x.tables[0].shape.sum_bounds[0].max = (-1).into(),
        |x| x.commitments[0].clear(),
        |x| {
            x.tables
                .iter_mut()
                .for_each(|table| table.layout = GroupLayout::Sparse { capacity: 0 });
            x.commitments.iter_mut().for_each(Vec::clear);
        },
        |x| x.tables[0].layout = GroupLayout::Dense,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut piece = VerifiedPiece::clone(&pieces[0]);
        change(&mut piece);
        let outcome = MergeStatement::new(vec![piece.into()]).check_shape(&query);
        assert!(
            matches!(outcome, Err(CircuitError::ForeignPiece { .. })),
            "change {index}"
        );
    }
}

#[test]
fn each_kind_of_step_accepts_only_its_own_statements() {
    let ((query, pieces, cuts), table) = (build_pieces(), build_small_table());
    let other_query = table.compile_query(&build_plan(PORT_ID, &[])).unwrap();
    let [scan, other_scan] = [&query, &other_query].map(|x| table.build_statement(x, 0..1));
    let whole = MergeStatement::new(pieces.clone());
    let range = MergeStatement::list_ranges(&pieces, &cuts)
        .unwrap()
        .remove(0);
    // Whether it is valid for a merge, for a final step, and for one with a scan.
    let cases = [(range, [false, true, false]), (whole, [true; 3])];
    for (index, (merged, expected)) in cases.iter().enumerate() {
        let is_final = |scan| {
            let statement = FinalStatement {
                query: &query,
                context: CONTEXT,
                merged,
                scan,
            };
            let outcome = build_final(&create_verifier(), statement, Some(&QueryResult::default()));
            !matches!(
                outcome,
                Err(CircuitError::MalformedProof(_) | CircuitError::ForeignPiece { .. })
            )
        };
        let is_merge = merged.build_outputs(&create_verifier(), &query).is_ok();
        assert_eq!(
            [is_merge, is_final(None), is_final(Some(&scan))],
            *expected,
            "case {index}"
        );
        assert!(!is_final(Some(&other_scan)));
    }
}

#[test]
fn only_a_finer_plan_over_the_same_rows_can_supply_the_pieces() {
    let (table, plan) = (build_small_table(), build_plan(PORT_ID, &[CountDistinct]));
    let coarsen = |source, coarser| table.compile_query(source).unwrap().coarsen_result(coarser);
    let changes: [fn(&mut QueryPlan); 4] = [
        |x| x.filter = test_at_least(DWELL, 3),
        |x| *x = require_size(x.clone(), 2),
        |x| x.group_keys[0] = Expr::Value(PORT),
        |x| x.aggregates[0].function = Sum,
    ];
    let others = changes.map(|change| {
        let mut other = plan.clone();
        change(&mut other);
        other
    });
    for other in &others {
        for outcome in [coarsen(&plan, other), coarsen(other, &plan)] {
            assert!(
                matches!(outcome, Err(CircuitError::ForeignSourcePlan)),
                "{other:?}"
            );
        }
    }
    let repeated_key = QueryPlan {
        group_keys: vec![Expr::Value(PORT_ID); 2],
        ..plan.clone()
    };
    let query = coarsen(&plan, &repeated_key).unwrap();
    let (_, pieces, cuts) = build_pieces();
    let ranges = MergeStatement::list_ranges(&pieces, &cuts[1..]).unwrap();
    assert!(ranges[0].check_shape(&query).is_err());
    assert!(query.coarsen_result(&plan).is_err());
}

/// Without rows, all versions have the same empty program, and no transcript tells them apart.
#[test]
fn a_proof_must_name_the_version_of_its_table() {
    let mut answer = build_table(&[]).prove_query(&build_plan(PORT, &[]), 1);
    for (format_version, expected) in [
        (1, [true, true, false]),
        (2, [false, true, false]),
        (3, [false, false, true]),
    ] {
        answer.query = answer.query.with_format_version(format_version);
        let verdicts = [FormatVersion::V1, FormatVersion::V2, FormatVersion::V3].map(|version| {
            answer.proof.0.version = version;
            answer.verify().is_ok()
        });
        assert_eq!(verdicts, expected, "format {format_version}");
    }
}

#[test]
fn merges_of_empty_pieces_of_different_plans_have_different_digests() {
    let [count, sum] = [Count, Sum].map(|function| {
        let query = build_small_table().compile_query(&build_plan(PORT, &[function]));
        MergeStatement::default().compute_digest(&query.unwrap())
    });
    assert_ne!(count, sum);
}
