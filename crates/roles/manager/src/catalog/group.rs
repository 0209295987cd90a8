//! A group as the operator wants it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
use twinsite_api::admin::{GroupOptions, ResumeMode};
use twinsite_identity::group_id_of;
use twinsite_protocol::types::fence::{Access, AttachmentEpoch, FencePolicy, Revocations};
use twinsite_protocol::types::ids::{GroupId, GroupKey, NodeId, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, ResyncPolicy, VolumeSpec};

use crate::clock;
use twinsite_protocol::types::scrub;

/// A revision lower than that of any layout.
const RESTORED: u64 = 0;

/// The scrub periods that can be set: from a second to ten years.
pub(crate) const SCRUB_SECONDS: std::ops::RangeInclusive<u64> = 1..=10 * 366 * 24 * 3600;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Group {
    pub id: GroupId,
    pub key: GroupKey,
    pub name: Name,
    pub revision: u64,
    pub prefer: Site,
    /// Its `shards` are those in force. Any further ones in `placements` are still to be founded.
    pub options: GroupOptions,
    pub placements: Vec<Placement>,
    /// Placements that have been replaced, but that the newest configuration still counts on.
    #[serde(default)]
    pub vacating: Vec<Placement>,
    pub founded: bool,
    pub volumes: Vec<Volume>,
    /// Tombstones, kept for the nodes and gateways that have been away.
    pub deleted_volumes: Vec<(VolumeId, Name)>,
    /// How many losses of each site the operator has said to resume from.
    pub acknowledged: [u32; 2],
    pub verify: u64,
    #[serde(default)]
    pub priority: i32,
    #[serde(default)]
    pub resync_paused: bool,
    /// How long a pass of the scrub takes, if the operator has said.
    #[serde(default)]
    pub scrub_period_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Volume {
    pub name: Name,
    pub spec: VolumeSpec,
    /// The size that the shard is known to have committed. Gateways are told no more than this.
    pub committed: Option<u64>,
    /// The revision that ordered its deletion.
    pub deleted_in: Option<u64>,
    /// The record may be older than the volume's last change, so `spec` is only a guess. Nodes and
    /// gateways are told nothing but its fences until a copy in service reports it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    /// Those that it is attached to. Only gateways are told, so an attachment is no revision.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub hosts: BTreeMap<Name, AttachmentEpoch>,
    #[serde(default, skip_serializing_if = "FencePolicy::is_default")]
    pub fence: FencePolicy,
    /// Whether an operator has changed `fence` in a way that is not known to be committed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fence_pending: bool,
    /// The hosts whose detachment is part of that change.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub detaching: BTreeSet<Name>,
}

/// What is left of a deleted group. Only this makes a node let go of data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    pub id: GroupId,
    pub placements: Vec<Placement>,
    pub deleted_volumes: Vec<(VolumeId, Name)>,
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
            options,
            placements,
            vacating: Vec::new(),
            founded: false,
            volumes: Vec::new(),
            deleted_volumes: Vec::new(),
            acknowledged: [0; 2],
            verify: 0,
            scrub_period_seconds: None,
            priority: 0,
            resync_paused: false,
        }
    }

    /// The group as it is taken from a backup. A backup may be of any age, so every layout that a
    /// node holds outranks it, and its volumes are only names until the nodes confirm them.
    pub(crate) fn into_restored(mut self) -> Group {
        self.revision = RESTORED;
        self.volumes.iter_mut().for_each(Volume::mark_unconfirmed);
        self
    }

    /// Whether it comes from a backup, and no node has reported its real layout yet.
    pub(crate) fn is_restored(&self) -> bool {
        self.revision == RESTORED
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardIndex> + use<> {
        (0..self.options.shards).map(ShardIndex)
    }

    /// With those that are still to be founded.
    pub(crate) fn shards_placed(&self) -> u16 {
        self.placements
            .iter()
            .map(|placement| placement.shard.0 + 1)
            .fold(self.options.shards, u16::max)
    }

    /// The placements that are wanted, and those that are being vacated.
    pub(crate) fn holders(&self) -> impl Iterator<Item = &Placement> {
        self.placements.iter().chain(&self.vacating)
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
        self.volumes.push(Volume {
            name,
            spec,
            committed: None,
            deleted_in: None,
            unconfirmed: false,
            hosts: BTreeMap::new(),
            fence: FencePolicy::default(),
            fence_pending: false,
            detaching: BTreeSet::new(),
        });
        self.volumes.last_mut().expect("it has just been added")
    }

    pub(crate) fn resume(&self) -> Resume {
        match self.options.resume {
            ResumeMode::Auto => Resume::Auto,
            ResumeMode::Manual => Resume::Manual { acknowledged: self.acknowledged },
        }
    }

    pub(crate) fn scrub_period(&self) -> Duration {
        let in_range = |seconds: u64| seconds.clamp(*SCRUB_SECONDS.start(), *SCRUB_SECONDS.end());
        self.scrub_period_seconds.map(in_range).map_or(scrub::DEFAULT_PERIOD, Duration::from_secs)
    }

    pub(crate) fn layout(&self) -> Layout {
        let confirmed = self.volumes.iter().filter(|volume| !volume.unconfirmed);
        let (deleting, kept): (Vec<_>, Vec<_>) =
            confirmed.partition(|volume| volume.deleted_in.is_some());
        let deleted = self.deleted_volumes.iter().map(|(id, _)| *id);
        // Fences undo nothing, and a copy that is promoted needs them before it can confirm a volume.
        let fenced = self.volumes.iter().filter(|it| it.deleted_in.is_none());
        let fenced = fenced.filter(|volume| !volume.fence.is_default());
        Layout {
            group: self.id,
            key: self.key,
            revision: self.revision,
            prefer: self.prefer,
            when_stale: self.options.when_stale,
            resume: self.resume(),
            placements: self.placements.clone(),
            founded: self.founded,
            volumes: kept.iter().map(|volume| volume.spec).collect(),
            deleted_volumes: deleted.chain(deleting.iter().map(|volume| volume.spec.id)).collect(),
            fences: fenced.map(|volume| (volume.spec.id, volume.fence.clone())).collect(),
            verify: self.verify,
            scrub_period: self.scrub_period(),
            resync: ResyncPolicy { priority: self.priority, paused: self.resync_paused },
            vacating: self.vacating.clone(),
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
    /// Drops whatever was ordered for the volume. The nodes have either done it or never will.
    pub(crate) fn mark_unconfirmed(&mut self) {
        (self.unconfirmed, self.committed, self.deleted_in) = (true, None, None);
    }

    /// Whether something has been ordered that is not known to be committed.
    pub(crate) fn is_pending(&self) -> bool {
        self.deleted_in.is_some() || self.committed != Some(self.spec.size) || self.fence_pending
    }

    /// Above every epoch that is known here. It is at least the time of day, so that a catalog
    /// that is old does not use an epoch again.
    fn next_epoch(&self) -> AttachmentEpoch {
        let unused = self.hosts.values().map(|epoch| epoch.0.saturating_add(1));
        AttachmentEpoch(
            unused.fold(self.fence.revoked.bound().0.max(clock::wall_time().0), u64::max),
        )
    }

    pub(crate) fn attach(&mut self, host: Name) {
        let epoch = self.next_epoch();
        self.hosts.entry(host).or_insert(epoch);
    }

    /// Revokes every epoch so far but those of the other hosts, and so also any that this host was
    /// given by a catalog that has been lost. Returns false if it is not attached or detaching.
    pub(crate) fn detach(&mut self, host: &Name) -> bool {
        let bound = self.next_epoch();
        if self.hosts.remove(host).is_some() {
            self.fence.revoked.merge(&Revocations::below(bound, self.hosts.values().copied()));
            self.fence_pending = true;
            self.detaching.insert(host.clone());
        }
        self.detaching.contains(host)
    }

    pub(crate) fn set_access(&mut self, access: Access) {
        self.fence_pending |= self.fence.access.access() != access;
        self.fence.access = self.fence.access.with(access);
    }
}
