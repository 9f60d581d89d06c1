//! Seeded mutations of encoded values, with which tests fuzz decoders and the code behind them.

use serde::{Serialize, de::DeserializeOwned};
use tallyhouse_primitives::{Digest, codec};

/// Returns, for at most `max_index_count` evenly spaced bytes, the results of flipping one of its
/// bits, splicing a suffix there, replacing it by a huge integer, and truncating there.
pub fn mutate_bytes(bytes: &[u8], max_index_count: usize) -> impl Iterator<Item = Vec<u8>> {
    let step = bytes.len().div_ceil(max_index_count).max(1);
    (0..bytes.len()).step_by(step).flat_map(|index| {
        let Digest([bit, a, b, c, ..]) = Digest::hash_value("tallyhouse/mutation/v1", &index);
        let (prefix, mut flipped) = (&bytes[..index], bytes.to_vec());
        flipped[index] ^= 1 << (bit % 8);
        let suffix = &bytes[u32::from_le_bytes([a, b, c, 0]) as usize % bytes.len()..];
        let with_integer = |integer: &[u8]| [prefix, integer, &bytes[index + 1..]].concat();
        [
            flipped,
            [prefix, suffix].concat(),
            with_integer(&codec::encode(&u32::MAX)),
            with_integer(&codec::encode(&(u64::MAX >> 1))),
            with_integer(&codec::encode(&u64::MAX)),
            prefix.to_vec(),
        ]
    })
}

/// Returns the results of [`mutate_bytes`] on the encoding of `value` that still decode.
pub fn list_mutations<T: Serialize + DeserializeOwned>(
    value: &T,
    max_index_count: usize,
) -> Vec<T> {
    let bytes = codec::encode(value);
    let mutations = mutate_bytes(&bytes, max_index_count);
    (mutations.filter_map(|bytes| codec::decode(&bytes).ok())).collect()
}

/// Calls `check` on every decodable mutation of every byte of `value`.
///
/// # Panics
///
/// If so few mutations decode that they would test only the decoder.
pub fn check_mutations<T: Serialize + DeserializeOwned>(value: &T, check: impl FnMut(T)) {
    let bytes = codec::encode(value);
    let mutations = mutate_bytes(&bytes, usize::MAX).filter_map(|bytes| codec::decode(&bytes).ok());
    let (decoded_count, byte_count) = (mutations.map(check).count(), bytes.len());
    assert!(
        decoded_count > byte_count / 2,
        "only {decoded_count} mutations of {byte_count} bytes decode"
    );
}
