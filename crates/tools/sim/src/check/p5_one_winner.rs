//! P5: after a split at most one site continues, with the whole group, and the other returns
//! errors.
//!
//! The checks look at the writes that are acknowledged during a split, and at each new
//! configuration.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::membership::{Announcement, Report};
use twinsite_protocol::types::config::{Config, ConfigId};
use twinsite_protocol::types::disk_state::DiskState;
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::layout::{Placement, Resume, WhenStale};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::{Verdict, require};
use crate::event_queue::Time;
use crate::evidence::{Evidence, Request};
use crate::world::{Route, World};

/// Tracks the period in which no traffic passes between the two sites.
#[derive(Default)]
pub(crate) struct Split {
    since: Option<Time>,
    /// The last write that each group has acknowledged in this split.
    writes: BTreeMap<GroupId, Request>,
}

impl Split {
    /// Updates the state of the split. It must be called after every change to the network.
    pub(crate) fn on_network_change(&mut self, world: &World) {
        let peers = |site| world.topology.peers_at(Some(site));
        let routes =
            peers(Site::A).flat_map(|from| peers(Site::B).map(move |to| Route { from, to }));
        let mut used =
            routes.filter(|it| matches!(it.from, Peer::Node(_)) || matches!(it.to, Peer::Node(_)));
        if used.all(|route| world.is_cut(route) && world.is_cut(route.back())) {
            self.since.get_or_insert(world.now);
        } else {
            *self = Split::default();
        }
    }

    /// Whether nothing has passed between the sites since `write` was issued.
    pub(crate) fn spans(&self, write: &Request) -> bool {
        self.since.is_some_and(|since| since <= write.issued)
    }

    /// Checks that all writes in a split are acknowledged at the same site, unless a promotion came
    /// between them. In a split a gateway reaches only its own site's nodes, so the gateway's site
    /// is the site that took the write.
    pub(crate) fn on_acknowledgement(&mut self, evidence: &Evidence, write: &Request) -> Verdict {
        let group = write.address.group;
        if !self.spans(write) {
            return Ok(());
        }
        let timeline_began = evidence.membership(group).timeline_began();
        if let Some(last) = self.writes.insert(group, *write) {
            require!(
                last.site() == write.site() || last.issued < timeline_began,
                "P5 both sites took writes in a split",
                "{last} and {write}"
            );
        }
        Ok(())
    }
}

/// Follows what the witnesses are told, to see that none needs both sites where one would do.
#[derive(Default)]
pub(crate) struct Crossings {
    reports: BTreeMap<(WitnessId, NodeId, GroupId), Report>,
    /// A proposal is judged when it is first announced.
    judged: BTreeSet<(GroupId, ConfigId)>,
}

impl Crossings {
    /// A witness that is saving may have decided already, and announces that only afterwards.
    pub(crate) fn on_report(
        &mut self,
        world: &World,
        witness: WitnessId,
        group: GroupId,
        report: Report,
    ) {
        let key = (witness, report.placement.node, group);
        match world.has_saved_all(witness) {
            true => self.reports.insert(key, report),
            false => self.reports.remove(&key),
        };
    }

    pub(crate) fn forget(&mut self, witness: WitnessId, node: NodeId) {
        self.reports.retain(|(to, from, _), _| (*to, *from) != (witness, node));
    }

    /// A site could have gone on alone if it had every shard, and all its members answered the health
    /// check as trusted members that are staying and cannot have been omitted.
    pub(crate) fn on_proposal(
        &mut self,
        evidence: &Evidence,
        group: GroupId,
        announcement: &Announcement,
    ) -> Verdict {
        let Announcement {
            term,
            health_check,
            active_config: Some(base),
            proposal: Some(proposal),
            ..
        } = announcement
        else {
            return Ok(());
        };
        let is_new = self.judged.insert((group, proposal.id));
        let status = evidence.witness_report(group, term.witness);
        let is_able = |placement: &Placement| {
            status.is_some_and(|status| status.heard.contains(&placement.node))
                && self.reports.get(&(term.witness, placement.node, group)).is_some_and(|report| {
                    (report.promised, report.answered) == (Some(*term), *health_check)
                        && report.active_config.as_ref() == Some(base)
                        && report.disk_state == DiskState::Trusted
                        && !report.shutting_down
                        && !report.omissions.may_be_omitted
                })
        };
        let could_go_on = |site| {
            base.is_whole_at(site) && base.members.iter().filter(|it| it.site == site).all(is_able)
        };
        require!(
            !is_new
                || proposal.id.timeline != base.id.timeline
                || !Site::BOTH.into_iter().any(could_go_on),
            "P5 a group needs both sites although one was whole",
            "{group:?} {proposal:?} after {base:?}"
        );
        Ok(())
    }
}

