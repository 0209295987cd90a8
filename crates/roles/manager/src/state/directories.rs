//! Keeps the entries of the gateways' directories that the catalog lacks. Nodes know no names and
//! no attachments, so without a backup only the gateways have them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use twinsite_api::Name;
use twinsite_api::sync::{Admission, Listing, NamespaceIds, Registration};
use twinsite_protocol::types::fence::{AttachmentEpoch, Detachment, NameHash, Revocations};
use twinsite_protocol::types::ids::{GatewayId, GroupId, GroupKey, VolumeId};
use twinsite_protocol::types::scope::Pass;

use super::wanted::Wanted;
use super::{Moment, REPORT_TTL, State};
use crate::ops::registrations;
use crate::rules::scopes::Bearer;

/// No attachment with this epoch or a higher one is adopted. Detachments raise the epoch, and a
/// copy's status is valid only below twice this value.
const EPOCH_BOUND: AttachmentEpoch = AttachmentEpoch(1 << 61);

/// Nor is such an id of a namespace. Linux takes time for every id below the highest.
const NAMESPACE_BOUND: u32 = 1 << 22;

/// Each gateway is asked for its directory when it first calls, and again for an adoption.
#[derive(Default)]
pub(crate) struct Directories {
    answered: BTreeSet<GatewayId>,
    /// Those that have come from another manager, and answer in their next call. Until then they get no
    /// orders, which would overwrite the answer.
    pub(super) awaited: BTreeSet<GatewayId>,
    /// From each gateway's latest answer, the names that the catalog did not give to the same volume.
    unlisted: BTreeMap<GatewayId, HashMap<Name, Listing>>,
    /// From the same answers, the attachments of listed volumes that the catalog lacked.
    attached: BTreeMap<GatewayId, HashMap<VolumeId, (Hosts, Option<Pass>)>>,
    /// When each gateway first answered.
    first_answers: BTreeMap<GatewayId, Moment>,
    /// From the same answers, the ended attachments of each volume that has any.
    revoked: BTreeMap<GatewayId, HashMap<VolumeId, Revocations>>,
    /// From the same answers, the ids of namespaces that the catalog lacked.
    namespaces: BTreeMap<GatewayId, NamespaceIds>,
    /// From the same answers, the admissions and the registrations that were newer than the catalog's.
    admissions: HashMap<VolumeId, BTreeMap<Name, BTreeMap<GatewayId, Admission>>>,
    registrations: BTreeMap<GatewayId, BTreeMap<Name, Registration>>,
}

/// The same entries, by volume.
pub(crate) struct Recollections<'a>(HashMap<VolumeId, Vec<(GatewayId, &'a Name, &'a Listing)>>);

type Hosts = BTreeMap<Name, AttachmentEpoch>;

impl Directories {
    pub(crate) fn ask_again(&mut self) {
        self.answered.clear();
    }

    pub(crate) fn has_answered(&self, gateway: GatewayId) -> bool {
        self.answered.contains(&gateway)
    }

    /// Whether the gateway must get no orders yet. They would overwrite its answer, or take away attachments
    /// that the catalog lacks before another gateway has had time to confirm them.
    pub(super) fn withholds_orders(&self, gateway: GatewayId, now: Moment) -> bool {
        let is_recent = self.first_answers.get(&gateway).is_some_and(|at| now < *at + REPORT_TTL);
        self.awaited.contains(&gateway) || is_recent && self.attached.contains_key(&gateway)
    }

    /// Whether no gateway has answered since this manager started.
    pub(crate) fn are_unknown(&self) -> bool {
        self.unlisted.is_empty()
    }

