//! Data together with the checksums that go with it from the gateway to the store's index.
//!
//! A frame or a journal batch has a checksum only while it travels. In between, data waits in
//! memory, often for seconds. A checksum that is computed after that wait would vouch for whatever
//! faulty memory had made of the data. So the gateway computes each block's checksum when the write
//! arrives, and that very number is what the index stores.

use std::ops::Deref;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::types::extent::{BLOCK, Content, Extent, Piece};
use crate::types::slab::copy_to_slab;
use crate::types::store::block_sum;
use crate::util::tables::SmallVec;

/// For each block that a piece of data touches, the [`block_sum`] of the piece's bytes in it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sums {
    /// The usual case needs no allocation, and keeps every message small.
    One([u8; 8]),
    Other(Box<[[u8; 8]]>),
}

impl Sums {
    pub fn of(piece: &Piece) -> Sums {
        Sums::new(blocks_with_data(piece).map(|it| block_sum(bytes_in(piece, it)).to_le_bytes()))
    }

    fn new(sums: impl Iterator<Item = [u8; 8]>) -> Sums {
        Sums::from(&SmallVec::<_, 8>::from_iter(sums)[..])
    }

    pub(crate) fn all(&self) -> &[[u8; 8]] {
        match self {
            Sums::One(one) => std::slice::from_ref(one),
            Sums::Other(other) => other,
        }
    }
}

impl From<&[[u8; 8]]> for Sums {
    fn from(sums: &[[u8; 8]]) -> Sums {
        match sums {
            [one] => Sums::One(*one),
            other => Sums::Other(other.into()),
        }
    }
}

impl Default for Sums {
    fn default() -> Sums {
        Sums::Other(Box::default())
    }
}

fn blocks_with_data(piece: &Piece) -> std::ops::Range<u64> {
    if piece.payload() > 0 { piece.extent().blocks() } else { 0..0 }
}

/// The piece's bytes in one of its [`blocks_with_data`].
fn bytes_in(piece: &Piece, block: u64) -> &[u8] {
    let Content::Data(data) = &piece.content else { unreachable!("it has no such blocks") };
    let edge = |block: u64| {
        let from_first_block = (block - piece.offset / BLOCK) * BLOCK;
        data.len().min(from_first_block.saturating_sub(piece.offset % BLOCK) as usize)
    };
    &data[edge(block)..edge(block + 1)]
}

/// A piece, and the checksums that it had when it was new.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summed {
    piece: Piece,
    sums: Sums,
}

/// What a piece of data has in one block.
pub struct SummedBlock<'a> {
    pub block: u64,
    pub bytes: &'a [u8],
    pub sum: u64,
}

impl SummedBlock<'_> {
    pub fn is_intact(&self) -> bool {
        block_sum(self.bytes) == self.sum
    }
}

impl Summed {
    /// `sums` were computed earlier, from the same piece.
    pub fn new(piece: Piece, sums: Sums) -> Summed {
        Summed::if_matching(piece, sums).expect("there is a checksum for each block")
    }

    fn if_matching(piece: Piece, sums: Sums) -> Option<Summed> {
        (blocks_with_data(&piece).count() == sums.all().len()).then_some(Summed { piece, sums })
    }

    /// The data in those blocks that `extent` touches.
    pub fn blocks(&self, extent: Extent) -> impl Iterator<Item = SummedBlock<'_>> {
        let (all, wanted) = (blocks_with_data(&self.piece), extent.blocks());
        (all.start.max(wanted.start)..all.end.min(wanted.end)).map(move |block| SummedBlock {
            block,
            bytes: bytes_in(&self.piece, block),
            sum: u64::from_le_bytes(self.sums.all()[(block - all.start) as usize]),
        })
    }

    /// The part of it that lies in `extent`, if any does. A block that has changed stays unsound.
    pub(crate) fn part(&self, extent: Extent) -> Option<Summed> {
        let piece = self.clip(extent)?;
        let sum = |it: SummedBlock| match it.is_intact() {
            true => block_sum(bytes_in(&piece, it.block)).to_le_bytes(),
            false => it.sum.to_le_bytes(),
        };
        Some(Summed { sums: Sums::new(self.blocks(piece.extent()).map(sum)), piece })
    }

    pub fn is_intact(&self) -> bool {
        self.blocks(self.extent()).all(|block| block.is_intact())
    }
}

