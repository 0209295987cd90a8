//! The blocks that have at some time had no sound copy among the members.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::types::extent::{BLOCK, Extent, SECTOR};
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, VolumeId};

use super::image::Image;
use super::sector::{Value, sectors};
use super::{Evidence, SnapshotImage};
use crate::agenda::{NEVER, Time};
use crate::world::World;

const SECTORS_IN_BLOCK: usize = (BLOCK / SECTOR) as usize;

/// For each volume and sector, when its block was last seen to be so.
#[derive(Default)]
pub(crate) struct Unreadable(BTreeMap<(VolumeId, usize), Time>);

impl Evidence {
    /// To be called whenever a disk has been harmed or a shard has lost a member.
    pub(crate) fn note_unreadable(&mut self, world: &mut World) {
        for group in self.groups().filter(|_| !self.rot.is_empty()).collect::<Vec<_>>() {
            self.note_unreadable_snapshots(world, group);
            let mut readable = BTreeSet::new();
            for member in &self.membership(group).newest().members {
                readable.extend(self.readable_at(world, group, member.node));
            }
            for volume in self.history.volumes.iter().filter(|it| it.address.group == group) {
                let id = volume.address.volume;
                let lost = (0..volume.registers.len()).filter(|it| !readable.contains(&(id, *it)));
                // Rot takes a whole block.
                for first in lost.map(|sector| sector - sector % SECTORS_IN_BLOCK) {
                    let block = first..first + SECTORS_IN_BLOCK;
                    self.unreadable.0.extend(block.map(|sector| ((id, sector), world.now)));
                }
            }
        }
    }

    fn note_unreadable_snapshots(&mut self, world: &mut World, group: GroupId) {
        if self.snapshots.ordered.is_empty() {
            return;
        }
        let (mut readable, mut sizes) = (BTreeSet::new(), BTreeMap::new());
        for node in world.topology.nodes() {
            let counts = self.membership(group).newest().has(node) && self.is_sound(group, node);
            let asks_store = self.has_rotted(node) && world.is_up(Peer::Node(node));
            let mut salvage = world.salvage(node);
            salvage.settle(group);
            for SnapshotImage { id, sectors, .. } in SnapshotImage::all(&mut salvage, group) {
                sizes.insert(id.volume, sectors.len());
                for (sector, value) in sectors.into_iter().enumerate().filter(|_| counts) {
                    let extent = Extent { offset: sector as u64 * SECTOR, len: SECTOR };
                    if value != Value::Lost && (!asks_store || world.is_readable(node, id, extent))
                    {
                        readable.insert((id.volume, sector));
                    }
                }
            }
        }
        let all = sizes.into_iter().flat_map(|(image, len)| (0..len).map(move |it| (image, it)));
        let lost = all.filter(|it| !readable.contains(it));
        self.snapshots.unreadable.extend(lost.map(|(image, it)| (image, it / SECTORS_IN_BLOCK)));
    }

    /// Whether the members have all lacked the sector, in the snapshot or in its volume.
    pub(crate) fn may_be_lost_in(&self, image: &SnapshotImage, sector: usize) -> bool {
        self.snapshots.unreadable.contains(&(image.id.volume, sector / SECTORS_IN_BLOCK))
            || self.unreadable.0.contains_key(&(image.volume, sector))
            || self.may_inherit_loss(image.volume, sector)
    }

    /// Whether a rollback or a clone may have given the volume a sector that the members have all lacked.
    fn may_inherit_loss(&self, volume: VolumeId, sector: usize) -> bool {
        self.snapshots.origins.iter().filter(|it| it.0 == volume).any(|&(_, mark, of)| {
            self.snapshots.unreadable.contains(&(mark.id.image_of(of), sector / SECTORS_IN_BLOCK))
                || self.unreadable.0.contains_key(&(of, sector))
                || of != volume && self.may_inherit_loss(of, sector)
        })
    }

    fn is_sound(&self, group: GroupId, node: NodeId) -> bool {
        !self.harmed.contains(&(node, group)) && !self.omitted.contains_key(&(node, group))
    }

    /// The sectors that a sound member can read now, and could after a restart.
    fn readable_at(
        &self,
        world: &mut World,
        group: GroupId,
        node: NodeId,
    ) -> Vec<(VolumeId, usize)> {
        if !self.is_sound(group, node) {
            return Vec::new();
        }
        // Recovery can hide rot, by writing again.
        let asks_store = self.has_rotted(node) && world.is_up(Peer::Node(node));
        let mut salvage = world.salvage(node);
        let image = Image::of(&mut salvage, group, self.placement(group, node), &self.history);
        let is_readable = |(volume, sector, value): &(VolumeId, usize, Value)| {
            let extent = Extent { offset: *sector as u64 * SECTOR, len: SECTOR };
            let register = &self.history.volume(*volume).registers[*sector];
            let volume = self.history.volume(*volume).address.image();
            if *value == Value::Lost || asks_store && !world.is_readable(node, volume, extent) {
                return false;
            }
            // A member that has yet to hear of its admission has the current data in its staged layer.
            let has_only_old_data = self.has_rotted(node)
                && register.is_current(*value, world.now).is_err()
                && (salvage.has_lost_staged(volume, extent)
                    || world.has_lost_staged(node, volume, extent));
            !has_only_old_data
        };
        image.sectors().filter(is_readable).map(|(volume, sector, _)| (volume, sector)).collect()
    }

    /// Whether the members have all lacked the sector, and no host had written it again by `time`.
    pub(crate) fn may_be_lost(&self, volume: VolumeId, sector: usize, time: Time) -> bool {
        let rollbacks = self.snapshots.rollbacks.values().filter(|it| it.volumes.contains(&volume));
        let restored = rollbacks.map(|it| it.ended.unwrap_or(NEVER)).max().unwrap_or_default();
        let inherited = self.may_inherit_loss(volume, sector).then_some(&restored);
        let own = self.unreadable.0.get(&(volume, sector));
        let Some(since) = own.max(inherited) else { return false };
        let group = self.history.volume(volume).address.group;
        // A promotion may have lost the write that had mended it.
        let since = self.membership(group).timeline_began().max(*since);
        let mut later = self.history.writes(group).rev().take_while(|it| it.issued > since);
        !later.any(|write| {
            write.address.volume == volume
                && sectors(write.extent).contains(&sector)
                && write.acknowledged_before(time)
        })
    }
}
