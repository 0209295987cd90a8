//! Deletes the volumes of shards that have no image left, so that the rest of the group can be
//! promoted.
//!
//! Such a shard restarts on an empty copy. An empty copy creates every volume that its layout
//! lists, and would serve the lost volumes as zeros. So the copy is named to the witness only after
//! it has reported a layout in which those volumes are given up. Unlike a deletion, that
//! erases nothing at a copy that turns up with them.

use std::collections::HashSet;

use twinsite_api::Name;
use twinsite_api::admin::EventKind;
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site};

use super::record;
use crate::catalog::Edit;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::rules::{relocation, revisions};
use crate::state::State;

/// Deletes the volumes of `shards`, and returns the copies on which the shards may start again.
/// Nothing is deleted until each shard has such a copy.
pub(super) async fn give_up(
    manager: &Manager,
    name: &Name,
    shards: &[ShardIndex],
    site: Site,
) -> Result<Vec<NodeId>, Error> {
    let id = manager.state().wanted.founded_group(name)?.id;
    let (planned, lost) = (name.clone(), shards.to_vec());
    manager.edit(move |state| place_empty_copies(state, &planned, &lost, site)).await?;
    let no_copy = || Error::NoEmptyCopy(name.clone());
    await_copies(manager, id, shards, 0).await.ok_or_else(no_copy)?;

    let (planned, lost) = (name.clone(), shards.to_vec());
    let delete = move |state: &State| {
        let old = state.wanted.founded_group(&planned)?;
        // An image may have turned up since the witness answered.
        let health = GroupHealth::of(state, old);
        if health.shards_without_image(site) != lost
            || lost.iter().any(|shard| health.hears_an_image_of(*shard))
        {
            return Err(Error::ImageTurnedUp(planned));
        }
        let mut group = revisions::next_without(state, old, &lost)?;
        let (revision, mut names) = (group.revision, Vec::new());
        // An old record may have a volume in the wrong shard.
        let others = state.reports.copies(old).map(|copy| copy.status);
        let others = others.filter(|copy| !lost.contains(&copy.placement.shard));
        let elsewhere: HashSet<_> = others.flat_map(|it| &it.volumes).map(|(id, _)| *id).collect();
        for volume in group.volumes.iter_mut().filter(|it| lost.contains(&it.spec.shard)) {
            if volume.unconfirmed && elsewhere.contains(&volume.spec.id) {
                continue;
            }
            // No copy can confirm a lost volume, and the layout leaves out those that are unconfirmed.
            volume.unconfirmed = false;
            let is_newly_given_up =
                !volume.is_being_deleted() && group.given_up.insert(volume.spec.id);
            if is_newly_given_up || volume.deleted_in.is_none() {
                (volume.deleted_in, volume.has_returned) = (Some(revision), false);
            }
            names.push(volume.name.clone());
        }
        Ok((vec![group.into()], (revision, names)))
    };
    let (revision, volumes) = manager.edit(delete).await?;
    for volume in volumes {
        record(manager, Some(name), format!("volume {volume} deleted"));
        let message = format!("volume {volume} had no image at either site, and was given up");
        manager.update(|state| state.record_as(EventKind::Warning, Some(name), message));
    }
    let ready = await_copies(manager, id, shards, revision).await;
    ready.ok_or_else(|| Error::EmptyCopyUnheard(name.clone()))
}

/// For each of `shards` that has no copy on a running node, moves one placement to a running node.
fn place_empty_copies(
    state: &State,
    name: &Name,
    shards: &[ShardIndex],
    site: Site,
) -> Result<(Vec<Edit>, ()), Error> {
    let old = state.wanted.founded_group(name)?;
    let mut group = revisions::next_without(state, old, shards)?;
    for shard in shards {
        let is_running = |node| state.reports.hears(node, state.now);
        if !group.placements.iter().any(|it| it.shard == *shard && is_running(it.node)) {
            group = relocation::relocate_lost_shard(state, group, *shard, site)
                .ok_or_else(|| Error::NoEmptyCopy(name.clone()))?;
        }
    }
    let edit = (group.placements != old.placements).then(|| group.into());
    Ok((edit.into_iter().collect(), ()))
}

/// Waits until each shard has a copy to restart on whose layout is at least `revision`, and returns
/// the nodes of those copies.
async fn await_copies(
    manager: &Manager,
    id: GroupId,
    shards: &[ShardIndex],
    revision: u64,
) -> Option<Vec<NodeId>> {
    let ready = |state: &State| {
        let health = GroupHealth::of(state, state.wanted.get(id)?);
        let copies = shards.iter().map(|shard| health.copies_to_restart(*shard, revision));
        let copies: Vec<_> = copies.collect();
        copies.iter().all(|nodes| !nodes.is_empty()).then(|| copies.concat())
    };
    manager.wait_until(manager.command_timeout(), ready).await
}
