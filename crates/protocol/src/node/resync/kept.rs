//! Saving sectors later that a copy could not read when it had to replace them.
//!
//! No wait tells a sector that will work again from one that never will. So a resync goes on without
//! such a sector, but first has the store **keep** it: its place on the disk is not used again. The
//! copy tries to read it from time to time, saves what it gets as diverged data, and only then lets
//! the store release it, unless the operator gives it up and a last try fails. Nothing that is kept is
//! ever served.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::diverged_export::{Diverged, READ_BUDGET, is_staged, without_padding};
use super::unread_extents;
use crate::node::Step;
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::config::Timeline;
use crate::types::extent::{Extent, Piece, VOLUME_SIZE_MAX};
use crate::types::extent_set::ExtentSet;
use crate::types::ids::{GroupId, Lsn, VolumeId};
use crate::types::position::Index;
use crate::types::resync::Attempt;
use crate::types::status::Unsaved;
use crate::types::store::{Change, ImageId, KeptId, Query};
use crate::types::time::Instant;
use crate::types::validate::{Validity, in_range, require};

/// The most that one copy keeps. The blocks are those that one index page can span. A resync that
/// needs more waits until some can be read.
const BLOCKS_MAX: u64 = 1 << 18;
const RUNS_MAX: usize = 1 << 14;

/// The pause between two tries of all that is kept. It doubles while nothing can be read, because each
/// try holds up the node's other queries.
const PAUSE_MIN: Duration = Duration::from_secs(10);
const PAUSE_MAX: Duration = Duration::from_secs(320);

/// A journalled change to what a copy keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeptStep {
    /// Keeps these sectors of the image, or of the staged layer if `salvaged_at` names that.
    Keep { volume: VolumeId, salvaged_at: Option<Index>, extents: Vec<Extent> },
    /// Only these sectors of a set have yet to be saved. If there are none, the set is released.
    Narrow(KeptId, Vec<Extent>),
}

/// The sectors that one read failed on. They are saved as [`Diverged`] data of this image.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct KeptSet {
    timeline: Timeline,
    salvaged_at: Option<Index>,
    volume: VolumeId,
    unsaved: Vec<Extent>,
    /// The runs and the blocks that the store keeps, until it releases them all.
    size: (usize, u64),
}

/// A copy's durable record of what its store keeps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct Kept {
    sets: BTreeMap<KeptId, KeptSet>,
    next: KeptId,
}

fn size_of(extents: &[Extent]) -> (usize, u64) {
    (extents.len(), extents.iter().map(|it| it.blocks().end - it.blocks().start).sum())
}

impl KeptStep {
    pub(in crate::node) fn check(&self) -> Validity {
        let (KeptStep::Keep { extents, .. } | KeptStep::Narrow(_, extents)) = self;
        in_range(extents.iter().copied())?;
        require(extents.is_sorted_by(|one, next| one.end() <= next.offset), "extents overlap")
    }
}

impl Kept {
    pub(in crate::node) fn is_empty(&self) -> bool {
        self.sets.is_empty()
    }

    /// The bytes that a former copy's exports have `skipped` count as one more set, with the next id.
    pub(super) fn unsaved(&self, skipped: u64) -> Option<Unsaved> {
        let extents = self.sets.values().flat_map(|set| &set.unsaved);
        let bytes = extents.map(|it| it.end() - it.offset).fold(skipped, u64::saturating_add);
        let below = KeptId(self.next.0.saturating_add(u64::from(skipped > 0)));
        (bytes > 0).then_some(Unsaved { bytes, below })
    }

    /// Whether an order to give up the sets `below` answers a report that had skipped bytes.
    pub(super) fn covers_skipped(&self, below: KeptId) -> bool {
        below > self.next
    }

    /// `timeline` is that of the copy's image.
    pub(in crate::node) fn apply(
        &mut self,
        step: &KeptStep,
        group: GroupId,
        timeline: Timeline,
    ) -> Option<Change> {
        match step.clone() {
            KeptStep::Keep { volume, salvaged_at, extents } => {
                let (id, size, unsaved) = (self.next, size_of(&extents), extents.clone());
                self.next.0 = id.0.wrapping_add(1);
                self.sets.insert(id, KeptSet { timeline, salvaged_at, volume, unsaved, size });
                let (volume, staged) = (ImageId { group, volume }, is_staged(salvaged_at));
                Some(Change::Keep { volume, id, staged, extents })
            }
            KeptStep::Narrow(id, unsaved) if unsaved.is_empty() => {
                let volume = self.sets.remove(&id)?.volume;
                Some(Change::Release { volume: ImageId { group, volume }, id })
            }
            KeptStep::Narrow(id, unsaved) => {
                self.sets.get_mut(&id)?.unsaved = unsaved;
                None
            }
        }
    }

    pub(in crate::node) fn release_all(&self, group: GroupId) -> impl Iterator<Item = Change> {
        self.sets.iter().map(move |(&id, &KeptSet { volume, .. })| Change::Release {
            volume: ImageId { group, volume },
            id,
        })
    }

    fn has_room_for(&self, extents: &[Extent]) -> bool {
        let sizes = self.sets.values().map(|set| set.size);
        let (runs, blocks) = sizes.fold(size_of(extents), |sum, it| {
            (sum.0.saturating_add(it.0), sum.1.saturating_add(it.1))
        });
        runs <= RUNS_MAX && blocks <= BLOCKS_MAX
    }
}

