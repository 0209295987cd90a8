//! The witness's writes that are on their way to its disk.

use std::collections::VecDeque;
use std::time::Duration;

use super::{GroupRecord, RecordChange, SaveId, WitnessOutput};
use crate::types::ids::GroupId;
use crate::types::status::Arbitration;
use crate::types::time::Instant;

/// A failover and a new host's first write and read wait for about a dozen batches in all, so with
/// longer ones they could miss their ten seconds.
const LONG_BATCH: Duration = Duration::from_millis(500);
const FAILOVER_BATCHES: usize = 12;

/// No batch counts as longer than this in an average, so that a single hang is not taken for a slow disk.
const COUNTED_MAX: Duration = Duration::from_secs(3);

/// A save that a group's announcements or answers wait for.
struct Held {
    save: SaveId,
    group: GroupId,
    waiter: Waiter,
    news: Option<Arbitration>,
}

/// What waits for a save.
#[derive(Clone, Copy)]
pub(super) enum Waiter {
    Proposer,
    Answers,
}

#[derive(Default)]
pub(super) struct Saves {
    last: SaveId,
    durable: SaveId,
    /// When the disk last finished something, if it has more to do.
    busy_since: Option<Instant>,
    /// When the last batch became durable, and how long it took.
    finished: Instant,
    last_took: Duration,
    /// The total time of the latest batches, as far back as each has taken [`LONG_BATCH`].
    long_batches: Duration,
    /// How long the latest batches took, the newest first.
    latest: [Duration; FAILOVER_BATCHES],
    held: VecDeque<Held>,
    pub(super) outputs: Vec<WitnessOutput>,
}

impl Saves {
    pub(super) fn save(&mut self, now: Instant, group: GroupId, change: RecordChange) {
        self.last.0 += 1;
        self.busy_since.get_or_insert(now);
        self.outputs.push(WitnessOutput::Save(self.last, group, change));
    }

    /// Saves a group record, and outputs the `news` only once the record is durable.
    pub(super) fn save_awaited(
        &mut self,
        now: Instant,
        group: GroupId,
        change: RecordChange,
        news: Option<Arbitration>,
    ) -> SaveId {
        self.save(now, group, change);
        self.hold(group, Waiter::Proposer, news)
    }

    pub(super) fn save_for_answers(
        &mut self,
        now: Instant,
        group: GroupId,
        change: RecordChange,
    ) -> SaveId {
        self.save(now, group, change);
        self.hold(group, Waiter::Answers, None)
    }

    fn hold(&mut self, group: GroupId, waiter: Waiter, news: Option<Arbitration>) -> SaveId {
        self.held.push_back(Held { save: self.last, group, waiter, news });
        self.last
    }

    /// Returns a save that has yet to begin, and has `group` woken when it is durable. The group's record
    /// is saved again only if there is no such save.
    pub(super) fn probe(
        &mut self,
        now: Instant,
        group: GroupId,
        group_record: &GroupRecord,
    ) -> SaveId {
        if !matches!(self.outputs.last(), Some(WitnessOutput::Save(..))) {
            self.save(now, group, RecordChange::put(group_record));
        }
        self.hold(group, Waiter::Proposer, None)
    }

    pub(super) fn handle_begun(&mut self, now: Instant) {
        self.busy_since = self.busy_since.and(Some(now));
    }

    /// Notes that the saves up to `saved` are durable, and returns the groups that
    /// were waiting for them.
    pub(super) fn handle_saved(
        &mut self,
        now: Instant,
        awake_since: Instant,
        saved: SaveId,
    ) -> Vec<(GroupId, Waiter)> {
        (self.finished, self.last_took) = (now, self.waited(now, awake_since));
        self.long_batches = match self.last_took >= LONG_BATCH {
            true => self.long_batches + self.last_took,
            false => Duration::ZERO,
        };
        self.latest.rotate_right(1);
        self.latest[0] = self.last_took.min(COUNTED_MAX);
        self.durable = saved;
        self.busy_since = (saved < self.last).then_some(now);
        let mut groups = Vec::new();
        while let Some(held) = self.held.pop_front_if(|held| held.save <= saved) {
            groups.push((held.group, held.waiter));
            self.outputs.extend(held.news.map(WitnessOutput::Arbitration));
        }
        groups
    }

    pub(super) fn is_durable(&self, save: SaveId) -> bool {
        save <= self.durable
    }

    pub(super) fn is_idle(&self) -> bool {
        self.busy_since.is_none()
    }

    /// How long the present batch has taken. Time for which the process was paused does not count.
    pub(super) fn waited(&self, now: Instant, awake_since: Instant) -> Duration {
        self.busy_since.map_or(Duration::ZERO, |since| now.since(since.max(awake_since)))
    }

    pub(super) fn finished(&self) -> Instant {
        self.finished
    }

    /// For how long the disk has taken [`LONG_BATCH`] over every batch, with a present one that has
    /// taken `present` so far.
    pub(super) fn long_for(&self, present: Duration) -> Duration {
        self.long_batches + if present >= LONG_BATCH { present } else { Duration::ZERO }
    }

    /// Whether the latest batches have taken [`LONG_BATCH`] on average, even if some were quick.
    pub(super) fn is_long_on_average(&self) -> bool {
        self.latest.iter().sum::<Duration>() >= LONG_BATCH * FAILOVER_BATCHES as u32
    }

    /// Whether a quick batch has followed a long one, so that more are needed to judge the disk.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.last_took < LONG_BATCH && self.latest.iter().any(|took| *took >= LONG_BATCH)
    }

    pub(super) fn longest_of_latest(&self) -> Duration {
        self.latest.into_iter().max().unwrap_or_default()
    }

    pub(super) fn last_took(&self) -> Duration {
        self.last_took
    }
}
