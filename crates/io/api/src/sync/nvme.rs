//! What the manager tells the gateways for NVMe/TCP.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::fence::{Attachment, AttachmentEpoch, HostAttachment, NameHash};
use twinsite_protocol::types::ids::{GroupId, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::position::{Era, Index};
use twinsite_protocol::types::scope::Scope;
use twinsite_protocol::util::since_21;

use super::Listing;
use crate::Name;

const SUBSYSTEM_PREFIX: &str = "nqn.2027-01.twinsite:";

/// So many gateways of each site are offered to one host.
const PORTALS_PER_SITE: usize = 2;

/// The NQN under which every gateway serves a shard. Hosts store it, so it must not change.
pub fn subsystem_name(group: GroupId, shard: ShardIndex) -> String {
    format!("{SUBSYSTEM_PREFIX}{group}-{}", shard.0)
}

/// The reverse of [`subsystem_name`].
pub fn shard_of_subsystem(name: &str) -> Option<(GroupId, ShardIndex)> {
    let (group, shard) = name.strip_prefix(SUBSYSTEM_PREFIX)?.split_once('-')?;
    let (group, shard) =
        (GroupId(u128::from_str_radix(group, 16).ok()?), ShardIndex(shard.parse().ok()?));
    (subsystem_name(group, shard) == name).then_some((group, shard))
}

/// The NGUID by which a host joins a volume's paths. Hosts store it, so it must not change.
pub fn namespace_guid(VolumeAddress { group, volume, .. }: VolumeAddress) -> u128 {
    u128::from(group.halves().0) << 64 | u128::from(volume.0)
}

/// A volume in its shard's subsystem.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Namespace {
    /// No other volume of the group has ever had it.
    pub id: u32,
    /// In bytes. It may be out of date, so a change only prompts the gateway to ask the shard.
    pub size: u64,
}

/// The volume to which each id of a namespace has been given, in each group.
pub type NamespaceIds = BTreeMap<GroupId, BTreeMap<u32, VolumeId>>;

/// What lets a registered host have a grant for a volume. The log issues at most one for it, and none in a later era.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// A later one has a greater.
    pub serial: AttachmentEpoch,
    pub era: Era,
    /// See [`HostAttachment::lifts`].
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub lifts: Option<Index>,
}

/// The latest word on a host's name. Of two, that with the higher revision holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub revision: u64,
    /// There is none once it has been unregistered.
    pub host: Option<RegisteredHost>,
    /// Whether a gateway may have an earlier one, which the logs of the host's volumes must then end.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub may_replace: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisteredHost {
    pub nqn: String,
    pub site: Site,
    pub proof: HostProof,
}

/// How a caller shows that it is the host which it names.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum HostProof {
    /// For DH-HMAC-CHAP, as `nvme connect` takes it.
    Secret(String),
    Addresses(Vec<IpAddr>),
}

impl fmt::Debug for HostProof {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            HostProof::Secret(_) => f.write_str("Secret(..)"),
            HostProof::Addresses(addresses) => addresses.fmt(f),
        }
    }
}

/// Where a gateway listens for NVMe/TCP.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portal {
    /// No other gateway has it.
    pub number: u16,
    pub site: Site,
    pub address: SocketAddr,
    /// Which hosts the gateway may serve, unless that is all.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub scope: Option<Scope>,
}

/// By the names of the gateways.
pub type Portals = BTreeMap<Name, Portal>;

/// The portals that a host is to use, those of its own `site` first. Hosts spread evenly over the
/// gateways, and a new gateway changes the choice only for the hosts that it gets.
pub fn portals_for(portals: &Portals, host: &Name, site: Site) -> Vec<Portal> {
    let mut ranked = Vec::from_iter(portals);
    ranked.retain(|(_, it)| it.scope.as_ref().is_none_or(|it| it.serves(host.as_str())));
    ranked.sort_by_cached_key(|(gateway, _)| NameHash::of(&format!("{gateway} {host} {gateway}")));
    let of_site = |is_own: bool| {
        let all = ranked.iter().map(|it| it.1.clone());
        all.filter(move |it| (it.site == site) == is_own).take(PORTALS_PER_SITE)
    };
    of_site(true).chain(of_site(false)).collect()
}

