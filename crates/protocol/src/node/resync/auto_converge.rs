//! Decides when a resync has converged, and slows hosts' writes if it otherwise would not, like
//! QEMU's auto-converge.
//!
//! Writes outpace a resync if a pass fails to halve the remaining bytes, or if those keep growing or
//! stay level during copying. From then on there is a **ceiling**, and writes wait whenever more
//! than the ceiling remains. Each staged chunk lowers the ceiling, so the resync must converge. The
//! other members slow their hosts by [allowances](super::allowance).

use std::time::Duration;

use crate::types::time::Instant;

/// A resync that has staged no data for this long is stalled, queued or sending zeros. Writes do
/// not wait for it, and what they dirty meanwhile raises the ceiling.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

/// If more than the ceiling has remained for this long, something other than the writes that wait
/// has added to it, and the ceiling is raised.
const HOLD_MAX: Duration = Duration::from_secs(1);

/// Growth of the remaining bytes counts as a mere burst unless it lasts this long and adds a
/// quarter to them.
const BURST: Duration = Duration::from_secs(2);

/// The remaining bytes cannot grow once all that the hosts write to is dirty, and on a full link a
/// pass may take days. So they count as level if this much copying changes them by less than a quarter
/// of what it staged.
const LEVEL: Duration = Duration::from_secs(20);

/// The copying since the remaining bytes were last tested for being level.
#[derive(Clone, Copy)]
struct Period {
    began: Instant,
    began_with: u64,
    staged: u64,
    /// Whether they grew in the period before.
    follows_growth: bool,
}

/// The progress of one resync against its shard's writes.
#[derive(Default)]
pub(super) struct AutoConverge {
    /// The bytes that can be sent during a freeze.
    freeze_bytes: u64,
    /// The bytes that remained when the current pass began.
    pass_began_with: u64,
    passes: u32,
    /// The fewest bytes that have remained since copying was last interrupted, and when that was.
    best: Option<(u64, Instant)>,
    period: Option<Period>,
    /// Set once writes have outpaced the resync. They wait while more than this many bytes remain.
    ceiling: Option<u64>,
    /// Since when every staged chunk has left more than the ceiling.
    exceeded_since: Option<Instant>,
    last_staged: Instant,
    /// Whether other shards wait for this one, and must keep copying their own new writes
    /// meanwhile.
    pub(super) in_lockstep: bool,
    comparing: bool,
    converged: bool,
}

impl AutoConverge {
    pub(super) fn begin(remaining: u64, freeze_bytes: u64) -> AutoConverge {
        AutoConverge { freeze_bytes, pass_began_with: remaining, ..AutoConverge::default() }
    }

    pub(super) fn end_pass(&mut self, remaining: u64) {
        self.passes = self.passes.saturating_add(1);
        let began_with = std::mem::replace(&mut self.pass_began_with, remaining);
        if remaining > self.freeze_bytes.max(began_with / 2) {
            self.ceiling.get_or_insert(remaining);
        }
    }

