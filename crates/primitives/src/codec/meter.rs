//! A Serde adapter that estimates the heap memory of a value while it is decoded, and stops at a
//! limit. One encoded byte can become an element of hundreds of bytes, so a limit on the encoding
//! does not bound memory. It also looks ahead for the markers of extensions.

use std::{cell::Cell, convert::Infallible, fmt};

use postcard::{UnexpectedEnd, de_flavors::Flavor};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

use super::extension;

/// A B-tree allocates room for this many entries with its first one.
const MAP_NODE_ENTRIES: usize = 11;

pub(super) struct Meter<'de> {
    pub heap_bytes: Cell<usize>,
    pub max_heap_bytes: usize,
    pub bytes: &'de [u8],
    /// The number of `bytes` that have been read.
    pub offset: Cell<usize>,
    /// The offset and the version of the latest extension that had no marker.
    pub absent_extension: Cell<Option<(usize, usize)>>,
}

/// The input of the postcard decoder, which shares its offset with the meter.
pub(super) struct Source<'de>(pub &'de Meter<'de>);

impl<'de> Flavor<'de> for Source<'de> {
    type Remainder = &'de [u8];
    type PopError = UnexpectedEnd;
    type FinalizeError = Infallible;

    #[inline]
    fn pop(&mut self) -> Result<u8, UnexpectedEnd> {
        let offset = self.0.offset.get();
        let byte = self.0.bytes.get(offset).ok_or(UnexpectedEnd)?;
        self.0.offset.set(offset + 1);
        Ok(*byte)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.0.get_unread_bytes().len())
    }

    #[inline]
    fn try_take_n(&mut self, byte_count: usize) -> Result<&'de [u8], UnexpectedEnd> {
        let bytes = self.0.get_unread_bytes().get(..byte_count);
        let bytes = bytes.ok_or(UnexpectedEnd)?;
        self.0.offset.update(|offset| offset + byte_count);
        Ok(bytes)
    }

    fn finalize(self) -> Result<&'de [u8], Infallible> {
        Ok(self.0.get_unread_bytes())
    }
}

impl<'de> Meter<'de> {
    #[inline]
    fn get_unread_bytes(&self) -> &'de [u8] {
        self.bytes.get(self.offset.get()..).unwrap_or_default()
    }

    pub fn is_exceeded(&self) -> bool {
        self.heap_bytes.get() > self.max_heap_bytes
    }

    #[inline]
    fn add_bytes<E: Error>(&self, byte_count: usize) -> Result<(), E> {
        self.heap_bytes.update(|sum| sum.saturating_add(byte_count));
        match self.is_exceeded() {
            true => Err(E::custom("the limit on heap memory is exceeded")),
            false => Ok(()),
        }
    }

    /// Wraps a deserializer or a visitor of a value that occupies `inline_bytes` in its parent.
    #[inline]
    pub fn wrap<T>(&self, inner: T, inline_bytes: usize) -> Metered<'_, T> {
        Metered {
            inner,
            meter: self,
            inline_bytes,
            heap_copies: 0,
        }
    }
}

/// Implements each Serde trait that `T` implements.
pub(super) struct Metered<'a, T> {
    inner: T,
    meter: &'a Meter<'a>,
    inline_bytes: usize,
    /// The factor on the size of a collection's next element. 0 for a tuple, whose fields are inline.
    heap_copies: usize,
}

impl<'a, T> Metered<'a, T> {
    #[inline]
    fn wrap<U>(&self, inner: U) -> Metered<'a, U> {
        Metered {
            heap_copies: self.heap_copies,
            ..self.meter.wrap(inner, self.inline_bytes)
        }
    }

    /// A value that is larger than its field in the parent is boxed.
    #[inline]
    fn wrap_visitor<'de, V: Visitor<'de>, E: Error>(
        &self,
        visitor: V,
        heap_copies: usize,
    ) -> Result<Metered<'a, V>, E> {
        let value_bytes = size_of::<V::Value>();
        if value_bytes > self.inline_bytes {
            self.meter.add_bytes(value_bytes)?;
        }
        Ok(Metered {
            heap_copies,
            ..self.meter.wrap(visitor, value_bytes)
        })
    }

    #[inline]
    fn count_element<V, E: Error>(&self) -> Result<(), E> {
        match self.heap_copies {
            0 => Ok(()),
            copies => self.meter.add_bytes(copies * size_of::<V>().max(1)),
        }
    }
}

macro_rules! forward_scalars {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
            self.inner.$method(visitor)
        }
    )*};
}

