//! The catalog's records of groups and volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
use twinsite_api::admin::{GroupOptions, Preference, ResumeMode};
use twinsite_api::sync::Admission;
use twinsite_identity::group_id_of;
use twinsite_protocol::types::fence::{
    Access, AccessEpoch, AccessSetting, AttachmentEpoch, FencePolicy, NameHash, Presence, Release,
    Revocations,
};
use twinsite_protocol::types::ids::{GroupId, GroupKey, NodeId, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{
    Birth, Layout, Placement, Reads, Resume, ResyncPolicy, VolumeSpec,
};
use twinsite_protocol::types::limit::IoLimit;
use twinsite_protocol::types::restores::Restores;
use twinsite_protocol::types::snapshot::PauseId;
use twinsite_protocol::types::time::WallTime;

use super::restores::MissedRestores;
use super::{Deleted, Draft, Origin, Phase, Rollback, Schedule, Snapshot};
use crate::clock::{self, Counted, Reading};
use twinsite_protocol::types::scrub;

/// The revision of a group that was restored from a backup. Every real layout has a higher one.
const RESTORED: u64 = 0;

/// The scrub periods that can be set: from a second to ten years.
pub(crate) const SCRUB_SECONDS: std::ops::RangeInclusive<u64> = 1..=10 * 366 * 24 * 3600;

/// The wanted state of a group. Nodes receive it as a [`Layout`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Group {
    #[serde(flatten, with = "numeric_id")]
    pub id: GroupId,
    pub key: GroupKey,
    pub name: Name,
    /// The version of the layout. It rises with each change that nodes must see.
    pub revision: u64,
    pub prefer: Site,
    /// Whether the manager moves `prefer` to the site that writes. Nodes are not told of this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub prefer_auto: bool,
    /// `options.shards` counts the active shards. `placements` may include further shards that are
    /// still being added.
    pub options: GroupOptions,
    pub placements: Vec<Placement>,
    /// Placements that have been replaced, but whose copies the group may still need.
    #[serde(default)]
    pub vacating: Vec<Placement>,
    /// Placements that were taken back while their copies may have been admitted unheard, or that
    /// are about to be made. Only the gateways are told of them, so that they find such a copy without
    /// a manager.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cancelled: Vec<Placement>,
    /// Whether creation has finished: every founder has reported a configuration.
    pub founded: bool,
    /// Set until then, if a site is down.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub birth: Option<Birth>,
    pub volumes: Vec<Volume>,
    /// The deleted volumes, which are kept so that nodes and gateways that were offline learn of
    /// them.
    pub deleted_volumes: Vec<(VolumeId, Name)>,
    /// Of the volumes that are deleted or being deleted, those that were given up for want of an
    /// image. A copy that turns up with one does not erase it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub given_up: BTreeSet<VolumeId>,
    /// Volumes that the copies hold and another group claims too, which the operator has chosen to
    /// leave unlisted. No node or gateway is told of this.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub ignored: BTreeSet<VolumeId>,
    /// For each site, how many of its lost arbitrations the operator has acknowledged with `group
    /// resume`.
    pub acknowledged: [u32; 2],
    /// The number of the latest `group verify` request. Raising it starts a comparison.
    pub verify: u64,
    #[serde(default)]
    pub priority: i32,
    #[serde(default, skip_serializing_if = "IoLimit::is_unlimited")]
    pub limit: IoLimit,
    #[serde(default, skip_serializing_if = "Reads::is_checked")]
    pub reads: Reads,
    #[serde(default)]
    pub resync_paused: bool,
    /// How long one pass of the scrub should take. `None` means the default.
    #[serde(default)]
    pub scrub_period_seconds: Option<u64>,
    /// It stays in the layout, so that a new copy answers the shards that have yet to end it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_rollback: Option<Box<Rollback>>,
    /// The last pause that this manager has ordered. Its dates are of no use to another.
    #[serde(skip)]
    pub pause: Option<PauseId>,
    #[serde(default, skip_serializing_if = "Restores::is_empty")]
    pub restores: Restores,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missed_restores: Option<MissedRestores>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub schedules: BTreeMap<Name, Schedule>,
    /// The oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub snapshots: Vec<Snapshot>,
    /// Set if it was restored or adopted: the count then, and the last date that is known to have come.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_at: Option<Reading>,
    /// The highest id of a namespace that any of its volumes has had.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub last_namespace: u32,
    /// Whether all its copies have once been on nodes that encrypt. No plain node gets one from then on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_encrypted: bool,
}