    /// Accounts for a staged chunk. A quarter of its bytes lower the ceiling, or a third in
    /// lockstep, and the rest make room for writes. A chunk without data makes no room, so it does
    /// not count as progress for which writes must wait.
    pub(super) fn note_staged(&mut self, now: Instant, bytes: u64, remaining: u64) {
        if bytes == 0 {
            return;
        }
        let gap = now.since(std::mem::replace(&mut self.last_staged, now));
        let progressing = gap < PROGRESS_TIMEOUT;
        let gained = bytes / if self.in_lockstep { 3 } else { 4 };
        self.ceiling = self.ceiling.map(|ceiling| match progressing {
            true => ceiling.saturating_sub(gained).max(self.freeze_bytes / 2),
            false => ceiling.max(remaining),
        });
        let is_exceeded = self.ceiling.is_some_and(|ceiling| remaining > ceiling);
        self.exceeded_since = is_exceeded.then(|| self.exceeded_since.unwrap_or(now));
        if self.exceeded_since.take_if(|since| now.since(*since) >= HOLD_MAX).is_some() {
            self.ceiling = Some(remaining);
        }

        // Blocks that a comparison finds were not dirtied by writes.
        let steady = progressing && !self.comparing;
        let unbeaten = self.best.filter(|(least, _)| steady && *least < remaining);
        let (least, at) = *self.best.insert(unbeaten.unwrap_or((remaining, now)));
        if now.since(at) > BURST && remaining - least > self.freeze_bytes.max(least / 4) {
            self.ceiling.get_or_insert(remaining);
        }

        // On a full link, seconds may pass between the chunks of a resync that is not queued.
        let fresh = Period { began: now, began_with: remaining, staged: 0, follows_growth: false };
        let period = self.period.filter(|_| gap < LEVEL && !self.comparing);
        let period = period.map_or(fresh, |it| Period { staged: it.staged + bytes, ..it });
        let is_over = now.since(period.began) >= LEVEL;
        let is_level = remaining.abs_diff(period.began_with) < period.staged / 4;
        // Growth in one period may be a burst, or may have come while the resync was queued.
        let has_grown = remaining > period.began_with;
        let keeps_growing = has_grown && period.follows_growth;
        if is_over && (is_level || keeps_growing) && remaining > self.freeze_bytes {
            self.ceiling.get_or_insert(remaining);
        }
        self.period =
            Some(if is_over { Period { follows_growth: has_grown, ..fresh } } else { period });
    }

    /// Whether the remaining bytes are at or near the ceiling, so that writes wait or soon will.
    pub(super) fn is_blocking_writes(&self, remaining: u64) -> bool {
        self.ceiling.is_some_and(|ceiling| ceiling.saturating_sub(remaining) < self.freeze_bytes)
    }

    /// Whether a pass has finished, or writes have outpaced the first.
    pub(super) fn has_had_a_pass(&self) -> bool {
        self.passes > 0 || self.ceiling.is_some()
    }

    /// Removes the ceiling. Writes must not wait for a resync that is capped, blocked or yielding
    /// to other shards.
    pub(super) fn release_writes(&mut self) {
        (self.ceiling, self.best, self.period) = (None, None, None);
    }

    /// If writes must wait, returns the time at which they may go on even without further progress.
    pub(super) fn holds_writes_until(&self, remaining: u64) -> Option<Instant> {
        self.ceiling
            .filter(|ceiling| remaining > *ceiling)
            .map(|_| self.last_staged + PROGRESS_TIMEOUT)
    }

    /// If there is a ceiling, returns when the last chunk was staged, and how many bytes another
    /// member may admit. That is at least one whenever this member's own writes may go on.
    pub(super) fn allowance(&self, remaining: u64) -> Option<(Instant, u64)> {
        Some((self.last_staged, (self.ceiling? + 1).saturating_sub(remaining)))
    }

    pub(super) fn update(&mut self, remaining: u64, freeze_bytes: u64, comparing: bool) {
        (self.freeze_bytes, self.comparing) = (freeze_bytes, comparing);
        // Hysteresis: once the witness has been told of convergence, a higher limit applies.
        let limit = if self.converged { (4 * freeze_bytes).max(4 << 20) } else { freeze_bytes };
        self.converged = self.passes > 0 && !comparing && remaining <= limit;
    }

