//! The integer encoding of strings that are not dictionary-coded.

use tallyhouse_primitives::{Digest, I256};

const MAX_SHORT_TEXT_BYTES: usize = 30;
const HASH_TAG: u8 = u8::MAX;

/// The largest value of [`encode_text`]: 2^248 - 1.
pub const MAX_ENCODED_TEXT: I256 = I256::from_words((1 << 120) - 1, -1);

/// Encodes `text` as a positive integer that preserves equality, but not order.
///
/// The low byte is a tag. A string of at most 30 bytes has the tag `length + 1`, followed by its
/// bytes. A longer one has the tag 255, followed by 30 bytes of its digest.
pub fn encode_text(text: &str) -> I256 {
    let join_bytes = |tag, body: &[u8]| {
        let mut bytes = std::iter::once(tag).chain(body.iter().copied().take(MAX_SHORT_TEXT_BYTES));
        I256::from_le_bytes(std::array::from_fn(|_| bytes.next().unwrap_or(0)))
    };
    if text.len() <= MAX_SHORT_TEXT_BYTES {
        return join_bytes(text.len() as u8 + 1, text.as_bytes());
    }
    let digest = Digest::hash_bytes("tallyhouse/text/v1", text.as_bytes());
    join_bytes(HASH_TAG, &digest.0)
}

/// Inverts [`encode_text`] for a short string. Returns `None` for a digest or an invalid encoding.
pub fn decode_short_text(encoded: I256) -> Option<String> {
    let bytes = encoded.to_le_bytes();
    let text = str::from_utf8(bytes.get(1..usize::from(bytes[0]))?).ok()?;
    (encode_text(text) == encoded).then(|| text.to_owned())
}

pub(crate) fn is_long_text(text: &str) -> bool {
    text.len() > MAX_SHORT_TEXT_BYTES
}
