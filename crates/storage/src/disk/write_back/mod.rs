//! Keeps the store's unsynced writes in this process, and only there.
//!
//! Left to the kernel, they would outlive a kill, so that killing a node would not test what a
//! power loss does. They would also reach the disk in one burst, on top of the journal's syncs.
//!
//! Here they gather into a **generation**, in which a block that is written many times costs the
//! disk one write. A flusher writes it out gently while the next one gathers. So the harder the
//! load, the larger the generations and the more rewrites they absorb.

mod dirty;
mod flush;
mod pressure;
mod reclaim;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;

use self::dirty::{Dirty, Patch};
pub(crate) use self::pressure::{Gauge, Pressure};
use self::reclaim::Holes;
use super::{Disk, DiskError, FileDisk, FileId, FileKind};

/// With this much data gathered, an idle flusher does not wait for the generation to age.
const GENERATION_WEIGHT: u64 = 32 << 20;
const GENERATION_AGE: Duration = Duration::from_secs(1);

/// A checksum dirties a whole page, so under load they wait for others to share it with.
const SUMS_WEIGHT: u64 = 32 << 20;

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
    gauge: Gauge,
    holes: Holes,
    work: Condvar,
    progress: Condvar,
}

#[derive(Default)]
struct State {
    gathering: Generation,
    /// The generations that wait for the flusher. It is at work on the first.
    sealed: VecDeque<Arc<Generation>>,
    /// How many it has finished.
    flushed: u64,
    closed: bool,
}

impl WriteBack {
    pub(crate) fn new(disk: FileDisk) -> WriteBack {
        WriteBack { disk, shared: Arc::default() }
    }

    pub(crate) fn gauge(&self) -> &Gauge {
        &self.shared.gauge
    }

    /// Ends the flusher and fails whoever waits for it. What is unflushed is lost.
    pub(crate) fn close(&self) {
        self.shared.lock().closed = true;
        self.shared.work.notify_all();
        self.shared.progress.notify_all();
    }

    pub(crate) fn flush_forever(mut self) -> Result<(), DiskError> {
        while let Some(generation) = self.shared.next_generation() {
            self.shared.holes.update(&mut self.disk, &generation)?;
            flush::flush(&mut self.disk, &generation, &self.shared.gauge)?;
            let mut state = self.shared.lock();
            state.sealed.pop_front();
            state.flushed += 1;
            drop(state);
            self.shared.progress.notify_all();
        }
        Ok(())
    }

    /// Punches a little of what has been given up. Returns whether there was anything.
    pub(crate) fn reclaim(&mut self) -> Result<bool, DiskError> {
        self.shared.holes.punch_some(&mut self.disk)
    }

    fn patch(&mut self, file: FileId, offset: u64, patch: Patch) -> Result<(), DiskError> {
        let gauge = self.gauge();
        let mut state = self.shared.wait_until(|_| gauge.cache_pressure() < Pressure::BURSTING)?;
        let dirty = state.gathering.entry(file).or_default();
        let before = dirty.weight();
        dirty.insert(offset, patch);
        gauge.reweigh(before, dirty.weight());
        if before / GENERATION_WEIGHT < dirty.weight() / GENERATION_WEIGHT {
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

    /// Waits for something to flush.
    fn next_generation(&self) -> Option<Arc<Generation>> {
        let idle = |state: &mut State| {
            !state.closed
                && state.sealed.is_empty()
                && state.gathered(FileKind::Data) < GENERATION_WEIGHT
        };
        let mut state = self.lock();
        while !state.closed && state.sealed.is_empty() {
            let wait;
            (state, wait) = (self.work.wait_timeout_while(state, GENERATION_AGE, idle))
                .expect("no holder of the lock panics");
            if wait.timed_out() || state.gathered(FileKind::Checksums) >= SUMS_WEIGHT {
                state.seal();
            } else {
                let sums = state.gathering.split_off(&FileId::Sums(0));
                state.seal();
                state.gathering = sums;
            }
        }
        state.sealed.front().filter(|_| !state.closed).cloned()
    }
}

impl State {
    fn gathered(&self, kind: FileKind) -> u64 {
        let files = self.gathering.iter().filter(|(file, _)| file.kind() == kind);
        files.map(|(_, dirty)| dirty.weight()).sum()
    }

    fn seal(&mut self) {
        if !self.gathering.is_empty() {
            self.sealed.push_back(Arc::new(std::mem::take(&mut self.gathering)));
        }
    }

    /// What has not been flushed to `file`, the oldest first.
    fn dirty(&self, file: FileId) -> impl Iterator<Item = &Dirty> {
        let generations = self.sealed.iter().map(Arc::as_ref).chain([&self.gathering]);
        generations.filter_map(move |generation| generation.get(&file))
    }
}

fn is_cached(file: FileId) -> bool {
    matches!(file.kind(), FileKind::Data | FileKind::Checksums)
}

impl Disk for WriteBack {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        // The patches are taken first. What they leave out is not being flushed, so is in the file.
        let mut patches = Dirty::default();
        let state = self.shared.lock();
        for dirty in state.dirty(file) {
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
        if files.iter().all(|file| state.dirty(*file).next().is_none()) {
            return Ok(());
        }
        state.seal();
        let goal = state.flushed + state.sealed.len() as u64;
        self.gauge().owe_backlog();
        drop(state);
        self.shared.work.notify_one();
        let synced = self.shared.wait_until(|state| state.flushed >= goal).map(drop);
        self.gauge().forgive();
        synced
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
