//! Lets a batch that keeps losing the race for its writer's key version pause the writer's other processes.
//! See `journal/bug-upsert-stream-starves-upsert.md`.
//!
//! The lease is a source mark. It is only advisory: the key version alone keeps keys unique.

use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{FeedLink, FeedPosition, Operation, PositionTag, SessionId};
use tallyhouse_primitives::Digest;
use tokio::time::Instant;

use crate::{
    ClientError, Session,
    write::{checkpoint::PositionCipher, encoder::TableEncoder},
};

const LEASE_NONCE: [u8; 16] = [0xff; 16];

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Lease {
    /// The nonce of the session that may save batches.
    pub holder: [u8; 16],
    /// In the chain's time.
    pub expires_at_ms: u64,
}

/// A lease as the state has it.
#[derive(Clone, Copy, Default)]
pub(super) struct StoredLease {
    pub lease: Lease,
    tag: PositionTag,
}

pub(super) fn get_lease_id() -> SessionId {
    SessionId::for_source_mark(LEASE_NONCE)
}

fn create_cipher(session: &Session) -> PositionCipher {
    PositionCipher::new(Digest::hash_value(
        "tallyhouse/upsert-lease/v5",
        &session.key().to_seed(),
    ))
}

impl StoredLease {
    pub fn decrypt(session: &Session, position: Option<FeedPosition>) -> Result<Self, ClientError> {
        let Some(position) = position else {
            return Ok(Self::default());
        };
        Ok(Self {
            lease: create_cipher(session).decrypt_position(&position)?,
            tag: position.tag,
        })
    }

    /// Stores `lease`, unless another process has replaced this one. Returns the height of that decision,
    /// and the new lease if it is stored.
    pub async fn replace(
        self,
        encoder: &TableEncoder,
        lease: Lease,
        deadline: Instant,
    ) -> Result<(u64, Option<Self>), ClientError> {
        let position = create_cipher(&encoder.client).encrypt_position(&lease);
        let operation = Operation::SaveSourceMark {
            table: encoder.table.id,
            nonce: LEASE_NONCE,
            link: Box::new(FeedLink {
                parent_tag: self.tag,
                position,
            }),
        };
        let (header, result) = encoder
            .client
            .commit_transaction(vec![operation], deadline)
            .await?;
        let tag = position.tag;
        Ok((header.height, result.ok().map(|()| Self { lease, tag })))
    }
}
