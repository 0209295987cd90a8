//! Writes the journal, with group commit: the records that arrive while one batch is being written
//! form the next.
//!
//! The node leaves its records in an inbox, and offers their writing to its own thread as an
//! [errand](twinsite_busy_poll::errands). The journal's thread takes whatever that declines, and whatever is
//! bulky or must wait. Both write in the same way, whatever the disk.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use twinsite_busy_poll::errands::{self, Errand, UsualWait};
use twinsite_protocol::node::{NodeInput, Record};
use twinsite_protocol::types::class::{BULK_PART, Class};
use twinsite_protocol::types::ids::Lsn;

use super::backpressure::Pressure;
use super::lock;
use super::threads::{Context, Threads};
use crate::disk::DiskError;
use crate::journal::{ErasureStep, Journal, ReplayPoint};

/// How long the thread sleeps before it checks again, when the checkpoint is too far behind.
const HOLD_BACK: Duration = Duration::from_micros(500);

/// After this long without a record, the journal is sealed.
const IDLE: Duration = Duration::from_millis(100);

/// How long a lazy record, which needs no prompt sync, may wait for an urgent record to share a
/// batch with.
const LAZY_FLUSH_DELAY: Duration = Duration::from_millis(10);

/// The most bytes of data in an errand.
const ERRAND_BYTES_MAX: u64 = 512 << 10;

/// After a batch that took this long, the next may be longer.
const SLOW_BATCH: Duration = Duration::from_millis(10);

pub(super) enum JournalJob {
    /// There may be records to take, or a batch to write.
    Write,
    WantCheckpoint,
    BeginCheckpoint(Lsn),
    FinishCheckpoint,
    WantErasure,
    BeginErasureStep(Sender<Option<ErasureStep>>),
    EndErasureStep,
    Stop,
}

/// The node's end of the journal. It never waits for the disk.
pub(super) struct JournalHandle {
    pub(super) jobs: Sender<JournalJob>,
    /// The records that have not been passed on yet. Between calls, they are all lazy.
    records: Vec<(Lsn, Record)>,
    lazy_since: Option<Instant>,
    shared: Arc<Shared>,
}

struct Shared {
    /// Its lock is held only to move records.
    inbox: Mutex<Inbox>,
    /// Whoever holds its lock writes the journal.
    writer: Mutex<JournalWriter>,
    usual_wait: UsualWait,
    jobs: Sender<JournalJob>,
}

#[derive(Default)]
struct Inbox {
    records: Vec<(Lsn, Record)>,
    /// Whether the thread has been given work that it has not finished.
    is_with_thread: bool,
}

struct JournalWriter {
    journal: Journal,
    context: Context,
    /// This is kept only for its memory.
    taken: Vec<(Lsn, Record)>,
    reported: Lsn,
    seal_at: Instant,
    /// Whether the journal is sealed, so that the thread wakes only for a job.
    rests: bool,
}

impl JournalHandle {
    pub(super) fn start(
        threads: &mut Threads,
        journal: Journal,
        points: Sender<ReplayPoint>,
    ) -> Result<JournalHandle, DiskError> {
        let (jobs, queued_jobs) = channel();
        let writer = JournalWriter {
            journal,
            context: threads.context(),
            taken: Vec::new(),
            reported: Lsn(0),
            seal_at: Instant::now() + IDLE,
            rests: false,
        };
        let (inbox, usual_wait) = Default::default();
        let shared =
            Arc::new(Shared { inbox, writer: writer.into(), usual_wait, jobs: jobs.clone() });
        let for_thread = shared.clone();
        threads
            .spawn("journal", move |context| for_thread.serve(&queued_jobs, &points, &context))?;
        Ok(JournalHandle { jobs, records: Vec::new(), lazy_since: None, shared })
    }

    pub(super) fn append(&mut self, records: impl IntoIterator<Item = (Lsn, Record)>) {
        let kept = self.records.len();
        self.records.extend(records);
        let is_due = self.records[kept..].iter().any(|(_, record)| !record.is_lazy())
            || !self.records.is_empty()
                && self.lazy_since.get_or_insert_with(Instant::now).elapsed() > LAZY_FLUSH_DELAY;
        if !is_due {
            return;
        }
        self.lazy_since = None;
        let is_light = is_light(self.records.iter().map(|(_, record)| record.payload()));
        let mut inbox = lock(&self.shared.inbox);
        inbox.records.append(&mut self.records);
        let suits_errand = is_light && !inbox.is_with_thread;
        drop(inbox);
        if !(suits_errand && errands::offer(&self.shared, self.shared.usual_wait.get())) {
            self.shared.call_thread();
        }
    }
}

/// Whether the node's thread may write records with these payloads. Writing bulk would take a fifth of
/// its time. See `journal/two-queues.md`.
fn is_light(payloads: impl Iterator<Item = u64> + Clone) -> bool {
    let bulk = payloads.clone().filter(|bytes| Class::of(*bytes) == Class::Bulk);
    bulk.sum::<u64>() <= BULK_PART && payloads.sum::<u64>() <= ERRAND_BYTES_MAX
}

