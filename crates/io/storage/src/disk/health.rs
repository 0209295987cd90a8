//! Notices a real disk that is full or has hung, and injects such faults for tests.

use std::io;
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use twinsite_protocol::types::time::DISK_TIMEOUT;
use twinsite_settings::{DiskFaults, FaultFile};

/// Tracks whether a disk is stalled. Every operation on a [`super::FileDisk`] runs through
/// [`Health::watch`].
pub(crate) struct Health {
    state: Mutex<State>,
    /// Ends a tick early.
    urgency: Condvar,
    faults: FaultFile<DiskFaults>,
    /// Told whenever the disk becomes stalled or stops being so.
    report: Box<dyn Fn(bool) + Send + Sync>,
}

#[derive(Default)]
struct State {
    /// The length of the ticks that have ended. None counts for longer than it was meant to take, so that
    /// a process that was paused does not blame its disk.
    ticked: Duration,
    /// When the present tick began, and how long it is meant to take.
    tick: Option<(Instant, Duration)>,
    /// The [`State::clock`] at which each outstanding operation began.
    outstanding: Vec<Duration>,
    waiting_for_space: usize,
    stalled: bool,
    closed: bool,
}

impl State {
    fn clock(&self) -> Duration {
        self.ticked
            + self.tick.map_or(Duration::ZERO, |(began, length)| began.elapsed().min(length))
    }
}

/// The kind of an operation, which decides which injected faults affect it and whether it may be
/// retried.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    Other,
    Write,
    /// A write that includes its own sync.
    DurableWrite,
    Sync,
}

impl Health {
    const TICK: Duration = Duration::from_millis(50);
    /// The length of a tick that begins with no operation outstanding. None can time out within it, so none
    /// has to wake the watchdog.
    const IDLE_TICK: Duration = DISK_TIMEOUT.checked_div(4).unwrap();

    pub(crate) fn new(
        faults: FaultFile<DiskFaults>,
        report: impl Fn(bool) + Send + Sync + 'static,
    ) -> Health {
        let (state, urgency) = Default::default();
        Health { state, urgency, faults, report: Box::new(report) }
    }

    /// Sleeps for a tick. A hung disk is noticed only while a thread keeps calling this.
    pub(crate) fn tick(&self) {
        let mut state = self.state.lock().expect("no holder of the lock panics");
        let had_space = state.waiting_for_space == 0;
        let is_idle = had_space && state.outstanding.is_empty();
        let length = if is_idle { Health::IDLE_TICK } else { Health::TICK };
        state.tick = Some((Instant::now(), length));
        let goes_on = |it: &mut State| !(it.closed || had_space && it.waiting_for_space > 0);
        drop(self.urgency.wait_timeout_while(state, length, goes_on));
        self.update(|state| (state.ticked, state.tick) = (state.clock(), None));
    }

    pub(crate) fn is_waiting_for_space(&self) -> bool {
        self.update(|state| state.waiting_for_space > 0)
    }

    /// Fails every operation from now on, and those that are waiting.
    pub(crate) fn close(&self) {
        self.update(|state| state.closed = true);
        self.urgency.notify_all();
    }

    /// Runs `operation`, and retries it for as long as the disk is full. A sync is never retried,
    /// because a failed one may have dropped the data.
    pub(super) fn watch<T>(
        &self,
        access: Access,
        mut operation: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let lacks_space = |result: &io::Result<T>| {
            use io::ErrorKind::{QuotaExceeded, StorageFull};
            access != Access::Sync
                && matches!(result, Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded))
        };
        let mut result = self.attempt(access, &mut operation);
        if lacks_space(&result) {
            self.update(|state| state.waiting_for_space += 1);
            self.urgency.notify_all();
            while lacks_space(&result) {
                std::thread::sleep(Health::TICK);
                result = self.attempt(access, &mut operation);
            }
            self.update(|state| state.waiting_for_space -= 1);
        }
        result
    }

    /// An operation that cannot open its file has not begun, so even a sync waits for a descriptor.
    /// It stays outstanding meanwhile, and so counts as hung if that takes long.
    fn attempt<T>(
        &self,
        access: Access,
        operation: &mut impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let began = self.update(|state| {
            let began = state.clock();
            state.outstanding.push(began);
            began
        });
        let mut run = || self.inject(access).and_then(|()| operation());
        let mut result = run();
        if lacks_descriptor(&result) {
            tracing::warn!("no file can be opened, so the disk waits for a free descriptor");
        }
        while lacks_descriptor(&result) {
            std::thread::sleep(Health::TICK);
            result = run();
        }
        self.update(|state| {
            let index = state.outstanding.iter().position(|it| *it == began);
            state.outstanding.swap_remove(index.expect("the operation was outstanding"));
        });
        result
    }

    fn inject(&self, access: Access) -> io::Result<()> {
        loop {
            let (closed, faults) = (self.update(|state| state.closed), self.faults.get());
            match access {
                _ if closed => return Err(io::Error::other("the disk has been closed")),
                _ if faults.hang => std::thread::sleep(Health::TICK),
                Access::Write | Access::DurableWrite if faults.full => {
                    return Err(Errno::NOSPC.into());
                }
                Access::Sync | Access::DurableWrite if faults.fail_sync => {
                    return Err(Errno::IO.into());
                }
                _ => return Ok(()),
            }
        }
    }

    /// Changes the state, and reports if the disk has become stalled or recovered. It reports under
    /// the lock, so that reports arrive in order.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock().expect("no holder of the lock panics");
        let result = change(&mut state);
        let hung = state.outstanding.iter().any(|began| *began + DISK_TIMEOUT < state.ticked);
        let full = state.waiting_for_space > 0;
        if state.stalled != (hung || full) && !state.closed {
            state.stalled = hung || full;
            match state.stalled {
                true => tracing::warn!(hung, full, "the disk has stalled"),
                false => tracing::info!("the disk works again"),
            }
            (self.report)(state.stalled);
        }
        result
    }
}

fn lacks_descriptor<T>(result: &io::Result<T>) -> bool {
    matches!(result.as_ref().map_err(Errno::from_io_error), Err(Some(Errno::MFILE | Errno::NFILE)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_counts_for_no_more_than_the_tick_that_it_has_stretched() {
        let tick = Some((Instant::now() - DISK_TIMEOUT, Health::IDLE_TICK));
        assert_eq!(State { tick, ..State::default() }.clock(), Health::IDLE_TICK);
    }

    #[test]
    fn an_operation_waits_for_a_free_descriptor() {
        let mut results = [Err(Errno::MFILE), Err(Errno::NFILE), Ok(7)].into_iter();
        let result = Health::new(FaultFile::default(), drop)
            .watch(Access::Sync, || Ok(results.next().unwrap()?));
        assert_eq!(result.unwrap(), 7);
    }
}
