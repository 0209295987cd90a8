//! The names of a value's nested enum variants, such as `GroupMessage.Reply.Retry`.
//!
//! Asking serde means that a new message or record is counted without a change here.

use std::fmt::Error;

use serde::ser::{Impossible, Serialize, SerializeTupleVariant, Serializer};

pub(super) type Path = [Option<&'static str>; 4];

pub(super) fn path(value: &impl Serialize) -> Path {
    let mut path = Path::default();
    Namer(&mut path).visit(value);
    path
}

/// Refuses everything but enums, which is what keeps it cheap.
struct Namer<'a>(&'a mut Path);

impl Namer<'_> {
    fn visit(&mut self, value: &(impl Serialize + ?Sized)) {
        value.serialize(Namer(self.0)).unwrap_or_default();
    }

    fn note(self, name: &'static str) -> Self {
        if let Some(free) = self.0.iter_mut().find(|slot| slot.is_none()) {
            *free = Some(name);
        }
        self
    }
}

macro_rules! refuse {
    ($($method:ident $(<$generic:ident>)? ($($argument:ty),*) -> $result:ty;)*) => {$(
        fn $method $(<$generic: Serialize + ?Sized>)? (self, $(_: $argument),*) -> Result<$result, Error> {
            Err(Error)
        }
    )*};
}

type Never = Impossible<(), Error>;
type Name = &'static str;

impl Serializer for Namer<'_> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Never;
    type SerializeTuple = Never;
    type SerializeTupleStruct = Never;
    type SerializeTupleVariant = Self;
    type SerializeMap = Never;
    type SerializeStruct = Never;
    type SerializeStructVariant = Never;

    /// Otherwise an id would be printed, only to be refused.
    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_unit_variant(self, _: Name, _: u32, name: Name) -> Result<(), Error> {
        self.note(name);
        Ok(())
    }

    fn serialize_newtype_variant<T>(
        self,
        _: Name,
        _: u32,
        name: Name,
        value: &T,
    ) -> Result<(), Error>
    where
        T: Serialize + ?Sized,
    {
        value.serialize(self.note(name))
    }

    fn serialize_tuple_variant(self, _: Name, _: u32, name: Name, _: usize) -> Result<Self, Error> {
        Ok(self.note(name))
    }

    fn serialize_struct_variant(
        self,
        _: Name,
        _: u32,
        name: Name,
        _: usize,
    ) -> Result<Never, Error> {
        self.note(name);
        Err(Error)
    }

    refuse! {
        serialize_bool(bool) -> (); serialize_char(char) -> ();
        serialize_i8(i8) -> (); serialize_i16(i16) -> (); serialize_i32(i32) -> ();
        serialize_u8(u8) -> (); serialize_u16(u16) -> (); serialize_u32(u32) -> ();
        serialize_i64(i64) -> (); serialize_u64(u64) -> ();
        serialize_f32(f32) -> (); serialize_f64(f64) -> ();
        serialize_str(&str) -> (); serialize_bytes(&[u8]) -> ();
        serialize_none() -> (); serialize_some<T>(&T) -> ();
        serialize_unit() -> (); serialize_unit_struct(Name) -> ();
        serialize_newtype_struct<T>(Name, &T) -> ();
        serialize_seq(Option<usize>) -> Never; serialize_map(Option<usize>) -> Never;
        serialize_tuple(usize) -> Never; serialize_tuple_struct(Name, usize) -> Never;
        serialize_struct(Name, usize) -> Never;
    }
}

impl SerializeTupleVariant for Namer<'_> {
    type Ok = ();
    type Error = Error;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.visit(value);
        Ok(())
    }

    fn end(self) -> Result<(), Error> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::status::{ReplicaState, Wait};

    #[test]
    fn nested_variants_are_named() {
        let state = ReplicaState::Waiting(Wait::Members(Vec::new()));
        assert_eq!(super::path(&state), [Some("Waiting"), Some("Members"), None, None]);
    }
}
