//! Decides which copies are a group's members, by Vertical Paxos with a witness that may lose its
//! state.
//!
//! The witness is the proposer, and the copies are the acceptors. The witness **proposes** a
//! configuration. Each copy named in it **accepts** it, which stops that copy from serving under
//! the old one. When all have accepted, the witness records that the configuration is **active**,
//! and only then is it used. Until that moment the witness may drop a proposal for another. If the
//! witness fails first, the members can set some proposals aside.
//!
//! A witness works in a **term**, and decides nothing until a quorum of members has **promised**
//! that term, and so stopped accepting the proposals of older terms. Each new configuration keeps a
//! member of every such quorum (see `quorum.rs`), so the promises reveal any configuration that an
//! older term could have made active. The witness's own disk is only a lower bound on what has
//! happened. A witness therefore recovers by starting a new term, whether it has restarted, has an
//! old or empty disk, or is a standby.
//!
//! [`Acceptor`] is a copy's side and [`Proposer`] is the witness's. A copy sends its whole state in
//! a [`Report`], and the witness sends its own in an [`Announcement`]. Neither side knows of
//! clocks, logs or connections, so that `tests/membership_model` can explore them exhaustively.

mod acceptor;
mod group_backlog;
mod proposer;
mod quorum;
mod rearrange;

use serde::{Deserialize, Serialize};

pub use self::acceptor::{Acceptor, AcceptorStep, Image};
pub use self::group_backlog::{Backlog, GroupBacklog};
pub(crate) use self::proposer::Voucher;
pub use self::proposer::{
    Preview, Promotion, PromotionRefused, Proposer, StepContext, Timeout, Watermarks,
};
pub use self::quorum::Omissions;
pub use self::rearrange::TargetLayout;
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, ConfigId, LogPoint, Seal, TailLimit, Term};
use crate::types::ids::{Incarnation, NodeId, ShardIndex, Site, WitnessId, count_disks, newtype};
use crate::types::layout::Placement;
use crate::types::position::{Index, Position};
use crate::types::scrub::{Completeness, LostSectors};
use crate::util::tables::SmallVec;

newtype! {
    /// Numbers the health checks of one term. A copy answers a health check only after a write to
    /// its disk.
    HealthCheck(u32)
}

newtype! {
    /// Names a reading of a whole shard by its members, for which a replaced copy waits. It is random.
    LapId(u32)
}

/// A copy's membership state, as sent to a witness. It is sent only once that state is durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub placement: Placement,
    pub incarnation: Incarnation,
    pub promised: Option<Term>,
    /// Whether the copy's node knows of only one witness, or else has heard a witness decide since
    /// it started and has promised no other witness since.
    pub has_sole_witness: bool,
    /// Whether the member would go back to a witness within its reach, if this term were abandoned.
    pub can_go_back: bool,
    /// The listed witnesses that this member has turned from, and is out of touch with. Each may have
    /// let the other members go on alone.
    pub unheard_witnesses: SmallVec<WitnessId>,
    /// The witnesses that have told this copy, on its present connections, that they know of no newer
    /// configuration. They can have made none active with this copy that it has forgotten.
    pub cleared_by: SmallVec<WitnessId>,
    pub active_config: Option<Config>,
    pub accepted: Option<Config>,
    /// The latest term in which the copy has accepted `accepted` again.
    pub reaccepted: Option<Term>,
    pub fitness: Fitness,
    /// Whether the copy [joined without an image](Acceptor::joined_blank), and has not lost its disk.
    pub joined_blank: bool,
    pub omissions: Omissions,
    /// Whether the copy is known to have lost journal records that had been durable, or as a member to lack
    /// a write that a gateway has acknowledged.
    pub damaged: bool,
    /// Whether the copy knows that it lacks blocks. It only orders choices that are all safe.
    pub completeness: Completeness,
    /// The sectors that a member knows that it cannot read.
    pub lost: LostSectors,
    /// Whether the copy has lost its placement, and waits to be dropped.
    pub is_replaced: bool,
    /// The lap that a replaced copy waits for, if it has any data. Of a member, those that it has completed.
    pub laps: SmallVec<LapId>,
    /// The end of the copy's log. A trusted member's log grows constantly, so it reports its commit
    /// index at the last health check instead.
    pub log_point: LogPoint,
    /// The end of a trusted member's log, while a proposal that it has accepted keeps it from committing.
    /// No rule here reads it. The witness makes a [`TailLimit`] of it, and sees by it whether the member
    /// has set the proposal aside.
    pub final_log_end: Option<Position>,
    /// The end of the log of a member that has restarted and cannot reach a peer, if nothing is known
    /// against that log. The witness compares it with the other site's, as the peer would have done.
    pub offered_log_end: Option<Position>,
    /// Where the copy's log will end if the admission that it has accepted becomes active.
    pub sealed: Option<(Seal, LogPoint)>,
    /// Whether the copy [has ever had a seal](Acceptor::was_sealed).
    pub was_sealed: bool,
    /// Whether the copy has never been trusted, and no earlier run of its node has promised anything.
    pub is_founding: bool,
    pub answered: HealthCheck,
    /// The members of the copy's shard that it cannot work with.
    pub suspects: SmallVec<NodeId>,
    /// If the copy is out, the trusted members that it is connected to. They may serve on its lease.
    pub trusted_members: SmallVec<NodeId>,
    /// Whether the copy is connected to any of the group's copies at the other site. It finds that
    /// out only while it has suspects, or some site has only part of the group.
    pub reaches_other_site: bool,
    /// The incarnation of each other member that the copy last worked with. There are two if it
    /// cannot tell which is the later.
    pub met: SmallVec<(NodeId, Incarnation)>,
    /// The joiners whose resync from this copy is nearly complete, each with its seal if it has
    /// one.
    pub joiners: Vec<(NodeId, Option<Seal>)>,
    /// If the copy is out, the shards that its layout places on its disk.
    pub disk_shards: SmallVec<ShardIndex, 8>,
    /// The backlog of the resync that this copy feeds, if its joiner must return with other shards.
    pub backlog: Option<Backlog>,
    /// Whether the copy asks to be removed, because its node is shutting down, or its disk is full
    /// or too slow.
    pub shutting_down: bool,
    /// Whether the copy asks to be removed, and its site's hosts would have no stale caches even if
    /// the whole site left with it.
    pub clean_exit: bool,
    /// A site that has to be held, because its hosts were cut off while it had no copy to lose.
    pub shut_out: Option<Site>,
    pub target: Option<TargetLayout>,
}