fn is_zero<T: Default + PartialEq>(number: &T) -> bool {
    *number == T::default()
}

/// The wanted state of a volume, and how much of it the shard has committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Volume {
    pub name: Name,
    /// Whether the volume was adopted under its id, and the operator has said that no gateway will
    /// return with its own name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub name_is_given_up: bool,
    pub spec: VolumeSpec,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    /// The size in bytes that the shard is known to have committed.
    /// `None` until the volume's creation is committed.
    pub committed: Option<u64>,
    /// The group's revision in which it was created, or zero if that is not known.
    #[serde(default)]
    pub created_in: u64,
    /// Set while a copy or a restore is filling it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draft: Option<Draft>,
    /// The group's revision in which it ceased to be a draft, or zero.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub whole_in: u64,
    /// The group's revision in which the volume's deletion was ordered, if it has been.
    pub deleted_in: Option<u64>,
    /// Whether it counts as any other volume again, unless its shard turns out to have deleted it.
    /// Either its deletion was withdrawn, or it was given up and has been seen in service since. It
    /// then stays given up in the layout, because the promotion may still be on its way.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_returned: bool,
    /// True if this record may predate the volume's last change, so that `spec` cannot be trusted.
    /// Until a serving copy reports the volume, only its fences are sent out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    /// The hosts to which the volume is attached. Only gateways need them, so an attachment does
    /// not raise the group's revision.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub hosts: BTreeMap<Name, AttachmentEpoch>,
    #[serde(default, skip_serializing_if = "IoLimit::is_unlimited")]
    pub limit: IoLimit,
    #[serde(default, skip_serializing_if = "FencePolicy::is_default")]
    pub fence: FencePolicy,
    /// Whether an operator has changed `fence` in a way that is not known to be committed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fence_pending: bool,
    /// The hosts whose detachment is part of the pending change to `fence`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub detaching: BTreeSet<Name>,
    /// The names that the same change takes from it. Until then a gateway may serve it under those.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former_names: BTreeSet<Name>,
    /// Set once the shard has committed a deletion that keeps the data. `deleted_in` orders the purge.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted: Option<Deleted>,
    /// Whether that deletion stands in for a purge, until both sites have the volume's clones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_purge_deferred: bool,
    /// Such a deletion, until it is committed. It is never saved, so a restart withdraws it.
    #[serde(skip)]
    pub ordered_deletion: Option<Presence>,
    /// Its id for NVMe/TCP. See [`crate::rules::nvme`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<u32>,
    /// For those of its `hosts` that are registered, or may be. See [`crate::rules::admissions`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub admissions: BTreeMap<Name, Admission>,
}

/// The record of a deleted group. Nodes are ordered to delete a group only if it has a tombstone,
/// never because its record is missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    #[serde(flatten, with = "numeric_id")]
    pub id: GroupId,
    pub placements: Vec<Placement>,
    pub deleted_volumes: Vec<(VolumeId, Name)>,
}

/// Writes a group's id as two numbers. Whatever reads a backup, as `catalog backup` does before it
/// replaces one, tells groups apart by the number `id`.
mod numeric_id {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use twinsite_protocol::types::ids::GroupId;

    #[derive(Serialize, Deserialize)]
    struct Halves {
        id: u64,
        id_high: u64,
    }

