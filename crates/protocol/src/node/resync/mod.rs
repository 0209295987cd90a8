//! Resync: bringing an absent replica up to date while the shard keeps serving.
//!
//! # How it works
//!
//! Every member keeps a [`DirtyLog`] of the blocks that the absent replica lacks. One member, the
//! **source**, copies them to that replica, the **joiner**. This resembles the pre-copy migration
//! of a virtual machine:
//!
//! 1. If the dirty log does not fit the joiner's disk, the two rebuild it by comparing digests
//!    ([`digest_compare`]).
//! 2. The source copies the dirty blocks in passes. The joiner stores them in a [`Staging`] layer
//!    beside its old image. If hosts dirty blocks too quickly, [`auto_converge`] slows them down.
//! 3. When little remains in every shard of the group, the source **freezes** its shard, so that
//!    the log stops changing and hosts wait. It sends the rest, and **seals** the layer by sending
//!    a sealed state of its log.
//! 4. The witness proposes a configuration that includes the joiner. When that becomes active, the
//!    joiner adopts the layer and the sealed state. This is the one commit point for the whole group.
//!    If it takes too long, the source thaws the shard and tries again later.
//!
//! A snapshot that the joiner lacks is copied in the same way, as the blocks that differ from the one
//! before it, into a staged layer of its own ([`staged_snapshots`]).
//!
//! The witness gives each group its turn, once its joiners have room ([`turn_client`]). A [`throttle`]
//! limits the resyncs' share of the link, the [`scheduler`] has a node's other limits, and [`lockstep`]
//! keeps the shards of a group at about the same stage.
//!
//! # Why it is safe
//!
//! - Copying never races with live writes. A chunk is read in order with the writes that are
//!   applied, and a later write marks its block dirty again. The joiner takes no part in commits.
//! - No copied block reaches the joiner's old image before admission, so an interrupted resync
//!   leaves a consistent image.
//! - A seal is offered to the witness only while the shard has been frozen ever since it was made.
//! - The source sends sectors that it cannot read as lost, and does not seal until it has asked the
//!   other members for them ([`bad_sectors`]). It leaves out those that the joiner is known to have
//!   ([`DirtyLog`]), and takes those that a clone or a rollback has left as they were from the snapshot
//!   ([`origin_sectors`]). The joiner supplies those whose checksums its own blocks have, and those that
//!   nobody has written since it left ([`matching_blocks`]). It saves whatever else a lost sector replaces.
//! - A joiner inherits the dirty logs of the replicas that are still absent ([`map_transfer`]).
//! - Acknowledged writes that only the joiner has are saved before they are replaced
//!   ([`diverged_export`]). What it cannot read to save it is not freed, and is saved later ([`kept`]).
//! - A promotion frees the staged layer only once what it has of the image's lost sectors is saved
//!   ([`abandoned`]).

mod abandoned;
mod allowance;
mod auto_converge;
mod cap;
mod digest_compare;
mod diverged_export;
mod joiner;
mod kept;
mod lockstep;
mod map_transfer;
mod matching_blocks;
mod origin_sectors;
mod path;
mod probe_rtt;
mod quiesce_limiter;
mod scheduler;
mod source;
mod sources;
mod staged_snapshots;
mod staging;
#[cfg(test)]
mod tests;
mod throttle;
mod turn_client;

pub(super) use self::allowance::Allowances;
pub(super) use self::cap::CapUse;
pub use self::diverged_export::Diverged;
pub(super) use self::joiner::Joiner;
pub(super) use self::kept::Kept;
pub use self::kept::KeptStep;
pub(super) use self::scheduler::Scheduler;
pub(super) use self::source::SourceQuery;
pub(super) use self::sources::Sources;
pub use self::staged_snapshots::StagedSnapshots;
pub(super) use self::staging::Staging;
pub use self::staging::StagingStep;
use crate::types::extent::{BLOCK, Extent, Piece};
use crate::types::validate::PART_MAX;

/// The block in which the ascending `extents` come to have more data than a chunk may, if they do.
fn first_excess_block(mut extents: impl Iterator<Item = Extent>) -> Option<u64> {
    let mut room = PART_MAX;
    extents.find_map(|extent| {
        let block = (extent.len > room).then_some((extent.offset + room) / BLOCK);
        room = room.saturating_sub(extent.len);
        block
    })
}

/// The parts of `extents`, which must be ascending, that lie after the last of the `pieces` read.
fn unread_extents(extents: &[Extent], pieces: &[Piece]) -> Vec<Extent> {
    let reached = pieces.last().map_or(0, |last| last.extent().end());
    let trimmed = |extent: &Extent| {
        let offset = reached.max(extent.offset);
        Extent { offset, len: extent.end() - offset }
    };
    extents.iter().filter(|extent| extent.end() > reached).map(trimmed).collect()
}

/// Puts `found` in place of the lost sectors of `pieces`.
fn fill_lost(pieces: Vec<Piece>, mut found: Vec<Piece>) -> Vec<Piece> {
    found.sort_by_key(|piece| piece.offset);
    let mut filled = Vec::with_capacity(pieces.len());
    for piece in pieces {
        let Extent { mut offset, len } = piece.extent();
        let end = offset + len;
        for found in found.iter().filter(|_| piece.is_lost()) {
            let Some(found) = found.clip(piece.extent()) else { continue };
            filled.extend(piece.clip(Extent { offset, len: found.offset - offset }));
            offset = found.extent().end();
            filled.push(found);
        }
        filled.extend(piece.clip(Extent { offset, len: end - offset }));
    }
    filled
}
