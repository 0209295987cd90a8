//! Catching an absent copy up.
//!
//! Every member keeps a map of the blocks that the copy has [`DirtyLog`]. One of them, the source,
//! copies those blocks in passes while the shard carries on. The joiner puts them in a [`Staging`]
//! layer beside its old image, which stays whole. When little remains, and the witness finds the
//! same in every shard, the source **freezes** the shard, sends the rest and **seals** the layer
//! with a copy of its log. The witness then proposals the admission, and its coming into force is the
//! one commit point for the whole group. If that takes too long, the source thaws and tries later.
//!
//! The shards of a group keep together on the way: see [`lockstep`].
//!
//! What the source cannot read it sends as lost, and it seals nothing until it has asked the other
//! members for that: see [`bad_sectors`].
//!
//! A chunk is read in order with the writes that apply, and a later write marks its block again.
//! So chunks never race with live writes, and the joiner needs no part in commits.

mod auto_converge;
mod bad_sectors;
mod blocks;
mod dirty;
mod dirty_log;
mod diverged_export;
mod joiner;
mod lockstep;
mod path;
mod probe_rtt;
mod quiesce_limiter;
mod room;
mod scheduler;
mod source;
mod sources;
mod staging;
mod survey;
#[cfg(test)]
mod tests;
mod throttle;

pub use self::dirty::DirtyMap;
pub(super) use self::dirty_log::DirtyLog;
pub use self::dirty_log::DirtyLogStep;
pub use self::diverged_export::Diverged;
pub(super) use self::joiner::Joiner;
pub(super) use self::quiesce_limiter::QuiesceLimiter;
pub(super) use self::room::Room;
pub(super) use self::scheduler::Scheduler;
pub(super) use self::source::SourceQuery;
pub(super) use self::sources::Sources;
pub(super) use self::staging::Staging;
pub use self::staging::{ReplicaSnapshot, StagingStep};
use crate::types::extent::{Extent, Piece};

/// What is left of ascending `extents` after a read that stopped at the last of `pieces`.
fn beyond(extents: &[Extent], pieces: &[Piece]) -> Vec<Extent> {
    let reached = pieces.last().map_or(0, |last| last.extent().end());
    let trimmed = |extent: &Extent| {
        let offset = reached.max(extent.offset);
        Extent { offset, len: extent.end() - offset }
    };
    extents.iter().filter(|extent| extent.end() > reached).map(trimmed).collect()
}
