//! Notices a real disk that is full or has hung, and injects such faults for tests.

use std::io;
use std::sync::Mutex;
use std::time::Duration;

use rustix::io::Errno;
use twinsite_protocol::types::time::DISK_TIMEOUT;
use twinsite_settings::DiskFaults;

/// Tracks whether a disk is stalled. Every operation on a [`super::FileDisk`] runs through
/// [`Health::watch`].
pub(crate) struct Health {
    state: Mutex<State>,
    /// Told whenever the disk becomes stalled or stops being so.
    report: Box<dyn Fn(bool) + Send + Sync>,
}

#[derive(Default)]
struct State {
    /// Time is counted in ticks, so that a process that was paused does not blame its disk.
    ticks: u64,
    /// The tick at which each outstanding operation began.
    outstanding: Vec<u64>,
    waiting_for_space: usize,
    stalled: bool,
    closed: bool,
    faults: DiskFaults,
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
    pub(crate) const TICK: Duration = Duration::from_millis(50);
    const TIMEOUT_TICKS: u64 = (DISK_TIMEOUT.as_millis() / Health::TICK.as_millis()) as u64;

    pub(crate) fn new(report: impl Fn(bool) + Send + Sync + 'static) -> Health {
        Health { state: Mutex::default(), report: Box::new(report) }
    }

    /// To be called every [`Health::TICK`] by one thread, with the faults to inject from now on. It
    /// reports if the disk has become stalled or has recovered.
    pub(crate) fn tick(&self, faults: DiskFaults) {
        let change = self.update(|state| {
            state.ticks += 1;
            state.faults = faults;
            let hung =
                state.outstanding.iter().any(|began| state.ticks - began > Self::TIMEOUT_TICKS);
            let full = state.waiting_for_space > 0;
            let was_stalled = std::mem::replace(&mut state.stalled, hung || full);
            (was_stalled != state.stalled && !state.closed).then_some((hung, full))
        });
        let Some((hung, full)) = change else { return };
        match hung || full {
            true => tracing::warn!(hung, full, "the disk has stalled"),
            false => tracing::info!("the disk works again"),
        }
        (self.report)(hung || full);
    }

    pub(crate) fn is_waiting_for_space(&self) -> bool {
        self.update(|state| state.waiting_for_space > 0)
    }

    /// Fails every operation from now on, and those that are waiting.
    pub(crate) fn close(&self) {
        self.update(|state| state.closed = true);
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
            while lacks_space(&result) {
                std::thread::sleep(Health::TICK);
                result = self.attempt(access, &mut operation);
            }
            self.update(|state| state.waiting_for_space -= 1);
        }
        result
    }

    fn attempt<T>(
        &self,
        access: Access,
        operation: &mut impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let began = self.update(|state| {
            state.outstanding.push(state.ticks);
            state.ticks
        });
        let result = self.inject(access).and_then(|()| operation());
        self.update(|state| {
            let index = state.outstanding.iter().position(|tick| *tick == began);
            state.outstanding.swap_remove(index.expect("the operation was outstanding"));
        });
        result
    }

    fn inject(&self, access: Access) -> io::Result<()> {
        loop {
            let (closed, faults) = self.update(|state| (state.closed, state.faults));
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

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(&mut self.state.lock().expect("no holder of the lock panics"))
    }
}
