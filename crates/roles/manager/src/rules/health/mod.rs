//! Derives a group's health from the reports.
//!
//! Membership comes from the newest configuration that any process has ever reported, but a copy
//! counts as serving only on a fresh report. So the last report of a dead node never makes a group
//! look healthy.

mod copies;
mod promotion;
mod resync;
#[cfg(test)]
pub(super) mod tests;

use std::collections::BTreeSet;

use twinsite_api::admin::{AtRisk, GroupOptions, GroupState, GroupView, PromotionPlan};
use twinsite_api::sync::DivergedStatus;
use twinsite_api::{Name, words};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::{Placement, Resume, WhenStale};
use twinsite_protocol::types::scrub::Completeness;
use twinsite_protocol::types::status::{
    Exposure, GroupStatus, ReplicaState, ReplicaStatus, Slowness, Wait,
};

use twinsite_protocol::types::version::Version;

use super::{diverged, fences, unlisted, warnings};
use crate::catalog::{Finding, Group, LastKnown};
use crate::clock;
use crate::state::{Fleet, Moment, RateMeter, State};

/// The inputs from which one group's health is derived, at one moment.
pub(crate) struct GroupHealth<'a> {
    fleet: &'a Fleet,
    group: &'a Group,
    last_known: Option<&'a LastKnown>,
    /// The status of each copy whose node's report is fresh.
    copies: Vec<&'a ReplicaStatus>,
    /// The group's status according to the best-placed witness whose report is fresh.
    witness_status: Option<&'a GroupStatus>,
    /// The same according to each further witness, in order of rank.
    other_witnesses: Vec<&'a GroupStatus>,
    in_force: Version,
    /// The nodes that report, if the group comes from a backup and no node has reported a copy.
    missing: Vec<NodeId>,
    /// Each node's diverged extents. Old reports count too, because the extents stay on disk while
    /// a node is down.
    diverged: Vec<(NodeId, &'a DivergedStatus)>,
    meter: Option<&'a RateMeter>,
    /// The sites at which the group served until a moment ago, if it was short of a copy then.
    just_served: &'a [Site],
    now: Moment,
}

pub(crate) fn view(state: &State, group: &Group) -> GroupView {
    view_with_unlisted(state, group, unlisted::volumes(state, group).len())
}

/// For a caller that has already counted the group's unlisted volumes, which is slow.
pub(crate) fn view_with_unlisted(state: &State, group: &Group, unlisted: usize) -> GroupView {
    let health = GroupHealth::of(state, group);
    let mut view = health.view();
    if view.state == GroupState::Degraded
        && state.reconfig_debounce.just_had_all_copies(group.id, state.now)
        && health.only_pauses()
    {
        view.state = GroupState::InSync;
        view.serving_sites =
            Site::BOTH.into_iter().filter(|it| !view.held_sites.contains(it)).collect();
    }
    view.waited_seconds =
        state.reconfig_debounce.has_waited(group.id, &view.waiting_for, state.now).as_secs();
    view.written_elsewhere = state.writers.are_elsewhere(group);
    let holders = || group.holders().map(|it| it.node);
    view.encrypted =
        group.is_encrypted || holders().any(|it| super::encryption::surely_encrypts(state, it));
    view.encryption_unknown_at =
        state.fleet.names(holders().filter(|it| super::encryption::encrypts(state, *it).is_none()));
    view.warnings.extend(super::encryption::warnings(state, group));
    if group.shards().any(|shard| health.has_lost_blocks(shard)) {
        let former = state.reports.former(group).filter(|it| state.reports.hears(*it, state.now));
        view.warnings
            .extend(state.fleet.names(former).iter().map(|it| warnings::keeps_replaced_copy(it)));
    }
    view.warnings.extend(diverged::unsaved_bytes(state, group.id).into_iter().map(
        |(node, bytes)| {
            let is_former = group.holders().all(|it| it.node.disk() != node);
            warnings::keeps_unsaved(&group.name, &state.fleet.name(node), bytes, is_former)
        },
    ));
    if view.state == GroupState::Unavailable && state.is_held_nowhere(group) {
        view.warnings.push(warnings::held_nowhere(&group.name));
    }
    view.warnings.extend(super::rollback::warnings(state, group));
    view.warnings.extend(
        super::room::warnings(state, group).chain(super::schedules::warnings(state, group)),
    );
    view.warnings.extend(state.warnings_of_empty_nodes(group));
    let nodes = group.placements.iter().map(|it| it.node.disk());
    let held_back = BTreeSet::from_iter(nodes.filter(|it| state.failure_detector.holds_back(*it)));
    view.warnings
        .extend(held_back.iter().map(|it| warnings::repair_held_back(&state.fleet.name(*it))));
    match unlisted {
        0 => {}
        count => view.warnings.push(warnings::unlisted_volumes(count)),
    }
    view
}

