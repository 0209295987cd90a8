//! The [`Pace`] of a node's journal.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Pace, time_for};
use crate::types::deadlines::DETECTION_MAX;
use crate::types::ids::Lsn;
use crate::types::time::{DISK_TIMEOUT, Instant};

/// How long a sync may take, however little it writes. It is the latency at which the
/// windows of writes begin to shrink.
pub(crate) const SYNC_MAX: Duration = Duration::from_millis(150);

/// A late sync that took this long is followed by another, even if there is nothing to write. A lane has
/// only a share of its disk's load, so its own idleness says nothing of the disk.
const SYNC_SUSPECT: Duration = Duration::from_millis(500);

/// The least that a longer sync must write, in bytes a second.
const RATE_MIN: u64 = 16 << 20;

/// The deficit at which a disk has failed. It is reached just after a disk that hangs is noticed.
const DEFICIT_MAX: Duration = DISK_TIMEOUT;

/// A disk counts as slow while its deficit is above this, and for [`SLOW_FOR`] afterwards.
const SLOW_DEFICIT: Duration = Duration::from_millis(300);
const SLOW_FOR: Duration = Duration::from_secs(5);

/// A disk has also failed once it has been busy for this long without paying its deficit back. One
/// that is just above the limit would otherwise take any length of time to reach [`DEFICIT_MAX`].
const LATE_FOR_MAX: Duration = DETECTION_MAX;

/// It is busy while records come at least this often, or bring this many bytes a second. A gateway
/// sends more than that while hosts have a queue, however slow the disk is.
const BUSY_INTERVAL: Duration = Duration::from_millis(25);
const BUSY_RATE: u64 = 128 << 10;

/// A full window lets records through in bursts, so those of one sync count for so many more of its length.
const BUSY_CARRY: u32 = 3;

/// A disk also counts as slow if it has a deficit against syncs of this length, so that of two disks
/// near the limit neither leaves.
const SYNC_QUICK: Duration = Duration::from_millis(100);

/// The most ticks for which records are told apart. Later ones are added to the last.
const UNSYNCED_MAX: usize = 256;

/// What the pace of a disk means for the copies on it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct DiskVerdict {
    /// Whether the disk has lately been slower than it may be, even if not for long.
    pub(crate) is_slow: bool,
    pub(crate) has_failed: bool,
    pub(crate) holds_out: bool,
}

#[derive(Default)]
pub(crate) struct DiskPace {
    pace: Pace,
    /// The last record that something waits for, and the last that is durable.
    awaited: Lsn,
    synced: Lsn,
    /// The bytes of data in the records since the last tick.
    new_bytes: u64,
    /// The same for earlier ticks, each with its last record, until that is durable.
    unsynced: VecDeque<(Lsn, u64)>,
    /// How long the present sync has taken so far.
    spent: Duration,
    /// How much of the next pause is no rest. A late sync holds the hosts up, so the pause that follows it
    /// says nothing of the disk until it has lasted as long as that sync.
    lull: Duration,
    /// For how long the latest records keep the disk busy.
    load: Duration,
    /// For how much longer the disk has been busy than not, since it last had no deficit.
    late_for: Duration,
    /// The deficit against [`SYNC_QUICK`].
    lag: Duration,
    slow_until: Instant,
    /// Until when the disk is tested although it has not failed.
    probes_until: Instant,
    /// Whether the last sync was late, and took [`SYNC_SUSPECT`].
    is_suspect: bool,
}

impl DiskPace {
    pub(crate) fn verdict(&self, now: Instant) -> DiskVerdict {
        let (has_failed, holds_out) = (self.pace.failed, self.pace.holds_out(now));
        DiskVerdict { is_slow: has_failed || now < self.slow_until, has_failed, holds_out }
    }

    /// Whether to write a record just to time its sync. Only syncs can show that a disk that has
    /// failed is quick again.
    pub(crate) fn wants_probe(&self, now: Instant) -> bool {
        (self.pace.failed || self.is_suspect || now < self.probes_until)
            && self.awaited <= self.synced
    }

    /// Whether the passing of time changes nothing but the verdict.
    pub(crate) fn is_idle(&self, now: Instant) -> bool {
        self.awaited <= self.synced && self.pace.deficit.is_zero() && !self.wants_probe(now)
    }

