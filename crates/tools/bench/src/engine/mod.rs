//! Runs jobs, each on a thread of its own, and adds up what they saw.

mod channel;
mod connection;
mod durations;
mod handshake;
mod nvme;
mod poller;
mod redial;
mod schedule;
mod slack;
mod stats;
mod worker;

use std::sync::RwLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};

pub(crate) use self::durations::Durations;
pub(crate) use self::stats::{EXAMPLES, Stats, StatsByClass, each, merge};
use self::worker::{Sockets, Times};
use crate::check::Checker;
use crate::hosts::Hosts;
use crate::load::{Job, Requests};
use crate::target::Volumes;

const REDRAW: Duration = Duration::from_millis(50);

/// The time that is allowed for the threads to start, before the first request is due.
const THREAD_START: Duration = Duration::from_millis(20);

/// A request that has been due for this long is dropped, and counted as unsent.
const QUEUE_TIME_MAX: Duration = Duration::from_secs(10);

/// About so many connections are being opened at a time.
const HANDSHAKES: usize = 48;

/// What all threads share.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub(crate) volumes: &'a Volumes,
    pub(crate) checker: &'a Checker,
    pub(crate) stop: &'a AtomicBool,
    pub(crate) reconnects: bool,
    /// It is set if the jobs' addresses are those for NVMe/TCP.
    pub(crate) hosts: Option<&'a Hosts>,
}

#[derive(Clone, Copy)]
pub(crate) enum Length {
    /// Only the time after the warm-up is measured. The warm-up begins at `start_at`, or else as
    /// soon as all connections are open.
    Timed { warm_up: Duration, duration: Duration, start_at: Option<SystemTime> },
    /// The phase lasts until the jobs have no more to send, and nothing is timed.
    Exhaustive,
}

/// `at_window_edge` is called when the measured time begins, and again when it ends.
pub(crate) fn run(
    title: &str,
    jobs: Vec<Job>,
    length: Length,
    context: Context<'_>,
    at_window_edge: &mut dyn FnMut(),
) -> anyhow::Result<StatsByClass> {
    let progress = Progress::new(title, &jobs, length);
    let mut sockets = connect(&jobs, context)?;
    let times = length.times(context.stop);
    let mut edges = times.end.iter().flat_map(|end| [times.window.start, *end]).peekable();
    let mut total = StatsByClass::new();
    let (done, exit) = (AtomicUsize::new(0), RwLock::new(()));
    thread::scope(|scope| {
        // A thread's CPU time can only be read while it exists, so the threads wait to exit.
        let no_exit = exit.write();
        let mut workers = Vec::new();
        for (index, (job, sockets)) in jobs.into_iter().zip(&mut sockets).enumerate() {
            let thread = thread::Builder::new().name(format!("load-{}-{index}", job.site));
            let work = || {
                let stats = worker::work(job, sockets, &times, &progress);
                done.fetch_add(1, Relaxed);
                drop(exit.read());
                stats
            };
            workers.push(thread.spawn_scoped(scope, work)?);
        }
        let panicked = || workers.iter().filter(|worker| worker.is_finished()).count();
        while done.load(Relaxed) + panicked() < workers.len() {
            let now = Instant::now();
            if edges.next_if(|edge| *edge <= now).is_some() {
                at_window_edge();
            } else {
                thread::sleep(edges.peek().map_or(REDRAW, |edge| REDRAW.min(*edge - now)));
                progress.draw(&times);
            }
        }
        edges.for_each(|_| at_window_edge());
        drop(no_exit);
        for worker in workers {
            merge(&mut total, join(worker)?);
        }
        anyhow::Ok(())
    })?;
    // Closing thousands of sockets earlier would delay the other threads' last requests.
    sockets.into_iter().for_each(Sockets::disconnect);
    ensure!(!context.stop.load(Relaxed), "interrupted");
    Ok(total)
}

fn connect<'a>(jobs: &[Job], context: Context<'a>) -> anyhow::Result<Vec<Sockets<'a>>> {
    let at_once = HANDSHAKES.div_ceil(jobs.len().max(1));
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for Job { site, connections, .. } in jobs {
            threads.push(scope.spawn(move || Sockets::open(site, connections, at_once, context)));
        }
        threads.into_iter().map(join).collect()
    })
}

pub(crate) fn join<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Length {
    /// Waits until the phase may start.
    fn times(self, stop: &AtomicBool) -> Times {
        let Length::Timed { warm_up, duration, start_at } = self else {
            let start = Instant::now();
            return Times { start, end: None, window: start..start };
        };
        if let Some(start_at) = start_at {
            if let Ok(late) = start_at.elapsed() {
                tracing::warn!(?late, "a phase starts late: allow more time, or a longer --gap");
            }
            while let Ok(left) = start_at.duration_since(SystemTime::now())
                && !stop.load(Relaxed)
            {
                thread::sleep(left.min(REDRAW));
            }
        }
        let start = Instant::now() + THREAD_START;
        let end = start + warm_up + duration;
        Times { start, end: Some(end), window: start + warm_up..end }
    }
}

/// A bar on stderr, if that is a terminal. It counts milliseconds if the phase is timed, and
/// otherwise requests.
struct Progress {
    bar: ProgressBar,
    bar_is_hidden: bool,
    requests: AtomicU64,
}

impl Progress {
    fn new(title: &str, jobs: &[Job], length: Length) -> Progress {
        let count = |requests: &Requests| match requests {
            Requests::Open(requests) => requests.size_hint().0,
            Requests::Closed { ops, .. } => ops.size_hint().0,
        };
        let total = match length {
            Length::Timed { warm_up, duration, .. } => (warm_up + duration).as_millis() as u64,
            Length::Exhaustive => jobs.iter().map(|job| count(&job.requests) as u64).sum(),
        };
        let style = ProgressStyle::with_template("{prefix:>9} {bar:40} {percent:>3}% {msg}");
        let style = style.expect("the template is valid");
        let bar = ProgressBar::new(total).with_style(style).with_prefix(title.to_owned());
        Progress { bar_is_hidden: bar.is_hidden(), bar, requests: AtomicU64::new(0) }
    }

    fn add(&self, requests: usize) {
        if requests > 0 && !self.bar_is_hidden {
            self.requests.fetch_add(requests as u64, Relaxed);
        }
    }

    fn draw(&self, times: &Times) {
        let (requests, elapsed) = (self.requests.load(Relaxed), times.start.elapsed());
        let rate = HumanCount((requests as f64 / elapsed.as_secs_f64()) as u64);
        self.bar.set_message(format!("{rate} requests/s"));
        self.bar.set_position(times.end.map_or(requests, |_| elapsed.as_millis() as u64));
    }
}
