//! Decides whether a name that the catalog does not list may be given to a new volume.
//!
//! The catalog may be old, and a gateway that is given a name for a new volume serves zeros in place
//! of the volume that had it. The nodes reveal a forgotten volume only once they have reported.
//! Until all have, the gateways' directories say which names may be in use.

use twinsite_api::Name;
use twinsite_api::admin::AdminState;
use twinsite_api::sync::Listing;

use super::unlisted;
use crate::error::Error;
use crate::state::State;

/// Fails if one of the names may belong to a volume that the catalog lacks, or has under another.
pub(crate) fn require_unused<'a>(
    state: &State,
    mut names: impl Iterator<Item = &'a Name>,
) -> Result<(), Error> {
    unlisted::require_none(state)?;
    if needs_a_gateway(state) {
        // A leader without its catalog refuses the gateways' calls.
        return Err(match state.catalog_health.is_leadership_unconfirmed {
            true => Error::CatalogDown,
            false => Error::NamesUnknown,
        });
    }
    match names.find(|name| state.directories.called(name).any(|it| may_exist(state, it))) {
        Some(name) => Err(Error::NameAtGateway(name.clone())),
        None => Ok(()),
    }
}

/// Whether only a gateway could tell which names are in use, and none has.
pub(crate) fn needs_a_gateway(state: &State) -> bool {
    let mut volumes = state.wanted.groups().flat_map(|group| &group.volumes);
    state.directories.are_unknown()
        && (!state.has_heard_all_nodes()
            || volumes.any(|volume| volume.name == unlisted::volume_name(volume.spec.id)))
}

/// A gateway keeps the name of a volume whose deletion it has missed. Such a volume is known to be
/// gone if the catalog records that, or if every node has reported and none has revealed it.
fn may_exist(state: &State, listing: &Listing) -> bool {
    let (group, id) = (state.wanted.get(listing.address.group), listing.address.volume);
    if group.is_some_and(|group| group.volumes.iter().any(|volume| volume.spec.id == id)) {
        return true;
    }
    let is_deleted = state.is_deleted(listing.address.group)
        || group.is_some_and(|group| group.deleted_volumes.iter().any(|it| it.0 == id));
    // The catalog may have forgotten the volume's nodes too.
    let is_accounted_for =
        |node| state.reports.has_heard(node) || state.fleet.duty(node) == AdminState::Removed;
    let all_have_reported = state.has_heard_all_nodes()
        && listing.placements.iter().all(|placement| is_accounted_for(placement.node));
    !is_deleted && !all_have_reported
}
