//! The selections by which coordinators add and remove automatic views.

use tallyhouse_ledger_types::*;
use tallyhouse_plan::ViewDefinition;
use tallyhouse_primitives::NodeId;

use crate::fixture::*;

impl Fixture {
    fn set_view_budget(&mut self, percent: u16) {
        let operation = Operation::SetReplication {
            table: self.table,
            automatic_views_percent: Some(percent),
            max_read_replicas: Some(0),
            replicated_segments: None,
        };
        self.execute_as_owner(operation).unwrap();
    }

    fn commit_selection(
        &mut self,
        signers: &[NodeId],
        expected: &[u32],
        removed: &[u32],
        added_count: usize,
    ) -> Result<(), Rejection> {
        let selection = ViewSelection {
            table: self.table,
            expires_at_height: u64::MAX,
            expected_views: expected.iter().copied().map(ViewId).collect(),
            removed_views: removed.iter().copied().map(ViewId).collect(),
            added_plans: vec![build_view().plan; added_count],
        };
        let certificate = self.chain.sign_certificate(signers, selection);
        self.chain.commit_record(Record::ViewSelection(certificate))
    }

    fn list_view_ids(&self) -> Vec<u32> {
        let mut ids = Vec::from_iter(
            self.chain
                .state
                .list_views(self.table)
                .iter()
                .map(|x| x.id.0),
        );
        ids.sort_unstable();
        ids
    }
}

#[test]
fn coordinators_change_only_automatic_views_and_only_with_consent() {
    let mut fixture = Fixture::new();
    let table = fixture.table;
    let create_view = |definition| Operation::CreateView {
        table,
        name: format!("auto_{table}_1"),
        definition,
    };
    assert!(
        fixture
            .execute_as_owner(create_view(ViewDefinition::for_automatic_view(
                build_view().plan
            )))
            .is_err()
    );
    fixture.execute_as_owner(create_view(build_view())).unwrap();
    let usage = fixture.chain.state.get_table_usage(table).unwrap();
    let nodes = fixture.get_lane(STREAM).candidates;
    let signers = &nodes[..3];
    assert!(fixture.commit_selection(signers, &[], &[], 1).is_err());

    fixture.set_view_budget(50);
    let all_nodes = Vec::from_iter(fixture.chain.state.membership().list_nodes().map(|x| x.0));
    let other_node = all_nodes
        .into_iter()
        .find(|node| !nodes.contains(node) && nodes[..2].iter().all(|x| x.cluster != node.cluster));
    assert!(
        fixture
            .commit_selection(&[nodes[0], nodes[1], other_node.unwrap()], &[], &[], 1)
            .is_err()
    );
    assert!(
        fixture
            .commit_selection(signers, &[], &[], MAX_AUTOMATIC_VIEWS + 1)
            .is_err()
    );
    fixture.commit_selection(signers, &[], &[], 2).unwrap();
    assert_eq!(
        fixture.commit_selection(signers, &[], &[], 3),
        Err(Rejection::NoEffect)
    );
    assert_eq!(
        fixture.commit_selection(signers, &[1, 2], &[0], 0),
        Err(Rejection::NoEffect)
    );
    fixture.commit_selection(signers, &[1, 2], &[1], 1).unwrap();
    assert_eq!(fixture.list_view_ids(), [0, 2, 3]);
    assert_eq!(
        fixture
            .chain
            .state
            .get_table_usage(table)
            .unwrap()
            .metadata_bytes,
        usage.metadata_bytes
    );

    let set_views = |kept: &[u32], added_count| Operation::SetAutomaticViews {
        table,
        kept_views: kept.iter().copied().map(ViewId).collect(),
        added_plans: vec![build_view().plan; added_count],
    };
    let other_key = tallyhouse_primitives::SigningKey::from_seed([77; 32]);
    assert!(
        (fixture
            .chain
            .execute_operation(&other_key, set_views(&[], 1)))
        .is_err()
    );
    assert!((fixture.execute_as_owner(set_views(&[3], MAX_AUTOMATIC_VIEWS))).is_err());
    fixture.execute_as_owner(set_views(&[3], 100)).unwrap();
    assert_eq!(
        fixture.list_view_ids(),
        Vec::from_iter([0].into_iter().chain(3..104))
    );

    fixture.set_view_budget(0);
    assert_eq!(fixture.list_view_ids(), [0]);
    assert!(fixture.execute_as_owner(set_views(&[], 1)).is_err());
}