/// The bytes of these types could equal the marker of an extension.
macro_rules! forward_raw_scalars {
    ($($method:ident)*) => {$(
        #[inline]
        #[expect(clippy::disallowed_macros, reason = "a debug check of the type's definition")]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
            debug_assert_ne!(
                self.meter.absent_extension.get().map(|(offset, _)| offset),
                Some(self.meter.offset.get()),
                "raw bytes follow an extension, expected a varint"
            );
            self.inner.$method(visitor)
        }
    )*};
}

macro_rules! meter_containers {
    ($($method:ident($($name:ident: $type:ty),*) => $heap_copies:expr;)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = self.wrap_visitor::<V, Self::Error>(visitor, $heap_copies)?;
            self.inner.$method($($name,)* visitor)
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Metered<'_, D> {
    type Error = D::Error;

    forward_scalars! {
        deserialize_any deserialize_ignored_any deserialize_identifier deserialize_unit
        deserialize_bool deserialize_char
        deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128
        deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128
    }

    forward_raw_scalars! { deserialize_i8 deserialize_u8 deserialize_f32 deserialize_f64 }

    meter_containers! {
        deserialize_str() => 0;
        deserialize_string() => 0;
        deserialize_bytes() => 0;
        deserialize_byte_buf() => 0;
        deserialize_option() => 0;
        deserialize_unit_struct(name: &'static str) => 0;
        deserialize_newtype_struct(name: &'static str) => 0;
        deserialize_tuple(length: usize) => 0;
        deserialize_struct(name: &'static str, fields: Names) => 0;
        deserialize_enum(name: &'static str, variants: Names) => 0;
        deserialize_seq() => 1;
        deserialize_map() => MAP_NODE_ENTRIES;
    }

    #[inline]
    #[expect(
        clippy::disallowed_macros,
        reason = "a debug check of the type's definition"
    )]
    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        let visitor = self.wrap_visitor::<V, Self::Error>(visitor, 0)?;
        if name != extension::TYPE_NAME {
            return self.inner.deserialize_tuple_struct(name, length, visitor);
        }
        // An extension passes its version as `length`.
        let marker = extension::build_marker(length as u8);
        if !self.meter.get_unread_bytes().starts_with(&marker) {
            let extension = Some((self.meter.offset.get(), length));
            let previous = self.meter.absent_extension.replace(extension);
            debug_assert_ne!(
                previous, extension,
                "two extensions of version {length} are adjacent"
            );
            return visitor.visit_none();
        }
        self.meter.offset.update(|offset| offset + marker.len());
        visitor.visit_some(self.inner)
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! meter_strings {
    ($($method:ident($type:ty))*) => {$(
        fn $method<E: Error>(self, value: $type) -> Result<V::Value, E> {
            self.meter.add_bytes(value.len())?;
            self.inner.$method(value)
        }
    )*};
}

macro_rules! meter_nested_values {
    ($($method:ident($trait:ident))*) => {$(
        #[inline]
        fn $method<A: $trait<'de>>(self, access: A) -> Result<V::Value, A::Error> {
            let access = self.wrap(access);
            self.inner.$method(access)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Metered<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    meter_strings! {
        visit_str(&str) visit_borrowed_str(&'de str)
        visit_bytes(&[u8]) visit_borrowed_bytes(&'de [u8])
    }

    meter_nested_values! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }

    fn visit_none<E: Error>(self) -> Result<V::Value, E> {
        self.inner.visit_none()
    }

    fn visit_unit<E: Error>(self) -> Result<V::Value, E> {
        self.inner.visit_unit()
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Metered<'_, S> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, source: D) -> Result<S::Value, D::Error> {
        self.count_element::<S::Value, D::Error>()?;
        let source = self.meter.wrap(source, size_of::<S::Value>());
        self.inner.deserialize(source)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_element_seed(self.wrap(seed))
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_key_seed(self.wrap(seed))
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.wrap(seed);
        self.heap_copies = 1;
        self.inner.next_value_seed(seed)
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Metered<'a, A> {
    type Error = A::Error;
    type Variant = Metered<'a, A::Variant>;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        let (tag, variant) = self.inner.variant_seed(seed)?;
        Ok((tag, self.meter.wrap(variant, self.inline_bytes)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    #[inline]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.wrap(seed);
        self.inner.newtype_variant_seed(seed)
    }

    meter_containers! {
        tuple_variant(length: usize) => 0;
        struct_variant(fields: Names) => 0;
    }
}