    pub(super) fn serialize<S: Serializer>(id: &GroupId, to: S) -> Result<S::Ok, S::Error> {
        let (id_high, id) = id.halves();
        Halves { id, id_high }.serialize(to)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<GroupId, D::Error> {
        Halves::deserialize(from).map(|it| GroupId::from_halves((it.id_high, it.id)))
    }
}

impl Group {
    pub(crate) fn new(
        name: Name,
        prefer: Site,
        options: GroupOptions,
        placements: Vec<Placement>,
    ) -> Group {
        let key = GroupKey(rand::random());
        Group {
            id: group_id_of(key),
            key,
            name,
            revision: 1,
            prefer,
            prefer_auto: false,
            options,
            placements,
            vacating: Vec::new(),
            cancelled: Vec::new(),
            founded: false,
            birth: None,
            volumes: Vec::new(),
            deleted_volumes: Vec::new(),
            given_up: BTreeSet::new(),
            ignored: BTreeSet::new(),
            acknowledged: [0; 2],
            verify: 0,
            last_rollback: None,
            pause: None,
            restores: Restores::default(),
            missed_restores: None,
            scrub_period_seconds: None,
            schedules: BTreeMap::new(),
            snapshots: Vec::new(),
            recovered_at: None,
            last_namespace: 0,
            is_encrypted: false,
            priority: 0,
            reads: Reads::Checked,
            limit: IoLimit::default(),
            resync_paused: false,
        }
    }

    /// Prepares a record from a backup for the catalog. A backup may be of any age, so the record
    /// gets the lowest revision, and its volumes stay unconfirmed until the nodes report them.
    pub(crate) fn into_restored(mut self) -> Group {
        self.revision = RESTORED;
        // If the nodes have carried that order out, the snapshot is listed again as they report it.
        self.snapshots.retain(|snapshot| snapshot.phase != Phase::Ordered);
        for volume in &mut self.volumes {
            volume.mark_unconfirmed();
            // A restore lifts no fence, since a promotion may have given that up. If not, a log has it.
            volume.fence.release = Release::default();
            // Nor does it delete a volume.
            volume.fence.presence = Presence::default();
            if volume.fence.access.access == Access::Shared {
                volume.fence.access = AccessSetting::default();
            }
        }
        self
    }

    /// Carries its dates over to this catalog's count, with which another's has nothing in common. If the
    /// `former` count at `start` is known, each lock keeps what was left of it then.
    pub(crate) fn count_from(&mut self, start: Reading, former: Option<Counted>) {
        let carried = |end: Option<Counted>| {
            Some(start.counted.after(Duration::from_millis(end?.0.saturating_sub(former?.0))))
        };
        self.recovered_at = Some(start);
        self.snapshots
            .iter_mut()
            .for_each(|it| (it.lock_ends, it.turn) = (carried(it.lock_ends), None));
        self.volumes.iter_mut().flat_map(|it| &mut it.deleted).for_each(|it| it.ends = None);
    }

    /// The count by which a date has surely come, for one that was recorded without a count.
    pub(crate) fn count_at(&self, date: WallTime) -> Counted {
        self.recovered_at.unwrap_or_default().count_at(date)
    }

    /// Withdraws the deletions that no log is known to have, and names their volumes. A record that
    /// is loaded may hold one whose command failed, since a failed commit can reach the disk. No
    /// deletion that succeeded is among them: its command waits for the shard.
    pub(crate) fn withdraw_deletions(&mut self) -> Vec<Name> {
        let ordered = self
            .volumes
            .iter_mut()
            .filter(|it| it.is_being_deleted() && !self.given_up.contains(&it.spec.id));
        let withdraw = |volume: &mut Volume| {
            volume.has_returned = true;
            volume.name.clone()
        };
        ordered.map(withdraw).collect()
    }

