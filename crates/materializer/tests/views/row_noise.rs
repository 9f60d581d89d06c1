//! The views that a grant with row noise may read.

use std::{collections::BTreeMap, sync::Arc};

use tallyhouse_ledger::testing::{TestChain, build_genesis_config, derive_user_key};
use tallyhouse_ledger_types::{AggregateTerms, Grant, Grantee, Operation, StateReader, ViewId};
use tallyhouse_materializer::{PreparedView, list_usable_views};
use tallyhouse_plan::{
    Aggregate, AggregateFunction, AggregatePolicy, Expr, QueryPlan, StepFunction, ViewDefinition,
    ViewKind,
};
use tallyhouse_schema::{Column, DataType, Role, RowNoise, TableSchema};
use tallyhouse_verifier::CompiledQuery;
use tallyhouse_views::ViewLayout;

use crate::fixture::{build_plan, test_codes};

#[test]
fn no_page_count_or_separator_depends_on_a_true_value() {
    let columns = vec![
        Column::new("port", DataType::Boolean, Role::Dimension),
        Column::new("dwell", DataType::Integer, Role::Measure),
    ];
    let schema = (TableSchema::new(columns).unwrap())
        .add_row_noise(RowNoise::default(), &BTreeMap::new(), false)
        .unwrap();
    let [port, dwell] = [0, 1].map(Expr::Value);
    let define_view = |keys: &[&Expr], kind| {
        let keys = Vec::from_iter(keys.iter().copied().cloned());
        let mut definition = ViewDefinition::for_index(String::new(), keys);
        if kind == ViewKind::Materialized {
            (definition.kind, definition.plan.aggregates) = (kind, vec![Aggregate::COUNT_ROWS]);
        }
        definition
    };
    let mut with_maximum = define_view(&[&port], ViewKind::Materialized);
    (with_maximum.plan.aggregates).push(Aggregate::from_column(AggregateFunction::Max, 1));
    let bucket = dwell.clone().apply_step(StepFunction::at_least(60.into()));
    let with_buckets = define_view(&[&port, &bucket], ViewKind::Materialized).plan;
    let definitions = [
        define_view(&[&port], ViewKind::Materialized),
        define_view(&[&port, &dwell], ViewKind::Materialized),
        define_view(&[&port, &dwell], ViewKind::Index),
        define_view(&[&dwell, &port], ViewKind::Index),
        with_maximum,
        ViewDefinition::for_automatic_view(with_buckets),
    ];
    let (mut chain, owner) = (
        TestChain::from_config(build_genesis_config(4, 1)),
        derive_user_key(0),
    );
    let (table, geometry) = (
        chain.create_table(&owner, "calls", schema.clone()),
        build_genesis_config(4, 1).geometry,
    );
    let views = Vec::from_iter((0..).zip(&definitions).map(|(id, definition)| {
        let layout = ViewLayout::new(geometry, &schema, definition).unwrap();
        Arc::new(PreparedView::new(ViewId(id), layout, &schema))
    }));
    let mut list_key_counts = |allows_measure_thresholds| {
        let mut policy = AggregatePolicy {
            allows_measure_thresholds,
            ..AggregatePolicy::default()
        };
        policy.suppression.is_perturbed = true;
        let plan = QueryPlan {
            suppression: Some(policy.get_plan_suppression(&schema)),
            ..build_plan(test_codes(0, [1]), Vec::new(), vec![Aggregate::COUNT_ROWS])
        };
        let grant = Grant::Aggregate(AggregateTerms {
            policy,
            price: 0,
            query_budget: None,
        });
        let operation = Operation::Grant {
            table,
            grantee: Grantee::Public,
            grant,
        };
        chain.execute_operation(&owner, operation).unwrap();
        let access = chain.state.get_access(table, derive_user_key(1).identity());
        let table = chain.state.get_table(table).unwrap();
        let query = CompiledQuery::new(&chain.genesis, &table, &plan).unwrap();
        let usable = list_usable_views(views.clone(), &query, access.as_ref());
        [0, 1, 2, 3, 4, 5].map(|id| Some(usable.iter().find(|x| x.view.id.0 == id)?.key_count))
    };
    assert_eq!(
        list_key_counts(false),
        [Some(1), None, Some(1), None, Some(1), None]
    );
    let key_counts = list_key_counts(true);
    assert!(key_counts[1].is_some() && key_counts[5].is_some());
}