    pub(super) fn hear(
        &mut self,
        gateway: GatewayId,
        all: Vec<(Name, Listing)>,
        ids: NamespaceIds,
        (wanted, now): (&Wanted, Moment),
    ) {
        if !self.answered.insert(gateway) {
            return;
        }
        self.first_answers.entry(gateway).or_insert(now);
        self.hear_namespaces(gateway, ids, wanted);
        self.hear_admissions(gateway, &all, wanted);
        let revoked = all.iter().filter(|(_, it)| it.revoked != Revocations::default());
        let revoked = revoked.map(|(_, it)| (it.address.volume, it.revoked.clone()));
        self.revoked.insert(gateway, revoked.collect());
        let volumes = wanted.groups().flat_map(|group| &group.volumes);
        let listed: HashMap<_, _> = volumes.map(|volume| (volume.spec.id, volume)).collect();
        let (mut unlisted, mut attached) = (HashMap::new(), HashMap::new());
        for (name, listing) in all {
            let volume = listed.get(&listing.address.volume);
            if let Some(volume) = volume {
                // It may have been renamed or undeleted since.
                let mut hosts = listing.hosts.clone();
                hosts.retain(|host, epoch| {
                    *epoch < EPOCH_BOUND
                        && (volume.deleted.is_some() || volume.has_forgotten(host, *epoch))
                });
                attached.extend(
                    (!hosts.is_empty()).then(|| (volume.spec.id, (hosts, listing.pass.clone()))),
                );
            }
            if volume.is_none_or(|it| it.name != name) {
                unlisted.insert(name, listing);
            }
        }
        self.unlisted.insert(gateway, unlisted);
        self.attached.extend((!attached.is_empty()).then_some((gateway, attached)));
    }

    fn hear_admissions(&mut self, gateway: GatewayId, all: &[(Name, Listing)], wanted: &Wanted) {
        self.admissions
            .values_mut()
            .flat_map(BTreeMap::values_mut)
            .for_each(|it| _ = it.remove(&gateway));
        let volumes = wanted.groups().flat_map(|group| &group.volumes);
        let listed = HashMap::<_, _>::from_iter(volumes.map(|it| (it.spec.id, &it.admissions)));
        for (_, Listing { address, admissions, .. }) in all {
            for (host, admission) in admissions {
                let own = listed
                    .get(&address.volume)
                    .and_then(|it| it.get(host))
                    .copied()
                    .unwrap_or_default();
                if own.serial < admission.serial && admission.serial < EPOCH_BOUND {
                    let hosts = self.admissions.entry(address.volume).or_default();
                    hosts.entry(host.clone()).or_default().insert(gateway, *admission);
                }
            }
        }
    }

    pub(crate) fn admissions(
        &self,
        volume: VolumeId,
        host: &Name,
    ) -> impl Iterator<Item = (GatewayId, Admission)> {
        let all = self.admissions.get(&volume).and_then(|it| it.get(host));
        all.into_iter().flatten().map(|(gateway, admission)| (*gateway, *admission))
    }

    /// It must come before [`Directories::hear`].
    pub(super) fn hear_registrations(
        &mut self,
        gateway: GatewayId,
        mut all: BTreeMap<Name, Registration>,
        own: &BTreeMap<Name, Registration>,
    ) {
        all.retain(|name, it| {
            let is_valid = it.host.as_ref().is_some_and(|it| registrations::check(it).is_ok());
            is_valid && own.get(name).is_none_or(|own| own.revision < it.revision)
        });
        if !self.has_answered(gateway) {
            self.registrations.insert(gateway, all);
        }
    }

    pub(crate) fn registrations(&self) -> impl Iterator<Item = (GatewayId, &Name, &Registration)> {
        self.registrations.iter().flat_map(|(id, all)| all.iter().map(|(name, it)| (*id, name, it)))
    }

    fn hear_namespaces(&mut self, gateway: GatewayId, mut all: NamespaceIds, wanted: &Wanted) {
        all.retain(|group, ids| {
            ids.retain(|id, _| (1..NAMESPACE_BOUND).contains(id));
            if let Some(group) = wanted.get(*group) {
                let numbered = group.volumes.iter().filter(|it| it.namespace.is_some());
                let deleted = group.deleted_volumes.iter().map(|it| it.0);
                let known = HashSet::<_>::from_iter(numbered.map(|it| it.spec.id).chain(deleted));
                ids.retain(|id, volume| *id > group.last_namespace || !known.contains(volume));
            }
            !ids.is_empty()
        });
        self.namespaces.remove(&gateway);
        self.namespaces.extend((!all.is_empty()).then_some((gateway, all)));
    }

