//! A thread that takes over the store's work from lanes that are full.
//!
//! A full lane's turns grow long, and a write waits for about four of them. Applying writes and answering
//! reads is an eighth of that time. No write waits for it, and a read waits for its lease check anyway.
//!
//! Waking a thread for each turn would cost a lane as much as it saves. So once a lane has called it, the
//! assistant **attends**: it looks for work by itself, until there is none or it finds no core. Only then do
//! lanes hand work over. See `journal/full-lanes.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

/// A lane counts as full for [`FULL_FOR`] after two turns in a row that each had so many operations.
const FULL_OPS: usize = 16;
const FULL_FOR: Duration = Duration::from_millis(20);

/// How often a full lane calls an assistant that does not attend.
const CALL_PERIOD: Duration = Duration::from_millis(5);

/// How long an assistant that attends sleeps when it has nothing to do.
const NAP: Duration = Duration::from_micros(150);

/// It stops attending after this long without a job, whether none has come or it has had no core.
const IDLE_MAX: Duration = Duration::from_millis(2);

/// A lane waits once so many turns' work is queued. The assistant never waits for the disk.
const JOBS_MAX: usize = 1024;

type Job = Box<dyn FnOnce() + Send>;
type Perform<Op> = dyn Fn(&mut Vec<Op>) + Send + Sync;

#[derive(Clone)]
pub(super) struct Assistant {
    jobs: SyncSender<Job>,
    attends: Arc<AtomicBool>,
}

impl Assistant {
    pub(super) fn start() -> io::Result<Assistant> {
        let (assistant, jobs) = Assistant::new();
        let attends = assistant.attends.clone();
        let thread = std::thread::Builder::new().name("assistant".into());
        thread.spawn(move || assist(&jobs, &attends))?;
        Ok(assistant)
    }

    fn new() -> (Assistant, Receiver<Job>) {
        let (jobs, queued) = sync_channel(JOBS_MAX);
        (Assistant { jobs, attends: Arc::default() }, queued)
    }
}

fn assist(jobs: &Receiver<Job>, attends: &AtomicBool) {
    twinsite_busy_poll::wake_patiently();
    while let Ok(job) = jobs.recv() {
        job();
        attends.store(true, Relaxed);
        let mut worked = Instant::now();
        while worked.elapsed() < IDLE_MAX {
            for job in jobs.try_iter() {
                job();
                worked = Instant::now();
            }
            std::thread::sleep(NAP);
        }
        attends.store(false, Relaxed);
    }
}

/// Has one lane's operations performed in order, by the lane or by the assistant.
pub(super) struct Delegation<Op> {
    assistant: Option<Assistant>,
    /// Each job holds it until it is done.
    perform: Arc<Perform<Op>>,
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
        let Some(Assistant { jobs, attends }) = &self.assistant else {
            return (self.perform)(ops);
        };
        if std::mem::replace(&mut self.last_ops, ops.len()).min(ops.len()) >= FULL_OPS {
            self.full_until = now + FULL_FOR;
        }
        let (is_full, has_job) = (now < self.full_until, Arc::get_mut(&mut self.perform).is_none());
        if has_job || is_full && attends.load(Relaxed) {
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
    let attends = assistant.attends.clone();
    let perform = move |ops: &mut Vec<u32>| done.send(std::mem::take(ops)[0]).unwrap();
    let (mut lane, began) = (Delegation::new(Some(assistant), perform), Instant::now());
    let mut turn = |at, op, count| {
        lane.perform(began + at, &mut vec![op; count]);
        performed.try_iter().eq([op])
    };
    assert!((0..3).all(|op| turn(Duration::ZERO, op, FULL_OPS)), "the assistant sleeps");
    assert_eq!(jobs.try_iter().count(), 1, "it is called once");
    attends.store(true, Relaxed);
    assert!(!turn(Duration::ZERO, 3, 1) && !turn(FULL_FOR, 4, 1));
    jobs.try_iter().for_each(|job| job());
    assert!(performed.try_iter().eq([3, 4]));
    assert!(turn(FULL_FOR, 5, 1));
}
