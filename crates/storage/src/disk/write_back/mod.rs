//! Keeps the store's unsynced writes in this process, and only there.
//!
//! Left to the kernel, they would outlive a kill, so that killing a node would not test what a
//! power loss does. They would also reach the disk in one burst, on top of the journal's syncs.
//! Here a flusher takes everything that has gathered, as one **generation**, and writes it in order
//! of offset and in small batches, each synced at once.

mod dirty;
mod flush;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;

use self::dirty::{Dirty, Patch};
use super::{Disk, DiskError, FileDisk, FileId, FileKind};

/// With this much data gathered, a generation is flushed without waiting for it to age.
const GENERATION_WEIGHT: u64 = 16 << 20;
const GENERATION_AGE: Duration = Duration::from_secs(1);

/// A checksum dirties a whole page, so under load they wait for others to share it with.
const SUMS_WEIGHT: u64 = 32 << 20;

/// A write waits above this backlog. The engine holds the journal back long before, so only
/// recovery gets here.
const BACKLOG_MAX: u64 = 384 << 20;

type Generation = BTreeMap<FileId, Dirty>;

/// A [`FileDisk`] with a cache in front of the data and checksum files. Clones share the cache.
/// Only one of them may read and write those files, and one must run [`WriteBack::flush_forever`].
#[derive(Clone)]
pub(crate) struct WriteBack {
    disk: FileDisk,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    /// The weight of all that has yet to be flushed.
    backlog: AtomicU64,
    work: Condvar,
    progress: Condvar,
}

#[derive(Default)]
struct State {
    gathering: Generation,
    flushing: Arc<Generation>,
    /// Counts the calls to `sync`, and those of them that have been satisfied.
    syncs_asked: u64,
    syncs_done: u64,
    closed: bool,
}

impl WriteBack {
    pub(crate) fn new(disk: FileDisk) -> WriteBack {
        WriteBack { disk, shared: Arc::default() }
    }

    pub(crate) fn backlog(&self) -> u64 {
        self.shared.backlog.load(Relaxed)
    }

    /// Ends the flusher and fails whoever waits for it. What is unflushed is lost.
    pub(crate) fn close(&self) {
        self.shared.lock().closed = true;
        self.shared.work.notify_all();
        self.shared.progress.notify_all();
    }

    pub(crate) fn flush_forever(mut self) -> Result<(), DiskError> {
        while let Some((generation, syncs)) = self.shared.next_generation() {
            flush::flush(&mut self.disk, &generation, &self.shared.backlog)?;
            let mut state = self.shared.lock();
            state.flushing = Arc::default();
            state.syncs_done = syncs;
            drop(state);
            self.shared.progress.notify_all();
        }
        Ok(())
    }

    fn patch(&mut self, file: FileId, offset: u64, patch: Patch) -> Result<(), DiskError> {
        let mut state = self.shared.wait_until(|_| self.backlog() < BACKLOG_MAX)?;
        let dirty = state.gathering.entry(file).or_default();
        let before = dirty.weight();
        dirty.insert(offset, patch);
        let after = dirty.weight();
        self.shared.backlog.fetch_add(after.wrapping_sub(before), Relaxed);
        if before / GENERATION_WEIGHT < after / GENERATION_WEIGHT {
            self.shared.work.notify_one();
        }
        Ok(())
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn wait_until(
        &self,
        ready: impl Fn(&State) -> bool,
    ) -> Result<MutexGuard<'_, State>, DiskError> {
        let state = self.progress.wait_while(self.lock(), |state| !state.closed && !ready(state));
        let state = state.expect("no holder of the lock panics");
        if state.closed {
            let reason = std::io::Error::other("its flusher has stopped");
            return Err(DiskError::Failed { action: "write", name: "the store".into(), reason });
        }
        Ok(state)
    }