    /// The ids that gateways have seen in the group while the catalog did not have them.
    pub(crate) fn namespaces(&self, group: GroupId) -> impl Iterator<Item = (VolumeId, u32)> {
        let ids = self.namespaces.values().filter_map(move |it| it.get(&group)).flatten();
        ids.map(|(id, volume)| (*volume, *id))
    }

    /// The volume's attachments that gateways had while the catalog did not.
    pub(crate) fn attached(
        &self,
        volume: VolumeId,
    ) -> impl Iterator<Item = (GatewayId, &(Hosts, Option<Pass>))> {
        self.attached.iter().filter_map(move |(gateway, all)| Some((*gateway, all.get(&volume)?)))
    }

    /// The volumes that gateways had under this name while the catalog did not.
    pub(crate) fn called(&self, name: &Name) -> impl Iterator<Item = &Listing> {
        self.unlisted.values().filter_map(move |directory| directory.get(name))
    }

    /// What the gateways had under any name that the catalog did not give to the same volume.
    pub(crate) fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.unlisted.values().flat_map(HashMap::values)
    }

    /// The last detachment of `name` from the volume that a gateway which `counts` has heard of.
    pub(crate) fn last_detachment(
        &self,
        volume: VolumeId,
        name: NameHash,
        counts: impl Fn(GatewayId) -> bool,
    ) -> Detachment {
        let heard = self
            .revoked
            .iter()
            .filter_map(|(id, it)| Some((*id, it.get(&volume)?.last_detachment(name))));
        let heard = heard.filter(|(id, it)| it.0 > 0 && counts(*id)).map(|it| it.1);
        heard.filter(|it| it.0 < EPOCH_BOUND.0).max().unwrap_or_default()
    }

    pub(crate) fn by_volume(&self) -> Recollections<'_> {
        let mut volumes = HashMap::<_, Vec<_>>::new();
        for (id, directory) in &self.unlisted {
            for (name, listing) in directory {
                volumes.entry(listing.address.volume).or_default().push((*id, name, listing));
            }
        }
        Recollections(volumes)
    }
}

impl<'a> Recollections<'a> {
    /// The volume's name, if all gateways that know one other than `stand_in` agree on it.
    pub(crate) fn name(&self, volume: VolumeId, stand_in: &Name) -> Option<&'a Name> {
        let mut names = self.of(volume).map(|(name, _)| name).filter(|name| *name != stand_in);
        let name = names.next()?;
        names.all(|other| other == name).then_some(name)
    }

    /// Whether any gateway knows a name of the volume other than `stand_in`.
    pub(crate) fn has_name(&self, volume: VolumeId, stand_in: &Name) -> bool {
        self.of(volume).any(|(name, _)| name != stand_in)
    }

    /// The group in which each gateway that knows the volume has it.
    pub(crate) fn groups(&self, volume: VolumeId) -> impl Iterator<Item = GroupId> {
        self.of(volume).map(|(_, listing)| listing.address.group)
    }

    /// The volume's latest attachment to each host. Some of them may have been revoked.
    pub(crate) fn hosts(&self, state: &State, key: GroupKey, volume: VolumeId) -> Hosts {
        let mut hosts = Hosts::new();
        for (id, _, listing) in self.0.get(&volume).into_iter().flatten() {
            let gateway = Bearer::new(state, *id);
            let believed = gateway.believed((key, volume), &listing.hosts, listing.pass.as_ref());
            for (host, epoch) in believed.filter(|(_, epoch)| *epoch < EPOCH_BOUND) {
                let latest = hosts.entry(host.clone()).or_default();
                *latest = epoch.max(*latest);
            }
        }
        hosts
    }

    fn of(&self, volume: VolumeId) -> impl Iterator<Item = (&'a Name, &'a Listing)> {
        self.0.get(&volume).into_iter().flatten().map(|it| (it.1, it.2))
    }
}
