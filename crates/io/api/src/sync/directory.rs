//! A gateway's list of volumes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::fence::{AttachmentEpoch, NameHash, Revocations};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::limit::VolumeLimits;
use twinsite_protocol::types::scope::Pass;
use twinsite_protocol::types::snapshot::SnapshotId;
use twinsite_protocol::util::{since_20, since_21};

use super::wire::GatewayOrder;
use super::{Admission, Namespace, NvmeDirectory};
use crate::Name;

/// The volumes that a gateway can serve. The gateway saves it, so that it can start while the
/// manager is down. Only an explicit order removes a volume, so a stale or empty catalog takes none
/// away.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub volumes: BTreeMap<Name, Listing>,
    /// The deleted volumes. Without them, a stale catalog could list one again and so hide a newer
    /// volume of the same name. Each has its group, since it may have been a false claim.
    pub deleted: BTreeSet<(GroupId, VolumeId)>,
    /// For the groups that have any. A name that is out of date does no harm, since the shard refuses it.
    pub snapshots: BTreeMap<GroupId, SnapshotNames>,
    #[serde(default, with = "since_20")]
    pub nvme: NvmeDirectory,
}

/// A group's snapshots, as of one revision of its layout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotNames {
    pub revision: u64,
    /// The oldest first.
    pub names: Vec<(Name, SnapshotId)>,
    /// Those of them that some shard no longer has, after a promotion.
    pub given_up: Vec<SnapshotId>,
}

/// What a gateway needs to know to reach one volume. It has no size or access, which could be out of date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub address: VolumeAddress,
    /// The placements of all shards of the volume's group.
    pub placements: Vec<Placement>,
    /// The revision of the layout that `placements` is from, which keeps stale placements from
    /// replacing newer ones.
    pub revision: u64,
    /// The gateways and NBD clients to which the volume is attached, each with the epoch of its
    /// attachment.
    pub hosts: BTreeMap<Name, AttachmentEpoch>,
    /// The attachments that have ended, which keeps a stale catalog from bringing one back.
    pub revoked: Revocations,
    pub limits: VolumeLimits,
    /// The name that the volume's log has, if it has been renamed or undeleted. The catalog may have lost it.
    pub logged_name: Option<NameHash>,
    #[serde(default, with = "since_20")]
    pub namespace: Option<Namespace>,
    /// For those of its `hosts` that are registered.
    #[serde(default, with = "since_20")]
    pub admissions: BTreeMap<Name, Admission>,
    /// The last that this gateway has been given. It needs one that has ended, to say that its clients have left.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub pass: Option<Pass>,
}

impl Listing {
    /// Whether this shows that the volume is no longer called `name`, under which a gateway has `known`.
    fn outdates(&self, name: &Name, known: &Listing) -> bool {
        known.address == self.address
            && known.revoked.last_renaming() <= self.revoked.last_renaming()
            && self.logged_name.is_some_and(|it| it != NameHash::of(name.as_str()))
    }
}

/// Brings attachments that may be old up to date with what has been revoked.
///
/// A renaming ends every epoch, and gives its own to all the hosts that the volume has then. So a host
/// that is no newer than the last renaming stays attached, unless its name has been detached or the
/// volume deleted since.
pub fn follow_revocations(hosts: &mut BTreeMap<Name, AttachmentEpoch>, revoked: &Revocations) {
    let renaming = AttachmentEpoch(revoked.last_renaming().0);
    hosts.retain(|host, epoch| {
        if *epoch <= renaming && epoch.0 < revoked.last_detachment(NameHash::of(host.as_str())).0 {
            return false;
        }
        *epoch = revoked.renewed(*epoch);
        !revoked.contains(*epoch)
    });
}

/// Which parts of a [`Directory`] have changed. Schedules change the snapshots all the time, and the rest
/// is too large to be copied and saved that often.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Changed {
    pub volumes: bool,
    pub snapshots: bool,
}

