//! A fence voids exactly the batches that its writer has signed before it. So do an expiry and a `DROP COLUMN`.

use tallyhouse_ledger::testing::*;
use tallyhouse_ledger_types::*;
use tallyhouse_schema::{Column, ColumnChange, DataType, Role};

use crate::fixture::*;

#[test]
fn a_fence_voids_a_certified_chunk_of_only_its_writer() {
    let (mut fixture, other) = (Fixture::new(), derive_user_key(1));
    let (table, writer) = (fixture.table, fixture.owner.identity());
    let (fence, batch) = (
        Operation::FenceWrites { table },
        fixture.build_batch(writer, 5),
    );
    let result = fixture.chain.execute_operation(&other, fence.clone());
    assert_error!(result, Rejection::MissingGrant { .. });
    fixture.add_grant(Grantee::Public, Grant::Insert);
    fixture.execute_as_owner(fence).unwrap();
    assert_eq!(
        fixture.chain.state.check_batch(table, &batch),
        Err(Rejection::BatchFenced)
    );
    assert_eq!(
        fixture.append_batches(STREAM, &[batch]),
        Err(Rejection::BatchFenced)
    );

    let renewed = BatchInfo {
        fence_count: 1,
        ..batch
    };
    let other_batch = fixture.build_batch(other.identity(), 5);
    fixture
        .append_batches(STREAM, &[renewed, other_batch])
        .unwrap();
    let mut expected = Session::new(STREAM);
    expected.advance(STREAM, &batch).unwrap();
    assert_eq!(
        fixture
            .chain
            .state
            .get_session(table, writer, batch.session),
        Some(expected)
    );
}

#[test]
fn a_fence_in_a_dropped_table_voids_a_first_batch_after_the_recovery() {
    let (mut fixture, writer) = (Fixture::new(), derive_user_key(1));
    let table = fixture.table;
    fixture.add_grant(Grantee::Key(writer.identity()), Grant::Insert);
    let batch = fixture.build_batch(writer.identity(), 5);
    (fixture.execute_as_owner(Operation::SoftDropTable { table })).unwrap();
    _ = (fixture.chain).execute_operation(&writer, Operation::FenceWrites { table });
    (fixture.execute_as_owner(Operation::UndropTable { table })).unwrap();
    assert_eq!(
        fixture.append_batches(STREAM, &[batch]),
        Err(Rejection::BatchFenced)
    );
}

#[test]
fn a_batch_is_saved_once_and_only_under_its_preconditions() {
    let mut fixture = Fixture::new();
    let table = fixture.table;
    let batch = fixture.build_batch(fixture.owner.identity(), 5);
    let with_preconditions = |schema_version, expires_at_ms| BatchInfo {
        preconditions: BatchPreconditions {
            schema_version,
            expires_at_ms,
        },
        ..batch
    };
    let name = || "note".to_owned();
    let column = Column::new(name(), DataType::Integer, Role::Plain);
    let change_column = |change| Operation::ChangeColumns {
        table,
        changes: vec![change],
    };
    (fixture.execute_as_owner(change_column(ColumnChange::Add(column)))).unwrap();
    assert_eq!(fixture.chain.state.check_batch(table, &batch), Ok(()));
    (fixture.execute_as_owner(change_column(ColumnChange::Drop { name: name() }))).unwrap();

    // Replicas have signed it in time, and the block is too late.
    let late_batch = with_preconditions(2, Some(fixture.chain.next_timestamp_ms));
    assert_eq!(fixture.chain.state.check_batch(table, &late_batch), Ok(()));
    for (batch, rejection) in [
        (late_batch, Rejection::BatchExpired),
        (with_preconditions(1, None), Rejection::BatchOutdated),
    ] {
        assert_eq!(
            fixture.append_batches(STREAM, &[batch]),
            Err(rejection.clone())
        );
        assert_eq!(
            fixture.chain.state.check_batch(table, &batch),
            Err(rejection)
        );
    }

    let renewed = with_preconditions(2, Some(fixture.chain.next_timestamp_ms + 1));
    fixture.append_batches(STREAM, &[renewed]).unwrap();
    let result = fixture.append_batches(STREAM, &[with_preconditions(2, None)]);
    assert_error!(result, Rejection::WrongSequence { .. });
    let mut expected = Session::new(STREAM);
    expected.advance(STREAM, &batch).unwrap();
    let session = (fixture.chain.state).get_session(table, batch.writer, batch.session);
    assert_eq!(session, Some(expected));
}
