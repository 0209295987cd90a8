//! The catalog's records of a group's schedules for snapshots.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_api::admin::ScheduleRule;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::time::WallTime;

use super::{Group, LOCK_MAX, Snapshot};
use crate::clock::{Counted, Reading};

/// Groups with one rule take their turns over this long, or over its period if that is shorter.
const SPREAD: Duration = Duration::from_secs(600);

/// Says what is wrong with a rule, if anything.
pub(crate) fn check_rule(rule: ScheduleRule) -> Result<(), &'static str> {
    if !(1..=366 * 24 * 3600).contains(&rule.every_seconds) {
        Err("a schedule's period must be between a second and a year")
    } else if rule.offset_seconds >= rule.every_seconds {
        Err("a schedule's offset must be less than its period")
    } else if rule.keep == 0 {
        Err("a schedule must keep at least one snapshot")
    } else if rule.lock_seconds > LOCK_MAX.as_secs().min(rule.every_seconds * u64::from(rule.keep))
    {
        Err("a schedule cannot lock its snapshots for longer than it keeps them, or than ten years")
    } else {
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Schedule {
    pub rule: ScheduleRule,
    /// When its latest snapshot was ordered, or else when it was set.
    pub served_at: WallTime,
    /// The group's revision in which it was last set, or zero.
    #[serde(default)]
    pub set_in: u64,
    /// Whether an old record let its snapshots give way, which they now do only once it has been set again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub gave_way: bool,
}

/// The turn of a schedule in which a snapshot was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Turn {
    began: Counted,
    every_seconds: u64,
}

impl Schedule {
    /// The group's first turn that has had no snapshot. It may lie in the past.
    pub(crate) fn next_turn(&self, group: GroupId, now: WallTime) -> WallTime {
        // A clock that was once far ahead must not stop the schedule until that date.
        let period = self.rule.every_seconds * 1000;
        match self.served_at.0 > now.0 + period {
            true => self.start_of_turn(group, now),
            false => WallTime(self.start_of_turn(group, self.served_at).0 + period),
        }
    }

    fn start_of_turn(&self, group: GroupId, within: WallTime) -> WallTime {
        let period = self.rule.every_seconds * 1000;
        let own_delay = group.halves().1 % period.min(SPREAD.as_millis() as u64);
        let phase = (self.rule.offset_seconds * 1000 + own_delay) % period;
        WallTime(within.0.saturating_sub((within.0 % period + period - phase) % period))
    }

    pub(crate) fn turn_at(&self, group: GroupId, at: Reading) -> Turn {
        let began = at.count_at(self.start_of_turn(group, at.wall));
        Turn { began, every_seconds: self.rule.every_seconds }
    }

    /// The count at which as many turns as it keeps have followed the snapshot's. A wall clock that
    /// jumps makes turns come sooner, but not this.
    pub(crate) fn keeps_until(&self, group: &Group, snapshot: &Snapshot) -> Counted {
        let wall = snapshot.ordered_at;
        let uncounted = || self.turn_at(group.id, Reading { wall, counted: group.count_at(wall) });
        let Turn { began, every_seconds } = snapshot.turn.unwrap_or_else(uncounted);
        let period = Duration::from_secs(every_seconds.min(self.rule.every_seconds));
        began.after(period * self.rule.keep.into())
    }
}

#[cfg(test)]
mod tests {
    use twinsite_identity::group_id_of;
    use twinsite_protocol::types::ids::GroupKey;

    use super::*;

    const HOUR: u64 = 3_600_000;

    fn nightly(served_at: u64) -> Schedule {
        let rule = ScheduleRule {
            every_seconds: 86_400,
            offset_seconds: 7200,
            keep: 7,
            lock_seconds: 0,
            gives_way: false,
        };
        Schedule { rule, served_at: WallTime(served_at), set_in: 0, gave_way: false }
    }

    #[test]
    fn six_hundred_groups_spread_over_ten_minutes_and_each_keeps_its_place() {
        let mut in_each_second = [0; 600];
        for group in (0..600_u128).map(|key| group_id_of(GroupKey(key.to_le_bytes()))) {
            let turn = nightly(12 * HOUR).next_turn(group, WallTime(12 * HOUR));
            in_each_second[(turn.0 - 26 * HOUR) as usize / 1000] += 1;
            assert_eq!(nightly(turn.0).next_turn(group, turn).0, turn.0 + 24 * HOUR);
        }
        assert!(in_each_second.iter().all(|groups| *groups < 10));
    }

    #[test]
    fn a_clock_that_was_ahead_delays_no_turn() {
        let now = WallTime(100 * HOUR);
        assert!(nightly(9000 * HOUR).next_turn(GroupId(0), now) <= now);
    }
}
