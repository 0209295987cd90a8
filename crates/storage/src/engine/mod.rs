//! Drives the core on real files, with a thread for each thing that may block.
//!
//! ```text
//! submit ─┬─> journal ──────────────> the ring           Synced, CheckpointDue
//!         └─> store ──> write-back ─> flusher ─> data    Answer
//!     (both) ─> checkpointer ───────> checkpoint files
//!               reclaimer ──────────> holes in data
//!               watchdog                                 DiskStalled
//! ```
//!
//! The channels have no limit of their own, so that `submit` never blocks. What bounds them is a
//! loop: the node limits the bytes that it has not seen synced, every change comes from a record,
//! and the journal holds back while the store is far behind.

mod checkpointer;
mod journaler;
mod reclaimer;
mod storekeeper;
mod threads;
mod watchdog;

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

use twinsite_protocol::ids::{Lsn, NodeId};
use twinsite_protocol::node::{Ledger, NodeInput, NodeOutput};
use twinsite_protocol::store::StoreOp;

use self::checkpointer::Checkpointer;
use self::journaler::{JournalJob, Journaler};
use self::storekeeper::{StoreJob, Storekeeper};
use self::threads::Threads;
use crate::disk::DiskError;
use crate::folder::{ClaimError, Folder};
use crate::geometry::Geometry;
use crate::recovery::{OpenError, Recovered, recover};
use crate::ruins;

#[derive(Clone, Debug)]
pub struct EngineOptions {
    pub dir: PathBuf,
    pub node: NodeId,
    /// The size of the ring, if not that of [`Geometry::PRODUCTION`].
    pub journal_bytes: Option<u64>,
    /// For tests: a file that may hold [`twinsite_settings::DiskFaults`].
    pub disk_faults_file: Option<PathBuf>,
}

/// Dropping it is like a power loss: what is not yet durable is lost, and the folder is free.
pub struct Engine {
    journal: Sender<JournalJob>,
    store: Sender<StoreJob>,
    threads: Threads,
}

impl Engine {
    /// Claims the folder and recovers it. Returns the ledger and the last record in it.
    ///
    /// `deliver` is called from the engine's threads, possibly before this returns, and must not
    /// block. An error is delivered at most once and is final: the process should exit.
    pub fn open(
        options: EngineOptions,
        deliver: impl Fn(Result<NodeInput, DiskError>) + Send + Sync + 'static,
    ) -> Result<(Engine, Ledger, Lsn), ClaimError> {
        let deliver: threads::Deliver = Arc::new(deliver);
        let start = || Engine::start(options.clone(), deliver.clone());
        let start_empty = |reason| {
            let kept = ruins::set_aside(&Folder::lock(&options.dir)?)?;
            tracing::error!(%reason, kept = %kept.display(), "the node starts with an empty disk");
            start()
        };
        let started = match start() {
            Err(reason @ OpenError::RottenCheckpoints) => start_empty(reason),
            other => other,
        };
        started.map_err(|reason| ClaimError { path: options.dir, reason })
    }

    /// Never blocks.
    pub fn submit(&self, outputs: impl IntoIterator<Item = NodeOutput>) {
        let (mut records, mut ops, mut checkpoint) = (Vec::new(), Vec::new(), None);
        for output in outputs {
            match output {
                NodeOutput::Journal(lsn, record) => records.push((lsn, record)),
                NodeOutput::Store(op) => {
                    if let StoreOp::Checkpoint { lsn, .. } = op {
                        checkpoint = Some(lsn);
                    }
                    ops.push(op);
                }
                NodeOutput::GiveUp(..) => unreachable!("what is given up is not kept in the store"),
            }
        }
        // A thread that has gone has delivered its error, so there is nothing to do about it here.
        if !records.is_empty() {
            self.journal.send(JournalJob::Append(records)).ok();
        }
        if let Some(lsn) = checkpoint {
            self.journal.send(JournalJob::BeginCheckpoint(lsn)).ok();
        }
        if !ops.is_empty() {
            self.threads.gauge().enqueue(ops.iter().map(storekeeper::payload).sum());
            self.store.send(StoreJob::Run(ops)).ok();
        }
    }

    fn start(
        options: EngineOptions,
        deliver: threads::Deliver,
    ) -> Result<(Engine, Ledger, Lsn), OpenError> {
        let mut threads = Threads::new(Folder::lock(&options.dir)?, deliver);
        threads.spawn("watchdog", |context| watchdog::run(&context, options.disk_faults_file))?;
        threads.spawn("flusher", |context| context.cache.flush_forever())?;
        threads.spawn("reclaimer", reclaimer::run)?;

        let geometry = Geometry::PRODUCTION;
        let geometry =
            options.journal_bytes.map_or(geometry, |len| geometry.with_journal_bytes(len));
        let seed = RandomState::new().hash_one(options.node);
        let Recovered { ledger, last, damaged, journal, store } =
            recover(&mut threads.context().cache, geometry, options.node, seed)?;
        if damaged {
            tracing::error!(
                kept = last.0 - 1,
                "the journal is damaged and its later records are lost"
            );
        }

        let ((to_journal, journal_jobs), (to_store, store_jobs)) = (channel(), channel());
        let ((to_marks, marks), (to_snapshots, snapshots)) = (channel(), channel());
        let journaler = Journaler { journal, jobs: journal_jobs, marks: to_marks };
        let storekeeper = Storekeeper {
            store,
            jobs: store_jobs,
            snapshots: to_snapshots,
            journal: to_journal.clone(),
        };
        let checkpointer =
            Checkpointer { marks, snapshots, journal: to_journal.clone(), store: to_store.clone() };
        threads.spawn("journal", |context| journaler.run(context))?;
        threads.spawn("store", |context| storekeeper.run(context))?;
        threads.spawn("checkpoint", |context| checkpointer.run(context))?;
        Ok((Engine { journal: to_journal, store: to_store, threads }, ledger, last))
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.journal.send(JournalJob::Stop).ok();
        self.store.send(StoreJob::Stop).ok();
    }
}
