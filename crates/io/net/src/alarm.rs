//! A timer that is finer than the runtime's, which counts in milliseconds.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

#[derive(Default)]
pub(crate) struct Alarm(Option<AsyncFd<OwnedFd>>);

impl Alarm {
    /// Wakes `cx` after `delay`, and no longer at any time that was set before.
    #[allow(unsafe_code)]
    pub(crate) fn set(&mut self, cx: &mut Context<'_>, delay: Duration) -> io::Result<()> {
        let timer = match &mut self.0 {
            Some(timer) => timer,
            none => {
                let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
                // SAFETY: it owns the descriptor, which is never taken out or replaced.
                none.insert(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?)
            }
        };
        while let Poll::Ready(rung) = timer.poll_read_ready(cx) {
            rung?.clear_ready();
        }
        // No delay would turn it off.
        let it_value = delay.max(Duration::from_nanos(1)).try_into().map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(timer.get_ref(), TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }
}

#[tokio::test]
async fn it_wakes_its_task_once_for_each_time_that_it_is_set() {
    const DELAY: Duration = Duration::from_micros(300);
    let mut alarm = Alarm::default();
    for delay in [DELAY, Duration::ZERO, DELAY] {
        let (began, mut is_set) = (std::time::Instant::now(), false);
        std::future::poll_fn(|cx| match std::mem::replace(&mut is_set, true) {
            true => Poll::Ready(()),
            false => alarm.set(cx, delay).map(|()| Poll::Pending).unwrap(),
        })
        .await;
        assert!(began.elapsed() >= delay);
    }
}