    /// Whether a pass has finished, no comparison is under way, and little enough remains to
    /// freeze.
    pub(super) fn is_converged(&self) -> bool {
        self.converged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const STEP: Duration = Duration::from_millis(100);

    /// Models one endless pass that copies 1 MiB in each step.
    struct Race {
        auto_converge: AutoConverge,
        now: Instant,
        remaining: u64,
        writes_held: u32,
    }

    impl Race {
        fn begin(remaining: u64) -> Race {
            Race {
                auto_converge: AutoConverge::begin(remaining, MIB),
                now: Instant(0),
                remaining,
                writes_held: 0,
            }
        }

        fn run(&mut self, steps: u32, writes_of_a_mib: u32) {
            for _ in 0..steps {
                for _ in 0..writes_of_a_mib {
                    match self.auto_converge.holds_writes_until(self.remaining) {
                        Some(until) if until > self.now => self.writes_held += 1,
                        _ => self.remaining += MIB,
                    }
                }
                self.now = self.now + STEP;
                self.remaining = self.remaining.saturating_sub(MIB);
                self.auto_converge.note_staged(self.now, MIB, self.remaining);
            }
        }
    }

    #[test]
    fn writes_that_outrun_a_pass_yield_before_it_ends() {
        let mut race = Race::begin(100 * MIB);
        race.run(600, 2);
        assert!(race.remaining <= MIB, "{} remain", race.remaining);
    }

    #[test]
    fn writes_that_keep_the_remainder_level_yield_before_the_pass_ends() {
        let mut race = Race::begin(1000 * MIB);
        race.run(4300, 1);
        assert!(race.remaining <= MIB, "{} remain", race.remaining);
    }

    #[test]
    fn a_level_remainder_is_noticed_although_chunks_are_seconds_apart() {
        let mut race = Race::begin(1000 * MIB);
        for _ in 0..12 {
            race.now = race.now + 2 * PROGRESS_TIMEOUT;
            race.run(1, 1);
        }
        assert!(race.auto_converge.is_blocking_writes(race.remaining));
    }

    #[test]
    fn a_growing_remainder_is_noticed_although_chunks_are_seconds_apart() {
        let mut race = Race::begin(100 * MIB);
        for _ in 0..22 {
            race.now = race.now + 2 * PROGRESS_TIMEOUT;
            race.run(1, 2);
        }
        assert!(race.auto_converge.is_blocking_writes(race.remaining));
    }

    #[test]
    fn writes_that_leave_a_resync_half_of_its_progress_are_not_held_up() {
        let mut race = Race::begin(1000 * MIB);
        for _ in 0..900 {
            race.run(1, 1);
            race.run(1, 0);
            assert!(!race.auto_converge.is_blocking_writes(race.remaining));
        }
    }

    #[test]
    fn a_burst_that_is_short_or_small_is_not_held_up() {
        for (remaining, steps) in [(10 * MIB, 15), (1000 * MIB, 200)] {
            let mut race = Race::begin(remaining);
            race.run(steps, 2);
            assert_eq!(race.writes_held, 0);
        }
    }

    #[test]
    fn growth_while_queued_or_comparing_is_not_held_against_writers() {
        let mut race = Race::begin(100 * MIB);
        race.run(1, 0);
        (race.now, race.remaining) = (race.now + 10 * PROGRESS_TIMEOUT, 200 * MIB);
        race.run(30, 1);
        race.auto_converge.update(race.remaining, MIB, true);
        race.run(200, 2);
        assert_eq!(race.writes_held, 0);
    }

    #[test]
    fn writers_do_not_stand_still_for_what_they_wrote_during_a_gap() {
        let mut race = Race::begin(100 * MIB);
        race.run(50, 2);
        (race.now, race.remaining) = (race.now + 10 * PROGRESS_TIMEOUT, 500 * MIB);
        race.run(1, 0);
        assert_eq!(race.auto_converge.holds_writes_until(race.remaining), None);
        race.run(2100, 2);
        assert!(race.remaining <= MIB, "{} remain", race.remaining);
    }

    #[test]
    fn writes_wait_for_about_a_second_at_most_whatever_else_adds_to_the_remainder() {
        let mut race = Race::begin(100 * MIB);
        race.run(50, 2);
        race.remaining += 400 * MIB;
        let waits = |race: &Race| race.auto_converge.holds_writes_until(race.remaining).is_some();
        race.run(1, 0);
        assert!(waits(&race));
        race.run(10, 0);
        assert!(!waits(&race));
    }

    #[test]
    fn it_stops_blocking_writes_once_they_slow_down() {
        let mut race = Race::begin(100 * MIB);
        race.run(50, 2);
        assert!(race.auto_converge.is_blocking_writes(race.remaining));
        race.run(10, 0);
        assert!(!race.auto_converge.is_blocking_writes(race.remaining));
    }
}