/// Takes out of `wanted` what is kept of this image already. A staged layer changes under one name,
/// so nothing is taken out for that.
pub(super) fn remove_kept(
    cx: &Cx,
    volume: VolumeId,
    salvaged_at: Option<Index>,
    wanted: &mut ExtentSet,
) {
    let name = (cx.durable.timeline, salvaged_at, volume);
    let same = cx.durable.kept.sets.values().filter(|set| {
        (set.timeline, set.salvaged_at, set.volume) == name && !is_staged(salvaged_at)
    });
    same.flat_map(|set| &set.unsaved).for_each(|extent| wanted.remove(volume, *extent));
}

/// Has the store keep the lost ones of `pieces`. Returns the record that must be durable before they
/// are replaced, or `None` if the copy may keep no more.
pub(super) fn keep(
    cx: &mut Cx,
    volume: VolumeId,
    salvaged_at: Option<Index>,
    pieces: &[Piece],
) -> Option<Lsn> {
    let mut wanted = ExtentSet::default();
    pieces.iter().filter(|it| it.is_lost()).for_each(|it| wanted.insert(volume, it.extent()));
    // The rest of the image's last block is not data. The volume may have grown by the time of the save.
    if let Some(&size) = cx.durable.log.volumes().get(&volume).filter(|_| !is_staged(salvaged_at)) {
        wanted.remove(volume, Extent { offset: size, len: VOLUME_SIZE_MAX.saturating_sub(size) });
    }
    remove_kept(cx, volume, salvaged_at, &mut wanted);
    let extents = Vec::from_iter(wanted.iter().map(|(_, extent)| extent));
    if extents.is_empty() {
        // The record that has kept them may not be durable yet.
        return Some(cx.record_and_wait(Step::Probe));
    }
    let has_room = cx.durable.kept.has_room_for(&extents);
    has_room
        .then(|| cx.record_and_wait(Step::Kept(KeptStep::Keep { volume, salvaged_at, extents })))
}

enum Stage {
    Waiting,
    /// The flag is set if the read is the last try, having begun after the operator's order.
    Reading(KeptId, bool),
    /// What has been read is being saved, and these sectors are left.
    Saving(KeptId, Vec<Extent>),
}

/// The tries to read what is kept. They go through the sets in turn.
pub(super) struct KeptExport {
    /// Identifies its reads and saves.
    pub(super) id: Attempt,
    stage: Stage,
    /// The first set that has not been tried since the last pause.
    next: KeptId,
    next_read_at: Instant,
    pause: Duration,
    /// The operator has given up the sets below this one.
    given_up_below: KeptId,
}

impl KeptExport {
    pub(super) fn new(cx: &mut Cx) -> KeptExport {
        KeptExport {
            id: Attempt(cx.shared.rng.next_u32()),
            stage: Stage::Waiting,
            next: KeptId(0),
            next_read_at: cx.now + PAUSE_MIN,
            pause: PAUSE_MIN,
            given_up_below: KeptId(0),
        }
    }

    /// Begins a last try of the sets below `below`, since the disk may have been mended during the pause.
    pub(super) fn give_up(&mut self, cx: &Cx, below: KeptId) {
        let below = below.min(cx.durable.kept.next);
        if below > self.given_up_below {
            (self.given_up_below, self.next_read_at) = (below, cx.now);
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Cx) {
        if matches!(self.stage, Stage::Reading(..)) || cx.shared.diverged_saves.has_any_of(cx.group)
        {
            return;
        }
        if let Stage::Saving(id, left) = std::mem::replace(&mut self.stage, Stage::Waiting) {
            cx.record_and_wait(Step::Kept(KeptStep::Narrow(id, left)));
        }
        let sets = &cx.durable.kept.sets;
        let given_up = sets.range(..self.given_up_below).next();
        let Some((&id, set)) = given_up.or(sets.range(self.next..).next()) else {
            (self.next, self.next_read_at) = (KeptId(0), cx.now + self.pause);
            self.pause = PAUSE_MAX.min(self.pause * 2);
            return cx.wake_at(self.next_read_at);
        };
        let (volume, extents) = (set.volume, set.unsaved.clone());
        if cx.has_passed(self.next_read_at) {
            let read = Query::ReadKept { volume, id, extents, budget: READ_BUDGET };
            cx.query(read, Purpose::DivergedExport(self.id));
            self.stage = Stage::Reading(id, id < self.given_up_below);
        }
    }

    /// A sector that is lost although no read `has_failed` has a wrong checksum, and is given up. So is
    /// one that the last try has failed to read.
    pub(super) fn handle_read(&mut self, cx: &mut Cx, mut pieces: Vec<Piece>, has_failed: bool) {
        let Stage::Reading(id, is_last_try) = std::mem::replace(&mut self.stage, Stage::Waiting)
        else {
            return;
        };
        let has_failed = has_failed && !is_last_try;
        let Some(set) = cx.durable.kept.sets.get(&id) else { return };
        if has_failed && pieces.iter().all(Piece::is_lost) {
            self.next = KeptId(id.0.saturating_add(1));
            return;
        }
        let &KeptSet { timeline, salvaged_at, volume, .. } = set;
        let mut left = ExtentSet::default();
        let failed = pieces.iter().filter(|it| has_failed && it.is_lost()).map(Piece::extent);
        failed.chain(unread_extents(&set.unsaved, &pieces)).for_each(|it| left.insert(volume, it));
        self.stage = Stage::Saving(id, left.iter().map(|(_, extent)| extent).collect());
        self.pause = PAUSE_MIN;
        pieces.retain(|it| it.payload() > 0 || salvaged_at.is_none() && !it.is_lost());
        if is_staged(salvaged_at) {
            pieces = without_padding(cx, volume, pieces);
        }
        if !pieces.is_empty() {
            let (group, key) = (cx.group, cx.durable.layout.key);
            let diverged = Diverged { group, key, timeline, salvaged_at, volume, pieces };
            cx.shared.save_diverged(self.id, diverged);
        }
    }
}
