//! When a thread on a write's path polls for its next work instead of sleeping.
//!
//! A write wakes six threads in turn, and each wake-up costs it about 60 µs. A thread that has stayed
//! awake costs it nothing, but takes a core. So it stays awake only while that pays: work is coming
//! steadily, and nobody else wants the core. See `journal/keeping-vigil.md`.

use std::time::{Duration, Instant};

/// How long after its last work a thread polls. It spans a round trip and a sync.
const SPAN: Duration = Duration::from_millis(3);

/// How long work must have come with no gap of a [`SPAN`]. A lone write is not worth a vigil.
const STEADY: Duration = Duration::from_millis(10);

/// A gap this long between two looks means that another thread has had the core. A poller must wait
/// its turn to get it back, where a sleeper would be let in at once.
const OUSTED: Duration = Duration::from_micros(500);

/// It then sleeps as usual for this many times what it lost, up to a limit.
const RETREAT: u32 = 200;
const RETREAT_MAX: Duration = Duration::from_secs(2);

/// Its owner calls [`worked`](Vigil::worked) after each piece of work that promises more, and
/// [`keep`](Vigil::keep) whenever it finds nothing to do.
#[derive(Clone, Copy, Debug)]
pub struct Vigil {
    allowed: bool,
    worked_at: Instant,
    /// It does not poll before this.
    begins: Instant,
}

impl Vigil {
    pub fn new(allowed: bool) -> Vigil {
        let now = Instant::now();
        Vigil { allowed, worked_at: now, begins: now + STEADY }
    }

    pub fn worked(&mut self) {
        if self.allowed {
            self.worked_at_time(Instant::now());
        }
    }

    /// Whether to look again at once. If so, any other thread that wants the core has had it first.
    pub fn keep(&mut self) -> bool {
        let keep = self.allowed && self.keeps_at(Instant::now());
        if keep {
            let before = Instant::now();
            std::thread::yield_now();
            self.resumed(before, Instant::now());
        }
        keep
    }

    fn worked_at_time(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.worked_at, now) > SPAN {
            self.begins = self.begins.max(now + STEADY);
        }
    }

    fn keeps_at(&self, now: Instant) -> bool {
        self.begins <= self.worked_at && now < self.worked_at + SPAN
    }

    fn resumed(&mut self, left: Instant, now: Instant) {
        if now - left > OUSTED {
            self.begins = now + ((now - left) * RETREAT).min(RETREAT_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Works every `gap` for `long`, and returns when it last did.
    fn work(vigil: &mut Vigil, gap: Duration, long: Duration) -> Instant {
        let end = vigil.worked_at + long;
        while vigil.worked_at < end {
            vigil.worked_at_time(vigil.worked_at + gap);
        }
        vigil.worked_at
    }

    #[test]
    fn it_is_kept_between_steady_work_and_ends_soon_after() {
        let mut vigil = Vigil::new(true);
        let early = work(&mut vigil, 2 * MS, 4 * MS);
        assert!(!vigil.keeps_at(early + MS));
        let last = work(&mut vigil, 2 * MS, STEADY);
        assert!(vigil.keeps_at(last + 2 * MS));
        assert!(!vigil.keeps_at(last + SPAN));
    }

    #[test]
    fn work_with_gaps_in_it_never_begins_one() {
        let mut vigil = Vigil::new(true);
        let last = work(&mut vigil, SPAN + MS, 100 * STEADY);
        assert!(!vigil.keeps_at(last));
    }

    #[test]
    fn it_retreats_from_a_core_that_others_want_and_comes_back() {
        let mut vigil = Vigil::new(true);
        let last = work(&mut vigil, MS, 2 * STEADY);
        vigil.resumed(last, last + OUSTED);
        assert!(vigil.keeps_at(last + OUSTED));

        vigil.resumed(last, last + MS);
        let last = work(&mut vigil, MS, RETREAT * MS / 2);
        assert!(!vigil.keeps_at(last));
        let last = work(&mut vigil, MS, RETREAT * MS);
        assert!(vigil.keeps_at(last));
    }
}
