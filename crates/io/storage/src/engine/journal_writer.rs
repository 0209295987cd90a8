//! Writes the journal, with group commit: the records that arrive while one batch is being written
//! form the next.
//!
//! A thread does that, since a disk may hang. A ring in memory cannot, and writing to it takes less
//! time than waking a thread. So there the node writes the usual batch itself, and leaves the thread
//! whatever is bulky, must wait, has failed, or follows a slow batch.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use twinsite_protocol::node::{NodeInput, Record};
use twinsite_protocol::types::class::{BULK_PART, Class};
use twinsite_protocol::types::ids::Lsn;
use twinsite_settings::{DiskFaults, FaultFile};

use super::backpressure::Pressure;
use super::lock;
use super::threads::{Context, Threads};
use crate::disk::DiskError;
use crate::journal::{Batch, ErasureStep, Journal, ReplayPoint};

/// How long the thread sleeps before it checks again, when the checkpoint is too far behind.
const HOLD_BACK: Duration = Duration::from_micros(500);

/// After this long without a record, the journal is sealed.
const IDLE: Duration = Duration::from_millis(100);

/// How long a lazy record, which needs no prompt sync, may wait for an urgent record to share a
/// batch with.
const LAZY_FLUSH_DELAY: Duration = Duration::from_millis(10);

/// The most bytes of data that the node writes itself in one call.
const AT_ONCE_MAX: u64 = 512 << 10;

/// After a batch that took this long, the thread writes the next. A node that waited for each would stand
/// still, and so could neither notice that its journal is slow nor leave its shards.
const AT_ONCE_TIME_MAX: Duration = Duration::from_millis(10);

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

/// The node's end of the journal. It never waits.
pub(super) struct JournalHandle {
    pub(super) jobs: Sender<JournalJob>,
    /// The records that have not been passed on yet. Between calls, they are all lazy.
    records: Vec<(Lsn, Record)>,
    lazy_since: Option<Instant>,
    to_thread: Sender<Vec<(Lsn, Record)>>,
    /// How many messages have been sent there.
    sent: u64,
    writer: Arc<Mutex<JournalWriter>>,
    in_memory: Option<Context>,
    faults: FaultFile<DiskFaults>,
    /// When the node wrote a batch while the thread rested. It is woken a little later, so that no write
    /// waits for that.
    unwatched_since: Option<Instant>,
}

/// Whoever holds its lock writes the journal.
struct JournalWriter {
    journal: Journal,
    records: Receiver<Vec<(Lsn, Record)>>,
    received: u64,
    /// A batch that has been made, and is not yet durable.
    unwritten: Option<Batch>,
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
        let ((jobs, queued_jobs), (to_thread, records)) = (channel(), channel());
        let (reported, seal_at) = (Lsn(0), Instant::now() + IDLE);
        let writer = JournalWriter {
            journal,
            records,
            received: 0,
            unwritten: None,
            reported,
            seal_at,
            rests: false,
        };
        let writer = Arc::new(Mutex::new(writer));
        let shared = writer.clone();
        threads.spawn("journal", move |context| run(&shared, &queued_jobs, &points, context))?;
        let (records, in_memory) = (Vec::new(), threads.context().in_memory());
        Ok(JournalHandle {
            jobs,
            records,
            lazy_since: None,
            to_thread,
            sent: 0,
            writer,
            in_memory,
            faults: threads.context().health.faults.clone(),
            unwatched_since: None,
        })
    }

    pub(super) fn append(&mut self, records: impl IntoIterator<Item = (Lsn, Record)>) {
        if self.unwatched_since.take_if(|since| since.elapsed() > LAZY_FLUSH_DELAY).is_some() {
            self.jobs.send(JournalJob::Write).ok();
        }
        let kept = self.records.len();
        self.records.extend(records);
        let is_due = self.records[kept..].iter().any(|(_, record)| !record.is_lazy())
            || !self.records.is_empty()
                && self.lazy_since.get_or_insert_with(Instant::now).elapsed() > LAZY_FLUSH_DELAY;
        if !is_due {
            return;
        }
        self.lazy_since = None;
        if !self.write_at_once() {
            self.sent += 1;
            // If the thread has exited, it has already delivered its error.
            self.to_thread.send(std::mem::take(&mut self.records)).ok();
            self.jobs.send(JournalJob::Write).ok();
        }
    }

    /// Returns whether that has left nothing for the thread to do.
    fn write_at_once(&mut self) -> bool {
        if let Some(context) = &mut self.in_memory
            && context.health.is_untroubled()
            && self.faults.get() == DiskFaults::default()
            && is_light(self.records.iter().map(|(_, record)| record.payload()))
            && let Ok(mut writer) = self.writer.try_lock()
            && writer.received == self.sent
            && !writer.journal.was_slow
            && !writer.has_batch()
        {
            writer.append(&self.records);
            self.records.clear();
            if std::mem::take(&mut writer.rests) {
                self.unwatched_since = Some(Instant::now());
            }
            return writer.may_write(context)
                && writer.journal.has_batch_for_ring()
                && writer.write_batch(context).is_ok()
                && !writer.has_batch();
        }
        false
    }
}

