//! Repairing sectors that failed their checksum with data fetched from another member.
//!
//! The other member treats the fetch like a read, so its answer reflects every entry that had been
//! applied here when the fetch was sent. Sectors that an entry has written here since then, or that
//! an unapplied entry will write, are left out of the repair. For those the answer could be older
//! than this replica's image, or newer than its applied log.
//!
//! The other member may have lost a sector since this one got it back. So a sector that is repaired
//! or written leaves the repairs that wait too, and does not count as lost in the answer to an
//! earlier query.
//!
//! No repair is silently lost when a view ends. The scrub waits for its repairs and then checks
//! them, a resync keeps its unconfirmed sectors in the durable state, and a gateway resends its
//! read. What no member could supply is [recorded](crate::node::lacking), and asked for again when a
//! copy returns.

use std::collections::VecDeque;

use super::OpenView;
use crate::gateway::Failure;
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::shared::{Caller, Cx};
use crate::types::extent::{BLOCK, Extent, Piece};
use crate::types::ids::{NodeId, VolumeId};
use crate::types::log::Entry;
use crate::types::store::Digests;
use crate::util::extent_set::ExtentSet;
use crate::wire::message::{PART_MAX, Reply, ViewMessage};

/// A read may queue a repair only while fewer than this many are queued. The scrub and the resyncs
/// add only a few at a time.
const JOBS_MAX: usize = 1024;

/// Sectors that failed their checksum here, at most [`PART_MAX`] bytes of them.
pub(in crate::node) type Damage = (VolumeId, Vec<Extent>);

/// One repair, for which the other members are asked one after another.
struct Job {
    /// The read that waits for the repair, if any.
    caller: Option<Caller>,
    volume: VolumeId,
    /// The sectors that no member asked so far could supply, and that no entry has written since.
    extents: Vec<Extent>,
    /// How many members have been asked.
    tried: usize,
    /// Whether any of the sectors has been repaired or changed, so that the read is worth retrying.
    changed: bool,
}

impl Job {
    /// Leaves the sectors that `entry` changes out of the job.
    fn exclude(&mut self, entry: &Entry) {
        if !self.extents.iter().any(|extent| entry.affects(self.volume, *extent)) {
            return;
        }
        self.changed = true;
        self.extents = match entry {
            Entry::Write(write) => {
                self.extents.iter().flat_map(|it| it.without(write.piece.extent())).collect()
            }
            _ => Vec::new(),
        };
    }

    /// Leaves sectors that another job has repaired out of this one.
    fn exclude_repaired(&mut self, volume: VolumeId, repaired: &ExtentSet) {
        let is_repaired = |extent: &Extent| repaired.within(volume, *extent).next().is_some();
        if self.volume == volume && self.extents.iter().any(is_repaired) {
            self.changed = true;
            self.extents = self.extents.iter().flat_map(|it| repaired.gaps(volume, *it)).collect();
        }
    }
}

/// A queue of repairs. Only the first is in progress.
#[derive(Default)]
pub(super) struct Repairer {
    jobs: VecDeque<Job>,
}

impl Repairer {
    /// Excludes the sectors of an entry that is about to be applied from every repair.
    pub(super) fn exclude_written(&mut self, entry: &Entry) {
        self.jobs.iter_mut().for_each(|job| job.exclude(entry));
    }

    pub(super) fn close(self, cx: &mut Cx) {
        for caller in self.jobs.into_iter().filter_map(|job| job.caller) {
            cx.reply(caller, Reply::Retry);
        }
    }
}

impl OpenView {
    /// Repairs the sectors that a read found damaged, and then tells the gateway to retry the read.
    pub(super) fn repair_for(&mut self, cx: &mut Cx, caller: Caller, damage: Damage) {
        match self.established && self.repairer.jobs.len() < JOBS_MAX {
            true => self.add_job(cx, Some(caller), damage),
            false => cx.reply(caller, Reply::Retry),
        }
    }

    /// Queues a repair. The view must be established, since a member that has not entered it
    /// ignores the fetch.
    fn add_job(&mut self, cx: &mut Cx, caller: Option<Caller>, (volume, extents): Damage) {
        self.repairer.jobs.push_back(Job { caller, volume, extents, tried: 0, changed: false });
        if self.repairer.jobs.len() == 1 {
            self.fetch_next(cx);
        }
    }

    /// Repairs what a step of the scrub found. The step was committed, so every member is in the
    /// view.
    pub(super) fn repair_blocks(
        &mut self,
        cx: &mut Cx,
        volume: VolumeId,
        digests: &Digests,
        written: &ExtentSet,
    ) {
        let lost = digests.blocks.iter().filter(|(_, fingerprint)| fingerprint.is_none());
        let lost = lost.take(if mutants::active(Mutant::DropRepairs) { 1 } else { usize::MAX });
        let lost: Vec<_> = lost.map(|(block, _)| Extent::of_blocks(*block..block + 1)).collect();
        for extents in lost.chunks((PART_MAX / BLOCK) as usize) {
            let extents = extents.iter().flat_map(|extent| written.gaps(volume, *extent));
            self.add_job(cx, None, (volume, extents.collect()));
        }
    }

    /// Whether a repair is queued that no read waits for.
    pub(in crate::node) fn has_background_repair(&self) -> bool {
        self.repairer.jobs.iter().any(|job| job.caller.is_none())
    }

