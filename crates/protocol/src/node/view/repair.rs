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
use std::time::Duration;

use super::OpenView;
use crate::log::Entry;
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::shared::{Caller, Cx};
use crate::types::extent::{BLOCK, Extent, Piece};
use crate::types::extent_set::ExtentSet;
use crate::types::ids::{NodeId, VolumeId};
use crate::types::outcome::Failure;
use crate::types::store::Digests;
use crate::types::time::Instant;
use crate::types::validate::PART_MAX;
use crate::wire::message::{FetchId, Reply, ViewMessage};

/// A read may queue a repair only while fewer than this many are queued. The scrub and the resyncs
/// add only a few at a time.
const JOBS_MAX: usize = 1024;

/// The most repairs that one shard has in progress. With only one, hosts could read no more than
/// [`PART_MAX`] bytes of a rotten copy in each round trip.
const IN_PROGRESS_MAX: usize = 8;

/// An answer that takes longer than this shows that the fetches queue, and so delay the hosts' writes.
const FETCH_TIME_MAX: Duration = Duration::from_millis(100);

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
    /// Whether a [write-back](super::write_back) waits for it.
    is_for_write_back: bool,
}

impl Job {
    fn new(caller: Option<Caller>, (volume, extents): Damage) -> Job {
        Job { caller, volume, extents, tried: 0, changed: false, is_for_write_back: false }
    }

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

    fn bytes(&self) -> u64 {
        self.extents.iter().map(|extent| extent.len).sum()
    }

    fn overlaps(&self, other: &Job) -> bool {
        let overlaps = |ours: &Extent| other.extents.iter().any(|theirs| ours.overlaps(*theirs));
        self.volume == other.volume && self.extents.iter().any(overlaps)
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

/// A fetch that has not been answered.
struct Fetch {
    id: FetchId,
    sent: Instant,
    bytes: u64,
}

/// A queue of repairs.
#[derive(Default)]
pub(super) struct Repairer {
    /// The jobs that wait for an answer, each with its fetch. No two overlap.
    in_progress: Vec<(Fetch, Job)>,
    waiting: VecDeque<Job>,
    last_fetch: FetchId,
    /// How many bytes more than [`PART_MAX`] may be fetched at once.
    extra_bytes: u64,
}

impl Repairer {
    pub(super) fn is_idle(&self) -> bool {
        self.jobs().next().is_none()
    }

    fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.in_progress.iter().map(|(_, job)| job).chain(&self.waiting)
    }

    fn bytes_in_progress(&self) -> u64 {
        self.in_progress.iter().map(|(fetch, _)| fetch.bytes).sum()
    }

    /// The next job, if it may begin. Only the job of a read joins others. One that overlaps another
    /// waits for it, and then needs no fetch of those sectors.
    fn pop_ready(&mut self) -> Option<Job> {
        let next = self.waiting.front()?;
        let may_join = || {
            next.caller.is_some()
                && self.in_progress.len() < IN_PROGRESS_MAX
                && self.bytes_in_progress() + next.bytes() <= PART_MAX + self.extra_bytes
                && !self.in_progress.iter().any(|(_, job)| job.overlaps(next))
        };
        if self.in_progress.is_empty() || may_join() { self.waiting.pop_front() } else { None }
    }

    /// Takes out the job whose fetch has been answered. More bytes may be fetched at once after a quick
    /// answer, if that limit was in use, and fewer after a slow one.
    fn take_answered(&mut self, now: Instant, at: usize) -> Job {
        let was_in_use = self.bytes_in_progress() > self.extra_bytes;
        let (fetch, job) = self.in_progress.remove(at);
        if now.since(fetch.sent) > FETCH_TIME_MAX {
            self.extra_bytes /= 2;
        } else if was_in_use {
            self.extra_bytes += fetch.bytes;
        }
        job
    }

    /// Excludes the sectors of an entry that is about to be applied from every repair.
    pub(super) fn exclude_written(&mut self, entry: &Entry) {
        let in_progress = self.in_progress.iter_mut().map(|(_, job)| job);
        in_progress.chain(&mut self.waiting).for_each(|job| job.exclude(entry));
    }

    pub(super) fn close(self, cx: &mut Cx) {
        for caller in self.jobs().filter_map(|job| job.caller) {
            cx.reply(caller, Reply::Retry);
        }
    }
}

impl OpenView {
    /// Repairs the sectors that a read found damaged, and then tells the gateway to retry the read.
    pub(super) fn repair_for(&mut self, cx: &mut Cx, caller: Caller, damage: Damage) {
        match self.established && self.repairer.waiting.len() < JOBS_MAX {
            true => self.add_job(cx, Some(caller), damage),
            false => cx.reply(caller, Reply::Retry),
        }
    }

    /// Queues a repair. The view must be established, since a member that has not entered it
    /// ignores the fetch.
    fn add_job(&mut self, cx: &mut Cx, caller: Option<Caller>, damage: Damage) {
        self.repairer.waiting.push_back(Job::new(caller, damage));
        self.begin_jobs(cx);
    }

