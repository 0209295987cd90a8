//! P9: a resync does not replace the last good copy of a sector, in whichever image the joiner has it.
//!
//! That depends on the source's checksums and dirty maps, so it is judged only where a script lets
//! nothing rot but one node's data.

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::deadlines::DEADLINE;
use twinsite_protocol::types::extent::{BLOCK, SECTOR};
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::time::REQUEST_LIFE;

use super::{Verdict, unless};
use crate::agenda::Time;
use crate::evidence::sector::Value;
use crate::evidence::{Evidence, History, SnapshotImage};
use crate::world::World;

const SECTORS: usize = (BLOCK / SECTOR) as usize;

/// Notes the sectors of a member that an absent copy has too. At version 19 a rollback or a clone leaves no
/// record of single sectors, so in such a shard only whole blocks count.
pub(crate) fn before_rot(world: &mut World, evidence: &mut Evidence, group: GroupId, node: NodeId) {
    let (config, shard) =
        (evidence.membership(group).newest(), evidence.placement(group, node).shard);
    let Some(absent) = config.absent.iter().find(|it| it.shard == shard && config.has(node)) else {
        return;
    };
    if evidence.layout(group).snapshots.wanted_rollback().is_some() {
        return;
    }
    let mut salvage = world.salvage(absent.node);
    salvage.settle(group);
    let snapshots = SnapshotImage::all(&mut salvage, group);
    let mut images = evidence.image(world, group, absent.node).volumes;
    let left = evidence.membership(group).absent_since(absent.node);
    for it in evidence.snapshots.reliances.iter().filter(|it| Some(it.since) >= left) {
        let origin = snapshots.iter().find(|image| (image.mark, image.volume) == (it.mark, it.of));
        images.extend(origin.map(|image| (it.volume, image.sectors.clone())));
    }
    let is_exact = world.has_always_been_new();
    let unit = if is_exact || evidence.snapshots.origins.is_empty() { 1 } else { SECTORS };
    // Nor can the member then know whether a write that was in flight at the split has reached the other.
    let is_in_doubt = |(sector, value): (usize, &Value)| match (value, left) {
        (Value::Written(tag), Some(left)) if !is_exact => {
            !had_committed(&evidence.history, *tag, sector, left)
        }
        _ => false,
    };
    for (volume, current) in evidence.image(world, group, node).volumes {
        for (first, values) in (0..).step_by(unit).zip(current.chunks_exact(unit)) {
            let mut old = images.iter().filter(|it| it.0 == volume);
            if values.iter().any(|it| matches!(it, Value::Written(_)))
                && !(first..).zip(values).any(is_in_doubt)
                && old.any(|(_, old)| old.get(first..first + unit) == Some(values))
            {
                evidence.snapshots.last_copies.extend((first..first + unit).map(|it| (volume, it)));
            }
        }
    }
}

/// Whether hosts have seen that a write which is in this sector had committed before `time`.
fn had_committed(history: &History, tag: Tag, sector: usize, time: Time) -> bool {
    let write = history.request(tag);
    let ended = write.answer.map_or(write.issued + DEADLINE + REQUEST_LIFE, |(at, _)| at);
    write.acknowledged_before(time)
        || history.volume(write.address.volume).registers[sector].was_known_before(tag, time)
        || history.writes(write.address.group).any(|later| {
            later.address.shard == write.address.shard
                && later.issued > ended
                && later.acknowledged_before(time)
        })
}

/// To be called when a copy is admitted, and for every copy at the end.
pub(crate) fn on_copy(
    world: &mut World,
    evidence: &Evidence,
    group: GroupId,
    node: NodeId,
) -> Verdict {
    let owed = &evidence.snapshots.last_copies;
    if owed.is_empty() {
        return Ok(());
    }
    let image = evidence.image(world, group, node);
    let lost = image.sectors().find(|it| it.2 == Value::Lost && owed.contains(&(it.0, it.1)));
    unless("P9 a resync replaced the last good copy", lost.map(|it| format!("{image} {it:?}")))
}
