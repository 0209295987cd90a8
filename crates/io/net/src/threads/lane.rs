//! A lane's tasks, which move between threads together.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use futures_util::task::AtomicWaker;
use tracing::Span;

use super::here;

/// The most tasks that end in one poll, so that a storm of handshakes delays no heartbeat.
const TASKS_PER_POLL: usize = 64;

pub(super) type Task = Pin<Box<dyn Future<Output = ()>>>;

pub(super) struct Lane {
    /// A lane whose main task has ended does nothing more.
    main: Option<Task>,
    others: FuturesUnordered<Task>,
    span: Span,
    bell: Arc<Bell>,
    /// It rings the bell, and stays the same wherever the lane is.
    waker: Waker,
    pub(super) put_off_until: Option<Instant>,
    /// The time that its polls have taken lately.
    pub(super) heat: Duration,
}

// SAFETY: whatever the tasks share without a lock, they share only among themselves, as `Lane::new`
// demands. They all move at once, between two polls.
#[allow(unsafe_code)]
unsafe impl Send for Lane {}

struct Bell {
    has_rung: AtomicBool,
    /// Set only when the lane's thread goes to sleep, so waking a lane of a busy thread costs no call.
    sleeper: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_rung.swap(true, AcqRel) {
            self.sleeper.wake();
        }
    }
}

impl Lane {
    /// The lane logs in the current span.
    ///
    /// # Safety
    /// As for [`Threads::start`](super::Threads::start).
    #[allow(unsafe_code)]
    pub(super) unsafe fn new(main: impl Future<Output = ()> + 'static) -> Lane {
        let bell = Arc::new(Bell { has_rung: true.into(), sleeper: AtomicWaker::new() });
        Lane {
            main: Some(Box::pin(main)),
            others: FuturesUnordered::new(),
            span: Span::current(),
            waker: bell.clone().into(),
            bell,
            put_off_until: None,
            heat: Duration::ZERO,
        }
    }

    pub(super) fn wake(&self) {
        self.waker.wake_by_ref();
    }

    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.bell.has_rung.load(Acquire) || self.put_off_until.is_some_and(|until| until <= now)
    }

    /// Ready once the lane has been woken.
    pub(super) fn poll_woken(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.bell.sleeper.register(cx.waker());
        if self.bell.has_rung.load(Acquire) { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Polls the tasks, and returns how many requests they have moved on.
    pub(super) fn run(&mut self) -> usize {
        self.bell.has_rung.swap(false, AcqRel);
        self.poll_tasks(TASKS_PER_POLL)
    }

    /// Polls the main task alone, once the errand that it has awaited is over.
    pub(super) fn resume(&mut self) -> usize {
        self.poll_tasks(0)
    }

    fn poll_tasks(&mut self, others_max: usize) -> usize {
        let Some(main) = &mut self.main else { return 0 };
        let (_span, cx) = (self.span.enter(), &mut Context::from_waker(&self.waker));
        let has_more = others_max > 0
            && (0..others_max)
                .all(|_| matches!(self.others.poll_next_unpin(cx), Poll::Ready(Some(()))));
        if main.as_mut().poll(cx).is_ready() {
            self.main = None;
        }
        let spawned = here::SPAWNED.take();
        if has_more || !spawned.is_empty() {
            self.others.extend(spawned);
            self.waker.wake_by_ref();
        }
        self.put_off_until = here::PUT_OFF_UNTIL.take();
        here::REQUESTS.take()
    }
}