    /// Whether the record comes from a backup, and no node has reported the real layout yet.
    pub(crate) fn is_restored(&self) -> bool {
        self.revision == RESTORED
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardIndex> + use<> {
        (0..self.options.shards).map(ShardIndex)
    }

    /// The number of shards that have placements, including those that are still being added.
    pub(crate) fn shards_placed(&self) -> u16 {
        self.placements
            .iter()
            .map(|placement| placement.shard.0 + 1)
            .fold(self.options.shards, u16::max)
    }

    /// Every placement that may hold a copy: the wanted ones, and those that are being vacated.
    pub(crate) fn holders(&self) -> impl Iterator<Item = &Placement> {
        self.placements.iter().chain(&self.vacating)
    }

    pub(crate) fn has_holder(&self, node: NodeId) -> bool {
        self.holders().any(|placement| placement.node == node)
    }

    /// Every placement whose copy may serve.
    pub(crate) fn possible_members(&self) -> impl Iterator<Item = &Placement> {
        self.holders().chain(self.cancelled.iter().filter(|it| !self.has_holder(it.node)))
    }

    pub(crate) fn wants(&self, node: NodeId) -> bool {
        self.placements.iter().any(|placement| placement.node == node)
    }

    pub(crate) fn is_moving(&self) -> bool {
        !self.vacating.is_empty()
    }

    pub(crate) fn replace_placement(&mut self, from: Placement, to: NodeId) {
        self.placements.retain(|placement| *placement != from);
        self.placements.push(Placement { node: to, ..from });
        self.placements.sort();
    }

    pub(crate) fn add_volume(&mut self, name: Name, shard: ShardIndex, size: u64) -> &mut Volume {
        let spec = VolumeSpec { id: VolumeId(rand::random()), shard, size };
        self.volumes.push(Volume { created_in: self.revision, ..Volume::new(name, spec) });
        self.volumes.last_mut().expect("it has just been added")
    }

    pub(crate) fn preference(&self) -> Preference {
        if self.prefer_auto { Preference::Auto } else { self.prefer.into() }
    }

    pub(crate) fn set_preference(&mut self, preference: Preference) {
        self.prefer = preference.fixed_site().unwrap_or(self.prefer);
        self.prefer_auto = preference == Preference::Auto;
    }

    pub(crate) fn resume(&self) -> Resume {
        Resume::new(self.options.resume == ResumeMode::Manual, self.acknowledged)
    }

    pub(crate) fn scrub_period(&self) -> Duration {
        let in_range = |seconds: u64| seconds.clamp(*SCRUB_SECONDS.start(), *SCRUB_SECONDS.end());
        self.scrub_period_seconds.map(in_range).map_or(scrub::DEFAULT_PERIOD, Duration::from_secs)
    }

    pub(crate) fn layout(&self) -> Layout {
        let confirmed = self.volumes.iter().filter(|volume| !volume.unconfirmed);
        let deleting = confirmed.clone().filter(|volume| {
            volume.is_being_deleted()
                || volume.has_returned && self.given_up.contains(&volume.spec.id)
        });
        let kept = confirmed.filter(|volume| !volume.is_being_deleted());
        let deleted = self.deleted_volumes.iter().map(|(id, _)| *id);
        let deleted = deleted.chain(deleting.map(|volume| volume.spec.id));
        let (given_up_volumes, deleted_volumes) =
            deleted.partition(|id| self.given_up.contains(id));
        // Unconfirmed volumes keep their fences. An old fence policy is harmless, and a promoted
        // copy needs the fences before it serves, which is before it can confirm a volume.
        let fenced = self.volumes.iter().filter(|it| !it.is_being_deleted());
        let fences = fenced.map(|volume| (volume.spec.id, volume.wanted_fence()));
        Layout {
            group: self.id,
            key: self.key,
            revision: self.revision,
            prefer: self.prefer,
            when_stale: self.options.when_stale,
            resume: self.resume(),
            placements: self.placements.clone(),
            founded: self.founded,
            birth: self.birth,
            volumes: kept.map(|volume| volume.spec).collect(),
            deleted_volumes,
            given_up_volumes,
            fences: fences.filter(|(_, fence)| !fence.is_default()).collect(),
            verify: self.verify,
            scrub_period: self.scrub_period(),
            reads: self.reads,
            resync: ResyncPolicy { priority: self.priority, paused: self.resync_paused },
            vacating: self.vacating.clone(),
            snapshots: self.withholding_deferred(self.snapshot_orders()).into(),
        }
    }

    pub(crate) fn tombstone(&self) -> Tombstone {
        let placements = self.holders().copied().collect();
        Tombstone { id: self.id, placements, deleted_volumes: self.deleted_volumes.clone() }
    }
}

impl Tombstone {
    pub(crate) fn volume_ids(&self) -> Vec<VolumeId> {
        self.deleted_volumes.iter().map(|(id, _)| *id).collect()
    }
}

impl Volume {
    pub(crate) fn new(name: Name, spec: VolumeSpec) -> Volume {
        Volume {
            name,
            name_is_given_up: false,
            origin: None,
            spec,
            committed: None,
            created_in: 0,
            draft: None,
            whole_in: 0,
            deleted_in: None,
            deleted: None,
            is_purge_deferred: false,
            ordered_deletion: None,
            namespace: None,
            admissions: BTreeMap::new(),
            has_returned: false,
            unconfirmed: false,
            hosts: BTreeMap::new(),
            limit: IoLimit::default(),
            fence: FencePolicy::default(),
            fence_pending: false,
            detaching: BTreeSet::new(),
            former_names: BTreeSet::new(),
        }
    }

