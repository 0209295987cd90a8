//! A node that keeps standing still, as in a virtual machine whose host is overloaded.
//!
//! Each long pause stalls its groups until its copies have been removed, and it catches up at once. So once that
//! has happened a few times, they are held out until the node has run for a while without a pause.
//!
//! That needs members that are steady. One that is left alone fails its hosts' requests whenever it pauses itself.
//!
//! A node that **hardly runs** may answer just often enough never to be suspected. So it asks to be removed, as one with a slow disk does.

use std::time::Duration;

use super::{HOLD_OUT_MAX, HOLD_OUT_MIN};
use crate::types::deadlines::DETECTION_MAX;
use crate::types::time::{Instant, LEASE};

/// A shorter gap between two ticks is no pause.
const PAUSE_MIN: Duration = LEASE.checked_div(2).unwrap();

/// A copy that is removed so soon after a pause has been removed for it.
const AFTERMATH: Duration = Duration::from_secs(2);

/// So many pauses may cost copies before any are held out.
const EXCUSED: u32 = 2;

/// They are forgotten once copies could have been members for so long.
const MEMORY: Duration = Duration::from_secs(60);

/// After a longer pause a process may hold no lease.
pub(crate) const LAPSE: Duration = Duration::from_millis(600);

/// A node hardly runs once a [`Spell`] has so many lapses, and they fill [`DETECTION_MAX`].
const LAPSES_MIN: u32 = 4;

/// They must also be so many times as long as it has run between them.
const LAPSED_PER_RUN: u32 = 8;

/// Pauses between which the node has never run for a whole lease.
#[derive(Default)]
struct Spell {
    lapses: u32,
    lapsed: Duration,
    ran: Duration,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct PauseVerdict {
    /// Whether the node is well into a [`Spell`], so that no other should leave it alone.
    pub(crate) is_slow: bool,
    pub(crate) hardly_runs: bool,
    pub(crate) holds_out: bool,
}

#[derive(Default)]
pub(crate) struct Pauses {
    /// When the last pause ended.
    latest: Option<Instant>,
    spell: Spell,
    /// When the last pause ended, unless it has been counted.
    uncounted: Option<Instant>,
    costly: u32,
    held_out_until: Instant,
    verdict: PauseVerdict,
}

impl Pauses {
    pub(crate) fn verdict(&self) -> PauseVerdict {
        self.verdict
    }

    /// Whether a member can be left alone, given how long ago it was last lost.
    pub(crate) fn is_steady(lost_ago: Option<Duration>) -> bool {
        lost_ago.is_none_or(|it| it >= MEMORY)
    }

    /// Takes the time since the last tick, and returns whether the verdict has changed.
    pub(crate) fn tick(&mut self, now: Instant, gap: Duration) -> bool {
        match (gap > PAUSE_MIN, self.verdict.holds_out) {
            (true, true) => self.held_out_until = now + self.hold_out(),
            (true, false) => self.uncounted = Some(now),
            (false, _) => {}
        }
        if gap > PAUSE_MIN {
            self.latest = Some(now);
        }
        if gap > LAPSE {
            self.spell.lapses += 1;
            self.spell.lapsed += gap;
        } else if self.latest.is_none_or(|it| now.since(it) >= LEASE) {
            self.spell = Spell::default();
        } else if gap <= PAUSE_MIN {
            self.spell.ran += gap;
            if self.spell.ran * LAPSED_PER_RUN > self.spell.lapsed.max(DETECTION_MAX) {
                self.spell = Spell::default();
            }
        }
        let hardly_runs = self.spell.lapses >= LAPSES_MIN && self.spell.lapsed >= DETECTION_MAX;
        let verdict = PauseVerdict {
            is_slow: self.spell.lapses >= LAPSES_MIN / 2,
            hardly_runs,
            holds_out: now < self.held_out_until,
        };
        std::mem::replace(&mut self.verdict, verdict) != verdict
    }

    pub(crate) fn note_removal(&mut self, now: Instant) {
        if self.uncounted.take().is_some_and(|ended| now.since(ended) < AFTERMATH) {
            self.costly = if now.since(self.held_out_until) < MEMORY { self.costly + 1 } else { 1 };
            self.held_out_until = now + self.hold_out();
        }
    }

    fn hold_out(&self) -> Duration {
        let relapses = self.costly.checked_sub(EXCUSED + 1);
        relapses
            .map_or(Duration::ZERO, |it| HOLD_OUT_MAX.min(HOLD_OUT_MIN * 2u32.saturating_pow(it)))
    }
}

#[test]
fn a_node_that_runs_for_a_good_part_of_the_time_does_not_ask_to_leave() {
    let hardly_runs = |ticks_between: usize| {
        let (mut pauses, mut now) = (Pauses::default(), Instant(0));
        let round = std::iter::once(650).chain(std::iter::repeat_n(100, ticks_between));
        round.cycle().take(200).map(Duration::from_millis).any(|gap| {
            now = now + gap;
            pauses.tick(now, gap);
            pauses.verdict().hardly_runs
        })
    };
    assert_eq!([0, 2, 7].map(hardly_runs), [true, false, false]);
}

#[test]
fn the_wait_doubles_from_the_third_removal_and_is_forgotten_after_a_calm_minute() {
    let (mut pauses, mut now, second) = (Pauses::default(), Instant(0), Duration::from_secs(1));
    let pause_after = |calm: u32| {
        now = now + second * calm;
        pauses.tick(now, second);
        (0..100).for_each(|_| pauses.note_removal(now));
        let removed = now;
        pauses.tick(now, Duration::ZERO);
        while pauses.verdict().holds_out {
            now = now + second;
            pauses.tick(now, Duration::ZERO);
        }
        now.since(removed).as_secs()
    };
    assert_eq!(
        [5, 5, 5, 5, 5, 5, 5, 5, 5, 60].map(pause_after),
        [0, 0, 10, 20, 40, 80, 160, 320, 320, 0]
    );
}
