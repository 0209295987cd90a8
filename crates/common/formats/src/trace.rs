//! Finds a type's schema by noting what its `Deserialize` asks for.
//!
//! Each pass makes up one value. It takes, at every enum, the first variant that has not been
//! explored to its end, so it also reaches the private enums that no test could name.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};
use twinsite_protocol::util::{since_20, since_21};

use crate::schema::{Schema, Shape};

type Names = &'static [&'static str];

/// One place in a value. A type that occurs twice has two nodes, so none may contain itself.
#[derive(Default)]
struct Node {
    name: Option<&'static str>,
    /// `None` until a pass has come here.
    kind: Option<Kind>,
    children: Vec<Node>,
}

enum Kind {
    Plain(Shape),
    Option,
    Since20,
    Since21,
    List,
    Map,
    Tuple,
    Struct(Names),
    Enum(Names),
}

pub(crate) fn trace<T: DeserializeOwned>() -> Schema {
    trace_with::<T>(drop)
}

/// Also passes on the values that it makes up. Between them they have every variant and field.
pub(crate) fn trace_with<T: DeserializeOwned>(mut each: impl FnMut(T)) -> Schema {
    let (mut root, mut types) = (Node::default(), BTreeMap::new());
    while !root.is_explored() {
        match T::deserialize(&mut root) {
            Ok(value) => each(value),
            Err(error) => panic!("cannot trace {}: {error}", type_name::<T>()),
        }
    }
    Schema { root: root.shape(&mut types), types }
}

pub(crate) fn trace_compact<T: DeserializeOwned>() -> Schema {
    trace::<T>().compact()
}

impl Node {
    fn is_explored(&self) -> bool {
        self.kind.is_some() && self.children.iter().all(Node::is_explored)
    }

    fn note(&mut self, kind: Kind, children: usize) -> Children<'_> {
        self.kind = Some(kind);
        self.children.resize_with(children, Node::default);
        Children(self.children.iter_mut())
    }

    fn only_child(&mut self, kind: Kind) -> &mut Node {
        self.note(kind, 1);
        &mut self.children[0]
    }

    fn shape(self, types: &mut BTreeMap<String, Shape>) -> Shape {
        let mut inner = Vec::from_iter(self.children.into_iter().map(|it| it.shape(types)));
        let members = |names: Names, shapes| names.iter().map(|it| it.to_string()).zip(shapes);
        let shape = match self.kind.expect("it has been explored") {
            Kind::Plain(shape) => shape,
            Kind::Option => Shape::Option(inner.remove(0).into()),
            Kind::Since20 => Shape::Since20(inner.remove(0).into()),
            Kind::Since21 => Shape::Since21(inner.remove(0).into()),
            Kind::List => Shape::List(inner.remove(0).into()),
            Kind::Map => Shape::List(Shape::Tuple(inner).into()),
            Kind::Tuple if inner.len() == 1 => inner.remove(0),
            Kind::Tuple => Shape::Tuple(inner),
            Kind::Struct(names) => Shape::Struct(members(names, inner).collect()),
            Kind::Enum(names) => Shape::Enum(members(names, inner).collect()),
        };
        let Some(mut name) = self.name.map(String::from) else { return shape };
        while types.get(&name).is_some_and(|other| *other != shape) {
            name.push('\'');
        }
        types.insert(name.clone(), shape);
        Shape::Named(name)
    }
}

macro_rules! plain {
    ($($method:ident $shape:ident $visit:ident($value:expr);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.note(Kind::Plain(Shape::$shape), 0);
            visitor.$visit($value)
        }
    )*};
}

/// Bytes that a `T` accepts. Only the two kinds of bitmap care, and these are empty ones.
fn bytes_for<T>() -> &'static [u8] {
    match type_name::<T>().ends_with("RoaringBitmap") {
        true => &[0x3a, 0x30, 0, 0, 0, 0, 0, 0],
        false => &[0; 8],
    }
}

impl<'de> Deserializer<'de> for &mut Node {
    type Error = Error;

    plain! {
        deserialize_bool Bool visit_bool(false);
        deserialize_u8 U8 visit_u8(1);
        deserialize_u16 U16 visit_u16(1);
        deserialize_u32 U32 visit_u32(1);
        deserialize_u64 U64 visit_u64(1);
        deserialize_i32 I32 visit_i32(1);
        deserialize_i64 I64 visit_i64(1);
        deserialize_f32 F32 visit_f32(1.0);
        deserialize_f64 F64 visit_f64(1.0);
        deserialize_str Text visit_borrowed_str("a");
        deserialize_string Text visit_borrowed_str("a");
        deserialize_bytes Bytes visit_borrowed_bytes(bytes_for::<V::Value>());
        deserialize_byte_buf Bytes visit_borrowed_bytes(bytes_for::<V::Value>());
    }

    serde::forward_to_deserialize_any!(i8 i16 char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("no shape describes {}", type_name::<V::Value>())))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.only_child(Kind::Option))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.note(Kind::List, 1))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.note(Kind::Map, 2))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note(Kind::Tuple, 0);
        visitor.visit_unit()
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.note(Kind::Tuple, len))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        if name == since_20::NAME {
            return visitor.visit_some(self.only_child(Kind::Since20));
        } else if name == since_21::NAME {
            return visitor.visit_some(self.only_child(Kind::Since21));
        }
        self.name = Some(name);
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.name = Some(name);
        visitor.visit_newtype_struct(self.only_child(Kind::Tuple))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.name = Some(name);
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.name = Some(name);
        self.struct_variant(fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.name = Some(name);
        self.note(Kind::Enum(variants), variants.len());
        visitor.visit_enum(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> EnumAccess<'de> for &mut Node {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let index = self.children.iter().position(|it| !it.is_explored()).unwrap_or(0);
        Ok((seed.deserialize(U32Deserializer::new(index as u32))?, &mut self.children[index]))
    }
}

impl<'de> VariantAccess<'de> for &mut Node {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.note(Kind::Tuple, 0);
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.only_child(Kind::Tuple))
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.note(Kind::Struct(fields), fields.len()))
    }
}

struct Children<'a>(std::slice::IterMut<'a, Node>);

impl<'de> SeqAccess<'de> for Children<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.0.next().map(|child| seed.deserialize(child)).transpose()
    }
}

impl<'de> MapAccess<'de> for Children<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0.next().expect("a key has a value"))
    }
}
