//! Everything that a node keeps on disk.
//!
//! The **core** has no threads, clocks or hidden randomness, and is handed a [`Disk`] at every
//! call, so the simulator drives it step by step on a [`SimDisk`]:
//!
//! - the [`Journal`] makes records durable, in batches, in a ring;
//! - the [`Store`] holds the volumes, and gathers their changes in memory;
//! - a [`Checkpoint`] writes those out and saves the durable state, which frees the journal behind it;
//! - [`recover`] loads the last checkpoint and replays the journal over it.
//!
//! The [`Engine`] drives the same core on threads and real files.

mod chain;
mod checkpoint;
mod checksum;
pub mod disk;
mod engine;
mod folder;
mod geometry;
mod journal;
mod marker;
mod quarantine;
mod ranges;
mod recovery;
mod store;

pub use checkpoint::Checkpoint;
pub use disk::{Disk, DiskError, FileDisk, FileFault, FileId, FileKind, ReadDisk, SimDisk};
pub use engine::{Engine, EngineOptions};
pub use folder::{ClaimError, Folder};
pub use geometry::{Geometry, Shape};
pub use journal::{Batch, Journal};
pub use marker::Owner;
pub use recovery::{Fold, OpenError, Recovered, recover, recover_as};
pub use store::{Hole, PendingRead, Store};
