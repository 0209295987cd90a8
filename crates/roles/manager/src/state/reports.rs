//! The latest word from each role, and how old it is.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, SystemTime};

use twinsite_api::sync::wire::{Changes, Report, Run};
use twinsite_api::sync::{DiskUse, GivenUpStatus};
use twinsite_identity::Identity;
use twinsite_protocol::ids::{GatewayId, GroupId, NodeId, Peer, WitnessId};
use twinsite_protocol::status::{CopyStatus, GroupStatus};

use crate::catalog::Group;

/// The time since the manager started.
pub(crate) type Moment = Duration;

/// A report older than this says nothing about the present.
pub(crate) const SILENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct Reports {
    pub(super) nodes: HashMap<NodeId, Account<CopyStatus>>,
    /// What each node keeps of each group from before a promotion.
    given_up: HashMap<NodeId, HashMap<GroupId, GivenUpStatus>>,
    /// The nodes that have said anything of each group, in order of id.
    reporters: HashMap<GroupId, Vec<NodeId>>,
    pub(super) disks: HashMap<NodeId, DiskUse>,
    /// The version of the orders that each node had obeyed before its latest report.
    pub(super) obeyed: HashMap<NodeId, u64>,
    pub(super) witnesses: BTreeMap<WitnessId, Account<GroupStatus>>,
    pub(super) gateways: BTreeMap<GatewayId, Visit>,
    /// As of each one's latest call.
    pub certificates: BTreeMap<Peer, Certificate>,
    /// For each witness, its run and the last notice taken from it.
    pub(super) notices_taken: HashMap<WitnessId, (Run, u64)>,
}

/// All that one node or witness has said of its groups.
pub(super) struct Account<Status> {
    /// None until a whole report has come.
    run: Option<Run>,
    gathered_after: Moment,
    groups: HashMap<GroupId, Status>,
}

pub(crate) struct Certificate {
    pub holder: Identity,
    pub expires: SystemTime,
}

/// A gateway's latest call.
pub(super) struct Visit {
    pub at: Moment,
    pub directory_version: u64,
}

/// What somebody said of a group, which was true at some time after `gathered_after`.
pub(crate) struct Dated<'a, Status> {
    pub status: &'a Status,
    pub gathered_after: Moment,
}

fn is_recent(then: Moment, now: Moment) -> bool {
    now.saturating_sub(then) <= SILENCE
}

impl<Status> Dated<'_, Status> {
    pub(crate) fn is_fresh(&self, now: Moment) -> bool {
        is_recent(self.gathered_after, now)
    }
}

impl<Status> Default for Account<Status> {
    fn default() -> Self {
        Account { run: None, gathered_after: Moment::ZERO, groups: HashMap::new() }
    }
}

impl<Status> Account<Status> {
    pub(super) fn is_from(&self, run: Run) -> bool {
        self.run == Some(run)
    }

    /// Whether the report can be taken, in which case its changes must be merged next. One that
    /// the network held back until a later one came cannot, nor changes to what is not known.
    pub(super) fn admit<News>(&mut self, manager: Run, run: Run, report: &Report<News>) -> bool {
        let stamp = report.gathered_after;
        let admitted = stamp.manager == manager
            && stamp.elapsed > self.gathered_after
            && (report.whole || self.is_from(run));
        if admitted {
            self.run = Some(run);
            self.gathered_after = stamp.elapsed;
            if report.whole {
                self.groups.clear();
            }
        }
        admitted
    }

    /// Returns the groups that it has news of.
    pub(super) fn merge(
        &mut self,
        changes: Changes<Status>,
        group_of: fn(&Status) -> GroupId,
    ) -> Vec<GroupId> {
        for group in &changes.gone {
            self.groups.remove(group);
        }
        let changed = changes.changed.iter().map(group_of).collect();
        self.groups.extend(changes.changed.into_iter().map(|status| (group_of(&status), status)));
        changed
    }

    pub(super) fn is_fresh(&self, now: Moment) -> bool {
        self.run.is_some() && is_recent(self.gathered_after, now)
    }

    fn of(&self, group: GroupId) -> Option<Dated<'_, Status>> {
        self.groups.get(&group).map(|status| Dated { status, gathered_after: self.gathered_after })
    }
}

impl Account<CopyStatus> {
    /// Such news never stops, even when all is idle.
    pub(super) fn differs_only_in_scrub(&self, new: &CopyStatus) -> bool {
        let old = self.groups.get(&new.group);
        old.is_some_and(|old| CopyStatus { scrub: new.scrub, ..old.clone() } == *new)
    }
}

impl Reports {
    pub(crate) fn hears(&self, node: NodeId, now: Moment) -> bool {
        self.nodes.get(&node).is_some_and(|account| account.is_fresh(now))
    }

    pub(crate) fn obeyed_by(&self, node: NodeId) -> u64 {
        self.obeyed.get(&node).copied().unwrap_or_default()
    }

    pub(crate) fn disk(&self, node: NodeId) -> Option<DiskUse> {
        self.disks.get(&node).copied()
    }

    pub(super) fn note_reporter(&mut self, node: NodeId, group: GroupId) {
        let reporters = self.reporters.entry(group).or_default();
        if let Err(index) = reporters.binary_search(&node) {
            reporters.insert(index, node);
        }
    }

    /// Returns the nodes that have said anything of a group that is now deleted.
    pub(super) fn forget(&mut self, group: GroupId) -> Vec<NodeId> {
        self.reporters.remove(&group).unwrap_or_default()
    }

    fn reporters(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        self.reporters.get(&group).into_iter().flatten().copied()
    }