impl Directory {
    pub fn snapshots_of(&self, group: GroupId) -> &[(Name, SnapshotId)] {
        self.snapshots.get(&group).map_or(&[], |it| &it.names)
    }

    pub fn is_given_up(&self, group: GroupId, snapshot: SnapshotId) -> bool {
        self.snapshots.get(&group).is_some_and(|it| it.given_up.contains(&snapshot))
    }

    /// Applies the orders, and returns what they have changed. A catalog that has lost a
    /// volume's name gives it another, so an order applies under every name that its volume has here.
    pub(super) fn apply_all(&mut self, mut orders: Vec<GatewayOrder>) -> Changed {
        // A false claim must be gone before the genuine volume can be listed.
        orders.sort_by_key(|order| !matches!(order, GatewayOrder::Withdraw(..)));
        let mut names = BTreeMap::<VolumeId, Vec<Name>>::new();
        for (name, listing) in &self.volumes {
            names.entry(listing.address.volume).or_default().push(name.clone());
        }
        let mut changed = Changed::default();
        // This comes first, since two volumes may have swapped their names. And the log refuses a former
        // name only while its listing knows nothing of the renaming.
        for order in &orders {
            if let GatewayOrder::Revive(name, listing) | GatewayOrder::Refresh(name, listing) =
                order
            {
                for other in names.get(&listing.address.volume).into_iter().flatten() {
                    let is_former = |known| listing.outdates(other, known);
                    if other != name && self.volumes.get(other).is_some_and(is_former) {
                        changed.volumes |= self.volumes.remove(other).is_some();
                    }
                }
            }
        }
        for order in orders {
            let (ordered_name, group, volume) = match &order {
                GatewayOrder::Publish(name, listing)
                | GatewayOrder::Refresh(name, listing)
                | GatewayOrder::Revive(name, listing) => {
                    (name, listing.address.group, listing.address.volume)
                }
                GatewayOrder::Withdraw(name, group, volume) => (name, *group, *volume),
                GatewayOrder::LimitWrites(_) => continue,
                GatewayOrder::Snapshots(..) => {
                    changed.snapshots |= self.apply(order);
                    continue;
                }
                GatewayOrder::Host(..) | GatewayOrder::Portals(_) => {
                    changed.volumes |= self.apply(order);
                    continue;
                }
            };
            // A volume never changes its group, so the catalog has adopted a false claim.
            let mut known = names.get(&volume).into_iter().flatten();
            if matches!(order, GatewayOrder::Publish(..) | GatewayOrder::Revive(..))
                && known.any(|name| {
                    let old = self.volumes.get(name).map(|it| it.address);
                    old.is_some_and(|old| old.volume == volume && old.group != group)
                })
            {
                continue;
            }
            for name in names.get(&volume).into_iter().flatten().filter(|it| *it != ordered_name) {
                if self.volumes.get(name).is_some_and(|known| known.address.volume == volume) {
                    let mut order = order.clone();
                    if let GatewayOrder::Publish(renamed, _)
                    | GatewayOrder::Withdraw(renamed, ..)
                    | GatewayOrder::Revive(renamed, ..)
                    | GatewayOrder::Refresh(renamed, _) = &mut order
                    {
                        renamed.clone_from(name);
                    }
                    changed.volumes |= self.apply(order);
                }
            }
            changed.volumes |= self.apply(order);
        }
        changed
    }

