//! The queue and the window for one kind of request to one shard.
//!
//! A shard has four lanes: small and bulk, for reads and for writes. Each kind completes at its own
//! rate, so none may wait behind another. No queue or window is shared between shards, so one that
//! stalls or floods holds no other up here.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use super::job::Jobs;
use super::write_barriers::Serial;
use super::{Command, Failure, Tag};
use crate::flow::tuning::{GATEWAY_WINDOW, START_DEADLINE};
use crate::flow::{FairQueue, Queued, Window, cost};
use crate::types::class::Class;
use crate::types::ids::VolumeId;
use crate::types::log::RequestId;
use crate::types::time::Instant;

#[derive(Clone, Copy)]
pub(super) struct LaneId {
    class: Class,
    pub(super) writes: bool,
}

impl LaneId {
    /// In the order in which they send.
    pub(super) const ALL: [LaneId; 4] = [
        LaneId { class: Class::Small, writes: true },
        LaneId { class: Class::Small, writes: false },
        LaneId { class: Class::Bulk, writes: false },
        LaneId { class: Class::Bulk, writes: true },
    ];

    pub(super) fn of(command: &Command) -> LaneId {
        LaneId { class: Class::of(command.payload()), writes: command.is_logged() }
    }
}

impl Index<LaneId> for [Lane; 4] {
    type Output = Lane;

    fn index(&self, id: LaneId) -> &Lane {
        &self[2 * id.class as usize + usize::from(id.writes)]
    }
}

impl IndexMut<LaneId> for [Lane; 4] {
    fn index_mut(&mut self, id: LaneId) -> &mut Lane {
        &mut self[2 * id.class as usize + usize::from(id.writes)]
    }
}

/// A host's request that has not been started.
pub(super) struct Waiting {
    pub(super) tag: Tag,
    pub(super) serial: Serial,
    pub(super) volume: VolumeId,
    pub(super) command: Command,
    pub(super) arrived: Instant,
    /// When the operator's limits let the request start, or when they make it fail.
    pub(super) due: Result<Instant, Instant>,
}

impl Queued for Waiting {
    fn volume(&self) -> VolumeId {
        self.volume
    }

    fn arrived(&self) -> Instant {
        self.arrived
    }

    fn cost(&self) -> u64 {
        cost(self.command.payload())
    }
}

pub(super) struct Lane {
    pub(super) waiting: FairQueue<Waiting>,
    /// The parts of started requests that must be sent or resent, the oldest first.
    pub(super) unsent: VecDeque<RequestId>,
    pub(super) window: Window,
    /// The waiting requests that arrived before this time fail, whatever their deadlines.
    shed_before: Instant,
}

impl Default for Lane {
    fn default() -> Lane {
        let (waiting, unsent, shed_before) = Default::default();
        Lane { waiting, unsent, window: Window::new(&GATEWAY_WINDOW), shed_before }
    }
}

impl Lane {
    pub(super) fn has_unsent(&self) -> bool {
        !self.unsent.is_empty() || !self.waiting.is_empty()
    }

    pub(super) fn add_unsent(&mut self, id: RequestId) {
        self.unsent.insert(self.unsent.partition_point(|other| *other < id), id);
    }

    pub(super) fn remove_unsent(&mut self, id: RequestId) {
        if let Ok(index) = self.unsent.binary_search(&id) {
            self.unsent.remove(index);
        }
    }

    pub(super) fn next_to_start(&mut self, now: Instant, jobs: &mut Jobs) -> Option<Waiting> {
        loop {
            let request = self.waiting.pop(now, |request| {
                let is_held = || !jobs.may_start_write(request.volume, request.serial);
                let (Ok(due) | Err(due)) = request.due;
                due <= now && !(request.command.is_logged() && is_held())
            })?;
            let is_in_time = request.due.is_ok() && request.arrived >= self.oldest_in_time(now);
            if is_in_time && jobs.is_wanted(request.tag) {
                return Some(request);
            }
            jobs.finish_part(request.tag, Err(Failure::Unavailable));
        }
    }

    /// Records that a request ran out of time, which had `waited` so long before it was started.
    ///
    /// Under a lasting overload every request would start just before its deadline, and a long one
    /// would fail half sent. So the older half of the queue is shed, and the rest have time.
    pub(super) fn note_missed_deadline(&mut self, now: Instant, waited: Duration) {
        if waited > START_DEADLINE / 2 {
            self.shed_before = now.before(START_DEADLINE / 2);
        }
    }

    fn oldest_in_time(&self, now: Instant) -> Instant {
        self.shed_before.max(now.before(START_DEADLINE))
    }

    /// Fails the waiting requests that are too old to start, or have been abandoned.
    pub(super) fn fail_overdue(&mut self, now: Instant, jobs: &mut Jobs) {
        let oldest = self.oldest_in_time(now);
        let any_abandoned = jobs.has_abandoned();
        self.fail_waiting(jobs, |jobs, request| {
            request.arrived < oldest || any_abandoned && !jobs.is_wanted(request.tag)
        });
    }

    pub(super) fn fail_waiting(
        &mut self,
        jobs: &mut Jobs,
        fails: impl Fn(&Jobs, &Waiting) -> bool,
    ) {
        self.waiting.retain(|request| {
            let fails = fails(jobs, request);
            if fails {
                jobs.finish_part(request.tag, Err(Failure::Unavailable));
            }
            !fails
        });
    }
}
