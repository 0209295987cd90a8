//! Writes diverged data back into the sectors that a volume has lost, one chunk at a time.
//!
//! Only the shard's sequencer is given saved data. The other members then repair themselves from it, so
//! two commands at once cannot leave them with different data.

use twinsite_api::Name;
use twinsite_api::admin::{ReadDiverged, WriteBackDiverged, WrittenBack};
use twinsite_api::sync::{DivergedSetId, NodeOrder, OrderId};
use twinsite_protocol::node::WriteBack;
use twinsite_protocol::types::extent::{Extent, Piece};
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::version::Version;

use super::{diverged, record};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::diverged::{volume_name, volume_of};
use crate::rules::health::GroupHealth;
use crate::state::State;

pub(crate) async fn write_chunk(
    manager: Manager,
    name: Name,
    WriteBackDiverged { handle, from, dry_run }: WriteBackDiverged,
) -> Result<WrittenBack, Error> {
    let members = members(&manager.state(), &name, handle.set)?;
    let Some((sequencer, others)) = members.split_first() else {
        return Ok(WrittenBack::default());
    };
    let mut chunk = diverged::read(manager.clone(), ReadDiverged { handle, from }).await?;
    chunk.pieces.retain(|it| !it.is_lost());
    let extents = Vec::from_iter(chunk.pieces.iter().map(Piece::extent));
    let repair = |node, extents, saved| repair(&manager, &name, node, handle.set, extents, saved);

    let lost = repair(*sequencer, extents.clone(), Vec::new()).await?;
    let mut left = Vec::new();
    if !dry_run && !lost.is_empty() {
        let saved = Vec::from_iter(
            lost.iter().flat_map(|it| chunk.pieces.iter().filter_map(|saved| saved.clip(*it))),
        );
        manager.begin_change().await?;
        let (volume, keeper) = {
            let state = manager.state();
            (
                volume_name(state.wanted.group(&name)?, handle.set.volume),
                state.fleet.name(handle.node),
            )
        };
        let (bytes, timeline) =
            (lost.iter().map(|it| it.len).sum::<u64>(), handle.set.timeline_name());
        let event =
            format!("writing {bytes} lost bytes of {volume} back, from {timeline} on {keeper}");
        record(&manager, Some(&name), event);
        left = repair(*sequencer, lost.clone(), saved).await?;
    }
    // They get every extent, since an earlier command may have ended before their turn.
    for node in others {
        let still_lost = repair(*node, extents.clone(), Vec::new()).await?;
        left.extend(still_lost.into_iter().filter(|_| !dry_run));
    }
    if let Some(Extent { offset, .. }) = left.first() {
        let reason = format!("the sector at {offset} has been lost again");
        return Err(Error::WriteBackUnfinished { group: name, reason });
    }
    Ok(WrittenBack {
        extents: lost.iter().map(|it| (it.offset, it.len)).collect(),
        next: chunk.next,
    })
}

/// The members of the shard that has the set's volume, its sequencer first. There are none if the volume
/// has been deleted.
fn members(state: &State, name: &Name, set: DivergedSetId) -> Result<Vec<NodeId>, Error> {
    state.versions.require(Version::TAGGED, "writing diverged data back")?;
    let group = state.wanted.founded_group(name)?;
    let health = GroupHealth::of(state, group);
    // Hosts that touch lost sectors keep the members repairing, so those need not count as in sync.
    let are_all_members = group.holders().all(|it| health.is_in_service(*it));
    if set.group != group.id {
        return Err(Error::Malformed(format!("that diverged data is not of group {name}")));
    } else if !are_all_members || !diverged::is_all_saved(state, group) {
        return Err(Error::WriteBackTooEarly { group: name.clone(), reason: health.reason() });
    }
    let volume = volume_of(group, set.volume).filter(|it| !it.is_being_deleted());
    let Some((volume, config)) = volume.zip(state.config(group.id)) else { return Ok(Vec::new()) };
    let mut members = Vec::from_iter(config.members_of(volume.spec.shard).map(|it| it.node));
    members.sort_by_key(|it| Some(*it) != config.sequencer(volume.spec.shard));
    Ok(members)
}

/// Returns those of `extents` that the member still cannot read.
async fn repair(
    manager: &Manager,
    name: &Name,
    node: NodeId,
    set: DivergedSetId,
    extents: Vec<Extent>,
    saved: Vec<Piece>,
) -> Result<Vec<Extent>, Error> {
    let order = |OrderId(id)| {
        NodeOrder::WriteBack(set.group, WriteBack { id, volume: set.volume, extents, saved })
    };
    let reason = match diverged::ask(manager, node, order).await {
        Ok(Ok(lost)) => return Ok(lost.pieces.iter().map(Piece::extent).collect()),
        Ok(Err(reason)) => reason,
        Err(_) => "it does not answer".to_owned(),
    };
    let reason = format!("{}: {reason}", manager.state().fleet.name(node));
    Err(Error::WriteBackUnfinished { group: name.clone(), reason })
}
