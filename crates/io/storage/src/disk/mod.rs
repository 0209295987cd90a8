//! The interface to a node's folder, with a real and a simulated implementation.

mod aio;
mod batch;
mod file;
mod health;
mod queue;
mod retry;
mod shared_wait;
mod sim;

use std::fmt;
use std::time::Duration;

use bytes::Bytes;

pub(crate) use file::DIRECT_ALIGN;
pub use file::{FileDisk, SYNC_DATA};
pub(crate) use health::Health;
pub(crate) use retry::{Patience, salvage, try_read};
pub(crate) use shared_wait::{with_shared_wait, without_wait};
pub use sim::{FileFault, ReadFault, SimDisk};

/// Read access to a folder's files. A range that was never written reads as zeros, even beyond the
/// end of a file or in a missing file.
pub trait ReadDisk {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError>;

    /// Reads all these places, with up to `depth` reads in flight. It may give `None` for any of them,
    /// and does if a read fails. [`read_at`](ReadDisk::read_at) then tells why.
    fn read_all(&mut self, wanted: &[Wanted], _depth: usize) -> Vec<Option<Bytes>> {
        let read = |&Wanted { file, offset, len }| {
            let mut buffer = vec![0; len];
            self.read_at(file, offset, &mut buffer).ok().map(|()| buffer.into())
        };
        wanted.iter().map(read).collect()
    }

    /// A hint that the block at `offset` will soon be read, or in a map the next [`STEP`] bytes.
    fn prefetch(&mut self, _file: FileId, _offset: u64) {}

    /// Has the next reads of a file show what a start would find. It must have no unsynced writes.
    fn forget_cached(&mut self, _file: FileId) {}

    /// Lets time pass before a read that has failed is tried again.
    fn pause(&mut self, length: Duration);

    /// How many reads have failed so far, if this is a disk that returns zeros in place of errors.
    fn failed_reads(&self) -> u64 {
        0
    }
}

/// A run of whole blocks in a file.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    pub file: FileId,
    pub offset: u64,
    pub len: usize,
}

/// Read and write access to a folder's files.
///
/// A change to a file is durable after [`sync`](Disk::sync). A file's name, whether it came from a
/// first write or from a rename, is durable after [`sync_folder`](Disk::sync_folder).
pub trait Disk: ReadDisk {
    /// Writes `data`, and creates the file if it is missing. Until the next sync, only this user of
    /// the disk may see it, and a later call may return its error.
    fn write_at(&mut self, file: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError>;

    /// Frees the disk space of a range that will not be read until it has been written again.
    fn punch(&mut self, file: FileId, offset: u64, len: u64) -> Result<(), DiskError>;

    /// Extends a file to `len` bytes with allocated zeros, so that later writes there need no new
    /// space.
    fn reserve(&mut self, file: FileId, len: u64) -> Result<(), DiskError>;

    /// Cuts off whatever a file has beyond `len` bytes.
    fn shorten(&mut self, file: FileId, len: u64) -> Result<(), DiskError>;

    /// How many more bytes the file system takes.
    fn room(&mut self) -> Result<u64, DiskError> {
        Ok(u64::MAX)
    }

    fn sync(&mut self, file: FileId) -> Result<(), DiskError>;

    /// The file's length in bytes, or `None` if it is missing.
    fn size(&mut self, file: FileId) -> Result<Option<u64>, DiskError>;

    /// Replaces `to` atomically.
    fn rename(&mut self, from: FileId, to: FileId) -> Result<(), DiskError>;

    /// Removes a file. Succeeds if it is already missing.
    fn remove(&mut self, file: FileId) -> Result<(), DiskError>;

    fn sync_folder(&mut self) -> Result<(), DiskError>;

    /// The name of any entry in the folder, or `None` if the folder is empty.
    fn any_name(&mut self) -> Result<Option<String>, DiskError>;
}

/// Identifies a file in a node's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileId {
    /// Says whose folder this is, and in which format.
    Marker,
    /// The marker while the folder is being formatted.
    MarkerDraft,
    /// A second copy of the marker, in the folder of a role that has no checkpoint.
    MarkerCopy,
    /// Says which deployment the folder belongs to.
    Deployment,
    /// The journal's superblock and ring.
    Ring,
    /// Holds the journal's batches that do not fit in the ring.
    Spill,
    /// Names the last record that is known to have been durable.
    JournalEnd,
    /// The operator creates this to let a recovery end the journal at a batch that it cannot read.
    GiveUpJournal,
    /// One of the files that hold the volumes' blocks.
    Data(u32),
    /// One of the files of index pages, which hold the blocks' addresses and checksums.
    Index(u32),
    /// A sparse file with a second copy of some pages of that index file, at the same offsets.
    IndexCopy(u32),
    /// Copy 0 or copy 1.
    Checkpoint(u8),
    CheckpointDraft,
    /// Copy 0 or copy 1 of a large store's map. Successive chains alternate between the two slots.
    Map {
        slot: bool,
        copy: u8,
    },
    /// Copy 0 or copy 1 of the large parts of the durable state.
    Parts(u8),
    /// Says where the store has space left to give back.
    FreeingNote,
}

