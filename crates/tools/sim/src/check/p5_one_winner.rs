//! P5: at most one site goes on, with the whole group, and the other returns errors.

use std::collections::BTreeMap;

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, Peer, Site};
use twinsite_protocol::types::layout::{Placement, Resume, WhenStale};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::time::{LEASE, with_drift};

use super::{Verdict, require};
use crate::agenda::Time;
use crate::evidence::may_be_set_aside;
use crate::evidence::{Evidence, Request, Verb};
use crate::world::{Route, World};

/// Follows the time in which nothing passes between the two sites.
#[derive(Default)]
pub(crate) struct Split {
    since: Option<Time>,
    /// The last write that each group has acknowledged in this split.
    writes: BTreeMap<GroupId, Request>,
}

impl Split {
    /// To be called after every change to the network.
    pub(crate) fn survey(&mut self, world: &World) {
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

    /// A shard that needs both sites answers nothing that is issued in a split. It could do that only on
    /// a lease from before the split, which lasts for as long as its clock stands still. A local read may
    /// rest on one, but only for the lease's true length.
    pub(crate) fn on_success(
        &self,
        world: &World,
        evidence: &Evidence,
        request: &Request,
    ) -> Verdict {
        let is_leased = world.has_local_reads
            && request.verb == Verb::Read
            && self.since.is_some_and(|since| request.issued < since + with_drift(LEASE));
        let mut configs = evidence.membership(request.address.group).since(request.issued);
        let needs_one_site = |config: &Config| {
            config.exposure_of(request.address.shard).is_some() && !config.is_crossed()
        };
        require!(
            !self.spans(request) || is_leased || configs.any(needs_one_site),
            "P5 an answer rested on a lease from before a split",
            "{request}"
        );
        Ok(())
    }

    /// A gateway reaches only its own site's nodes, so it is they that took the write. Only a
    /// promotion may move the group to the other site.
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

/// A configuration that is said to be active, and has not been seen before.
pub(crate) fn on_config(evidence: &Evidence, group: GroupId, config: &Config) -> Verdict {
    let membership = evidence.membership(group);
    let earlier = || membership.reigns.iter().filter(|reign| reign.config.id < config.id);
    let mut placements = earlier().flat_map(|reign| &reign.config.members);
    require!(
        placements.all(|placement| config.has_shard(placement.shard)),
        "P5 a shard is gone",
        "{config:?}"
    );
    // A site holds part of a group only if neither could hold all of it, or if it had no ordered
    // image to lose: it held only part before or nothing ever, or every image of one shard that it left with is harmed,
    // apart from one that was omitted. Or the group takes no writes, which keeps that image.
    let before = || earlier().map(|reign| &reign.config).rev();
    for site in Site::BOTH.into_iter().filter(|it| config.has_site(*it) && !config.is_whole_at(*it))
    {
        let last_in = before().find(|old| old.has_site(site));
        let was_out = before().next().is_some_and(|old| !old.has_site(site));
        let is_sound = |placement: &Placement| !evidence.harmed.contains(&(placement.node, group));
        let has_no_image = |old: &Config, shard| {
            let copies = old.members_of(shard).filter(|placement| placement.site == site);
            let mut sound = copies.filter(is_sound).peekable();
            sound.next_if(|placement| evidence.omitted.contains_key(&(placement.node, group)));
            sound.next().is_none()
        };
        let lost_a_shard = |old: &Config| old.members.iter().any(|it| has_no_image(old, it.shard));
        // With two members a site, the other site may need this one's word that it was not omitted.
        // It may stay for that only if it keeps such a shard, and a shard that it lacks is one that it lost.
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
                || config
                    .absent
                    .iter()
                    .any(|it| it.site == site && config.complements.contains(&it.node))
                || last_in.is_none_or(|old| !old.is_whole_at(site))
                || last_in.is_some_and(|old| was_out && lost_a_shard(old) || may_help(old)),
            "P5 a site has only part of a group",
            "{group:?} {config:?}"
        );
    }
    let newest = membership.newest();
    let namesake = membership.reigns.iter().any(|reign| reign.config.id == config.id);
    let rival = config.id.timeline == newest.id.timeline
        && config.sole_site().is_some_and(|site| newest.sole_site() == Some(site.other()));
    require!(!namesake && !rival, "P5 two winners", "{group:?} {config:?} after {newest:?}");
    Ok(())
}

/// A site that drops out is held, unless one of its nodes has just been told to stop or was full when
/// the change was proposed, and either its hosts can go on or the other site's could not.
pub(crate) fn on_succession(evidence: &Evidence, group: GroupId, new: &Config) -> Verdict {
    let (old, layout) = (evidence.membership(group).newest(), evidence.layout(group));
    for site in Site::BOTH {
        let defeated = new.last_unclean_exit[site.index()] == new.losses[site.index()];
        let leaves = |node| {
            evidence.departures.explains(node, group, new)
                || evidence.full.explains(node, group, new)
        };
        let departed = |placement: &Placement| placement.site == site && leaves(placement.node);
        let holds =
            if layout.resume.is_manual() { old.last_unclean_exit } else { old.order_lost_at };
        let harmless = layout.when_stale == WhenStale::Forward || holds[site.other().index()] > 0;
        let excused =
            harmless && old.members.iter().any(departed) && new.id.timeline == old.id.timeline;
        let dropped_out = old.has_site(site) && !new.has_site(site);
        let promoted =
            new.id.timeline != old.id.timeline && !old.has_site(site) && new.has_site(site);
        require!(
            defeated || excused || !(dropped_out || promoted),
            "P5 a site that lost would not be held",
            "{group:?} {new:?} after {old:?}"
        );
    }
    Ok(())
}

/// A copy has stopped serving by the time the group goes on without it. Where every shard has both sites
/// before and after the change, that is when a member of its shard comes under the change.
pub(crate) fn on_copy(world: &World, evidence: &Evidence, copy: &ReplicaStatus) -> Verdict {
    let newest = evidence.membership(copy.group).newest();
    let copies_on = |it: &Placement| world.copies(it.node).to_vec();
    let is_fellow =
        |it: &ReplicaStatus| (it.group, it.placement.shard) == (copy.group, copy.placement.shard);
    let check = |copy: &ReplicaStatus| {
        if newest.has(copy.placement.node) || copy.state != ReplicaState::Serving {
            return Ok(());
        }
        let may_outlast = |old: &Config| {
            let has_gone_on =
                |it: ReplicaStatus| is_fellow(&it) && it.config.is_some_and(|it| it.id > old.id);
            may_be_set_aside(old, newest, copy.placement.shard)
                && !newest.members.iter().flat_map(copies_on).any(has_gone_on)
        };
        require!(
            copy.config.as_ref().is_some_and(may_outlast),
            "P5 a removed copy still serves",
            "{:?} {:?} under {newest:?}",
            copy.group,
            copy.placement
        );
        Ok(())
    };
    check(copy)?;
    // This copy may be the member that has just come under the change.
    let old = evidence.membership(copy.group).reigns.iter().nth_back(1);
    let removed = old.iter().flat_map(|it| &it.config.members).filter(|it| !newest.has(it.node));
    removed.flat_map(copies_on).filter(is_fellow).try_for_each(|it| check(&it))
}

/// A member has stopped serving by the time the others serve without it.
pub(crate) fn on_omissions(world: &World, copy: &ReplicaStatus) -> Verdict {
    let serves = |it: &ReplicaStatus| it.group == copy.group && it.state == ReplicaState::Serving;
    for node in copy.omitted.iter().filter(|_| serves(copy)) {
        require!(
            !world.copies(*node).iter().any(serves),
            "P5 an omitted member still serves",
            "{:?} {node:?} beside {:?}",
            copy.group,
            copy.placement
        );
    }
    Ok(())
}

/// The hosts of a site that lost get errors, where the group is set that way.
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
    let acknowledged = layout.resume.acknowledged()[site.index()];
    require!(
        configs().any(|config| config.order_lost_at[site.index()] <= acknowledged),
        "P4 a host used images of different moments before the operator let it",
        "{request}"
    );
    Ok(())
}
