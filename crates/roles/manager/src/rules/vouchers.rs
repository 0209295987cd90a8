//! What the manager tells a gateway that cannot reach a volume's shard, so that a host can connect.

use twinsite_protocol::gateway::{VolumeAddress, Voucher};
use twinsite_protocol::types::fence::GrantId;
use twinsite_protocol::types::status::ReplicaState;

use crate::state::State;

/// The catalog may have gone back to before a growth, so it does not count by itself. This manager must
/// have heard the shard serve, or must have heard one of its members.
pub(crate) fn vouch(state: &State, address: VolumeAddress) -> Option<Voucher> {
    let VolumeAddress { group: group_id, shard, volume: id } = address;
    let (group, config) = (state.wanted.get(group_id)?, state.config(group_id)?);
    let volume = group.live_volumes().find(|it| it.spec.id == id && it.spec.shard == shard)?;
    let copies = state.reports.copies(group).map(|copy| copy.status);
    let copies = Vec::from_iter(copies.filter(|it| it.placement.shard == shard));
    let current = Vec::from_iter(copies.iter().filter(|copy| {
        copy.state != ReplicaState::Out
            && copy.config.as_ref().is_some_and(|it| it.era == config.era)
    }));
    let is_sure = state.orders.is_listed(group_id, shard);
    if !is_sure && !current.iter().any(|it| config.members.contains(&it.placement)) {
        return None;
    }
    let sizes = copies.iter().flat_map(|it| &it.volumes).filter(|it| it.0 == id);
    let size = sizes.map(|it| it.1).fold(volume.spec.size, Ord::max);
    let fences = current.iter().flat_map(|it| &it.fences).filter(|it| it.0 == id);
    let number = fences.map(|it| it.1.last_fence).max().unwrap_or_default();
    Some(Voucher { size, is_sure, last_fence: GrantId { era: config.era, number } })
}
