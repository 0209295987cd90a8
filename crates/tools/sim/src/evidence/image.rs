//! The data that a replica would hold if its node lost power now.

use std::fmt;

use twinsite_protocol::types::ids::{GroupId, Peer, VolumeId};
use twinsite_protocol::types::layout::Placement;

use super::history::{History, Volume};
use super::sector::{Value, values};
use crate::event_queue::Time;
use crate::topology::Name;
use crate::world::OfflineReader;

pub(crate) struct Image {
    pub(crate) group: GroupId,
    pub(crate) placement: Placement,
    pub(crate) volumes: Vec<(VolumeId, Vec<Value>)>,
}

impl Image {
    pub(crate) fn of(
        offline_read: &mut OfflineReader,
        group: GroupId,
        placement: Placement,
        history: &History,
    ) -> Image {
        offline_read.apply_log(group);
        let mut volumes = Vec::new();
        // A deleted volume must stay whole for as long as the replica lists it.
        let listed = offline_read.volumes(group);
        let is_kept =
            |it: &&Volume| it.size > 0 && (!it.deleted || listed.contains(&it.address.volume));
        for volume in history.volumes.iter().filter(is_kept) {
            if (volume.address.group, volume.address.shard) != (group, placement.shard) {
                continue;
            }
            let mut sectors = vec![Value::Zero; volume.registers.len()];
            for piece in offline_read.read(volume.address.volume, volume.whole()) {
                values(&piece).for_each(|(sector, value)| sectors[sector] = value);
            }
            volumes.push((volume.address.volume, sectors));
        }
        Image { group, placement, volumes }
    }

    pub(crate) fn sectors(&self) -> impl Iterator<Item = (VolumeId, usize, Value)> + '_ {
        self.volumes.iter().flat_map(|(volume, values)| {
            values.iter().enumerate().map(|(sector, value)| (*volume, sector, *value))
        })
    }

    /// Returns the time at which the newest write in the image was issued.
    pub(crate) fn horizon(&self, history: &History) -> Time {
        let issued = |(_, _, value)| match value {
            Value::Written(tag) => history.requests.get(tag.0 as usize).map(|write| write.issued),
            Value::Zero | Value::Lost | Value::Garbage => None,
        };
        self.sectors().filter_map(issued).max().unwrap_or_default()
    }

    /// Describes a sector that lacks a write which had taken effect before `horizon`, if there is
    /// one. Unreadable sectors are skipped, because P9 checks them.
    pub(crate) fn gap(&self, history: &History, horizon: Time) -> Option<String> {
        self.sectors().filter(|(_, _, value)| *value != Value::Lost).find_map(
            |(volume, sector, value)| {
                let register = &history.volume(volume).registers[sector];
                let anomaly = register.is_current(value, horizon).err()?;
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
