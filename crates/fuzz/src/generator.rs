//! Generates values of any deserializable type, by answering its `Deserialize` with random choices.
//!
//! The pinned digests depend on every choice made here, so the algorithm must never change.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Error as _, IntoDeserializer, Visitor, value::Error,
};
use tallyhouse_primitives::Digest;

const MAX_ATTEMPTS: usize = 1_000;
/// Later lengths, options and variants are 0, which ends recursive types.
const MAX_STRUCTURAL_CHOICES: usize = 120;
/// Includes the lengths of scalars, points and signatures.
const BYTE_STRING_LENGTHS: [usize; 6] = [0, 5, 32, 48, 64, 96];

type Names = &'static [&'static str];
/// The name of a struct or an enum, and those of its fields or variants.
pub type Container = (&'static str, Names);

pub struct Generator<'a> {
    /// Extension fields of later formats get their defaults.
    format_version: u16,
    /// Returns how many leading variants of an enum exist in that format.
    count_variants: &'a dyn Fn(Container) -> usize,
    random_count: u64,
    /// The choices for the current value. An attempt replays them, and then adds new ones.
    choices: Vec<u64>,
    attempt: Attempt,
    /// The indexes of the variants that the generated values have. Empty for a struct.
    pub containers: BTreeMap<Container, BTreeSet<usize>>,
}

#[derive(Default)]
struct Attempt {
    choice_count: usize,
    structural_count: usize,
    /// The index of the first choice of the innermost value that its type refused.
    failed_index: Option<usize>,
    containers: Vec<(Container, Option<usize>)>,
}

impl<'a> Generator<'a> {
    pub fn new(format_version: u16, count_variants: &'a dyn Fn(Container) -> usize) -> Self {
        Self {
            format_version,
            count_variants,
            random_count: 0,
            choices: Vec::new(),
            attempt: Attempt::default(),
            containers: BTreeMap::new(),
        }
    }

    /// Returns `None` if no attempt gives a value that `T` accepts.
    pub fn generate_value<T: DeserializeOwned>(&mut self) -> Option<T> {
        self.choices.clear();
        (0..MAX_ATTEMPTS).find_map(|_| {
            let result = T::deserialize(&mut *self);
            let attempt = std::mem::take(&mut self.attempt);
            self.choices.truncate(attempt.failed_index.unwrap_or(0));
            let value = result.ok()?;
            self.record_containers(attempt.containers);
            Some(value)
        })
    }

    fn record_containers(&mut self, containers: Vec<(Container, Option<usize>)>) {
        for (container, variant) in containers {
            self.containers
                .entry(container)
                .or_default()
                .extend(variant);
        }
    }

    fn generate_integer(&mut self) -> u64 {
        self.random_count += 1;
        let Digest(bytes) = Digest::hash_value("tallyhouse/generator/v1", &self.random_count);
        u64::from_le_bytes(bytes.as_chunks().0[0])
    }

    fn choose_integer(&mut self) -> u64 {
        if self.attempt.choice_count == self.choices.len() {
            let choice = self.generate_integer();
            self.choices.push(choice);
        }
        self.attempt.choice_count += 1;
        self.choices[self.attempt.choice_count - 1]
    }

    /// Returns a length or an index below `count`.
    fn choose_structure(&mut self, count: usize) -> usize {
        self.attempt.structural_count += 1;
        let choice = self.choose_integer() as usize % count;
        choice * usize::from(self.attempt.structural_count <= MAX_STRUCTURAL_CHOICES)
    }

    fn generate_part<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let first_index = self.attempt.choice_count;
        let result = seed.deserialize(&mut *self);
        result.inspect_err(|_| _ = self.attempt.failed_index.get_or_insert(first_index))
    }
}

macro_rules! generate_integers {
    ($($method:ident $visit:ident,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            // Of any magnitude, and often small enough for a type that limits it.
            let choice = self.choose_integer();
            let shift = [0, 64, 112, 124][choice as usize % 4];
            visitor.$visit(((u128::from(choice) * u128::from(u64::MAX)) >> shift) as _)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Generator<'_> {
    type Error = Error;

    generate_integers! {
        deserialize_u8 visit_u8, deserialize_u16 visit_u16, deserialize_u32 visit_u32,
        deserialize_u64 visit_u64, deserialize_u128 visit_u128,
        deserialize_i8 visit_i8, deserialize_i16 visit_i16, deserialize_i32 visit_i32,
        deserialize_i64 visit_i64, deserialize_i128 visit_i128,
        deserialize_f32 visit_f32, deserialize_f64 visit_f64,
    }

    serde::forward_to_deserialize_any!(char identifier ignored_any unit unit_struct);

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.choose_integer() % 2 == 1)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(format!("text_{}", self.choose_integer() % 1_000))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let [length_index, is_filled, byte, ..] = self.choose_integer().to_le_bytes();
        let length = BYTE_STRING_LENGTHS[usize::from(length_index) % BYTE_STRING_LENGTHS.len()];
        // 0x40 and zeros are the uncompressed point at infinity.
        let bytes = [0x40]
            .into_iter()
            .chain(std::iter::repeat(is_filled % 2 * byte));
        visitor.visit_byte_buf(bytes.take(length).collect())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.choose_structure(2) {
            0 => visitor.visit_none(),
            _ => visitor.visit_some(self),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(self.choose_structure(3), self))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Elements(self.choose_structure(3), self))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(length, self))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        // An extension passes its version as `length`.
        match name {
            "$tallyhouse::Extension" if length > self.format_version.into() => visitor.visit_none(),
            "$tallyhouse::Extension" => {
                // It refuses a marker before its default, so that variant occurs only as an absence.
                let start = self.attempt.containers.len();
                let result = self.deserialize_option(visitor);
                if result.is_err() && self.attempt.failed_index.is_none() {
                    let containers = self.attempt.containers.split_off(start);
                    self.record_containers(containers);
                }
                result
            }
            _ => self.deserialize_tuple(length, visitor),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.attempt.containers.push(((name, fields), None));
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let container = (name, variants);
        let (count, used) = (
            (self.count_variants)(container),
            self.containers.get(&container),
        );
        if count == 0 {
            return Err(Error::custom("the enum has no variants"));
        }
        if self.attempt.choice_count == self.choices.len() {
            let is_unused = |index: &usize| {
                used.is_none_or(|used| !used.contains(index))
                    && !self.attempt.containers.contains(&(container, Some(*index)))
            };
            // Not always, since the enclosing type may refuse every unused variant.
            let unused = Vec::from_iter((0..count).filter(is_unused));
            let index = self.generate_integer() as usize % (unused.len() + 1);
            self.choices
                .extend(unused.get(index).map(|index| *index as u64));
        }
        let index = self.choose_structure(count);
        self.attempt.containers.push((container, Some(index)));
        visitor.visit_enum(Variant(index, self))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The number of remaining elements of a sequence or a map.
struct Elements<'a, 'b>(usize, &'a mut Generator<'b>);

impl<'de> de::SeqAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        if self.0 == 0 {
            return Ok(None);
        }
        self.0 -= 1;
        self.1.generate_part(seed).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.1.generate_part(seed)
    }
}

/// The index of a chosen variant.
struct Variant<'a, 'b>(usize, &'a mut Generator<'b>);

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        seed.deserialize(self.0.into_deserializer())
            .map(|tag| (tag, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.1.generate_part(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(length, self.1))
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        let ((_, variants), _) = *self
            .1
            .attempt
            .containers
            .last()
            .expect("it is the variant's enum");
        de::Deserializer::deserialize_struct(self.1, variants[self.0], fields, visitor)
    }
}
