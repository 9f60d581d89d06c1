//! A load's record never changes, and only one record has each claim.

use tallyhouse_ledger::testing::*;
use tallyhouse_ledger_types::*;

use crate::fixture::*;

fn build_update(table: TableId, number: u16) -> LoadUpdate {
    LoadUpdate {
        table,
        tag: build_tag(number),
        details: number.to_le_bytes().into(),
        is_finished: false,
        claims: Vec::new(),
        links: Vec::new(),
    }
}

fn build_tag(number: u16) -> LoadTag {
    LoadTag(u128::from(number).to_le_bytes())
}

impl Fixture {
    fn record_load(&mut self, update: LoadUpdate) -> Result<(), Rejection> {
        self.execute_as_owner(Operation::RecordLoad(update.into()))
    }

    fn read_load_page(&self, index: u16) -> LoadPage {
        let (table, writer) = (self.table, self.owner.identity());
        let query = StateQuery::LoadPage {
            table,
            writer,
            index,
        };
        read_proven(&self.chain.state, query, |state| {
            LoadPage::clone(&state.get_load_page(table, writer, index))
        })
    }
}

#[test]
fn a_record_finishes_once_and_keeps_its_details_and_claims() {
    let mut fixture = Fixture::new();
    let table = fixture.table;
    let with_links = |number| LoadUpdate {
        claims: vec![(build_tag(10), None)],
        links: vec![build_tag(11)],
        ..build_update(table, number)
    };
    let mut finish_times = Vec::new();
    for is_finished in [false, true, false, true] {
        let update = LoadUpdate {
            is_finished,
            ..with_links(1)
        };
        fixture.record_load(update).unwrap();
        finish_times.push(fixture.read_load_page(1).records[&build_tag(1)].finished_at_ms);
    }
    assert!(finish_times[0].is_none() && finish_times[1].is_some());
    assert_eq!(finish_times[2..], [finish_times[1]; 2]);

    let other_details = LoadUpdate {
        tag: build_tag(1),
        ..build_update(table, 2)
    };
    for update in [other_details, with_links(2)] {
        assert_eq!(fixture.record_load(update), Err(Rejection::LoadConflict));
    }
    assert_eq!(fixture.read_load_page(2), LoadPage::default());
    let without_claim = LoadUpdate {
        claims: Vec::new(),
        ..with_links(2)
    };
    fixture.record_load(without_claim).unwrap();
    let targets = [10, 11].map(|x| fixture.read_load_page(x).links[&build_tag(x)]);
    assert_eq!(targets, [1, 2].map(build_tag));

    let successor = LoadUpdate {
        claims: vec![(build_tag(10), Some(build_tag(1)))],
        ..build_update(table, 3)
    };
    fixture.record_load(successor).unwrap();

    (fixture.execute_as_owner(Operation::DropTable { table })).unwrap();
    assert_eq!(fixture.read_load_page(1), LoadPage::default());
}

#[test]
fn records_need_a_grant_and_are_limited_by_the_saved_rows() {
    let mut config = build_genesis_config(4, 1);
    config.parameters.max_sessions_per_writer = 20;
    let mut fixture = Fixture::from_config(config);
    let table = fixture.table;
    let build_large = |number, byte_count| LoadUpdate {
        details: vec![0; byte_count],
        ..build_update(table, number)
    };
    let operation = Operation::RecordLoad(build_update(table, 0).into());
    let result = (fixture.chain).execute_operation(&derive_user_key(1), operation);
    assert_error!(result, Rejection::MissingGrant { .. });
    let result = fixture.record_load(build_large(0, MAX_LOAD_DETAILS_BYTES + 1));
    assert_error!(result, Rejection::LimitExceeded { .. });

    let is_refused = |x: &u16| fixture.record_load(build_large(*x, 1_000)).is_err();
    let refused_number = (0..100).find(is_refused).unwrap();
    assert!(refused_number > 10, "{refused_number}");
    // A load that has begun can still finish.
    let finish = LoadUpdate {
        is_finished: true,
        ..build_large(0, 1_000)
    };
    fixture.record_load(finish).unwrap();
    fixture.append_rows(STREAM, 2);
    (fixture.record_load(build_large(refused_number, 1_000))).unwrap();
}

#[test]
fn records_count_toward_the_deposit_and_the_share_of_a_grantee() {
    let mut config = build_genesis_config(4, 1);
    config.parameters.metadata_bytes_per_deposit_credit = 10;
    let mut fixture = Fixture::from_config(config);
    fixture.add_grant(Grantee::Public, Grant::Insert);
    let (table, owner, mut numbers) = (fixture.table, fixture.owner.clone(), 0..);
    let counts = [derive_user_key(1), derive_user_key(2), owner].map(|key| {
        let is_saved = |number: &u16| {
            let update = LoadUpdate {
                details: vec![0; 800],
                ..build_update(table, *number)
            };
            let operation = Operation::RecordLoad(update.into());
            fixture.chain.execute_operation(&key, operation).is_ok()
        };
        numbers.by_ref().take_while(is_saved).count()
    });
    assert_eq!(counts, [4, 0, 6]);
}
