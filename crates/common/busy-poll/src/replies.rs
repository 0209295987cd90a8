//! Foresees the reply to a lone request, so that its thread is awake by then. See
//! `journal/a-lone-write.md`.

use std::ops::Range;
use std::time::{Duration, Instant};

/// Polling begins this long before the reply is expected, since a thread takes nearly that to wake.
const LEAD: Duration = Duration::from_micros(150);

/// Waits count as the same if they differ by less, and polling lasts that long beyond the shortest.
const SPREAD: Duration = Duration::from_micros(300);

/// Beside a longer wait, a wake-up does not matter.
const WAIT_MAX: Duration = Duration::from_millis(5);

/// Times each wait from a request until the next reply to any. While many requests overlap, those
/// waits are short or uneven, and nothing is foreseen.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Replies {
    awaited_since: Option<Instant>,
    waits: [Duration; 4],
}

impl Replies {
    pub(crate) fn note_request(&mut self, now: Instant) {
        self.awaited_since.get_or_insert(now);
    }

    pub(crate) fn note_reply(&mut self, now: Instant) {
        if let Some(since) = self.awaited_since.take() {
            self.waits.rotate_right(1);
            self.waits[0] = now - since;
        }
    }

    /// When to poll for the next.
    pub(crate) fn foresee(&self) -> Option<Range<Instant>> {
        let shortest =
            self.waits.into_iter().min().filter(|it| (2 * LEAD..WAIT_MAX).contains(it))?;
        let late = self.waits.iter().filter(|wait| **wait >= shortest + SPREAD).count();
        let due = self.awaited_since? + shortest;
        (late <= 1).then(|| due - LEAD..due + SPREAD)
    }
}
