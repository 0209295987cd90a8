//! Lets a lane's own thread wait for a disk, where that costs less than waking another thread and being woken.
//!
//! A lane [offers](offer) the call as an **errand**. Its thread lets go of its lanes before it runs that, so
//! if the disk hangs another thread takes them over. See `journal/errands.md`.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A wait of this length costs less than the two wake-ups would, however busy the thread is.
const QUICK: Duration = Duration::from_micros(60);

/// Beside a wait of this length, the wake-ups do not matter.
const SLOW: Duration = Duration::from_micros(800);

/// One call counts for no more than this, since the thread may only have lost its core. But after one that
/// has hung, the disk counts as that slow until many calls have shown otherwise.
const WAIT_MAX: Duration = Duration::from_millis(1);
const HUNG: Duration = Duration::from_millis(10);

/// The usual wait is the mean of about so many.
const CALLS_AVERAGED: u32 = 64;

/// What a thread of the process would otherwise be woken for.
pub trait Errand: Send + Sync {
    /// It may block for any length of time.
    fn run(&self);
}

/// How long a disk usually keeps a caller waiting, beyond the time that any disk takes for so many bytes.
#[derive(Debug)]
pub struct UsualWait {
    /// Only one caller at a time changes it.
    nanos: AtomicU64,
}

impl Default for UsualWait {
    fn default() -> UsualWait {
        UsualWait { nanos: u64::MAX.into() }
    }
}

impl UsualWait {
    pub fn note(&self, took: Duration, bytes: usize) {
        let wait = took.saturating_sub(Duration::from_nanos(bytes as u64)).min(WAIT_MAX);
        let usual = match self.get() {
            usual if usual > WAIT_MAX || took >= HUNG => wait,
            usual => (usual * (CALLS_AVERAGED - 1) + wait) / CALLS_AVERAGED,
        };
        self.nanos.store(usual.as_nanos() as u64, Relaxed);
    }

    pub fn is_quick(&self) -> bool {
        self.get() <= QUICK
    }

    /// It is very long until a call has been noted.
    pub fn get(&self) -> Duration {
        Duration::from_nanos(self.nanos.load(Relaxed))
    }
}

thread_local! {
    static RUNNER: RefCell<Option<Runner>> = const { RefCell::new(None) };
}

/// A thread that runs errands.
struct Runner {
    /// The errand that it has accepted, and whether that is quick.
    errand: Option<(Arc<dyn Errand>, bool)>,
    has_had_offer: bool,
    /// When it last had requests or an offer, and how long it went without before each of the last few times.
    needed: Instant,
    gaps: [Duration; 4],
}

impl Runner {
    fn new(now: Instant) -> Runner {
        Runner { errand: None, has_had_offer: false, needed: now, gaps: Default::default() }
    }

    /// Requests that come at random have some short gaps, so they seldom find the thread away.
    fn can_spare(&self, wait: Duration, now: impl FnOnce() -> Instant) -> bool {
        let fits = |gap: Duration| 2 * wait <= gap;
        wait <= QUICK || wait < SLOW && self.gaps.into_iter().all(fits) && fits(now() - self.needed)
    }

    fn end_round(&mut self, began: Instant, now: Instant, had_requests: bool) {
        if std::mem::take(&mut self.has_had_offer) || had_requests {
            self.gaps.rotate_right(1);
            self.gaps[0] = began - std::mem::replace(&mut self.needed, now);
        }
    }
}

/// Returns whether this thread will run the errand as soon as the caller returns or yields. If not, the
/// caller must wake another.
pub fn offer(errand: &Arc<impl Errand + 'static>, wait: Duration) -> bool {
    RUNNER.with_borrow_mut(|runner| {
        let Some(runner) = runner else { return false };
        runner.has_had_offer = true;
        let accepts = runner.errand.is_none() && runner.can_spare(wait, Instant::now);
        if accepts {
            runner.errand = Some((errand.clone(), wait <= QUICK));
        }
        accepts
    })
}

/// Has this thread accept errands from now on. It must [`take`] each and run it.
pub fn accept() {
    RUNNER.set(Some(Runner::new(Instant::now())));
}

/// Whether this thread has accepted an errand that it has yet to take.
pub fn is_pending() -> bool {
    RUNNER.with_borrow(|runner| runner.as_ref().is_some_and(|it| it.errand.is_some()))
}

/// Whether that errand is so quick that messages should wait for it, and share a send with its result.
pub fn is_quick() -> bool {
    RUNNER.with_borrow(|runner| matches!(runner, Some(Runner { errand: Some((_, true)), .. })))
}

pub fn take() -> Option<Arc<dyn Errand>> {
    RUNNER.with_borrow_mut(|runner| Some(runner.as_mut()?.errand.take()?.0))
}

/// Tells of a piece of this thread's work, with its errands.
pub fn end_round(began: Instant, now: Instant, had_requests: bool) {
    RUNNER
        .with_borrow_mut(|it| it.iter_mut().for_each(|it| it.end_round(began, now, had_requests)));
}

#[cfg(test)]
mod tests {
    use super::*;

    const US: Duration = Duration::from_micros(1);

    /// For how many of a hundred requests, which come after these gaps in turn, the thread spares `wait`.
    fn spared(wait: u32, gaps: &[u32]) -> usize {
        let mut now = Instant::now();
        let mut runner = Runner::new(now);
        let request = |gap: &&u32| {
            now += **gap * US;
            let spares = runner.can_spare(wait * US, || now);
            runner.end_round(now, now, true);
            spares
        };
        gaps.iter().cycle().take(100).filter(request).count()
    }

    #[test]
    fn a_thread_waits_for_a_quick_disk_always_and_for_a_slower_only_between_lone_requests() {
        assert_eq!(spared(20, &[5]), 100);
        assert_eq!(spared(350, &[2000]), 96);
        assert_eq!(spared(350, &[2000, 3000, 100, 5000]), 0);
        assert_eq!(spared(1000, &[1_000_000]), 0);
    }

    #[test]
    fn one_lost_time_slice_does_not_make_a_disk_slow_and_one_hang_does() {
        let wait = UsualWait::default();
        assert!(wait.get() > SLOW);
        wait.note(100 * US, 96 << 10);
        wait.note(4000 * US, 4096);
        assert!(wait.get() <= QUICK);
        wait.note(HUNG, 4096);
        (0..10).for_each(|_| wait.note(US, 4096));
        assert!(wait.get() > SLOW);
        (0..300).for_each(|_| wait.note(US, 4096));
        assert!(wait.get() <= QUICK);
    }
}