    /// Tests the disk for some seconds, because another has been judged too slow beside it. An idle
    /// disk has no deficit, however slow it is.
    pub(crate) fn compare(&mut self, now: Instant) {
        self.probes_until = now + DEFICIT_MAX;
    }

    /// Notes a record that is not lazy.
    pub(crate) fn note_record(&mut self, lsn: Lsn, bytes: u64) {
        self.awaited = lsn;
        self.new_bytes += bytes;
        self.load += time_for(bytes, BUSY_RATE).max(BUSY_INTERVAL);
    }

    pub(crate) fn note_synced(&mut self, now: Instant, lsn: Lsn) {
        self.synced = lsn;
        let done = std::iter::from_fn(|| self.unsynced.pop_front_if(|(last, _)| *last <= lsn));
        let earned = time_for(done.map(|(_, bytes)| bytes).sum(), RATE_MIN);
        // The ticks have charged all but the first part of this sync.
        let spent = std::mem::take(&mut self.spent);
        let allowed = earned.max(SYNC_MAX) - spent.min(SYNC_MAX);
        self.pace.account(now, Duration::ZERO, allowed, DEFICIT_MAX);
        let was_late = spent > earned.max(SYNC_MAX);
        self.is_suspect = was_late && spent >= SYNC_SUSPECT;
        self.lull = if was_late { spent.min(DEFICIT_MAX) } else { Duration::ZERO };
        self.lag = (self.lag + spent).saturating_sub(earned.max(SYNC_QUICK)).min(SLOW_DEFICIT);
        if self.lag == SLOW_DEFICIT {
            self.slow_until = now + SLOW_FOR;
        }
        let is_busy = self.load >= spent;
        self.load = self.load.saturating_sub(spent).min(BUSY_CARRY * spent.max(SYNC_MAX));
        self.late_for = match is_busy {
            _ if self.pace.deficit.is_zero() => Duration::ZERO,
            true => (self.late_for + spent).min(LATE_FOR_MAX),
            false => self.late_for.saturating_sub(spent),
        };
        if self.late_for == LATE_FOR_MAX && was_late && !self.pace.failed {
            self.pace.account(now, DEFICIT_MAX, Duration::ZERO, DEFICIT_MAX);
        }
    }

    /// Accounts for the `span` since the last tick.
    pub(crate) fn tick(&mut self, now: Instant, span: Duration) {
        let bytes = std::mem::take(&mut self.new_bytes);
        if self.awaited <= self.synced {
            if !self.pace.failed {
                self.pace.rest(now, span.saturating_sub(self.lull));
            }
            self.lull = self.lull.saturating_sub(span);
            if self.pace.deficit.is_zero() {
                self.late_for = Duration::ZERO;
            }
            return;
        }
        let is_full = self.unsynced.len() >= UNSYNCED_MAX;
        match self.unsynced.back_mut().filter(|_| is_full) {
            Some(last) => *last = (self.awaited, last.1 + bytes),
            None => self.unsynced.push_back((self.awaited, bytes)),
        }
        self.spent += span;
        let overdue = self.spent.saturating_sub(SYNC_MAX).min(span);
        self.pace.account(now, overdue, Duration::ZERO, DEFICIT_MAX);
        if self.pace.deficit > SLOW_DEFICIT {
            self.slow_until = now + SLOW_FOR;
        }
    }

