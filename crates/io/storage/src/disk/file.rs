//! The [`Disk`] implementation for real files.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rustix::fs::{Advice, AtFlags, FallocateFlags, FlockOperation, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use twinsite_protocol::types::extent::BLOCK;

use super::aio::Transfer;
use super::health::Access;
use super::queue::{Queue, READS_AT_ONCE};
use super::{Disk, DiskError, FileId, FileKind, Health, ReadDisk, STEP, Wanted, batch};
use crate::folder::LANE_PREFIX;

/// The alignment in bytes that direct I/O requires of buffers, offsets and lengths.
pub(crate) const DIRECT_ALIGN: usize = 4096;

/// Makes each write to a file durable. rustix's `OFlags::DSYNC` is really `O_SYNC`, which also saves the
/// file's times, and so makes a write wait for the file system's own journal.
pub const SYNC_DATA: OFlags = OFlags::from_bits_retain(libc::O_DSYNC.cast_unsigned());

/// The most bytes of the journal in one system call, so that a slow disk is not taken for a hung
/// one.
const JOURNAL_STEP: usize = 4 << 20;

/// How many writes to the store are in flight at once.
const WRITES_AT_ONCE: usize = 64;

/// The store's writes are sent once they are this long, unless something has them sent sooner. Where the
/// kernel copies them, they are sent while they are still in the processor's cache.
const QUEUED_BYTES_MAX: usize = 4 << 20;
const QUEUED_BYTES_IF_COPIED: usize = 256 << 10;

/// Every direct transfer would otherwise fail with a bare `EINVAL`. Kernels before 6.1 do not say.
fn check_sectors(file: impl AsFd) -> io::Result<()> {
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
    match status.map_or(0, |it| it.stx_dio_offset_align as usize) {
        ..=DIRECT_ALIGN => Ok(()),
        sector => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "its disk has sectors of {sector} bytes, and twinsite supports at most {DIRECT_ALIGN}"
            ),
        )),
    }
}

/// A folder on a real file system. Clones share their open files, so each thread may have its own.
///
/// The journal's files are opened for direct, synchronous writes, which makes a batch one system
/// call. Requests to the store's are sent in batches, and are direct too unless the folder is in
/// memory. In both, offsets and lengths must be multiples of 4 KiB. A write that finds the disk full
/// waits for space, so this type never returns [`DiskError::Full`].
#[derive(Clone)]
pub struct FileDisk {
    dir: Arc<PathBuf>,
    open: Arc<Mutex<BTreeMap<FileId, Arc<File>>>>,
    health: Option<Arc<Health>>,
    is_in_memory: bool,
    bounce: Vec<u8>,
    queue: Queue,
}

impl FileDisk {
    pub fn new(dir: &Path) -> FileDisk {
        FileDisk::watched(dir, Arc::new(Health::new(Default::default(), |_| ())))
    }

    pub(crate) fn watched(dir: &Path, health: Arc<Health>) -> FileDisk {
        let is_in_memory = twinsite_settings::is_in_memory(dir);
        let (dir, health) = (Arc::new(dir.into()), Some(health));
        let (open, bounce, queue) = Default::default();
        FileDisk { dir, open, health, is_in_memory, bounce, queue }
    }

    /// A view of the same open files whose operations do not count towards the disk's health.
    pub(crate) fn unwatched(&self) -> FileDisk {
        let (dir, open, (bounce, queue)) =
            (self.dir.clone(), self.open.clone(), Default::default());
        FileDisk { dir, open, health: None, is_in_memory: self.is_in_memory, bounce, queue }
    }

    pub(crate) fn is_in_memory(&self) -> bool {
        self.is_in_memory
    }

    fn is_direct_heap(&self, id: FileId) -> bool {
        id.is_heap() && !self.is_in_memory
    }

    fn watch<T>(
        &self,
        access: Access,
        mut operation: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        match &self.health {
            Some(health) => health.watch(access, operation),
            None => operation(),
        }
    }

