//! Marks a named field that a struct or a variant has gained with version 21:
//! `#[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]`.
//!
//! While it has its default, every encoding leaves it out, since a reader of version 20 refuses a name
//! that it does not know. Any other value makes the whole message or record [tagged](super::codec), and
//! may occur only once version 21 is in force.

use serde::ser::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::since_20::{Used, deserialize_as};

/// The name under which serde meets such a field.
pub const NAME: &str = "since_21";

pub fn is_unused<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

pub fn serialize<T, S>(value: &T, to: S) -> Result<S::Ok, S::Error>
where
    T: Default + PartialEq + Serialize,
    S: Serializer,
{
    if is_unused(value) {
        Err(Error::custom("a field of version 21 lacks `skip_serializing_if`"))
    } else if to.is_human_readable() {
        value.serialize(to)
    } else {
        to.serialize_newtype_struct(NAME, &Used(value))
    }
}

pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
where
    T: Default + Deserialize<'de>,
    D: Deserializer<'de>,
{
    deserialize_as(NAME, from)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::util::codec::{Codec, from_bytes, take_message};
    use crate::util::since_21;

    #[derive(Serialize)]
    struct Old {
        holder: u64,
        is_locked: bool,
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        holder: u64,
        #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
        run: Option<u8>,
        is_locked: bool,
    }

    #[test]
    fn a_value_has_the_bytes_of_version_20_until_it_uses_the_field() {
        let new = |run| New { holder: 7, run, is_locked: true };
        for codec in [Codec::Compact, Codec::Tagged] {
            assert_eq!(codec.encode(&new(None)), codec.encode(&Old { holder: 7, is_locked: true }));
            for value in [new(None), new(Some(0))] {
                assert_eq!(from_bytes(&codec.encode(&value)), Ok(value.clone()));
                assert_eq!(take_message(&codec.encode(&value)), Ok((value, &[][..])));
            }
        }
    }
}
