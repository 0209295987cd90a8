//! How many members a change of configuration needs, and how many a new term must hear.
//!
//! The two sets must intersect, as in Flexible Paxos, and they must do so even if one disk has been
//! rolled back. `journal/two-faults.md` derives the rules, and shows that they cannot be relaxed.
//!
//! | Proposer | A change keeps                            | A new term hears                         |
//! |----------|-------------------------------------------|------------------------------------------|
//! | Witness  | A member of each shard, and two in all if | So many that the rest could not have     |
//! |          | each site has two                         | formed a configuration by themselves     |
//! | Member   | All but one, and each shard in both sites | All, or all but one after a [`Takeover`] |

use serde::{Deserialize, Serialize};

use crate::config::{Config, ProposerId, Term};
use crate::ids::{NodeId, Site};
use crate::layout::Seat;
use crate::sabotage::{self, Bug};
use crate::tables::Few;

impl Config {
    /// Whether the members that are `kept` could form the next configuration by themselves.
    pub(crate) fn could_go_on_with(&self, kept: impl Fn(NodeId) -> bool) -> bool {
        let kept: Few<Seat, 4> = self.members.iter().copied().filter(|it| kept(it.node)).collect();
        kept.len() >= self.fewest_kept() && self.is_covered_by(&kept, |_| true)
    }

    /// Where each site has two members, no member may go on alone. A new term can then do without
    /// any one of them.
    fn fewest_kept(&self) -> usize {
        let count = |site| self.members.iter().filter(|seat| seat.site == site).count();
        if Site::BOTH.into_iter().all(|site| count(site) >= 2) { 2 } else { 1 }
    }

    /// Whether a member acts as the proposer while no witness can be reached. Two copies are not
    /// enough for that, since neither could outvote the other.
    pub fn has_spare_member(&self) -> bool {
        self.exposed.is_empty()
            && self.members.iter().any(|seat| self.members_of(seat.shard).count() > 2)
    }

    /// Whether a member that acts as the proposer may reduce the members to `kept`. It never decides
    /// between the sites, and leaves no write at one site only.
    pub(crate) fn member_may_keep(&self, kept: &[Seat]) -> bool {
        let is_removed = |node| kept.iter().all(|seat| seat.node != node);
        sabotage::active(Bug::MembersDecideSplit)
            || (self.members.iter().filter(|seat| is_removed(seat.node)).count() <= 1
                && !self.could_go_on_with(is_removed)
                && Site::BOTH
                    .into_iter()
                    .all(|site| self.is_covered_by(kept, |it| it.site == site)))
    }
}

/// What one run of a node knows about its members having taken over from the witness.
///
/// It is never written to disk, so a disk that has been rolled back cannot bring an old value back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Takeover {
    #[default]
    None,
    /// A member's term has gathered its quorum, so every member has durably left the witness's term,
    /// which is given here. This copy has sworn to no witness since.
    Complete(Option<Term>),
    /// As [`Takeover::Complete`], except that its present oath is the first to a witness since.
    Ending(Option<Term>),
}

impl Takeover {
    /// The state after the copy has sworn to `term`.
    pub fn after_oath(self, term: Term) -> Takeover {
        match (self, term.proposer) {
            (Takeover::Complete(_), ProposerId::Member(_)) => self,
            (Takeover::Complete(left), ProposerId::Witness(_)) => Takeover::Ending(left),
            _ => Takeover::None,
        }
    }
}
