//! Drives the core on real files, with a thread for each thing that may block.
//!
//! ```text
//! append ───> journal ───────> the ring                          Synced, CheckpointDue
//! perform ──> the store, in memory
//!               ├─> readers ─────> data, index                    Answer
//!               └─> checkpointer > data, index, checkpoint files
//!             watchdog                                            DiskStalled
//! ```
//!
//! The channels have no limit of their own, so that the node never blocks. What bounds them is a
//! loop: the node limits its queries and the bytes that it has not seen synced, every change comes
//! from a record, and the journal cannot lap the checkpoint.

mod backpressure;
mod ballast;
mod checkpointer;
mod journal_writer;
mod paced_writer;
mod readers;
mod threads;
mod warm_up;
mod watchdog;

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use twinsite_busy_poll::BusyPoll;
use twinsite_protocol::node::{DurableState, NodeInput, Record};
use twinsite_protocol::types::ids::{Lsn, NodeId};
use twinsite_protocol::types::store::{StoreOp, Unencoded};

use self::ballast::Ballast;
use self::checkpointer::Checkpointer;
use self::journal_writer::{JournalJob, JournalWriter};
use self::readers::Readers;
use self::threads::Threads;
use self::warm_up::WarmUp;
use crate::disk::DiskError;
use crate::folder::{ClaimError, Folder};
use crate::geometry::Geometry;
use crate::quarantine;
use crate::recovery::{OpenError, Recovered, recover};
use crate::store::{FrozenStore, Store};

/// How long lazy records wait for one that is not.
const LAZY_FLUSH_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub struct EngineOptions {
    pub dir: PathBuf,
    pub node: NodeId,
    /// The size of the ring, if not that of [`Geometry::PRODUCTION`].
    pub journal_bytes: Option<u64>,
    /// For the journal's thread.
    pub busy_poll: BusyPoll,
    /// For tests: a file that may hold [`twinsite_settings::DiskFaults`].
    pub disk_faults_file: Option<PathBuf>,
}

/// Dropping it is like a power loss: what is not yet durable is lost, and the folder is free.
pub struct Engine {
    journal: Sender<JournalJob>,
    /// Lazy ones, which are not worth waking the journal for.
    records: Vec<(Lsn, Record)>,
    lazy_since: Option<Instant>,
    /// The checkpointer holds the lock too, but never across I/O.
    store: Arc<Mutex<Store>>,
    readers: Readers,
    checkpointer: Sender<(FrozenStore, Unencoded)>,
    /// Last, so that the channels have closed when it waits for the threads.
    _threads: Threads,
}

impl Engine {
    /// Claims the folder and recovers it. Returns the durable state and the last record in it.
    ///
    /// `deliver` is called from the engine's threads, possibly before this returns, and must not
    /// block. An error is delivered at most once and is final: the process should exit.
    pub fn open(
        options: EngineOptions,
        deliver: impl Fn(Result<NodeInput, DiskError>) + Send + Sync + 'static,
    ) -> Result<(Engine, DurableState, Lsn), ClaimError> {
        let deliver: threads::Deliver = Arc::new(deliver);
        let start = || Engine::start(options.clone(), deliver.clone());
        let start_empty = |reason| {
            let kept = quarantine::set_aside(&Folder::lock(&options.dir)?)?;
            tracing::error!(%reason, kept = %kept.display(), "the node starts with an empty disk");
            start()
        };
        let started = match start() {
            Err(reason @ OpenError::CorruptCheckpoints) => start_empty(reason),
            other => other,
        };
        started.map_err(|reason| ClaimError { path: options.dir, reason })
    }

    /// Never waits for the disk. Lazy records are kept until a later call, so it must be called
    /// now and then even with nothing.
    pub fn append(&mut self, records: impl IntoIterator<Item = (Lsn, Record)>) {
        let kept = self.records.len();
        self.records.extend(records);
        let urgent = self.records[kept..].iter().any(|(_, record)| !record.is_lazy());
        if urgent
            || !self.records.is_empty()
                && self.lazy_since.get_or_insert_with(Instant::now).elapsed() > LAZY_FLUSH_DELAY
        {
            // A thread that has gone has delivered its error, so there is nothing to do about it here.
            self.journal.send(JournalJob::Append(std::mem::take(&mut self.records))).ok();
            self.lazy_since = None;
        }
    }

    /// Never waits for the disk.
    pub fn perform(&self, ops: impl IntoIterator<Item = StoreOp>) {
        let mut store = lock(&self.store);
        for op in ops {
            match op {
                StoreOp::Change(change) => store.apply(change),
                StoreOp::Query(id, query, asker) => {
                    self.readers.answer(id, store.read(query), asker)
                }
                StoreOp::Checkpoint { lsn, state } => {
                    self.journal.send(JournalJob::BeginCheckpoint(lsn)).ok();
                    self.checkpointer.send((store.begin_checkpoint(), state)).ok();
                }
            }
        }
    }

    fn start(
        options: EngineOptions,
        deliver: threads::Deliver,
    ) -> Result<(Engine, DurableState, Lsn), OpenError> {
        let mut threads = Threads::new(Folder::lock(&options.dir)?, deliver);
        let geometry = Geometry::PRODUCTION;
        let geometry =
            options.journal_bytes.map_or(geometry, |len| geometry.with_journal_bytes(len));
        let ballast = Ballast::new(&options.dir, geometry.journal_bytes);
        let (to_release, faults_file) = (ballast.clone(), options.disk_faults_file);
        threads
            .spawn("watchdog", move |context| watchdog::run(&context, &to_release, faults_file))?;

        let seed = RandomState::new().hash_one(options.node);
        let Recovered { durable_state, last, damaged, journal, store } =
            recover(&mut threads.context().disk, geometry, options.node, seed)?;
        ballast.restore();
        if damaged {
            tracing::error!(
                kept = last.0 - 1,
                "a file is damaged, missing or old, so data may be lost; this node's copies will be scrubbed at full speed"
            );
        }

        let ((to_journal, jobs), (to_points, points)) = (channel(), channel());
        let journal_writer =
            JournalWriter { journal, jobs, points: to_points, busy_poll: options.busy_poll };
        let (store, (to_saver, frozen)) = (Arc::new(Mutex::new(store)), channel());
        let saver = Checkpointer {
            store: store.clone(),
            frozen,
            points,
            journal: to_journal.clone(),
            ballast,
        };
        threads.spawn("journal", |context| journal_writer.run(context))?;
        let warm_up = WarmUp::new(geometry.journal_bytes);
        threads.spawn("checkpoint", |context| saver.run(context, warm_up))?;
        let readers = Readers::start(&mut threads)?;
        let engine = Engine {
            journal: to_journal,
            records: Vec::new(),
            lazy_since: None,
            store,
            readers,
            checkpointer: to_saver,
            _threads: threads,
        };
        Ok((engine, durable_state, last))
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.journal.send(JournalJob::Stop).ok();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
