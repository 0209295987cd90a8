//! One folder of files, real or simulated.

mod file;
mod health;
mod sim;

use std::fmt;

pub(crate) use file::DIRECT_ALIGN;
pub use file::FileDisk;
pub(crate) use health::Health;
pub use sim::{FileFault, SimDisk};

/// Every file is endless and reads as zeros where it was never written, even if it is missing.
pub trait ReadDisk {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError>;

    /// A hint that the block at `offset` will soon be read.
    fn prefetch(&mut self, _file: FileId, _offset: u64) {}
}

/// A change to a file is durable after [`sync`](Disk::sync). A file's name, whether it came from
/// a first write or from a rename, is durable after [`sync_folder`](Disk::sync_folder).
pub trait Disk: ReadDisk {
    /// Creates the file if it is missing.
    fn write_at(&mut self, file: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError>;

    /// Gives back the space of a range that will not be read until it has been written again.
    fn punch(&mut self, file: FileId, offset: u64, len: u64) -> Result<(), DiskError>;

    /// Extends a file to `len` with zeros that do take space, so that writes there need none.
    fn reserve(&mut self, file: FileId, len: u64) -> Result<(), DiskError>;

    fn sync(&mut self, file: FileId) -> Result<(), DiskError>;

    /// Where the last write ends, or `None` for a missing file.
    fn size(&mut self, file: FileId) -> Result<Option<u64>, DiskError>;

    /// Replaces `to` atomically.
    fn rename(&mut self, from: FileId, to: FileId) -> Result<(), DiskError>;

    /// Succeeds for a missing file too.
    fn remove(&mut self, file: FileId) -> Result<(), DiskError>;

    fn sync_folder(&mut self) -> Result<(), DiskError>;

    /// The name of something in the folder, ours or not, unless it is empty.
    fn any_name(&mut self) -> Result<Option<String>, DiskError>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileId {
    /// Says whose folder this is, and in which format.
    Marker,
    /// The marker while the folder is being formatted.
    MarkerDraft,
    Ring,
    /// Takes the journal's batches that the ring cannot.
    Spill,
    Data(u32),
    /// Says where blocks are, and holds their checksums.
    Index(u32),
    /// Copy 0 or copy 1.
    Checkpoint(u8),
    CheckpointDraft,
    /// Copy 0 or copy 1 of a large store's map. A new one takes the slot that the last did not.
    Map {
        slot: bool,
        copy: u8,
    },
}

/// What a file is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    Marker,
    Journal,
    Data,
    Index,
    Checkpoint,
}

impl FileId {
    pub fn kind(self) -> FileKind {
        match self {
            FileId::Marker | FileId::MarkerDraft => FileKind::Marker,
            FileId::Ring | FileId::Spill => FileKind::Journal,
            FileId::Data(_) => FileKind::Data,
            FileId::Index(_) => FileKind::Index,
            FileId::Checkpoint(_) | FileId::CheckpointDraft | FileId::Map { .. } => {
                FileKind::Checkpoint
            }
        }
    }
}

/// The file's name.
impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            FileId::Marker => f.write_str("FORMAT"),
            FileId::MarkerDraft => f.write_str("FORMAT.draft"),
            FileId::Ring => f.write_str("journal"),
            FileId::Spill => f.write_str("journal.spill"),
            FileId::Data(number) => write!(f, "data.{number}"),
            FileId::Index(number) => write!(f, "index.{number}"),
            FileId::Checkpoint(copy) => write!(f, "checkpoint.{copy}"),
            FileId::CheckpointDraft => f.write_str("checkpoint.draft"),
            FileId::Map { slot, copy } => write!(f, "map-{}.{copy}", u8::from(*slot)),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// The call that met this may be repeated, with the same arguments and nothing in between.
    #[error("the disk is full")]
    Full,
    /// The medium has lost part of the range. The core deals with this itself.
    #[error("part of {0} is unreadable")]
    Unreadable(FileId),
    /// Nothing more can be trusted until recovery has run.
    #[error("cannot {action} {name}: {reason}")]
    Failed { action: &'static str, name: String, reason: std::io::Error },
}

/// Reads what can be read, `unit` bytes at a time if need be, and zeros the rest. `on_loss` gets
/// the index of each unit that is gone.
pub(crate) fn salvage(
    disk: &mut impl ReadDisk,
    file: FileId,
    offset: u64,
    buffer: &mut [u8],
    unit: usize,
    mut on_loss: impl FnMut(usize),
) -> Result<(), DiskError> {
    match disk.read_at(file, offset, buffer) {
        Err(DiskError::Unreadable(_)) => {}
        other => return other,
    }
    for (index, part) in buffer.chunks_mut(unit).enumerate() {
        match disk.read_at(file, offset + (index * unit) as u64, part) {
            Err(DiskError::Unreadable(_)) => {
                part.fill(0);
                on_loss(index);
            }
            other => other?,
        }
    }
    Ok(())
}

/// The most that is written between two syncs, so that a big map does not hog the disk.
pub(crate) const STEP: usize = 4 << 20;

/// Writes and syncs.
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

/// The first `len` bytes of a file, or none if some are unreadable.
pub(crate) fn read_in_steps(
    disk: &mut impl ReadDisk,
    file: FileId,
    len: u64,
) -> Result<Vec<u8>, DiskError> {
    let mut bytes = vec![0; len as usize];
    for (part, offset) in bytes.chunks_mut(STEP).zip((0..).step_by(STEP)) {
        match disk.read_at(file, offset, part) {
            Err(DiskError::Unreadable(_)) => return Ok(Vec::new()),
            other => other?,
        }
    }
    Ok(bytes)
}