/// Checks a configuration the first time that any process reports it as active. It must keep every
/// shard, must not leave a site with part of the group without cause, and must not conflict with a
/// configuration already seen.
pub(crate) fn on_config(evidence: &Evidence, group: GroupId, config: &Config) -> Verdict {
    let membership = evidence.membership(group);
    let earlier = || membership.configs.iter().filter(|active| active.config.id < config.id);
    let mut placements = earlier().flat_map(|active| &active.config.members);
    require!(
        placements.all(|placement| config.has_shard(placement.shard)),
        "P5 a shard is gone",
        "{config:?}"
    );
    // A site may hold only part of a group if neither site can hold all of it, or if the site had
    // no complete image to lose. The second is so if it held only part before, or if, for one
    // shard, each of its replicas is damaged, apart from one that was omitted.
    let before = || earlier().map(|active| &active.config).rev();
    for site in Site::BOTH.into_iter().filter(|it| config.has_site(*it) && !config.is_whole_at(*it))
    {
        let last_in = before().find(|old| old.has_site(site));
        let was_out = before().next().is_some_and(|old| !old.has_site(site));
        let is_sound = |placement: &Placement| !evidence.damaged.contains(&(placement.node, group));
        let has_no_image = |old: &Config, shard| {
            let replicas = old.members_of(shard).filter(|placement| placement.site == site);
            let mut sound = replicas.filter(is_sound).peekable();
            sound.next_if(|placement| evidence.omitted.contains_key(&(placement.node, group)));
            sound.next().is_none()
        };
        let lost_a_shard = |old: &Config| old.members.iter().any(|it| has_no_image(old, it.shard));
        // With two members a site, the other site may need a member here to confirm that it was not
        // omitted. This site may stay for that purpose only if it keeps such a shard, and if it has
        // really lost a shard that it lacks.
        let may_help = |old: &Config| {
            let here = || config.members.iter().filter(|placement| placement.site == site);
            let is_lost = |shard| {
                here().all(|placement| placement.shard != shard) && has_no_image(old, shard)
            };
            here().any(|placement| old.has_two_a_site(placement.shard))
                && old.members.iter().any(|placement| is_lost(placement.shard))
        };
        require!(
            config.is_crossed()
                || last_in.is_some_and(|old| !old.is_whole_at(site))
                || last_in.is_some_and(|old| was_out && lost_a_shard(old) || may_help(old)),
            "P5 a site has only part of a group",
            "{group:?} {config:?}"
        );
    }
    let newest = membership.newest();
    let namesake = membership.configs.iter().any(|active| active.config.id == config.id);
    let rival = config.id.timeline == newest.id.timeline
        && config.sole_site().is_some_and(|site| newest.sole_site() == Some(site.other()));
    require!(!namesake && !rival, "P5 two winners", "{group:?} {config:?} after {newest:?}");
    Ok(())
}

/// Checks that a site which drops out is recorded as having exited uncleanly, so that manual resume
/// would hold its hosts back.
///
/// A clean exit is allowed if one of the site's nodes was shutting down or full when the change was
/// proposed. In addition, either the site's hosts must be forwarded, or the other site must have an
/// unclean exit on record under manual resume.
pub(crate) fn on_config_change(evidence: &Evidence, group: GroupId, new: &Config) -> Verdict {
    let (old, layout) = (evidence.membership(group).newest(), evidence.layout(group));
    for site in Site::BOTH {
        let exited_uncleanly = new.last_unclean_exit[site.index()] == new.losses[site.index()];
        let leaves = |node| {
            evidence.shutdowns.explains(node, group, new)
                || evidence.full.explains(node, group, new)
        };
        let is_leaving = |placement: &Placement| placement.site == site && leaves(placement.node);
        let may_exit_cleanly = layout.when_stale == WhenStale::Forward
            || (layout.resume != Resume::Auto && old.last_unclean_exit[site.other().index()] > 0);
        let excused = may_exit_cleanly
            && old.members.iter().any(is_leaving)
            && new.id.timeline == old.id.timeline;
        let dropped_out = old.has_site(site) && !new.has_site(site);
        let promoted =
            new.id.timeline != old.id.timeline && !old.has_site(site) && new.has_site(site);
        require!(
            exited_uncleanly || excused || !(dropped_out || promoted),
            "P5 a site that lost would not be held",
            "{group:?} {new:?} after {old:?}"
        );
    }
    Ok(())
}

/// Checks that a replica has stopped serving by the time the group continues without it.
pub(crate) fn on_replica_status(evidence: &Evidence, replica: &ReplicaStatus) -> Verdict {
    let (placement, newest) = (replica.placement, evidence.membership(replica.group).newest());
    require!(
        newest.has(placement.node) || replica.state != ReplicaState::Serving,
        "P5 a removed copy still serves",
        "{:?} {placement:?} under {newest:?}",
        replica.group
    );
    Ok(())
}

/// Checks that a successful request was allowed by the group's settings. Hosts at a stale site must
/// get errors if the group refuses to forward, or if the operator has yet to resume that site.
pub(crate) fn on_success(evidence: &Evidence, request: &Request) -> Verdict {
    let (group, site) = (request.address.group, request.site());
    let layout = evidence.layout(group);
    let configs = || evidence.membership(group).since(request.issued);
    require!(
        layout.when_stale == WhenStale::Forward
            || configs().any(|config| config.is_whole_at(site) || config.is_crossed()),
        "P5 a stale site was not refused",
        "{request}"
    );
    if let Resume::Manual { acknowledged } = layout.resume {
        require!(
            configs()
                .any(|config| config.last_unclean_exit[site.index()] <= acknowledged[site.index()]),
            "P5 a site resumed without the operator",
            "{request}"
        );
    }
    Ok(())
}
