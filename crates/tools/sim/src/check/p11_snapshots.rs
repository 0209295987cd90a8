//! P11: a snapshot is one state of all its volumes that P4 allows, the same in every copy, and never
//! changes. It also stays until it is deleted, and goes on sharing its blocks.

use std::collections::BTreeMap;

use twinsite_protocol::types::extent::{BLOCK, SECTOR};
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::snapshot::SnapshotMark;

use super::{Verdict, require, unless};
use crate::agenda::Time;
use crate::evidence::sector::Value;
use crate::evidence::{Evidence, Image, SnapshotImage};
use crate::topology::Name;
use crate::world::{Salvage, World};

/// Any copy, member or not, has in each of its snapshots what every other has had. Its log must have
/// been settled.
pub(crate) fn on_disk(
    evidence: &mut Evidence,
    salvage: &mut Salvage,
    group: GroupId,
    node: NodeId,
) -> Verdict {
    for SnapshotImage { mark, volume, id, sectors } in SnapshotImage::all(salvage, group) {
        let seen = evidence.snapshots.seen.entry(id.volume).or_insert_with(|| sectors.clone());
        let what = format!("{} {mark:?} {volume:?}", Name::from(node));
        require!(seen.len() == sectors.len(), "P11 a snapshot has two sizes", "{what}");
        for (sector, (seen, found)) in seen.iter_mut().zip(sectors).enumerate() {
            if *seen == Value::Lost {
                *seen = found;
            }
            require!(
                [*seen, Value::Lost].contains(&found),
                "P11 a snapshot has two contents",
                "{what} sector {sector} holds {found:?}, not {seen:?}"
            );
        }
    }
    Ok(())
}

pub(crate) fn on_copy(
    world: &mut World,
    evidence: &mut Evidence,
    group: GroupId,
    node: NodeId,
) -> Verdict {
    if evidence.snapshots.ordered.is_empty() {
        return Ok(());
    }
    let mut salvage = world.salvage(node);
    salvage.settle(group);
    on_disk(evidence, &mut salvage, group, node)
}

/// The operator is told that a snapshot has been taken, because these copies report it. It has every
/// write that had been acknowledged when it was ordered, or when any write in it was issued.
pub(crate) fn on_taken(
    world: &mut World,
    evidence: &mut Evidence,
    mark: SnapshotMark,
    copies: &[NodeId],
) -> Verdict {
    let group = evidence.snapshots.ordered[&mark.order].group;
    copies.iter().try_for_each(|node| on_copy(world, evidence, group, *node))?;
    let (ordered, history) = (&evidence.snapshots.ordered[&mark.order], &evidence.history);
    let mut volumes = Vec::new();
    for &volume in ordered.volumes.iter().filter(|it| !history.volume(**it).deleted) {
        let seen = evidence.snapshots.seen.get(&mark.id.image_of(volume));
        // A disk that rots under a running node may recover less than that node has reported.
        let is_excused = copies.iter().any(|node| evidence.has_rotted(*node));
        require!(
            seen.is_some() || is_excused,
            "P11 a snapshot lacks a volume",
            "{mark:?} {volume:?}"
        );
        volumes.extend(seen.map(|sectors| (volume, sectors.clone())));
    }
    let image =
        Image { group, placement: evidence.placement(group, copies[0]), volumes, unfinished: None };
    let horizon = image.horizon(history).max(ordered.at);
    let gap = image.gap(history, horizon).map(|gap| format!("{mark:?} at {horizon:.6?}: {gap}"));
    unless("P11 a snapshot is no instant", gap)
}

pub(crate) fn at_end(world: &mut World, evidence: &mut Evidence, group: GroupId) -> Verdict {
    if evidence.snapshots.ordered.is_empty() {
        return Ok(());
    }
    for node in world.topology.nodes() {
        let mut salvage = world.salvage(node);
        salvage.settle(group);
        on_disk(evidence, &mut salvage, group, node)?;
        let images = SnapshotImage::all(&mut salvage, group);
        has_the_right_ones(evidence, group, node, &images)?;
        for image in &images {
            let is_needless = |sector: &usize| {
                image.sectors[*sector] == Value::Lost && !evidence.may_be_lost_in(image, *sector)
            };
            let sector = (0..image.sectors.len()).find(is_needless);
            unless(
                "P11 a snapshot lost a sector that a member always had",
                sector.map(|it| {
                    format!("{} {:?} {:?} {it}", Name::from(node), image.mark, image.volume)
                }),
            )?;
        }
        lists_what_differs(&mut salvage, node, &images)?;
        // A repair may copy a block into a later layer.
        if evidence.rot.is_empty() {
            shares_blocks(evidence, &mut salvage, node, &images)?;
        }
    }
    Ok(())
}

