//! What a copy would hold if its node lost power now.

use std::fmt;

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::ids::{GroupId, Peer, VolumeId};
use twinsite_protocol::types::layout::Placement;

use super::Rollback;
use super::history::{History, Volume};
use super::sector::{Value, values};
use crate::agenda::Time;
use crate::topology::Name;
use crate::world::Salvage;

pub(crate) struct Image {
    pub(crate) group: GroupId,
    pub(crate) placement: Placement,
    pub(crate) volumes: Vec<(VolumeId, Vec<Value>)>,
    /// A rollback that the copy would finish before it serves.
    pub(crate) unfinished: Option<Tag>,
}

impl Image {
    pub(crate) fn of(
        salvage: &mut Salvage,
        group: GroupId,
        placement: Placement,
        history: &History,
    ) -> Image {
        salvage.settle(group);
        let mut volumes = Vec::new();
        // A deleted volume must stay whole for as long as the copy lists it.
        let listed = salvage.volumes(group);
        let is_kept =
            |it: &&Volume| it.size > 0 && (!it.deleted || listed.contains(&it.address.volume));
        for volume in history.volumes.iter().filter(is_kept) {
            if (volume.address.group, volume.address.shard) != (group, placement.shard) {
                continue;
            }
            let mut sectors = vec![Value::Zero; volume.registers.len()];
            for piece in salvage.read(volume.address.image(), volume.whole()) {
                values(&piece).for_each(|(sector, value)| sectors[sector] = value);
            }
            volumes.push((volume.address.volume, sectors));
        }
        Image { group, placement, volumes, unfinished: None }
    }

    /// The same, as a promotion would leave it. That finishes a rollback if every shard has prepared it.
    /// The image of a shard that has not is still found to lack it.
    pub(crate) fn promoted(
        salvage: &mut Salvage,
        group: GroupId,
        placement: Placement,
        history: &History,
    ) -> Image {
        let unfinished = salvage.prepared_rollback(group).map(Rollback::tag_of);
        Image { unfinished, ..Image::of(salvage, group, placement, history) }
    }

    /// Lays the writes in the copy's staged layer over the image.
    pub(crate) fn add_staged_writes(&mut self, salvage: &mut Salvage, history: &History) {
        for (id, sectors) in &mut self.volumes {
            let volume = history.volume(*id);
            for piece in salvage.read_staged(volume.address.image(), volume.whole()) {
                let writes = values(&piece).filter(|(_, it)| matches!(it, Value::Written(_)));
                writes.for_each(|(sector, value)| sectors[sector] = value);
            }
        }
    }

    /// Lays these writes over the image, in their order.
    pub(crate) fn add_writes(&mut self, writes: &[(VolumeId, Piece)]) {
        for (id, sectors) in &mut self.volumes {
            let pieces = writes.iter().filter(|(volume, _)| volume == id);
            for (sector, value) in pieces.flat_map(|(_, piece)| values(piece)) {
                sectors.get_mut(sector).into_iter().for_each(|it| *it = value);
            }
        }
    }

    pub(crate) fn sectors(&self) -> impl Iterator<Item = (VolumeId, usize, Value)> + '_ {
        self.volumes.iter().flat_map(|(volume, values)| {
            values.iter().enumerate().map(|(sector, value)| (*volume, sector, *value))
        })
    }

    /// When the newest write that it holds was issued.
    pub(crate) fn horizon(&self, history: &History) -> Time {
        let issued = |(_, _, value)| match value {
            Value::Written(tag) => history.requests.get(tag.0 as usize).map(|write| write.issued),
            Value::Zero | Value::Lost | Value::Garbage => None,
        };
        self.sectors().filter_map(issued).max().unwrap_or_default()
    }

    /// Describes a sector that lacks a write which had taken effect before `horizon`, if any does.
    /// Unreadable sectors are P9's business.
    pub(crate) fn gap(&self, history: &History, horizon: Time) -> Option<String> {
        self.sectors().filter(|(_, _, value)| *value != Value::Lost).find_map(
            |(volume, sector, value)| {
                let register = &history.volume(volume).registers[sector];
                let anomaly = register.is_current_but_for(self.unfinished, value, horizon).err()?;
                Some(format!("{self} V{} sector {sector} holds {value:?}: {anomaly:?}", volume.0))
            },
        )
    }

    pub(crate) fn has_lost_sectors(&self) -> bool {
        self.sectors().any(|(_, _, value)| value == Value::Lost)
    }
}

impl fmt::Display for Image {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} G{}", Name(Peer::Node(self.placement.node)), self.group.0)
    }
}
