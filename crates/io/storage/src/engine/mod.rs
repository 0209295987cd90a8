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
//! The channels are unbounded, so that the node never blocks. Their lengths are limited all the
//! same: the node limits its queries and its unsynced bytes, every change to the store comes from a
//! journal record, and the journal cannot get more than one ring ahead of the checkpoint.

mod backpressure;
mod ballast;
mod checkpointer;
mod journal_writer;
mod old_paced;
mod paced_writer;
mod readers;
mod threads;
mod watchdog;

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};

use twinsite_protocol::node::{DurableState, NodeInput, Record};
use twinsite_protocol::types::ids::{Lsn, NodeId};
use twinsite_protocol::types::store::{Change, StoreOp, Unencoded};

use self::ballast::Ballast;
use self::checkpointer::Checkpointer;
use self::journal_writer::{JournalHandle, JournalJob};
use self::readers::Readers;
use self::threads::Threads;
use crate::disk::{DiskError, FileId};
use crate::error::OpenError;
use crate::folder::{ClaimError, Folder};
use crate::geometry::Geometry;
use crate::journal::Journal;
use crate::quarantine;
use crate::recovery::{Recovered, recover};
use crate::store::{FrozenStore, Store, Usage};

/// The settings for [`Engine::open`].
#[derive(Clone, Debug)]
pub struct EngineOptions {
    pub dir: PathBuf,
    pub node: NodeId,
    /// The size of the ring, if not that of [`Geometry::PRODUCTION`].
    pub journal_bytes: Option<u64>,
    /// For tests: a file that may hold [`twinsite_settings::DiskFaults`].
    pub disk_faults_file: Option<PathBuf>,
}

/// A node's open storage. Dropping it loses whatever is not yet durable, as a crash would, and
/// unlocks the folder.
pub struct Engine {
    journal: JournalHandle,
    /// Shared with the checkpointer, which never holds the lock during I/O.
    store: Arc<Mutex<Store>>,
    readers: Readers,
    checkpointer: Sender<(FrozenStore, Unencoded)>,
    /// Declared last, so that the channels are closed before its destructor waits for the threads.
    _threads: Threads,
}

impl Engine {
    /// Claims the folder and recovers it. Returns the durable state and the last record in it.
    ///
    /// `deliver` is called from any thread, possibly before this returns, and must not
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

    /// Queues records for the journal without blocking. [`NodeInput::Synced`] is delivered once
    /// they are durable. Lazy records are held until a later call, so this must be called
    /// periodically even with no records.
    pub fn append(&mut self, records: impl IntoIterator<Item = (Lsn, Record)>) {
        self.journal.append(records);
    }

    /// Applies changes to the store in memory, and starts queries and checkpoints. It never waits
    /// for the disk.
    pub fn perform(&self, ops: impl IntoIterator<Item = StoreOp>) {
        let mut store = lock(&self.store);
        for op in ops {
            match op {
                StoreOp::Change(change) => {
                    if matches!(change, Change::Write { .. }) {
                        self.readers.note_host();
                    }
                    store.apply(change);
                }
                StoreOp::Query(id, query, asker) => {
                    self.readers.answer(id, store.read(query).asked_by(asker), asker)
                }
                StoreOp::Checkpoint { lsn, state } => {
                    self.journal.jobs.send(JournalJob::BeginCheckpoint(lsn)).ok();
                    self.checkpointer.send((store.begin_checkpoint(), state)).ok();
                }
            }
        }
    }

    /// Returns a function by which any thread can get the store's current [`Usage`].
    pub fn usage_reader(&self) -> Arc<dyn Fn() -> Usage + Send + Sync> {
        let store = self.store.clone();
        Arc::new(move || lock(&store).usage())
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

        threads.context().disk.await_earlier_writes()?;
        let seed = RandomState::new().hash_one(options.node);
        let Recovered { durable_state, last, damaged, losses, mut journal, store } =
            recover(&mut threads.context().disk, geometry, options.node, seed)?;
        // The ring may have been larger, and recovery has made all of that one obsolete.
        threads.context().disk.shorten(FileId::Ring, Journal::file_len(geometry))?;
        ballast.restore();
        threads.context().report_losses(losses);
        if damaged {
            tracing::error!(
                kept = last.0 - 1,
                "a file is damaged, missing or old, so data may be lost; this node's copies will be scrubbed at full speed"
            );
        }

        // In memory the node writes its journal itself, and must not wait for new pages.
        if !threads.context().disk.is_in_memory() && knob("X_PLACE", 1.0) > 0.0 {
            journal.place_large_writes();
        }
        let (to_points, points) = channel();
        let journal = JournalHandle::start(&mut threads, journal, to_points)?;
        let (store, (to_saver, frozen)) = (Arc::new(Mutex::new(store)), channel());
        let saver = Checkpointer {
            store: store.clone(),
            frozen,
            points,
            journal: journal.jobs.clone(),
            ballast,
        };
        threads.spawn("checkpoint", |context| {
            twinsite_busy_poll::wake_patiently();
            saver.run(context)
        })?;
        let readers = Readers::start(&mut threads)?;
        let engine = Engine { journal, store, readers, checkpointer: to_saver, _threads: threads };
        Ok((engine, durable_state, last))
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.journal.jobs.send(JournalJob::Stop).ok();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

fn knob(name: &str, default: f64) -> f64 { std::env::var(name).map_or(default, |it| it.parse().unwrap()) }
pub(crate) fn trace(what: &str, began: std::time::Instant, n: u64) {
    use std::io::Write;
    static FILE: std::sync::LazyLock<Option<std::fs::File>> = std::sync::LazyLock::new(|| std::fs::File::options().append(true).create(true).open(std::env::var("X_TRACE").ok()?).ok());
    if let Some(mut file) = FILE.as_ref() {
        _ = file.write_all(format!("{what} {} {} {n}\n", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros(), began.elapsed().as_micros()).as_bytes());
    }
}
