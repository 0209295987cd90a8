//! Names the process at the other end of a Unix socket.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::UnixStream;

/// A process of this machine. No other has the same name until the machine restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub pid: i32,
    /// When it started, by [`Process::clock`].
    pub started: u64,
}

impl Process {
    /// The kernel's ticks since the machine started.
    pub fn clock() -> u64 {
        let (now, rate) =
            (clock_gettime(ClockId::Boottime), rustix::param::clock_ticks_per_second());
        now.tv_sec as u64 * rate + now.tv_nsec as u64 * rate / 1_000_000_000
    }

    /// How long ago the [clock](Process::clock) had this value.
    pub fn time_since(then: u64) -> Duration {
        let ticks = Process::clock().saturating_sub(then);
        Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())
    }

    /// The words of its command line.
    pub fn arguments(self) -> io::Result<Vec<String>> {
        let line = fs::read(format!("/proc/{}/cmdline", self.pid))?;
        Ok(String::from_utf8_lossy(&line).split_terminator('\0').map(String::from).collect())
    }

    /// The process that has this id now.
    pub fn with_pid(pid: i32) -> io::Result<Process> {
        let started = start_time(&fs::read(format!("/proc/{pid}/stat"))?);
        Ok(Process { pid, started: started.ok_or(ErrorKind::InvalidData)? })
    }

    /// The process that has made a connection. None if it has ended, or is hidden from this one.
    pub(crate) fn of_peer(socket: &UnixStream) -> Option<Process> {
        let process = Process::with_pid(socket.peer_cred().ok()?.pid()?).ok()?;
        // If the caller still lives, its id has not passed to another.
        let lives = match peer_pidfd(socket) {
            Ok(pidfd) => {
                poll(&mut [PollFd::new(&pidfd, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
            }
            // Before Linux 6.5 it is taken on trust that ids do not wrap round within a handshake.
            Err(error) => error.raw_os_error() == Some(libc::ENOPROTOOPT),
        };
        lives.then_some(process)
    }

    /// Whether it is known to have ended. One that is only hidden is not.
    pub fn has_ended(self) -> bool {
        match Process::with_pid(self.pid) {
            Ok(found) => found != self,
            Err(_) => Pid::from_raw(self.pid).map(test_kill_process) == Some(Err(Errno::SRCH)),
        }
    }
}

/// The 22nd field. The second is the program's name in brackets, which may hold any bytes.
fn start_time(stat: &[u8]) -> Option<u64> {
    let after_name = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    after_name.split_whitespace().nth(19)?.parse().ok()
}

#[allow(unsafe_code)]
fn peer_pidfd(socket: impl AsFd) -> io::Result<OwnedFd> {
    let mut pidfd: libc::c_int = -1;
    let (fd, mut len) = (socket.as_fd().as_raw_fd(), size_of_val(&pidfd) as libc::socklen_t);
    let value = (&raw mut pidfd).cast();
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes to `pidfd`.
    match unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_PEERPIDFD, value, &mut len) } {
        // SAFETY: the kernel has just opened this descriptor, and nothing else owns it.
        0 => Ok(unsafe { OwnedFd::from_raw_fd(pidfd) }),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_socket_names_the_process_at_its_other_end() {
        let (socket, _other) = UnixStream::pair().unwrap();
        let this = Process::with_pid(std::process::id() as i32).unwrap();
        assert_eq!(Process::of_peer(&socket), Some(this));
    }

    #[test]
    fn a_process_is_dated_by_the_clock_and_ends_once() {
        let before = Process::clock();
        let mut child = std::process::Command::new("sleep").arg("60").spawn().unwrap();
        let process = Process::with_pid(child.id() as i32).unwrap();
        assert!((before..=Process::clock()).contains(&process.started));
        assert!(!process.has_ended());
        assert!(Process { started: process.started - 1, ..process }.has_ended());
        child.kill().and_then(|()| child.wait()).unwrap();
        assert!(process.has_ended());
    }

    #[test]
    fn no_name_of_a_program_shifts_the_fields() {
        let stat = b"7 (a) \xff 1 2) S 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23\n";
        assert_eq!(start_time(stat), Some(22));
    }
}
