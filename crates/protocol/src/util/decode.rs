//! Decodes a message as postcard does, but takes no step and no branch for each byte of a number.
//!
//! It is the mirror of [`encode`](super::encode). See `journal/half-a-turn.md`.

use postcard::{Error, Result};
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

use super::encode::{MORE, SHORT};

/// Returns the value at the start of `bytes`, and the bytes that follow it.
#[inline]
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    let mut reader = Reader(bytes);
    T::deserialize(&mut reader).map(|value| (value, reader.0))
}

struct Reader<'de>(&'de [u8]);

/// Joins the low seven bits of each byte.
fn gather(bits: u64) -> u64 {
    let bits = bits & 0x007f_007f_007f_007f | (bits & 0x7f00_7f00_7f00_7f00) >> 1;
    let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x3fff_0000_3fff_0000) >> 2;
    bits & 0x0fff_ffff | bits >> 32 << 28
}

impl<'de> Reader<'de> {
    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(Error::DeserializeUnexpectedEnd)?;
        self.0 = rest;
        Ok(*bytes)
    }

    #[inline(always)]
    fn flag(&mut self, otherwise: Error) -> Result<bool> {
        let [byte] = self.array()?;
        if byte <= 1 { Ok(byte == 1) } else { Err(otherwise) }
    }

    #[inline(always)]
    fn bytes(&mut self) -> Result<&'de [u8]> {
        let len = self.len()?;
        self.0.split_off(..len).ok_or(Error::DeserializeUnexpectedEnd)
    }

    fn text(&mut self) -> Result<&'de str> {
        str::from_utf8(self.bytes()?).map_err(|_| Error::DeserializeBadUtf8)
    }

    fn letter(&mut self) -> Result<char> {
        self.text()?.parse().map_err(|_| Error::DeserializeBadChar)
    }

    #[inline(always)]
    fn len(&mut self) -> Result<usize> {
        self.number::<{ usize::BITS }>().map(|it| it as usize)
    }

    #[inline(always)]
    fn number<const BITS: u32>(&mut self) -> Result<u64> {
        match self.0 {
            [byte @ ..0x80, rest @ ..] => {
                self.0 = rest;
                Ok(u64::from(*byte))
            }
            _ => self.long_number::<BITS>().ok_or(Error::DeserializeBadVarint),
        }
    }

    #[inline(never)]
    fn long_number<const BITS: u32>(&mut self) -> Option<u64> {
        let Some(&[low @ .., ninth, tenth]) = self.0.first_chunk::<SHORT>() else {
            return self.number_by_bytes(BITS).map(|it| it as u64);
        };
        let low = u64::from_le_bytes(low);
        let (number, len) = match !low & MORE {
            0 => {
                let more = ninth >> 7;
                let top = Some(u64::from(tenth * more)).filter(|it| *it <= 1)?;
                (gather(low) | u64::from(ninth & 0x7f) << 56 | top << 63, 9 + u32::from(more))
            }
            ends => (gather(low & (ends ^ (ends - 1))), ends.trailing_zeros() / 8 + 1),
        };
        self.0 = &self.0[len as usize..];
        (len <= BITS.div_ceil(7) && number.leading_zeros() >= u64::BITS - BITS).then_some(number)
    }

    /// For a number at the very end, and for one of over 64 bits.
    #[inline(never)]
    fn number_by_bytes(&mut self, bits: u32) -> Option<u128> {
        let mut number = 0;
        for shift in (0..bits).step_by(7) {
            let byte = *self.0.split_off_first()?;
            number |= u128::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return (u8::BITS - byte.leading_zeros() + shift <= bits).then_some(number);
            }
        }
        None
    }

    fn wide_number(&mut self) -> Result<u128> {
        self.number_by_bytes(u128::BITS).ok_or(Error::DeserializeBadVarint)
    }
}

/// The lowest bit is the sign.
fn signed(number: impl Into<u128>) -> i128 {
    let number = number.into();
    (number >> 1) as i128 ^ -((number & 1) as i128)
}

/// Each method has its further arguments, and what it does.
macro_rules! methods {
    ($self:ident, $visitor:ident; $($name:ident($($argument:tt: $type:ty),*) = $body:expr;)*) => {$(
        #[inline(always)]
        #[allow(unused_variables)]
        fn $name<V: Visitor<'de>>($self, $($argument: $type,)* $visitor: V) -> Result<V::Value> {
            $body
        }
    )*};
}

type Name = &'static str;
type Names = &'static [Name];

