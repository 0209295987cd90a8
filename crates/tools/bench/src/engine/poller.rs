//! Waits for sockets or for a moment in time, more finely than epoll's milliseconds.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

const TIMER: Token = Token(usize::MAX);

/// The longest wait, so that a worker notices silence and interruptions.
pub(super) const TICK: Duration = Duration::from_millis(100);

/// A core that has been idle is slow to wake. So a long wait ends this much early, and the caller
/// polls through the rest. A short one does not, or a busy thread would never sleep.
const HEAD_START: Duration = Duration::from_micros(100);
const LONG_WAIT: Duration = Duration::from_micros(300);

pub(super) struct Ready {
    pub(super) key: u32,
    pub(super) readable: bool,
    pub(super) closed: bool,
}

pub(super) struct Poller {
    poll: Poll,
    events: Events,
    timer: OwnedFd,
    alarm: Option<Alarm>,
}

/// What the timer is set for, and when it rings.
#[derive(Clone, Copy)]
struct Alarm {
    target: Instant,
    rings: Instant,
}

impl Poller {
    pub(super) fn new() -> io::Result<Poller> {
        let poll = Poll::new()?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        Ok(Poller { poll, events: Events::with_capacity(256), timer, alarm: None })
    }

    pub(super) fn watch(&self, stream: std::net::TcpStream, key: u32) -> io::Result<TcpStream> {
        stream.set_nonblocking(true)?;
        let mut stream = TcpStream::from_std(stream);
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut stream, Token(key as usize), interest)?;
        Ok(stream)
    }

    /// May return early, with nothing ready.
    pub(super) fn wait(
        &mut self,
        until: Option<Instant>,
        ready: &mut Vec<Ready>,
    ) -> io::Result<()> {
        let timeout = until.map_or(Ok(TICK), |until| self.timeout_for(until))?;
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            other => other?,
        }
        ready.extend(self.events.iter().filter(|event| event.token() != TIMER).map(|event| {
            Ready {
                key: event.token().0 as u32,
                readable: event.is_readable(),
                closed: event.is_read_closed(),
            }
        }));
        Ok(())
    }

    /// Sets the timer if it is not set for `target` already.
    fn timeout_for(&mut self, target: Instant) -> io::Result<Duration> {
        let now = Instant::now();
        let alarm = match self.alarm {
            Some(alarm) if alarm.target == target => alarm,
            _ if target <= now => return Ok(Duration::ZERO),
            _ => {
                let rings = if target - now > LONG_WAIT { target - HEAD_START } else { target };
                self.arm(rings - now)?;
                *self.alarm.insert(Alarm { target, rings })
            }
        };
        Ok(if now < alarm.rings { TICK } else { Duration::ZERO })
    }

    /// Arming also clears the last expiry, so the timer is never read.
    fn arm(&self, delay: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }
}