/// The writes at risk in the current exposure, even if the count is zero. `None` if no shard is
/// exposed.
pub(crate) fn exposure(last_known: &LastKnown) -> Option<AtRisk> {
    let exposed = &last_known.config.exposed;
    let first = exposed.iter().min_by_key(|exposed| exposed.since)?;
    Some(AtRisk {
        site: Some(first.site).filter(|site| exposed.iter().all(|it| it.site == *site)),
        since: clock::rfc3339(first.since),
        writes: last_known.at_risk.writes,
        bytes: last_known.at_risk.bytes,
    })
}

/// The part of [`exposure`] that lies at `site`.
fn exposure_at(last_known: &LastKnown, site: Site) -> Option<AtRisk> {
    let exposed = last_known.config.exposed.iter().filter(|exposed| exposed.site == site);
    let since = clock::rfc3339(exposed.map(|exposed| exposed.since).min()?);
    let Exposure { writes, bytes } = last_known.at_risk_by_site[site.index()];
    let share = AtRisk { site: Some(site), since, writes, bytes };
    exposure(last_known).filter(|whole| whole.site.is_some()).or(Some(share))
}

impl<'a> GroupHealth<'a> {
    pub(crate) fn of(state: &'a State, group: &'a Group) -> GroupHealth<'a> {
        GroupHealth::gathered_after(state, group, Moment::ZERO)
    }

    /// Like [`GroupHealth::of`], but ignores node reports that may have been gathered before
    /// `moment`.
    pub(crate) fn gathered_after(state: &'a State, group: &'a Group, moment: Moment) -> Self {
        let copies = state.reports.copies(group);
        let copies =
            copies.filter(|copy| copy.is_fresh(state.now) && copy.gathered_after >= moment);
        let witnesses = state.reports.witnesses_by_rank(group.id, state.now);
        let mut witnesses = witnesses.into_iter().filter_map(|(_, status)| status);
        let is_unreported =
            group.is_restored() && state.reports.all_copies(group.id).next().is_none();
        let is_missing = |node: &NodeId| is_unreported && state.reports.hears(*node, state.now);
        GroupHealth {
            fleet: &state.fleet,
            group,
            last_known: state.last_known_states.get(&group.id),
            copies: copies.map(|copy| copy.status).collect(),
            witness_status: witnesses.next(),
            other_witnesses: witnesses.collect(),
            in_force: state.versions.in_force.get(),
            missing: group.holders().map(|it| it.node).filter(is_missing).collect(),
            diverged: state.reports.diverged(group).collect(),
            meter: state.meters.get(&group.id),
            just_served: state.reconfig_debounce.just_served(group.id, state.now),
            now: state.now,
        }
    }

    /// Supplies the last known state of a group that the catalog does not list.
    pub(super) fn with_last_known(self, last_known: &'a LastKnown) -> Self {
        GroupHealth { last_known: Some(last_known), ..self }
    }

    pub(crate) fn view(&self) -> GroupView {
        let (group, state, held_sites) = (self.group, self.state(), self.held_sites());
        let is_serving = |site: Site| match state {
            GroupState::Unavailable => self.serves_a_shard_at(site),
            _ => self.is_shown_serving(site),
        };
        let is_forwarded = |site: Site| {
            is_serving(site.other())
                && held_sites.contains(&site.other())
                && self.forwards_from(site)
        };
        let serves_hosts =
            |site: &Site| (is_serving(*site) || is_forwarded(*site)) && !held_sites.contains(site);
        // A count of zero is shown only for an unavailable group, whose survivor may have
        // acknowledged writes that it had no time to report.
        let is_real = |at_risk: &AtRisk| at_risk.writes > 0 || state == GroupState::Unavailable;
        let at_risk = self.last_known.and_then(exposure).filter(is_real);
        let shares = Site::BOTH.into_iter().filter_map(|site| exposure_at(self.last_known?, site));
        let sizes = group.live_volumes().filter_map(|volume| volume.committed);
        let bundles = group.bundles();
        GroupView {
            name: group.name.clone(),
            state,
            serving_sites: Site::BOTH.into_iter().filter(serves_hosts).collect(),
            needs_both_sites: self.config().is_some_and(Config::is_crossed),
            served_volumes: (state == GroupState::Unavailable)
                .then(|| self.served_volumes().cloned().collect()),
            copies: self.copy_views(&bundles),
            at_risk_by_site: shares.filter(|_| at_risk.is_some()).collect(),
            at_risk,
            resync: self.resync(),
            reason: (state != GroupState::InSync || !self.is_arranged()).then(|| self.reason()),
            waiting_for: match state {
                GroupState::Unavailable => self.waiting_for(),
                _ => Vec::new(),
            },
            waited_seconds: 0,
            promotions: match state {
                GroupState::Unavailable => self.promotions(),
                _ => Vec::new(),
            },
            witness_ready: self.witness_is_ready(),
            witness_decides: self.witness_decides(),
            witness_disk_is_slow: (self.witness_status)
                .is_some_and(|it| it.slowness == Some(Slowness::Disk)),
            held_sites,
            unordered: self.is_held_for_order(),
            fenced_volumes: fences::with_fenced_writers(group, &self.copies),
            warnings: self.warnings(),
            diverged_bytes: self.diverged_bytes(),
            priority: group.priority,
            reads: group.reads,
            resync_paused: group.resync_paused,
            limit: group.limit,
            scrub: self.scrub_progress(),
            prefer: group.prefer,
            prefer_auto: group.prefer_auto,
            written_elsewhere: false,
            encrypted: false,
            encryption_unknown_at: Vec::new(),
            options: GroupOptions {
                shards: bundles.among_first(group.options.shards),
                ..group.options
            },
            volumes: group.live_volumes().count(),
            size_bytes: sizes.fold(0, u64::saturating_add),
        }
    }

    /// A witness reports only on its own configuration's members, and its report may be from just before it
    /// admitted a copy.
    pub(crate) fn witness_is_ready(&self) -> bool {
        self.witness_status.is_some_and(|witness| {
            let hears = |it: &Placement| witness.heard.contains(&it.node);
            let mut staying =
                witness.config.members.iter().filter(|it| self.is_member(it.node)).peekable();
            let keeps_up = staying.peek().is_some() && staying.all(hears);
            let has_admitted = |it: &Placement| keeps_up && !witness.config.has(it.node);
            let mut servers = self.group.holders().filter(|it| self.is_in_service(**it));
            witness.is_ready() && servers.all(|it| hears(it) || has_admitted(it))
        })
    }

    pub(crate) fn witness_decides(&self) -> bool {
        self.witness_status.is_some_and(GroupStatus::is_ready)
    }

    pub(crate) fn state(&self) -> GroupState {
        if !Site::BOTH.into_iter().any(|site| self.is_shown_serving(site)) {
            GroupState::Unavailable
        } else if self.has_all_copies() {
            GroupState::InSync
        } else if self.config().is_none_or(|config| config.exposed.is_empty()) {
            GroupState::Degraded
        } else if self.resync().is_some() {
            GroupState::Resyncing
        } else {
            GroupState::SingleSite
        }
    }

    /// Whether every wanted copy reports that it serves, under a configuration with exactly the
    /// wanted members and preferred site.
    pub(crate) fn is_fully_in_sync(&self) -> bool {
        let is_wanted = |config: &Config| {
            config.members.len() == self.group.placements.len()
                && config.prefer == self.group.prefer
        };
        self.group.founded
            && self.is_arranged()
            && self.copies.iter().all(|it| it.config.as_ref().is_some_and(is_wanted))
    }

    /// Whether every wanted copy is in sync, no move is under way, and the wanted preferred site is
    /// active.
    fn is_arranged(&self) -> bool {
        self.group.placements.iter().all(|placement| self.is_in_sync(*placement))
            && !self.group.is_moving()
            && self.has_wanted_preference()
    }

    pub(crate) fn has_wanted_preference(&self) -> bool {
        self.config().is_none_or(|config| config.prefer == self.group.prefer)
    }

    /// Whether each shard has enough copies in sync at each site. A copy that is being replaced
    /// counts while it is in sync.
    pub(crate) fn has_all_copies(&self) -> bool {
        let wanted = usize::from(self.group.options.copies_per_site);
        let in_sync = |shard, site| self.holders(shard, site).filter(|it| self.is_in_sync(*it));
        let is_full =
            |shard| Site::BOTH.into_iter().all(|site| in_sync(shard, site).count() >= wanted);
        self.group.shards().all(is_full)
    }

    /// Whether each shard has enough whole members at each site, though some wait for a view to open.
    fn only_pauses(&self) -> bool {
        let is_current = |it: &Placement| {
            let is_able = |copy: &ReplicaStatus| {
                matches!(copy.state, ReplicaState::Serving | ReplicaState::Waiting(Wait::Witness | Wait::Members(_)))
// Its report is from before its admission.
|| copy.state == ReplicaState::Out && copy.config.as_ref().is_none_or(|config| !config.has(it.node))
            };
            self.is_member(it.node)
                && self.is_whole(it.node)
                && self.copy(it.node).is_some_and(is_able)
        };
        let wanted = usize::from(self.group.options.copies_per_site);
        self.group.shards().all(|shard| {
            Site::BOTH
                .into_iter()
                .all(|site| self.holders(shard, site).filter(is_current).count() >= wanted)
        })
    }

    fn holders(&self, shard: ShardIndex, site: Site) -> impl Iterator<Item = Placement> {
        self.group.holders().copied().filter(move |it| (it.shard, it.site) == (shard, site))
    }

    fn in_service(&self, shard: ShardIndex, site: Site) -> usize {
        self.holders(shard, site).filter(|placement| self.is_in_service(*placement)).count()
    }

    /// Whether the node is up, and nothing is known to be wrong with its disk.
    pub(crate) fn is_up_with_working_disk(&self, node: NodeId) -> bool {
        self.copy(node).is_some_and(|copy| copy.state != ReplicaState::Waiting(Wait::Disk))
    }

    /// Whether a member of `shard` has blocks that no member can read.
    pub(crate) fn has_lost_blocks(&self, shard: ShardIndex) -> bool {
        let mut members = self.copies.iter().filter(|copy| self.is_member(copy.placement.node));
        members.any(|copy| copy.placement.shard == shard && copy.lost_blocks > 0)
    }

    /// Whether every shard has a copy in service, at one site or the other.
    pub(crate) fn serves(&self) -> bool {
        self.group.founded && self.group.shards().all(|shard| self.is_served(shard))
    }

    fn is_served(&self, shard: ShardIndex) -> bool {
        Site::BOTH.into_iter().any(|site| self.in_service(shard, site) > 0)
    }

    /// Whether the node has no copy of the group, or its shard has one in sync on another node.
    pub(crate) fn does_without(&self, node: NodeId) -> bool {
        let members = self.config().into_iter().flat_map(|config| &config.members);
        let copies = self.group.holders().chain(members);
        copies.filter(|copy| copy.node.disk() == node).all(|copy| self.is_in_sync_without(copy))
    }

    /// Whether each shard has a copy in sync, at one site or the other.
    pub(crate) fn has_every_shard_in_sync(&self) -> bool {
        let has = |shard| self.group.holders().any(|it| it.shard == shard && self.is_in_sync(*it));
        self.group.shards().all(has)
    }

    /// Whether the copy's shard is in sync on another node.
    pub(crate) fn is_in_sync_without(&self, copy: &Placement) -> bool {
        let mut others = self.group.holders().filter(|it| it.shard == copy.shard);
        others.any(|other| !other.node.shares_disk_with(copy.node) && self.is_in_sync(*other))
    }

    /// Whether the hosts at `site` may use the other site's members, and the link to those works.
    fn forwards_from(&self, site: Site) -> bool {
        let is_there =
            |node: &NodeId| self.group.holders().any(|it| (it.node, it.site) == (*node, site));
        let mut servers = self.copies.iter().filter(|it| self.is_in_service(it.placement));
        self.group.options.when_stale == WhenStale::Forward
            && servers.any(|it| it.within_reach.iter().any(is_there))
    }

    fn serves_a_shard_at(&self, site: Site) -> bool {
        self.group.shards().any(|shard| self.in_service(shard, site) > 0)
    }

    /// One of the copies in service, if the group serves.
    pub(crate) fn server(&self) -> Option<NodeId> {
        let placement = self.group.holders().find(|placement| self.is_in_service(**placement))?;
        self.serves().then_some(placement.node)
    }

    /// Returns a copy that serves its own shard and that `witness` does not hear, even if the group
    /// as a whole is unavailable.
    pub(crate) fn server_unheard_by(&self, witness: Option<&GroupStatus>) -> Option<NodeId> {
        let servers = self.group.holders().filter(|placement| self.is_in_service(**placement));
        servers
            .map(|placement| placement.node)
            .find(|node| witness.is_none_or(|it| !it.heard.contains(node)))
    }

    /// Whether every shard has a copy in service at the site, even if its hosts are held. If the
    /// group serves although neither site has every shard, it serves at both.
    pub(crate) fn serves_at(&self, site: Site) -> bool {
        let has_all = |site| self.group.shards().all(|shard| self.in_service(shard, site) > 0);
        self.serves() && (has_all(site) || !has_all(site.other()))
    }

    /// The volumes whose own shard has a copy in service, whatever has become of the other shards.
    fn served_volumes(&self) -> impl Iterator<Item = &'a Name> {
        let shards: Vec<_> = self.group.shards().filter(|shard| self.is_served(*shard)).collect();
        let volumes = self.group.live_volumes().filter(move |it| shards.contains(&it.spec.shard));
        volumes.map(|volume| &volume.name)
    }

    /// Names the volumes that hosts can still use, if the group as a whole is out of service.
    fn partial_service(&self) -> Option<String> {
        if self.serves() {
            return None;
        }
        let served: Vec<_> = self.served_volumes().map(Name::as_str).collect();
        let (count, total) = (served.len(), self.group.live_volumes().count());
        let names = words::some_of(served);
        (count > 0).then(|| format!("{count} of {total} volumes still served: {names}"))
    }

    /// Like [`GroupHealth::serves_at`], but ignores the brief pause of a reconfiguration. It is for
    /// display only, and commands must not rely on it.
    fn is_shown_serving(&self, site: Site) -> bool {
        self.serves_at(site) || self.is_reconfiguring_at(site)
    }

    /// Whether the group stopped serving at `site` only a moment ago, and all its members are
    /// reporting and able to continue.
    fn is_reconfiguring_at(&self, site: Site) -> bool {
        let is_able = |copy: &ReplicaStatus| {
            !matches!(copy.state, ReplicaState::Waiting(Wait::Disk | Wait::Promotion))
        };
        self.just_served.contains(&site)
            && !self.serves()
            && self.config().is_some_and(|config| {
                config.sole_site().is_none_or(|sole| sole == site)
                    && config
                        .members
                        .iter()
                        .all(|placement| self.copy(placement.node).is_some_and(is_able))
            })
    }

    /// Describes everything that keeps the group from being in sync as wanted.
    pub(crate) fn reason(&self) -> String {
        let nodes = self.group.first_placements().map(|first| self.group.placements_on(first.node));
        let placements = nodes.map(|lanes| self.worst_of(lanes)).filter(|it| !self.is_in_sync(*it));
        let describe_condition = |placement: Placement| {
            format!("{} {}", self.fleet.name(placement.node), self.describe_condition(placement))
        };
        let creating = (!self.group.founded).then(|| "it is being created".to_owned());
        let leaving = BTreeSet::from_iter(self.group.vacating.iter().map(|it| it.node.disk()));
        let leaving = leaving.into_iter().map(|node| match self.group.is_placed_on(node) {
            true => format!("{} moves its copy to another core", self.fleet.name(node)),
            false => format!("{} is being replaced", self.fleet.name(node)),
        });
        let preference = (!self.has_wanted_preference())
            .then(|| format!("its preference for site {} is not in force yet", self.group.prefer));
        let crossed = (self.config().is_some_and(Config::is_crossed))
            .then(|| "each site has only some of its shards".to_owned());
        let held = (self.config().is_some_and(Config::holds_writes))
            .then(|| "it takes no writes, which would spoil a site's ordered image".to_owned());
        let parts = creating.into_iter().chain(self.partial_service()).chain(crossed).chain(held);
        let parts = parts.chain(placements.map(describe_condition)).chain(leaving);
        let plans = self.promotions();
        let older = plans.iter().flat_map(PromotionPlan::older_images).map(ToString::to_string);
        let older = BTreeSet::from_iter(older);
        let parts: Vec<_> = parts.chain(older).chain(preference).collect();
        if parts.is_empty() { "all its copies serve".to_owned() } else { parts.join("; ") }
    }

    fn config(&self) -> Option<&'a Config> {
        self.last_known.map(|last_known| &last_known.config)
    }

    fn is_member(&self, node: NodeId) -> bool {
        self.config().is_none_or(|config| config.has(node))
    }

    fn copy(&self, node: NodeId) -> Option<&'a ReplicaStatus> {
        self.copies.iter().copied().find(|copy| copy.placement.node == node)
    }

    /// Whether the copy serves, and knows of no block that it lacks and that another member may have.
    pub(crate) fn is_in_sync(&self, placement: Placement) -> bool {
        self.is_in_service(placement) && self.is_whole(placement.node)
    }

    fn is_whole(&self, node: NodeId) -> bool {
        self.copy(node).is_none_or(|copy| copy.completeness == Completeness::Whole)
    }

    pub(crate) fn is_in_service(&self, placement: Placement) -> bool {
        self.config().is_some_and(|newest| newest.has(placement.node))
            && self.copy(placement.node).is_some_and(|copy| copy.state == ReplicaState::Serving)
    }

    pub(crate) fn diverged_bytes(&self) -> u64 {
        diverged::bytes(self.diverged.iter().flat_map(|(_, status)| &status.sets))
    }

    fn warnings(&self) -> Vec<String> {
        let name = |node| self.fleet.name(node);
        let mut findings = Vec::<(NodeId, Finding)>::new();
        for copy in &self.copies {
            let node = copy.placement.node.disk();
            for finding in Finding::of(copy) {
                if !findings.iter_mut().any(|(at, sum)| *at == node && sum.absorb(finding)) {
                    findings.push((node, finding));
                }
            }
        }
        let describe = |(node, finding)| warnings::describe(&self.group.name, &name(node), finding);
        let problems = self.diverged.iter().filter_map(|(node, status)| {
            Some(warnings::cannot_save(&name(*node), status.trouble.as_ref()?))
        });
        findings.into_iter().map(describe).chain(BTreeSet::from_iter(problems)).collect()
    }

    /// Whether the hosts of a site are held because a promotion has joined images of different moments.
    pub(crate) fn is_held_for_order(&self) -> bool {
        let resume = Resume::new(false, self.group.acknowledged);
        self.config().is_some_and(|config| Site::BOTH.iter().any(|it| config.holds(*it, resume)))
    }

    pub(crate) fn held_sites(&self) -> Vec<Site> {
        let is_held =
            |site: &Site| self.config().is_some_and(|it| it.holds(*site, self.group.resume()));
        Site::BOTH.into_iter().filter(is_held).collect()
    }
}
