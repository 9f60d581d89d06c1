//! A table's noise key, and the switch to row noise.

use tallyhouse_ledger::testing::*;
use tallyhouse_ledger_types::*;
use tallyhouse_plan::{Aggregate, AggregateFunction, DimensionUse, Expr, noise::NoiseSeed};
use tallyhouse_primitives::{LedgerRules, codec};
use tallyhouse_schema::{Column, ColumnChange, DataType, Role, RowNoise};

use crate::{
    fixture::*,
    upgrades::{prepare_upgrade, reload_snapshot},
};

/// Returns an operation whose commitment and nonce consist of `byte`.
fn build_operation(fixture: &Fixture, signer_count: usize, byte: u8) -> Operation {
    let message = NoiseCommitment {
        table: fixture.table,
        commitment: CompressedPoint([byte; 48]),
    };
    let signers = &fixture.get_lane(STREAM).candidates[..signer_count];
    Operation::SetNoiseKey {
        certificate: fixture.chain.sign_certificate(signers, message),
        nonce: [byte; 32],
    }
}

/// Checks that the state loads, and that it has counted the bytes of its only view, `totals`.
fn check_replaced_view(fixture: &mut Fixture) {
    reload_snapshot(&fixture.chain.state);
    let (table, name) = (fixture.table, "totals".into());
    (fixture.execute_as_owner(Operation::DropView { table, name })).unwrap();
    let usage = fixture.chain.state.get_table_usage(table).unwrap();
    assert_eq!(usage.metadata_bytes, 0);
}

#[test]
fn a_grant_with_noise_needs_a_key_from_the_owner_and_a_quorum_which_never_changes() {
    let mut fixture = Fixture::from_config(build_genesis_config(20, 1));
    let mut terms = build_terms(0);
    terms.policy.suppression.is_perturbed = true;
    let grant = Operation::Grant {
        table: fixture.table,
        grantee: Grantee::Public,
        grant: Grant::Aggregate(terms),
    };
    assert!(fixture.execute_as_owner(grant.clone()).is_err());
    let expected = Rejection::TooFewSignatures {
        expected: 4,
        actual: 3,
    };
    assert_eq!(
        fixture.execute_as_owner(build_operation(&fixture, 3, 1)),
        Err(expected)
    );
    let operation = build_operation(&fixture, 4, 1);
    assert!(
        fixture
            .chain
            .execute_operation(&derive_user_key(1), operation)
            .is_err()
    );
    for byte in [2, 3] {
        fixture
            .execute_as_owner(build_operation(&fixture, 4, byte))
            .unwrap();
        assert_eq!(fixture.get_head().noise_key.unwrap().nonce, [2; 32]);
    }
    fixture.execute_as_owner(grant).unwrap();
}

#[test]
fn a_table_of_format_6_gets_no_noise_key() {
    let with_rows = build_schema().add_row_noise(RowNoise::default(), &Default::default(), false);
    for (schema, allows_noise) in [(with_rows, true), (build_schema().disable_noise(), false)] {
        let mut fixture = Fixture::new();
        fixture.table = (fixture.chain).create_table(&derive_user_key(0), "other", schema.unwrap());
        let outcome = fixture.execute_as_owner(build_operation(&fixture, 3, 1));
        assert!(
            matches!(outcome, Err(Rejection::InvalidInput(_))),
            "{outcome:?}"
        );
        let mut terms = build_terms(0);
        terms.policy.suppression.is_perturbed = true;
        let grant = Operation::Grant {
            table: fixture.table,
            grantee: Grantee::Public,
            grant: Grant::Aggregate(terms),
        };
        assert_eq!(fixture.execute_as_owner(grant).is_ok(), allows_noise);
    }
}

#[test]
fn only_a_table_with_a_noise_key_has_views_with_the_inputs_of_noise() {
    let mut fixture = Fixture::new();
    let table = fixture.table;
    let create_view = |name: &str| Operation::CreateView {
        table,
        name: name.into(),
        definition: build_view(),
    };
    let list_views = |fixture: &Fixture| {
        let views = fixture.chain.state.list_views(table);
        std::collections::BTreeSet::from_iter(
            views
                .iter()
                .map(|x| (x.id.0, x.definition.plan.is_perturbed())),
        )
    };
    fixture.execute_as_owner(create_view("earlier")).unwrap();
    assert_eq!(list_views(&fixture), [(0, false)].into());
    fixture
        .execute_as_owner(build_operation(&fixture, 3, 1))
        .unwrap();
    fixture.execute_as_owner(create_view("later")).unwrap();
    assert_eq!(list_views(&fixture), [(1, true), (2, true)].into());
}