impl<'de> de::Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    methods! {
        self, to;
        deserialize_bool() = to.visit_bool(self.flag(Error::DeserializeBadBool)?);
        deserialize_u8() = to.visit_u8(u8::from_le_bytes(self.array()?));
        deserialize_u16() = to.visit_u16(self.number::<16>()? as u16);
        deserialize_u32() = to.visit_u32(self.number::<32>()? as u32);
        deserialize_u64() = to.visit_u64(self.number::<64>()?);
        deserialize_u128() = to.visit_u128(self.wide_number()?);
        deserialize_i8() = to.visit_i8(i8::from_le_bytes(self.array()?));
        deserialize_i16() = to.visit_i16(signed(self.number::<16>()?) as i16);
        deserialize_i32() = to.visit_i32(signed(self.number::<32>()?) as i32);
        deserialize_i64() = to.visit_i64(signed(self.number::<64>()?) as i64);
        deserialize_i128() = to.visit_i128(signed(self.wide_number()?));
        deserialize_f32() = to.visit_f32(f32::from_le_bytes(self.array()?));
        deserialize_f64() = to.visit_f64(f64::from_le_bytes(self.array()?));
        deserialize_char() = to.visit_char(self.letter()?);
        deserialize_str() = to.visit_borrowed_str(self.text()?);
        deserialize_string() = to.visit_borrowed_str(self.text()?);
        deserialize_bytes() = to.visit_borrowed_bytes(self.bytes()?);
        deserialize_byte_buf() = to.visit_borrowed_bytes(self.bytes()?);
        deserialize_option() = match self.flag(Error::DeserializeBadOption)? {
            true => to.visit_some(self),
            false => to.visit_none(),
        };
        deserialize_unit() = to.visit_unit();
        deserialize_unit_struct(_: Name) = to.visit_unit();
        deserialize_newtype_struct(_: Name) = to.visit_newtype_struct(self);
        deserialize_seq() = to.visit_seq(Items { left: self.len()?, from: self });
        deserialize_map() = to.visit_map(Items { left: self.len()?, from: self });
        deserialize_tuple(left: usize) = to.visit_seq(Items { left, from: self });
        deserialize_tuple_struct(_: Name, len: usize) = self.deserialize_tuple(len, to);
        deserialize_struct(_: Name, fields: Names) = self.deserialize_tuple(fields.len(), to);
        deserialize_enum(_: Name, _: Names) = to.visit_enum(self);
        deserialize_any() = Err(Error::WontImplement);
        deserialize_identifier() = Err(Error::WontImplement);
        deserialize_ignored_any() = Err(Error::WontImplement);
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<'a, 'de> {
    from: &'a mut Reader<'de>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    #[inline(always)]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.from).map(Some)
    }

    #[inline(always)]
    fn next_element<T: de::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        self.next_element_seed(std::marker::PhantomData)
    }

    /// A list allocates this much at once, so a false length must not count.
    fn size_hint(&self) -> Option<usize> {
        Some(self.left).filter(|left| *left <= self.from.0.len())
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.from)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Reader<'de> {
    type Error = Error;
    type Variant = Self;

    #[inline(always)]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let index = self.number::<32>()? as u32;
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    #[inline(always)]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    methods! {
        self, to;
        tuple_variant(left: usize) = to.visit_seq(Items { left, from: self });
        struct_variant(fields: Names) = self.tuple_variant(fields.len(), to);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::fmt::Debug;

    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::util::rng::Rng;

    /// Returns whether the bytes are valid.
    fn check<T: DeserializeOwned + Debug + PartialEq>(bytes: &[u8]) -> bool {
        let (ours, theirs) = (decode::<T>(bytes).ok(), postcard::take_from_bytes(bytes).ok());
        assert_eq!(ours, theirs, "{bytes:x?}");
        ours.is_some()
    }

    #[test]
    fn it_takes_and_refuses_the_same_numbers_as_postcard() {
        let mut rng = Rng::new(1);
        for (len, last) in (0..21).flat_map(|len| (0..=u8::MAX).map(move |last| (len, last))) {
            for after in [0, 1, 12] {
                let mut bytes = Vec::from_iter((0..len).map(|_| rng.next_u32() as u8 | 0x80));
                bytes.push(last);
                bytes.extend((0..after).map(|_| rng.next_u32() as u8));
                let unsigned = [check::<u16>, check::<u32>, check::<u64>, check::<u128>];
                let signed = [check::<i16>, check::<i32>, check::<i64>, check::<i128>];
                unsigned.iter().chain(&signed).for_each(|check| _ = check(&bytes));
            }
        }
    }

    #[test]
    fn it_agrees_with_postcard_on_every_kind_of_value_however_that_is_spoilt() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Unit;
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Pair(u8, bool);
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Wrapped(Pair);
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        enum Kinds {
            Unit(Unit),
            Nothing,
            One(Option<Wrapped>),
            Two(f32, f64),
            Named { letter: char, text: String, bytes: bytes::Bytes },
        }
        type All = (Vec<Kinds>, BTreeMap<i8, [u64; 2]>, std::time::Duration);
        let kinds = vec![
            Kinds::Named { letter: 'ß', text: "text".into(), bytes: vec![200; 3].into() },
            Kinds::Unit(Unit),
            Kinds::Nothing,
            Kinds::One(None),
            Kinds::One(Some(Wrapped(Pair(200, true)))),
            Kinds::Two(2.5, 2.5),
        ];
        let all: All = (kinds, [(-1, [u64::MAX, 300])].into(), std::time::Duration::MAX);
        let bytes = postcard::to_stdvec(&all).unwrap();
        assert!(check::<All>(&bytes));
        for at in 0..bytes.len() {
            assert!(!check::<All>(&bytes[..at]));
            for bit in 0..8 {
                let mut spoilt = bytes.clone();
                spoilt[at] ^= 1 << bit;
                check::<All>(&spoilt);
            }
        }
    }
}
