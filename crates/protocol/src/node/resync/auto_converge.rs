//! When a resync is nearly done, and how it is made to end.
//!
//! Live writes **outrun** a resync if a pass fails to halve what remains, or if what remains grows
//! although copying goes on. From then on they wait whenever more remains than a falling ceiling.

use std::time::Duration;

use crate::types::time::Instant;

/// A resync that has staged no data for this long is stuck, queued or sending zeros. Live writes do not wait for
/// it, and what they add meanwhile is not held against them.
const MOVING: Duration = Duration::from_secs(1);

/// Growth is put down to a burst unless it lasts this long, and adds a quarter to what remains.
const BURST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct AutoConverge {
    /// Little enough to send while the shard stands still.
    little: u64,
    /// What remained when the present pass began.
    pass_began_with: u64,
    passes: u32,
    /// The least that has remained in this spell of steady copying, and when.
    best: Option<(u64, Instant)>,
    /// Set once the resync is outrun. Live writes wait while more than this remains.
    ceiling: Option<u64>,
    last_staged: Instant,
    /// Whether other shards wait for this one, and copy their own hosts' writes meanwhile.
    pub(super) in_group_backlog: bool,
    comparing: bool,
    near: bool,
}

impl AutoConverge {
    pub(super) fn begin(remaining: u64, little: u64) -> AutoConverge {
        AutoConverge { little, pass_began_with: remaining, ..AutoConverge::default() }
    }

    pub(super) fn end_pass(&mut self, remaining: u64) {
        self.passes = self.passes.saturating_add(1);
        let began_with = std::mem::replace(&mut self.pass_began_with, remaining);
        if remaining > self.little.max(began_with / 2) {
            self.ceiling.get_or_insert(remaining);
        }
    }

    /// A quarter of what is copied lowers the ceiling, or a third in a group backlog, and the rest makes
    /// room for live writes. A chunk without data makes them no room, so it must not keep them waiting.
    pub(super) fn note_staged(&mut self, now: Instant, bytes: u64, remaining: u64) {
        if bytes == 0 {
            return;
        }
        let moving = now.since(std::mem::replace(&mut self.last_staged, now)) < MOVING;
        let gained = bytes / if self.in_group_backlog { 3 } else { 4 };
        self.ceiling = self.ceiling.map(|ceiling| match moving {
            true => ceiling.saturating_sub(gained).max(self.little / 2),
            false => ceiling.max(remaining),
        });

        // What a comparison turns up is not the writers' doing.
        let steady = moving && !self.comparing;
        let unbeaten = self.best.filter(|(least, _)| steady && *least < remaining);
        let (least, at) = *self.best.insert(unbeaten.unwrap_or((remaining, now)));
        if now.since(at) > BURST && remaining - least > self.little.max(least / 4) {
            self.ceiling.get_or_insert(remaining);
        }
    }

    /// Whether live writes are at the ceiling, or nearly.
    pub(super) fn is_pressing(&self, remaining: u64) -> bool {
        self.ceiling.is_some_and(|ceiling| ceiling.saturating_sub(remaining) < self.little)
    }

    /// Whether it has been over everything once, or has been outrun on the way.
    pub(super) fn has_had_a_pass(&self) -> bool {
        self.passes > 0 || self.ceiling.is_some()
    }

    /// The operator has slowed the resync, or it rests, which live writes must not pay for.
    pub(super) fn relent(&mut self) {
        (self.ceiling, self.best) = (None, None);
    }

    /// Until when live writes have to wait, if they do.
    pub(super) fn holds_writes_until(&self, remaining: u64) -> Option<Instant> {
        self.ceiling.filter(|ceiling| remaining > *ceiling).map(|_| self.last_staged + MOVING)
    }

    pub(super) fn update(&mut self, remaining: u64, little: u64, comparing: bool) {
        (self.little, self.comparing) = (little, comparing);
        // Once the witness has been told, it takes more to call it off.
        let limit = if self.near { (4 * little).max(4 << 20) } else { little };
        self.near = self.passes > 0 && !comparing && remaining <= limit;
    }

    pub(super) fn is_near(&self) -> bool {
        self.near
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const STEP: Duration = Duration::from_millis(100);

    /// One endless pass that copies 1 MiB in each step.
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
        (race.now, race.remaining) = (race.now + 10 * MOVING, 200 * MIB);
        race.run(30, 1);
        race.auto_converge.update(race.remaining, MIB, true);
        race.run(200, 2);
        assert_eq!(race.writes_held, 0);
    }

    #[test]
    fn writers_do_not_stand_still_for_what_they_wrote_during_a_gap() {
        let mut race = Race::begin(100 * MIB);
        race.run(50, 2);
        (race.now, race.remaining) = (race.now + 10 * MOVING, 500 * MIB);
        race.run(1, 0);
        assert_eq!(race.auto_converge.holds_writes_until(race.remaining), None);
        race.run(2100, 2);
        assert!(race.remaining <= MIB, "{} remain", race.remaining);
    }

    #[test]
    fn it_stops_pressing_once_the_writers_ease_off() {
        let mut race = Race::begin(100 * MIB);
        race.run(50, 2);
        assert!(race.auto_converge.is_pressing(race.remaining));
        race.run(10, 0);
        assert!(!race.auto_converge.is_pressing(race.remaining));
    }
}
