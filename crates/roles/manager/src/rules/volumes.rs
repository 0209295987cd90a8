//! Brings the catalog's volumes into line with the shards' committed volume tables.

use std::collections::{HashMap, HashSet};

use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::ReplicaState;

use crate::catalog::{Group, Volume};
use crate::state::State;

/// Records the creations, growths and deletions that a serving copy reports as committed, and
/// confirms or drops the unconfirmed volumes. Returns `None` if nothing changes.
pub(super) fn confirm_pending(state: &State, group: &Group) -> Option<Group> {
    let may_change = |volume: &Volume| volume.is_pending() || volume.has_returned;
    if group.is_restored() || !group.volumes.iter().any(may_change) {
        return None;
    }
    let (mut confirmed, mut shards_seen) = (group.clone(), HashSet::new());
    let copies = state.reports.copies(group).map(|copy| copy.status);
    for copy in copies.filter(|copy| copy.state == ReplicaState::Serving) {
        let shard = copy.placement.shard;
        let table: HashMap<VolumeId, u64> = copy.volumes.iter().copied().collect();
        shards_seen.insert(shard);
        let deleted = confirmed.volumes.extract_if(.., |volume| {
            volume.spec.shard == shard
                && volume.deleted_in.is_some_and(|revision| copy.layout_revision >= revision)
                && !table.contains_key(&volume.spec.id)
        });
        confirmed.deleted_volumes.extend(deleted.map(|volume| (volume.spec.id, volume.name)));
        for volume in &mut confirmed.volumes {
            let Some(&size) = table.get(&volume.spec.id) else { continue };
            if volume.unconfirmed && shard.0 < group.options.shards {
                (volume.spec.shard, volume.spec.size, volume.unconfirmed) = (shard, size, false);
            }
            if volume.spec.shard == shard && !volume.unconfirmed {
                volume.has_returned |= group.given_up.contains(&volume.spec.id)
                    && volume.deleted_in.is_some_and(|revision| copy.layout_revision >= revision);
                volume.committed = volume.committed.max(Some(size));
                volume.spec.size = volume.spec.size.max(size);
            }
        }
    }
    // A volume that no shard has was deleted after the record was written. It gets no tombstone,
    // since only an operator's command may delete anything.
    let members = &state.config(group.id)?.members;
    let is_accounted_for =
        |it: &Placement| shards_seen.contains(&it.shard) && it.shard.0 < group.options.shards;
    if members.iter().all(is_accounted_for) {
        confirmed.volumes.retain(|volume| !volume.unconfirmed);
    }
    (confirmed != *group).then_some(confirmed)
}