/// Whether the node should write records with these payloads itself. Writing bulk would take a fifth of
/// its time. See `journal/two-queues.md`.
fn is_light(payloads: impl Iterator<Item = u64> + Clone) -> bool {
    let bulk = payloads.clone().filter(|bytes| Class::of(*bytes) == Class::Bulk);
    bulk.sum::<u64>() <= BULK_PART && payloads.sum::<u64>() <= AT_ONCE_MAX
}

fn run(
    writer: &Mutex<JournalWriter>,
    jobs: &Receiver<JournalJob>,
    points: &Sender<ReplayPoint>,
    mut context: Context,
) -> Result<(), DiskError> {
    twinsite_busy_poll::wake_promptly();
    let mut wait = IDLE;
    while !context.is_stopped() {
        let first = jobs.recv_timeout(wait).ok();
        let mut writer = lock(writer);
        for job in first.into_iter().chain(jobs.try_iter()) {
            let journal = &mut writer.journal;
            match job {
                JournalJob::Write => {}
                JournalJob::WantCheckpoint => journal.want_checkpoint(),
                JournalJob::BeginCheckpoint(lsn) => _ = points.send(journal.begin_checkpoint(lsn)),
                JournalJob::FinishCheckpoint => journal.finish_checkpoint(&mut context.disk)?,
                JournalJob::WantErasure => journal.want_erasure(),
                JournalJob::BeginErasureStep(to) => _ = to.send(journal.begin_erasure_step()),
                JournalJob::EndErasureStep => journal.end_erasure_step(),
                JournalJob::Stop => return Ok(()),
            }
        }
        while let Ok(records) = writer.records.try_recv() {
            writer.received += 1;
            writer.append(&records);
        }
        writer.rests = writer.seal_if_idle();
        match writer.may_write(&context) {
            true => writer.write_batch(&mut context)?,
            false => std::thread::sleep(HOLD_BACK),
        }
        wait = match writer.has_batch() {
            true => Duration::ZERO,
            false if writer.rests => Duration::MAX,
            false => writer.seal_at.saturating_duration_since(Instant::now()),
        };
    }
    Ok(())
}

impl JournalWriter {
    fn append(&mut self, records: &[(Lsn, Record)]) {
        records.iter().for_each(|(lsn, record)| self.journal.append(*lsn, record));
        self.seal_at = Instant::now() + IDLE;
    }

    fn has_batch(&self) -> bool {
        self.unwritten.is_some() || self.journal.has_batch()
    }

    /// Returns whether the journal was idle and sealed already.
    fn seal_if_idle(&mut self) -> bool {
        let now = Instant::now();
        if now < self.seal_at || self.has_batch() {
            return false;
        }
        self.seal_at = now + IDLE;
        !self.journal.seal()
    }

    /// Asks for a checkpoint if one is due, and returns whether the one under way is far enough.
    fn may_write(&mut self, context: &Context) -> bool {
        if self.journal.take_checkpoint_due() {
            context.deliver(NodeInput::CheckpointDue);
        }
        context.backpressure.set_room(self.journal.room());
        context.backpressure.pressure() < Pressure::FULL
    }

    fn write_batch(&mut self, context: &mut Context) -> Result<(), DiskError> {
        let batch = self.unwritten.take().or_else(|| self.journal.next_batch());
        let Some(batch) = batch else { return Ok(()) };
        let (disk, began) = (&mut context.disk, Instant::now());
        if let Err(error) = batch.write(disk).and_then(|()| batch.sync(disk)) {
            self.unwritten = Some(batch);
            return Err(error);
        }
        let now = Instant::now();
        (self.seal_at, self.journal.was_slow) = (now + IDLE, now - began > AT_ONCE_TIME_MAX);
        let durable = self.journal.synced(batch);
        if std::mem::replace(&mut self.reported, durable) < durable {
            context.deliver(NodeInput::Synced(durable));
        }
        Ok(())
    }
}

#[test]
fn a_node_writes_many_small_records_itself_but_only_one_of_bulk() {
    assert!(is_light([4096; 64].into_iter().chain([BULK_PART])));
    assert!(!is_light([BULK_PART; 2].into_iter()) && !is_light([4096; 129].into_iter()));
}
