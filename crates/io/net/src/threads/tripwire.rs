//! Wakes the watcher of errands only if one lasts, or they are many. See `journal/fewer-wake-ups.md`.
//!
//! A thread that runs an errand while the watcher sleeps sets a timer for it, and stops that afterwards. That costs a
//! tenth of the watcher's wake-ups.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};

/// Once so many errands begin within the wire's delay, it is cheaper to have the watcher look.
pub(super) const ERRANDS_MAX: u32 = 8;

pub(super) struct Tripwire {
    timer: OwnedFd,
    delay: Duration,
    state: Mutex<State>,
}

struct State {
    /// Counts the watcher's sleeps. The next two belong to the present one.
    sleep: u64,
    under_way: u32,
    is_tripped: bool,
    /// How many errands have begun since that time.
    recent: (u32, Instant),
}

/// Names the sleep in which an errand has begun.
pub(super) struct Armed(u64);

impl Tripwire {
    pub(super) fn new(delay: Duration) -> io::Result<Tripwire> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let state =
            State { sleep: 0, under_way: 0, is_tripped: false, recent: (0, Instant::now()) };
        Ok(Tripwire { timer, delay, state: state.into() })
    }

    /// The watcher is woken within the delay, unless this is followed by [`Tripwire::disarm`].
    pub(super) fn arm(&self) -> Armed {
        let (mut state, now) = (self.lock(), Instant::now());
        let (count, since) = state.recent;
        state.recent = if now - since < self.delay { (count + 1, since) } else { (1, now) };
        state.under_way += 1;
        if state.under_way == 1 && !state.is_tripped {
            self.set(self.delay);
        }
        state.is_tripped |= state.recent.0 >= ERRANDS_MAX;
        Armed(state.sleep)
    }

    pub(super) fn disarm(&self, Armed(sleep): Armed) {
        let mut state = self.lock();
        if state.sleep == sleep {
            state.under_way -= 1;
            if state.under_way == 0 && !state.is_tripped {
                self.set(Duration::ZERO);
            }
        }
    }

    /// Returns when the wire trips, or sooner. The watcher must then look at every errand that is under way.
    pub(super) fn wait(&self) {
        _ = rustix::io::read(&self.timer, &mut [0; 8]);
        let mut state = self.lock();
        (state.sleep, state.under_way, state.is_tripped) = (state.sleep + 1, 0, false);
    }

    /// No delay stops the timer.
    fn set(&self, delay: Duration) {
        let it_value = delay.try_into().expect("the delay is short");
        let once = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
            .expect("a timer can be set");
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

#[test]
fn it_trips_for_an_errand_that_lasts_whatever_others_do_and_for_many_quick_ones() {
    let wire = Tripwire::new(Duration::from_secs(3600)).unwrap();
    let is_set = || rustix::time::timerfd_gettime(&wire.timer).unwrap().it_value.tv_sec > 0;
    wire.disarm(wire.arm());
    assert!(!is_set());
    let hung = wire.arm();
    wire.disarm(wire.arm());
    assert!(is_set());
    wire.set(Duration::from_nanos(1));
    wire.wait();
    let next = wire.arm();
    wire.disarm(hung);
    assert!(is_set());
    wire.disarm(next);
    assert!(!is_set());
    (0..ERRANDS_MAX).for_each(|_| wire.disarm(wire.arm()));
    assert!(is_set());
}
