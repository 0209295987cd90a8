//! The thread that writes the journal, with group commit: the records that arrive while one batch
//! is being written form the next.

use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use twinsite_busy_poll::BusyPoll;
use twinsite_protocol::node::{NodeInput, Record};
use twinsite_protocol::types::ids::Lsn;

use super::backpressure::Pressure;
use super::threads::Context;
use crate::disk::DiskError;
use crate::journal::{Journal, ReplayPoint};

/// How long the thread sleeps before it checks again, when the checkpoint is too far behind.
const HOLD_BACK: Duration = Duration::from_micros(500);

/// After this long without a record, the journal is sealed.
const IDLE: Duration = Duration::from_millis(100);

pub(super) enum JournalJob {
    Append(Vec<(Lsn, Record)>),
    WantCheckpoint,
    BeginCheckpoint(Lsn),
    FinishCheckpoint,
    Stop,
}

pub(super) struct JournalWriter {
    pub(super) journal: Journal,
    pub(super) jobs: Receiver<JournalJob>,
    pub(super) points: Sender<ReplayPoint>,
    pub(super) busy_poll: BusyPoll,
}

impl JournalWriter {
    pub(super) fn run(mut self, mut context: Context) -> Result<(), DiskError> {
        let mut reported = Lsn(0);
        while !context.is_stopped() {
            let mut job = self.wait();
            while let Some(next) = job {
                match next {
                    JournalJob::Append(records) => {
                        records.iter().for_each(|(lsn, record)| self.journal.append(*lsn, record));
                    }
                    JournalJob::WantCheckpoint => self.journal.want_checkpoint(),
                    JournalJob::BeginCheckpoint(lsn) => {
                        self.points.send(self.journal.begin_checkpoint(lsn)).ok();
                    }
                    JournalJob::FinishCheckpoint => {
                        self.journal.finish_checkpoint(&mut context.disk)?;
                    }
                    JournalJob::Stop => return Ok(()),
                }
                job = self.jobs.try_recv().ok();
            }
            if self.journal.take_checkpoint_due() {
                context.deliver(NodeInput::CheckpointDue);
            }
            context.backpressure.set_room(self.journal.room());
            if context.backpressure.pressure() >= Pressure::FULL {
                std::thread::sleep(HOLD_BACK);
            } else if let Some(batch) = self.journal.next_batch() {
                batch.write(&mut context.disk)?;
                batch.sync(&mut context.disk)?;
                let durable = self.journal.synced(batch);
                if std::mem::replace(&mut reported, durable) < durable {
                    context.deliver(NodeInput::Synced(durable));
                    self.busy_poll.worked();
                }
            }
        }
        Ok(())
    }

    /// Returns the next job. It waits for one only if there is no batch to write, and seals the
    /// journal if none arrives within [`IDLE`].
    fn wait(&mut self) -> Option<JournalJob> {
        if self.journal.has_batch() {
            return self.jobs.try_recv().ok();
        }
        while self.busy_poll.should_poll() {
            if let Ok(job) = self.jobs.try_recv() {
                return Some(job);
            }
        }
        let job = self.jobs.recv_timeout(IDLE).ok();
        if job.is_none() {
            self.journal.seal();
        }
        job
    }
}
