//! P5: at most one site goes on, with the whole group, and the other returns errors.

use twinsite_protocol::config::Config;
use twinsite_protocol::ids::{GroupId, Site};
use twinsite_protocol::layout::{Resume, Seat, WhenStale};
use twinsite_protocol::status::{CopyState, CopyStatus};

use super::{Verdict, require};
use crate::evidence::{Evidence, Request};

/// A configuration that is said to be in force, and has not been seen before.
pub(crate) fn on_config(evidence: &Evidence, group: GroupId, config: &Config) -> Verdict {
    let membership = evidence.membership(group);
    let earlier = || membership.reigns.iter().filter(|reign| reign.config.id < config.id);
    let mut seats = earlier().flat_map(|reign| &reign.config.members);
    require!(seats.all(|seat| config.has_shard(seat.shard)), "P5 a shard is gone", "{config:?}");
    // A site holds part of a group only if neither could hold all of it, or if it had no ordered
    // image to lose: it held only part before, or it is returning with a harmed disk.
    let before = || earlier().map(|reign| &reign.config).rev();
    for site in Site::BOTH.into_iter().filter(|it| config.has_site(*it) && !config.is_whole_at(*it))
    {
        let last_in = before().find(|old| old.has_site(site));
        let was_out = before().next().is_some_and(|old| !old.has_site(site));
        let is_harmed = |seat: Seat| evidence.harmed.contains(&(seat.node, group));
        require!(
            config.is_crossed()
                || last_in.is_some_and(|old| !old.is_whole_at(site))
                || was_out && config.seats().filter(|seat| seat.site == site).any(is_harmed),
            "P5 a site has only part of a group",
            "{group:?} {config:?}"
        );
    }
    let newest = membership.newest();
    let namesake = membership.reigns.iter().any(|reign| reign.config.id == config.id);
    let rival = config.id.era == newest.id.era
        && config.sole_site().is_some_and(|site| newest.sole_site() == Some(site.other()));
    require!(!namesake && !rival, "P5 two winners", "{group:?} {config:?} after {newest:?}");
    Ok(())
}

/// A site that drops out is held, unless one of its nodes has just been told to stop or has been full, and either its hosts can
/// go on or the other site's could not.
pub(crate) fn on_succession(evidence: &Evidence, group: GroupId, new: &Config) -> Verdict {
    let (old, layout) = (evidence.membership(group).newest(), evidence.layout(group));
    for site in Site::BOTH {
        let defeated = new.last_defeat[site.index()] == new.losses[site.index()];
        let leaves =
            |node| evidence.departures.has(node, group) || evidence.full.contains_key(&node);
        let departed = |seat: &Seat| seat.site == site && leaves(seat.node);
        let harmless = layout.when_stale == WhenStale::Forward
            || (layout.resume != Resume::Auto && old.last_defeat[site.other().index()] > 0);
        let excused = harmless && old.members.iter().any(departed) && new.id.era == old.id.era;
        let dropped_out = old.has_site(site) && !new.has_site(site);
        let promoted = new.id.era != old.id.era && !old.has_site(site) && new.has_site(site);
        require!(
            defeated || excused || !(dropped_out || promoted),
            "P5 a site that lost would not be held",
            "{group:?} {new:?} after {old:?}"
        );
    }
    Ok(())
}

/// A copy has stopped serving by the time the group goes on without it.
pub(crate) fn on_copy(evidence: &Evidence, copy: &CopyStatus) -> Verdict {
    let (seat, newest) = (copy.seat, evidence.membership(copy.group).newest());
    require!(
        newest.has(seat.node) || copy.state != CopyState::Serving,
        "P5 a removed copy still serves",
        "{:?} {seat:?} under {newest:?}",
        copy.group
    );
    Ok(())
}

/// The hosts of a site that lost get errors, where the group is set that way.
pub(crate) fn on_success(evidence: &Evidence, request: &Request) -> Verdict {
    let (group, site) = (request.address.group, request.site());
    let layout = evidence.layout(group);
    let configs = || evidence.membership(group).since(request.issued);
    require!(
        layout.when_stale == WhenStale::Forward || configs().any(|config| config.has_site(site)),
        "P5 a stale site was not refused",
        "{request}"
    );
    if let Resume::Manual { acknowledged } = layout.resume {
        require!(
            configs().any(|config| config.last_defeat[site.index()] <= acknowledged[site.index()]),
            "P5 a site resumed without the operator",
            "{request}"
        );
    }
    Ok(())
}
