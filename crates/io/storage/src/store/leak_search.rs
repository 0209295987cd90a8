//! Finds the data blocks that a damaged index page referred to, so that they can be freed.
//!
//! Nothing else says which blocks those were. A search starts from all the data blocks and pages
//! that one root uses, less the blocks of buffered entries. It reads some of those pages at each checkpoint, is shown those that are
//! freed first, and strikes out the blocks that they refer to. What is left at the end belongs to no
//! page. A search is not saved, so a restart begins it again.

use serde::{Deserialize, Serialize, Serializer};

use super::allocator::{Allocator, Cause, Space};
use super::bitmap::Bitmap;
use super::heap::Heap;
use super::leaf::{Entry, Leaf};
use super::root::Root;
use crate::disk::{DiskError, Patience, ReadDisk};

/// The most checkpoints between two tries of the page that has postponed a search. A try may have to
/// wait for a bad sector, so they become rarer until they are this far apart.
const RETRY_PERIOD_MAX: u64 = 256;

#[derive(Clone)]
pub(super) struct LeakSearch {
    /// The data blocks to which no reference has been found.
    suspects: Bitmap,
    /// The pages that have been neither read nor freed.
    unread: Bitmap,
    /// Whether a page has been freed that was damaged after the search had read it, or that was
    /// written after the search began.
    must_repeat: bool,
}

/// The state of the search for leaked blocks. Only whether one is due is saved.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "bool")]
pub(super) enum Leaks {
    #[default]
    None,
    SearchDue,
    Searching(Box<LeakSearch>),
    /// A search could not read this page, which is in use, so many checkpoints ago. Another begins when
    /// the page can be read or is freed, or at a restart.
    Postponed(Leaf, u64),
}

impl Leaks {
    /// The state with which the checkpoint after `root` begins.
    pub(super) fn after(root: &Root, space: &Space) -> Leaks {
        match &root.leaks {
            Leaks::SearchDue => {
                let (mut suspects, unread) =
                    (space.data.bitmap().clone(), space.index.bitmap().clone());
                let buffered = root.zones().flat_map(|zone| zone.buffered());
                buffered.for_each(|entry| _ = suspects.release(entry.address));
                Leaks::Searching(Box::new(LeakSearch { suspects, unread, must_repeat: false }))
            }
            other => other.clone(),
        }
    }

    pub(super) fn are_possible(&self) -> bool {
        !matches!(self, Leaks::None)
    }

    pub(super) fn is_search_due(&self) -> bool {
        matches!(self, Leaks::SearchDue | Leaks::Searching(_))
    }

    /// Has the blocks found that may have been leaked just now.
    pub(super) fn search_again(&mut self) {
        match self {
            Leaks::None => *self = Leaks::SearchDue,
            Leaks::Searching(search) => search.must_repeat = true,
            Leaks::SearchDue | Leaks::Postponed(..) => {}
        }
    }

    /// Takes note of a page that is being freed. Its entries are `None` if it is damaged.
    pub(super) fn note_freed(&mut self, leaf: &Leaf, entries: Option<&[Entry]>) {
        match self {
            Leaks::Searching(search) => {
                let was_unread = search.strike_out(leaf, entries.unwrap_or_default());
                search.must_repeat |= entries.is_none() && !was_unread;
            }
            Leaks::Postponed(unread, _) if unread.page == leaf.page => *self = Leaks::SearchDue,
            _ if entries.is_none() => *self = Leaks::SearchDue,
            _ => {}
        }
    }

    /// Does one checkpoint's share of the search. `leaves` must be all that are still in use.
    pub(super) fn advance<'a>(
        &mut self,
        disk: &mut impl ReadDisk,
        leaves: impl Iterator<Item = &'a Leaf>,
        index: &Heap,
        data: &mut Allocator,
    ) -> Result<(), DiskError> {
        if let Leaks::Postponed(leaf, age) = self {
            *age += 1;
            let is_due = age.is_power_of_two() || age.is_multiple_of(RETRY_PERIOD_MAX);
            if is_due && leaf.read(disk, index, Patience::Brief)?.is_some() {
                *self = Leaks::SearchDue;
            }
        }
        let Leaks::Searching(search) = self else { return Ok(()) };
        let mut unread = leaves.filter(|leaf| search.unread.is_used(leaf.page));
        let due: Vec<_> = unread.by_ref().take(index.shape.free_leaves).collect();
        let is_last = unread.next().is_none();
        for leaf in due {
            let Some(entries) = leaf.read(disk, index, Patience::Normal)? else {
                // The page is in use and may yet be read, so its blocks must not be freed.
                *self = Leaks::Postponed(*leaf, 0);
                return Ok(());
            };
            search.strike_out(leaf, &entries);
        }
        if is_last {
            search.suspects.addresses().for_each(|address| data.free(address, Cause::Dropped));
            *self = if search.must_repeat { Leaks::SearchDue } else { Leaks::None };
        }
        Ok(())
    }
}

impl LeakSearch {
    /// Returns whether the page was unread.
    fn strike_out(&mut self, leaf: &Leaf, entries: &[Entry]) -> bool {
        entries.iter().for_each(|entry| _ = self.suspects.release(entry.address));
        self.unread.release(leaf.page)
    }
}

impl From<bool> for Leaks {
    fn from(are_possible: bool) -> Leaks {
        if are_possible { Leaks::SearchDue } else { Leaks::None }
    }
}

impl Serialize for Leaks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.are_possible().serialize(serializer)
    }
}
