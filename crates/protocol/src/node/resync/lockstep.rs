//! Keeps the resyncs of a group's shards at about the same stage, using the [`GroupBacklog`] that
//! the witness reports. See `journal/shards-in-convoy.md`.
//!
//! The shards are admitted together, so one that is ahead would only copy new writes over and over.
//! After its first pass it therefore **yields** while another shard is waiting (queued or blocked)
//! or has more than twice as much left. A shard that yields copies nothing and does not slow its
//! writes. Also, when one shard's writes wait for its resync, all the shards raise their urgency,
//! or that one would take the link from the others.
//!
//! Two rules prevent deadlock:
//!
//! - A shard that yields does not count as waiting, and one that is waiting does not yield. So when
//!   none is waiting, at least the shard with the most left continues.
//! - The witness gives turns on all nodes in one order, so the first group runs on each of its nodes.

use std::time::Duration;

use crate::membership::{Backlog, GroupBacklog};
use crate::types::time::Instant;

/// The witness is told of a change in the remaining bytes only if it exceeds both this and an
/// eighth of them.
const REPORT_STEP: u64 = 1 << 20;

/// How long a shard goes on reporting that its writes wait for the resync, after they last did.
const BLOCKING_HOLD: Duration = Duration::from_secs(1);

/// One shard's state in the lockstep of its group.
#[derive(Default)]
pub(super) struct ShardLockstep {
    /// How many shards the group has.
    pub(super) shards: u16,
    /// The backlog that the witness last reported, if it is reachable.
    pub(super) group_backlog: Option<GroupBacklog>,
    pub(super) yielding: bool,
    pub(super) last_yield: Option<Instant>,
    pub(super) blocks_writes_until: Option<Instant>,
    /// Whether the other shards have caught up while this one yielded. It then yields again only to
    /// a shard that is waiting. Each yield resets auto-converge, which must then detect again that
    /// writes outpace copying.
    others_caught_up: bool,
}

impl ShardLockstep {
    /// Decides whether the shard yields, given its `own` backlog.
    pub(super) fn update(&mut self, now: Instant, may_yield: bool, own: Backlog) {
        let yielded = std::mem::take(&mut self.yielding);
        self.last_yield = yielded.then_some(now).or(self.last_yield);
        let Some(group_backlog) = self.group_backlog else { return };
        let leads = !self.others_caught_up
            && group_backlog.most_left / 2 > own.left.saturating_add(REPORT_STEP);
        self.yielding =
            may_yield && !own.waiting && !own.comparing && (group_backlog.waiting || leads);
        self.others_caught_up =
            !group_backlog.waiting && (self.others_caught_up || yielded && !self.yielding);
    }

    pub(super) fn note_blocking_writes(&mut self, now: Instant, blocking: bool) {
        let until = blocking.then_some(now + BLOCKING_HOLD).or(self.blocks_writes_until);
        self.blocks_writes_until = until.filter(|_| !self.yielding);
    }
}

/// The backlog to report to the witness. It keeps the remaining bytes that were last `told` if they
/// are close, so that not every write causes a report.
pub(super) fn quantize(backlog: Backlog, told: Option<Backlog>) -> Backlog {
    let close = |told: &u64| told.abs_diff(backlog.left) <= REPORT_STEP.max(told / 8);
    Backlog { left: told.map(|told| told.left).filter(close).unwrap_or(backlog.left), ..backlog }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn backlog(left: u64) -> Backlog {
        Backlog { left, protects: 1 << 40, ..Backlog::default() }
    }

    fn yields(lockstep: &mut ShardLockstep, own: Backlog, other: Option<Backlog>) -> bool {
        lockstep.group_backlog = Some(GroupBacklog::of([Some(own), other]));
        lockstep.update(Instant(0), true, own);
        lockstep.yielding
    }

    #[test]
    fn a_shard_yields_to_one_that_waits_unless_it_waits_itself() {
        let (busy, waiting) = (backlog(MIB), Backlog { waiting: true, ..backlog(MIB) });
        let lockstep = &mut ShardLockstep::default();
        assert!(yields(lockstep, busy, Some(waiting)));
        assert!(!yields(lockstep, busy, Some(busy)));
        assert!(yields(lockstep, busy, None));
        assert!(!yields(lockstep, waiting, Some(waiting)));
    }

    #[test]
    fn a_shard_yields_once_to_one_that_is_far_behind() {
        let lockstep = &mut ShardLockstep::default();
        assert!(yields(lockstep, backlog(0), Some(backlog(100 * MIB))));
        assert!(!yields(lockstep, backlog(30 * MIB), Some(backlog(60 * MIB))));
        assert!(!yields(lockstep, backlog(0), Some(backlog(50 * MIB))));
    }

    #[test]
    fn the_shard_with_the_most_left_never_yields_to_its_own_old_report() {
        let (mut left, mut told, mut reports) = (1 << 40, None, 0);
        while left > 0 {
            left -= (left / 100).max(1);
            let quantized = Some(quantize(backlog(left), told));
            reports += u32::from(std::mem::replace(&mut told, quantized) != quantized);
            assert!(
                !yields(&mut ShardLockstep::default(), backlog(left), told),
                "{left} left, {told:?}"
            );
        }
        assert!(reports < 100, "{reports} reports");
    }
}
