//! Who is in a group: Vertical Paxos, with a witness that may forget everything.
//!
//! A witness **grants** a configuration. Each copy named in it **adopts** it, which stops the copy
//! from serving under the old one. When all have, the witness records that it is **in force**, and
//! only then is it used. Until that moment the witness may drop a grant for another.
//!
//! A witness works in a **term**, and decides nothing until a [quorum] of members has **sworn** to it
//! and so stopped adopting the grants of older terms. Each new configuration keeps one of any such
//! quorum, so those oaths reveal anything that an older term could have put in force. The witness's
//! own disk is only a lower bound: a restart, an old disk, an empty disk and a standby are one case.
//!
//! [`Allegiance`] is a copy's side and [`Case`] is the witness's. Neither knows of time, logs or
//! connections, so that `tests/membership_model` can explore them exhaustively.

mod allegiance;
mod case;
mod convoy;
mod quorum;
mod rearrange;

use serde::{Deserialize, Serialize};

pub use self::allegiance::{Allegiance, Image, Pledge};
pub use self::case::{Case, Circumstances, Patience, Promotion, PromotionRefused, Vouchers};
pub use self::convoy::{Backlog, Convoy};
pub use self::quorum::Omissions;
pub use self::rearrange::Wish;
use crate::config::{Config, ConfigId, Reach, Seal, Term};
use crate::ids::{Boot, NodeId, newtype};
use crate::layout::Seat;
use crate::log::Index;
use crate::tables::Few;

newtype! {
    /// Counts a term's roll calls. A copy answers one after a write to its disk.
    Poll(u32)
}

/// A copy's durable position, as told to a witness.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub seat: Seat,
    pub boot: Boot,
    pub sworn: Option<Term>,
    /// Whether its node knows of only one witness, or else this run has heard a witness decide and has
    /// sworn to no other since.
    pub has_sole_witness: bool,
    pub in_force: Option<Config>,
    pub adopted: Option<Config>,
    pub fitness: Fitness,
    pub omissions: Omissions,
    /// Whether it is known to have lost journal records that had been durable.
    pub damaged: bool,
    /// The end of its log. A trusted member's never rests, so it gives what was committed when it
    /// last answered a poll.
    pub reach: Reach,
    /// The end of the log that it will have if the admission that it has adopted comes into force.
    pub sealed: Option<(Seal, Reach)>,
    pub answered: Poll,
    /// Members of its shard that it cannot work with.
    pub suspects: Few<NodeId>,
    /// Whether it is connected to any of the group's copies at the other site. It finds that out only
    /// while it has suspects, or some site has only part of the group.
    pub reaches_other_site: bool,
    /// The run of each member that it last worked with.
    pub met: Few<(NodeId, Boot)>,
    /// Copies that it has all but caught up, or has sealed.
    pub joiners: Vec<(NodeId, Option<Seal>)>,
    /// Of a copy that it feeds at the absent site, if the group has several shards.
    pub backlog: Option<Backlog>,
    /// Whether its node is shutting down, and would like the others to go on without it.
    pub departing: bool,
    /// Whether it is departing, and would leave no stale caches even if it took its site out.
    pub harmless: bool,
    pub wish: Option<Wish>,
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
pub struct Ruling {
    pub term: Term,
    pub hears_all: bool,
    pub in_force: Option<Config>,
    pub grant: Option<Config>,
    /// Whether the term has all the oaths that it needs, this copy's included.
    pub decides: bool,
    pub poll: Poll,
    /// Joiners whose sources should stand still and seal them.
    pub sealing: Vec<NodeId>,
    /// For a member, while any shard reports a backlog.
    pub convoy: Option<Convoy>,
    /// How far the shard's log is known to have reached, if the witness has been told.
    pub voucher: Option<Index>,
}

impl Report {
    fn in_force_id(&self) -> Option<ConfigId> {
        self.in_force.as_ref().map(|config| config.id)
    }

    fn adopted_id(&self) -> Option<ConfigId> {
        self.adopted.as_ref().map(|config| config.id)
    }

    /// Whether it is staying, and reaches every member. Any other would only start a dispute.
    fn is_sociable(&self) -> bool {
        self.suspects.is_empty() && !self.departing
    }

    fn is_out(&self) -> bool {
        matches!(self.fitness, Fitness::Blank | Fitness::Stale)
    }
}
