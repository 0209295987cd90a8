//! A gateway's list of volumes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinsite_protocol::flow::IoLimit;
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::fence::{AccessEpoch, AttachmentEpoch};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::layout::Placement;

use super::wire::GatewayOrder;
use crate::Name;

/// The volumes that a gateway can serve. The gateway saves it, so that it can start while the
/// manager is down. Only an explicit order removes a volume, so a stale or empty catalog takes none
/// away.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub volumes: BTreeMap<Name, Listing>,
    /// The deleted volumes. Without them, a stale catalog could list one again and so hide a newer
    /// volume of the same name.
    pub deleted: BTreeSet<VolumeId>,
}

/// What a gateway needs to know to serve one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub address: VolumeAddress,
    pub size: u64,
    /// The placements of all shards of the volume's group.
    pub placements: Vec<Placement>,
    /// The revision of the layout that `placements` is from, which keeps stale placements from
    /// replacing newer ones.
    pub revision: u64,
    /// The gateways and NBD clients to which the volume is attached, each with the epoch of its
    /// attachment.
    pub hosts: BTreeMap<Name, AttachmentEpoch>,
    pub access: AccessEpoch,
    #[serde(default)]
    pub limit: IoLimit,
    #[serde(default)]
    pub group_limit: IoLimit,
}

impl Directory {
    /// Applies an order, and returns whether the directory changed.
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
