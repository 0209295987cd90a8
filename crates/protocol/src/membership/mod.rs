//! Who is in a group: Vertical Paxos, with a witness that may forget everything.
//!
//! A witness **proposals** a configuration. Each copy named in it **accepts** it, which stops the copy
//! from serving under the old one. When all have, the witness records that it is **in force**, and
//! only then is it used. Until that moment the witness may drop a proposal for another.
//!
//! A witness works in a **term**, and decides nothing until a [quorum] of members has **promised** to it
//! and so stopped accepting the proposals of older terms. Each new configuration keeps one of any such
//! quorum, so those promises reveal anything that an older term could have put in force. The witness's
//! own disk is only a lower bound: a restart, an old disk, an empty disk and a standby are one case.
//!
//! [`Acceptor`] is a copy's side and [`Proposer`] is the witness's. Neither knows of time, logs or
//! connections, so that `tests/membership_model` can explore them exhaustively.

mod acceptor;
mod group_backlog;
mod proposer;
mod quorum;
mod rearrange;

use serde::{Deserialize, Serialize};

pub use self::acceptor::{Acceptor, AcceptorStep, Image};
pub use self::group_backlog::{Backlog, GroupBacklog};
pub use self::proposer::{Promotion, PromotionRefused, Proposer, StepContext, Timeout, Watermarks};
pub use self::quorum::Omissions;
pub use self::rearrange::TargetLayout;
use crate::types::config::{Config, ConfigId, LogPoint, Seal, Term};
use crate::types::ids::{Incarnation, NodeId, newtype};
use crate::types::layout::Placement;
use crate::types::log::Index;
use crate::util::tables::SmallVec;

newtype! {
    /// Counts a term's roll calls. A copy answers one after a write to its disk.
    HealthCheck(u32)
}

/// A copy's durable position, as told to a witness.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub placement: Placement,
    pub incarnation: Incarnation,
    pub promised: Option<Term>,
    /// Whether its node knows of only one witness, or else this run has heard a witness decide and has
    /// promised no other since.
    pub has_sole_witness: bool,
    pub active_config: Option<Config>,
    pub accepted: Option<Config>,
    pub fitness: Fitness,
    pub omissions: Omissions,
    /// Whether it is known to have lost journal records that had been durable.
    pub damaged: bool,
    /// The end of its log. A trusted member's never rests, so it gives what was committed when it
    /// last answered a health check.
    pub log_point: LogPoint,
    /// The end of the log that it will have if the admission that it has accepted becomes active.
    pub sealed: Option<(Seal, LogPoint)>,
    pub answered: HealthCheck,
    /// Members of its shard that it cannot work with.
    pub suspects: SmallVec<NodeId>,
    /// Whether it is connected to any of the group's copies at the other site. It finds that out only
    /// while it has suspects, or some site has only part of the group.
    pub reaches_other_site: bool,
    /// The run of each member that it last worked with.
    pub met: SmallVec<(NodeId, Incarnation)>,
    /// Copies that it has all but caught up, or has sealed.
    pub joiners: Vec<(NodeId, Option<Seal>)>,
    /// Of a copy that it feeds at the absent site, if the group has several shards.
    pub backlog: Option<Backlog>,
    /// Whether its node is shutting down, and would like the others to go on without it.
    pub shutting_down: bool,
    /// Whether it is departing, and would leave no stale caches even if it took its site out.
    pub clean_exit: bool,
    pub target: Option<TargetLayout>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fitness {
    /// Its disk is empty.
    Blank,
    /// It has an image that is known to be old.
    Stale,
    /// A member that has restarted, and that nobody has vouched for yet.
    Unvouched,
    /// A member whose disk may be old, and that only an operator can vouch for.
    Doubtful,
    /// A member that holds every acknowledged write, unless it has been [omitted](Omissions).
    Trusted,
}

/// A witness's position, as told to one copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    pub term: Term,
    pub hears_all: bool,
    pub active_config: Option<Config>,
    pub proposal: Option<Config>,
    /// Whether the term has all the promises that it needs, this copy's included.
    pub decides: bool,
    pub health_check: HealthCheck,
    /// Joiners whose sources should stand still and seal them.
    pub sealing: Vec<NodeId>,
    /// For a member, while any shard reports a backlog.
    pub group_backlog: Option<GroupBacklog>,
    /// How far the shard's log is known to have reached, if the witness has been told.
    pub watermark: Option<Index>,
}

impl Report {
    fn active_config_id(&self) -> Option<ConfigId> {
        self.active_config.as_ref().map(|config| config.id)
    }

    fn accepted_id(&self) -> Option<ConfigId> {
        self.accepted.as_ref().map(|config| config.id)
    }

    /// Whether it is staying, and reaches every member. Any other would only start a dispute.
    fn is_fully_connected(&self) -> bool {
        self.suspects.is_empty() && !self.shutting_down
    }

    fn is_out(&self) -> bool {
        matches!(self.fitness, Fitness::Blank | Fitness::Stale)
    }
}