#[test]
fn the_upgrade_to_row_keys_replaces_the_views_with_the_inputs_of_noise() {
    let version = LedgerRules::find_first_version(|rules| rules.has_row_keys) - 1;
    let mut fixture = Fixture::from_config(GenesisConfig {
        version,
        ..build_genesis_config(4, 1)
    });
    let (table, name, definition) = (fixture.table, "totals".into(), build_view());
    let create_view = Operation::CreateView {
        table,
        name,
        definition,
    };
    fixture.execute_as_owner(create_view).unwrap();
    fixture
        .execute_as_owner(build_operation(&fixture, 3, 1))
        .unwrap();
    let list_views = |fixture: &Fixture| {
        let views = fixture.chain.state.list_views(table).into_iter();
        let views = views.filter(|x| x.is_declared());
        Vec::from_iter(views.map(|x| (x.id.0, x.definition.get_noise_seed())))
    };
    prepare_upgrade(&mut fixture.chain);
    assert_eq!(list_views(&fixture), [(1, Some(NoiseSeed::Column))]);
    let state = fixture.chain.state.to_snapshot();
    assert_eq!(codec::find_format_version(&state), version);

    fixture.chain.commit_records(&[]);
    assert_eq!(list_views(&fixture), [(2, Some(NoiseSeed::RowKeys))]);
    check_replaced_view(&mut fixture);
}

#[test]
fn a_view_is_replaced_if_its_row_keys_cover_a_dropped_column() {
    let latest_version = LedgerRules::find_first_version(|rules| rules.has_row_keys);
    for (version, expected_id) in [(latest_version - 1, 0), (latest_version, 1)] {
        let mut fixture = Fixture::from_config(GenesisConfig {
            version,
            ..build_genesis_config(4, 1)
        });
        let (table, name, definition) = (fixture.table, "totals".into(), build_view());
        let changes = vec![ColumnChange::Drop {
            name: "size".into(),
        }];
        for operation in [
            build_operation(&fixture, 3, 1),
            Operation::CreateView {
                table,
                name,
                definition,
            },
            Operation::ChangeColumns { table, changes },
        ] {
            fixture.execute_as_owner(operation).unwrap();
        }
        let views = fixture.chain.state.list_views(table).into_iter();
        let ids = Vec::from_iter(views.filter(|x| x.is_declared()).map(|x| x.id.0));
        assert_eq!(ids, [expected_id], "format {version}");
    }
}

fn add_row_noise(fixture: &mut Fixture, has_seed: bool) -> Result<(), Rejection> {
    let change = ColumnChange::AddRowNoise {
        noise: RowNoise::default(),
        measures: Default::default(),
        has_seed,
    };
    let (table, changes) = (fixture.table, vec![change]);
    fixture.execute_as_owner(Operation::ChangeColumns { table, changes })
}

#[test]
fn the_switch_to_row_noise_removes_the_key_and_replaces_the_views() {
    let mut fixture = Fixture::new();
    let (table, name, mut definition) = (fixture.table, "totals".into(), build_view());
    definition.plan.aggregates = vec![Aggregate::from_column(AggregateFunction::Sum, 2)];
    let create_view = Operation::CreateView {
        table,
        name,
        definition,
    };
    for operation in [build_operation(&fixture, 3, 1), create_view] {
        fixture.execute_as_owner(operation).unwrap();
    }
    let old_table = fixture.chain.state.get_table(table).unwrap();
    assert!(add_row_noise(&mut fixture, true).is_err());
    // A table without rows switches in the same block.
    add_row_noise(&mut fixture, false).unwrap();
    assert!(add_row_noise(&mut fixture, false).is_err());
    let Table {
        definition, head, ..
    } = fixture.chain.state.get_table(table).unwrap();
    assert!(definition.schema.row_noise().is_some() && head.noise_key.is_none());
    assert!((fixture.execute_as_owner(build_operation(&fixture, 3, 1))).is_err());
    let schemas = definition.list_schemas().unwrap();
    assert!(schemas[0] == old_table.definition.schema && schemas[1].is_noise_pending());
    let input_schemas = definition.to_input_definition().list_schemas().unwrap();
    assert!(input_schemas.iter().all(|x| *x == schemas[0]));

    let view = fixture.chain.state.list_views(table).remove(0);
    assert_eq!((view.id.0, view.definition.get_noise_seed()), (1, None));
    let mut aggregates = view.definition.plan.aggregates.iter();
    assert!(aggregates.any(|x| x.argument == Expr::Value(3)));
    check_replaced_view(&mut fixture);
}

