//! Encodes a value as postcard does, for a buffer that is costly to extend by a few bytes at a time.
//!
//! A write is encoded four times, and is mostly random ids. Postcard takes a step and a branch for each seven
//! bits of those, which was an eighth of the state machines' instructions. See `journal/a-steady-path.md`.

use postcard::{Error, Result};
use serde::Serialize;
use serde::ser;

/// The longest encoding of an integer of 64 bits.
pub(super) const SHORT: usize = 10;

/// Room for all the fields of a write but its data.
const GATHERED_MAX: usize = 192;

/// Passes the encoding of `value` to `sink`, in few parts.
pub(super) fn encode(value: &impl Serialize, sink: impl FnMut(&[u8])) -> Result<()> {
    let mut gatherer = Gatherer { bytes: [0; _], len: 0, sink };
    value.serialize(&mut gatherer)?;
    gatherer.pass_on(&[]);
    Ok(())
}

struct Gatherer<S> {
    bytes: [u8; GATHERED_MAX + SHORT],
    len: usize,
    sink: S,
}

/// The top bit of a byte says that the number goes on.
pub(super) const MORE: u64 = 0x8080_8080_8080_8080;

/// Gives each seven of the low 56 bits a byte.
fn spread(bits: u64) -> u64 {
    // To add a part so many more times moves it up.
    let bits = bits & 0x0fff_ffff | bits >> 28 << 36 >> 4;
    let bits = bits + (bits & 0x0fff_c000_0fff_c000) * 3;
    bits + (bits & 0x3f80_3f80_3f80_3f80)
}

impl<S: FnMut(&[u8])> Gatherer<S> {
    /// Passes on what has been gathered, and then `more`.
    #[inline(never)]
    fn pass_on(&mut self, more: &[u8]) {
        (self.sink)(&self.bytes[..std::mem::take(&mut self.len)]);
        if !more.is_empty() {
            (self.sink)(more);
        }
    }

    /// Adds the first `len` of these bytes. To copy them all takes no loop.
    #[inline(always)]
    fn add<const N: usize>(&mut self, bytes: [u8; N], len: usize) {
        match self.len {
            at @ ..=GATHERED_MAX => {
                self.bytes[at..at + N].copy_from_slice(&bytes);
                self.len = at + len;
            }
            _ => self.add_afresh(bytes, len),
        }
    }

    #[cold]
    #[inline(never)]
    fn add_afresh<const N: usize>(&mut self, bytes: [u8; N], len: usize) {
        self.pass_on(&bytes[..len]);
    }

    #[inline(always)]
    fn number(&mut self, number: u64) {
        match number {
            ..0x80 => self.add([number as u8], 1),
            _ => self.long_number(number),
        }
    }

    #[inline(never)]
    fn long_number(&mut self, number: u64) {
        let low = spread(number);
        match number >> 56 {
            0 => {
                let last = (low | 1).ilog2() / 8;
                self.add((low | MORE & !(u64::MAX << (8 * last))).to_le_bytes(), last as usize + 1)
            }
            high => self.longest_number(low | MORE, high as u8),
        }
    }

    /// The top bit of the number is also the one that says that a tenth byte follows.
    #[inline(always)]
    fn longest_number(&mut self, low: u64, high: u8) {
        let at = self.len;
        if at > GATHERED_MAX {
            return self.longest_number_afresh(low, high);
        }
        self.bytes[at..at + 8].copy_from_slice(&low.to_le_bytes());
        self.bytes[at + 8..at + SHORT].copy_from_slice(&[high, 1]);
        self.len = at + 9 + usize::from(high >> 7);
    }

    #[cold]
    #[inline(never)]
    fn longest_number_afresh(&mut self, low: u64, high: u8) {
        self.pass_on(&[]);
        self.longest_number(low, high);
    }

    #[inline(always)]
    fn begin(&mut self, number: Option<usize>) -> Result<&mut Self> {
        self.number(number.ok_or(Error::SerializeSeqLengthUnknown)? as u64);
        Ok(self)
    }
}

/// Each method has its arguments, and what it does.
macro_rules! methods {
    ($self:ident; $($name:ident($($argument:tt: $type:ty),*) -> $ok:ty = $body:expr;)*) => {$(
        #[inline(always)]
        fn $name($self, $($argument: $type),*) -> Result<$ok> {
            $body
        }
    )*};
}

type Name = &'static str;

