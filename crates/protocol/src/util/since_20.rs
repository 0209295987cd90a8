//! Marks a field that a struct or a variant has gained with version 20:
//! `#[serde(default, with = "since_20")]`.
//!
//! While it has its default, it takes no bytes in the compact encoding, which is therefore that of
//! version 19. Any other value makes the whole message or record [tagged](super::codec), and may occur
//! only once version 20 is in force. In JSON it is a field like any other.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The name under which serde meets such a field.
pub const NAME: &str = "since_20";

pub fn serialize<T, S>(value: &T, to: S) -> Result<S::Ok, S::Error>
where
    T: Default + PartialEq + Serialize,
    S: Serializer,
{
    if to.is_human_readable() {
        value.serialize(to)
    } else if *value == T::default() {
        to.serialize_unit()
    } else {
        to.serialize_newtype_struct(NAME, &Used(value))
    }
}

/// A list of one item that does not say its length beforehand, which postcard refuses.
pub(super) struct Used<'a, T>(pub(super) &'a T);

impl<T: Serialize> Serialize for Used<'_, T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut list = to.serialize_seq(None)?;
        list.serialize_element(self.0)?;
        list.end()
    }
}

pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
where
    T: Default + Deserialize<'de>,
    D: Deserializer<'de>,
{
    deserialize_as(NAME, from)
}

pub(super) fn deserialize_as<'de, T, D>(name: &'static str, from: D) -> Result<T, D::Error>
where
    T: Default + Deserialize<'de>,
    D: Deserializer<'de>,
{
    match from.is_human_readable() {
        true => T::deserialize(from),
        // Postcard reads nothing for this. The decoder of tagged values reads an option instead.
        false => from.deserialize_unit_struct(name, Field(PhantomData)),
    }
}

struct Field<T>(PhantomData<T>);

impl<'de, T: Default + Deserialize<'de>> Visitor<'de> for Field<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a field that the compact encoding lacks")
    }

    fn visit_unit<E: Error>(self) -> Result<T, E> {
        Ok(T::default())
    }

    fn visit_none<E: Error>(self) -> Result<T, E> {
        Ok(T::default())
    }

    fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<T, D::Error> {
        <(T,)>::deserialize(from).map(|(value,)| value)
    }
}
