//! Which sectors are still what an absent replica had when it left, and in which of its images.
//!
//! A source that has lost such a sector tells the joiner where to read it. The record follows from the log
//! alone, and says nothing of what has been copied. So it outlasts a resync that begins again, and a
//! member that is admitted later inherits it with the dirty blocks.
//!
//! It has two parts. The entries that were **in flight** as the replica left are listed, because only that
//! replica knows how many of them it has. For the rest, each image has the sectors written to it, on top of
//! the [`Parent`] that it began as.
//!
//! Before version 20 it is kept in memory only. A member that lacks it [recalls](Ancestry::recall) most of it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::blocks::{BlockKind, DirtyBlocks};
use super::dirty_map::DirtyMap;
use super::writes::Writes;
use crate::log::snapshots::Link;
use crate::log::{Applied, Log};
use crate::mutants::{self, Mutant};
use crate::types::config::{LogPoint, Timeline};
use crate::types::extent::{Extent, VOLUME_SIZE_MAX};
use crate::types::extent_set::ExtentSet;
use crate::types::ids::VolumeId;
use crate::types::position::{Index, Position, View};
use crate::types::resync::Lineage;
use crate::types::validate::{Validate, Validity, in_range};

/// Entries beyond this many events count as later ones. The members' windows are far smaller.
const IN_FLIGHT_MAX: usize = 1 << 17;

/// What an entry that was in flight did.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Wrote(VolumeId, Extent),
    /// The first image was given the contents of the second, or was created empty.
    Became(VolumeId, Option<VolumeId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Parent {
    /// A snapshot that has been taken since, and has a parent of its own.
    Layer(VolumeId),
    /// An image as it was after the entries in flight.
    Origin(VolumeId),
    Empty,
}

/// The written sectors themselves are [kept with the dirty blocks](DirtyBlocks::writes).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    /// The last entry that was committed when the replica left.
    left_at: LogPoint,
    /// The last view that the replica may have been in.
    last_view: View,
    in_flight: Vec<(Position, Event)>,
    /// The first entry that has changed an image, and was not in flight.
    first_later: Option<Index>,
    /// An image that is not listed is its own origin.
    parents: BTreeMap<VolumeId, Parent>,
    /// While only writes happen, the blocks that were written whole need no map of their own, which would
    /// cost each write an insertion. They are the dirty blocks, but for these.
    not_whole: Option<DirtyMap>,
}

impl Ancestry {
    /// The record for a replica that leaves now.
    pub(crate) fn begin(timeline: Timeline, log: &Log) -> Ancestry {
        Ancestry {
            left_at: LogPoint { timeline, index: log.committed().index },
            last_view: log.end().view,
            in_flight: Vec::new(),
            first_later: None,
            parents: BTreeMap::new(),
            not_whole: Some(DirtyMap::default()),
        }
    }

    /// The record that follows from the blocks that are `dirty` since `left_at`, or have been `sent` and not
    /// staged. Those do not show which writes were in flight, nor what a `restored` volume began as.
    pub(crate) fn recall(
        (timeline, left_at): (Timeline, Position),
        log: &Log,
        dirty: &mut DirtyBlocks,
        sent: impl Iterator<Item = (VolumeId, Extent)>,
        is_restored: impl Fn(VolumeId) -> bool,
    ) -> Ancestry {
        let mut whole = dirty.of(BlockKind::Data).clone();
        whole.insert_all(dirty.of(BlockKind::Zeros));
        sent.for_each(|(image, extent)| whole.insert(image, extent));
        let (mut writes, mut parents) = (Writes::default(), BTreeMap::new());
        let mut first_later =
            Some(log.committed().index).filter(|it| *it > left_at.index).map(Index::next);
        for &volume in log.volumes().keys() {
            for Link { image, parent, level } in log.snapshots().chain(volume) {
                for run in dirty.sectors.within(image, Extent { offset: 0, len: VOLUME_SIZE_MAX }) {
                    whole.remove(image, run);
                    writes.insert_sectors(image, run);
                }
                let Some(parent) = parent.filter(|_| level > left_at.index) else { continue };
                // A replica that has this snapshot may have written to the volume since.
                first_later = first_later.min(Some(level));
                if is_restored(volume) {
                    parents.insert(parent, Parent::Empty);
                } else {
                    parents.entry(parent).or_insert(Parent::Origin(volume));
                    parents.insert(image, Parent::Layer(parent));
                }
            }
            parents.extend(is_restored(volume).then_some((volume, Parent::Empty)));
        }
        writes.whole = whole;
        dirty.writes = writes;
        Ancestry {
            left_at: LogPoint { timeline, index: left_at.index },
            last_view: left_at.view,
            in_flight: Vec::new(),
            first_later,
            parents,
            not_whole: None,
        }
    }