impl<S: FnMut(&[u8])> ser::Serializer for &mut Gatherer<S> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    methods! {
        self;
        serialize_bool(it: bool) -> () = self.serialize_u8(it.into());
        serialize_i8(it: i8) -> () = self.serialize_u8(it as u8);
        serialize_i16(it: i16) -> () = self.serialize_i64(it.into());
        serialize_i32(it: i32) -> () = self.serialize_i64(it.into());
        serialize_i64(it: i64) -> () = self.serialize_u64((it << 1 ^ it >> 63) as u64);
        serialize_i128(it: i128) -> () = self.serialize_u128((it << 1 ^ it >> 127) as u128);
        serialize_u16(it: u16) -> () = self.serialize_u64(it.into());
        serialize_u32(it: u32) -> () = self.serialize_u64(it.into());
        serialize_f32(it: f32) -> () = it.to_le_bytes().serialize(self);
        serialize_f64(it: f64) -> () = it.to_le_bytes().serialize(self);
        serialize_char(it: char) -> () = self.serialize_str(it.encode_utf8(&mut [0; 4]));
        serialize_str(it: &str) -> () = self.serialize_bytes(it.as_bytes());
        serialize_none() -> () = self.serialize_u8(0);
        serialize_unit() -> () = Ok(());
        serialize_unit_struct(_: Name) -> () = Ok(());
        serialize_unit_variant(_: Name, index: u32, _: Name) -> () = self.serialize_u32(index);
        serialize_seq(len: Option<usize>) -> Self = self.begin(len);
        serialize_map(len: Option<usize>) -> Self = self.begin(len);
        serialize_tuple(_: usize) -> Self = Ok(self);
        serialize_tuple_struct(_: Name, _: usize) -> Self = Ok(self);
        serialize_struct(_: Name, _: usize) -> Self = Ok(self);
        serialize_tuple_variant(_: Name, index: u32, _: Name, _: usize) -> Self =
            self.begin(Some(index as usize));
        serialize_struct_variant(_: Name, index: u32, _: Name, _: usize) -> Self =
            self.begin(Some(index as usize));
    }

    #[inline(always)]
    fn serialize_u8(self, byte: u8) -> Result<()> {
        self.add([byte], 1);
        Ok(())
    }

    #[inline(always)]
    fn serialize_u64(self, number: u64) -> Result<()> {
        self.number(number);
        Ok(())
    }

    fn serialize_u128(self, mut number: u128) -> Result<()> {
        while number > u64::MAX.into() {
            self.add((spread(number as u64) | MORE).to_le_bytes(), 8);
            number >>= 56;
        }
        self.serialize_u64(number as u64)
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Result<()> {
        self.number(bytes.len() as u64);
        // The checksum of one block has this length.
        match <[u8; 8]>::try_from(bytes) {
            Ok(short) => self.add(short, short.len()),
            Err(_) => self.pass_on(bytes),
        }
        Ok(())
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        value.serialize(self.begin(Some(1))?)
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        index: u32,
        _: Name,
        value: &T,
    ) -> Result<()> {
        value.serialize(self.begin(Some(index as usize))?)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The parts of a value lie end to end.
macro_rules! compounds {
    ($($kind:ident { $($part:ident($($name:ty)?)),* })*) => {$(
        impl<S: FnMut(&[u8])> ser::$kind for &mut Gatherer<S> {
            type Ok = ();
            type Error = Error;

            $(
                #[inline(always)]
                fn $part<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result<()> {
                    value.serialize(&mut **self)
                }
            )*

            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(Name) }
    SerializeStructVariant { serialize_field(Name) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn check(value: &impl Serialize) {
        let mut encoded = Vec::new();
        let outcome = encode(value, |part| encoded.extend_from_slice(part));
        assert_eq!(outcome.map(|()| encoded), postcard::to_stdvec(value));
    }

    #[test]
    fn it_agrees_with_postcard_wherever_a_part_ends() {
        for count in 0..300 {
            let numbers = Vec::from_iter((0..count).map(|it| u64::MAX >> (it * 5 % 64)));
            check(&(&numbers, bytes::Bytes::from(vec![7; count]), u128::MAX, Some(count)));
        }
    }

    #[test]
    fn it_agrees_with_postcard_on_numbers_of_every_length() {
        let mut rng = crate::util::rng::Rng::new(1);
        for shift in (0..128).cycle().take(128 * 50) {
            let random = u128::from(rng.next_u64()) << 64 | u128::from(rng.next_u64());
            for it in [1 << shift, (1 << shift) - 1, random >> shift, !(random >> shift)] {
                check(&(it, it as u64, it as u32, it as u16, it as u8, it as usize));
                check(&(it as i128, it as i64, it as i32, it as i16, it as i8));
            }
        }
    }

    #[test]
    fn it_agrees_with_postcard_on_every_kind_of_value() {
        #[derive(Serialize)]
        struct Unit;
        #[derive(Serialize)]
        struct Pair(u16, bool);
        #[derive(Serialize)]
        struct Wrapped(Pair);
        #[derive(Serialize)]
        enum Kinds {
            Unit,
            One(Option<Wrapped>),
            Two(f32, f64),
            Named { letter: char, text: &'static str },
        }
        let kinds = [
            Kinds::Unit,
            Kinds::One(None),
            Kinds::One(Some(Wrapped(Pair(300, true)))),
            Kinds::Two(-1.5, 1e300),
            Kinds::Named { letter: 'ß', text: "eight by" },
        ];
        check(&(kinds, Unit, (), BTreeMap::from([(1, "a"), (2, "")]), std::time::Duration::MAX));
        check(&format_args!("{} and {}", 1, "text"));
    }
}