    fn path(&self, id: FileId) -> PathBuf {
        self.dir.join(id.to_string())
    }

    fn open_files(&self) -> MutexGuard<'_, BTreeMap<FileId, Arc<File>>> {
        self.open.lock().expect("no holder of the lock panics")
    }

    fn open(&self, id: FileId, create: OFlags) -> io::Result<Arc<File>> {
        if let Some(file) = self.open_files().get(&id) {
            return Ok(file.clone());
        }
        let open = |flags| {
            let flags = flags | create | OFlags::RDWR | OFlags::CLOEXEC;
            rustix::fs::open(self.path(id), flags, Mode::from_raw_mode(0o600))
        };
        let direct = |flags| match open(flags | OFlags::DIRECT) {
            Err(Errno::INVAL) => open(flags),
            other => other,
        };
        let file = match id.kind() {
            FileKind::Journal => direct(SYNC_DATA)?,
            _ if self.is_direct_heap(id) => direct(OFlags::empty())?,
            _ => open(OFlags::empty())?,
        };
        if rustix::fs::fcntl_getfl(&file)?.contains(OFlags::DIRECT) {
            check_sectors(&file)?;
        }
        if self.is_direct_heap(id) {
            // See `await_earlier_writes`.
            rustix::fs::flock(&file, FlockOperation::LockShared)?;
            // Without direct I/O, the kernel would read ahead into unrelated blocks.
            rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
        }
        Ok(self.open_files().entry(id).or_insert(Arc::new(file.into())).clone())
    }

    /// Runs `operation` on a file, unless it is missing.
    fn if_present<T>(
        &self,
        id: FileId,
        access: Access,
        mut operation: impl FnMut(&File) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        self.watch(access, || match self.open(id, OFlags::empty()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => operation(&*file?).map(Some),
        })
    }

    fn read(&self, id: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        match self.if_present(id, Access::Other, |file| read_until_end(file, offset, buffer)) {
            Ok(len) => {
                buffer[len.unwrap_or(0)..].fill(0);
                Ok(())
            }
            Err(error) if is_of_the_medium(&error) => Err(DiskError::Unreadable(id)),
            Err(error) => Err(failed("read", &self.path(id), error)),
        }
    }

    fn write(&self, id: FileId, offset: u64, data: &[u8], access: Access) -> Result<(), DiskError> {
        self.watch(access, || self.open(id, OFlags::CREATE)?.write_all_at(data, offset))
            .map_err(|error| failed("write", &self.path(id), error))
    }

    /// Sends the queued writes to the disk, and waits for them.
    fn send_writes(&mut self) -> Result<(), DiskError> {
        let mut queue = std::mem::take(&mut self.queue);
        let sent = self.write_all(queue.writes().collect());
        queue.forget_writes();
        self.queue = queue;
        sent
    }

    /// A write that fails among the others is repeated by itself, which tells why, and waits for space.
    fn write_all(&self, mut writes: Vec<(Wanted, &mut [u8])>) -> Result<(), DiskError> {
        let open = |(it, _): &(Wanted, _)| self.open(it.file, OFlags::CREATE);
        let mut done = vec![false; writes.len()];
        if writes.len() > 1
            && !self.is_in_memory
            && let Ok(files) = self
                .watch(Access::Write, || writes.iter().map(open).collect::<io::Result<Vec<_>>>())
        {
            let mut all =
                Vec::from_iter(writes.iter_mut().zip(&files).map(|((it, buffer), file)| {
                    Transfer { file, offset: it.offset, buffer, is_write: true, is_done: false }
                }));
            batch::transfer_all(&mut all, WRITES_AT_ONCE, &|wait| self.watch(Access::Write, wait));
            done = all.iter().map(|it| it.is_done).collect();
        }
        let mut left = writes.iter().zip(done).filter(|(_, is_done)| !is_done);
        left.try_for_each(|((it, data), _)| self.write(it.file, it.offset, data, Access::Write))
    }

    fn send_writes_in(&mut self, range: &Wanted) -> Result<(), DiskError> {
        if self.queue.has_write_in(range) { self.send_writes() } else { Ok(()) }
    }

    /// Returns a block that has been [announced](ReadDisk::prefetch), having read it with others.
    fn read_announced(&mut self, id: FileId, offset: u64) -> Option<&Bytes> {
        if self.queue.fetched((id, offset)).is_none()
            && let batch @ [_, _, ..] = &self.queue.take_batch((id, offset))[..]
        {
            for (it, block) in batch.iter().zip(self.read_all(batch, READS_AT_ONCE)) {
                block.into_iter().for_each(|block| self.queue.keep((it.file, it.offset), block));
            }
        }
        self.queue.fetched((id, offset))
    }

    /// Waits until no write of an earlier process is in flight, since it could land on a later one.
    ///
    /// A process that is killed waits for its queue, unless another is looking at its memory. The folder's
    /// lock then goes too soon. But each write keeps its file open, and with that the shared lock on the file.
    pub(crate) fn await_earlier_writes(&self) -> Result<(), DiskError> {
        let wait = || {
            for entry in std::fs::read_dir(&*self.dir)? {
                let entry = entry?;
                let name = entry.file_name().to_string_lossy().into_owned();
                if name.starts_with("data.") || name.starts_with("index") {
                    let file = File::options().read(true).write(true).open(entry.path())?;
                    file.lock().and_then(|()| file.unlock())?;
                }
            }
            Ok(())
        };
        self.watch(Access::Other, wait)
            .map_err(|error| failed("lock the files in", &self.dir, error))
    }

    /// Sends the writes that have been made. Without direct I/O, it waits only for the writeback that
    /// the last call started. Nothing is durable before a sync, and like a sync it must not be retried
    /// if it fails.
    pub(crate) fn write_behind(&mut self, id: FileId) -> Result<(), DiskError> {
        self.send_writes()?;
        self.if_present(id, Access::Sync, write_behind)
            .map(drop)
            .map_err(|error| failed("sync", &self.path(id), error))
    }

    /// Reads a whole file by its name, unless it cannot be read or was last changed at `seen`. Returns
    /// the time of that change too.
    pub(crate) fn read_if_changed(
        &self,
        id: FileId,
        seen: Option<SystemTime>,
    ) -> Option<(SystemTime, Vec<u8>)> {
        let changed = self.watch(Access::Other, || std::fs::metadata(self.path(id))?.modified());
        let changed = changed.ok().filter(|it| Some(*it) != seen)?;
        Some((changed, self.watch(Access::Other, || std::fs::read(self.path(id))).ok()?))
    }

    /// An open file of the journal or the store that its name no longer leads to, if there is one.
    pub(crate) fn find_displaced(&self) -> Result<Option<FileId>, DiskError> {
        let mut open = self.open_files().clone();
        open.retain(|id, _| id.is_heap() || id.kind() == FileKind::Journal);
        for (id, file) in open {
            let identity = |it: std::fs::Metadata| (it.dev(), it.ino());
            let is_in_place = || match std::fs::metadata(self.path(id)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
                named => Ok(identity(named?) == identity(file.metadata()?)),
            };
            let found = self.watch(Access::Other, is_in_place);
            if !found.map_err(|error| failed("inspect", &self.path(id), error))? {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// A view of the disk whose reads never block, and so succeed only if the folder is in memory.
    pub(crate) fn cached(&self) -> impl ReadDisk {
        Cached(self)
    }

    /// Runs `work` with a bounce buffer of `len` bytes that is aligned for direct I/O.
    fn with_bounce<T>(&mut self, len: usize, work: impl FnOnce(&Self, &mut [u8]) -> T) -> T {
        let mut bounce = std::mem::take(&mut self.bounce);
        bounce.resize(bounce.len().max(len + DIRECT_ALIGN), 0);
        let start = bounce.as_ptr().addr().wrapping_neg() % DIRECT_ALIGN;
        let result = work(self, &mut bounce[start..start + len]);
        self.bounce = bounce;
        result
    }
}

impl ReadDisk for FileDisk {
    fn read_at(&mut self, id: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.send_writes_in(&Wanted { file: id, offset, len: buffer.len() })?;
        if self.is_direct_heap(id) {
            if buffer.len() == BLOCK as usize
                && let Some(block) = self.read_announced(id, offset)
            {
                buffer.copy_from_slice(block);
                return Ok(());
            }
        } else if id.kind() != FileKind::Journal {
            return self.read(id, offset, buffer);
        }
        for (part, offset) in buffer.chunks_mut(JOURNAL_STEP).zip((offset..).step_by(JOURNAL_STEP))
        {
            self.with_bounce(part.len(), |disk, aligned| {
                disk.read(id, offset, aligned).map(|()| part.copy_from_slice(aligned))
            })?;
        }
        Ok(())
    }

    fn read_all(&mut self, wanted: &[Wanted], depth: usize) -> Vec<Option<Bytes>> {
        // Sending that write could fail, which only `read_at` can report.
        if wanted.iter().any(|it| self.queue.has_write_in(it)) {
            return vec![None; wanted.len()];
        }
        let place = |it: &Wanted| Ok((self.open(it.file, OFlags::empty())?, it.offset, it.len));
        match self.watch(Access::Other, || wanted.iter().map(place).collect::<io::Result<Vec<_>>>())
        {
            Ok(places) => batch::read_all(&places, depth, &|wait| self.watch(Access::Other, wait)),
            Err(_) => vec![None; wanted.len()],
        }
    }

    fn prefetch(&mut self, id: FileId, offset: u64) {
        if self.is_direct_heap(id) {
            return self.queue.announce((id, offset));
        }
        // The kernel cuts a longer hint short.
        const HINT: usize = 128 << 10;
        _ = self.if_present(id, Access::Other, |file| {
            let hint =
                |at| rustix::fs::fadvise(file, at, NonZero::new(HINT as u64), Advice::WillNeed);
            Ok((offset..offset + STEP as u64).step_by(HINT).try_for_each(hint)?)
        });
    }

    fn forget_cached(&mut self, id: FileId) {
        let forget = |file: &File| Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?);
        // The file is opened anew, in case it has been deleted or replaced.
        let _closed = self.open_files().remove(&id);
        _ = self.if_present(id, Access::Other, forget);
    }

    fn pause(&mut self, length: Duration) {
        std::thread::sleep(length);
    }
}

impl Disk for FileDisk {
    fn write_at(&mut self, id: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError> {
        if id.is_heap() {
            self.send_writes_in(&Wanted { file: id, offset, len: data.len() })?;
            let most = if self.is_in_memory { QUEUED_BYTES_IF_COPIED } else { QUEUED_BYTES_MAX };
            let is_full = self.queue.add_write(id, offset, data) >= most;
            return if is_full { self.send_writes() } else { Ok(()) };
        }
        if id.kind() != FileKind::Journal {
            return self.write(id, offset, data, Access::Write);
        }
        for (part, offset) in data.chunks(JOURNAL_STEP).zip((offset..).step_by(JOURNAL_STEP)) {
            if part.as_ptr().addr().is_multiple_of(DIRECT_ALIGN) {
                self.write(id, offset, part, Access::DurableWrite)?;
                continue;
            }
            self.with_bounce(part.len(), |disk, aligned| {
                aligned.copy_from_slice(part);
                disk.write(id, offset, aligned, Access::DurableWrite)
            })?;
        }
        Ok(())
    }

    fn punch(&mut self, id: FileId, offset: u64, len: u64) -> Result<(), DiskError> {
        self.send_writes()?;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        self.if_present(id, Access::Other, |file| {
            match rustix::fs::fallocate(file, flags, offset, len) {
                // The space stays taken, but nothing relies on the zeros.
                Err(Errno::OPNOTSUPP) => Ok(()),
                other => Ok(other?),
            }
        })
        .map(drop)
        .map_err(|error| failed("punch a hole in", &self.path(id), error))
    }

    /// Writes real zeros, because after `fallocate` the first write to each block would still
    /// change metadata.
    fn reserve(&mut self, id: FileId, len: u64) -> Result<(), DiskError> {
        let start = self.size(id)?.unwrap_or(0) / DIRECT_ALIGN as u64 * DIRECT_ALIGN as u64;
        let zeros = vec![0; JOURNAL_STEP];
        for offset in (start..len).step_by(JOURNAL_STEP) {
            self.write_at(id, offset, &zeros[..JOURNAL_STEP.min((len - offset) as usize)])?;
        }
        Ok(())
    }

    fn shorten(&mut self, id: FileId, len: u64) -> Result<(), DiskError> {
        self.send_writes()?;
        let shorten =
            |file: &File| if file.metadata()?.len() > len { file.set_len(len) } else { Ok(()) };
        self.if_present(id, Access::Other, shorten)
            .map(drop)
            .map_err(|error| failed("shorten", &self.path(id), error))
    }

    fn room(&mut self) -> Result<u64, DiskError> {
        self.watch(Access::Other, || Ok(rustix::fs::statvfs(&*self.dir)?))
            .map(|stats| stats.f_bavail * stats.f_frsize)
            .map_err(|error| failed("measure", &self.dir, error))
    }

    fn sync(&mut self, id: FileId) -> Result<(), DiskError> {
        // Once a journal file is open, it has been synced, and each write syncs itself.
        if id.kind() == FileKind::Journal && self.open_files().contains_key(&id) {
            return Ok(());
        }
        self.send_writes()?;
        self.queue.forget_reads();
        self.if_present(id, Access::Sync, File::sync_data)
            .map(drop)
            .map_err(|error| failed("sync", &self.path(id), error))
    }

    fn size(&mut self, id: FileId) -> Result<Option<u64>, DiskError> {
        self.send_writes()?;
        match self.watch(Access::Other, || std::fs::metadata(self.path(id))) {
            Ok(metadata) => Ok(Some(metadata.len())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(failed("inspect", &self.path(id), error)),
        }
    }

    fn rename(&mut self, from: FileId, to: FileId) -> Result<(), DiskError> {
        // Closing a replaced file frees its blocks, which must not happen under the lock.
        let _closed = [from, to].map(|id| self.open_files().remove(&id));
        self.watch(Access::Other, || std::fs::rename(self.path(from), self.path(to)))
            .map_err(|error| failed("rename", &self.path(from), error))
    }

    fn remove(&mut self, id: FileId) -> Result<(), DiskError> {
        let _closed = self.open_files().remove(&id);
        match self.watch(Access::Other, || std::fs::remove_file(self.path(id))) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(failed("remove", &self.path(id), error))
            }
            _ => Ok(()),
        }
    }

    fn sync_folder(&mut self) -> Result<(), DiskError> {
        self.watch(Access::Sync, || File::open(&*self.dir)?.sync_all())
            .map_err(|error| failed("sync", &self.dir, error))
    }

    /// Ignores `lost+found` and log files, which a new file system or a supervisor may put in an
    /// unused folder, the folders of other lanes, and the deployment's name.
    fn any_name(&mut self) -> Result<Option<String>, DiskError> {
        let list = || {
            for entry in std::fs::read_dir(&*self.dir)? {
                let name = entry?.file_name().to_string_lossy().into_owned();
                if name != "lost+found"
                    && name != "log"
                    && name != FileId::Deployment.to_string()
                    && !name.ends_with(".log")
                    && !name.starts_with(LANE_PREFIX)
                    && !name.starts_with(twinsite_formats::MARK_PREFIX)
                {
                    return Ok(Some(name));
                }
            }
            Ok(None)
        };
        self.watch(Access::Other, list).map_err(|error| failed("list", &self.dir, error))
    }
}

struct Cached<'a>(&'a FileDisk);

