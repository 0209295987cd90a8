//! What the shards of a group learn of one another while a site catches up.
//!
//! A site is admitted as a whole, so its resync ends only when that of its slowest shard does. The
//! shards do not talk to one another, so the witness sums up what they report. This affects only
//! speed.

use serde::{Deserialize, Serialize};

/// Roughly how far one shard's replica at the absent site is behind.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Backlog {
    /// Whether the resync cannot make progress: it is queued, paused, short of space or
    /// disconnected.
    pub waiting: bool,
    /// Whether the images are still being compared, so that more data may turn out to be left.
    pub comparing: bool,
    /// The bytes of data that are left to copy.
    pub left: u64,
    /// The total size of the shard's volumes, in bytes.
    pub protects: u64,
    /// Whether hosts' writes wait for the resync, so that it takes more of the link than is spare.
    pub blocks_writes: bool,
}

/// The backlogs of all a group's shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupBacklog {
    /// Whether any shard is [`Backlog::waiting`].
    pub waiting: bool,
    /// Whether [`Backlog::blocks_writes`] is set for any shard.
    pub blocks_writes: bool,
    /// The most bytes that any one shard has left to copy.
    pub most_left: u64,
    /// The bytes that the shards have left to copy, for each million bytes of their volumes.
    pub share: u64,
}

impl GroupBacklog {
    /// Sums the shards' backlogs. A shard that reports none has not begun, and counts as waiting.
    pub(crate) fn of(shards: impl IntoIterator<Item = Option<Backlog>>) -> GroupBacklog {
        let (mut group_backlog, mut work, mut protects) = (GroupBacklog::default(), 0, 0);
        for shard in shards {
            group_backlog.waiting |= shard.is_none_or(|shard| shard.waiting);
            let Some(shard) = shard else { continue };
            group_backlog.blocks_writes |= shard.blocks_writes;
            group_backlog.most_left = group_backlog.most_left.max(shard.left);
            work += u128::from(if shard.comparing { shard.protects } else { shard.left });
            protects += u128::from(shard.protects);
        }
        GroupBacklog { share: (work * 1_000_000 / protects.max(1)) as u64, ..group_backlog }
    }
}
