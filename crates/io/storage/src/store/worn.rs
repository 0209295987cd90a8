//! The pages of the index that reads have found to have only one good copy.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use super::heap::Address;

/// The most pages that one checkpoint rewrites for this reason. Later reads find the others again.
const WORN_MAX: usize = 1 << 14;

/// It is never saved. Reads on any thread add to it, and clones share it.
#[derive(Clone, Default)]
pub(super) struct WornPages(Arc<Mutex<BTreeSet<Address>>>);

impl WornPages {
    pub(super) fn insert(&self, page: Address) {
        let mut pages = self.lock();
        if pages.len() < WORN_MAX {
            pages.insert(page);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.lock().is_empty()
    }

    pub(super) fn take(&self) -> BTreeSet<Address> {
        std::mem::take(&mut self.lock())
    }

    fn lock(&self) -> MutexGuard<'_, BTreeSet<Address>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
