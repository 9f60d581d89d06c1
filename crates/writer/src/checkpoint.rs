//! A summary of a prefix of a feed's source, and the choice of each row's lane.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyhouse_client_types::ClientError;
use tallyhouse_ledger_types::{FeedPosition, LaneId};
use tallyhouse_primitives::{Digest, codec};

use crate::cipher::DeterministicCipher;

/// So many consecutive rows that are over a day ahead move the feed's current day. Fewer are outliers.
const MIN_AHEAD_ROWS: u8 = 16;
/// The digests are polynomials in the records' hashes. They detect mistakes of their own writer.
const DIGEST_MODULUS: u128 = (1 << 61) - 1;
const DIGEST_BASE: u128 = 0x1357_9bdf_0246_8ad3;

/// The state of a feed after its records before `offset`. Its encoding has at most 55 bytes
/// below 2^49 late rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub offset: u64,
    /// `ALTER TABLE` cannot change this one, and another spelling cannot change `value_digest`.
    text_digest: u64,
    value_digest: u64,
    /// It also covers a message's timestamp, which tells the equal messages of two topics apart.
    last_text_hash: u32,
    pub routing: Routing,
}

/// Depends only on the source, so that all processes of a feed send a row to the same lane.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Routing {
    /// Of the current and of the late rows.
    pub row_counts: [u64; 2],
    current_day: Option<i32>,
    ahead_count: u8,
}

/// The plaintext of a [`FeedPosition`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LanePosition {
    /// All rows before it are saved, in both lanes.
    pub base: Checkpoint,
    /// Directly after the lane's last row.
    pub end: Checkpoint,
    /// The index of the stream lane that continues the feed plus 1, or 0 if that is this position's
    /// lane. The positions of earlier releases end in zeros.
    next_lane_number: u8,
}

impl LanePosition {
    pub fn new(base: Checkpoint, end: Checkpoint, next_lane: Option<LaneId>) -> Self {
        let next_lane_number = match next_lane {
            Some(LaneId::Stream(index)) => index + 1,
            _ => 0,
        };
        Self {
            base,
            end,
            next_lane_number,
        }
    }

    pub fn get_next_lane(&self) -> Option<LaneId> {
        self.next_lane_number.checked_sub(1).map(LaneId::Stream)
    }
}

/// Hides positions, whose digests and days would let others test a guess about a row.
pub(crate) struct PositionCipher(DeterministicCipher);

