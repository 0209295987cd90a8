//! Waking on time to a tenth of a millisecond. See `journal/link-timing.md`.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

/// A timer that, unlike the poller's own timeout, is not rounded to milliseconds.
pub(super) struct Alarm {
    timer: OwnedFd,
    set_for: Option<Instant>,
}

impl Alarm {
    pub(super) fn new(registry: &Registry) -> io::Result<Alarm> {
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), super::ALARM, Interest::READABLE)?;
        Ok(Alarm { timer, set_for: None })
    }

    /// Returns with events, or at `deadline`, or for no reason.
    pub(super) fn sleep(
        &mut self,
        poll: &mut Poll,
        events: &mut Events,
        deadline: Option<Instant>,
    ) -> io::Result<()> {
        let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        if let Some(left) = left.filter(|left| !left.is_zero() && self.set_for != deadline) {
            let it_value = Timespec::try_from(left).map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.set_for = deadline;
        }
        match poll.poll(events, left.filter(Duration::is_zero)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            outcome => outcome,
        }
    }
}

/// Learns how late this machine wakes a thread, sets the alarm that much early, and polls through
/// the rest. Polling is rationed, so that dense traffic does not turn it into a busy loop.
pub(super) struct EarlyRiser {
    alarm: Alarm,
    may_poll: bool,
    lead: Duration,
    /// When the polling done so far will have been paid for.
    in_debt_until: Instant,
}

impl EarlyRiser {
    const LONGEST_LEAD: Duration = Duration::from_micros(200);
    /// Nine steps up for each step down settle where nine wake-ups in ten are in time.
    const STEP_UP: Duration = Duration::from_nanos(4500);
    const STEP_DOWN: Duration = Duration::from_nanos(500);
    /// Polling may take one part in this many of the time.
    const RATION: u32 = 8;
    const CREDIT: Duration = Duration::from_millis(10);

    pub(super) fn new(alarm: Alarm, may_poll: bool) -> EarlyRiser {
        EarlyRiser { alarm, may_poll, lead: Self::LONGEST_LEAD / 2, in_debt_until: Instant::now() }
    }

    pub(super) fn sleep(
        &mut self,
        poll: &mut Poll,
        events: &mut Events,
        deadline: Option<Instant>,
    ) -> io::Result<()> {
        let start = Instant::now();
        let affordable = self.may_poll && self.in_debt_until < start + Self::CREDIT;
        let Some(due) = deadline.filter(|due| affordable && *due > start) else {
            return self.alarm.sleep(poll, events, deadline);
        };
        let rise = due - self.lead;
        self.alarm.sleep(poll, events, Some(rise))?;
        let end = Instant::now();
        if rise <= start {
            self.in_debt_until = self.in_debt_until.max(start) + (end - start) * Self::RATION;
        } else if end > due {
            self.lead = (self.lead + Self::STEP_UP).min(Self::LONGEST_LEAD);
        } else if end >= rise {
            self.lead = self.lead.saturating_sub(Self::STEP_DOWN);
        }
        Ok(())
    }
}
