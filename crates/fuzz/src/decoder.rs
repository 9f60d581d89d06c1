//! Runs a decoder on malformed input, and checks that it neither panics nor allocates without bound.

use std::any::type_name;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde::{Serialize, de::DeserializeOwned};
use tallyhouse_primitives::codec;

use crate::mutate_bytes;

const DEFAULT_ROUND_COUNT: u64 = 500;
/// The bytes of a sample that get every single mutation.
const MAX_MUTATED_INDEXES: usize = 256;
/// Serde preallocates up to 1 MiB for each nested collection before it reads an element.
const FIXED_HEAP_BYTES: usize = 4 << 20;
/// [`fuzz_decoder`] allows this much per input byte: the ratio of the largest element to its encoding.
const HEAP_BYTES_PER_INPUT_BYTE: usize = 256;
/// The limit with which [`fuzz_type`] decodes. Long inputs reach it.
const DECODING_LIMIT_BYTES: usize = 1 << 20;
/// Actual over estimated heap memory. A growing vector briefly holds three times its elements.
const MAX_ESTIMATE_ERROR: usize = 4;
const MAX_CORPUS_SIZE: usize = 4_096;
const MAX_REPETITION_BYTES: usize = 256 << 10;

fn get_round_count() -> u64 {
    std::env::var("TALLYHOUSE_FUZZ_ROUNDS").map_or(DEFAULT_ROUND_COUNT, |text| {
        text.parse().expect("TALLYHOUSE_FUZZ_ROUNDS is an integer")
    })
}

/// Mostly 0 and 1, which are valid as tags, flags and lengths, so that decoding proceeds far.
fn generate_bytes(rng: &mut StdRng, length: usize) -> Vec<u8> {
    let generate_byte = |_| match rng.random_range(0..100) {
        0..88 => rng.random_range(0..2),
        88..99 => rng.random_range(2..16),
        _ => rng.random(),
    };
    (0..length).map(generate_byte).collect()
}

/// Applies one to three random edits to `sample`.
fn edit_bytes(rng: &mut StdRng, sample: &[u8]) -> Vec<u8> {
    let mut bytes = sample.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(..=bytes.len());
        let max_length = 1usize << rng.random_range(0..7);
        let length = rng.random_range(1..=max_length);
        let end = (start + length).min(bytes.len());
        let replacement = match rng.random_range(0..16) {
            0..6 => generate_bytes(rng, end - start),
            6..9 => generate_bytes(rng, length / 2),
            9..12 => codec::encode(&(u64::MAX >> rng.random_range(0..64))),
            12..15 => bytes[start..end].repeat(2),
            // A long collection of short elements, or deep nesting.
            _ => {
                let element = match rng.random() {
                    true => vec![0; length],
                    false => bytes[(start + 1).min(end)..end].to_vec(),
                };
                let count = MAX_REPETITION_BYTES / length;
                let prefix = rng.random_ratio(3, 4).then(|| codec::encode(&count));
                [prefix.unwrap_or_default(), element.repeat(count)].concat()
            }
        };
        bytes.splice(start..end, replacement);
    }
    bytes
}

fn check_heap_bytes(name: &str, bytes: &[u8], max_heap_bytes: usize, decode: impl FnOnce()) {
    let heap_bytes = allocation_counter::measure(decode).bytes_max;
    assert!(
        heap_bytes <= max_heap_bytes as u64,
        "{name} allocated {heap_bytes} bytes, expected at most {max_heap_bytes}, for {} bytes that start with {:?}",
        bytes.len(),
        &bytes[..bytes.len().min(64)]
    );
}

/// Calls `decode` on mutations of the valid encoding `sample`.
///
/// # Panics
///
/// If the calling thread's heap grows out of proportion to an input.
pub fn fuzz_decoder<F: FnMut(&[u8])>(sample: &[u8], mut decode: F) {
    let edited =
        (0..get_round_count()).map(|seed| edit_bytes(&mut StdRng::seed_from_u64(seed), sample));
    for bytes in mutate_bytes(sample, MAX_MUTATED_INDEXES).chain(edited) {
        let max_heap_bytes = FIXED_HEAP_BYTES + HEAP_BYTES_PER_INPUT_BYTE * bytes.len();
        check_heap_bytes(type_name::<F>(), &bytes, max_heap_bytes, || decode(&bytes));
    }
}

/// Decodes random bytes, and edits of `samples` and of the random bytes that were valid, as a `T`.
///
/// # Panics
///
/// If the actual heap memory is not bounded by the limit of [`codec::decode_with_limit`].
pub fn fuzz_type<T: Serialize + DeserializeOwned>(samples: &[T]) {
    let mut corpus = Vec::from_iter(samples.iter().map(codec::encode));
    for seed in 0..get_round_count() {
        let rng = &mut StdRng::seed_from_u64(seed);
        let random = generate_bytes(rng, 2_048);
        let sample = corpus.choose(rng).unwrap_or(&random);
        let edited = edit_bytes(rng, sample);
        for bytes in [&random, &edited] {
            let max_heap_bytes = FIXED_HEAP_BYTES + MAX_ESTIMATE_ERROR * DECODING_LIMIT_BYTES;
            check_heap_bytes(type_name::<T>(), bytes, max_heap_bytes, || {
                _ = codec::decode_with_limit::<T>(bytes, DECODING_LIMIT_BYTES);
            });
        }
        if corpus.len() < MAX_CORPUS_SIZE
            && let Ok((value, _)) = postcard::take_from_bytes::<T>(&random)
        {
            corpus.push(codec::encode(&value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "allocated")]
    fn allocation_by_an_unchecked_length_is_detected() {
        fuzz_decoder(&[1, 0, 0], |bytes| {
            let length = bytes.first().map_or(0, |length| usize::from(*length) << 20);
            std::hint::black_box(Vec::<u8>::with_capacity(length));
        });
    }

    #[test]
    fn codec_limit_bounds_vectors_boxes_and_maps() {
        type Large = Option<[[u64; 32]; 4]>;
        fuzz_type::<Vec<Large>>(&[]);
        fuzz_type::<Vec<Box<Large>>>(&[]);
        fuzz_type::<Vec<std::collections::BTreeMap<u8, Large>>>(&[]);
        let bytes = codec::encode(&vec![Box::<Large>::default(); 1_000]);
        let decode = |limit| codec::decode_with_limit::<Vec<Box<Large>>>(&bytes, limit);
        let expected_bytes = 1_000 * (size_of::<Box<Large>>() + size_of::<Large>());
        assert_eq!(decode(expected_bytes).unwrap().1, expected_bytes);
        let error = decode(expected_bytes - 1).unwrap_err();
        assert!(error.reason.contains("bytes of memory"), "{error}");
    }
}
