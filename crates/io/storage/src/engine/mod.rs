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
mod eraser;
mod file_guard;
mod journal_writer;
mod paced_writer;
mod performer;
mod readers;
mod threads;
mod watchdog;

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex, MutexGuard};

use twinsite_cipher::{Key, KeyId, Locked, MasterKeys};
use twinsite_protocol::node::{DurableState, NodeInput, Record};
use twinsite_protocol::types::ids::{Lsn, NodeId};
use twinsite_protocol::types::store::StoreOp;

use self::ballast::Ballast;
use self::checkpointer::Checkpointer;
use self::journal_writer::{JournalHandle, JournalJob};
use self::performer::Performer;
use self::readers::Readers;
pub use self::readers::is_reader_thread;
use self::threads::Threads;
use crate::disk::{Disk, DiskError, FileId};
use crate::encryption::Encryption;
use crate::error::OpenError;
use crate::file_scrub::SavedFiles;
use crate::folder::{ClaimError, Folder};
use crate::geometry::Geometry;
use crate::journal::Journal;
use crate::quarantine;
use crate::recovery::{Recovered, recover_with};
use crate::store::Usage;

/// The settings for [`Engine::open`].
#[derive(Clone, Debug)]
pub struct EngineOptions {
    pub dir: PathBuf,
    pub node: NodeId,
    /// The size of the ring, if not that of [`Geometry::PRODUCTION`].
    pub journal_bytes: Option<u64>,
    /// For tests: a file that may hold [`twinsite_settings::DiskFaults`].
    pub disk_faults_file: Option<PathBuf>,
    /// The folder is encrypted if they are given, and must not be otherwise.
    pub master_keys: Option<MasterKeys>,
}

/// A node's open storage. Dropping it loses whatever is not yet durable, as a crash would, and
/// unlocks the folder.
pub struct Engine {
    journal: JournalHandle,
    performer: Arc<Performer>,
    /// Declared last, so that the channels are closed before its destructor waits for the threads.
    threads: Threads,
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
            Err(
                reason @ (OpenError::CorruptCheckpoints | OpenError::Locked(Locked::Retired(_))),
            ) => start_empty(reason),
            other => other,
        };
        started.map_err(|reason| ClaimError { path: options.dir, reason })
    }

    /// Queues records for the journal without blocking. [`NodeInput::Synced`] is delivered once
    /// they are durable. Lazy records are held until a later call, so this must be called
    /// periodically even with no records. It may leave the caller's thread an
    /// [errand](twinsite_busy_poll::errands).
    pub fn append(&mut self, records: impl IntoIterator<Item = (Lsn, Record)>) {
        self.journal.append(records);
    }

    /// Applies changes to the store in memory, and starts queries and checkpoints. It never waits
    /// for the disk.
    pub fn perform(&self, ops: impl IntoIterator<Item = StoreOp>) {
        self.performer.perform(ops);
    }

    /// Returns a function by which any thread can take operations and [`perform`](Engine::perform) them,
    /// while the engine is open. The callers must keep them in order.
    pub fn performer(&self) -> impl Fn(&mut Vec<StoreOp>) + Send + Sync + use<> {
        let performer = Arc::downgrade(&self.performer);
        move |ops| performer.upgrade().expect("the engine is open").perform(ops.drain(..))
    }

    /// Returns a function by which any thread can get the store's current [`Usage`]. Its argument says
    /// whether that is to check its estimates against the index, and so wait for the disk.
    pub fn usage_reader(&self) -> impl Fn(bool) -> Usage + Send + use<> {
        let (store, disk) = (self.performer.store.clone(), self.threads.context().disk);
        move |is_checked| {
            let usage = lock(&store).usage();
            if is_checked { usage.checked_on(disk.clone()) } else { usage }
        }
    }

    /// Returns a function by which any thread can [say](crate::Store::set_free_space) how much space is free.
    pub fn free_space_setter(&self) -> impl Fn(u64) + Send + use<> {
        let store = self.performer.store.clone();
        move |bytes| lock(&store).set_free_space(bytes)
    }

    /// Returns a function by which any thread can [change the master key](crate::Store::set_master_key).
    pub fn master_key_setter(&self) -> impl Fn(Key) + Send + Sync + use<> {
        let store = self.performer.store.clone();
        move |key| lock(&store).set_master_key(key)
    }

    /// Returns one that says [which key the folder needs](crate::Store::master_key_id).
    pub fn master_key_reader(&self) -> impl Fn() -> Option<KeyId> + Send + use<> {
        let store = self.performer.store.clone();
        move || lock(&store).master_key_id()
    }

    fn start(
        options: EngineOptions,
        deliver: threads::Deliver,
    ) -> Result<(Engine, DurableState, Lsn), OpenError> {
        let mut threads =
            Threads::new(Folder::lock(&options.dir)?, options.disk_faults_file, deliver);
        let geometry = Geometry::PRODUCTION;
        let geometry =
            options.journal_bytes.map_or(geometry, |len| geometry.with_journal_bytes(len));
        let ballast = Ballast::new(&options.dir, geometry.journal_bytes);
        let to_release = ballast.clone();
        threads.spawn("watchdog", move |context| watchdog::run(&context, &to_release))?;

        threads.context().disk.await_earlier_writes()?;
        let seed = RandomState::new().hash_one(options.node);
        let encryption =
            options.master_keys.map(|masters| Encryption { masters, seed: Key::random() });
        let Recovered { durable_state, last, damaged, losses, journal, store } = recover_with(
            &mut threads.context().disk,
            geometry,
            options.node,
            seed,
            encryption.as_ref(),
        )?;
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

        let files = threads.context().files;
        files.ring_len.get_or_init(|| Journal::file_len(geometry));
        files.set_saved(SavedFiles::of(&store).lengths());
        let (to_points, points) = channel();
        let journal = JournalHandle::start(&mut threads, journal, to_points)?;
        let eraser = eraser::Eraser::new(&options.dir, journal.jobs.clone(), store.drops);
        let (store, (to_saver, frozen)) = (Arc::new(Mutex::new(store)), channel());
        let saver = Checkpointer {
            store: store.clone(),
            frozen,
            points,
            journal: journal.jobs.clone(),
            ballast,
            eraser,
        };
        threads.spawn("checkpoint", |context| {
            twinsite_busy_poll::wake_patiently();
            saver.run(context)
        })?;
        let readers = Readers::start(&mut threads)?;
        let performer =
            Performer { store, readers, journal: journal.jobs.clone(), checkpointer: to_saver };
        let engine = Engine { journal, performer: performer.into(), threads };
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
