//! Brings the threads of a quiet process together on one core.
//!
//! Successive writes take different lanes. On a core of its own, each finds that core asleep and its
//! caches cold. A thread only moves, and is not pinned, so the kernel parts them again as soon as it
//! has a reason. See `journal/a-lone-write.md`.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

/// The least time between two moves of a thread.
const PERIOD: Duration = Duration::from_millis(20);

/// A process is quiet while it uses less than one part in this many of a core.
const QUIET: u32 = 3;

/// The core on which the process's threads gather.
static MEETING_PLACE: AtomicUsize = AtomicUsize::new(usize::MAX);

/// When a thread last looked whether its process is quiet, and the process's CPU time then.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Gathering {
    looked_at: Instant,
    used: Duration,
    /// The core that it then moved to.
    moved_to: Option<usize>,
}

impl Gathering {
    pub(crate) fn new(now: Instant) -> Gathering {
        Gathering { looked_at: now, used: process_time(), moved_to: None }
    }

    /// Called when the thread has worked, and is about to sleep.
    pub(crate) fn settle(&mut self, now: Instant) {
        if now - self.looked_at >= PERIOD
            && let Some(core) = self.choose(now, process_time(), sched_getcpu(), &MEETING_PLACE)
        {
            _ = move_to(core);
        }
    }

    fn choose(
        &mut self,
        now: Instant,
        used: Duration,
        here: usize,
        place: &AtomicUsize,
    ) -> Option<usize> {
        let last = std::mem::replace(self, Gathering { looked_at: now, used, moved_to: None });
        let there = place.load(Relaxed);
        if here == there || used.saturating_sub(last.used) * QUIET >= now - last.looked_at {
            return None;
        }
        // If the kernel has undone the last move, that core is wanted for something else.
        if there == usize::MAX || last.moved_to == Some(there) {
            place.store(here, Relaxed);
        } else {
            self.moved_to = Some(there);
        }
        self.moved_to
    }
}

fn process_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("a process's time is not negative")
}

/// The thread keeps to the cores that the operator has allowed it.
fn move_to(core: usize) -> rustix::io::Result<()> {
    let (allowed, mut only) = (sched_getaffinity(None)?, CpuSet::new());
    if core < CpuSet::MAX_CPU && allowed.is_set(core) {
        only.set(core);
        sched_setaffinity(None, &only)?;
        sched_setaffinity(None, &allowed)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_joins_the_others_only_in_a_quiet_process_and_does_not_insist() {
        let (place, mut now) = (AtomicUsize::new(7), Instant::now());
        let mut thread = Gathering::new(now);
        let mut look = |percent, here| {
            now += PERIOD;
            thread.choose(now, thread.used + PERIOD * percent / 100, here, &place)
        };
        assert_eq!([look(40, 1), look(20, 7), look(20, 1)], [None, None, Some(7)]);
        assert_eq!((look(20, 2), place.load(Relaxed)), (None, 2));
    }

    #[test]
    fn a_move_leaves_the_thread_all_its_cores_and_gives_it_no_other() {
        let mut allowed = sched_getaffinity(None).unwrap();
        let core = sched_getcpu();
        move_to(core).unwrap();
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
        if allowed.count() > 1 {
            allowed.unset(core);
            sched_setaffinity(None, &allowed).unwrap();
            move_to(core).unwrap();
            assert!(sched_getaffinity(None).unwrap() == allowed && sched_getcpu() != core);
        }
    }
}