/// Returns the hash of a record's text or values.
pub fn hash_record(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

fn hash_timestamp(timestamp_ms: Option<i64>) -> u32 {
    timestamp_ms.map_or(0, |x| (x ^ x >> u32::BITS) as u32)
}

impl Checkpoint {
    pub fn add_record(&mut self, offset: u64, text_hash: u64, value_hash: u64) {
        let extend = |digest: u64, hash: u64| {
            ((u128::from(digest) * DIGEST_BASE + u128::from(hash)) % DIGEST_MODULUS) as u64
        };
        self.offset = offset + 1;
        self.text_digest = extend(self.text_digest, text_hash);
        self.value_digest = extend(self.value_digest, value_hash);
        self.last_text_hash = text_hash as u32;
    }

    /// `timestamp_ms` is that of the record that was just added.
    pub fn add_timestamp(&mut self, timestamp_ms: Option<i64>) {
        self.last_text_hash ^= hash_timestamp(timestamp_ms);
    }

    /// Makes the text digest of the later records depend on `context_hash`. No record may precede it.
    pub fn add_context(&mut self, context_hash: u64) {
        self.text_digest = (u128::from(context_hash) % DIGEST_MODULUS) as u64;
    }

    /// Returns the checkpoint of the same consecutive records without [`Self::add_context`].
    pub fn remove_context(mut self, context_hash: u64) -> Self {
        let (mut term, mut power) = (u128::from(context_hash) % DIGEST_MODULUS, DIGEST_BASE);
        for bit in 0..u64::BITS {
            if self.offset >> bit & 1 == 1 {
                term = term * power % DIGEST_MODULUS;
            }
            power = power * power % DIGEST_MODULUS;
        }
        self.text_digest =
            ((u128::from(self.text_digest) + DIGEST_MODULUS - term) % DIGEST_MODULUS) as u64;
        self
    }

    pub fn has_same_texts(&self, other: &Self) -> bool {
        self.offset == other.offset && self.text_digest == other.text_digest
    }

    pub fn has_same_values(&self, other: &Self) -> bool {
        self.offset == other.offset && self.value_digest == other.value_digest
    }

    /// Returns whether its records had no texts, as Parquet rows had none in release 0.4.
    pub fn lacks_texts(&self) -> bool {
        self.offset > 0 && self.text_digest == self.value_digest
    }

    /// The positions of release 0.4 cover no timestamp.
    pub fn has_last_record(&self, offset: u64, text_hash: u64, timestamp_ms: Option<i64>) -> bool {
        let difference = text_hash as u32 ^ self.last_text_hash;
        offset + 1 == self.offset && [0, hash_timestamp(timestamp_ms)].contains(&difference)
    }
}

impl Routing {
    /// Counts a row of `day`, and returns the index of its lane.
    pub fn route_row(&mut self, day: Option<i32>) -> usize {
        if let Some(day) = day {
            let current_day = self.current_day.get_or_insert(day);
            let is_ahead = day > current_day.saturating_add(1);
            self.ahead_count = (self.ahead_count + 1) * u8::from(is_ahead) % MIN_AHEAD_ROWS;
            if self.ahead_count == 0 {
                *current_day = day.max(*current_day);
            }
        }
        self.count_row(day)
    }

    /// As [`Self::route_row`], for a row that is known to leave the current day as it is.
    pub fn count_row(&mut self, day: Option<i32>) -> usize {
        let is_late =
            (day.zip(self.current_day)).is_some_and(|(day, current)| day.abs_diff(current) > 1);
        self.row_counts[usize::from(is_late)] += 1;
        usize::from(is_late)
    }

    /// Returns whether the lane of each row from `self` to `end` can be found without the other rows.
    pub fn has_independent_rows(&self, end: &Self) -> bool {
        self.current_day == end.current_day
            || (0..2).any(|lane| self.row_counts[lane] == end.row_counts[lane])
    }
}

impl PositionCipher {
    pub fn new(secret: Digest) -> Self {
        let key = Digest::hash_value("tallyhouse/feed-key/v4", &secret);
        Self(DeterministicCipher::new(key))
    }

    pub fn encrypt_position(&self, position: &impl Serialize) -> FeedPosition {
        let (mut bytes, mut encrypted) = (codec::encode(position), FeedPosition::default());
        let length = size_of_val(&encrypted.ciphertext);
        assert!(
            bytes.len() <= length,
            "a position has {} bytes",
            bytes.len()
        );
        bytes.resize(length, 0);
        let bytes = self.0.encrypt_bytes(bytes);
        encrypted
            .ciphertext
            .as_flattened_mut()
            .copy_from_slice(&bytes[..length]);
        encrypted.tag.copy_from_slice(&bytes[length..]);
        encrypted
    }

    pub fn decrypt_position<T: DeserializeOwned>(
        &self,
        position: &FeedPosition,
    ) -> Result<T, ClientError> {
        let bytes = [position.ciphertext.as_flattened(), &position.tag].concat();
        (self.0.decrypt_bytes(bytes))
            .and_then(|x| {
                codec::StreamDecoder::new(std::io::Cursor::new(x))
                    .decode_value()
                    .ok()
            })
            .ok_or_else(|| ClientError::invalid("the feed's saved position cannot be decoded"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_position_is_restored_only_with_its_secret() {
        let end = Checkpoint {
            offset: u64::MAX,
            text_digest: DIGEST_MODULUS as u64,
            value_digest: DIGEST_MODULUS as u64,
            last_text_hash: u32::MAX,
            routing: Routing {
                row_counts: [1 << 55, (1 << 49) - 1],
                current_day: Some(i32::MIN),
                ahead_count: MIN_AHEAD_ROWS,
            },
        };
        let position = LanePosition::new(end, end, Some(LaneId::Stream(63)));
        let [cipher, other] = [1, 2].map(|byte| PositionCipher::new(Digest([byte; 32])));
        let encrypted = cipher.encrypt_position(&position);
        assert_eq!(cipher.decrypt_position(&encrypted), Ok(position));
        assert!(other.decrypt_position::<LanePosition>(&encrypted).is_err());
    }

    #[test]
    fn removing_a_context_gives_the_checkpoint_of_release_0_4() {
        let (mut earlier, mut current) = (Checkpoint::default(), Checkpoint::default());
        current.add_context(u64::MAX);
        for offset in 0..100 {
            earlier.add_record(offset, hash_record(&[offset as u8]), 1);
            current.add_record(offset, hash_record(&[offset as u8]), 1);
            assert_ne!(current, earlier);
            assert_eq!(current.remove_context(u64::MAX), earlier);
        }
    }

    #[test]
    fn the_current_day_follows_the_rows_but_no_outlier() {
        let mut routing = Routing::default();
        let lanes = [100, 99, 98, 9_000, 101, 100, 99].map(|day| routing.route_row(Some(day)));
        assert_eq!(lanes, [0, 0, 1, 1, 0, 0, 1]);
        let late_count: usize = (0..100).map(|_| routing.route_row(Some(110))).sum();
        assert_eq!(late_count, usize::from(MIN_AHEAD_ROWS) - 1);
        assert_eq!([Some(101), None].map(|day| routing.route_row(day)), [1, 0]);
    }
}
