//! What clients write. Every sector of every write is unique, and says where it belongs.

use twinsite_protocol::extent::{Content, Extent, Piece, SECTOR};
use twinsite_protocol::gateway::Tag;

const WORD: usize = 8;

/// What a sector turned out to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Value {
    Zero,
    Written(Tag),
    Lost,
    /// Bytes that nobody wrote there.
    Garbage,
}

pub(crate) fn sectors(extent: Extent) -> std::ops::Range<usize> {
    (extent.offset / SECTOR) as usize..(extent.end() / SECTOR) as usize
}

/// The data of the write with this tag.
pub(crate) fn fill(tag: Tag, extent: Extent) -> Piece {
    let mut data = vec![0; extent.len as usize];
    for (sector, bytes) in sectors(extent).zip(data.chunks_exact_mut(SECTOR as usize)) {
        let word = ((tag.0 + 1) << 32 | sector as u64).to_le_bytes();
        bytes.chunks_exact_mut(WORD).for_each(|chunk| chunk.copy_from_slice(&word));
    }
    Piece { offset: extent.offset, content: Content::Data(data.into()) }
}

/// The number and value of each sector of a piece.
pub(crate) fn values(piece: &Piece) -> impl Iterator<Item = (usize, Value)> + '_ {
    sectors(piece.extent()).enumerate().map(|(index, sector)| {
        let value = match &piece.content {
            Content::Zero(_) => Value::Zero,
            Content::Lost(_) => Value::Lost,
            Content::Data(data) => decode(sector, &data[index * SECTOR as usize..]),
        };
        (sector, value)
    })
}

fn decode(sector: usize, bytes: &[u8]) -> Value {
    let bytes = &bytes[..SECTOR as usize];
    let word = u64::from_le_bytes(*bytes.first_chunk().expect("a sector is longer than a word"));
    if bytes[WORD..] != bytes[..bytes.len() - WORD] {
        Value::Garbage
    } else if word == 0 {
        Value::Zero
    } else if word >> 32 > 0 && word as u32 as usize == sector {
        Value::Written(Tag((word >> 32) - 1))
    } else {
        Value::Garbage
    }
}