#[test]
fn no_buyer_has_two_unlimited_dimensions_after_the_switch() {
    const KIND: u16 = 0;
    const IS_LATE: u16 = 3;
    // Whether the grant has noise, its claim and the row count of that, and its dimension afterwards.
    let cases = [
        (true, Some((IS_LATE, None)), KIND),
        (false, Some((IS_LATE, None)), IS_LATE),
        (false, Some((IS_LATE, Some(0))), KIND),
        (false, Some((KIND, None)), KIND),
        (false, None, KIND),
    ];
    for (has_noise, claim, expected) in cases {
        let (mut fixture, buyer) = (Fixture::new(), derive_user_key(1));
        let (table, grantee) = (fixture.table, Grantee::Key(buyer.identity()));
        let column = Column::new("is_late", DataType::Boolean, Role::Dimension);
        let changes = vec![ColumnChange::Add(column)];
        for operation in [
            Operation::ChangeColumns { table, changes },
            build_operation(&fixture, 3, 1),
        ] {
            fixture.execute_as_owner(operation).unwrap();
        }
        let mut terms = build_terms(0);
        terms.policy.suppression.is_perturbed = has_noise;
        fixture.add_grant(grantee, Grant::Aggregate(terms));
        let claim_use = |fixture: &mut Fixture, (column, breakdown_row_count)| {
            let requested = DimensionUse {
                column,
                breakdown_row_count,
            };
            (fixture.chain)
                .execute_operation(&buyer, Operation::ClaimDimension { table, requested })
        };
        claim.inspect(|x| claim_use(&mut fixture, *x).unwrap());
        add_row_noise(&mut fixture, false).unwrap();
        for column in [IS_LATE, KIND] {
            let result = claim_use(&mut fixture, (column, None));
            assert_eq!(result.is_ok(), column == expected, "{has_noise} {claim:?}");
        }
        // These need no claim.
        let state = &fixture.chain.state;
        let policy = &state.get_aggregate_terms(table, grantee).unwrap().policy;
        let schema = &state.get_table(table).unwrap().definition.schema.clone();
        assert_eq!(policy.list_unlimited_dimensions(schema), [expected].into());
    }
}

#[test]
fn a_grant_with_noise_loses_its_time_columns_once_they_could_reveal_a_duration() {
    for is_noise_first in [false, true] {
        let mut fixture = Fixture::new();
        let (table, mut terms) = (fixture.table, build_terms(0));
        terms.policy.suppression.is_perturbed = true;
        terms.policy.extensions.allows_all_time_columns = true;
        (fixture.execute_as_owner(build_operation(&fixture, 3, 1))).unwrap();
        fixture.add_grant(Grantee::Public, Grant::Aggregate(terms));
        for (is_noise, expected) in [(is_noise_first, true), (!is_noise_first, false)] {
            let changes = vec![ColumnChange::Add(Column::new(
                "due",
                DataType::Date,
                Role::Plain,
            ))];
            match is_noise {
                true => add_row_noise(&mut fixture, false).unwrap(),
                false => {
                    (fixture.execute_as_owner(Operation::ChangeColumns { table, changes })).unwrap()
                }
            }
            let terms = fixture
                .chain
                .state
                .get_aggregate_terms(table, Grantee::Public);
            assert_eq!(
                terms.unwrap().policy.extensions.allows_all_time_columns,
                expected
            );
        }
    }
}
