//! Limits the share of a thread's CPU time that goes to compression.
//!
//! The thread also runs the state machine, and LZ4 is slower than the link. Without a limit,
//! compression would reduce a busy node's write throughput.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Compression may use one part in this many of the thread's time.
const SHARE: u32 = 4;

/// The period over which the share is averaged.
const SPAN: Duration = Duration::from_millis(400);

thread_local! {
    /// The time by which the compression done so far will be within the share.
    static PAID_OFF_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// Does `work`, unless this thread has used up its share.
pub(super) fn within_cpu_budget<T>(work: impl FnOnce() -> T) -> Option<T> {
    let now = Instant::now();
    if PAID_OFF_AT.get() > now + SPAN {
        return None;
    }
    let before = cpu_time();
    let result = work();
    PAID_OFF_AT.set(PAID_OFF_AT.get().max(now) + (cpu_time() - before) * SHARE);
    Some(result)
}

/// The thread's CPU time. Elapsed time would also count the time for which the thread was
/// descheduled.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_work_gets_its_share_and_no_more() {
        const STEP: Duration = Duration::from_millis(1);
        let (start, mut done) = (Instant::now(), Duration::ZERO);
        while done < SPAN / 2 {
            within_cpu_budget(|| {
                let until = cpu_time() + STEP;
                while cpu_time() < until {}
                done += STEP;
            });
        }
        assert!((done - STEP) * SHARE <= start.elapsed() + SPAN);
    }
}