    /// Records the lost sectors in what was read for another member, so that they are repaired too.
    pub(super) fn note_damage(
        &mut self,
        cx: &mut Cx,
        volume: VolumeId,
        pieces: &[Piece],
        written: &ExtentSet,
    ) {
        let rescrub = cx.durable.rescrub;
        let lost = pieces.iter().filter(|piece| piece.is_lost()).map(Piece::extent);
        cx.note_lacking(volume, lost.flat_map(|extent| written.gaps(volume, extent)).collect());
        self.follows_layout &= cx.durable.rescrub == rescrub;
    }

    /// A member that is alone keeps its unasked sectors until there is another member to ask.
    fn next_unasked(&self, cx: &Cx) -> Option<Damage> {
        self.others.first().and_then(|_| cx.durable.lacking.next_unasked())
    }

    /// Repairs the damage that `next` returns, and then the sectors that this copy is known to
    /// lack. At most one background repair is queued at a time.
    pub(in crate::node) fn repair_in_background(
        &mut self,
        cx: &mut Cx,
        mut next: impl FnMut(&Cx) -> Option<Damage>,
    ) {
        while self.established
            && !self.has_background_repair()
            && let Some(damage) = next(cx).or_else(|| self.next_unasked(cx))
        {
            self.add_job(cx, None, damage);
        }
    }

    /// Adds the queued repairs to `unrepaired`, for a later view. Those of reads are added only up
    /// to [`JOBS_MAX`], since the reads are resent anyway.
    pub(in crate::node) fn save_unfinished_repairs(&self, unrepaired: &mut Vec<Damage>) {
        for job in &self.repairer.jobs {
            let damage = (job.volume, job.extents.clone());
            if (job.caller.is_none() || unrepaired.len() < JOBS_MAX)
                && !unrepaired.contains(&damage)
            {
                unrepaired.push(damage);
            }
        }
    }

    fn fetch_next(&mut self, cx: &mut Cx) {
        while let Some(job) = self.repairer.jobs.front() {
            if let Some(member) = self.others.get(job.tried).filter(|_| !job.extents.is_empty()) {
                let fetch = ViewMessage::Fetch { volume: job.volume, extents: job.extents.clone() };
                return self.send(cx, *member, fetch);
            }
            self.finish_job(cx);
        }
    }

    fn finish_job(&mut self, cx: &mut Cx) {
        let Some(Job { caller, volume, extents, changed, .. }) = self.repairer.jobs.pop_front()
        else {
            return;
        };
        let is_known = |extent: &Extent| cx.durable.lacking.is_unavailable(volume, *extent);
        let is_awaited = cx.durable.dirty_logs.values().any(|it| it.bad_sectors.has_unconfirmed());
        if !extents.iter().all(|extent| is_known(extent) && !is_awaited) {
            cx.record(Step::LostEverywhere(volume, extents));
        }
        if let Some(caller) = caller {
            cx.reply(caller, if changed { Reply::Retry } else { Reply::Failed(Failure::Lost) });
        }
    }

    /// Handles a member's answer to a fetch, and returns the bytes repaired.
    pub(in crate::node) fn repair(&mut self, cx: &mut Cx, from: NodeId, pieces: Vec<Piece>) -> u64 {
        let job = self.repairer.jobs.front_mut();
        let Some(job) = job.filter(|job| self.others.get(job.tried) == Some(&from)) else {
            return 0;
        };
        cx.durable.log.unapplied().for_each(|(_, entry)| job.exclude(entry));
        let exists = cx.durable.log.volumes().contains_key(&job.volume);
        let wanted =
            |piece: &Piece| Vec::from_iter(job.extents.iter().filter_map(|it| piece.clip(*it)));
        let (lost, good): (Vec<_>, Vec<_>) =
            pieces.iter().filter(|_| exists).flat_map(wanted).partition(Piece::is_lost);
        let repaired = good.iter().map(|piece| piece.extent().len).sum();
        job.changed |= repaired > 0 || !exists;
        job.extents = lost.iter().map(Piece::extent).collect();
        job.tried += 1;
        if repaired > 0 {
            let (volume, mut sectors) = (job.volume, ExtentSet::default());
            good.iter().for_each(|piece| sectors.insert(volume, piece.extent()));
            let waiting = self.repairer.jobs.iter_mut().skip(1);
            waiting.for_each(|job| job.exclude_repaired(volume, &sectors));
            cx.record(Step::Repair(volume, good));
        }
        self.fetch_next(cx);
        repaired
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::extent::{Content, SECTOR};
    use crate::types::ids::{GatewayId, Incarnation};
    use crate::types::log::{Origin, RequestId, Write};

    #[test]
    fn a_write_takes_only_its_own_sectors_out_of_a_repair() {
        let (volume, extents) =
            (VolumeId(1), vec![Extent::of_blocks(0..1), Extent::of_blocks(5..6)]);
        let job = Job { caller: None, volume, extents, tried: 0, changed: false };
        let mut repairer = Repairer { jobs: [job].into() };
        let origin = Origin {
            gateway: GatewayId(0),
            incarnation: Incarnation(0),
            id: RequestId(1),
            low_water: RequestId(0),
            fingerprint: Default::default(),
        };
        let piece = Piece { offset: SECTOR, content: Content::Zero(SECTOR) };
        let write =
            Write { origin, volume, token: Default::default(), piece, first: true, place: None };
        repairer.exclude_written(&Entry::Write(write));

        let before = Extent { offset: 0, len: SECTOR };
        let after = Extent { offset: 2 * SECTOR, len: BLOCK - 2 * SECTOR };
        assert_eq!(repairer.jobs[0].extents, [before, after, Extent::of_blocks(5..6)]);
    }
}
