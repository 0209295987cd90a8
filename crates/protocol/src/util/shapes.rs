//! Writes MessagePack in which the names of a struct's fields are listed once, however often it occurs.
//!
//! A node's state has the same few hundred names for each volume. To write them out and compress them again
//! was a quarter of a checkpoint's work. See `journal/cheaper-checkpoints.md`.
//!
//! A **shape** is a name that follows an earlier shape, or else the name of a type, which has no fields yet. The
//! bytes are the value, the list of shapes, and the length of that list. In the value a struct is [`STRUCT`], the
//! number of its shape, and its fields' values. [`expand`] gives what `rmp_serde` would have written.

use rmp_serde::encode::Error;
use serde::Serialize;
use serde::ser::{self, Error as _, Serializer};

use super::codec;
use super::settled::{self, Encoded};
use super::tables::{Set, UnorderedMap};

type Name = &'static str;
type Result<T = ()> = std::result::Result<T, Error>;

/// MessagePack has no use for this byte.
const STRUCT: u8 = 0xc1;
/// A tagged value follows this, which is no struct of any shape.
const SETTLED: [u8; 3] = [STRUCT, 0xff, 0xff];
const NIL: u8 = 0xc0;
const FALSE: u8 = 0xc2;

/// What the name of a type follows.
const ROOT: u16 = u16::MAX;

/// The markers of a list or a map of up to 15 items, and with a length of 16 bits. The next has 32.
#[derive(Clone, Copy)]
struct Kind(u8, u8);
const LIST: Kind = Kind(0x90, 0xdc);
const MAP: Kind = Kind(0x80, 0xde);

impl Kind {
    #[inline]
    fn begin(self, len: usize, to: &mut Vec<u8>) {
        match len {
            ..16 => to.push(self.0 | len as u8),
            16..0x1_0000 => to.extend([self.1].into_iter().chain((len as u16).to_be_bytes())),
            _ => to.extend([self.1 + 1].into_iter().chain((len as u32).to_be_bytes())),
        }
    }
}

pub(super) fn append<'a>(
    value: &impl Serialize,
    settled: impl IntoIterator<Item = Encoded<'a>>,
    bytes: Vec<u8>,
) -> Result<Vec<u8>> {
    let settled = settled.into_iter().map(|Encoded(address, bytes)| (address, bytes)).collect();
    let mut writer = Writer { bytes, settled, ..Writer::default() };
    value.serialize(&mut writer)?;
    let Writer { mut bytes, shapes, .. } = writer;
    let end = bytes.len();
    for (earlier, name) in shapes {
        bytes.extend(earlier.to_le_bytes());
        bytes.push(name.len().try_into().map_err(Error::custom)?);
        bytes.extend(name.as_bytes());
    }
    bytes.extend(((bytes.len() - end) as u32).to_le_bytes());
    Ok(bytes)
}

#[derive(Default)]
struct Writer<'s> {
    bytes: Vec<u8>,
    shapes: Set<(u16, Name)>,
    /// For each shape, the name that last followed it, and the shape that this made.
    likely: Vec<Option<(Name, u16)>>,
    /// These two are by address, and are only looked up.
    types: UnorderedMap<(usize, usize), u16>,
    settled: UnorderedMap<usize, &'s [u8]>,
}

impl<'s> Writer<'s> {
    fn shape_of_type(&mut self, name: Name) -> u16 {
        let key = (name.as_ptr().addr(), name.len());
        self.types.get(&key).copied().unwrap_or_else(|| {
            let shape = self.shape(ROOT, name);
            self.types.insert(key, shape);
            shape
        })
    }

    #[inline(never)]
    fn shape(&mut self, earlier: u16, name: Name) -> u16 {
        let shape = self.shapes.insert_full((earlier, name)).0;
        assert!(shape < ROOT.into(), "the program has far fewer fields");
        self.likely.resize(self.shapes.len(), None);
        if let Some(likely) = self.likely.get_mut(usize::from(earlier)) {
            *likely = Some((name, shape as u16));
        }
        shape as u16
    }

    fn plain(&mut self) -> rmp_serde::Serializer<&mut Vec<u8>> {
        rmp_serde::Serializer::new(&mut self.bytes)
    }

    #[inline]
    fn byte(&mut self, byte: u8) -> Result {
        self.bytes.push(byte);
        Ok(())
    }

