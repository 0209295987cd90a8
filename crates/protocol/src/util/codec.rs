//! The two encodings of one set of types. See `docs/dev/formats.md`.
//!
//! The **compact** one is postcard, which writes fields by position. It has no place for a field
//! that is marked [`since_20`](super::since_20). The **tagged** one is MessagePack, which names every field and
//! variant. It begins with a mark, so a reader need not be told which it has. Names would make a long
//! value several times longer, so that is compressed with LZ4.

use std::borrow::Cow;
use std::sync::Arc;

use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};
use postcard::Error::{
    DeserializeBadEncoding, DeserializeUnexpectedEnd, SerializeSeqLengthUnknown,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use super::budget::{self, MESSAGE_MEMORY_MAX, UNMETERED_LEN_MAX};
use super::decode::decode;
use super::encode::encode;
use super::settled::Encoded;
use super::shapes;

pub type Error = postcard::Error;

/// No compact value begins so, since no number of 64 bits is as long.
const MARK: [u8; 10] = [0xff; 10];

/// The mark is followed by the length of the body, and by its length before it was compressed, or zero.
const HEADER_LEN: usize = MARK.len() + 2 * size_of::<u32>();

/// In place of the second length, it says that the body lists its names once.
const NAMED_ONCE: usize = u32::MAX as usize;

const UNCOMPRESSED_MAX: usize = 512;

/// LZ4 shrinks nothing further than this.
const RATIO_MAX: usize = 255;

const ENCODABLE: &str = "whatever is sent or stored can be encoded";

/// How a value is to be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    /// It is tagged all the same if it uses a field that the compact encoding lacks.
    Compact,
    Tagged,
}

impl Codec {
    pub fn encode(self, value: &impl Serialize) -> Vec<u8> {
        match self {
            Codec::Compact => to_vec(value),
            Codec::Tagged => tagged(value),
        }
    }

    pub fn of(encoded: &[u8]) -> Codec {
        if encoded.starts_with(&MARK) { Codec::Tagged } else { Codec::Compact }
    }
}

/// The tagged encoding of version 21 for a large value that is stored often. It is several times quicker,
/// and only [`take`] and [`from_bytes`] read it. The `settled` values inside it are not encoded again.
pub(crate) fn encode_to_store<'a>(
    value: &impl Serialize,
    settled: impl IntoIterator<Item = Encoded<'a>>,
) -> Vec<u8> {
    let mut bytes = shapes::append(value, settled, vec![0; HEADER_LEN]).expect(ENCODABLE);
    let header = header(bytes.len() - HEADER_LEN, NAMED_ONCE);
    bytes[..HEADER_LEN].copy_from_slice(&header);
    bytes
}

/// A buffer that grows at its end.
pub trait Buffer {
    fn end(&self) -> usize;
    fn add(&mut self, bytes: &[u8]);
    fn cut(&mut self, end: usize);
}

macro_rules! buffers {
    ($($type:ty),*) => {$(
        impl Buffer for $type {
            #[inline]
            fn end(&self) -> usize {
                self.len()
            }

            #[inline]
            fn add(&mut self, bytes: &[u8]) {
                self.extend_from_slice(bytes);
            }

            fn cut(&mut self, end: usize) {
                self.truncate(end);
            }
        }
    )*};
}

buffers!(Vec<u8>, bytes::BytesMut);

/// Appends `value` as [`Codec::Compact`] encodes it.
#[inline]
pub fn append(value: &impl Serialize, to: &mut impl Buffer) {
    let start = to.end();
    if let Err(error) = encode(value, |part| to.add(part)) {
        assert_eq!(error, SerializeSeqLengthUnknown, "{ENCODABLE}");
        to.cut(start);
        to.add(&tagged(value));
    }
}

/// Encodes `value` as [`Codec::Compact`] does.
pub fn to_vec(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

/// The length of [`to_vec`], if that were never compressed.
pub fn len(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value)
        .unwrap_or_else(|_| HEADER_LEN + named(value).len())
}

/// The length of a value without the names of its fields, whichever encoding it needs.
pub fn len_without_names(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value)
        .unwrap_or_else(|_| rmp_serde::to_vec(value).expect(ENCODABLE).len())
}

