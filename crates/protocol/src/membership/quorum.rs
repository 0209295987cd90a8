//! How many members a change of configuration must keep, and how many a new term must hear.
//!
//! The two sets must intersect, as in Flexible Paxos. A change keeps a member of every shard, and two
//! if each site has two. A new term hears so many members that the rest could not have
//! formed a configuration by themselves. `journal/two-faults.md` shows that neither can be relaxed.
//!
//! Members that share a disk count as one.

use serde::{Deserialize, Serialize};

use super::{Fitness, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::Config;
use crate::types::ids::{NodeId, ShardIndex, Site, count_disks};
use crate::types::layout::Placement;
use crate::util::tables::SmallVec;

/// What a member knows about writes that were committed without every member of its shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Omissions {
    /// Whether the member's log lets the others commit without it, so that it may lack acknowledged
    /// writes. At most one member lacks any at a time.
    pub may_be_omitted: bool,
    /// The members that it knows to have been omitted, and not to have caught up.
    pub omitted: SmallVec<NodeId>,
    /// While it may be omitted, the peers that have connected to it since it last answered a health check. Such
    /// a peer may have accepted the proposal that followed the health check, and have come back on an old disk. It
    /// could then go on with the two members that the proposal removes.
    pub reconnected: SmallVec<NodeId>,
}

impl Omissions {
    /// Whether a member of `shard` that knows this may accept `next` as the successor of `base`. Two
    /// members that both accept have not omitted each other, so both have every acknowledged write.
    pub fn allow(&self, base: &Config, next: &Config, shard: ShardIndex) -> bool {
        let kept = || base.members_of(shard).filter(|placement| next.has(placement.node));
        let keeps_any_of =
            |nodes: &[NodeId]| kept().any(|placement| nodes.contains(&placement.node));
        let keeps_enough = match base.count_disks_of(shard, |it| next.has(it.node)) {
            ..2 => !self.may_be_omitted,
            2 => {
                !keeps_any_of(&self.reconnected) || mutants::active(Mutant::AcceptForgottenProposal)
            }
            _ => true,
        };
        (keeps_enough && !keeps_any_of(&self.omitted)) || mutants::active(Mutant::KeepOmitted)
    }

    /// Whether `next` records each of these omissions for the copies that it removes. A promotion
    /// could otherwise take such a copy for one that has every write from before it left.
    pub fn are_recorded_in(&self, next: &Config) -> bool {
        self.omitted
            .iter()
            .filter_map(|node| next.removed_replica(*node))
            .all(|removed_replica| removed_replica.omitted)
    }
}

impl Config {
    fn count_disks_of(&self, shard: ShardIndex, counts: impl Fn(&Placement) -> bool) -> usize {
        count_disks(self.members_of(shard).filter(counts).map(|it| it.node))
    }

    /// Whether each site has two members of `shard`, so that any three of them span both sites.
    pub fn has_two_a_site(&self, shard: ShardIndex) -> bool {
        Site::BOTH.into_iter().all(|site| self.count_disks_of(shard, |it| it.site == site) >= 2)
    }

    /// Whether all the members of `shard` may go on under this configuration, although some have
    /// accepted `next` and it may be active. See `node/replica/set_aside.rs`.
    pub fn may_outlast(&self, next: &Config, shard: ShardIndex) -> bool {
        let stays_mirrored = self.exposed.is_empty()
            && (next.exposed.is_empty() || mutants::active(Mutant::SetAsideSplit));
        let kept = self.count_disks_of(shard, |it| next.has(it.node));
        let keeps_enough =
            kept >= 3 || !self.has_two_a_site(shard) || mutants::active(Mutant::SetAsidePair);
        self.id.timeline == next.id.timeline && stays_mirrored && keeps_enough
    }

    /// Whether the members that are `kept` could form the next configuration by themselves.
    pub(crate) fn could_go_on_with(&self, kept: impl Fn(NodeId) -> bool) -> bool {
        self.members.iter().all(|member| self.keeps_enough_of(member.shard, &kept))
    }

    pub(super) fn keeps_enough_of(&self, shard: ShardIndex, kept: impl Fn(NodeId) -> bool) -> bool {
        let needed = if self.has_two_a_site(shard) { 2 } else { 1 };
        self.count_disks_of(shard, |it| kept(it.node)) >= needed
    }

    /// Whether the reports show that `kept` hold every acknowledged write. Each shard needs a trusted
    /// member that was not omitted. If it may have been, it needs a second member to stay with it, and
    /// the word of a trusted member or of two others, since only one of those can have an old disk.
    /// A damaged log may have lost its record of an omission, so it counts as one of the two only if
    /// no member is left to hear.
    pub(super) fn is_current_in<'a>(
        &self,
        kept: &[Placement],
        report: impl Fn(NodeId) -> Option<&'a Report>,
    ) -> bool {
        self.members.iter().all(|member| {
            let kept = || kept.iter().filter(|it| it.shard == member.shard);
            let reports = kept().filter_map(|placement| report(placement.node));
            let trusted: SmallVec<_, 4> =
                reports.filter(|it| it.fitness == Fitness::Trusted).collect();
            let is_cleared_by_two = |node| {
                let others =
                    self.members_of(member.shard).filter(|it| !it.node.shares_disk_with(node));
                let reports: SmallVec<_, 4> = others.map(|it| report(it.node)).collect();
                let heard = reports.iter().flatten();
                let clearing =
                    heard.filter(|it| !it.is_out() && !it.omissions.omitted.contains(&node));
                let undamaged =
                    Report::count_disks(clearing.clone().copied().filter(|it| !it.damaged));
                let is_all_heard = reports.iter().all(Option::is_some);
                undamaged >= 2
                    || (undamaged == 1
                        && Report::count_disks(clearing.copied()) >= 2
                        && is_all_heard)
            };
            Report::count_disks(trusted.iter().copied()) >= 2
                || trusted.iter().any(|report| {
                    !report.omissions.may_be_omitted
                        || (count_disks(kept().map(|it| it.node)) >= 2
                            && is_cleared_by_two(report.placement.node))
                        || mutants::active(Mutant::KeepOmitted)
                })
        })
    }
}
