//! How far a replica's disk can be relied on, and every way in which that changes.
//!
//! | From                 | Event                                                              | To               |
//! |----------------------|--------------------------------------------------------------------|------------------|
//! |                      | The replica is placed when its group is created.                   | `Unverified`     |
//! |                      | The replica is placed later, or its node has lost its disk.        | `Blank`          |
//! | `Blank`, `Stale`     | A proposal that the replica accepted becomes active:               |                  |
//! |                      | an admission or a new shard, and the node has not restarted;       | `Trusted`        |
//! |                      | a promotion, or the node has restarted since the acceptance.       | `Unverified`     |
//! | `Blank`, `Stale`     | A member that was omitted is readmitted by its source.             | `Unverified`     |
//! | `Blank`              | The replica was made a member and removed before it heard of it.   | `Stale`          |
//! | Any member           | A configuration that the replica did not accept becomes active.    | `Stale`          |
//! | Any member           | Its log is too old for a view to bring it up to date.              | `Stale`          |
//! | Any member           | The node restarts.                                                 | `Unverified`     |
//! | Any untrusted member | Its log is compared with the other members' logs:                  |                  |
//! |                      | they show that it is complete;                                     | `Trusted`        |
//! |                      | they may yet show that;                                            | `Unverified`     |
//! |                      | they cannot show that.                                             | `NeedsPromotion` |
//!
//! Wherever the table says `Unverified`, the state is `Damaged` instead if the log is known to have
//! lost durable records. A replica remembers that loss in every state, until other members vouch
//! for its log, or an admission or a promotion makes up for it.
//!
//! Nothing on a disk can show that the disk has not been rolled back. So `Trusted` and
//! `NeedsPromotion` are never written to it, and last only as long as the process.
//!
//! `membership/acceptor.rs` makes a replica a member or ends that, and `node/replica/trust.rs`
//! compares the logs.

use serde::{Deserialize, Serialize};

/// How far a replica's disk can be relied on. The [module's documentation](self) has the
/// transitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskState {
    /// The replica has no image.
    Blank,
    /// The replica has an image that is known to be old.
    Stale,
    /// A member whose log looks whole, but whose disk may have been rolled back. It waits for the
    /// other members to vouch for it.
    Unverified,
    /// A member whose log is known to have lost durable records. It waits likewise, but its log does
    /// not count as evidence for another's.
    Damaged,
    /// A member that may lack acknowledged writes, and that none of the others can vouch for. It
    /// waits for the operator.
    NeedsPromotion,
    /// A member that holds every acknowledged write, unless it has been omitted from a view. Only
    /// such a member serves.
    Trusted,
}

impl DiskState {
    /// Whether the replica has the image of a member, by its own records.
    pub fn is_member(self) -> bool {
        !matches!(self, DiskState::Blank | DiskState::Stale)
    }
}