    fn variant(&mut self, name: Name) -> Result<&mut Self> {
        MAP.begin(1, &mut self.bytes);
        self.plain().serialize_str(name)?;
        Ok(self)
    }

    #[inline]
    fn items(&mut self, kind: Kind, len: Option<usize>) -> Result<Items<'_, 's>> {
        let unknown_at = len.is_none().then_some(self.bytes.len());
        kind.begin(len.unwrap_or(0), &mut self.bytes);
        Ok(Items { writer: self, kind, unknown_at, count: 0 })
    }
}

struct Items<'a, 's> {
    writer: &'a mut Writer<'s>,
    kind: Kind,
    /// Where the length stands, if it was not known beforehand.
    unknown_at: Option<usize>,
    count: usize,
}

struct Fields<'a, 's> {
    writer: &'a mut Writer<'s>,
    shape_at: usize,
    shape: u16,
}

/// Each method has its arguments, and what it does.
macro_rules! methods {
    ($self:ident; $($name:ident($($argument:tt: $type:ty),*) -> $ok:ty = $body:expr;)*) => {$(
        #[inline]
        fn $name($self, $($argument: $type),*) -> Result<$ok> {
            $body
        }
    )*};
}

impl<'a, 's> Serializer for &'a mut Writer<'s> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Items<'a, 's>;
    type SerializeTuple = Items<'a, 's>;
    type SerializeTupleStruct = Items<'a, 's>;
    type SerializeTupleVariant = Items<'a, 's>;
    type SerializeMap = Items<'a, 's>;
    type SerializeStruct = Fields<'a, 's>;
    type SerializeStructVariant = Fields<'a, 's>;

    methods! {
        self;
        serialize_bool(it: bool) -> () = self.byte(FALSE + u8::from(it));
        serialize_i8(it: i8) -> () = self.serialize_i64(it.into());
        serialize_i16(it: i16) -> () = self.serialize_i64(it.into());
        serialize_i32(it: i32) -> () = self.serialize_i64(it.into());
        serialize_i64(it: i64) -> () = self.plain().serialize_i64(it);
        serialize_i128(it: i128) -> () = self.plain().serialize_i128(it);
        serialize_u8(it: u8) -> () = self.serialize_u64(it.into());
        serialize_u16(it: u16) -> () = self.serialize_u64(it.into());
        serialize_u32(it: u32) -> () = self.serialize_u64(it.into());
        serialize_u64(it: u64) -> () =
            if it < 0x80 { self.byte(it as u8) } else { self.plain().serialize_u64(it) };
        serialize_u128(it: u128) -> () = self.plain().serialize_u128(it);
        serialize_f32(it: f32) -> () = self.plain().serialize_f32(it);
        serialize_f64(it: f64) -> () = self.plain().serialize_f64(it);
        serialize_char(it: char) -> () = self.plain().serialize_char(it);
        serialize_str(it: &str) -> () = self.plain().serialize_str(it);
        serialize_bytes(it: &[u8]) -> () = self.plain().serialize_bytes(it);
        serialize_none() -> () = self.byte(NIL);
        serialize_unit() -> () = self.byte(NIL);
        serialize_unit_struct(_: Name) -> () = self.byte(LIST.0);
        serialize_unit_variant(_: Name, _: u32, name: Name) -> () = self.serialize_str(name);
        serialize_seq(len: Option<usize>) -> Items<'a, 's> = self.items(LIST, len);
        serialize_map(len: Option<usize>) -> Items<'a, 's> = self.items(MAP, len);
        serialize_tuple(len: usize) -> Items<'a, 's> = self.items(LIST, Some(len));
        serialize_tuple_struct(_: Name, len: usize) -> Items<'a, 's> = self.items(LIST, Some(len));
        serialize_tuple_variant(_: Name, _: u32, name: Name, len: usize) -> Items<'a, 's> =
            self.variant(name)?.serialize_tuple(len);
        serialize_struct_variant(_: Name, _: u32, name: Name, len: usize) -> Fields<'a, 's> =
            self.variant(name)?.serialize_struct(name, len);
    }

    #[inline]
    fn serialize_struct(self, name: Name, _: usize) -> Result<Fields<'a, 's>> {
        self.bytes.extend_from_slice(&[STRUCT, 0, 0]);
        Ok(Fields { shape_at: self.bytes.len() - 2, shape: self.shape_of_type(name), writer: self })
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result {
        let known = (name == settled::NAME).then(|| self.settled.get(&settled::address(value)));
        let Some(tagged) = known.flatten() else { return value.serialize(self) };
        self.bytes.extend(SETTLED);
        self.bytes.extend_from_slice(tagged);
        Ok(())
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        name: Name,
        value: &T,
    ) -> Result {
        value.serialize(self.variant(name)?)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! items {
    ($($kind:ident { $($part:ident: $counts:literal),* })*) => {$(
        impl ser::$kind for Items<'_, '_> {
            type Ok = ();
            type Error = Error;

            $(
                #[inline]
                fn $part<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
                    self.count += $counts;
                    value.serialize(&mut *self.writer)
                }
            )*

            #[inline]
            fn end(self) -> Result {
                self.unknown_at.into_iter().for_each(|at| self.writer.fill_in(at, self.kind, self.count));
                Ok(())
            }
        }
    )*};
}

items! {
    SerializeSeq { serialize_element: 1 }
    SerializeTuple { serialize_element: 1 }
    SerializeTupleStruct { serialize_field: 1 }
    SerializeTupleVariant { serialize_field: 1 }
    SerializeMap { serialize_key: 1, serialize_value: 0 }
}

impl Writer<'_> {
    fn fill_in(&mut self, at: usize, kind: Kind, len: usize) {
        let end = self.bytes.len();
        kind.begin(len, &mut self.bytes);
        let more = self.bytes.len() - end - 1;
        self.bytes[at] = self.bytes.remove(end);
        self.bytes[at + 1..].rotate_right(more);
    }
}