impl From<Piece> for Summed {
    fn from(piece: Piece) -> Summed {
        Summed { sums: Sums::of(&piece), piece }
    }
}

impl Deref for Summed {
    type Target = Piece;

    fn deref(&self) -> &Piece {
        &self.piece
    }
}

/// The content of a [`Summed`] as it is sent and stored. It extends the encoding of [`Content`].
#[derive(Serialize, Deserialize)]
enum Encoded<'a> {
    /// Only folders of format 12 have it.
    Data(&'a [u8]),
    Zero(u64),
    Lost(u64),
    Summed(
        #[serde(serialize_with = "as_bytes")] &'a [u8],
        #[serde(serialize_with = "as_bytes")] &'a [u8],
    ),
}

fn as_bytes<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

impl Serialize for Summed {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let content = match &self.content {
            Content::Data(data) => Encoded::Summed(data, self.sums.all().as_flattened()),
            Content::Zero(len) => Encoded::Zero(*len),
            Content::Lost(len) => Encoded::Lost(*len),
        };
        (self.offset, content).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Summed {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Summed, D::Error> {
        let (offset, content) = Deserialize::deserialize(from)?;
        let piece = |content| Piece { offset, content };
        let data = |data| piece(Content::Data(copy_to_slab(data)));
        match content {
            Encoded::Data(bytes) => Ok(data(bytes).into()),
            Encoded::Zero(len) => Ok(piece(Content::Zero(len)).into()),
            Encoded::Lost(len) => Ok(piece(Content::Lost(len)).into()),
            Encoded::Summed(bytes, sums) => {
                Summed::if_matching(data(bytes), Sums::from(sums.as_chunks().0))
                    .ok_or_else(|| D::Error::custom("there is not one checksum for each block"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn data(offset: u64, len: usize) -> Piece {
        Piece { offset, content: Content::Data((0..len).map(|at| (at / 300) as u8).collect()) }
    }

    fn decoded(sent: &impl Serialize) -> postcard::Result<Summed> {
        postcard::from_bytes(&postcard::to_stdvec(sent).unwrap())
    }

    #[test]
    fn every_kind_of_piece_comes_back_as_it_was_and_so_does_one_without_checksums() {
        let others = [Content::Zero(1 << 40), Content::Lost(1024)];
        let others = others.map(|content| Piece { offset: 512, content });
        let data = [data(512, 0), data(3584, 1024), data(0, 1 << 20), data(u64::MAX - 9, 512)];
        for piece in data.into_iter().chain(others) {
            let summed = Summed::from(piece.clone());
            assert!(summed.is_intact());
            assert_eq!(decoded(&summed).unwrap(), summed);
            assert_eq!(decoded(&piece).unwrap(), summed);
        }
    }

    #[test]
    fn a_changed_byte_shows_in_its_own_block_even_after_a_further_hop() {
        let piece = data(3584, 5120);
        let Content::Data(bytes) = &piece.content else { unreachable!() };
        for at in 0..bytes.len() {
            let mut bytes = bytes.to_vec();
            bytes[at] ^= 1;
            let changed = Piece { content: Content::Data(bytes.into()), ..piece };
            let changed = decoded(&Summed::new(changed, Sums::of(&piece))).unwrap();
            let spoilt = changed.blocks(piece.extent()).filter(|it| !it.is_intact());
            assert!(spoilt.map(|it| it.block).eq([(piece.offset + at as u64) / BLOCK]));
            let part = changed.part(Extent { offset: 7680, len: 1 << 20 }).unwrap();
            assert_eq!(part.is_intact(), at < 512);
        }
    }

    #[test]
    fn data_with_too_few_checksums_cannot_be_decoded() {
        assert!(decoded(&(0_u64, Encoded::Summed(&[1; 8192], &[0; 8]))).is_err());
    }
}
