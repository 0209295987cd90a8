//! Runs jobs, each on a thread of its own, and adds up what they saw.

mod connection;
mod handshake;
mod poller;
mod schedule;
mod tally;
mod worker;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::ensure;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};

pub(crate) use self::tally::{Durations, EXAMPLES, Tallies, Tally, merge};
use self::worker::{Sockets, Times};
use crate::check::Checker;
use crate::load::Job;
use crate::rig::Volumes;

const REDRAW: Duration = Duration::from_millis(50);

/// What all threads share.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub(crate) volumes: &'a Volumes,
    pub(crate) checker: &'a Checker,
    pub(crate) stop: &'a AtomicBool,
}

#[derive(Clone, Copy)]
pub(crate) enum Length {
    /// Only the time after the warm-up is measured.
    Timed { warmup: Duration, duration: Duration },
    /// Until the jobs have no more to send. Nothing is timed.
    Exhaustive,
}

pub(crate) fn run(
    title: &str,
    jobs: Vec<Job>,
    length: Length,
    context: Context<'_>,
) -> anyhow::Result<Tallies> {
    let progress = Progress::new(title, &jobs, length);
    let sockets = connect(&jobs, context)?;
    let times = length.starting(Instant::now());
    let mut total = Tallies::new();
    thread::scope(|scope| {
        let start =
            |(job, sockets)| scope.spawn(|| worker::work(job, sockets, times.clone(), &progress));
        let workers: Vec<_> = jobs.into_iter().zip(sockets).map(start).collect();
        while !workers.iter().all(ScopedJoinHandle::is_finished) {
            thread::sleep(REDRAW);
            progress.draw(&times);
        }
        for worker in workers {
            merge(&mut total, join(worker)?);
        }
        ensure!(!context.stop.load(Relaxed), "interrupted");
        Ok(total)
    })
}

fn connect<'a>(jobs: &[Job], context: Context<'a>) -> anyhow::Result<Vec<Sockets<'a>>> {
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for Job { address, volumes, .. } in jobs {
            threads.push(scope.spawn(move || Sockets::open(address, volumes, context)));
        }
        threads.into_iter().map(join).collect()
    })
}

pub(crate) fn join<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Length {
    fn starting(self, start: Instant) -> Times {
        match self {
            Length::Timed { warmup, duration } => {
                let end = start + warmup + duration;
                Times { start, end: Some(end), window: start + warmup..end }
            }
            Length::Exhaustive => Times { start, end: None, window: start..start },
        }
    }
}

/// A bar on stderr, if that is a terminal. It counts milliseconds if the phase is timed, and
/// otherwise requests.
struct Progress {
    bar: ProgressBar,
    requests: AtomicU64,
}

impl Progress {
    fn new(title: &str, jobs: &[Job], length: Length) -> Progress {
        let total = match length {
            Length::Timed { warmup, duration } => (warmup + duration).as_millis() as u64,
            Length::Exhaustive => jobs.iter().map(|job| job.ops.size_hint().0 as u64).sum(),
        };
        let style = ProgressStyle::with_template("{prefix:>9} {bar:40} {percent:>3}% {msg}");
        let style = style.expect("the template is valid");
        let bar = ProgressBar::new(total).with_style(style).with_prefix(title.to_owned());
        Progress { bar, requests: AtomicU64::new(0) }
    }

    fn add(&self, requests: usize) {
        if requests > 0 {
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
