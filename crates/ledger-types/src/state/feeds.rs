//! The source position that a feed's batch saves together with its rows.
//!
//! Processes of one feed cut the same source into different batches. Each batch therefore names the
//! position that it continues, and follows only a batch with that position.

use serde::{Deserialize, Serialize};

use crate::{BatchInfo, Rejection};

/// Identifies a [`FeedPosition`]. It is zero in a session without one.
pub type PositionTag = [u8; 16];

/// Encrypted by the writer, and opaque to the ledger.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedPosition {
    pub tag: PositionTag,
    pub ciphertext: [[u8; 16]; 7],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedLink {
    pub parent_tag: PositionTag,
    /// The position after the batch's rows.
    pub position: FeedPosition,
}

/// What the next batch of a session must continue.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SessionTip {
    pub next_sequence: u64,
    pub position_tag: PositionTag,
}

impl SessionTip {
    pub fn from_last_batch(batch: &BatchInfo) -> Self {
        Self {
            next_sequence: batch.sequence.saturating_add(1),
            position_tag: batch.feed.map(|x| x.position.tag).unwrap_or_default(),
        }
    }

    pub fn check_next_batch(self, batch: &BatchInfo) -> Result<(), Rejection> {
        if batch.sequence != self.next_sequence {
            return Err(Rejection::WrongSequence {
                expected: self.next_sequence,
                actual: batch.sequence,
            });
        }
        if batch.feed.map(|x| x.parent_tag).unwrap_or_default() != self.position_tag {
            return Err(Rejection::WrongFeedPosition);
        }
        Ok(())
    }
}