    pub(crate) fn map_mut(&mut self) -> Option<&mut DirtyMap> {
        self.not_whole.as_mut()
    }

    /// It must be called before anything but a write changes the dirty blocks.
    pub(crate) fn detach(&mut self, dirty: &mut DirtyBlocks) {
        if let Some(not_whole) = self.not_whole.take() {
            let mut whole = dirty.of(BlockKind::Data).clone();
            whole.insert_all(dirty.of(BlockKind::Zeros));
            whole.remove_all(&not_whole);
            dirty.writes.whole = whole;
        }
    }

    /// Lists the event, if the entry at `at` was in flight.
    fn lists(&mut self, at: Position, event: Event) -> bool {
        let is_new_entry = self.in_flight.last().is_none_or(|(last, _)| *last != at);
        if at.view > self.last_view || is_new_entry && self.in_flight.len() >= IN_FLIGHT_MAX {
            self.first_later.get_or_insert(at.index);
        }
        self.in_flight.extend(self.first_later.is_none().then_some((at, event)));
        self.first_later.is_none()
    }

    /// Accounts for a write whose blocks have yet to be marked as `dirty`.
    pub(crate) fn note_written(
        &mut self,
        at: Position,
        (volume, extent): (VolumeId, Extent),
        dirty: &mut DirtyBlocks,
    ) {
        if self.lists(at, Event::Wrote(volume, extent)) {
            return self.not_whole.iter_mut().for_each(|it| it.insert(volume, extent));
        }
        for part in extent.parts_of_blocks() {
            dirty.writes.insert_sectors(volume, part);
            if let Some(not_whole) =
                self.not_whole.as_mut().filter(|_| !dirty.touches(volume, part))
            {
                not_whole.insert(volume, part);
            }
        }
        match (extent.whole_blocks(), &mut self.not_whole) {
            (None, _) => {}
            (Some(whole), Some(not_whole)) => not_whole.remove(volume, whole),
            (Some(whole), None) => dirty.writes.whole.insert(volume, whole),
        }
    }

    /// Accounts for any other entry, before the `dirty` blocks do.
    pub(crate) fn note_applied(&mut self, applied: &Applied, log: &Log, dirty: &mut DirtyBlocks) {
        let (mut given, mut gone) = (Vec::new(), BTreeSet::new());
        match applied {
            Applied::Created(volume) => given.push((*volume, None)),
            Applied::Cloned(volume, image) => given.push((*volume, Some(*image))),
            Applied::RolledBack(all) => given.extend(all.iter().map(|it| (it.0, Some(it.1)))),
            Applied::Deleted(volume, images) => gone.extend(images.iter().chain([volume])),
            Applied::Moved(moves) => {
                for it in moves {
                    match it.from == it.volume {
                        true => given.push((it.to, Some(it.volume))),
                        false => _ = gone.insert(it.from),
                    }
                }
            }
            _ => return,
        }
        if !gone.is_empty() || given.iter().any(|(_, from)| from.is_some()) {
            self.detach(dirty);
        }
        for (image, from) in given {
            if self.lists(log.committed(), Event::Became(image, from)) {
                continue;
            }
            let parent = match from {
                None => Parent::Empty,
                Some(volume) if matches!(applied, Applied::Moved(_)) => {
                    dirty.writes.add_layer(volume, image);
                    dirty.writes.remove_layer(volume);
                    let older = self.parents.insert(volume, Parent::Layer(image));
                    match mutants::active(Mutant::ForgetSectorsAtSnapshot) {
                        true => Parent::Empty,
                        false => older.unwrap_or(Parent::Origin(volume)),
                    }
                }
                Some(snapshot) => {
                    dirty.writes.remove_layer(image);
                    let is_layer = self.parents.contains_key(&snapshot);
                    if is_layer { Parent::Layer(snapshot) } else { Parent::Origin(snapshot) }
                }
            };
            self.parents.insert(image, parent);
        }
        self.remove(&gone, dirty);
    }

