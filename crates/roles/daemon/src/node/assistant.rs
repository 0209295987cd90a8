//! A thread that takes over the store's work from lanes that are full.
//!
//! A busy group's burst falls mostly on one lane. Its turns then grow long, and a write waits for about
//! four of them. Applying writes and answering reads is an eighth of that time, and no write waits for it.
//!
//! Waking a thread for each turn would cost as much as it saves. So a lane hands work over only while the
//! assistant polls, which it does from a lane's call until none needs it or another thread wants the core.
//! See `journal/bursts-on-a-lane.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

/// A lane counts as full for [`FULL_FOR`] after two turns in a row that each had so many operations.
const FULL_OPS: usize = 16;
const FULL_FOR: Duration = Duration::from_millis(20);

/// How often a full lane calls an assistant that sleeps.
const CALL_PERIOD: Duration = Duration::from_millis(5);

/// How long the assistant polls after its last job.
const POLL_FOR: Duration = Duration::from_millis(2);

/// A yield that takes this long means that another thread wants the core.
const PREEMPTED_AFTER: Duration = Duration::from_micros(100);

/// A lane waits once so many turns' work is queued. The assistant never waits for the disk.
const JOBS_MAX: usize = 1024;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Clone)]
pub(super) struct Assistant {
    jobs: SyncSender<Job>,
    is_polling: Arc<AtomicBool>,
}

impl Assistant {
    pub(super) fn start() -> io::Result<Assistant> {
        let (assistant, jobs) = Assistant::new();
        let is_polling = assistant.is_polling.clone();
        let thread = std::thread::Builder::new().name("assistant".into());
        thread.spawn(move || assist(&jobs, &is_polling))?;
        Ok(assistant)
    }

    fn new() -> (Assistant, Receiver<Job>) {
        let (jobs, queued) = sync_channel(JOBS_MAX);
        (Assistant { jobs, is_polling: Arc::default() }, queued)
    }
}

fn assist(jobs: &Receiver<Job>, is_polling: &AtomicBool) {
    twinsite_busy_poll::wake_patiently();
    let poll = || {
        let began = Instant::now();
        loop {
            if let Ok(job) = jobs.try_recv() {
                return Some(job);
            }
            let before = Instant::now();
            std::thread::yield_now();
            let goes_on = before.elapsed() < PREEMPTED_AFTER && before - began < POLL_FOR;
            if is_polling.load(Relaxed) != goes_on {
                is_polling.store(goes_on, Relaxed);
            }
            if !goes_on {
                return None;
            }
        }
    };
    while let Some(job) = poll().or_else(|| jobs.recv().ok()) {
        job();
    }
}

/// Has one lane's operations performed in order, by the lane or by the assistant.
pub(super) struct Delegation<Op> {
    assistant: Option<Assistant>,
    /// Each job holds it until it is done.
    perform: Arc<dyn Fn(&mut Vec<Op>) + Send + Sync>,
    last_ops: usize,
    full_until: Instant,
    next_call: Instant,
}

impl<Op: Send + 'static> Delegation<Op> {
    /// `perform` takes all the operations that it is given.
    pub(super) fn new(
        assistant: Option<Assistant>,
        perform: impl Fn(&mut Vec<Op>) + Send + Sync + 'static,
    ) -> Delegation<Op> {
        let (perform, now) = (Arc::new(perform), Instant::now());
        Delegation { assistant, perform, last_ops: 0, full_until: now, next_call: now }
    }

    /// Takes the operations of one turn.
    pub(super) fn perform(&mut self, now: Instant, ops: &mut Vec<Op>) {
        let Some(Assistant { jobs, is_polling }) = &self.assistant else {
            return (self.perform)(ops);
        };
        if std::mem::replace(&mut self.last_ops, ops.len()).min(ops.len()) >= FULL_OPS {
            self.full_until = now + FULL_FOR;
        }
        let (is_full, has_job) = (now < self.full_until, Arc::get_mut(&mut self.perform).is_none());
        if has_job || is_full && is_polling.load(Relaxed) {
            let (perform, mut ops) = (self.perform.clone(), Vec::from_iter(ops.drain(..)));
            let job = Box::new(move || perform(&mut ops));
            return jobs.send(job).expect("the assistant outlives the lanes");
        }
        if is_full && now >= self.next_call {
            self.next_call = now + CALL_PERIOD;
            _ = jobs.try_send(Box::new(|| ()));
        }
        (self.perform)(ops);
    }
}

#[test]
fn only_a_full_lane_hands_work_over_and_nothing_overtakes_that() {
    let ((assistant, jobs), (done, performed)) = (Assistant::new(), std::sync::mpsc::channel());
    let is_polling = assistant.is_polling.clone();
    let perform = move |ops: &mut Vec<u32>| done.send(std::mem::take(ops)[0]).unwrap();
    let (mut lane, began) = (Delegation::new(Some(assistant), perform), Instant::now());
    let mut turn = |at, op, count| {
        lane.perform(began + at, &mut vec![op; count]);
        performed.try_iter().eq([op])
    };
    assert!((0..3).all(|op| turn(Duration::ZERO, op, FULL_OPS)), "the assistant sleeps");
    assert_eq!(jobs.try_iter().count(), 1, "it is called once");
    is_polling.store(true, Relaxed);
    assert!(!turn(Duration::ZERO, 3, 1) && !turn(FULL_FOR, 4, 1));
    jobs.try_iter().for_each(|job| job());
    assert!(performed.try_iter().eq([3, 4]));
    assert!(turn(FULL_FOR, 5, 1));
}
