//! Waits for sockets or for a moment in time, more finely than epoll's milliseconds.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use socket2::Socket;
use twinsite_busy_poll::BusyPoll;

const TIMER: Token = Token(usize::MAX);

/// A worker waits for at most this long, so that it notices silent servers and interruptions.
pub(super) const TICK: Duration = Duration::from_millis(100);

/// A shorter sleep takes more CPU time than it saves, and ends late.
const SLEEP_MIN: Duration = Duration::from_micros(20);

pub(super) struct Ready {
    pub(super) key: u32,
    pub(super) readable: bool,
    pub(super) closed: bool,
}

pub(super) struct Poller {
    poll: Poll,
    events: Events,
    timer: OwnedFd,
    /// The time for which the timer was last set.
    armed_for: Option<Instant>,
    /// Under load, a timer and a wake-up for each request would cost more than the request, and the
    /// server would pay for the wake-up.
    busy_poll: BusyPoll,
}

impl Poller {
    pub(super) fn new() -> io::Result<Poller> {
        let poll = Poll::new()?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let (events, busy_poll) = (Events::with_capacity(256), crate::busy_poll());
        Ok(Poller { poll, events, timer, armed_for: None, busy_poll })
    }

    pub(super) fn watch(&self, stream: Socket, key: u32) -> io::Result<Socket> {
        stream.set_nonblocking(true)?;
        let source = &mut SourceFd(&stream.as_raw_fd());
        self.poll.registry().register(source, Token(key as usize), Interest::READABLE)?;
        Ok(stream)
    }

    /// A Unix socket would report room after every request, so that is asked for only while there is none.
    pub(super) fn watch_room(&self, stream: &Socket, key: u32, is_wanted: bool) -> io::Result<()> {
        let room = if is_wanted { Interest::WRITABLE } else { Interest::READABLE };
        let source = &mut SourceFd(&stream.as_raw_fd());
        self.poll.registry().reregister(source, Token(key as usize), Interest::READABLE | room)
    }

    pub(super) fn note_sent(&mut self) {
        self.busy_poll.worked();
    }

    /// This may return before `until`, with nothing ready.
    pub(super) fn wait(
        &mut self,
        until: Option<Instant>,
        ready: &mut Vec<Ready>,
    ) -> io::Result<()> {
        let timeout = self.timeout_for(until)?;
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
        if !ready.is_empty() {
            self.busy_poll.worked();
        }
        Ok(())
    }

    /// Sets the timer if it is not set for `target` already.
    fn timeout_for(&mut self, target: Option<Instant>) -> io::Result<Duration> {
        let now = Instant::now();
        if target.is_some_and(|target| target <= now + SLEEP_MIN) || self.busy_poll.should_poll() {
            return Ok(Duration::ZERO);
        }
        let Some(target) = target else { return Ok(TICK) };
        if self.armed_for.replace(target) != Some(target) {
            self.arm(target - now)?;
        }
        Ok(TICK)
    }

    /// Arming also clears the last expiry, so the timer is never read.
    fn arm(&self, delay: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }
}