/// What a file is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    Marker,
    Journal,
    JournalEnd,
    Data,
    Index,
    Checkpoint,
    FreeingNote,
}

impl FileId {
    /// Whether it holds blocks of the store.
    pub(crate) fn is_heap(self) -> bool {
        matches!(self.kind(), FileKind::Data | FileKind::Index)
    }

    /// The file that holds second copies of this one's pages, if there may be one.
    pub(crate) fn copy(self) -> Option<FileId> {
        match self {
            FileId::Index(number) => Some(FileId::IndexCopy(number)),
            _ => None,
        }
    }

    pub fn kind(self) -> FileKind {
        match self {
            FileId::Marker
            | FileId::MarkerDraft
            | FileId::MarkerCopy
            | FileId::Deployment
            | FileId::GiveUpJournal => FileKind::Marker,
            FileId::Ring | FileId::Spill => FileKind::Journal,
            FileId::JournalEnd => FileKind::JournalEnd,
            FileId::Data(_) => FileKind::Data,
            FileId::Index(_) | FileId::IndexCopy(_) => FileKind::Index,
            FileId::Checkpoint(_)
            | FileId::CheckpointDraft
            | FileId::Map { .. }
            | FileId::Parts(_) => FileKind::Checkpoint,
            FileId::FreeingNote => FileKind::FreeingNote,
        }
    }
}

/// The file's name.
impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            FileId::Marker => f.write_str("FORMAT"),
            FileId::MarkerDraft => f.write_str("FORMAT.draft"),
            FileId::MarkerCopy => f.write_str("marker.copy"),
            FileId::Deployment => f.write_str("deployment"),
            FileId::Ring => f.write_str("journal"),
            FileId::Spill => f.write_str("journal.spill"),
            FileId::JournalEnd => f.write_str("last-durable"),
            FileId::GiveUpJournal => f.write_str("give-up-journal"),
            FileId::Data(number) => write!(f, "data.{number}"),
            FileId::Index(number) => write!(f, "index.{number}"),
            FileId::IndexCopy(number) => write!(f, "index-copy.{number}"),
            FileId::Checkpoint(copy) => write!(f, "checkpoint.{copy}"),
            FileId::CheckpointDraft => f.write_str("checkpoint.draft"),
            FileId::Map { slot, copy } => write!(f, "map-{}.{copy}", u8::from(*slot)),
            FileId::Parts(copy) => write!(f, "dirty-maps.{copy}"),
            FileId::FreeingNote => f.write_str("freeing"),
        }
    }
}

/// Why a disk operation failed.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// The failed call may be retried, with the same arguments and no other call in between.
    #[error("the disk is full")]
    Full,
    /// Part of the range could not be read, which may not last. The core handles this error itself.
    #[error("part of {0} is unreadable")]
    Unreadable(FileId),
    /// A fatal error. The disk must not be used again until recovery has run.
    #[error("cannot {action} {name}: {reason}")]
    Failed { action: &'static str, name: String, reason: std::io::Error },
}

/// The most bytes written between two syncs, so that a large map does not monopolize the disk.
pub(crate) const STEP: usize = 4 << 20;

/// Writes `data` in parts of [`STEP`] bytes, and syncs after each.
pub(crate) fn write_in_steps(
    disk: &mut impl Disk,
    file: FileId,
    offset: u64,
    data: &[u8],
) -> Result<(), DiskError> {
    for (part, offset) in data.chunks(STEP).zip((offset..).step_by(STEP)) {
        disk.write_at(file, offset, part)?;
        disk.sync(file)?;
    }
    Ok(())
}

/// The first `len` bytes of a file, or `None` if any of them is unreadable.
pub(crate) fn read_in_steps(
    disk: &mut impl ReadDisk,
    file: FileId,
    len: u64,
) -> Result<Option<Vec<u8>>, DiskError> {
    let mut bytes = vec![0; len as usize];
    for (part, offset) in bytes.chunks_mut(STEP).zip((0..).step_by(STEP)) {
        if !salvage(disk, file, offset, part, STEP, Patience::Normal)?.is_empty() {
            return Ok(None);
        }
    }
    Ok(Some(bytes))
}