    /// Takes part of a report that has been admitted, and returns the groups that it has news of.
    pub(super) fn merge_given_up(
        &mut self,
        node: NodeId,
        whole: bool,
        changes: Changes<GivenUpStatus>,
    ) -> Vec<GroupId> {
        let kept = self.given_up.entry(node).or_default();
        kept.retain(|group, _| !whole && !changes.gone.contains(group));
        let changed = changes.changed.iter().map(|status| status.group).collect();
        kept.extend(changes.changed.into_iter().map(|status| (status.group, status)));
        changed
    }

    /// What nodes last said that they keep, however long ago, and whether or not they have a seat.
    pub(crate) fn given_up(&self, group: &Group) -> impl Iterator<Item = (NodeId, &GivenUpStatus)> {
        let nodes = self.reporters(group.id);
        nodes.filter_map(|node| Some((node, self.given_up.get(&node)?.get(&group.id)?)))
    }

    pub(crate) fn hears_a_witness(&self, now: Moment) -> bool {
        self.witnesses(now).any(|(_, heard)| heard)
    }

    /// Each witness that has called, and whether it is heard now.
    pub(crate) fn witnesses(&self, now: Moment) -> impl Iterator<Item = (WitnessId, bool)> {
        self.witnesses.iter().map(move |(id, account)| (*id, account.is_fresh(now)))
    }

    pub(crate) fn gateways(&self, now: Moment) -> impl Iterator<Item = (GatewayId, bool)> {
        self.gateways.iter().map(move |(id, visit)| (*id, is_recent(visit.at, now)))
    }

    /// Whether every gateway in reach has this version of the directory.
    pub(crate) fn gateways_have(&self, version: u64, now: Moment) -> bool {
        let mut in_reach = self.gateways.values().filter(|visit| is_recent(visit.at, now));
        in_reach.all(|visit| visit.directory_version >= version)
    }

    /// What the group's nodes last said, however long ago.
    pub(crate) fn copies(&self, group: &Group) -> impl Iterator<Item = Dated<'_, CopyStatus>> {
        group.holders().filter_map(|seat| self.nodes.get(&seat.node)?.of(group.id))
    }

    /// With those of nodes that have no seat.
    pub(crate) fn all_copies(&self, group: GroupId) -> impl Iterator<Item = (NodeId, &CopyStatus)> {
        let copy = move |node| Some((node, self.nodes.get(&node)?.groups.get(&group)?));
        self.reporters(group).filter_map(copy)
    }

    /// The nodes that have no seat, but still held a copy when they last reported.
    pub(crate) fn former(&self, group: &Group) -> impl Iterator<Item = NodeId> {
        let nodes = self.all_copies(group.id).map(|(node, _)| node);
        nodes.filter(|node| group.holders().all(|seat| seat.node != *node))
    }

    /// What the witnesses last said, however long ago.
    pub(crate) fn dockets(&self, group: GroupId) -> impl Iterator<Item = Dated<'_, GroupStatus>> {
        self.witnesses.values().filter_map(move |account| account.of(group))
    }

    /// Of the witnesses heard now, the one that is best placed to decide for the group, with what
    /// it says of it.
    pub(crate) fn witness_in_charge(
        &self,
        group: GroupId,
        now: Moment,
    ) -> Option<(WitnessId, Option<&GroupStatus>)> {
        self.witnesses_by_standing(group, now).into_iter().next()
    }

    /// The witnesses heard now, the best placed first.
    pub(crate) fn witnesses_by_standing(
        &self,
        group: GroupId,
        now: Moment,
    ) -> Vec<(WitnessId, Option<&GroupStatus>)> {
        let heard = self.witnesses.iter().filter(|(_, account)| account.is_fresh(now));
        let mut heard: Vec<_> =
            heard.map(|(id, account)| (*id, account.groups.get(&group))).collect();
        heard.sort_by_key(|(_, status)| {
            std::cmp::Reverse(status.map(|status| {
                (status.config.id, status.waiting_for.is_empty(), status.heard.len())
            }))
        });
        heard
    }
}

#[cfg(test)]
mod tests {
    use twinsite_api::sync::wire::Stamp;

    use super::*;

    const MANAGER: Run = Run(1);

    fn report(manager: Run, seconds: u64, whole: bool) -> Report<()> {
        let gathered_after = Stamp { manager, elapsed: Duration::from_secs(seconds) };
        Report { gathered_after, whole, news: () }
    }

    #[test]
    fn only_reports_that_follow_on_are_admitted() {
        let mut account = Account::<()>::default();
        for (why, run, report, admitted) in [
            ("changes to nothing", 7, report(MANAGER, 1, false), false),
            ("dated by another manager", 7, report(Run(2), 2, true), false),
            ("the first whole one", 7, report(MANAGER, 3, true), true),
            ("changes to it", 7, report(MANAGER, 5, false), true),
            ("overtaken", 7, report(MANAGER, 4, false), false),
            ("changes from a new run", 8, report(MANAGER, 6, false), false),
            ("a new run", 8, report(MANAGER, 7, true), true),
            ("late from the old run", 7, report(MANAGER, 6, true), false),
        ] {
            assert_eq!(account.admit(MANAGER, Run(run), &report), admitted, "{why}");
        }
    }

    #[test]
    fn a_report_is_as_old_as_its_stamp_whenever_it_arrives() {
        let mut account = Account::<()>::default();
        assert!(!account.is_fresh(Duration::ZERO));
        assert!(account.admit(MANAGER, Run(7), &report(MANAGER, 10, true)));
        assert!(account.is_fresh(Duration::from_secs(11)));
        assert!(!account.is_fresh(Duration::from_secs(12)));
    }
}