    /// Marks the record as possibly stale, and drops its pending creation, growth or deletion. The
    /// nodes have either carried that out already or never will.
    pub(crate) fn mark_unconfirmed(&mut self) {
        (self.unconfirmed, self.committed, self.deleted_in) = (true, None, None);
        (self.has_returned, self.is_purge_deferred) = (false, false);
    }

    pub(crate) fn is_being_deleted(&self) -> bool {
        self.deleted_in.is_some() && !self.has_returned
    }

    /// Whether a change to the volume has been ordered and is not known to be committed.
    pub(crate) fn is_pending(&self) -> bool {
        self.is_being_deleted()
            || self.committed != Some(self.spec.size)
            || self.fence_pending
            || self.ordered_deletion.is_some()
    }

    /// Returns an epoch higher than any in this record. It is at least the wall-clock time in
    /// milliseconds, so that a catalog that was rolled back does not reuse an epoch.
    pub(crate) fn next_epoch(&self) -> AttachmentEpoch {
        let unused = self.hosts.values().map(|epoch| epoch.0.saturating_add(1));
        AttachmentEpoch(
            unused.fold(self.fence.revoked.bound().0.max(clock::wall_time().0), u64::max),
        )
    }

    pub(crate) fn attach(&mut self, host: Name) {
        let epoch = self.next_epoch();
        self.hosts.entry(host).or_insert(epoch);
    }

    /// Detaches `host` by revoking every epoch so far except those of the other hosts. This also
    /// revokes any epoch that a lost catalog gave to `host`. Its name is revoked too, because it may
    /// be writing under its gateway's attachment or under none. Returns false if `host` is neither
    /// attached nor being detached.
    pub(crate) fn detach(&mut self, host: &Name) -> bool {
        let bound = self.next_epoch();
        if self.hosts.remove(host).is_some() {
            let epochs = Revocations::below(bound, self.hosts.values().copied());
            let name = NameHash::of(host.as_str());
            self.fence.revoked.merge(&epochs.and_name(name));
            self.fence.revoked.add_detachment(name);
            self.fence_pending = true;
            self.detaching.insert(host.clone());
        }
        self.detaching.contains(host)
    }

    /// Whether the record has neither this attachment, nor its end, nor a later one.
    pub(crate) fn has_forgotten(&self, host: &Name, epoch: AttachmentEpoch) -> bool {
        self.deleted.is_none()
            && self.hosts.get(host).is_none_or(|own| *own < epoch)
            && !self.fence.revoked.contains(epoch)
    }

    pub(crate) fn was_ever_detached_from(&self, host: &Name) -> bool {
        self.fence.revoked.last_detachment(NameHash::of(host.as_str())).0 > 0
    }

    /// Whether the volume is older than 0.4, and nobody has chosen its access.
    pub(crate) fn is_shared_by_default(&self) -> bool {
        self.fence.access == AccessSetting::default()
    }

    /// The high bits of a new epoch count the group's `promotions`, so that it exceeds those that
    /// a promotion has given up, which backups may still have. The low bits are the wall-clock time
    /// in milliseconds, for a change that only a forgotten catalog has recorded.
    ///
    /// The epoch rises even if the access stays, which makes the log forget the last fenced writer.
    pub(crate) fn set_access(&mut self, access: Access, promotions: u32) {
        // The limits leave the epoch room to rise, whatever a member or the clock says.
        let high = u64::from(promotions.min(1 << 16)) << 44;
        let epoch = AccessEpoch(high | clock::wall_time().0.min(1 << 43));
        self.draft = self.draft.map(|_| Draft { promotions });
        let next = self.fence.access.changed_to(access);
        self.fence.access = next.max(AccessSetting { epoch, access });
        self.fence_pending = true;
    }
}
