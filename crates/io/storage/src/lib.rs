//! A node's storage: a write-ahead journal in front of a copy-on-write block store.
//!
//! A write takes these steps:
//!
//! 1. The [`Journal`] appends it to a ring file, in a batch with others. Once that batch is synced,
//!    the write is durable.
//! 2. The [`Store`] applies it in memory, where reads find it.
//! 3. A later [`Checkpoint`] writes the accumulated changes to the data and index files, and saves
//!    the node's durable state. That frees the journal's space.
//!
//! After a crash, [`recover`] loads the last checkpoint and replays the journal over it.
//!
//! Those parts are the **core**. It has no threads, clocks or hidden randomness, and is given a
//! [`Disk`] at every call, so the simulator can drive it step by step on a [`SimDisk`]. The
//! [`Engine`] drives the same core on threads and real files.

mod chain;
mod checkpoint;
mod checksum;
mod deployment;
pub mod disk;
mod encryption;
mod engine;
mod error;
mod file_scrub;
mod folder;
mod format;
pub mod format_12;
mod full_start;
mod geometry;
mod journal;
mod marker;
mod owner;
mod parts;
mod quarantine;
mod ranges;
mod recovery;
mod store;

pub use checkpoint::Checkpoint;
pub use deployment::OwnFolder;
pub use disk::{
    Disk, DiskError, FileDisk, FileFault, FileId, FileKind, ReadDisk, ReadFault, SimDisk, Wanted,
};
pub use encryption::{Encryption, Protection};
pub use engine::{Engine, EngineOptions, is_reader_thread};
pub use error::{OpenError, Senseless};
pub use file_scrub::{FileScrub, SavedFiles};
pub use folder::{ClaimError, Folder, lane_folder};
pub use format::Format;
pub use geometry::{Geometry, Shape};
pub use journal::{Batch, Journal};
pub use owner::Owner;
pub use recovery::{Fold, Recovered, recover, recover_as, recover_with};
pub use store::{Hole, PendingRead, Store, Usage};
