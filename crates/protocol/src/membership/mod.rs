//! Decides which replicas are a group's members, by Vertical Paxos with a witness that may lose its
//! state.
//!
//! The witness is the proposer, and the replicas are the acceptors. The witness **proposes** a
//! configuration. Each replica named in it **accepts** it, which stops that replica from serving
//! under the old one. When all have accepted, the witness records that the configuration is
//! **active**, and only then is it used. Until that moment the witness may drop a proposal for
//! another.
//!
//! A witness works in a **term**, and decides nothing until a quorum of members has **promised**
//! that term, and so stopped accepting the proposals of older terms. Each new configuration keeps a
//! member of every such quorum (see `quorum.rs`), so the promises reveal any configuration that an
//! older term could have made active. The witness's own disk is only a lower bound on what has
//! happened. A witness therefore recovers by starting a new term, whether it has restarted, has an
//! old or empty disk, or is a standby.
//!
//! [`Acceptor`] is a replica's side and [`Proposer`] is the witness's. A replica sends its whole
//! state in a [`Report`], and the witness sends its own in an [`Announcement`]. Neither side knows
//! of clocks, logs or connections, so that `tests/membership_model` can explore them exhaustively.

mod acceptor;
mod group_backlog;
mod proposer;
mod quorum;
mod rearrange;

use serde::{Deserialize, Serialize};

pub use self::acceptor::{Acceptor, AcceptorStep};
pub use self::group_backlog::{Backlog, GroupBacklog};
pub use self::proposer::{Promotion, PromotionRefused, Proposer, StepContext, Timeout, Watermarks};
pub use self::quorum::Omissions;
pub use self::rearrange::TargetLayout;
use crate::types::config::{Config, ConfigId, LogPoint, Seal, Term};
use crate::types::disk_state::DiskState;
use crate::types::ids::{Incarnation, NodeId, newtype};
use crate::types::layout::Placement;
use crate::types::log::Index;
use crate::util::tables::SmallVec;

newtype! {
    /// Numbers the health checks of one term. A replica answers a health check only after a write
    /// to its disk.
    HealthCheck(u32)
}

/// A replica's membership state, as sent to a witness. It is sent only once that state is durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub placement: Placement,
    pub incarnation: Incarnation,
    pub promised: Option<Term>,
    /// Whether the replica's node knows of only one witness, or else has heard a witness decide
    /// since it started and has promised no other witness since.
    pub has_sole_witness: bool,
    pub active_config: Option<Config>,
    pub accepted: Option<Config>,
    /// The latest term in which the replica has accepted `accepted` again.
    pub reaccepted: Option<Term>,
    pub disk_state: DiskState,
    pub omissions: Omissions,
    /// Whether the replica is known to have lost journal records that had been durable. This is set
    /// in any state, and not only in [`DiskState::Damaged`].
    pub damaged: bool,
    /// The end of the replica's log. A trusted member's log grows constantly, so it reports its
    /// commit index at the last health check instead.
    pub log_point: LogPoint,
    /// Where the replica's log will end if the admission that it has accepted becomes active.
    pub sealed: Option<(Seal, LogPoint)>,
    /// The last health check that the replica has answered.
    pub answered: HealthCheck,
    /// The members of the replica's shard that it cannot work with.
    pub suspects: SmallVec<NodeId>,
    /// Whether the replica is connected to any of the group's replicas at the other site. It finds
    /// that out only while it has suspects, or some site has only part of the group.
    pub reaches_other_site: bool,
    /// The incarnation of each other member that the replica last worked with.
    pub met: SmallVec<(NodeId, Incarnation)>,
    /// The joiners whose resync from this replica is nearly complete, each with its seal if it has
    /// one.
    pub joiners: Vec<(NodeId, Option<Seal>)>,
    /// The backlog of the resync that this replica is the source of, at the absent site, if the
    /// group has several shards.
    pub backlog: Option<Backlog>,
    /// Whether the replica asks to be removed, because its node is shutting down or its disk is
    /// full.
    pub shutting_down: bool,
    /// Whether the replica asks to be removed, and its site's hosts would have no stale caches even
    /// if the whole site left with it.
    pub clean_exit: bool,
    /// The layout that the manager wants, if the configuration does not match it yet.
    pub target: Option<TargetLayout>,
}

/// A witness's state for one group, as sent to one replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    pub term: Term,
    /// Whether the witness is connected to every member of its active configuration.
    pub hears_all: bool,
    pub active_config: Option<Config>,
    pub proposal: Option<Config>,
    /// An older term's proposal, which this term will make active once all its members have
    /// accepted it again.
    pub inherits: Option<ConfigId>,
    /// Whether the term has all the promises that it needs, this replica's included.
    pub decides: bool,
    pub health_check: HealthCheck,
    /// The joiners whose sources should freeze their shards and seal them.
    pub sealing: Vec<NodeId>,
    /// The progress of the whole group's resync. It is sent to members while any shard reports a
    /// backlog.
    pub group_backlog: Option<GroupBacklog>,
    /// The highest commit index of the shard that the witness has been told of, if any.
    pub watermark: Option<Index>,
}

impl Report {
    fn active_config_id(&self) -> Option<ConfigId> {
        self.active_config.as_ref().map(|config| config.id)
    }

    fn accepted_id(&self) -> Option<ConfigId> {
        self.accepted.as_ref().map(|config| config.id)
    }

    /// Whether the replica is staying and suspects no member. Admitting any other replica would
    /// only lead to another removal.
    fn is_fully_connected(&self) -> bool {
        self.suspects.is_empty() && !self.shutting_down
    }

    fn is_out(&self) -> bool {
        !self.disk_state.is_member()
    }
}
