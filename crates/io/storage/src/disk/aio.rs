//! The kernel's queue for direct I/O. Unlike io_uring, container runtimes and hardened systems allow it, so
//! every node uses the same path. See `journal/one-disk-path.md`.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Mutex, MutexGuard};

use libc::{c_long, c_ulong};

/// The most transfers that one caller can have in flight.
pub(super) const DEPTH_MAX: usize = 64;

/// The queues that nobody is using. The machine has room for about a thousand, so threads share them.
static IDLE: Mutex<Vec<c_ulong>> = Mutex::new(Vec::new());

/// A read or a write.
pub(super) struct Transfer<'a> {
    pub(super) file: &'a File,
    pub(super) offset: u64,
    pub(super) buffer: &'a mut [u8],
    pub(super) is_write: bool,
    /// Whether it has succeeded in full.
    pub(super) is_done: bool,
}

/// Transfers that are being made. Dropping it waits for those in flight, so it must not be leaked.
pub(super) struct Flight<'a, 'b> {
    queue: c_ulong,
    all: &'a mut [Transfer<'b>],
    /// The first transfer that has not been submitted.
    next: usize,
    in_flight: usize,
}

/// The kernel's `io_event`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Event {
    tag: u64,
    _request: u64,
    result: i64,
    _second_result: i64,
}

impl<'a, 'b> Flight<'a, 'b> {
    pub(super) fn new(all: &'a mut [Transfer<'b>]) -> io::Result<Self> {
        let mut queue = idle().pop().unwrap_or(0);
        if queue == 0 {
            // SAFETY: the kernel writes only to `queue`.
            counted(unsafe { libc::syscall(libc::SYS_io_setup, DEPTH_MAX, &raw mut queue) })?;
        }
        Ok(Flight { queue, all, next: 0, in_flight: 0 })
    }

    pub(super) fn is_over(&self) -> bool {
        self.next == self.all.len() && self.in_flight == 0
    }

    /// Submits transfers until `depth` are in flight, and waits for some.
    pub(super) fn advance(&mut self, depth: usize) {
        let end = self.all.len().min(self.next + depth.clamp(1, DEPTH_MAX) - self.in_flight);
        let mut requests = Vec::from_iter((self.next..end).map(|at| self.all[at].request(at)));
        let pointers = Vec::from_iter(requests.iter_mut().map(std::ptr::from_mut));
        while self.next < end {
            let rest = &pointers[pointers.len() - (end - self.next)..];
            // SAFETY: the kernel copies the requests. Their files and buffers stay borrowed, and untouched,
            // until they have results.
            let result = unsafe {
                libc::syscall(libc::SYS_io_submit, self.queue, rest.len(), rest.as_ptr())
            };
            // An error is that of the first transfer, which is then not done.
            let taken = counted(result).unwrap_or(0);
            self.next += taken.max(1);
            self.in_flight += taken;
        }
        // Waking for each transfer would cost more than the transfer does.
        self.wait(if end < self.all.len() { self.in_flight.div_ceil(4) } else { self.in_flight });
    }

    /// Waits for `count` results, unless a signal comes first.
    fn wait(&mut self, count: usize) {
        let (mut events, for_ever) = ([Event::default(); DEPTH_MAX], std::ptr::null::<()>());
        let room = events.as_mut_ptr();
        // SAFETY: the kernel writes at most `DEPTH_MAX` events.
        let result = unsafe {
            libc::syscall(libc::SYS_io_getevents, self.queue, count, DEPTH_MAX, room, for_ever)
        };
        let ended = match counted(result) {
            Ok(ended) => ended,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => 0,
            Err(error) => {
                // Unwinding would free buffers that the kernel still uses.
                tracing::error!(%error, "cannot wait for the disk");
                std::process::abort()
            }
        };
        for event in &events[..ended] {
            let it = &mut self.all[event.tag as usize];
            it.is_done = usize::try_from(event.result) == Ok(it.buffer.len());
        }
        self.in_flight -= ended;
    }
}

impl Drop for Flight<'_, '_> {
    fn drop(&mut self) {
        while self.in_flight > 0 {
            self.wait(self.in_flight);
        }
        idle().push(self.queue);
    }
}

impl Transfer<'_> {
    fn request(&mut self, tag: usize) -> libc::iocb {
        // SAFETY: it consists of integers.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        request.aio_data = tag as u64;
        // `IOCB_CMD_PREAD` is 0, and `IOCB_CMD_PWRITE` is 1.
        request.aio_lio_opcode = self.is_write.into();
        request.aio_fildes = self.file.as_raw_fd().cast_unsigned();
        request.aio_buf = self.buffer.as_mut_ptr().expose_provenance() as u64;
        request.aio_nbytes = self.buffer.len() as u64;
        request.aio_offset = self.offset.cast_signed();
        request
    }
}

fn idle() -> MutexGuard<'static, Vec<c_ulong>> {
    IDLE.lock().expect("no holder of the lock panics")
}

fn counted(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