impl ReadDisk for Cached<'_> {
    fn read_at(&mut self, id: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        let file = self.0.is_in_memory.then(|| self.0.open_files().get(&id).cloned()).flatten();
        match file.map(|file| file.read_at(buffer, offset)) {
            Some(Ok(read)) if read == buffer.len() => Ok(()),
            _ => Err(DiskError::Failed {
                action: "read",
                name: String::new(),
                reason: io::ErrorKind::WouldBlock.into(),
            }),
        }
    }

    /// A read that fails here is never retried here.
    fn pause(&mut self, _: Duration) {}
}

/// Whether a read's error may mean a bad sector. With direct I/O, Linux reports a medium error as
/// `ENODATA` and a failed integrity check as `EILSEQ`. Some file systems report a failed checksum
/// as `EBADMSG`.
fn is_of_the_medium(error: &io::Error) -> bool {
    let errors = [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG];
    Errno::from_io_error(error).is_some_and(|errno| errors.contains(&errno))
}

fn read_until_end(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    let is_end = |at: u64| file.metadata().map(|file| at >= file.len());
    let mut done = 0;
    while done < buffer.len() {
        match file.read_at(&mut buffer[done..], offset + done as u64) {
            Ok(0) => break,
            // With direct I/O, a further read from there may be refused.
            Ok(len)
                if !len.is_multiple_of(DIRECT_ALIGN) && is_end(offset + (done + len) as u64)? =>
            {
                return Ok(done + len);
            }
            Ok(len) => done += len,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(done)
}

#[allow(unsafe_code)]
fn write_behind(file: &File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
    // SAFETY: the call takes no pointer, and the descriptor is open for as long as it is borrowed.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } == 0 {
        return Ok(());
    }
    match io::Error::last_os_error() {
        error if error.kind() == io::ErrorKind::Unsupported => file.sync_data(),
        error => Err(error),
    }
}

fn failed(action: &'static str, path: &Path, reason: io::Error) -> DiskError {
    DiskError::Failed { action, name: path.display().to_string(), reason }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DATA: FileId = FileId::Data(0);

    /// The folder of the test's program is on a real file system, which that for temporary files may not be.
    fn folder() -> tempfile::TempDir {
        tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap()
    }

    fn block_at(disk: &mut FileDisk, block: u64) -> [u8; BLOCK as usize] {
        let mut bytes = [9; _];
        disk.read_at(DATA, block * BLOCK, &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn every_read_sees_the_last_write_whatever_has_been_queued_or_announced() {
        const BLOCKS: u64 = 300;
        let (dir, mut expected) = (folder(), [0; BLOCKS as usize]);
        let mut disk = FileDisk::new(dir.path());
        for step in 0..6000u64 {
            let noise = crate::checksum::of_bytes(0, &step.to_le_bytes());
            let (block, byte) = ((noise >> 32) % BLOCKS, (noise >> 16) as u8);
            match noise % 1000 {
                0 => disk.sync(DATA).unwrap(),
                1..100 => {
                    let run =
                        &mut expected[block as usize..BLOCKS.min(block + 1 + step % 3) as usize];
                    run.fill(byte);
                    disk.write_at(DATA, block * BLOCK, &vec![byte; run.len() * 4096]).unwrap();
                }
                100..500 => disk.prefetch(DATA, block * BLOCK),
                _ => assert!(block_at(&mut disk, block) == [expected[block as usize]; _], "{step}"),
            }
        }
        disk.sync(DATA).unwrap();
        let other = &mut disk.clone();
        assert!((0..).zip(expected).all(|(block, byte)| block_at(other, block) == [byte; _]));
    }

    /// Queues two blocks at each of three places in two files, of which the second is `faulty`.
    fn with_queued_writes(dir: &Path, faulty: File) -> FileDisk {
        let mut disk = FileDisk { is_in_memory: false, ..FileDisk::new(dir) };
        disk.open_files().insert(DATA, Arc::new(faulty));
        for block in [0, 4, 8] {
            for file in [FileId::Data(1), DATA] {
                disk.write_at(file, block * BLOCK, &[1 + block as u8; 2 * BLOCK as usize]).unwrap();
            }
        }
        disk
    }

    #[test]
    fn a_write_that_is_cut_short_among_others_fails_the_sync() {
        use rustix::fs::{MemfdFlags, SealFlags};
        let dir = folder();
        let short = File::from(rustix::fs::memfd_create("", MemfdFlags::ALLOW_SEALING).unwrap());
        short.set_len(3 << 20).unwrap();
        rustix::fs::fcntl_add_seals(&short, SealFlags::GROW).unwrap();
        let mut disk = with_queued_writes(dir.path(), short);
        // The kernel takes up to 2 MiB at a time, so it writes some of this before it meets the seal.
        disk.write_at(DATA, 1 << 20, &vec![1; 5 << 19]).unwrap();
        let synced = disk.sync(FileId::Data(1));
        assert!(matches!(synced, Err(DiskError::Failed { action: "write", .. })));
    }

    #[test]
    fn writes_that_find_the_disk_full_among_others_wait_for_space() {
        let (dir, full) = (folder(), File::options().write(true).open("/dev/full").unwrap());
        let mut disk = with_queued_writes(dir.path(), full);
        let mut other = disk.clone();
        std::thread::scope(|scope| {
            let sync = scope.spawn(|| disk.sync(DATA));
            while !other.health.as_ref().unwrap().is_waiting_for_space() {
                assert!(!sync.is_finished());
                std::thread::sleep(Duration::from_millis(1));
            }
            other.open_files().remove(&DATA);
            sync.join().unwrap().unwrap();
        });
        for block in [0, 1, 4, 5, 8, 9] {
            assert!(block_at(&mut other, block) == [1 + block as u8 / 4 * 4; _]);
        }
    }

    #[test]
    fn the_store_bypasses_the_page_cache_and_reads_zeros_beyond_an_uneven_end() {
        let dir = folder();
        let mut disk = FileDisk::new(dir.path());
        std::fs::write(disk.path(DATA), [1; 5000]).unwrap();
        let block = block_at(&mut disk, 1);
        assert!(block[..904] == [1; 904] && block[904..] == [0; 3192]);
        let flags = rustix::fs::fcntl_getfl(disk.open(DATA, OFlags::empty()).unwrap()).unwrap();
        let direct = rustix::fs::open(disk.path(DATA), OFlags::DIRECT, Mode::empty());
        assert_eq!(flags.contains(OFlags::DIRECT), direct.is_ok() && !disk.is_in_memory);
        assert_eq!(disk.cached().read_at(DATA, 0, &mut [0; 4096]).is_ok(), disk.is_in_memory);
    }

    #[test]
    fn a_write_to_the_journal_syncs_its_data_and_not_its_times() {
        let dir = folder();
        let ring = FileDisk::new(dir.path()).open(FileId::Ring, OFlags::CREATE).unwrap();
        let flags = rustix::fs::fcntl_getfl(ring).unwrap().bits().cast_signed();
        assert_eq!(flags & libc::O_SYNC, libc::O_DSYNC);
    }

    #[test]
    fn a_start_waits_until_the_last_process_has_no_file_of_the_store_open() {
        let dir = folder();
        let (earlier, later) = (FileDisk::new(dir.path()), FileDisk::new(dir.path()));
        let in_flight = earlier.open(FileId::IndexCopy(3), OFlags::CREATE).unwrap();
        drop(earlier);
        std::thread::scope(|scope| {
            let start = scope.spawn(|| later.await_earlier_writes());
            std::thread::sleep(Duration::from_millis(200));
            assert!(later.is_in_memory || !start.is_finished());
            drop(in_flight);
            start.join().unwrap().unwrap();
        });
    }

    #[test]
    fn every_error_by_which_linux_reports_a_bad_sector_counts_as_one() {
        for errno in [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG] {
            assert!(is_of_the_medium(&errno.into()), "{errno}");
        }
        assert!(!is_of_the_medium(&Errno::NOMEM.into()));
    }
}