/// How far a copy's disk can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fitness {
    /// The copy's disk is empty.
    Blank,
    /// The copy has an image that is known to be old.
    Stale,
    /// A member that has restarted, and that nobody has vouched for yet.
    Unvouched,
    /// A member whose disk may be old, and that only an operator can vouch for.
    Doubtful,
    /// A member that holds every acknowledged write, unless it has been [omitted](Omissions).
    Trusted,
}

/// What the members on one disk have reported of themselves, in the present run of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskTrust {
    Unknown,
    /// All are [trusted](Fitness::Trusted).
    Trusted,
    /// One is [doubtful](Fitness::Doubtful).
    Doubtful,
}

/// A witness's state for one group, as sent to one copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announcement {
    pub term: Term,
    /// Whether the witness is connected to every member, and some copy still reports to it.
    pub hears_all: bool,
    pub active_config: Option<Config>,
    pub proposal: Option<Config>,
    /// An older term's proposal, which this term will make active once all its members have
    /// accepted it again.
    pub inherits: Option<ConfigId>,
    /// Whether the term has all the promises that it needs, this copy's included.
    pub decides: bool,
    /// Whether the term has done nothing and never will, so that a promise to it may be taken back.
    pub is_abandoned: bool,
    pub health_check: HealthCheck,
    /// The joiners whose sources should pause writes and seal them.
    pub sealing: Vec<NodeId>,
    /// The progress of the whole group's resync. It is sent to members while any shard reports a
    /// backlog.
    pub group_backlog: Option<GroupBacklog>,
    /// For a copy that has been replaced, the sectors that the members of its shard cannot read, once
    /// they have completed its lap and have all said so.
    pub lost: Option<LostSectors>,
    /// For a member, the laps that the replaced copies of its shard wait for.
    pub laps: SmallVec<LapId>,
    /// For a copy whose disk has other members.
    pub disk_trust: DiskTrust,
    /// The highest commit index of the shard that the witness has been told of, if any.
    pub watermark: Option<Index>,
    /// For a copy that is out, the limit that the members have given its tail. No rule here reads it.
    pub tail_limit: Option<TailLimit>,
}

impl Announcement {
    pub(crate) fn configs(&self) -> impl Iterator<Item = &Config> {
        self.active_config.iter().chain(&self.proposal)
    }

    pub(crate) fn config_slots(&mut self) -> [&mut Option<Config>; 2] {
        [&mut self.active_config, &mut self.proposal]
    }
}

impl Report {
    pub(crate) fn configs(&self) -> impl Iterator<Item = &Config> {
        self.active_config.iter().chain(&self.accepted)
    }

    pub(crate) fn config_slots(&mut self) -> [&mut Option<Config>; 2] {
        [&mut self.active_config, &mut self.accepted]
    }

    fn count_disks<'a>(reports: impl Iterator<Item = &'a Report>) -> usize {
        count_disks(reports.map(|it| it.placement.node))
    }

    fn active_config_id(&self) -> Option<ConfigId> {
        self.active_config.as_ref().map(|config| config.id)
    }

    fn accepted_id(&self) -> Option<ConfigId> {
        self.accepted.as_ref().map(|config| config.id)
    }

    /// Whether the copy is staying and suspects no member. Admitting any other copy would only lead
    /// to another removal.
    fn is_fully_connected(&self) -> bool {
        self.suspects.is_empty() && !self.shutting_down
    }

    /// Whether one of `members` has last met another run of this copy's node. That may be a clone, which may
    /// have gone on alone while this run slept.
    fn may_have_been_replaced<'a>(&self, members: impl Iterator<Item = &'a Report>) -> bool {
        let mut met = members.flat_map(|it| &it.met);
        met.any(|(node, run)| *node == self.placement.node && *run != self.incarnation)
            && !mutants::active(Mutant::IgnoreOtherRun)
    }

    fn is_out(&self) -> bool {
        matches!(self.fitness, Fitness::Blank | Fitness::Stale)
    }
}
