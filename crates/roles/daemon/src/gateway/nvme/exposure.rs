//! What the directory lets each registered host see.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;

use twinsite_api::Name;
use twinsite_api::sync::{Directory, HostProof, Portals, RegisteredHost};
use twinsite_nvme::Nqn;
use twinsite_nvme::target::NAMESPACES_MAX;
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::fence::{Attachment, HostAttachment};

use super::ShardId;

#[derive(Default, PartialEq)]
pub(super) struct Exposure {
    pub(super) hosts: HashMap<Nqn, Host>,
    pub(super) portals: Portals,
}

#[derive(PartialEq)]
pub(super) struct Host {
    pub(super) name: Name,
    pub(super) registered: RegisteredHost,
    pub(super) subsystems: BTreeMap<ShardId, Namespaces>,
}

/// By their ids.
pub(super) type Namespaces = BTreeMap<u32, Exposed>;

#[derive(Clone, PartialEq)]
pub(super) struct Exposed {
    pub(super) entitlement: Entitlement,
    /// In bytes. The volume may have grown since.
    pub(super) size: u64,
}

/// A path that was opened under another has to be opened anew.
#[derive(Clone, PartialEq)]
pub(super) struct Entitlement {
    pub(super) volume: Name,
    pub(super) address: VolumeAddress,
    pub(super) attachment: Attachment,
    pub(super) attached: HostAttachment,
}

impl Exposure {
    pub(super) fn of(directory: &Directory) -> Exposure {
        let mut subsystems = HashMap::<&Name, BTreeMap<ShardId, Namespaces>>::new();
        for (volume, listing) in &directory.volumes {
            let (Some(namespace), address) = (listing.namespace, listing.address) else { continue };
            for name in listing.admissions.keys() {
                let Some((attachment, attached)) = directory.nvme.entitlement(listing, name) else {
                    continue;
                };
                let entitlement =
                    Entitlement { volume: volume.clone(), address, attachment, attached };
                let namespaces = subsystems.entry(name).or_default();
                let namespaces = namespaces.entry((address.group, address.shard)).or_default();
                namespaces.insert(namespace.id, Exposed { entitlement, size: namespace.size });
                // The newest give way, so that no host loses one that it has.
                if namespaces.len() > NAMESPACES_MAX {
                    namespaces.pop_last();
                }
            }
        }
        // A catalog that has forgotten a host may have given its NQN to another name since.
        let mut all = Vec::from_iter(&directory.nvme.hosts);
        all.sort_by_key(|it| it.1.revision);
        let hosts = all.into_iter().filter_map(|(name, it)| {
            let (registered, subsystems) =
                (it.host.clone()?, subsystems.remove(name).unwrap_or_default());
            Some((
                registered.nqn.parse().ok()?,
                Host { name: name.clone(), registered, subsystems },
            ))
        });
        Exposure { hosts: hosts.collect(), portals: directory.nvme.portals.clone() }
    }
}

impl Host {
    /// Whether a caller at that address may go on. If the host has a secret, it has yet to prove that.
    pub(super) fn may_call_from(&self, address: IpAddr) -> bool {
        match &self.registered.proof {
            HostProof::Secret(_) => true,
            HostProof::Addresses(all) => all.contains(&address.to_canonical()),
        }
    }
}