impl Errand for Shared {
    fn run(&self) {
        let Ok(mut writer) = self.writer.try_lock() else { return self.call_thread() };
        writer.take_records(&self.inbox);
        if writer.may_write() && writer.journal.has_batch_for_ring() {
            let outcome = writer.write_batch(&self.usual_wait);
            writer.context.end(outcome);
        }
        // A thread that rests would never seal the journal.
        let needs_thread = std::mem::take(&mut writer.rests) || writer.journal.has_batch();
        drop(writer);
        if needs_thread {
            self.call_thread();
        }
    }
}

impl Shared {
    fn call_thread(&self) {
        lock(&self.inbox).is_with_thread = true;
        // If the thread has exited, it has already delivered its error.
        self.jobs.send(JournalJob::Write).ok();
    }

    fn serve(
        &self,
        jobs: &Receiver<JournalJob>,
        points: &Sender<ReplayPoint>,
        context: &Context,
    ) -> Result<(), DiskError> {
        twinsite_busy_poll::wake_promptly();
        let mut wait = IDLE;
        while !context.is_stopped() {
            let first = jobs.recv_timeout(wait).ok();
            let writer = &mut *lock(&self.writer);
            for job in first.into_iter().chain(jobs.try_iter()) {
                let JournalWriter { journal, context, .. } = writer;
                match job {
                    JournalJob::Write => {}
                    JournalJob::WantCheckpoint => journal.want_checkpoint(),
                    JournalJob::BeginCheckpoint(lsn) => {
                        _ = points.send(journal.begin_checkpoint(lsn))
                    }
                    JournalJob::FinishCheckpoint => journal.finish_checkpoint(&mut context.disk)?,
                    JournalJob::WantErasure => journal.want_erasure(),
                    JournalJob::BeginErasureStep(to) => _ = to.send(journal.begin_erasure_step()),
                    JournalJob::EndErasureStep => journal.end_erasure_step(),
                    JournalJob::Stop => return Ok(()),
                }
            }
            writer.take_records(&self.inbox);
            writer.rests = writer.seal_if_idle();
            match writer.may_write() {
                true => writer.write_batch(&self.usual_wait)?,
                false => std::thread::sleep(HOLD_BACK),
            }
            let has_batch = writer.journal.has_batch();
            wait = match has_batch {
                true => Duration::ZERO,
                false if writer.rests => Duration::MAX,
                false => writer.seal_at.saturating_duration_since(Instant::now()),
            };
            let mut inbox = lock(&self.inbox);
            inbox.is_with_thread &= has_batch || !inbox.records.is_empty();
        }
        Ok(())
    }
}

impl JournalWriter {
    fn take_records(&mut self, inbox: &Mutex<Inbox>) {
        std::mem::swap(&mut self.taken, &mut lock(inbox).records);
        if !self.taken.is_empty() {
            self.taken.drain(..).for_each(|(lsn, record)| self.journal.append(lsn, &record));
            self.seal_at = Instant::now() + IDLE;
        }
    }

    /// Returns whether the journal was idle and sealed already.
    fn seal_if_idle(&mut self) -> bool {
        let now = Instant::now();
        if now < self.seal_at || self.journal.has_batch() {
            return false;
        }
        self.seal_at = now + IDLE;
        !self.journal.seal()
    }

    /// Asks for a checkpoint if one is due, and returns whether the one under way is far enough.
    fn may_write(&mut self) -> bool {
        if self.journal.take_checkpoint_due() {
            self.context.deliver(NodeInput::CheckpointDue);
        }
        self.context.backpressure.set_room(self.journal.room());
        self.context.backpressure.pressure() < Pressure::FULL
    }

    /// After an error the batch stays in flight, so no other follows it.
    fn write_batch(&mut self, usual_wait: &UsualWait) -> Result<(), DiskError> {
        let Some(batch) = self.journal.next_batch() else { return Ok(()) };
        let (disk, began) = (&mut self.context.disk, Instant::now());
        batch.write(disk).and_then(|()| batch.sync(disk))?;
        let now = Instant::now();
        usual_wait.note(now - began, batch.len());
        (self.seal_at, self.journal.was_slow) = (now + IDLE, now - began > SLOW_BATCH);
        let durable = self.journal.synced(batch);
        if std::mem::replace(&mut self.reported, durable) < durable {
            self.context.deliver(NodeInput::Synced(durable));
        }
        Ok(())
    }
}

#[test]
fn a_node_writes_many_small_records_itself_but_only_one_of_bulk() {
    assert!(is_light([4096; 64].into_iter().chain([BULK_PART])));
    assert!(!is_light([BULK_PART; 2].into_iter()) && !is_light([4096; 129].into_iter()));
}
