//! The [`Disk`] implementation for real files.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::{Advice, FallocateFlags, FsWord, Mode, OFlags};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use twinsite_protocol::types::extent::BLOCK;

use super::health::Access;
use super::{Disk, DiskError, FileId, FileKind, Health, ReadDisk, Wanted, batch};
use crate::folder::LANE_PREFIX;

/// The alignment in bytes that direct I/O requires of buffers, offsets and lengths.
pub(crate) const DIRECT_ALIGN: usize = 4096;

/// The most bytes of the journal in one system call, so that a slow disk is not taken for a hung
/// one.
const JOURNAL_STEP: usize = 4 << 20;

const TMPFS_MAGIC: FsWord = 0x0102_1994;

/// A folder on a real file system. Clones share their open files, so each thread may have its own.
///
/// The journal's files are opened for direct, synchronous writes, which makes a batch one system
/// call. Their offsets and lengths must be multiples of 4 KiB. A write that finds the disk full
/// waits for space, so this type never returns [`DiskError::Full`].
#[derive(Clone)]
pub struct FileDisk {
    dir: Arc<PathBuf>,
    open: Arc<Mutex<BTreeMap<FileId, Arc<File>>>>,
    health: Option<Arc<Health>>,
    is_in_memory: bool,
    bounce: Vec<u8>,
}

impl FileDisk {
    pub fn new(dir: &Path) -> FileDisk {
        FileDisk::watched(dir, Arc::new(Health::new(|_| ())))
    }

    pub(crate) fn watched(dir: &Path, health: Arc<Health>) -> FileDisk {
        let is_in_memory = rustix::fs::statfs(dir).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
        let (dir, health) = (Arc::new(dir.into()), Some(health));
        FileDisk { dir, open: Arc::default(), health, is_in_memory, bounce: Vec::new() }
    }

    /// If the folder is on tmpfs, a view of it that never waits: it fails when it lacks space, has no
    /// injected faults, and shares no lock. It suits only files that are never renamed or removed.
    pub(crate) fn in_memory(&self) -> Option<FileDisk> {
        let mut open = self.open_files().clone();
        open.retain(|id, _| matches!(id, FileId::Ring | FileId::JournalEnd));
        let open = Arc::new(Mutex::new(open));
        self.is_in_memory.then(|| FileDisk { open, health: None, ..self.clone() })
    }

    pub(crate) fn is_in_memory(&self) -> bool {
        self.is_in_memory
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
        let file = match id.kind() {
            FileKind::Journal => match open(OFlags::DSYNC | OFlags::DIRECT) {
                Err(Errno::INVAL) => open(OFlags::DSYNC)?,
                other => other?,
            },
            _ => open(OFlags::empty())?,
        };
        if matches!(id.kind(), FileKind::Data | FileKind::Index) {
            // Adjacent blocks in these files are often unrelated, so kernel read-ahead would be
            // wasted.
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

    /// Waits for the writeback that the last call started, and starts it for the writes made since.
    /// This only paces the writes, and nothing is durable before a sync. Like a sync, it must not
    /// be retried if it fails.
    pub(crate) fn write_behind(&self, id: FileId) -> Result<(), DiskError> {
        self.if_present(id, Access::Sync, write_behind)
            .map(drop)
            .map_err(|error| failed("sync", &self.path(id), error))
    }

    /// Cuts off whatever a file has beyond `len` bytes.
    pub(crate) fn shorten(&self, id: FileId, len: u64) -> Result<(), DiskError> {
        let shorten =
            |file: &File| if file.metadata()?.len() > len { file.set_len(len) } else { Ok(()) };
        self.if_present(id, Access::Other, shorten)
            .map(drop)
            .map_err(|error| failed("shorten", &self.path(id), error))
    }

    /// A view of the disk whose reads succeed only from the page cache, and never block.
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
        if id.kind() != FileKind::Journal {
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
        let place = |it: &Wanted| Ok((self.open(it.file, OFlags::empty())?, it.offset, it.len));
        match self.watch(Access::Other, || wanted.iter().map(place).collect::<io::Result<Vec<_>>>())
        {
            Ok(places) => batch::read_all(&places, depth, &|wait| self.watch(Access::Other, wait)),
            Err(_) => vec![None; wanted.len()],
        }
    }

    /// Errors are ignored here, because the read that follows will report them.
    fn prefetch(&mut self, id: FileId, offset: u64) {
        if self.is_in_memory {
            return;
        }
        let len = NonZero::new(BLOCK);
        let advise = |file: &File| Ok(rustix::fs::fadvise(file, offset, len, Advice::WillNeed)?);
        self.if_present(id, Access::Other, advise).ok();
    }

    fn pause(&mut self, length: Duration) {
        std::thread::sleep(length);
    }
}

impl Disk for FileDisk {
    fn write_at(&mut self, id: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError> {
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

    fn sync(&mut self, id: FileId) -> Result<(), DiskError> {
        // Once a journal file is open, it has been synced, and each write syncs itself.
        if id.kind() == FileKind::Journal && self.open_files().contains_key(&id) {
            return Ok(());
        }
        self.if_present(id, Access::Sync, File::sync_data)
            .map(drop)
            .map_err(|error| failed("sync", &self.path(id), error))
    }

    fn size(&mut self, id: FileId) -> Result<Option<u64>, DiskError> {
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
    /// unused folder, and the folders of other lanes.
    fn any_name(&mut self) -> Result<Option<String>, DiskError> {
        let list = || {
            for entry in std::fs::read_dir(&*self.dir)? {
                let name = entry?.file_name().to_string_lossy().into_owned();
                if name != "lost+found"
                    && name != "log"
                    && !name.ends_with(".log")
                    && !name.starts_with(LANE_PREFIX)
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
        let (len, file) = (buffer.len(), self.0.open_files().get(&id).cloned());
        let buffers = &mut [IoSliceMut::new(buffer)];
        // tmpfs never waits, and refuses the flag.
        let flags =
            if self.0.is_in_memory { ReadWriteFlags::empty() } else { ReadWriteFlags::NOWAIT };
        match file.map(|file| preadv2(&*file, buffers, offset, flags)) {
            Some(Ok(read)) if read == len => Ok(()),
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
    let mut done = 0;
    while done < buffer.len() {
        match file.read_at(&mut buffer[done..], offset + done as u64) {
            Ok(0) => break,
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

    #[test]
    fn every_error_by_which_linux_reports_a_bad_sector_counts_as_one() {
        for errno in [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG] {
            assert!(is_of_the_medium(&errno.into()), "{errno}");
        }
        assert!(!is_of_the_medium(&Errno::NOMEM.into()));
    }
}
