//! Lets a write that keeps losing races against upserts or rewrites pause them. See
//! `journal/bugs/upsert-stream-starves-upsert.md`.
//!
//! A lease is a source mark, and only advisory: no guarantee depends on it.

use std::time::Duration;

use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{Connection, retry_until};
use tallyhouse_ledger_types::{
    FeedLink, FeedPosition, Header, Operation, SessionId, StateQuery, StateReader, Table, TableId,
};
use tallyhouse_primitives::Identity;
use tokio::time::Instant;

/// A lease lasts this long, plus twice the last attempt. Its release waits at most as long.
const LEASE_MARGIN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub enum LeaseScope {
    /// The upserts of the lease's key.
    OwnKey,
    /// Those of all keys. Only the owner's counts.
    Table,
}

/// One write's claim to a lease.
pub struct LeaseHolder {
    table: TableId,
    scope: LeaseScope,
    id: [u8; 16],
    /// Set once it has stored a lease.
    position: Option<FeedPosition>,
}

impl LeaseScope {
    fn get_session_id(self) -> SessionId {
        SessionId::for_source_mark([0xff - self as u8; 16])
    }
}

/// Returns the keys and sessions of the leases that pause the upserts of `writer`.
fn list_leases(
    table: &Table,
    writer: Identity,
) -> impl Iterator<Item = (Identity, SessionId)> + use<> {
    let leases = [
        (writer, LeaseScope::OwnKey),
        (table.definition.get_owner(), LeaseScope::Table),
    ];
    leases
        .into_iter()
        .map(|(key, scope)| (key, scope.get_session_id()))
}

/// Returns the queries whose proof [`LeaseHolder::is_paused`] reads.
pub(crate) fn build_lease_queries(
    table: &Table,
    writer: Identity,
) -> impl Iterator<Item = StateQuery> {
    list_leases(table, writer).map(|(writer, session)| StateQuery::Session {
        table: table.id,
        writer,
        session,
    })
}

impl LeaseHolder {
    pub fn new(table: TableId, scope: LeaseScope) -> Self {
        Self {
            table,
            scope,
            id: rand::random(),
            position: None,
        }
    }

    /// A position has the holder's id and then the expiry, in the chain's time.
    fn is_held_by_other(&self, position: FeedPosition, header: &Header) -> bool {
        let [id, expires_at_ms, ..] = position.ciphertext;
        id != self.id && u128::from(header.timestamp_ms) < u128::from_le_bytes(expires_at_ms)
    }

    /// Returns whether another write has a lease that covers the upserts of `writer`.
    pub(crate) fn is_paused(
        &self,
        (state, header): (&impl StateReader, &Header),
        table: &Table,
        writer: Identity,
    ) -> bool {
        list_leases(table, writer)
            .filter_map(|(key, session)| state.get_session(table.id, key, session)?.position)
            .any(|position| self.is_held_by_other(position, header))
    }

    /// Takes or renews the lease after an attempt that took `attempt_time`, unless another write has it.
    /// Returns a height for the next attempt.
    pub async fn acquire(
        &mut self,
        client: &Connection,
        attempt_time: Duration,
        deadline: Instant,
    ) -> Result<u64, ClientError> {
        let (table, writer, session) = (self.table, client.identity(), self.scope.get_session_id());
        let read_position = || {
            let queries = vec![StateQuery::Session {
                table,
                writer,
                session,
            }];
            client.read_state(client.choose_recent_header(false, 0), queries, |state| {
                state.get_session(table, writer, session)?.position
            })
        };
        let read = retry_until(deadline, read_position).await?;
        // Its own may be newer than that state.
        let previous = self.position.or(read.value).unwrap_or_default();
        if self.is_held_by_other(previous, read.header()) {
            return Ok(read.header().height);
        }
        let duration = (2 * attempt_time + LEASE_MARGIN).min(deadline - Instant::now());
        let expires_at_ms = u128::from(client.clock().now_ms()) + duration.as_millis();
        self.replace_position(client, previous, expires_at_ms, deadline)
            .await
    }

    pub async fn release(mut self, client: &Connection, deadline: Instant) {
        if let Some(previous) = self.position {
            // Otherwise it expires.
            _ = self
                .replace_position(
                    client,
                    previous,
                    0,
                    deadline.min(Instant::now() + LEASE_MARGIN),
                )
                .await;
        }
    }

    async fn replace_position(
        &mut self,
        client: &Connection,
        previous: FeedPosition,
        expires_at_ms: u128,
        deadline: Instant,
    ) -> Result<u64, ClientError> {
        let mut position = FeedPosition {
            tag: rand::random(),
            ..FeedPosition::default()
        };
        position.ciphertext[..2].copy_from_slice(&[self.id, expires_at_ms.to_le_bytes()]);
        let operation = Operation::SaveSourceMark {
            table: self.table,
            nonce: self.scope.get_session_id().nonce,
            link: Box::new(FeedLink {
                parent_tag: previous.tag,
                position,
            }),
        };
        let (mut operations, table) = (vec![operation], self.table);
        let until_ms = u64::try_from(expires_at_ms).ok().filter(|x| *x > 0);
        operations.extend(until_ms.map(|until_ms| Operation::PauseRewrite { table, until_ms }));
        let (header, result) = client.commit_transaction(operations, deadline).await?;
        self.position = result.ok().map(|()| position);
        Ok(header.height)
    }
}
