//! Collects what the gateways' directories say of volumes that the catalog has forgotten. Nodes
//! know no names and no attachments, so without a backup only the gateways have them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use twinsite_api::Name;
use twinsite_api::sync::Listing;
use twinsite_protocol::types::fence::AttachmentEpoch;
use twinsite_protocol::types::ids::{GatewayId, VolumeId};

/// The answers so far to one question to all gateways.
pub(crate) struct Directories {
    answered: BTreeSet<GatewayId>,
    /// Only the volumes that were asked about have an entry.
    volumes: HashMap<VolumeId, Vec<(Name, Hosts)>>,
}

type Hosts = BTreeMap<Name, AttachmentEpoch>;

impl Directories {
    pub(crate) fn about(volumes: impl Iterator<Item = VolumeId>) -> Directories {
        let volumes = volumes.map(|volume| (volume, Vec::new())).collect();
        Directories { answered: BTreeSet::new(), volumes }
    }

    pub(crate) fn has_answered(&self, gateway: GatewayId) -> bool {
        self.answered.contains(&gateway)
    }

    pub(super) fn hear(&mut self, gateway: GatewayId, listings: Vec<(Name, Listing)>) {
        if !self.answered.insert(gateway) {
            return;
        }
        for (name, listing) in listings {
            let Some(answers) = self.volumes.get_mut(&listing.address.volume) else { continue };
            let answer = (name, listing.hosts);
            if answers.last() != Some(&answer) {
                answers.push(answer);
            }
        }
    }

    /// The volume's name, if all gateways that know one other than `stand_in` agree on it.
    pub(crate) fn name(&self, volume: VolumeId, stand_in: &Name) -> Option<&Name> {
        let mut names = self.answers(volume).map(|(name, _)| name).filter(|name| *name != stand_in);
        let name = names.next()?;
        names.all(|other| other == name).then_some(name)
    }

    /// The volume's latest attachment to each host. Some of them may have been revoked.
    pub(crate) fn hosts(&self, volume: VolumeId) -> Hosts {
        let mut hosts = Hosts::new();
        for (host, epoch) in self.answers(volume).flat_map(|(_, hosts)| hosts) {
            let latest = hosts.entry(host.clone()).or_default();
            *latest = (*latest).max(*epoch);
        }
        hosts
    }

    fn answers(&self, volume: VolumeId) -> impl Iterator<Item = &(Name, Hosts)> {
        self.volumes.get(&volume).into_iter().flatten()
    }
}
