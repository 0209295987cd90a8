//! The pages of the index that hosts have read lately. With one of those, a read of the disk takes one
//! request instead of two.
//!
//! A page is found by its whole [`Leaf`], which includes its checksum, so nothing here can go stale.

use std::sync::{Arc, Mutex, MutexGuard};

use super::leaf::{Entry, Leaf};
use crate::geometry::Shape;

type Slot = Option<(Leaf, Arc<[Entry]>)>;

/// Each page has one slot, which it shares with others. Clones share the slots.
#[derive(Clone)]
pub(super) struct PageCache(Arc<[Mutex<Slot>]>);

impl PageCache {
    pub(super) fn new(shape: Shape) -> PageCache {
        PageCache((0..shape.cached_pages()).map(|_| Mutex::default()).collect())
    }

    pub(super) fn get(&self, leaf: &Leaf) -> Option<Arc<[Entry]>> {
        self.slot(leaf).as_ref().filter(|(held, _)| held == leaf).map(|(_, all)| all.clone())
    }

    pub(super) fn insert(&self, leaf: &Leaf, entries: Arc<[Entry]>) {
        let _freed_after_the_lock = self.slot(leaf).replace((*leaf, entries));
    }

    fn slot(&self, leaf: &Leaf) -> MutexGuard<'_, Slot> {
        let slot = &self.0[(leaf.page.0 % self.0.len() as u64) as usize];
        slot.lock().expect("nothing panics while it is held")
    }
}
