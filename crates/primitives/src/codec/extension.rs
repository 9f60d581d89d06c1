//! Fields and variants that a later format version added to a type.

use std::{cell::Cell, fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

/// The type name by which the decoder recognizes a request to look for a marker.
pub(super) const TYPE_NAME: &str = "$tallyhouse::Extension";

thread_local! {
    /// The highest version of the extensions that this thread has serialized since it was reset.
    static USED_VERSION: Cell<u16> = const { Cell::new(1) };
}

/// Adds a field in format `VERSION`, as in `#[serde(with = "Extension::<2>")]`.
///
/// The default value encodes to no bytes, so every older value keeps its encoding, digest and
/// signature. Any other value is preceded by a marker: an overlong varint, which no encoder writes.
///
/// # Soundness
///
/// The next field must be older than `VERSION` and start with a varint: an integer of 16 bits or
/// more, a `bool`, an `Option`, an enum or a collection. Raw bytes, such as those of a digest, could
/// equal the marker. A debug build panics when it decodes a default value that breaks this rule.
pub struct Extension<const VERSION: u8>;

pub(super) fn build_marker(version: u8) -> [u8; 2] {
    [0x80 | version, 0]
}

/// Returns the oldest format version that can decode `value`.
pub fn find_format_version<T: Serialize + ?Sized>(value: &T) -> u16 {
    USED_VERSION.set(1);
    super::encode(value);
    USED_VERSION.get()
}

impl<const VERSION: u8> Extension<VERSION> {
    pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            value.serialize(serializer)
        } else if *value == T::default() {
            serializer.serialize_unit()
        } else {
            Self::serialize_variant(&(build_marker(VERSION), value), serializer)
        }
    }

    /// Marks an appended enum variant for [`find_format_version`]. Use it on a field of the variant,
    /// as in `#[serde(serialize_with = "Extension::<2>::serialize_variant")]`.
    pub fn serialize_variant<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        USED_VERSION.set(USED_VERSION.get().max(VERSION.into()));
        value.serialize(serializer)
    }

    /// As [`Self::serialize_variant`], on a variant without fields.
    pub fn serialize_unit_variant<S: Serializer>(serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize_variant(&(), serializer)
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default + PartialEq, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if deserializer.is_human_readable() {
            return T::deserialize(deserializer);
        }
        let visitor = ExtensionVisitor(PhantomData);
        deserializer.deserialize_tuple_struct(TYPE_NAME, VERSION.into(), visitor)
    }
}

struct ExtensionVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de> + Default + PartialEq> Visitor<'de> for ExtensionVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an extension field")
    }

    fn visit_none<E: Error>(self) -> Result<T, E> {
        Ok(T::default())
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<T, D::Error> {
        let value = T::deserialize(deserializer)?;
        match value == T::default() {
            true => Err(Error::custom(
                "an extension has a marker and its default value",
            )),
            false => Ok(value),
        }
    }

    /// A plain postcard decoder cannot look ahead, so it reads only values without extensions.
    fn visit_seq<A: SeqAccess<'de>>(self, _fields: A) -> Result<T, A::Error> {
        Ok(T::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Message {
        name: String,
        #[serde(with = "Extension::<3>")]
        limit: Option<u8>,
        #[serde(with = "Extension::<2>")]
        tags: Vec<String>,
        count: u64,
    }

    fn build_message(limit: Option<u8>, tag_count: usize, count: u64) -> Message {
        Message {
            name: "name".into(),
            limit,
            tags: vec!["tag".into(); tag_count],
            count,
        }
    }

    #[test]
    fn older_values_keep_their_encoding() {
        for count in (0..70_000).chain([u64::MAX]) {
            let (bytes, message) = (encode(&("name", count)), build_message(None, 0, count));
            assert_eq!(encode(&message), bytes);
            assert_eq!(decode(&bytes), Ok(message));
        }
    }

    #[test]
    fn every_combination_of_extensions_round_trips_and_names_its_version() {
        let cases = [
            (None, 0, 1),
            (None, 2, 2),
            (Some(0), 0, 3),
            (Some(130), 1, 3),
        ];
        for (limit, tag_count, version) in cases {
            let messages = [0, 2, 130].map(|count| build_message(limit, tag_count, count));
            assert_eq!(find_format_version(&messages), version);
            assert_eq!(decode(&encode(&messages)), Ok(messages));
        }
    }

    #[derive(Serialize, Deserialize)]
    struct Extended(#[serde(with = "Extension::<2>")] u64);

    #[test]
    #[cfg(debug_assertions)]
    #[should_panic(expected = "raw bytes follow an extension")]
    fn an_extension_before_raw_bytes_is_detected_for_any_value() {
        _ = decode::<(Extended, [u8; 32])>(&encode(&(Extended(0), [7u8; 32])));
    }

    #[test]
    #[cfg(debug_assertions)]
    #[should_panic(expected = "two extensions of version 2 are adjacent")]
    fn adjacent_extensions_of_one_version_are_detected() {
        _ = decode::<(Extended, Extended, u64)>(&encode(&(Extended(0), Extended(0), 7u64)));
    }

    #[test]
    fn marker_before_a_default_value_is_rejected() {
        let bytes = encode(&("name", build_marker(2), Vec::<String>::new(), 7u64));
        assert!(decode::<Message>(&bytes).is_err());
    }
}
