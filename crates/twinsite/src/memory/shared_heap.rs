//! Keeps the large buffers of a node or a gateway in a heap that all its threads share.
//!
//! mimalloc gives each thread pages of its own for each class of size: 512 KiB for objects above 10 KiB,
//! and 4 MiB above 84 KiB. A thread keeps those pages, and in time meets every size. A lane has sixteen
//! threads, so that comes to over 100 MiB a lane, however little is in use. The system's allocator is slower,
//! but any thread can reuse what another has freed, for any size.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::MiMalloc;

/// Objects of up to this many bytes lie in pages of only 64 KiB.
const SMALL_MAX: usize = 10 << 10;

/// The parts of writes stay with mimalloc, as small writes do. They fill most of a node's memory, and
/// with two heaps each would keep a journal's worth.
const WRITE_MAX: usize = 40 << 10;

static IS_SHARING: AtomicBool = AtomicBool::new(false);

pub(super) struct Allocator;

/// Call it before any thread is started.
pub(super) fn begin_sharing() {
    // Left alone, glibc makes up to eight arenas for each core, and maps each large buffer anew.
    #[cfg(target_env = "gnu")]
    for (option, value) in [
        (libc::M_ARENA_MAX, 4),
        (libc::M_MMAP_THRESHOLD, 32 << 20),
        (libc::M_TRIM_THRESHOLD, 32 << 20),
    ] {
        // SAFETY: it only sets a number, and any value is allowed.
        unsafe { libc::mallopt(option, value) };
    }
    IS_SHARING.store(true, Relaxed);
}

/// Gives the free pages of the shared heap back to the kernel.
pub(super) fn give_back() {
    // SAFETY: any thread may trim at any time, and only free memory is given back.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

fn may_be_shared(size: usize) -> bool {
    size > SMALL_MAX && IS_SHARING.load(Relaxed)
}

fn is_to_be_shared(size: usize) -> bool {
    may_be_shared(size) && (size > WRITE_MAX || twinsite_storage::is_reader_thread())
}

fn is_shared(object: *mut u8, layout: Layout) -> bool {
    // SAFETY: it only looks the address up, and takes any.
    may_be_shared(layout.size()) && !unsafe { libmimalloc_sys::mi_is_in_heap_region(object.cast()) }
}

// SAFETY: each call goes on to one of two sound allocators, and an object returns to the one that it came from.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let shares = is_to_be_shared(layout.size());
        // SAFETY: the caller's promises are passed on.
        unsafe { if shares { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let shares = is_to_be_shared(layout.size());
        // SAFETY: the caller's promises are passed on.
        unsafe { if shares { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) } }
    }

    unsafe fn dealloc(&self, object: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on, to the object's own allocator.
        unsafe {
            match is_shared(object, layout) {
                true => System.dealloc(object, layout),
                false => MiMalloc.dealloc(object, layout),
            }
        }
    }

    unsafe fn realloc(&self, object: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as in `dealloc`. The caller promises that `size` makes a valid layout, and a new object
        // cannot overlap one that is still allocated.
        unsafe {
            match (is_shared(object, layout), is_to_be_shared(size)) {
                (true, true) => System.realloc(object, layout, size),
                (false, false) => MiMalloc.realloc(object, layout, size),
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(object, size.min(layout.size()));
                        self.dealloc(object, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[test]
fn a_buffer_keeps_its_contents_as_it_moves_between_the_heaps() {
    let mut buffer = vec![7_u8; 2 * WRITE_MAX];
    IS_SHARING.store(true, Relaxed);
    for (len, shares) in [(1 << 20, true), (4 << 20, true), (WRITE_MAX, false), (100, false)] {
        buffer.resize(len, 7);
        buffer.shrink_to_fit();
        assert_eq!(is_shared(buffer.as_mut_ptr(), Layout::for_value(&buffer[..])), shares);
        assert!(buffer.iter().all(|byte| *byte == 7));
    }
}