/// Whether no copy reports a snapshot whose deletion has been ordered.
pub(crate) fn has_deleted(evidence: &Evidence) -> bool {
    evidence.copies.iter().flatten().filter(|it| !evidence.is_deleted(it.group)).all(|copy| {
        let deleted = &evidence.layout(copy.group).snapshots.deleted;
        copy.snapshots.iter().all(|mark| !deleted.contains(&mark.order))
    })
}

/// Only a promotion gives up a snapshot, and only one that a copy which it chose had missed.
fn has_the_right_ones(
    evidence: &Evidence,
    group: GroupId,
    node: NodeId,
    images: &[SnapshotImage],
) -> Verdict {
    let (shard, name) = (evidence.placement(group, node).shard, Name::from(node));
    for (order, ordered) in evidence.snapshots.ordered.iter().filter(|it| it.1.group == group) {
        if evidence.layout(group).snapshots.deleted.contains(order) {
            let is_gone = images.iter().all(|image| image.mark.order != *order);
            require!(is_gone, "P11 a deleted snapshot stays", "{name} {order:?}");
        } else if let Some((_, id)) = ordered.taken {
            for volume in ordered.volumes.iter().map(|it| evidence.history.volume(*it)) {
                let image = id.image_of(volume.address.volume);
                let is_due = !volume.deleted && volume.address.shard == shard;
                let is_there = images.iter().any(|it| it.id.volume == image);
                require!(is_there || !is_due, "P11 a snapshot is missing", "{name} {order:?}");
            }
        }
    }
    Ok(())
}

/// A backup that copies only the blocks in a dirty bitmap misses nothing.
fn lists_what_differs(salvage: &mut Salvage, node: NodeId, images: &[SnapshotImage]) -> Verdict {
    let mut parents = BTreeMap::new();
    for image in images {
        let Some(parent) = parents.insert(image.volume, image) else { continue };
        let listed = salvage.written(image.id, parent.id.volume);
        let before = parent.sectors.iter().chain(std::iter::repeat(&Value::Zero));
        let missed = (0..).zip(before.zip(&image.sectors)).find(|(sector, (old, new))| {
            old != new
                && ![*old, *new].contains(&&Value::Lost)
                && !listed.contains(&(sector * SECTOR / BLOCK))
        });
        require!(
            missed.is_none(),
            "P11 a bitmap misses a change",
            "{} {:?} {missed:?}",
            Name::from(node),
            image.id
        );
    }
    Ok(())
}

/// The earliest time whose writes the volume's rollbacks from `since` on may have undone or brought back.
fn reach_of_rollbacks(evidence: &Evidence, volume: VolumeId, since: Time) -> Time {
    let own = evidence.snapshots.rollbacks.values().filter(|it| it.volumes.contains(&volume));
    let later = own.filter(|it| it.ended.is_none_or(|at| at >= since));
    let targets = later.map(|it| evidence.snapshots.ordered[&it.order.to.order].at);
    let earliest = targets.filter(|at| *at < since).min();
    earliest.map_or(since, |at| reach_of_rollbacks(evidence, volume, at))
}

/// An image has blocks of its own only where hosts have written since the snapshot before it.
fn shares_blocks(
    evidence: &Evidence,
    salvage: &mut Salvage,
    node: NodeId,
    images: &[SnapshotImage],
) -> Verdict {
    let mut children = BTreeMap::new();
    for parent in images.iter().rev() {
        let address = evidence.history.volume(parent.volume).address;
        let child = children.insert(parent.volume, parent.id).unwrap_or(address.image());
        let taken = evidence.snapshots.ordered[&parent.mark.order].at;
        let since = reach_of_rollbacks(evidence, parent.volume, taken);
        let is_written = |block: &u64| {
            let ends_in_it =
                (parent.volume, block * BLOCK + SECTOR)..(parent.volume, (block + 1) * BLOCK);
            evidence.snapshots.sizes.range(ends_in_it).next().is_some()
                || evidence.history.writes(address.group).any(|write| {
                    write.address == address
                        && write.extent.blocks().contains(block)
                        && !write.acknowledged_before(since)
                })
        };
        let own = salvage.written(child, parent.id.volume);
        let copied = own.into_iter().find(|block| !is_written(block));
        unless(
            "P11 snapshots do not share a block",
            copied.map(|it| {
                format!("{} {child:?} block {it} after {:?}", Name::from(node), parent.mark)
            }),
        )?;
    }
    Ok(())
}