/// The part of a gateway's directory that only NVMe/TCP needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NvmeDirectory {
    pub hosts: BTreeMap<Name, Registration>,
    pub portals: Portals,
    /// It keeps those of deleted volumes too.
    pub ids: NamespaceIds,
}

impl NvmeDirectory {
    /// What a host shows to the log of a volume, if it may see that.
    pub fn entitlement(
        &self,
        listing: &Listing,
        name: &Name,
    ) -> Option<(Attachment, HostAttachment)> {
        let (registration, epoch) = (self.hosts.get(name)?, *listing.hosts.get(name)?);
        let Admission { serial, era, lifts } = *listing.admissions.get(name)?;
        let heard = listing.revoked.last_detachment(NameHash::of(name.as_str()));
        let admitted = HostAttachment::new(registration.host.as_ref()?.site, serial, era);
        let attached = HostAttachment { lifts, registration: registration.revision, ..admitted };
        Some((Attachment::Host(epoch, heard), attached))
    }

    /// Returns whether that is news.
    pub(super) fn register(&mut self, name: Name, registration: Registration) -> bool {
        // One revision lacks its host, or has it, as the gateway's scope changes.
        let is_news = self
            .hosts
            .get(&name)
            .is_none_or(|it| it.revision <= registration.revision && *it != registration);
        if is_news {
            self.hosts.insert(name, registration);
        }
        is_news
    }

    /// The namespace that a volume is to have, which is `known` by one already. A host writes to an id,
    /// so a catalog that has gone back must not give one to another volume, nor a volume another one.
    pub(super) fn settle(
        &mut self,
        (group, volume): (GroupId, VolumeId),
        known: Option<Namespace>,
        ordered: Option<Namespace>,
    ) -> Option<Namespace> {
        let Some(Namespace { id, size }) = ordered else { return known };
        let id = known.map_or(id, |it| it.id);
        let owner = self.ids.entry(group).or_default().entry(id).or_insert(volume);
        (*owner == volume).then_some(Namespace { id, size })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subsystem_has_one_name() {
        let shard = (GroupId(0xabc), ShardIndex(3));
        let name = subsystem_name(shard.0, shard.1);
        assert_eq!(name, "nqn.2027-01.twinsite:00000000000000000000000000000abc-3");
        assert_eq!(shard_of_subsystem(&name), Some(shard));
        assert_eq!(shard_of_subsystem("nqn.2027-01.twinsite:abc-3"), None);
    }

    #[test]
    fn an_id_stays_with_its_first_volume() {
        let (mut directory, namespace) =
            (NvmeDirectory::default(), |id| Some(Namespace { id, size: 0 }));
        let mut settle =
            |volume, known, id| directory.settle((GroupId(1), VolumeId(volume)), known, id);
        assert_eq!(settle(7, None, namespace(1)), namespace(1));
        assert_eq!(settle(8, None, namespace(1)), None);
        assert_eq!(settle(7, namespace(1), namespace(2)), namespace(1));
        assert_eq!(settle(7, namespace(1), None), namespace(1));
    }

    #[test]
    fn hosts_spread_over_the_gateways_of_both_sites() {
        let portals = Portals::from_iter((0..16).map(|number| {
            let (site, address) =
                (Site::BOTH[usize::from(number % 2)], ([10, 0, 0, 1], number).into());
            (
                format!("gateway-{number}").parse().unwrap(),
                Portal { number, site, address, scope: None },
            )
        }));
        let mut hosts = [0; 16];
        for host in 0..400 {
            let chosen = portals_for(&portals, &format!("host-{host}").parse().unwrap(), Site::B);
            assert!(chosen.iter().map(|it| it.site).eq([Site::B, Site::B, Site::A, Site::A]));
            chosen.iter().for_each(|it| hosts[usize::from(it.number)] += 1);
        }
        assert!(hosts.iter().all(|it| (60..140).contains(it)), "{hosts:?}");
    }
}