    /// Gives what was written to the images that are `gone` to those that lie on them.
    fn remove(&mut self, gone: &BTreeSet<VolumeId>, dirty: &mut DirtyBlocks) {
        let removed = gone.iter().filter_map(|it| Some((*it, self.parents.remove(it)?)));
        let removed = BTreeMap::from_iter(removed);
        for (child, parent) in self.parents.iter_mut().take_while(|_| !removed.is_empty()) {
            for _ in 0..removed.len() {
                let Parent::Layer(layer) = *parent else { break };
                let Some(older) = removed.get(&layer) else { break };
                dirty.writes.add_layer(layer, *child);
                *parent = *older;
            }
        }
        gone.iter().for_each(|image| dirty.writes.remove_layer(*image));
    }

    /// The last entry that was in flight and has been applied, if an earlier view has left it to this one.
    pub(crate) fn last_in_flight(&self, log: &Log) -> Option<Position> {
        self.in_flight.last().map(|(at, _)| *at).filter(|at| at.view < log.end().view)
    }

    /// What the joiner must know in order to supply sectors.
    pub(crate) fn lineage(&self) -> Lineage {
        let views = self.in_flight.chunk_by(|one, next| one.0.view == next.0.view);
        let late = self.parents.values().filter_map(|parent| match parent {
            Parent::Origin(origin) => Some(*origin),
            Parent::Layer(_) | Parent::Empty => None,
        });
        let early = self.in_flight.iter().filter_map(|(_, event)| match event {
            Event::Became(_, from) => *from,
            Event::Wrote(..) => None,
        });
        Lineage {
            committed: views.filter_map(|it| Some(it.last()?.0)).collect(),
            origins: late.chain(early).collect(),
        }
    }

    /// Those of the `lost` sectors of `image` that a replica has whose store is at `theirs`, and its
    /// image that has them.
    pub(crate) fn unchanged(
        &self,
        (mut image, lost): (VolumeId, &[Extent]),
        theirs: LogPoint,
        (log, dirty): (&Log, &DirtyBlocks),
    ) -> Option<(VolumeId, Vec<Extent>)> {
        let end = self.first_later.unwrap_or(log.committed().index.next());
        if theirs.timeline != self.left_at.timeline
            || !(self.left_at.index..end).contains(&theirs.index)
            || self.not_whole.is_some()
        {
            return None;
        }
        let (key, mut sectors) = (image, ExtentSet::default());
        lost.iter().for_each(|extent| sectors.insert(key, *extent));
        // A peer may have sent a cycle.
        for depth in (0..=self.parents.len()).rev() {
            let written = lost.iter().flat_map(|extent| dirty.writes.within(image, *extent));
            written.for_each(|extent| sectors.remove(key, extent));
            match self.parents.get(&image) {
                Some(Parent::Layer(layer)) if depth > 0 => image = *layer,
                Some(Parent::Origin(origin)) => {
                    image = *origin;
                    break;
                }
                None => break,
                Some(_) => return None,
            }
        }
        let missed = self.in_flight.iter().rev().take_while(|(at, _)| at.index > theirs.index);
        for (_, event) in missed {
            match *event {
                Event::Wrote(volume, extent) if volume == image => sectors.remove(key, extent),
                Event::Became(given, from) if given == image => image = from?,
                Event::Wrote(..) | Event::Became(..) => {}
            }
        }
        let extents = Vec::from_iter(sectors.iter().map(|(_, extent)| extent));
        (!extents.is_empty()).then_some((image, extents))
    }
}

impl Validate for Ancestry {
    fn validate(&self) -> Validity {
        let Ancestry { left_at, last_view: _, in_flight, first_later, parents: _, not_whole } =
            self;
        left_at.validate().and(first_later.validate()).and(not_whole.validate())?;
        in_flight.iter().try_for_each(|(at, event)| match event {
            Event::Wrote(_, extent) => at.validate().and(in_range([*extent])),
            Event::Became(..) => at.validate(),
        })
    }
}

#[cfg(test)]
mod tests;
