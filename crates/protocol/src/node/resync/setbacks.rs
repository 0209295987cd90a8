//! Keeps a resync that cannot end under the cap from holding up those that can.
//!
//! Writes are not slowed for a capped resync, so a group may write faster than it is copied. One that
//! has had the cap for a while and has gained nothing, over all the node's lanes, is **set back**: it
//! goes behind all others. It then gets its rank again, since it may have stopped writing. Each
//! failure makes the next setback longer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::cap::Cap;
use crate::pace::time_for;
use crate::types::ids::GroupId;
use crate::types::time::Instant;
use crate::types::validate::PART_MAX;

/// A group is judged after this long, or after the time that the cap needs for several whole chunks.
const TRIAL: Duration = Duration::from_secs(5);
const TRIAL_BYTES: u64 = 8 * PART_MAX;

/// A setback lasts two trials, and doubles up to this many times.
const DOUBLINGS_MAX: u32 = 4;

/// How a group's capped resync stands in one lane, or in several together.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    lanes: u32,
    /// The bytes of data that are left. That is unknown during a comparison.
    left: Option<u64>,
    is_set_back: bool,
}

impl Progress {
    fn plus(self, other: Progress) -> Progress {
        Progress {
            lanes: self.lanes + other.lanes,
            left: self.left.zip(other.left).map(|(one, other)| one.saturating_add(other)),
            is_set_back: self.is_set_back || other.is_set_back,
        }
    }
}

#[derive(Default)]
struct Record {
    left: Option<u64>,
    last_turn: Instant,
    /// When the present trial began, and how the group stood then.
    trial: Option<(Instant, Progress)>,
    failures: u32,
    set_back_until: Option<Instant>,
}

impl Record {
    fn progress(&self) -> Progress {
        Progress { lanes: 1, left: self.left, is_set_back: self.set_back_until.is_some() }
    }
}

#[derive(Default)]
pub(super) struct Setbacks {
    /// The groups with a running resync that has had a turn under the cap.
    own: BTreeMap<GroupId, Record>,
    others: BTreeMap<GroupId, Progress>,
    /// The groups that any lane had set back at the last tick.
    set_back: BTreeSet<GroupId>,
}

impl Setbacks {
    pub(super) fn has(&self, group: GroupId) -> bool {
        self.set_back.contains(&group)
    }

    pub(super) fn news(&self) -> Vec<(GroupId, Progress)> {
        self.own.iter().map(|(group, record)| (*group, record.progress())).collect()
    }

    pub(super) fn hear_other_lanes(&mut self, all: impl Iterator<Item = (GroupId, Progress)>) {
        self.others.clear();
        for (group, lane) in all {
            self.others.entry(group).and_modify(|sum| *sum = sum.plus(lane)).or_insert(lane);
        }
    }

    pub(super) fn note_left(&mut self, group: GroupId, left: Option<u64>) {
        self.own.entry(group).and_modify(|record| record.left = left);
    }

    pub(super) fn forget(&mut self, group: GroupId) {
        self.own.remove(&group);
    }

    pub(super) fn note_turn(&mut self, now: Instant, group: GroupId, left: Option<u64>, cap: &Cap) {
        let Some(rate) = cap.rate() else { return };
        let span = TRIAL.max(time_for(TRIAL_BYTES, rate));
        let record = self.own.entry(group).or_default();
        record.left = left;
        let all =
            self.others.get(&group).map_or(record.progress(), |it| it.plus(record.progress()));
        // What it wrote while it waited for others says nothing of whether it can end.
        let has_waited = now.since(std::mem::replace(&mut record.last_turn, now)) > span;
        record.trial.take_if(|(_, then)| has_waited || then.lanes != all.lanes);
        let (began, then) = *record.trial.get_or_insert((now, all));
        if now.since(began) < span {
            return;
        }
        record.trial = None;
        let has_failed =
            then.left.zip(all.left).is_some_and(|(then, now)| now >= then.max(PART_MAX));
        if has_failed && cap.is_reached(now) && !all.is_set_back {
            // However many groups cannot end, their trials must leave most of the time to the rest.
            let trials = (2 << record.failures) * (self.set_back.len() as u32 + 1);
            record.set_back_until = Some(now + span * trials);
            record.failures = DOUBLINGS_MAX.min(record.failures + 1);
        }
    }

    /// Returns the groups whose setback has begun or ended.
    pub(super) fn tick(&mut self, now: Instant, cap: &Cap) -> Vec<GroupId> {
        if cap.rate().is_none() {
            self.own.clear();
        }
        for record in self.own.values_mut() {
            record.set_back_until.take_if(|until| now >= *until);
        }
        let all = self.news().into_iter().chain(self.others.iter().map(|(id, it)| (*id, *it)));
        let set_back = all.filter(|(_, it)| it.is_set_back).map(|(group, _)| group).collect();
        let before = std::mem::replace(&mut self.set_back, set_back);
        before.symmetric_difference(&self.set_back).copied().collect()
    }
}
