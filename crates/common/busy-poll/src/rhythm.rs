//! Foresees the next request of a host that sends each once the last has been answered. See
//! `journal/a-lone-write.md`.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// The alarm rings this long before the request is expected, since a thread takes nearly that to wake.
const LEAD: Duration = Duration::from_micros(110);

/// Gaps count as the same if they differ by less, and polling lasts that long beyond the usual one.
const SPREAD: Duration = Duration::from_micros(150);

/// A thread polls through a shorter gap anyway, and beside a longer one a wake-up does not matter.
pub(crate) const PERIODS: Range<Duration> = Duration::from_micros(500)..Duration::from_millis(5);

/// The times at which requests reach a process. Its lanes share it, since a host may use several volumes.
#[derive(Debug)]
pub struct Rhythm {
    epoch: Instant,
    /// When the next is expected, in nanoseconds since then, or 0. Threads that poll read only this.
    due: AtomicU64,
    /// The last arrival, and the gaps before it.
    history: Mutex<(Instant, [Duration; 7])>,
}

impl Default for Rhythm {
    fn default() -> Rhythm {
        let epoch = Instant::now();
        Rhythm { epoch, due: 0.into(), history: Mutex::new((epoch, Default::default())) }
    }
}

impl Rhythm {
    pub(crate) fn note_arrival(&self, now: Instant) {
        // Requests that arrive together have no rhythm, and no lane may wait for another.
        let Ok(mut history) = self.history.try_lock() else { return };
        let (last, gaps) = &mut *history;
        gaps.rotate_right(1);
        gaps[0] = now - std::mem::replace(last, now);
        let mut sorted = *gaps;
        sorted.sort_unstable();
        let [_, short, _, usual, _, long, _] = sorted;
        let is_steady = PERIODS.contains(&usual) && long - short < (2 * SPREAD).min(usual / 4);
        let due = if is_steady { now + usual - self.epoch } else { Duration::ZERO };
        self.due.store(due.as_nanos() as u64, Relaxed);
    }

    /// When to poll for the next. Its arrival at any lane moves that on.
    pub(crate) fn foresee(&self) -> Option<Range<Instant>> {
        let nanos = Some(self.due.load(Relaxed)).filter(|it| *it > 0)?;
        let due = self.epoch + Duration::from_nanos(nanos);
        Some(due - LEAD..due + SPREAD)
    }
}
