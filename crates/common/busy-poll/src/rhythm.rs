//! Foresees a thread's next work while one host waits for each answer before its next request.
//!
//! The thread then sleeps once or twice in each round trip, for about the same times. See
//! `journal/a-lone-write.md`.

use std::ops::Range;
use std::time::Duration;

/// Polling begins this long before the work is expected, since a thread takes nearly that to wake.
const LEAD: Duration = Duration::from_micros(130);

/// Gaps count as the same if they differ by less, and polling lasts that long beyond the shortest.
const SPREAD: Duration = Duration::from_micros(200);

/// Beside a longer gap, a wake-up does not matter.
const GAP_MAX: Duration = Duration::from_millis(5);

/// The last times for which a thread had no work, the oldest first.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Rhythm([Duration; 8]);

impl Rhythm {
    pub(crate) fn note(&mut self, gap: Duration) {
        self.0.rotate_left(1);
        self.0[7] = gap;
    }

    /// The part of the next gap in which to poll, if the thread can sleep until then.
    pub(crate) fn foresee(&self) -> Option<Range<Duration>> {
        let alike = self.0.into_iter().step_by(2);
        let shortest = alike.clone().min().filter(|it| (2 * LEAD..GAP_MAX).contains(it))?;
        let late = alike.filter(|gap| *gap >= shortest + SPREAD).count();
        (late <= 1).then(|| shortest - LEAD..shortest + SPREAD)
    }
}