fn named(value: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect(ENCODABLE)
}

#[inline(never)]
fn tagged(value: &impl Serialize) -> Vec<u8> {
    let plain = named(value);
    match plain.len() {
        ..=UNCOMPRESSED_MAX => framed(&plain, 0),
        len => {
            let mut body = vec![0; get_maximum_output_size(len)];
            let end = compress_into(&plain, &mut body).expect("there is room for any block");
            framed(&body[..end], len)
        }
    }
}

fn framed(body: &[u8], plain_len: usize) -> Vec<u8> {
    [&header(body.len(), plain_len), body].concat()
}

fn header(len: usize, plain_len: usize) -> [u8; HEADER_LEN] {
    let lengths = [len, plain_len].map(|it| u32::try_from(it).expect(ENCODABLE).to_le_bytes());
    let mut header = [0; _];
    header[..MARK.len()].copy_from_slice(&MARK);
    header[MARK.len()..].copy_from_slice(lengths.as_flattened());
    header
}

/// Decodes the value at the start of `bytes`, and returns the bytes that follow it. It fails if the
/// value has a field that this build does not know, or if its lists take more than `budget` bytes.
#[inline(never)]
pub fn take_within<T: DeserializeOwned>(bytes: &[u8], budget: usize) -> Result<(T, &[u8]), Error> {
    if Codec::of(bytes) == Codec::Tagged {
        return take_tagged(bytes, budget);
    }
    let mut decoder = postcard::Deserializer::from_bytes(bytes);
    let value = budget::decode(&mut decoder, budget, Codec::Compact)?;
    Ok((value, decoder.finalize()?))
}

/// The same within the budget of a message.
#[inline]
pub fn take_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Error> {
    match bytes.len() <= UNMETERED_LEN_MAX && Codec::of(bytes) == Codec::Compact {
        true => decode(bytes),
        false => take_within(bytes, MESSAGE_MEMORY_MAX),
    }
}

/// The same with no budget, for what this process has stored or its manager has said.
pub fn take<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Error> {
    match Codec::of(bytes) {
        Codec::Compact => postcard::take_from_bytes(bytes),
        Codec::Tagged => take_tagged(bytes, usize::MAX),
    }
}

/// Like [`take`], but it refuses bytes that are left over, as those of an unknown format may be.
pub fn from_bytes<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match take(bytes)? {
        (value, []) => Ok(value),
        _ => Err(DeserializeBadEncoding),
    }
}

/// For `deserialize_with`. Serde's own way makes a box first, and then copies that.
pub(crate) fn shared<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<Arc<T>, D::Error> {
    T::deserialize(from).map(Arc::new)
}

#[inline(never)]
fn take_tagged<T: DeserializeOwned>(bytes: &[u8], budget: usize) -> Result<(T, &[u8]), Error> {
    let (body, rest) = unframed(bytes, budget)?;
    let mut decoder = rmp_serde::Deserializer::from_read_ref(&*body);
    let value = budget::decode(&mut decoder, budget, Codec::Tagged);
    Ok((value.map_err(|_| DeserializeBadEncoding)?, rest))
}

