//! Slab allocation for the data of writes as they are decoded.
//!
//! A node keeps that data until the next checkpoint, so it always goes to memory that is not in the
//! CPU's cache. Placing writes end to end lets the CPU prefetch that memory, and one allocation
//! serves many writes. A slab is freed only when all its contents are, so it holds nothing but
//! writes, which have similar lifetimes. See `journal/slabs.md`.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};

use crate::util::prefetch::prefetch;

const SLAB_LEN: usize = 128 << 10;

/// So many bytes are fetched for the next write, while its message is opened and decoded.
const PREFETCHED: usize = 4 << 10;

/// Data longer than this many bytes gets its own allocation, because it could leave too much of a
/// slab unused.
const DATA_LEN_MAX: usize = SLAB_LEN / 8;

thread_local! {
    /// The unused end of the slab that is being filled.
    static CURRENT_SLAB: RefCell<BytesMut> = RefCell::default();
}

/// A lane's own slab. In one that lanes shared, the rare writes of a quiet lane would each keep a whole slab
/// of a busy one's until the quiet lane's checkpoint.
#[derive(Default)]
pub struct Slab(BytesMut);

impl Slab {
    /// What this thread decodes between one call and the next goes into this slab.
    pub fn swap_with_threads(&mut self) {
        CURRENT_SLAB.with_borrow_mut(|slab| std::mem::swap(slab, &mut self.0));
    }
}

pub(super) fn copy_to_slab(data: &[u8]) -> Bytes {
    if data.len() > DATA_LEN_MAX {
        return Bytes::copy_from_slice(data);
    }
    CURRENT_SLAB.with_borrow_mut(|slab| {
        if slab.capacity() < data.len() {
            *slab = BytesMut::with_capacity(SLAB_LEN);
        }
        slab.extend_from_slice(data);
        let copy = slab.split().freeze();
        slab.spare_capacity_mut().first_chunk::<PREFETCHED>().inspect(|next| prefetch(*next));
        copy
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_lie_end_to_end_and_outlive_the_filling_of_their_slab() {
        const LEN: usize = 12 << 10;
        let kept = Vec::from_iter((0..30).map(|byte| copy_to_slab(&[byte; LEN])));
        assert!((0..30).map(|byte| vec![byte; LEN]).eq(kept.iter().cloned()));
        assert_eq!(kept[0].as_ptr_range().end, kept[1].as_ptr());
    }
}
