//! Decodes a value within a budget of memory.
//!
//! An item of a list can take a hundred times more memory than its encoding does, so the length of a
//! message is no useful bound. This decoder passes everything on to another, and charges the size of
//! each item of a list or a map before it decodes the next.

use std::cell::Cell;
use std::fmt;

use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use super::codec::Codec;
use super::{since_20, since_21};

/// The most bytes that the lists of one message may take in memory.
pub const MESSAGE_MEMORY_MAX: usize = 64 << 20;

/// A compact encoding of at most this many bytes cannot exceed that, so it need not be metered.
pub const UNMETERED_LEN_MAX: usize = 512 << 10;

/// Fails if the value's lists take more than `budget` bytes, or if it has an unknown field.
pub(super) fn decode<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    inner: D,
    budget: usize,
    codec: Codec,
) -> Result<T, D::Error> {
    let meter = &Meter { codec, left: budget.into(), largest: 0.into() };
    T::deserialize(Metered { inner, meter, is_list: false })
}

struct Meter {
    codec: Codec,
    left: Cell<usize>,
    /// The size of the largest value since the last charge. An item may hold that behind a pointer.
    largest: Cell<usize>,
}

/// Wraps each of serde's traits, so that it stays in the path of nested values.
struct Metered<'a, T> {
    inner: T,
    meter: &'a Meter,
    /// Whether the items are those of a list or a map, rather than the fields of one value.
    is_list: bool,
}

impl<'a, T> Metered<'a, T> {
    fn wrap<U>(&self, inner: U, is_list: bool) -> Metered<'a, U> {
        Metered { inner, meter: self.meter, is_list }
    }

    fn charge<Item, E: de::Error>(&self, item: Option<Item>) -> Result<Option<Item>, E> {
        if self.is_list && item.is_some() {
            let size = size_of::<Item>().max(self.meter.largest.take()).max(1);
            let left = self.meter.left.get().checked_sub(size);
            self.meter.left.set(left.ok_or_else(|| E::custom("the lists take too much memory"))?);
        }
        Ok(item)
    }
}

macro_rules! pass_on_scalars {
    ($($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
            self.inner.$method(visitor)
        }
    )*};
}

macro_rules! pass_on_containers {
    ($($method:ident($($name:ident: $type:ty),*) $is_list:literal;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = self.wrap(visitor, $is_list);
            self.inner.$method($($name,)* visitor)
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Metered<'_, D> {
    type Error = D::Error;

    pass_on_scalars! {
        deserialize_any deserialize_bool deserialize_i8 deserialize_i16 deserialize_i32
        deserialize_i64 deserialize_i128 deserialize_u8 deserialize_u16 deserialize_u32
        deserialize_u64 deserialize_u128 deserialize_f32 deserialize_f64 deserialize_char
        deserialize_str deserialize_string deserialize_bytes deserialize_byte_buf deserialize_unit
        deserialize_identifier
    }

    /// A build that skipped a field would reach other verdicts than its peers. Since no type contains
    /// itself, this also bounds the depth of a value.
    fn deserialize_ignored_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, D::Error> {
        Err(de::Error::custom("a field is unknown"))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        match self.meter.codec == Codec::Tagged && matches!(name, since_20::NAME | since_21::NAME) {
            true => self.deserialize_option(visitor),
            false => self.inner.deserialize_unit_struct(name, visitor),
        }
    }

    pass_on_containers! {
        deserialize_seq() true;
        deserialize_map() true;
        deserialize_option() false;
        deserialize_newtype_struct(name: &'static str) false;
        deserialize_tuple(len: usize) false;
        deserialize_tuple_struct(name: &'static str, len: usize) false;
        deserialize_struct(name: &'static str, fields: Names) false;
        deserialize_enum(name: &'static str, variants: Names) false;
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Metered<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    fn visit_unit<E: de::Error>(self) -> Result<V::Value, E> {
        self.inner.visit_unit()
    }

    fn visit_none<E: de::Error>(self) -> Result<V::Value, E> {
        self.inner.visit_none()
    }

    fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<V::Value, D::Error> {
        let from = self.wrap(from, false);
        self.inner.visit_some(from)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<V::Value, D::Error> {
        let from = self.wrap(from, false);
        self.inner.visit_newtype_struct(from)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        let (items, largest) = (self.wrap(items, self.is_list), &self.meter.largest);
        let value = self.inner.visit_seq(items);
        largest.update(|it| it.max(size_of::<V::Value>()));
        value
    }

    fn visit_map<A: MapAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        let (items, largest) = (self.wrap(items, self.is_list), &self.meter.largest);
        let value = self.inner.visit_map(items);
        largest.update(|it| it.max(size_of::<V::Value>()));
        value
    }

    fn visit_enum<A: EnumAccess<'de>>(self, from: A) -> Result<V::Value, A::Error> {
        let from = self.wrap(from, false);
        self.inner.visit_enum(from)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Metered<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<S::Value, D::Error> {
        let from = self.wrap(from, false);
        self.inner.deserialize(from)
    }
}

/// It gives no hint of a list's length, because some lists would allocate that much at once.
impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let item = self.inner.next_element_seed(self.wrap(seed, false))?;
        self.charge(item)
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let key = self.inner.next_key_seed(self.wrap(seed, false))?;
        self.charge(key)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        let value = self.inner.next_value_seed(self.wrap(seed, false))?;
        self.charge(Some(value)).map(|value| value.expect("the item is given back"))
    }
}

impl<'de, 'a, A: EnumAccess<'de>> EnumAccess<'de> for Metered<'a, A> {
    type Error = A::Error;
    type Variant = Metered<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        let (tag, inner) = self.inner.variant_seed(seed)?;
        Ok((tag, Metered { inner, meter: self.meter, is_list: false }))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.wrap(seed, false);
        self.inner.newtype_variant_seed(seed)
    }

    pass_on_containers! {
        tuple_variant(len: usize) false;
        struct_variant(fields: Names) false;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::util::codec::take_within;

    type Item = (String, Vec<u64>);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Nested {
        Inside { map: Option<BTreeMap<u64, Box<Item>>> },
    }

    #[test]
    fn the_items_of_nested_lists_are_charged_at_their_size_in_memory() {
        let map = [(1, Box::new(("name".to_owned(), vec![1; 100])))].into();
        let value = Nested::Inside { map: Some(map) };
        for codec in [Codec::Compact, Codec::Tagged] {
            let bytes = codec.encode(&value);
            assert_eq!(take_within::<Nested>(&bytes, 856).unwrap().0, value);
            assert!(take_within::<Nested>(&bytes, 855).is_err());
        }
    }
}
