//! What the shards of a group learn of one another while a site catches up.
//!
//! A site is admitted whole, so its resync is only as far on as its last shard. The shards do not
//! talk to one another, so the witness sums up what they report. This affects only speed.

use serde::{Deserialize, Serialize};

/// Roughly how far one shard's copy at the absent site is behind.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Backlog {
    /// Whether it cannot get on: it is queued, paused, short of room or out of reach.
    pub waiting: bool,
    /// Whether more may turn out to be left.
    pub comparing: bool,
    /// Bytes of data.
    pub left: u64,
    /// The size of the shard's volumes.
    pub protects: u64,
    /// Whether its hosts' writes wait for it, so that it takes more of the link than is spare.
    pub pressing: bool,
}

/// The backlogs of all a group's shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupBacklog {
    /// Whether any of them is waiting.
    pub waiting: bool,
    /// Whether any of them is pressing.
    pub pressing: bool,
    /// The most that one of them has left.
    pub most_left: u64,
    /// What they have left to copy for each million bytes protected.
    pub share: u64,
}

impl GroupBacklog {
    /// A shard with no backlog to tell of has not begun.
    pub(crate) fn of(shards: impl IntoIterator<Item = Option<Backlog>>) -> GroupBacklog {
        let (mut group_backlog, mut work, mut protects) = (GroupBacklog::default(), 0, 0);
        for shard in shards {
            group_backlog.waiting |= shard.is_none_or(|shard| shard.waiting);
            let Some(shard) = shard else { continue };
            group_backlog.pressing |= shard.pressing;
            group_backlog.most_left = group_backlog.most_left.max(shard.left);
            work += u128::from(if shard.comparing { shard.protects } else { shard.left });
            protects += u128::from(shard.protects);
        }
        GroupBacklog { share: (work * 1_000_000 / protects.max(1)) as u64, ..group_backlog }
    }
}