macro_rules! fields {
    ($($kind:ident)*) => {$(
        impl ser::$kind for Fields<'_, '_> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Result {
                self.shape = match self.writer.likely[usize::from(self.shape)] {
                    Some((likely, shape)) if std::ptr::eq(likely, name) => shape,
                    _ => self.writer.shape(self.shape, name),
                };
                value.serialize(&mut *self.writer)
            }

            #[inline]
            fn end(self) -> Result {
                self.writer.bytes[self.shape_at..][..2].copy_from_slice(&self.shape.to_le_bytes());
                Ok(())
            }
        }
    )*};
}

fields!(SerializeStruct SerializeStructVariant);

/// The same value as plain MessagePack, or `None` if the bytes make no sense.
pub(super) fn expand(encoded: &[u8]) -> Option<Vec<u8>> {
    let (both, len) = encoded.split_last_chunk()?;
    let (mut value, mut list) =
        both.split_at(both.len().checked_sub(u32::from_le_bytes(*len) as usize)?);
    let mut rest = &mut list;
    let short = |rest: &mut &[u8]| Some(u16::from_le_bytes(*rest.split_off(..2)?.first_chunk()?));
    let mut shapes: Vec<Vec<&str>> = Vec::new();
    while !rest.is_empty() {
        let (earlier, len) = (short(rest)?, *rest.split_off_first()?);
        let name = str::from_utf8(rest.split_off(..len.into())?).ok()?;
        shapes.push(match earlier {
            ROOT => Vec::new(),
            _ => [&shapes.get(usize::from(earlier)).filter(|it| it.len() < 256)?[..], &[name]]
                .concat(),
        });
    }
    rest = &mut value;
    // How many values each open list, map or struct still has, and a struct's names for them.
    let (mut plain, mut open) = (Vec::new(), vec![(1, &[][..])]);
    while let Some((left, names)) = open.last_mut() {
        if *left == 0 {
            open.pop();
            continue;
        }
        *left -= 1;
        if let Some(name) = <[&str]>::split_off_first(names) {
            rmp_serde::Serializer::new(&mut plain).serialize_str(name).ok()?;
        }
        if let Some(tagged) = rest.strip_prefix(&SETTLED) {
            // With a budget, it cannot be of this kind again.
            let (settled, after) = codec::unframed(tagged, usize::MAX - 1).ok()?;
            plain.extend_from_slice(&settled);
            *rest = after;
        } else if let Some(after) = rest.strip_prefix(&[STRUCT]) {
            *rest = after;
            let names = shapes.get(usize::from(short(rest)?))?;
            MAP.begin(names.len(), &mut plain);
            open.push((names.len(), names));
        } else {
            let (len, inner) = measure(rest)?;
            plain.extend_from_slice(rest.split_off(..len)?);
            open.extend((inner > 0).then_some((inner, &[][..])));
        }
    }
    rest.is_empty().then_some(plain)
}

