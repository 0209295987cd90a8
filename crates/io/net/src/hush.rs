//! Keeps routine heartbeats from waking the thread that receives them. See `journal/fewer-wake-ups.md`.
//!
//! The kernel reports a **hushed** socket only once [`LOUD`] bytes wait in it, and the sender pads whatever must not
//! wait to that length. The rest is read when the state machine is about to need it. A thread that fails to
//! do so is woken all the same, by the fourth heartbeat or so.

use std::io;
use std::os::fd::AsRawFd;

use tokio::net::TcpStream;

use crate::stamp::stamp_arrivals;

pub(crate) const LOUD: usize = 256;

/// One end of a heartbeats' channel. It is hushed only once the other has shown that it pads.
pub(crate) struct Hush {
    /// The wait of a heartbeat must be known, or it would count as the path's delay.
    has_stamps: bool,
    is_hushed: bool,
    /// Whether something has been queued that must not wait.
    pub(crate) has_urgent: bool,
}

impl Hush {
    pub(crate) fn new(tcp: &TcpStream) -> Hush {
        Hush { has_stamps: stamp_arrivals(tcp).is_ok(), is_hushed: false, has_urgent: false }
    }

    /// To be called after each read.
    pub(crate) fn follow(&mut self, tcp: &TcpStream, may_hush: bool) -> io::Result<()> {
        let hushes = self.has_stamps && may_hush;
        if hushes != self.is_hushed {
            match wake_from(tcp, if hushes { LOUD } else { 1 }) {
                Ok(()) => self.is_hushed = hushes,
                Err(_) if hushes => self.has_stamps = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub(crate) fn is_on(&self) -> bool {
        self.is_hushed
    }
}

#[allow(unsafe_code)]
fn wake_from(tcp: &TcpStream, bytes: usize) -> io::Result<()> {
    let bytes = bytes as libc::c_int;
    let (value, len) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel reads `len` bytes of `bytes`.
    match unsafe {
        libc::setsockopt(tcp.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, len)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
