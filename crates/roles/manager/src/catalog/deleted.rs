//! The catalog's records of volumes that have been deleted, and can still be undeleted.
//!
//! Such a volume stays among its group's volumes under a name that is made from its id, so that all
//! that goes by id treats it like any other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
use twinsite_protocol::types::fence::{FencePolicy, NameHash, Presence};
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::types::version::Version;

use super::{Group, Volume};
use crate::clock::{self, Counted, Reading};

const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deleted {
    pub former_name: Name,
    /// When this catalog learnt of it, and the group's revision then.
    pub at: WallTime,
    pub revision: u64,
    /// The hosts that it was attached to in spite of an earlier detachment.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reattached: Vec<Name>,
    /// The count at which its day ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ends: Option<Counted>,
    /// Whether no caller is known to have heard of it. Its command may have failed, and hosts may have
    /// gone on writing the volume, so nothing purges it before its day has passed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unconfirmed: bool,
}

impl Deleted {
    pub(crate) fn kept_until(&self, group: &Group) -> Reading {
        let wall = clock::after(self.at, KEPT_FOR);
        Reading { wall, counted: self.ends.unwrap_or_else(|| group.count_at(wall)) }
    }
}

impl Group {
    /// Whether this record orders a purge that an `earlier` one does not.
    pub(crate) fn purges_more_than(&self, earlier: &Group) -> bool {
        self.has_more_than(earlier, |it| it.is_being_deleted() || it.is_purge_deferred)
    }

    /// The same for any deletion.
    pub(crate) fn deletes_more_than(&self, earlier: &Group) -> bool {
        self.purges_more_than(earlier)
            || self.has_more_than(earlier, |it| it.ordered_deletion.is_some())
    }

    fn has_more_than(&self, earlier: &Group, counts: fn(&Volume) -> bool) -> bool {
        let had = |id| earlier.volumes.iter().any(|it| it.spec.id == id && counts(it));
        self.volumes.iter().any(|it| counts(it) && !had(it.spec.id))
    }

    /// The volumes that have not been deleted.
    pub(crate) fn live_volumes(&self) -> impl Iterator<Item = &Volume> + Clone {
        self.volumes.iter().filter(|volume| volume.deleted.is_none())
    }

    /// The deleted volumes that are not being purged.
    pub(crate) fn kept_volumes(&self) -> impl Iterator<Item = (&Volume, &Deleted)> {
        let kept = self.volumes.iter().filter(|volume| !volume.is_being_deleted());
        kept.filter_map(|volume| Some((volume, volume.deleted.as_ref()?)))
    }
}

impl Volume {
    /// The policy for the layout.
    pub(super) fn wanted_fence(&self) -> FencePolicy {
        let presence = self.fence.presence.max(self.ordered_deletion.unwrap_or_default());
        FencePolicy { presence, ..self.fence.clone() }
    }

    /// The serial follows the clock, so that it also exceeds one that the catalog has forgotten.
    fn next_presence(&self, named: Option<NameHash>) -> Presence {
        let serial = self.fence.presence.serial.saturating_add(1).max(clock::wall_time().0);
        Presence { serial, named }
    }

    pub(crate) fn order_deletion(&mut self) {
        self.ordered_deletion = self.ordered_deletion.or(Some(self.next_presence(None)));
        self.is_purge_deferred = false;
    }

    pub(crate) fn order_purge(&mut self, revision: u64) {
        self.deleted_in.get_or_insert(revision);
        self.has_returned = false;
    }

    /// Records it as deleted without waiting for its shard, for one that gateways have been told is gone.
    pub(crate) fn delete_at_once(&mut self, revision: u64, now: Reading) {
        if !self.fence.presence.is_deleted() {
            (self.fence.presence, self.fence_pending) = (self.next_presence(None), true);
        }
        self.note_deletion(revision, now);
    }

    /// Frees the name, once the shard has committed the deletion.
    pub(crate) fn note_deletion(&mut self, revision: u64, now: Reading) {
        let handle = format!("deleted-{:016x}", self.spec.id.0).parse().expect("the name is valid");
        let name = std::mem::replace(&mut self.name, handle);
        let former_name = self.deleted.take().map_or(name, |it| it.former_name);
        let hosts = std::mem::take(&mut self.hosts).into_keys();
        let reattached = hosts.filter(|host| self.was_ever_detached_from(host)).collect();
        let ends = Some(now.counted.after(KEPT_FOR));
        let (at, is_unconfirmed) = (now.wall, true);
        self.deleted =
            Some(Deleted { former_name, at, revision, reattached, ends, is_unconfirmed });
    }

    /// Whether it got this name when it was last undeleted or renamed, so that any other is out of date.
    pub(crate) fn has_logged_name(&self) -> bool {
        self.fence.presence.named == Some(NameHash::of(self.name.as_str()))
    }

    /// Whether it is known to have been given a name other than this.
    pub(crate) fn is_not_called(&self, name: &Name) -> bool {
        self.fence.presence.named.is_some_and(|it| it != NameHash::of(name.as_str()))
    }

    /// This also undeletes it.
    pub(crate) fn rename(&mut self, name: Name, in_force: Version) {
        self.fence.presence = self.next_presence(Some(NameHash::of(name.as_str())));
        let was_live = self.deleted.is_none();
        self.former_names.extend(was_live.then(|| self.name.clone()));
        (self.name, self.deleted, self.fence_pending) = (name, None, true);
        self.is_purge_deferred = false;
        let epoch = self.next_epoch();
        self.fence.revoked.add_renaming(epoch, was_live, in_force);
        self.hosts.values_mut().for_each(|it| *it = epoch);
    }
}
