//! Finds the version that a value needs, by serializing it to nowhere.

use std::fmt::Error;

use serde::{Serialize, Serializer, ser};

use super::{Addition, Version};
use crate::util::{since_20, since_21};

type Name = &'static str;
type Done = Result<(), Error>;

pub(super) fn of(value: &impl Serialize, additions: &'static [Addition]) -> Version {
    let mut search = Search { additions, found: Version::FIRST, is_in_version: false };
    value.serialize(&mut search).expect("whatever is sent or stored can be encoded");
    search.found
}

struct Search {
    additions: &'static [Addition],
    found: Version,
    is_in_version: bool,
}

impl Search {
    fn variant(&mut self, of: Name, variant: Name) -> &mut Search {
        let added = self.additions.iter().find(|it| (it.1, it.2) == (of, variant));
        self.found = added.map_or(self.found, |it| self.found.max(it.0));
        self
    }
}

macro_rules! leaves {
    ($($method:ident($($argument:ty),*))*) => {
        $(fn $method(self, $(_: $argument),*) -> Done { Ok(()) })*
    };
}

macro_rules! containers {
    ($($method:ident($($argument:ty),*))*) => {
        $(fn $method(self, $(_: $argument),*) -> Result<Self, Error> { Ok(self) })*
    };
}

impl Serializer for &mut Search {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    leaves! {
        serialize_bool(bool) serialize_char(char) serialize_f32(f32) serialize_f64(f64)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_str(&str) serialize_bytes(&[u8])
        serialize_none() serialize_unit() serialize_unit_struct(Name)
    }

    containers! {
        serialize_seq(Option<usize>) serialize_map(Option<usize>) serialize_tuple(usize)
        serialize_tuple_struct(Name, usize) serialize_struct(Name, usize)
    }

    fn serialize_u16(self, number: u16) -> Done {
        if std::mem::take(&mut self.is_in_version) {
            self.found = self.found.max(Version(number));
        }
        Ok(())
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Done {
        self.is_in_version = name == "Version";
        self.found = self.found.max(match name {
            since_20::NAME => Version::TAGGED,
            since_21::NAME => Version::FACTS,
            _ => Version::FIRST,
        });
        value.serialize(self)
    }

    fn serialize_unit_variant(self, of: Name, _: u32, variant: Name) -> Done {
        self.variant(of, variant).serialize_unit()
    }

    fn serialize_newtype_variant<T>(self, of: Name, _: u32, variant: Name, value: &T) -> Done
    where
        T: Serialize + ?Sized,
    {
        value.serialize(self.variant(of, variant))
    }

    fn serialize_tuple_variant(self, of: Name, _: u32, it: Name, _: usize) -> Result<Self, Error> {
        Ok(self.variant(of, it))
    }

    fn serialize_struct_variant(self, of: Name, _: u32, it: Name, _: usize) -> Result<Self, Error> {
        Ok(self.variant(of, it))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! members {
    ($($container:ident: $($method:ident($($name:ty)?)),*;)*) => {$(
        impl ser::$container for &mut Search {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Done {
                value.serialize(&mut **self)
            })*

            fn end(self) -> Done {
                Ok(())
            }
        }
    )*};
}

members! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(Name);
    SerializeStructVariant: serialize_field(Name);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(Serialize)]
    enum Toy {
        Old(u16),
        Unit,
        Holds(Box<Toy>),
        Pair(u8, u8),
        Names { version: Version, count: u16 },
    }

    #[test]
    fn an_addition_or_a_version_is_found_at_any_depth() {
        const ADDED: &[Addition] = &[
            (Version(20), "Toy", "Unit"),
            (Version(19), "Toy", "Holds"),
            (Version(21), "Toy", "Pair"),
            (Version(18), "Toy", "Names"),
            (Version(30), "Other", "Old"),
        ];
        let needs = |toy| of(&(1, vec![BTreeMap::from([(1, Some(toy))])]), ADDED).0;
        let names = |version| Toy::Names { version: Version(version), count: 99 };
        let holds = |toy| Toy::Holds(Box::new(toy));
        let toys = [
            Toy::Old(99),
            names(17),
            holds(Toy::Old(0)),
            holds(Toy::Unit),
            Toy::Pair(0, 0),
            names(22),
        ];
        assert_eq!(toys.map(needs), [17, 18, 19, 20, 21, 22]);
    }

    #[test]
    fn a_new_field_counts_once_it_is_used() {
        #[derive(Serialize)]
        struct Seat(#[serde(with = "since_20")] Option<u16>);
        let needs = |owner| of(&vec![Seat(None), Seat(owner)], &[]);
        assert_eq!([None, Some(0)].map(needs), [Version::FIRST, Version::TAGGED]);

        #[derive(Serialize)]
        struct Run {
            #[serde(with = "since_21", skip_serializing_if = "since_21::is_unused")]
            id: u8,
        }
        assert_eq!([0, 1].map(|id| of(&Run { id }, &[])), [Version::FIRST, Version::FACTS]);
    }
}
