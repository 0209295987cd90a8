//! The thread that owns the store. Its writes go to memory, so only reads make it wait.

use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use twinsite_protocol::extent::Piece;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::store::{Change, StoreOp, Unencoded};

use super::journaler::JournalJob;
use super::threads::Context;
use crate::disk::{DiskError, Pressure};
use crate::store::{Snapshot, Store};

/// Tidying takes about one part in this many of the thread's time, and none while the flusher is
/// under pressure.
const TIDY_SHARE: u32 = 5;
const TIDY_RETRY: Duration = Duration::from_millis(10);

/// How long space that only a checkpoint can free waits for one to come by itself.
const RECLAIM_DELAY: Duration = Duration::from_secs(2);

pub(super) enum StoreJob {
    Run(Vec<StoreOp>),
    FinishCheckpoint,
    Stop,
}

pub(super) struct Storekeeper {
    pub(super) store: Store,
    pub(super) jobs: Receiver<StoreJob>,
    pub(super) snapshots: Sender<(Snapshot, Unencoded)>,
    pub(super) journal: Sender<JournalJob>,
}

impl Storekeeper {
    pub(super) fn run(mut self, mut context: Context) -> Result<(), DiskError> {
        let (mut tidy_at, mut reclaim_at) = (Instant::now(), Instant::now());
        while !context.is_stopped() {
            let now = Instant::now();
            if !self.store.is_tidy() && now >= tidy_at {
                tidy_at = now + self.tidy(&mut context)?;
            }
            if !self.store.wants_checkpoint() {
                reclaim_at = now + RECLAIM_DELAY;
            } else if now >= reclaim_at {
                self.journal.send(JournalJob::WantCheckpoint).ok();
                reclaim_at = now + RECLAIM_DELAY;
            }
            let wake_at = if self.store.is_tidy() { reclaim_at } else { tidy_at };
            match self.jobs.recv_timeout(wake_at.saturating_duration_since(Instant::now())) {
                Ok(StoreJob::Run(ops)) => {
                    ops.into_iter().try_for_each(|op| self.perform(&mut context, op))?;
                }
                Ok(StoreJob::FinishCheckpoint) => {
                    self.store.finish_checkpoint(&mut context.cache)?
                }
                Ok(StoreJob::Stop) => break,
                Err(_) => {}
            }
        }
        Ok(())
    }

    fn perform(&mut self, context: &mut Context, op: StoreOp) -> Result<(), DiskError> {
        let payload = payload(&op);
        match op {
            StoreOp::Change(change) => self.store.apply(&mut context.cache, &change)?,
            StoreOp::Query(id, query) => {
                let answer = self.store.answer(&mut context.cache, &query)?;
                context.deliver(NodeInput::Answer(id, answer));
            }
            StoreOp::Checkpoint { state, .. } => {
                self.snapshots.send((self.store.begin_checkpoint(), state)).ok();
            }
        }
        context.cache.gauge().dequeue(payload);
        Ok(())
    }

    /// Takes a step if the flusher can bear it, and returns the time from this one to the next.
    fn tidy(&mut self, context: &mut Context) -> Result<Duration, DiskError> {
        if context.cache.gauge().pressure() > Pressure::EASY {
            return Ok(TIDY_RETRY);
        }
        let began = Instant::now();
        self.store.tidy(&mut context.cache)?;
        Ok(began.elapsed() * TIDY_SHARE)
    }
}

/// The bytes of data that an operation holds in memory.
pub(super) fn payload(op: &StoreOp) -> u64 {
    match op {
        StoreOp::Change(Change::Write { piece, .. }) => piece.payload(),
        StoreOp::Change(Change::Stage { pieces, .. }) => pieces.iter().map(Piece::payload).sum(),
        _ => 0,
    }
}
