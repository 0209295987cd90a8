//! The one rule by which a path or a disk that is up is judged to have failed.
//!
//! Heartbeats show that a process is alive, and not that its work gets done. So each path and each
//! journal has a [`Pace`], which keeps a **deficit**: the time for which work has been overdue, less
//! the time that the bytes done meanwhile would have taken at a fixed minimum rate. The length of a
//! queue plays no part, so no load can make a path or a disk fail that keeps up that rate.
//!
//! When the deficit reaches a limit, the path or disk has **failed**, and the copies behind it leave
//! their shards. It has recovered once the deficit is gone. If it fails again soon after that, they
//! are **held out** beyond its next recovery, for twice as long each time, so that a fault which
//! shows only under load does not make them leave and return again and again.
//!
//! A disk that is slow only to read still keeps a sound copy. Its copies stay members, and are held
//! out only from the gateways' choice.

mod disk;
mod path;
mod pauses;
mod reads;

use std::time::Duration;

pub(crate) use self::disk::{DiskPace, DiskVerdict, SYNC_MAX};
pub(crate) use self::path::PathPace;
pub(crate) use self::pauses::{LAPSE, Pauses};
pub(crate) use self::reads::ReadPace;
use crate::mutants::{self, Mutant};
use crate::types::time::Instant;

/// How long copies are held out after the first relapse, and at most.
const HOLD_OUT_MIN: Duration = Duration::from_secs(10);
const HOLD_OUT_MAX: Duration = Duration::from_secs(320);

/// A failure is a relapse if the last one ended less than this long ago.
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);

/// The deficit of one path or disk, and the verdict that follows from it.
#[derive(Clone, Default)]
struct Pace {
    deficit: Duration,
    failed: bool,
    /// How long copies are held out after the next recovery.
    hold_out: Duration,
    /// When copies were, or will be, let back in after the last failure.
    held_out_until: Option<Instant>,
}

impl Pace {
    /// Accounts for work that took `spent`, and was allowed to take `allowed`.
    fn account(&mut self, now: Instant, spent: Duration, allowed: Duration, limit: Duration) {
        self.deficit = (self.deficit + spent).saturating_sub(allowed).min(limit);
        if self.deficit == limit && !self.failed && !mutants::active(Mutant::IgnoreDeficit) {
            self.failed = true;
            self.hold_out = match self.held_out_until {
                Some(until) if now < until => self.hold_out,
                Some(until) if now.since(until) < RELAPSE_WITHIN => {
                    (self.hold_out * 2).clamp(HOLD_OUT_MIN, HOLD_OUT_MAX)
                }
                _ => Duration::ZERO,
            };
        } else if self.deficit.is_zero() && self.failed {
            (self.failed, self.held_out_until) = (false, Some(now + self.hold_out));
        }
    }

    /// Accounts for a `span` in which nothing was overdue. It counts half, so that a path or disk
    /// that is overdue for most of the time still fails.
    fn rest(&mut self, now: Instant, span: Duration) {
        self.account(now, Duration::ZERO, span / 2, Duration::MAX);
    }

    fn holds_out(&self, now: Instant) -> bool {
        self.failed || self.held_out_until.is_some_and(|until| now < until)
    }
}

/// How long `bytes` take at `rate` bytes a second.
pub(crate) fn time_for(bytes: u64, rate: u64) -> Duration {
    Duration::from_micros(bytes.saturating_mul(1_000_000) / rate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_relapse_doubles_the_time_for_which_copies_are_held_out() {
        let (mut pace, mut now, limit) = (Pace::default(), Instant(0), Duration::from_secs(3));
        let mut fail_after = |seconds| {
            now = now + Duration::from_secs(seconds);
            pace.account(now, limit, Duration::ZERO, limit);
            pace.rest(now, limit);
            assert!(pace.failed);
            pace.rest(now, limit);
            let recovered = now;
            while pace.holds_out(now) {
                now = now + Duration::from_secs(1);
            }
            now.since(recovered).as_secs()
        };
        let held = [1, 1, 1, 1, 1, 1, 1, 1, 600].map(&mut fail_after);
        assert_eq!(held, [0, 10, 20, 40, 80, 160, 320, 320, 0]);
    }
}
