//! Asks the processor for memory ahead of its use. The data of writes sweeps a lane's cache within a
//! round trip, and misses that overlap take little longer than one.

use std::collections::{BTreeMap, VecDeque};

const LINE: usize = 64;

/// Starts to load `value` into the cache, but not what it points to. It has no other effect.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_start(value, size_of_val(value));
}

/// The same for its first `len` bytes. A constant length takes no loop.
#[inline(always)]
pub(crate) fn prefetch_start<T: ?Sized>(value: &T, len: usize) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for line in 0..len.div_ceil(LINE) {
        prefetch_line(start.wrapping_add(line * LINE));
    }
    if len > align_of_val(value) {
        prefetch_line(start.wrapping_add(len - 1));
    }
}

/// The same for the item that a queue will give next or, if it is empty, for the start of its buffer.
#[inline(always)]
pub(crate) fn prefetch_front<T>(queue: &VecDeque<T>) {
    let front = queue.as_slices().0.as_ptr().cast::<i8>();
    (0..=size_of::<T>() / LINE).for_each(|line| prefetch_line(front.wrapping_add(line * LINE)));
}

/// The same for the place of the item that it will take next.
#[inline(always)]
pub(crate) fn prefetch_back<T>(queue: &VecDeque<T>) {
    let (front, back) = queue.as_slices();
    let end = if back.is_empty() { front } else { back }.as_ptr_range().end.cast::<i8>();
    [0, size_of::<T>() - 1].into_iter().for_each(|at| prefetch_line(end.wrapping_add(at)));
}

/// Has a queue that is empty begin again at the start of its buffer, so that it keeps to few lines.
#[inline(always)]
pub(crate) fn rewind<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() {
        queue.clear();
    }
}

/// Starts to load the keys of a small map, and its first value if that is small.
#[inline(always)]
pub(crate) fn prefetch_keys<K: Ord, V>(map: &BTreeMap<K, V>) {
    map.first_key_value().inspect(|(key, value)| {
        prefetch_start(*key, LINE);
        if size_of::<V>() < LINE {
            prefetch(*value);
        }
    });
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every such processor has the instruction, and it takes any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
