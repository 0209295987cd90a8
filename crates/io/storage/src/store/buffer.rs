//! The entries of one zone that wait in memory, and the lists that successive roots share.

use std::ops::{Deref, Range};
use std::sync::Arc;

use super::leaf::{Entry, Leaf};

/// The most entries that a lookup unpacks at once.
const RUN_MAX: usize = 256;

/// A slice that is never changed. Its length is known, and an empty one is cloned, without a visit
/// to the memory that it points to.
#[derive(Clone)]
pub(super) struct List<T>(Option<Arc<[T]>>);

/// The leaves of one tier of a zone, with the number of their entries.
#[derive(Clone, Default)]
pub(super) struct Leaves {
    list: List<Leaf>,
    pub(super) entries: u32,
}

/// Entries in block order, [packed](Entry::pack) relative to the start of their zone.
#[derive(Clone, Default)]
pub(super) struct Buffer(pub(super) List<u128>);

impl<T> List<T> {
    /// Whether it is a clone of `other`.
    pub(super) fn is(&self, other: &List<T>) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }
}

impl<T> Default for List<T> {
    fn default() -> List<T> {
        List(None)
    }
}

impl<T> From<Vec<T>> for List<T> {
    fn from(items: Vec<T>) -> List<T> {
        List((!items.is_empty()).then(|| items.into()))
    }
}

impl<T> Deref for List<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl From<Vec<Leaf>> for Leaves {
    fn from(leaves: Vec<Leaf>) -> Leaves {
        let entries = leaves.iter().map(|it| u32::from(it.entries)).fold(0, u32::saturating_add);
        Leaves { list: leaves.into(), entries }
    }
}

impl Deref for Leaves {
    type Target = List<Leaf>;

    fn deref(&self) -> &List<Leaf> {
        &self.list
    }
}

/// A packed entry's block, counted from the start of its zone.
pub(super) fn offset(packed: &u128) -> u64 {
    Entry::unpack(*packed, 0).block
}

impl Buffer {
    pub(super) fn of(start: u64, entries: &[Entry]) -> Buffer {
        Buffer(Vec::from_iter(entries.iter().map(|entry| entry.pack(start))).into())
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn entries(&self, start: u64) -> impl Iterator<Item = Entry> {
        self.0.iter().map(move |packed| Entry::unpack(*packed, start))
    }

    /// The first entry in `blocks`, and some of those that follow it without a gap.
    pub(super) fn run_in(&self, start: u64, blocks: Range<u64>) -> Vec<Entry> {
        let rest = &self.0[self.0.partition_point(|it| start + offset(it) < blocks.start)..];
        let first = rest.first().map_or(blocks.end, |first| start + offset(first));
        let entries = rest.iter().take(RUN_MAX).map(|packed| Entry::unpack(*packed, start));
        let run = entries.zip(first..blocks.end).take_while(|(entry, next)| entry.block == *next);
        run.map(|(entry, _)| entry).collect()
    }

    /// Adds entries, which are in block order, and passes `on_replaced` those that they replace.
    pub(super) fn add(&mut self, start: u64, new: &[Entry], mut on_replaced: impl FnMut(Entry)) {
        let (mut merged, mut rest) = (Vec::with_capacity(self.len() + new.len()), &self.0[..]);
        for entry in new {
            let below = rest.iter().take_while(|it| start + offset(it) < entry.block).count();
            merged.extend_from_slice(&rest[..below]);
            rest = &rest[below..];
            if let [old, later @ ..] = rest
                && start + offset(old) == entry.block
            {
                on_replaced(Entry::unpack(*old, start));
                rest = later;
            }
            merged.push(entry.pack(start));
        }
        merged.extend_from_slice(rest);
        self.0 = merged.into();
    }
}
