//! Where the data of a write is put when it is decoded.
//!
//! A node keeps that data until the next checkpoint, so the memory is always cold. Laid end to end
//! it is prefetched, and is allocated and freed many writes at a time. A slab lives as long as any
//! write in it, which is why nothing but writes is put there. See `journal/slabs.md`.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Deserializer};

use crate::types::extent::{Content, Piece};

const SLAB_LEN: usize = 128 << 10;

/// Anything longer would leave too much of a slab unused.
const DATA_LEN_MAX: usize = SLAB_LEN / 8;

thread_local! {
    /// What is left of the slab that is being filled.
    static ROOM: RefCell<BytesMut> = RefCell::default();
}

/// A [`Content`] that is still in the buffer that it came in.
#[derive(Deserialize)]
enum Borrowed<'a> {
    Data(&'a [u8]),
    Zero(u64),
    Lost(u64),
}

pub(crate) fn piece<'de, D: Deserializer<'de>>(from: D) -> Result<Piece, D::Error> {
    let (offset, content) = Deserialize::deserialize(from)?;
    let content = match content {
        Borrowed::Data(data) => Content::Data(keep(data)),
        Borrowed::Zero(len) => Content::Zero(len),
        Borrowed::Lost(len) => Content::Lost(len),
    };
    Ok(Piece { offset, content })
}

fn keep(data: &[u8]) -> Bytes {
    if data.len() > DATA_LEN_MAX {
        return Bytes::copy_from_slice(data);
    }
    ROOM.with_borrow_mut(|room| {
        if room.capacity() < data.len() {
            *room = BytesMut::with_capacity(SLAB_LEN);
        }
        room.extend_from_slice(data);
        room.split().freeze()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decoded(content: Content) -> Piece {
        let sent = Piece { offset: 512, content };
        let bytes = postcard::to_stdvec(&sent).unwrap();
        let received = piece(&mut postcard::Deserializer::from_bytes(&bytes)).unwrap();
        assert_eq!(received, sent);
        received
    }

    fn data(byte: u8, len: usize) -> Content {
        Content::Data(vec![byte; len].into())
    }

    #[test]
    fn every_kind_of_piece_comes_back_as_it_was() {
        for content in [Content::Zero(512), Content::Lost(1024), data(1, 0), data(2, SLAB_LEN + 1)]
        {
            decoded(content);
        }
    }

    #[test]
    fn writes_lie_end_to_end_and_outlive_the_filling_of_their_slab() {
        const LEN: usize = 12 << 10;
        let kept = Vec::from_iter((0..30).map(|byte| decoded(data(byte, LEN)).content));
        assert!((0..30).map(|byte| data(byte, LEN)).eq(kept.iter().cloned()));
        let [Content::Data(first), Content::Data(second), ..] = &kept[..] else { panic!() };
        assert_eq!(first.as_ptr_range().end, second.as_ptr());
    }
}