/// The length of the first value in some MessagePack without the values inside it, and how many those are.
fn measure(bytes: &[u8]) -> Option<(usize, usize)> {
    let (&marker, rest) = bytes.split_first()?;
    let number = |len| Some(rest.get(..len)?.iter().fold(0, |sum, it| sum << 8 | usize::from(*it)));
    let counted = |len| Some((1 + len + number(len)?, 0));
    let holding = |len, each: usize| Some((1 + len, each * number(len)?));
    match marker {
        ..0x80 | NIL | 0xc2 | 0xc3 | 0xe0.. => Some((1, 0)),
        0x80..0x90 => Some((1, 2 * usize::from(marker & 0xf))),
        0x90..0xa0 => Some((1, usize::from(marker & 0xf))),
        0xa0..0xc0 => Some((1 + usize::from(marker & 0x1f), 0)),
        0xc4..=0xc6 => counted(1 << (marker - 0xc4)),
        0xca..=0xd3 => Some((1 + (1 << (marker & 3)), 0)),
        0xd9..=0xdb => counted(1 << (marker - 0xd9)),
        0xdc | 0xdd => holding(2 << (marker & 1), 1),
        0xde | 0xdf => holding(2 << (marker & 1), 2),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::util::since_20;

    fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
        append(value, [], Vec::new())
    }

    fn check(value: &impl Serialize) {
        assert_eq!(expand(&encode(value).unwrap()), rmp_serde::to_vec_named(value).ok());
    }

    #[derive(Serialize)]
    struct Sparse {
        #[serde(skip_serializing_if = "Option::is_none")]
        first: Option<u8>,
        #[serde(with = "since_20")]
        later: Vec<i64>,
    }

    /// It does not say its length beforehand.
    struct Odd(u64);

    impl Serialize for Odd {
        fn serialize<S: Serializer>(&self, to: S) -> std::result::Result<S::Ok, S::Error> {
            to.collect_map((0..self.0).filter(|it| it % 2 == 1).map(|it| (it, it << 20)))
        }
    }

    fn every_kind() -> impl Serialize {
        #[derive(Serialize)]
        struct Unit;
        #[derive(Serialize)]
        struct Empty {}
        #[derive(Serialize)]
        struct Pair(u16, bool);
        #[derive(Serialize)]
        struct Wrapped(Pair);
        #[derive(Serialize)]
        enum Kinds {
            Unit,
            One(Option<Wrapped>),
            Two(f32, f64),
            Sparse { first: char, text: &'static str },
        }
        let kinds = [
            Kinds::Unit,
            Kinds::One(None),
            Kinds::One(Some(Wrapped(Pair(300, true)))),
            Kinds::Two(-1.5, 1e300),
            Kinds::Sparse { first: 'ß', text: "text" },
        ];
        let sparse = [None, Some(1), Some(200), None]
            .map(|first| Sparse { first, later: Vec::from_iter(first.map(|it| -i64::from(it))) });
        (kinds, sparse, Unit, Empty {}, (), BTreeMap::from([(1, "a")]), std::time::Duration::MAX)
    }

    #[test]
    fn it_expands_to_what_rmp_writes_for_every_kind_of_value_and_every_length() {
        check(&every_kind());
        for shift in 0..128 {
            for it in [1_u128 << shift, (1 << shift) - 1, !0 << shift] {
                check(&(it, it as u64, it as u32, it as u16, it as u8));
                check(&(it as i128, it as i64, it as i32, it as i16, it as i8));
            }
        }
        for len in [0, 1, 15, 16, 31, 32, 255, 256, 0xffff, 0x1_0000] {
            let bytes = bytes::Bytes::from(vec![STRUCT; len]);
            check(&(bytes, "x".repeat(len), vec![STRUCT; len], Odd(2 * len as u64), every_kind()));
        }
    }

    #[test]
    fn bytes_that_are_cut_short_are_refused_and_none_make_it_panic() {
        let encoded = encode(&every_kind()).unwrap();
        for at in 0..encoded.len() {
            assert_eq!(expand(&encoded[..at]), None);
            for byte in 0..=u8::MAX {
                expand(&[&encoded[..at], &[byte], &encoded[at + 1..]].concat());
            }
        }
    }
}
