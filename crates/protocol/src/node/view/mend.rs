//! Replacing sectors that failed their checksum with another member's.
//!
//! The other member treats the fetch as a read, so its answer reflects every entry that had settled
//! here when we asked. It is used unless an entry for the same sectors has settled here since, or is
//! yet to: the answer may reflect that one already, and would put our image ahead of our log.

use std::collections::VecDeque;

use super::OpenView;
use crate::extent::{BLOCK, Extent, Piece};
use crate::gateway::Failure;
use crate::ids::{NodeId, VolumeId};
use crate::log::Entry;
use crate::message::{PART_MAX, Reply, ViewNote};
use crate::node::host::{Caller, Cx};
use crate::node::{MissedStep, Step};
use crate::store::Digests;

const JOBS_MAX: usize = 1024;

/// Sectors that failed their checksum here, at most [`PART_MAX`] bytes of them.
pub(in crate::node) type Damage = (VolumeId, Vec<Extent>);

struct Job {
    /// A read that waits for it.
    caller: Option<Caller>,
    volume: VolumeId,
    /// What every member asked so far has lacked.
    extents: Vec<Extent>,
    /// How many members have been asked.
    tried: usize,
    overwritten: bool,
    /// Whether the read is worth another try.
    changed: bool,
}

/// Only the first job is under way.
#[derive(Default)]
pub(super) struct Mender {
    jobs: VecDeque<Job>,
}

impl Mender {
    /// Sees an entry that is about to settle.
    pub(super) fn watch(&mut self, entry: &Entry) {
        if let Some(job) = self.jobs.front_mut() {
            job.overwritten |= job.extents.iter().any(|extent| entry.affects(job.volume, *extent));
        }
    }

    pub(super) fn close(self, cx: &mut Cx) {
        for caller in self.jobs.into_iter().filter_map(|job| job.caller) {
            cx.reply(caller, Reply::Retry);
        }
    }
}

impl OpenView {
    pub(super) fn mend_for(
        &mut self,
        cx: &mut Cx,
        caller: Option<Caller>,
        volume: VolumeId,
        extents: Vec<Extent>,
    ) {
        if !self.established || self.mender.jobs.len() >= JOBS_MAX {
            return caller.into_iter().for_each(|caller| cx.reply(caller, Reply::Retry));
        }
        self.mender.jobs.push_back(Job {
            caller,
            volume,
            extents,
            tried: 0,
            overwritten: false,
            changed: false,
        });
        if self.mender.jobs.len() == 1 {
            self.fetch_next(cx);
        }
    }

    pub(super) fn mend_blocks(&mut self, cx: &mut Cx, volume: VolumeId, digests: &Digests) {
        let lost = digests.blocks.iter().filter(|(_, fingerprint)| fingerprint.is_none());
        let lost: Vec<_> = lost.map(|(block, _)| Extent::of_blocks(*block..block + 1)).collect();
        for extents in lost.chunks((PART_MAX / BLOCK) as usize) {
            self.mend_for(cx, None, volume, extents.to_vec());
        }
    }

    /// Whether it is mending something that no read waits for.
    pub(in crate::node) fn is_mending_unasked(&self) -> bool {
        self.mender.jobs.iter().any(|job| job.caller.is_none())
    }

    /// Mends what `next` gives, one job at a time.
    pub(in crate::node) fn mend_in_turn(
        &mut self,
        cx: &mut Cx,
        mut next: impl FnMut(&Cx) -> Option<Damage>,
    ) {
        while self.established
            && self.mender.jobs.len() < JOBS_MAX
            && !self.is_mending_unasked()
            && let Some((volume, extents)) = next(cx)
        {
            self.mend_for(cx, None, volume, extents);
        }
    }

    /// Adds the jobs that a later view must take up, as far as there is room.
    pub(in crate::node) fn bequeath_damage(&self, unmended: &mut Vec<Damage>) {
        unmended.extend(self.mender.jobs.iter().map(|job| (job.volume, job.extents.clone())));
        unmended.truncate(JOBS_MAX);
    }

    fn fetch_next(&mut self, cx: &mut Cx) {
        while let Some(job) = self.mender.jobs.front_mut() {
            if let Some(member) = self.others.get(job.tried).filter(|_| !job.extents.is_empty()) {
                job.overwritten = false;
                let fetch = ViewNote::Fetch { volume: job.volume, extents: job.extents.clone() };
                return self.send(cx, *member, fetch);
            }
            self.finish_job(cx);
        }
    }

    fn finish_job(&mut self, cx: &mut Cx) {
        let Some(Job { caller, volume, extents, changed, .. }) = self.mender.jobs.pop_front()
        else {
            return;
        };
        let doubtful = cx.copy.missed.iter().filter(|(_, missed)| missed.losses.has_doubts());
        for joiner in
            doubtful.map(|(joiner, _)| *joiner).filter(|_| !extents.is_empty()).collect::<Vec<_>>()
        {
            cx.record(Step::Missed(joiner, MissedStep::LostEverywhere(volume, extents.clone())));
        }
        if let Some(caller) = caller {
            cx.reply(caller, if changed { Reply::Retry } else { Reply::Failed(Failure::Lost) });
        }
    }

    /// Takes a member's answer to the fetch, and returns how many bytes it mended.
    pub(in crate::node) fn mend(&mut self, cx: &mut Cx, from: NodeId, pieces: Vec<Piece>) -> u64 {
        let job = self.mender.jobs.front_mut();
        let Some(job) = job.filter(|job| self.others.get(job.tried) == Some(&from)) else {
            return 0;
        };
        let log = &cx.copy.log;
        let settled = log.barrier(job.volume, &job.extents) <= log.committed().index;
        let usable = settled && !job.overwritten && log.volumes().contains_key(&job.volume);
        let (lost, good): (Vec<_>, Vec<_>) =
            pieces.into_iter().filter(|_| usable).partition(Piece::is_lost);
        let mended = good.iter().map(|piece| piece.extent().len).sum();
        if mended > 0 {
            cx.record(Step::Mend(job.volume, good));
        }
        job.changed |= mended > 0 || !usable;
        job.extents = lost.iter().map(Piece::extent).collect();
        job.tried += 1;
        self.fetch_next(cx);
        mended
    }
}