    fn apply(&mut self, order: GatewayOrder) -> bool {
        match order {
            GatewayOrder::Publish(_, Listing { address, .. })
                if self.deleted.contains(&(address.group, address.volume)) =>
            {
                false
            }
            GatewayOrder::Publish(name, mut listing) => {
                let VolumeAddress { group, volume, .. } = listing.address;
                let known = self.volumes.get(&name).filter(|it| it.address == listing.address);
                let known = known.and_then(|it| it.namespace);
                listing.namespace = self.nvme.settle((group, volume), known, listing.namespace);
                if let Some(known) = self.volumes.get_mut(&name) {
                    if known.address == listing.address {
                        listing.revoked.merge(&known.revoked);
                        listing.pass = listing.pass.or_else(|| known.pass.clone());
                        follow_revocations(&mut listing.hosts, &listing.revoked);
                        // A catalog that has gone back takes no admission away.
                        for (host, admission) in &known.admissions {
                            let ordered =
                                listing.admissions.entry(host.clone()).or_insert(*admission);
                            if ordered.serial <= admission.serial {
                                *ordered = *admission;
                            }
                        }
                        listing.admissions.retain(|host, _| listing.hosts.contains_key(host));
                        if known.revision > listing.revision {
                            (listing.placements, listing.revision) =
                                (known.placements.clone(), known.revision);
                        }
                        // Each snapshot raises it. It is saved with the next change that it has to guard.
                        known.revision = listing.revision;
                    }
                    if *known == listing {
                        return false;
                    }
                }
                self.volumes.insert(name, listing);
                true
            }
            GatewayOrder::Revive(name, listing) => {
                // The name may be left from a volume that has gone with no order to withdraw it.
                let gives_way =
                    |it: &Listing| it.address == listing.address || it.revision < listing.revision;
                self.volumes.get(&name).is_none_or(gives_way) && {
                    self.deleted.remove(&(listing.address.group, listing.address.volume));
                    self.apply(GatewayOrder::Publish(name, listing))
                }
            }
            GatewayOrder::Refresh(name, listing) => {
                let known = self.volumes.get(&name).filter(|it| it.address == listing.address);
                let listing = known.map(|known| {
                    // The epochs do not cover an attachment that is ahead of the manager's clock.
                    let mut hosts = known.hosts.clone();
                    hosts.retain(|host, _| {
                        let name = NameHash::of(host.as_str());
                        listing.revoked.last_detachment(name) <= known.revoked.last_detachment(name)
                    });
                    Listing { hosts, pass: known.pass.clone().or(listing.pass), ..listing }
                });
                listing.is_some_and(|listing| self.apply(GatewayOrder::Publish(name, listing)))
            }
            GatewayOrder::Withdraw(name, group, volume) => {
                let known = self.volumes.get(&name).map(|it| (it.address.group, it.address.volume));
                let is_listed = known == Some((group, volume));
                if is_listed {
                    self.volumes.remove(&name);
                }
                self.deleted.insert((group, volume)) || is_listed
            }
            GatewayOrder::Host(name, registration) => self.nvme.register(name, registration),
            GatewayOrder::Portals(portals) => {
                std::mem::replace(&mut self.nvme.portals, portals) != self.nvme.portals
            }
            GatewayOrder::LimitWrites(_) => false,
            GatewayOrder::Snapshots(group, snapshots) => match self.snapshots.get(&group) {
                Some(known) if known.revision > snapshots.revision || *known == snapshots => false,
                _ if snapshots.names.is_empty() => self.snapshots.remove(&group).is_some(),
                _ => {
                    let is_news = self.snapshots.remove(&group).is_none_or(|known| {
                        SnapshotNames { revision: snapshots.revision, ..known } != snapshots
                    });
                    self.snapshots.insert(group, snapshots);
                    is_news
                }
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::ShardIndex;

    use super::*;

    fn listing(id: u64, revision: u64) -> Listing {
        Listing {
            address: VolumeAddress {
                group: GroupId(1),
                shard: ShardIndex(0),
                volume: VolumeId(id),
            },
            placements: Vec::new(),
            revision,
            hosts: BTreeMap::new(),
            logged_name: None,
            namespace: None,
            admissions: BTreeMap::new(),
            pass: None,
            revoked: Revocations::default(),
            limits: VolumeLimits::default(),
        }
    }

    #[test]
    fn a_snapshot_changes_no_volume() {
        let (mut directory, name) = (Directory::default(), "v".parse::<Name>().unwrap());
        let mut publish = |revision, count| {
            let names = vec![(name.clone(), SnapshotId(1)); count];
            let Changed { volumes, snapshots } = directory.apply_all(vec![
                GatewayOrder::Publish(name.clone(), listing(1, revision)),
                GatewayOrder::Snapshots(
                    GroupId(1),
                    SnapshotNames { revision, names, given_up: Vec::new() },
                ),
            ]);
            (volumes, snapshots)
        };
        assert_eq!(
            [publish(1, 0), publish(2, 1), publish(3, 1)],
            [(true, false), (false, true), (false, false)]
        );
    }

    fn renamed(id: u64, to: &str, epoch: u64) -> Listing {
        let mut listing = Listing { logged_name: Some(NameHash::of(to)), ..listing(id, 1) };
        listing.revoked.add_renaming(
            AttachmentEpoch(epoch),
            false,
            twinsite_protocol::types::version::Version::NEWEST,
        );
        listing
    }

    #[test]
    fn only_the_logged_name_is_kept_beside_the_one_that_a_catalog_has_made_up() {
        for order in [GatewayOrder::Revive, GatewayOrder::Refresh] {
            for (name, is_kept) in [("former", false), ("logged", true)] {
                let mut directory = Directory::default();
                directory
                    .apply_all(vec![GatewayOrder::Publish(name.parse().unwrap(), listing(1, 1))]);
                directory
                    .apply_all(vec![order("made-up".parse().unwrap(), renamed(1, "logged", 1))]);
                assert_eq!(directory.volumes.contains_key(name), is_kept);
            }
        }
    }

    #[test]
    fn names_are_swapped_at_once_and_an_old_catalog_takes_none_back() {
        let mut directory = Directory::default();
        let mut names_after = |epoch, orders: &[(&str, u64)]| {
            let order = |&(name, id): &(&str, u64)| {
                GatewayOrder::Revive(name.parse().unwrap(), renamed(id, name, epoch))
            };
            directory.apply_all(orders.iter().map(order).collect());
            Vec::from_iter(
                directory.volumes.iter().map(|(name, it)| format!("{name}{}", it.address.volume.0)),
            )
        };
        assert_eq!(names_after(1, &[("v", 1), ("w", 2)]), ["v1", "w2"]);
        assert_eq!(names_after(2, &[("w", 1), ("v", 2)]), ["v2", "w1"]);
        assert_eq!(names_after(1, &[("v", 1), ("w", 2)]), ["v2", "w1"]);
    }

    #[test]
    fn a_renamed_volume_takes_a_name_that_an_older_listing_has_kept() {
        let (mut directory, name) = (Directory::default(), "v".parse::<Name>().unwrap());
        directory.apply_all(vec![GatewayOrder::Publish(name.clone(), listing(1, 5))]);
        for (revision, served) in [(4, 1), (6, 2)] {
            let listing = Listing { revision, ..renamed(2, "v", 1) };
            directory.apply_all(vec![GatewayOrder::Revive(name.clone(), listing)]);
            assert_eq!(directory.volumes[&name].address.volume, VolumeId(served));
        }
    }

    #[test]
    fn a_refresh_drops_a_detached_host_whose_epoch_is_ahead_of_the_clock() {
        let [volume, detached, other] = ["v", "h", "other"].map(|it| it.parse::<Name>().unwrap());
        let mut listing = Listing {
            logged_name: None,
            namespace: None,
            admissions: BTreeMap::new(),
            pass: None,
            address: VolumeAddress { group: GroupId(1), shard: ShardIndex(0), volume: VolumeId(1) },
            placements: Vec::new(),
            revision: 1,
            hosts: [(detached, AttachmentEpoch(8)), (other.clone(), AttachmentEpoch(9))].into(),
            revoked: Revocations::default(),
            limits: VolumeLimits::default(),
        };
        let mut directory = Directory::default();
        directory.apply(GatewayOrder::Publish(volume.clone(), listing.clone()));
        listing.revoked.add_detachment(NameHash::of("h"));
        directory.apply(GatewayOrder::Refresh(volume.clone(), listing));
        assert_eq!(directory.volumes[&volume].hosts, [(other, AttachmentEpoch(9))].into());
    }
}