    /// Waits for something to flush, and says which syncs it will satisfy.
    fn next_generation(&self) -> Option<(Arc<Generation>, u64)> {
        let idle = |state: &mut State| {
            !state.closed
                && state.syncs_asked == state.syncs_done
                && state.weight(FileKind::Data) < GENERATION_WEIGHT
        };
        let waited = self.work.wait_timeout_while(self.lock(), GENERATION_AGE, idle);
        let (mut state, wait) = waited.expect("no holder of the lock panics");
        let mut generation = std::mem::take(&mut state.gathering);
        let sums: u64 = weight(&generation, FileKind::Checksums);
        if !wait.timed_out() && state.syncs_asked == state.syncs_done && sums < SUMS_WEIGHT {
            state.gathering = generation.split_off(&FileId::Sums(0));
        }
        state.flushing = Arc::new(generation);
        (!state.closed).then(|| (state.flushing.clone(), state.syncs_asked))
    }
}

impl State {
    fn weight(&self, kind: FileKind) -> u64 {
        weight(&self.gathering, kind)
    }
}

fn weight(generation: &Generation, kind: FileKind) -> u64 {
    generation.iter().filter(|(file, _)| file.kind() == kind).map(|(_, dirty)| dirty.weight()).sum()
}

fn is_cached(file: FileId) -> bool {
    matches!(file.kind(), FileKind::Data | FileKind::Checksums)
}

impl Disk for WriteBack {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        // The patches are taken first. What they leave out is not being flushed, so is in the file.
        let mut patches = Dirty::default();
        let state = self.shared.lock();
        for dirty in [&*state.flushing, &state.gathering].into_iter().filter_map(|g| g.get(&file)) {
            let within = dirty.within(offset..offset + buffer.len() as u64);
            within.for_each(|(start, patch)| patches.insert(start, patch));
        }
        drop(state);
        if patches.iter().map(|(_, patch)| patch.len()).sum::<u64>() < buffer.len() as u64 {
            self.disk.read_at(file, offset, buffer)?;
        }
        for (start, patch) in patches.iter() {
            let part = &mut buffer[(start - offset) as usize..][..patch.len() as usize];
            match patch {
                Patch::Data(data) => part.copy_from_slice(data),
                Patch::Hole(_) => part.fill(0),
            }
        }
        Ok(())
    }

    fn write_at(&mut self, file: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError> {
        match is_cached(file) {
            true => self.patch(file, offset, Patch::Data(Bytes::copy_from_slice(data))),
            false => self.disk.write_at(file, offset, data),
        }
    }

    fn punch(&mut self, file: FileId, offset: u64, len: u64) -> Result<(), DiskError> {
        match is_cached(file) {
            true => self.patch(file, offset, Patch::Hole(len)),
            false => self.disk.punch(file, offset, len),
        }
    }

    fn sync(&mut self, file: FileId) -> Result<(), DiskError> {
        self.sync_all(&[file])
    }

    /// One generation does for all the files. One each would take ever longer under load.
    fn sync_all(&mut self, files: &[FileId]) -> Result<(), DiskError> {
        let mut uncached = files.iter().filter(|file| !is_cached(**file));
        uncached.try_for_each(|file| self.disk.sync(*file))?;
        let mut state = self.shared.lock();
        let is_dirty =
            |file| state.gathering.contains_key(file) || state.flushing.contains_key(file);
        if !files.iter().any(is_dirty) {
            return Ok(());
        }
        state.syncs_asked += 1;
        let ticket = state.syncs_asked;
        drop(state);
        self.shared.work.notify_one();
        self.shared.wait_until(|state| state.syncs_done >= ticket).map(drop)
    }

    fn reserve(&mut self, file: FileId, len: u64) -> Result<(), DiskError> {
        self.disk.reserve(file, len)
    }

    /// Leaves out what is cached. The store asks only before it has written.
    fn size(&mut self, file: FileId) -> Result<Option<u64>, DiskError> {
        self.disk.size(file)
    }

    fn rename(&mut self, from: FileId, to: FileId) -> Result<(), DiskError> {
        self.disk.rename(from, to)
    }

    fn remove(&mut self, file: FileId) -> Result<(), DiskError> {
        self.disk.remove(file)
    }

    fn sync_folder(&mut self) -> Result<(), DiskError> {
        self.disk.sync_folder()
    }

    fn any_name(&mut self) -> Result<Option<String>, DiskError> {
        self.disk.any_name()
    }
}
