//! Decides whether a name that the catalog does not list may be given to a new volume.
//!
//! The catalog may be old, and a gateway that is given a name for a new volume serves zeros in place
//! of the volume that had it. The nodes reveal a forgotten volume only once they have reported.
//! So no name is given out until a current copy of every group has been heard. The gateways'
//! directories add the names that the reports cannot show.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use twinsite_api::Name;
use twinsite_api::admin::AdminState;
use twinsite_api::sync::Listing;
use twinsite_protocol::types::ids::{GroupId, NodeId, Site, VolumeId};

use super::unlisted;
use crate::catalog::{Group, Volume};
use crate::error::Error;
use crate::state::State;

/// Fails if the name has the form `PREFIX-ID`, which the manager gives to what it knows only by its id.
pub(crate) fn require_not_reserved(name: &Name, prefix: &str, digits: usize) -> Result<(), Error> {
    match name.is_made_from_id(prefix, digits) {
        true => Err(Error::Malformed(format!(
            "nothing was changed: only the manager gives names such as {name}, so choose another"
        ))),
        false => Ok(()),
    }
}

/// Fails if one of the names may belong to a volume that the catalog lacks, or has under another.
pub(crate) fn require_unused<'a>(
    state: &State,
    names: impl Iterator<Item = &'a Name>,
) -> Result<(), Error> {
    require_free_for(state, None, names)
}

/// Likewise, but a volume that exists may take the name which the gateways have for it.
pub(crate) fn require_free_for<'a>(
    state: &State,
    volume: Option<VolumeId>,
    names: impl Iterator<Item = &'a Name>,
) -> Result<(), Error> {
    unlisted::require_none(state)?;
    if needs_a_gateway(state) {
        // A leader without its catalog refuses the gateways' calls.
        return Err(match state.catalog_health.is_leadership_unconfirmed {
            true => Error::CatalogDown,
            false => Error::NamesUnknown,
        });
    }
    if let Some(volume) = nameless(state).first() {
        return Err(Error::NameLost(volume.name.clone()));
    }
    let names = BTreeSet::from_iter(names);
    for group in state.wanted.groups() {
        for other in group.volumes.iter().filter(|it| Some(it.spec.id) != volume) {
            if let Some(name) = other.former_names.iter().find(|it| names.contains(it)) {
                let [name, volume, group] = [name, &other.name, &group.name].map(Name::clone);
                return Err(Error::NameNotYetFree { name, volume, group });
            }
        }
    }
    let is_rival = |it: &Listing| Some(it.address.volume) != volume && may_exist(state, it);
    match names.into_iter().find(|name| state.directories.called(name).any(is_rival)) {
        Some(name) => Err(Error::NameAtGateway(name.clone())),
        None => match needed_node(state) {
            Some(_) if state.catalog_health.is_leadership_unconfirmed => Err(Error::CatalogDown),
            Some(node) => Err(Error::NamesUnheard(state.fleet.name(node))),
            None => Ok(()),
        },
    }
}

/// A node that has yet to report, and that may be the only one to reveal a forgotten volume.
pub(crate) fn needed_node(state: &State) -> Option<NodeId> {
    if let Some(node) = unheard_at_both_sites(state) {
        return Some(node);
    }
    let groups = state.wanted.groups().map(|group| group.id).chain(state.reports.groups());
    let groups = groups.filter(|id| !state.is_deleted(*id) && !state.wanted.is_abandoned(*id));
    groups.filter(|id| !state.disregarded.contains_key(id)).find_map(|id| unheard_copy(state, id))
}

/// The groups that no gateway and no node has, and for which [`needed_node`] waits only because a
/// witness names members that are not known to exist. A thief can leave such a record.
pub(crate) fn known_only_to_witnesses(state: &State) -> BTreeSet<GroupId> {
    let mut groups = BTreeSet::from_iter(state.reports.groups());
    state.directories.listings().for_each(|it| _ = groups.remove(&it.address.group));
    unlisted::groups(state).iter().for_each(|it| _ = groups.remove(&it.group.id));
    groups.retain(|id| {
        let has_record = state.wanted.get(*id).is_some()
            || state.wanted.is_abandoned(*id)
            || state.orders.deleted_volumes(*id).is_some()
            || state.disregarded.contains_key(id);
        !has_record
            && state.reports.all_copies(*id).next().is_none()
            && unheard_copy(state, *id).is_some()
    });
    groups
}

/// A node that has yet to report, if each site has one. Every group has copies at both sites, so the
/// nodes of either reveal all the groups.
pub(crate) fn unheard_at_both_sites(state: &State) -> Option<NodeId> {
    let unheard_at = |site| {
        let mut nodes = state.fleet.present();
        nodes.find(|node| node.site == site && !is_accounted_for(state, node.id))
    };
    unheard_at(Site::B).and(unheard_at(Site::A)).map(|node| node.id)
}

/// A node that has yet to report, and that may be the only one to reveal a forgotten group. No
/// witness can rule that out, because its folder may be as old as the catalog, or empty.
pub(crate) fn may_hide_a_group(state: &State) -> Option<NodeId> {
    unheard_at_both_sites(state).or_else(|| unheard_in_directories(state).next())
}