    /// Forgets the deficit of a disk that has hung or is full. Its node has withdrawn, and returns
    /// as soon as the disk works.
    pub(crate) fn excuse(&mut self) {
        if !self.pace.failed {
            (self.pace.deficit, self.late_for) = (Duration::ZERO, Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::time::TICK;

    /// When a disk fails whose every sync takes `ticks` and writes `bytes`, if within a minute.
    fn failure_at(ticks: u32, bytes: u64) -> Option<Duration> {
        failure_with(ticks, 1, bytes)
    }

    /// The same, for syncs of so many `records` of `bytes` each.
    fn failure_with(ticks: u32, records: u32, bytes: u64) -> Option<Duration> {
        let mut disk = DiskPace::default();
        (0..2400).find_map(|tick| {
            let now = Instant(0) + TICK * tick;
            if tick % ticks == 0 {
                disk.note_synced(now, disk.awaited);
                (0..records).for_each(|_| disk.note_record(Lsn(disk.awaited.0 + 1), bytes));
            }
            disk.tick(now, TICK);
            disk.verdict(now).has_failed.then_some(TICK * tick)
        })
    }

    #[test]
    fn an_idle_disk_that_is_compared_with_another_shows_that_it_is_slow() {
        let mut disk = DiskPace::default();
        disk.compare(Instant(0));
        let is_found_slow = (0..160).any(|tick| {
            let now = Instant(0) + TICK * tick;
            if tick % 12 == 0 {
                disk.note_synced(now, disk.awaited);
            }
            if disk.wants_probe(now) {
                disk.note_record(Lsn(u64::from(tick) + 1), 0);
            }
            disk.tick(now, TICK);
            disk.verdict(now).is_slow
        });
        assert!(is_found_slow);
    }

    #[test]
    fn long_syncs_count_only_if_they_write_little() {
        assert!(failure_at(12, 4096).is_some_and(|at| at < Duration::from_millis(8500)));
        // Large writes keep the disk busy, so it fails at the first sync that ends after 4 s.
        assert_eq!(failure_at(12, 1 << 20), Some(Duration::from_millis(4200)));
        assert_eq!(failure_at(12, 4096), Some(Duration::from_millis(8025)));
        assert_eq!(failure_at(12, 5 << 20), None);
        assert_eq!(failure_at(6, 0), None);
    }

    #[test]
    fn longer_and_longer_syncs_with_rests_between_them_do_not_fail_a_disk() {
        let (mut disk, mut now) = (DiskPace::default(), Instant(0));
        for ticks in 8..30 {
            disk.note_record(Lsn(ticks), 0);
            for tick in 0..200 {
                now = now + TICK;
                disk.tick(now, TICK);
                if tick == ticks {
                    disk.note_synced(now, Lsn(ticks));
                }
                assert!(!disk.verdict(now).has_failed);
            }
        }
    }

    /// Every sync takes 1.5 s, and the hosts that it has held up write again after as long.
    #[test]
    fn the_lulls_that_a_slow_disk_causes_do_not_put_off_its_failure() {
        let (mut disk, mut now) = (DiskPace::default(), Instant(0));
        for tick in 0..320 {
            match tick % 120 {
                0 => disk.note_record(Lsn(tick + 1), 4096),
                60 => disk.note_synced(now, disk.awaited),
                _ => {}
            }
            now = now + TICK;
            disk.tick(now, TICK);
        }
        assert!(disk.verdict(now).has_failed, "it has not failed after 8 s");
    }

    /// Every sync takes a second, and this lane is written only once.
    #[test]
    fn a_lane_that_falls_idle_still_finds_out_that_its_disk_has_failed() {
        let mut disk = DiskPace::default();
        for tick in (0..).take_while(|tick| TICK * *tick < DEFICIT_MAX * 5 / 4) {
            let now = Instant(0) + TICK * tick;
            if tick % 40 == 0 {
                disk.note_synced(now, disk.awaited);
            }
            if tick == 0 || disk.wants_probe(now) {
                disk.note_record(Lsn(u64::from(tick) + 1), 0);
            }
            disk.tick(now, TICK);
        }
        assert!(disk.pace.failed);
    }

    /// A large write arrives at every second sync, and the ticks make the sync between seem longer.
    #[test]
    fn a_disk_that_gets_one_large_write_at_a_time_fails_in_time() {
        let (mut disk, mut now) = (DiskPace::default(), Instant(0));
        for sync in 1..=14 {
            disk.note_record(Lsn(sync), sync % 2 * (512 << 10));
            for _ in 0..13 - sync % 2 {
                now = now + TICK;
                disk.tick(now, TICK);
            }
            disk.note_synced(now, Lsn(sync));
        }
        assert!(disk.verdict(now).has_failed);
    }

    #[test]
    fn a_disk_with_little_to_do_fails_only_at_its_deficit() {
        let at = failure_with(8, 4, 4096).unwrap();
        assert!(at > Duration::from_secs(15) && at < Duration::from_secs(17), "{at:?}");
    }

    #[test]
    fn a_busy_disk_that_is_above_the_limit_by_any_margin_fails_in_time() {
        for ticks in 7..40 {
            let at = failure_with(ticks, ticks, 4096).unwrap();
            assert!(at < DETECTION_MAX + TICK * ticks, "{at:?} with syncs of {ticks} ticks");
        }
    }
}