/// The MessagePack of a tagged value, and the bytes that follow. With its names it may take twice the budget.
pub(super) fn unframed(bytes: &[u8], budget: usize) -> Result<(Cow<'_, [u8]>, &[u8]), Error> {
    let (header, rest) = bytes.split_at_checked(HEADER_LEN).ok_or(DeserializeUnexpectedEnd)?;
    let lengths = header[MARK.len()..].as_chunks().0;
    let [len, plain_len] = [0, 1].map(|at| u32::from_le_bytes(lengths[at]) as usize);
    let (body, rest) = rest.split_at_checked(len).ok_or(DeserializeUnexpectedEnd)?;
    if plain_len == 0 {
        return Ok((body.into(), rest));
    } else if (plain_len, budget) == (NAMED_ONCE, usize::MAX) {
        return Ok((shapes::expand(body).ok_or(DeserializeBadEncoding)?.into(), rest));
    }
    let is_bounded = plain_len <= len * RATIO_MAX && plain_len / 2 <= budget.max(UNMETERED_LEN_MAX);
    let mut plain = is_bounded.then(|| vec![0; plain_len]).ok_or(DeserializeBadEncoding)?;
    match decompress_into(body, &mut plain) {
        Ok(len) if len == plain_len => Ok((plain.into(), rest)),
        _ => Err(DeserializeBadEncoding),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::fmt::Debug;

    use super::*;
    use crate::util::since_20;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Seat { holder: u64, is_locked: bool },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Seat {
            holder: u64,
            #[serde(default, with = "since_20")]
            owners: Vec<Owner>,
            is_locked: bool,
        },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Owner {
        name: String,
        #[serde(default, with = "since_20")]
        path: Option<u8>,
    }

    fn seat(owners: usize) -> New {
        let owner =
            |path| Owner { name: "guest".into(), path: Some(path as u8).filter(|it| *it > 0) };
        New::Seat { holder: 7, owners: (0..owners).map(owner).collect(), is_locked: true }
    }

    const OLD: Old = Old::Seat { holder: 7, is_locked: true };

    fn round_trip<T: Debug + PartialEq + Serialize + DeserializeOwned>(codec: Codec, value: T) {
        let bytes = [codec.encode(&value), vec![9]].concat();
        for taken in [take::<T>(&bytes), take_message(&bytes), take_within(&bytes, 1 << 20)] {
            let (decoded, rest) = taken.unwrap();
            assert_eq!((&decoded, rest), (&value, &[9][..]));
        }
        assert!(from_bytes::<T>(&bytes).is_err());
        assert!((0..bytes.len() - 1).all(|len| take::<T>(&bytes[..len]).is_err()));
    }

    #[test]
    fn a_new_field_takes_no_bytes_until_it_is_used() {
        assert_eq!(to_vec(&seat(0)), postcard::to_stdvec(&OLD).unwrap());
        assert_eq!(Codec::of(&to_vec(&seat(1))), Codec::Tagged);
        assert!(postcard::to_stdvec(&seat(1)).is_err());
        for owners in 0..3 {
            assert_eq!(len(&seat(owners)), to_vec(&seat(owners)).len());
            for codec in [Codec::Compact, Codec::Tagged] {
                round_trip(codec, (vec![5_u64; 300], BTreeMap::from([((1, 2), seat(owners))])));
            }
        }
    }

    #[test]
    fn a_value_with_its_names_listed_once_is_read_from_a_file_but_not_from_a_peer() {
        let bytes = encode_to_store(&seat(100), []);
        assert_eq!(from_bytes(&bytes), Ok(seat(100)));
        assert!(take_message::<New>(&bytes).is_err());
    }

    #[test]
    fn a_tagged_value_may_lack_a_new_field_but_may_not_have_an_unknown_one() {
        assert_eq!(from_bytes(&tagged(&OLD)), Ok(seat(0)));
        assert!(from_bytes::<Old>(&tagged(&seat(1))).is_err());
    }

    #[test]
    fn the_lists_in_a_new_field_count_against_the_budget() {
        let (bytes, budget) = (to_vec(&seat(100)), 100 * size_of::<Owner>());
        assert!(take_within::<New>(&bytes, budget).is_ok());
        assert!(take_within::<New>(&bytes, budget - 1).is_err());
    }

    #[test]
    fn deep_nesting_is_refused_at_its_first_level() {
        let body = [&b"\x81\xa4Seat\x81\xa1x"[..], &[0x91; 1 << 20]].concat();
        assert!(from_bytes::<New>(&framed(&body, 0)).is_err());
    }

    #[test]
    fn a_long_value_is_compressed_but_may_not_swell_past_its_budget() {
        let bytes = tagged(&"x".repeat(4 << 20));
        assert!(bytes.len() < 32 << 10);
        assert!(take_within::<String>(&bytes, 3 << 20).is_ok());
        assert!(take_within::<String>(&bytes, 1 << 20).is_err());
        assert!(unframed(&framed(&[0x10, 0], 1 << 20), usize::MAX).is_err());
    }
}