/// The nodes that have yet to report, and on which a gateway has a group that the catalog lacks and
/// that no node is heard to serve. The nodes that are heard may have lost their disks.
pub(crate) fn unheard_in_directories(state: &State) -> impl Iterator<Item = NodeId> {
    let is_forgotten = |id| {
        state.wanted.get(id).is_none() && !state.is_deleted(id) && !state.was_deleted_empty(id)
    };
    let listings = state.directories.listings().filter(move |it| is_forgotten(it.address.group));
    let unserved = listings.flat_map(|it| {
        let serving = || state.reports.serving_copies(it.address.group);
        let is_served = move |shard| serving().any(|copy| copy.placement.shard == shard);
        it.placements.iter().filter(move |placement| !is_served(placement.shard))
    });
    let nodes = unserved.map(|placement| placement.node);
    nodes.filter(|node| state.fleet.get(*node).is_some() && !is_accounted_for(state, *node))
}

/// A copy that is not in service may have missed a volume, so a shard that has been reported by no
/// other kind needs the reports of all its members.
fn unheard_copy(state: &State, group: GroupId) -> Option<NodeId> {
    let config = state.config(group).or_else(|| state.reports.newest_config(group));
    let members = config.into_iter().flat_map(|config| &config.members);
    let holders = state.wanted.get(group).into_iter().flat_map(Group::holders);
    let mut unheard = members.chain(holders).filter(|it| !is_accounted_for(state, it.node));
    let is_known =
        |shard| state.reports.serving_copies(group).any(|copy| copy.placement.shard == shard);
    unheard.find(|it| !is_known(it.shard)).map(|it| it.node)
}

fn is_accounted_for(state: &State, node: NodeId) -> bool {
    state.reports.has_heard(node) || state.fleet.duty(node) == AdminState::Removed
}

/// Whether only a gateway could tell which names are in use, and none has.
pub(crate) fn needs_a_gateway(state: &State) -> bool {
    let mut volumes = state.wanted.groups().flat_map(|group| &group.volumes);
    state.directories.are_unknown()
        && (!state.has_heard_all_nodes() || volumes.any(has_lost_its_name))
}

/// A name that its log has is one that the operator has chosen, whatever its form.
fn has_lost_its_name(volume: &Volume) -> bool {
    volume.name == unlisted::volume_name(volume.spec.id) && !volume.has_logged_name()
}

/// The volumes that were adopted under their ids, and whose own names no gateway has told this
/// manager. A gateway that is down may serve one of them under any name.
pub(crate) fn nameless(state: &State) -> Vec<&Volume> {
    let directories = LazyCell::new(|| state.directories.by_volume());
    let is_nameless = |volume: &&Volume| {
        !volume.name_is_given_up
            && has_lost_its_name(volume)
            && !directories.has_name(volume.spec.id, &volume.name)
    };
    state.wanted.groups().flat_map(|group| &group.volumes).filter(is_nameless).collect()
}

/// A gateway keeps the name of a volume whose deletion or renaming it has missed. Such a volume is known to be
/// gone if the catalog records that, or if every node has reported and none has revealed it.
fn may_exist(state: &State, listing: &Listing) -> bool {
    let (group, id) = (state.wanted.get(listing.address.group), listing.address.volume);
    // A renaming shuts out each gateway that has missed it.
    let may_be_served = |it: &Volume| {
        !it.has_logged_name() && it.fence.revoked.last_renaming() <= listing.revoked.last_renaming()
    };
    let is_kept = |group: &Group| {
        group.ignored.contains(&id)
            || group.live_volumes().any(|it| it.spec.id == id && may_be_served(it))
    };
    if group.is_some_and(is_kept) {
        return true;
    }
    let is_deleted = state.is_deleted(listing.address.group)
        || group.is_some_and(|group| group.volumes.iter().any(|it| it.spec.id == id))
        || group.is_some_and(|group| group.deleted_volumes.iter().any(|it| it.0 == id));
    // The catalog may have forgotten the volume's nodes too.
    let all_have_reported = state.has_heard_all_nodes()
        && listing.placements.iter().all(|placement| is_accounted_for(state, placement.node));
    !is_deleted && !all_have_reported
}

#[test]
fn a_gateway_that_has_missed_a_forgotten_renaming_keeps_no_name_in_use() {
    use twinsite_protocol::gateway::VolumeAddress;

    let name = |it: &str| it.parse::<Name>().unwrap();
    let mut group = Group::new(name("g"), Site::A, Default::default(), Vec::new());
    let (id, shard) = (group.id, twinsite_protocol::types::ids::ShardIndex(0));
    let volume = group.add_volume(name("v"), shard, 512);
    let listing = |volume: &Volume| Listing {
        pass: None,
        address: VolumeAddress { group: id, shard, volume: volume.spec.id },
        placements: Vec::new(),
        revision: 1,
        hosts: Default::default(),
        revoked: volume.fence.revoked.clone(),
        limits: Default::default(),
        logged_name: None,
        namespace: None,
        admissions: Default::default(),
    };
    let stale = listing(volume);
    volume.rename(name("w"), twinsite_protocol::types::version::Version::NEWEST);
    volume.name = unlisted::volume_name(volume.spec.id);
    let (current, mut state) = (listing(volume), State::new(Vec::new(), Vec::new()));
    state.apply(group.into());
    assert_eq!([stale, current].map(|it| may_exist(&state, &it)), [false, true]);
}
