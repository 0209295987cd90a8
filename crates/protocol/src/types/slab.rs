//! Slab allocation for the data of writes as they are decoded.
//!
//! A node keeps that data until the next checkpoint, so it always goes to memory that is not in the
//! CPU's cache. Placing writes end to end lets the CPU prefetch that memory, and one allocation
//! serves many writes. A slab is freed only when all its contents are, so it holds nothing but
//! writes, which have similar lifetimes. See `journal/slabs.md`.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Deserializer};

use crate::types::extent::{Content, Piece};

const SLAB_LEN: usize = 128 << 10;

/// Data longer than this many bytes gets its own allocation, because it could leave too much of a
/// slab unused.
const DATA_LEN_MAX: usize = SLAB_LEN / 8;

thread_local! {
    /// The unused end of the slab that is being filled.
    static CURRENT_SLAB: RefCell<BytesMut> = RefCell::default();
}

/// A [`Content`] whose data is still in the receive buffer.
#[derive(Deserialize)]
enum Borrowed<'a> {
    Data(&'a [u8]),
    Zero(u64),
    Lost(u64),
}

/// Deserialises a [`Piece`] and copies its data into a slab.
pub(crate) fn piece<'de, D: Deserializer<'de>>(from: D) -> Result<Piece, D::Error> {
    let (offset, content) = Deserialize::deserialize(from)?;
    let content = match content {
        Borrowed::Data(data) => Content::Data(copy_to_slab(data)),
        Borrowed::Zero(len) => Content::Zero(len),
        Borrowed::Lost(len) => Content::Lost(len),
    };
    Ok(Piece { offset, content })
}

fn copy_to_slab(data: &[u8]) -> Bytes {
    if data.len() > DATA_LEN_MAX {
        return Bytes::copy_from_slice(data);
    }
    CURRENT_SLAB.with_borrow_mut(|slab| {
        if slab.capacity() < data.len() {
            *slab = BytesMut::with_capacity(SLAB_LEN);
        }
        slab.extend_from_slice(data);
        slab.split().freeze()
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
