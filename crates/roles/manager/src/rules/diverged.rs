//! Summarises the diverged extents that a group's nodes have saved after a promotion.

use std::collections::BTreeMap;

use twinsite_api::Name;
use twinsite_api::admin::{DivergedSetHandle, DivergedVolume};
use twinsite_api::sync::DivergedSetStatus;
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};

use crate::catalog::{Group, LastKnown, Volume};
use crate::state::State;

/// Lists the diverged extents by volume and node, from the latest reports, however old those are.
pub(crate) fn volumes(state: &State, group: &Group) -> Vec<DivergedVolume> {
    let view = |node: NodeId, revision: u64, status: &DivergedSetStatus| DivergedVolume {
        volume: volume_name(group, status.set.volume),
        node: state.fleet.name(node),
        timeline: status.set.timeline_name(),
        bytes: status.bytes,
        extents: status.extents,
        path: status.path.clone(),
        exported: status.exported,
        revision: revision.to_string(),
        handle: DivergedSetHandle { node, set: status.set },
    };
    let mut volumes = Vec::new();
    for (node, status) in state.reports.diverged(group) {
        volumes.extend(status.sets.iter().map(|set| view(node, status.revision, set)));
    }
    volumes.sort_by_cached_key(|it| (it.handle.set.timeline, it.volume.clone(), it.node.clone()));
    volumes
}

/// Sums the diverged bytes. Two copies in one site save the same blocks, which count once.
pub(crate) fn bytes<'a>(sets: impl Iterator<Item = &'a DivergedSetStatus>) -> u64 {
    let mut most = BTreeMap::new();
    for status in sets {
        let bytes = most.entry(status.set).or_default();
        *bytes = status.bytes.max(*bytes);
    }
    most.into_values().fold(0, u64::saturating_add)
}

/// The bytes that each node has yet to save, summed over its lanes.
pub(crate) fn unsaved_bytes(state: &State, group: GroupId) -> BTreeMap<NodeId, u64> {
    let mut sums = BTreeMap::new();
    for (node, unsaved) in state.reports.unsaved(group) {
        let sum = sums.entry(node.disk()).or_default();
        *sum = unsaved.bytes.saturating_add(*sum);
    }
    sums
}

/// The volume that has this id, or of which a snapshot has an image with it.
pub(crate) fn volume_of(group: &Group, id: VolumeId) -> Option<&Volume> {
    let owners = group.snapshots.iter().filter_map(|it| Some(it.mark()?.id.volume_of(id)));
    owners.chain([id]).find_map(|id| group.volumes.iter().find(|it| it.spec.id == id))
}

/// Returns the volume's name. A deleted volume is named by its id too, since its name may have been
/// reused. So is a snapshot's image of a volume.
pub(crate) fn volume_name(group: &Group, id: VolumeId) -> Name {
    let image = group.snapshots.iter().find_map(|snapshot| {
        let of = snapshot.mark()?.id.volume_of(id);
        Some((&group.volumes.iter().find(|it| it.spec.id == of)?.name, &snapshot.name))
    });
    if let Some((volume, snapshot)) = image {
        let stem = format!("snapshot-{:016x}", id.0);
        let named = format!("{stem}-{volume}-at-{snapshot}").parse();
        return named.or_else(|_| stem.parse()).expect("that is a plain name");
    }
    match group.volumes.iter().find(|volume| volume.spec.id == id) {
        Some(volume) => volume.name.clone(),
        None => {
            let stem = format!("deleted-{:016x}", id.0);
            let former = group.deleted_volumes.iter().find(|(deleted, _)| *deleted == id);
            let named = former.and_then(|(_, name)| format!("{stem}-{name}").parse().ok());
            named.unwrap_or_else(|| stem.parse().expect("that is a plain name"))
        }
    }
}

/// The nodes that kept diverged data of the group, and that this manager has yet to hear.
pub(crate) fn unheard_keepers(state: &State, group: &Group) -> impl Iterator<Item = NodeId> {
    let last_known = state.last_known_states.get(&group.id);
    let keepers = last_known.into_iter().flat_map(|it| it.keep_diverged.iter().copied());
    keepers.filter(|node| {
        !state.reports.has_heard(*node) && state.fleet.present().any(|it| it.id == node.disk())
    })
}

/// The nodes that a promotion may have left out, that may have yet to save, and that have not been
/// removed. The catalog may have forgotten one, so every node counts until it has been heard.
pub(crate) fn left_out(state: &State, group: &Group) -> impl Iterator<Item = NodeId> {
    let known = state.last_known_states.get(&group.id);
    state.fleet.present().map(|node| node.id).filter(move |node| {
        known.is_some_and(|known| {
            is_left_out(state, group.id, known, *node)
                || known.config.id.timeline.promotions > 0 && !state.reports.has_heard(*node)
        })
    })
}

/// Whether the catalog, or the node's own copy, shows that a promotion has left it out.
pub(crate) fn is_left_out(state: &State, group: GroupId, known: &LastKnown, node: NodeId) -> bool {
    let own = state.reports.copies_on_disk(node, group);
    let mut configs = own.filter_map(|copy| copy.config.as_ref());
    known.left_out.iter().any(|it| it.shares_disk_with(node))
        || configs.any(|it| it.id.timeline < known.config.id.timeline)
}
