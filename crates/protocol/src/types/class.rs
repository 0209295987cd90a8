//! The two classes of request, small and bulk. They have separate queues, so that small requests do
//! not wait behind bulk ones.

use std::ops::{Index, IndexMut};

/// A long write travels in parts of this many bytes. One takes a quarter of a millisecond on a 1
/// Gb/s link.
pub const BULK_PART: u64 = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    Small,
    Bulk,
}

impl Class {
    pub(crate) const BOTH: [Class; 2] = [Class::Small, Class::Bulk];

    /// The class of a request that carries `payload` bytes. A database's largest page is still
    /// small.
    pub fn of(payload: u64) -> Class {
        if payload <= 16 << 10 { Class::Small } else { Class::Bulk }
    }
}

impl<T> Index<Class> for [T; 2] {
    type Output = T;

    fn index(&self, class: Class) -> &T {
        &self[class as usize]
    }
}

impl<T> IndexMut<Class> for [T; 2] {
    fn index_mut(&mut self, class: Class) -> &mut T {
        &mut self[class as usize]
    }
}
