//! Gives a thread the small blocks that it has freed last, which are still in its cache.
//!
//! mimalloc first uses up all the other free blocks of a page. On a lane the data of writes has swept those
//! from the cache, so nearly every allocation waited for memory. See `journal/full-lanes.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// Small blocks are aligned to this, and their sizes are rounded up to it.
const GRAIN: usize = 16;
const SMALL_MAX: usize = 1024;

/// The most bytes that a thread keeps of one size, which makes 1 MiB in all.
const KEPT_MAX: usize = 16 << 10;

pub(super) struct Recycler;

/// Free blocks of one size. Each begins with the address of the one below it.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

struct Stacks([Stack; SMALL_MAX / GRAIN]);

thread_local! {
    static STACKS: Stacks =
        const { Stacks([const { Stack { top: Cell::new(null_mut()), bytes: Cell::new(0) } }; _]) };
}

/// The size of the block that serves `layout`, if that is small.
fn small(layout: Layout) -> Option<usize> {
    (layout.size() <= SMALL_MAX && layout.align() <= GRAIN)
        .then(|| layout.size().next_multiple_of(GRAIN))
}

/// What mimalloc is told of a block.
fn rounded(layout: Layout) -> Layout {
    small(layout).and_then(|size| Layout::from_size_align(size, GRAIN).ok()).unwrap_or(layout)
}

impl Stacks {
    fn pop(&self, size: usize) -> Option<*mut u8> {
        let stack = &self.0[size / GRAIN - 1];
        stack.bytes.set(stack.bytes.get().checked_sub(size)?);
        // SAFETY: the stack is not empty, and `push` has written an address to its top block.
        Some(stack.top.replace(unsafe { stack.top.get().cast::<*mut u8>().read() }))
    }

    /// Returns whether there was room.
    ///
    /// # Safety
    /// `block` must be a small one of this `size` that nothing uses.
    unsafe fn push(&self, size: usize, block: *mut u8) -> bool {
        let stack = &self.0[size / GRAIN - 1];
        let has_room = stack.bytes.get() + size <= KEPT_MAX;
        if has_room {
            stack.bytes.set(stack.bytes.get() + size);
            // SAFETY: the block is ours, and is large enough and aligned for an address.
            unsafe { block.cast::<*mut u8>().write(stack.top.replace(block)) };
        }
        has_room
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for size in (GRAIN..=SMALL_MAX).step_by(GRAIN) {
            while let Some(block) = self.pop(size) {
                // SAFETY: it came from mimalloc, and nothing uses it.
                unsafe { libmimalloc_sys::mi_free(block.cast()) };
            }
        }
    }
}

// SAFETY: every block comes from mimalloc with its `rounded` layout, so a small one suits any request of
// its size. A block is on at most one stack, and only between its release and its next use.
unsafe impl GlobalAlloc for Recycler {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let kept = small(layout).and_then(|size| STACKS.try_with(|it| it.pop(size)).ok()?);
        // SAFETY: the caller's layout is not empty.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up a block that was allocated for this layout.
        unsafe {
            let is_kept = |size| STACKS.try_with(|it| it.push(size, block)) == Ok(true);
            if !small(layout).is_some_and(is_kept) {
                MiMalloc.dealloc(block, rounded(layout));
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's layout is not empty.
        unsafe { MiMalloc.alloc_zeroed(rounded(layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for both layouts.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            if small(old).or(small(new)).is_none() {
                return MiMalloc.realloc(block, old, size);
            }
            let moved = self.alloc(new);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, old.size().min(size));
                self.dealloc(block, old);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn the_block_that_was_freed_last_is_used_first_and_few_are_kept() {
        let blocks = Vec::from_iter((0..1000).map(|_| black_box(Box::new([1_u8; 200]))));
        let last_kept = blocks[KEPT_MAX / 208 - 1].as_ptr().addr();
        drop(blocks);
        let next = black_box(Box::new([2_u128; 13]));
        assert_eq!(next.as_ptr().addr(), last_kept);
        assert!(last_kept.is_multiple_of(align_of::<u128>()));
    }

    #[test]
    fn contents_survive_growing_shrinking_and_a_change_of_thread() {
        let resized = |(len, mut bytes): (usize, Vec<u8>)| {
            assert!(bytes.iter().all(|it| *it == bytes.len() as u8));
            let kept = bytes[..len.min(bytes.len())].to_vec();
            bytes.resize(len, 0);
            bytes.shrink_to_fit();
            assert!(bytes.starts_with(&kept));
            bytes.fill(len as u8);
            bytes
        };
        let mut all = vec![Vec::new(); 500];
        for step in [1, 7, 3, 500, 2] {
            let lens = (0..).map(move |it| it * step % (2 * SMALL_MAX));
            all = std::thread::spawn(move || lens.zip(all).map(resized).collect()).join().unwrap();
        }
    }
}