    pub(super) fn repair_for_write_back(&mut self, cx: &mut Cx, damage: Damage) {
        self.repairer.waiting.push_back(Job { is_for_write_back: true, ..Job::new(None, damage) });
        self.begin_jobs(cx);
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
        self.repairer.jobs().any(|job| job.caller.is_none())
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
        for job in self.repairer.jobs() {
            let damage = (job.volume, job.extents.clone());
            if (job.caller.is_none() || unrepaired.len() < JOBS_MAX)
                && !unrepaired.contains(&damage)
            {
                unrepaired.push(damage);
            }
        }
    }

    fn begin_jobs(&mut self, cx: &mut Cx) {
        while let Some(job) = self.repairer.pop_ready() {
            self.ask_next_member(cx, job);
        }
    }

    /// Finishes the job if it has no sectors left, or no member to ask.
    fn ask_next_member(&mut self, cx: &mut Cx, job: Job) {
        let Some(member) = self.others.get(job.tried).filter(|_| !job.extents.is_empty()) else {
            if !job.is_for_write_back
                || self.finish_write_back_repair(cx, &job.extents, job.changed)
            {
                OpenView::finish_job(cx, job);
            }
            return;
        };
        let id = FetchId(self.repairer.last_fetch.0.wrapping_add(1));
        let fetch = ViewMessage::Fetch { id, volume: job.volume, extents: job.extents.clone() };
        self.send(cx, *member, fetch);
        self.repairer.last_fetch = id;
        self.repairer.in_progress.push((Fetch { id, sent: cx.now, bytes: job.bytes() }, job));
    }

    fn finish_job(cx: &mut Cx, Job { caller, volume, extents, changed, .. }: Job) {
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
    pub(in crate::node) fn repair(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        id: FetchId,
        pieces: Vec<Piece>,
    ) -> u64 {
        let is_answered = |(fetch, job): &(Fetch, Job)| {
            fetch.id == id && self.others.get(job.tried) == Some(&from)
        };
        let Some(at) = self.repairer.in_progress.iter().position(is_answered) else { return 0 };
        let mut job = self.repairer.take_answered(cx.now, at);
        cx.durable.log.unapplied().for_each(|(_, entry)| job.exclude(entry));
        let exists =
            cx.durable.log.has_image(job.volume) && !cx.durable.log.is_deleting(job.volume);
        let wanted =
            |piece: &Piece| Vec::from_iter(job.extents.iter().filter_map(|it| piece.clip(*it)));
        let (lost, good): (Vec<_>, Vec<_>) =
            pieces.iter().filter(|_| exists).flat_map(wanted).partition(Piece::is_lost);
        let repaired = good.iter().map(|piece| piece.extent().len).sum();
        job.changed |= repaired > 0 || !exists;
        job.extents = lost.iter().map(Piece::extent).collect();
        job.tried += 1;
        self.record_repair(cx, job.volume, good);
        self.ask_next_member(cx, job);
        self.begin_jobs(cx);
        repaired
    }

    pub(super) fn record_repair(&mut self, cx: &mut Cx, volume: VolumeId, good: Vec<Piece>) {
        if !good.is_empty() {
            let mut sectors = ExtentSet::default();
            good.iter().for_each(|piece| sectors.insert(volume, piece.extent()));
            let waiting = self.repairer.waiting.iter_mut();
            waiting.for_each(|job| job.exclude_repaired(volume, &sectors));
            cx.record(Step::Repair(volume, good));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Write;
    use crate::types::extent::{Content, SECTOR};
    use crate::types::ids::{GatewayId, Incarnation};
    use crate::types::position::{Origin, RequestId};

    #[test]
    fn a_write_takes_only_its_own_sectors_out_of_a_repair() {
        let (volume, extents) =
            (VolumeId(1), vec![Extent::of_blocks(0..1), Extent::of_blocks(5..6)]);
        let job = Job::new(None, (volume, extents));
        let mut repairer = Repairer { waiting: [job].into(), ..Repairer::default() };
        let origin = Origin {
            gateway: GatewayId(0),
            incarnation: Incarnation(0),
            id: RequestId(1),
            low_water: RequestId(0),
            fingerprint: Default::default(),
        };
        let piece = Piece { offset: SECTOR, content: Content::Zero(SECTOR) };
        let write = Write {
            origin,
            volume,
            token: Default::default(),
            piece: piece.into(),
            first: true,
            place: None,
        };
        repairer.exclude_written(&Entry::Write(write.into()));

        let before = Extent { offset: 0, len: SECTOR };
        let after = Extent { offset: 2 * SECTOR, len: BLOCK - 2 * SECTOR };
        assert_eq!(repairer.waiting[0].extents, [before, after, Extent::of_blocks(5..6)]);
    }
}
