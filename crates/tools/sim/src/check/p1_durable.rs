//! P1: an acknowledged write is on durable storage at both sites, or at the one site that
//! arbitration chose.
//!
//! The check recovers a copy of each member's disk as it would be after a power loss, and looks
//! for every acknowledged write on it.

use twinsite_protocol::types::ids::{GroupId, ShardIndex};

use super::{Verdict, unless};
use crate::event_queue::NEVER;
use crate::evidence::{Evidence, Image, Request};
use crate::world::World;

pub(crate) fn on_acknowledgement(
    world: &mut World,
    evidence: &Evidence,
    write: &Request,
) -> Verdict {
    check_shard(world, evidence, write.address.group, write.address.shard)
}

/// Checks the image of a node that has stopped. The image may lack a write only if the node was
/// omitted and the other members' disks are complete.
pub(crate) fn on_image(world: &mut World, evidence: &Evidence, image: &Image) -> Verdict {
    is_complete(evidence, image).or_else(|violation| {
        let config = evidence.membership(image.group).newest();
        match evidence.is_omitted(image.group, config, image.placement) {
            true => check_shard(world, evidence, image.group, image.placement.shard),
            false => Err(violation),
        }
    })
}

/// Checks that each member of the shard would have every acknowledged write if it lost power now.
/// One omitted member may lack some, because both sites then still have them.
fn check_shard(
    world: &mut World,
    evidence: &Evidence,
    group: GroupId,
    shard: ShardIndex,
) -> Verdict {
    let config = evidence.membership(group).newest();
    let mut is_first_gap = true;
    for placement in config.members_of(shard) {
        if let Err(violation) = is_complete(evidence, &evidence.image(world, group, placement.node))
            && !(std::mem::take(&mut is_first_gap) && evidence.is_omitted(group, config, placement))
        {
            return Err(violation);
        }
    }
    Ok(())
}

/// Checks that a member's disk holds everything that was ever acknowledged or read.
///
/// A new member has that data in its staged layer, which becomes part of its image when it learns
/// of its admission. It must do so before any later write is acknowledged, so the check applies
/// only once there is such a write.
fn is_complete(evidence: &Evidence, image: &Image) -> Verdict {
    let (group, placement) = (image.group, image.placement);
    let Some(admitted) = evidence.membership(group).member_since(placement.node) else {
        return Ok(());
    };
    let relied_on = evidence.history.writes(group).rev().any(|write| {
        write.address.shard == placement.shard
            && write.issued > admitted
            && write.acknowledged_before(NEVER)
    });
    if !relied_on || evidence.damaged.contains(&(placement.node, group)) {
        return Ok(());
    }
    unless("P1 a member lacks an acknowledged write", image.gap(&evidence.history, NEVER))
}
