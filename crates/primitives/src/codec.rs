//! The binary encoding of every stored, signed and transmitted value.

use serde::{Serialize, de::DeserializeOwned};

/// A byte string that is not the encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {type_name}: {reason}")]
pub struct DecodeError {
    pub type_name: &'static str,
    pub reason: String,
}

/// Encodes `value` with postcard.
///
/// # Panics
///
/// If `T` serializes a sequence of unknown length, which is a programming error.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("postcard encodes every type with sequences of known length")
}

/// Decodes a value that spans all of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError {
        type_name: std::any::type_name::<T>(),
        reason: error.to_string(),
    })
}

/// Serializes an [`I256`](crate::I256) as two variable-length integers. Use with `#[serde(with)]`.
pub mod wide_integer {
    use ethnum::I256;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &I256, serializer: S) -> Result<S::Ok, S::Error> {
        let (high, low) = value.into_words();
        // XOR with the sign extension of `low` makes `high` zero for every value that fits i128.
        (high ^ (low >> 127), low).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<I256, D::Error> {
        let (high, low) = <(i128, i128)>::deserialize(deserializer)?;
        Ok(I256::from_words(high ^ (low >> 127), low))
    }
}
