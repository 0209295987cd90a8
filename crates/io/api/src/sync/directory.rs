//! A gateway's list of volumes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::fence::{AccessEpoch, AttachmentEpoch};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::layout::Placement;

use super::wire::GatewayOrder;
use crate::Name;

/// A gateway keeps it on disk, so that it can start while the manager is down. A volume leaves it
/// only by an explicit order, so a manager with an old or empty catalog takes nothing away.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub volumes: BTreeMap<Name, Listing>,
    /// Else an old catalog could give a name back to one of these, and hide the volume that has it.
    pub deleted: BTreeSet<VolumeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub address: VolumeAddress,
    pub size: u64,
    /// Those of the whole group.
    pub placements: Vec<Placement>,
    /// Of the layout that the placements are from. An old catalog's must not replace newer ones.
    pub revision: u64,
    /// The gateways and NBD clients that it is attached to.
    pub hosts: BTreeMap<Name, AttachmentEpoch>,
    pub access: AccessEpoch,
}

impl Directory {
    /// Returns whether anything changed.
    pub(super) fn apply(&mut self, order: GatewayOrder) -> bool {
        match order {
            GatewayOrder::Publish(_, listing) if self.deleted.contains(&listing.address.volume) => {
                false
            }
            GatewayOrder::Publish(name, mut listing) => {
                if let Some(known) = self.volumes.get(&name) {
                    if known.address == listing.address {
                        listing.size = listing.size.max(known.size);
                        listing.access = listing.access.max(known.access);
                        if known.revision > listing.revision {
                            (listing.placements, listing.revision) =
                                (known.placements.clone(), known.revision);
                        }
                    }
                    if *known == listing {
                        return false;
                    }
                }
                self.volumes.insert(name, listing);
                true
            }
            GatewayOrder::Withdraw(name, volume) => {
                if self.volumes.get(&name).is_some_and(|known| known.address.volume == volume) {
                    self.volumes.remove(&name);
                }
                self.deleted.insert(volume)
            }
        }
    }
}
