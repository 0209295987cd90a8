//! A shard's place in its group's [`GroupBacklog`]. See `journal/shards-in-convoy.md`.
//!
//! A shard that is ahead of the others can only copy its hosts' writes over and over, since it is
//! not admitted before them. So once it has had a pass it **rests** while another is waiting, or has
//! more than twice as much left: it copies nothing, and its writes run free. And when one shard
//! presses for the link, all do, or it would starve the others.
//!
//! Two things keep shards from waiting for one another for ever:
//! - A shard that rests is not waiting, and one that is waiting does not rest. So when none is
//!   waiting, at least the one with the most left goes on.
//! - All of a group's shards take the group backlog's rank, so all nodes put the groups in the same order.
//!   The first has its turn on each of its nodes.

use std::time::Duration;

use crate::membership::{Backlog, GroupBacklog};
use crate::types::time::Instant;

/// The witness is not told of a change in what is left of less than this, or of an eighth.
const GRAIN: u64 = 1 << 20;

/// Nor of a break in pressing that is shorter than this.
const PRESSURE_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ShardLockstep {
    /// What the witness last said, if it can be heard.
    pub(super) group_backlog: Option<GroupBacklog>,
    pub(super) resting: bool,
    pub(super) last_rest: Option<Instant>,
    pub(super) presses_until: Option<Instant>,
    /// Whether the others have caught up with it during a rest. It then rests again only for one
    /// that is waiting, since after each rest it has to find out anew that it is outrun.
    joined: bool,
}

impl ShardLockstep {
    /// Begins or ends a rest.
    pub(super) fn keep(&mut self, now: Instant, may_rest: bool, own: Backlog) {
        let rested = std::mem::take(&mut self.resting);
        self.last_rest = rested.then_some(now).or(self.last_rest);
        let Some(group_backlog) = self.group_backlog else { return };
        let leads = !self.joined && group_backlog.most_left / 2 > own.left.saturating_add(GRAIN);
        self.resting =
            may_rest && !own.waiting && !own.comparing && (group_backlog.waiting || leads);
        self.joined = !group_backlog.waiting && (self.joined || rested && !self.resting);
    }

    pub(super) fn note_pressure(&mut self, now: Instant, pressing: bool) {
        let until = pressing.then_some(now + PRESSURE_LASTS).or(self.presses_until);
        self.presses_until = until.filter(|_| !self.resting);
    }
}

/// What to tell the witness, so that it does not hear of every write.
pub(super) fn quantize(backlog: Backlog, told: Option<Backlog>) -> Backlog {
    let close = |told: &u64| told.abs_diff(backlog.left) <= GRAIN.max(told / 8);
    Backlog { left: told.map(|told| told.left).filter(close).unwrap_or(backlog.left), ..backlog }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn backlog(left: u64) -> Backlog {
        Backlog { left, protects: 1 << 40, ..Backlog::default() }
    }

    fn rests(lockstep: &mut ShardLockstep, own: Backlog, other: Option<Backlog>) -> bool {
        lockstep.group_backlog = Some(GroupBacklog::of([Some(own), other]));
        lockstep.keep(Instant(0), true, own);
        lockstep.resting
    }

    #[test]
    fn a_shard_rests_for_one_that_waits_unless_it_waits_itself() {
        let (busy, waiting) = (backlog(MIB), Backlog { waiting: true, ..backlog(MIB) });
        let lockstep = &mut ShardLockstep::default();
        assert!(rests(lockstep, busy, Some(waiting)));
        assert!(!rests(lockstep, busy, Some(busy)));
        assert!(rests(lockstep, busy, None));
        assert!(!rests(lockstep, waiting, Some(waiting)));
    }

    #[test]
    fn a_shard_rests_once_for_one_that_is_far_behind() {
        let lockstep = &mut ShardLockstep::default();
        assert!(rests(lockstep, backlog(0), Some(backlog(100 * MIB))));
        assert!(!rests(lockstep, backlog(30 * MIB), Some(backlog(60 * MIB))));
        assert!(!rests(lockstep, backlog(0), Some(backlog(50 * MIB))));
    }

    #[test]
    fn the_shard_with_the_most_left_never_rests_for_what_it_said_before() {
        let (mut left, mut told, mut reports) = (1 << 40, None, 0);
        while left > 0 {
            left -= (left / 100).max(1);
            let blurred = Some(quantize(backlog(left), told));
            reports += u32::from(std::mem::replace(&mut told, blurred) != blurred);
            assert!(
                !rests(&mut ShardLockstep::default(), backlog(left), told),
                "{left} left, {told:?}"
            );
        }
        assert!(reports < 100, "{reports} reports");
    }
}
