//! What a lane tells the thread that is polling it.

use std::cell::{Cell, RefCell};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use twinsite_busy_poll::BusyPoll;

use super::lane::Task;

thread_local! {
    static NUMBER: Cell<Option<usize>> = const { Cell::new(None) };
    static BUSY_POLL: RefCell<BusyPoll> = RefCell::new(BusyPoll::new(false));
    // The thread takes these four after each poll of a lane.
    pub(super) static SPAWNED: RefCell<Vec<Task>> = const { RefCell::new(Vec::new()) };
    pub(super) static REQUESTS: Cell<usize> = const { Cell::new(0) };
    pub(super) static PUT_OFF_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
    pub(super) static AWAITS_ERRAND: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn begin(polls: bool) {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    NUMBER.set(Some(THREADS.fetch_add(1, Relaxed)));
    BUSY_POLL.set(BusyPoll::new(polls));
}

/// Which of the [`Threads`](super::Threads) this is, if any.
pub(crate) fn thread() -> Option<usize> {
    NUMBER.get()
}

/// Starts a task that moves with the caller's lane, and so may share `Rc`s with it. The rules of
/// [`Threads::start`](super::Threads::start) apply to it. Outside a lane this is `spawn_local`.
pub fn spawn_on_lane(task: impl Future<Output = ()> + 'static) {
    match thread() {
        Some(_) => SPAWNED.with_borrow_mut(|tasks| tasks.push(Box::pin(task))),
        None => drop(tokio::task::spawn_local(task)),
    }
}

pub(crate) fn with_busy_poll<T>(act: impl FnOnce(&mut BusyPoll) -> T) -> T {
    BUSY_POLL.with_borrow_mut(act)
}

/// Counts the requests that a turn has moved on, which are those that a longer round would delay.
pub(crate) fn count_requests(count: usize) {
    REQUESTS.set(REQUESTS.get() + count);
}

/// Has the lane's main task polled again right after its errand, before any other task.
pub(crate) fn await_errand() {
    AWAITS_ERRAND.set(true);
}

/// Has the lane polled again after `delay`, which must be well under a millisecond: a thread that has
/// nothing else to do naps for that long, and no event wakes it.
pub(crate) fn put_off(delay: Duration) {
    PUT_OFF_UNTIL.set(Some(Instant::now() + delay));
}
