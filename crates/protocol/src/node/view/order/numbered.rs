//! The writes that the sequencer has lately numbered, and whether another can go beneath them.

use std::collections::VecDeque;
use std::time::Duration;

use super::Entered;
use crate::log::{Place, Write};
use crate::mutants::{self, Mutant};
use crate::node::shared::Sender;
use crate::types::extent::Extent;
use crate::types::extent_set::ExtentSet;
use crate::types::ids::VolumeId;
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::util::prefetch::{prefetch_back, prefetch_front};

/// A write is kept for at least this long after it has committed. One with an older mark goes on top.
const LIFE: Duration = Duration::from_millis(25);

pub(super) struct Logged {
    index: Index,
    volume: VolumeId,
    pub(super) extent: Extent,
    pub(super) entered: Entered,
    /// The sectors that it really writes, unless that is all.
    kept: Option<Box<[Extent]>>,
}

/// The windows bound the writes that have not committed, and the rate of writes the others.
pub(super) struct Numbered {
    /// The oldest first.
    writes: VecDeque<Logged>,
    /// Nothing is known of the writes up to this one.
    forgotten: Index,
    /// The next to be forgotten, and since when they have been committed.
    due: (Index, Instant),
}

impl Numbered {
    pub(super) fn new(end: Index) -> Numbered {
        Numbered { writes: VecDeque::new(), forgotten: end, due: (end, Instant(0)) }
    }

    #[inline]
    pub(super) fn prefetch(&self) {
        prefetch_front(&self.writes);
        prefetch_back(&self.writes);
    }

    pub(super) fn note(&mut self, index: Index, write: &Write, entered: Entered) {
        let kept = write.place.as_deref().and_then(Place::kept).map(Box::from);
        let (volume, extent) = (write.volume, write.piece.extent());
        self.writes.push_back(Logged { index, volume, extent, entered, kept });
    }

    /// The writes above `mark` that overlap `write`, the newest first, if all are known.
    pub(super) fn overlapping(
        &self,
        write: &Write,
        mark: Index,
    ) -> Option<impl Iterator<Item = &Logged> + Clone> {
        let (volume, extent) = (write.volume, write.piece.extent());
        let above = self.writes.iter().rev().take_while(move |it| it.index > mark);
        let all = above.filter(move |it| it.volume == volume && it.extent.overlaps(extent));
        (mark >= self.forgotten).then_some(all)
    }

    /// The place of a forwarded write, if it needs no word of its own gateway: each sector that a logged
    /// rival names must have been written last by one of the `confirmed`.
    pub(super) fn place(
        &self,
        write: &Write,
        entered: Entered,
        mark: Index,
        confirmed: &[Sender],
    ) -> Option<Option<Box<Place>>> {
        let (volume, extent) = (write.volume, write.piece.extent());
        let all = self.overlapping(write, mark)?;
        let mut rivals = all.clone().filter(|it| it.entered != entered);
        if confirmed.is_empty() {
            return rivals.next().is_none().then_some(None);
        }
        let mut contested = ExtentSet::default();
        for rival in rivals {
            let offset = rival.extent.offset.max(extent.offset);
            let len = rival.extent.end().min(extent.end()) - offset;
            contested.insert(volume, Extent { offset, len });
        }
        if contested.is_empty() {
            return Some(None);
        }
        let kept = contested.gaps(volume, extent);
        for last in all {
            let written = last.kept.as_deref().unwrap_or(std::slice::from_ref(&last.extent));
            match last.entered {
                _ if written.iter().all(|it| contested.within(volume, *it).next().is_none()) => {}
                Entered::Here(sender) if confirmed.contains(&sender) => {
                    contested.remove(volume, last.extent);
                    if contested.is_empty() {
                        return Some(Some(Box::new(Place::Beneath { cover: last.index, kept })));
                    }
                }
                Entered::At(_) if mutants::active(Mutant::AnyRivalIsACover) => {}
                Entered::Here(_) | Entered::At(_) => return None,
            }
        }
        None
    }

    #[inline]
    pub(super) fn forget_old(&mut self, now: Instant, committed: Index) {
        if now >= self.due.1 + LIFE {
            let (last, _) = std::mem::replace(&mut self.due, (committed, now));
            self.forget_up_to(last);
        }
    }

    #[inline(never)]
    pub(super) fn forget_up_to(&mut self, last: Index) {
        while let Some(old) = self.writes.pop_front_if(|it| it.index <= last) {
            self.forgotten = old.index;
        }
        if self.writes.capacity() > 8 * self.writes.len() {
            self.writes.shrink_to(2 * self.writes.len());
        }
    }
}
