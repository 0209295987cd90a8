//! Lets the threads that look after a busy process sleep for longer while it is idle.

use std::sync::Mutex;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

/// A process is idle once it has had no work for this long.
const IDLE_AFTER: Duration = Duration::from_secs(5);

static CHORES: Mutex<Chores> = Mutex::new(Chores { worked: None, sleepers: Vec::new() });

struct Chores {
    worked: Option<Instant>,
    /// The threads that have found the process idle.
    sleepers: Vec<Thread>,
}

/// Says that the process has work, and wakes the threads that took it for idle. Returns false if it would
/// have had to wait, and must be called again.
pub fn note_work() -> bool {
    let Ok(mut chores) = CHORES.try_lock() else { return false };
    chores.worked = Some(Instant::now());
    chores.sleepers.drain(..).for_each(|sleeper| sleeper.unpark());
    true
}

/// Parks the thread for `if_busy`. In an idle process it parks for `if_idle`, or until there is work.
pub fn await_chore(if_busy: Duration, if_idle: Duration) {
    let (mut chores, me) = (CHORES.lock().expect("no holder panics"), thread::current());
    let is_idle = chores.worked.is_none_or(|at| at.elapsed() >= IDLE_AFTER);
    if is_idle && chores.sleepers.iter().all(|it| it.id() != me.id()) {
        chores.sleepers.push(me);
    }
    drop(chores);
    thread::park_timeout(if is_idle { if_idle } else { if_busy });
}

#[test]
fn work_ends_a_long_sleep_and_the_next_is_short() {
    let for_ever = Duration::from_secs(1 << 20);
    let sleeper = thread::spawn(move || [(); 2].map(|()| await_chore(Duration::ZERO, for_ever)));
    while CHORES.lock().unwrap().sleepers.is_empty() || !note_work() {
        thread::yield_now();
    }
    sleeper.join().unwrap();
}
