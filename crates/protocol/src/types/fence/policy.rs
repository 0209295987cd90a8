//! The part of a volume's fence state that both its log and the manager's catalog keep.
//!
//! Every field only moves forwards, and two policies are joined by [`FencePolicy::merge`]. The
//! sequencer merges the layout's policy into the log, and the manager merges what nodes report into
//! the catalog. So an old catalog takes nothing back, and a promoted log regains what it missed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Client, GrantId, SEATS_MAX};
use crate::types::ids::newtype;
use crate::types::validate::{FENCE_ITEMS_MAX, Validate, Validity, at_most, host_name, require};
use crate::types::version::Version;
use crate::util::{since_20, since_21};

newtype! {
    /// Names one attachment of a volume to a host. A later attachment has a greater epoch.
    AttachmentEpoch(u64)
}
newtype! {
    /// Orders the detachments of one name from a volume. Zero stands for none.
    Detachment(u64)
}
newtype! {
    /// Counts the changes of a volume's [`Access`].
    AccessEpoch(u64)
}

/// Whether a volume takes writes from several clients at once, or from one at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Any number of clients write at once, but only one in each named seat.
    #[default]
    Shared,
    /// One grant writes at a time, and no anonymous client does.
    Exclusive,
    /// One grant writes at a time. Anonymous clients may write while none holds the volume.
    Auto,
}

impl std::fmt::Display for Access {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Access::Shared => "shared",
            Access::Exclusive => "exclusive",
            Access::Auto => "auto",
        })
    }
}

/// A volume's access. Of two settings the greater holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AccessSetting {
    pub epoch: AccessEpoch,
    pub access: Access,
}

impl AccessSetting {
    pub fn changed_to(self, access: Access) -> AccessSetting {
        AccessSetting { epoch: AccessEpoch(self.epoch.0.saturating_add(1)), access }
    }
}

newtype! {
    /// A hash of the name of a host or a gateway, which keeps the token of each write small.
    NameHash(u64)
}

impl NameHash {
    /// This is FNV-1a with 64 bits. Logs and catalogs store its results, so it must not change.
    pub fn of(name: &str) -> NameHash {
        let step = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
        NameHash(name.bytes().fold(0xcbf2_9ce4_8422_2325, step))
    }
}

/// What entitled a connection to its volume. An attachment comes with the last detachment of its
/// name that the gateway had heard of, since only the manager's clock orders a forgotten epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attachment {
    /// The volume is attached to the name in the client's certificate.
    Host(AttachmentEpoch, Detachment),
    /// The volume is attached to the gateway with this name, which admits all its clients.
    Gateway(AttachmentEpoch, NameHash, Detachment),
    /// The gateway with this name serves volumes that are not attached.
    Unattached(NameHash),
    /// The same, and it has heard of this renaming of the volume. Others save its bytes in each write.
    Renamed(NameHash, Detachment),
}

impl Attachment {
    pub fn epoch(self) -> Option<AttachmentEpoch> {
        match self {
            Attachment::Host(epoch, _) | Attachment::Gateway(epoch, ..) => Some(epoch),
            Attachment::Unattached(_) | Attachment::Renamed(..) => None,
        }
    }

    /// The gateway whose detachment would end it.
    pub(crate) fn gateway(self) -> Option<NameHash> {
        match self {
            Attachment::Gateway(_, name, _)
            | Attachment::Unattached(name)
            | Attachment::Renamed(name, _) => Some(name),
            Attachment::Host(..) => None,
        }
    }
}

impl Default for Attachment {
    fn default() -> Attachment {
        Attachment::Unattached(NameHash::default())
    }
}

/// A set of revoked attachments. Their epochs are stored as a bound and the exceptions below it,
/// which stays small, and covers those that an old catalog has forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    below: AttachmentEpoch,
    except: BTreeSet<AttachmentEpoch>,
    /// The hosts and gateways that have ever been detached. Each may write only under an attachment
    /// of its own.
    #[serde(default)]
    names: BTreeSet<NameHash>,
    /// The last detachment of each name. An attachment of that name holds only at a gateway that had
    /// heard of it, and so had dropped the earlier ones.
    #[serde(default)]
    detachments: BTreeMap<NameHash, Detachment>,
    #[serde(default, with = "since_20")]
    renamings: Renamings,
}

/// A renaming counts as the detachment of all clients that have no attachment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Renamings {
    pub(super) last: Detachment,
    /// These two delimit the latest run of renamings that have kept every host.
    pub(super) kept_from: Detachment,
    pub(super) kept_until: Detachment,
}

impl Renamings {
    fn merged(self, other: Renamings) -> Renamings {
        Renamings {
            last: self.last.max(other.last),
            kept_from: self.kept_from.max(other.kept_from),
            kept_until: self.kept_until.max(other.kept_until),
        }
    }
}

impl Revocations {
    /// Revokes every epoch below `bound` but the `live` ones.
    pub fn below(bound: AttachmentEpoch, live: impl Iterator<Item = AttachmentEpoch>) -> Self {
        let except = live.filter(|epoch| *epoch < bound).collect();
        Revocations { below: bound, except, ..Revocations::default() }
    }

    /// Knows only of this one detachment.
    pub fn of_detachment(name: NameHash, detachment: Detachment) -> Self {
        Revocations { detachments: [(name, detachment)].into(), ..Revocations::default() }
    }

    /// Also shuts out the connections of `name` that have no attachment of its own, for good.
    pub fn and_name(mut self, name: NameHash) -> Self {
        self.names.insert(name);
        self
    }

    pub fn last_detachment(&self, name: NameHash) -> Detachment {
        self.detachments.get(&name).copied().unwrap_or_default()
    }

    /// Records a detachment of `name` that follows all those that are known. It is no less than the
    /// bound, which follows the clock, so that it normally follows the forgotten ones too.
    pub fn add_detachment(&mut self, name: NameHash) {
        let next = self.last_detachment(name).0.saturating_add(1).max(self.below.0);
        self.detachments.insert(name, Detachment(next));
    }

    /// Ends every attachment below `epoch`, and shuts out the gateways that need none until they have heard of
    /// this. They must not serve the volume under a name that may pass to another. It `keeps_hosts` if they all
    /// get the new epoch, as they do not at an undeletion.
    pub fn add_renaming(&mut self, epoch: AttachmentEpoch, keeps_hosts: bool, in_force: Version) {
        let (mut renamings, kept_from) = (self.renamings(), self.oldest_kept_epoch());
        self.merge(&Revocations::below(epoch, std::iter::empty()));
        renamings.last = Detachment(renamings.last.0.saturating_add(1).max(self.below.0));
        if keeps_hosts {
            (renamings.kept_from, renamings.kept_until) = (Detachment(kept_from.0), renamings.last);
        }
        match in_force < Version::TAGGED {
            true => renamings.hide_in(&mut self.detachments),
            false => self.renamings = renamings,
        }
    }

    fn renamings(&self) -> Renamings {
        self.renamings.merged(Renamings::hidden_in(&self.detachments))
    }

    /// From this epoch on, no renaming has taken an attachment from its host.
    pub fn oldest_kept_epoch(&self) -> AttachmentEpoch {
        let Renamings { last, kept_from, kept_until } = self.renamings();
        AttachmentEpoch(if kept_until == last { kept_from.0 } else { last.0 })
    }

    /// The epoch that an attachment has now, if the renamings since have kept its host.
    pub fn renewed(&self, epoch: AttachmentEpoch) -> AttachmentEpoch {
        let is_kept = self.contains(epoch) && epoch >= self.oldest_kept_epoch();
        if is_kept { epoch.max(AttachmentEpoch(self.last_renaming().0)) } else { epoch }
    }

    pub fn last_renaming(&self) -> Detachment {
        self.renamings().last
    }

    /// What a gateway that knows these revocations shows for a client without an attachment.
    pub fn unattached(&self, gateway: NameHash) -> Attachment {
        match self.last_renaming() {
            Detachment(0) => Attachment::Unattached(gateway),
            heard => Attachment::Renamed(gateway, heard),
        }
    }

    /// No epoch from this one on has been revoked.
    pub fn bound(&self) -> AttachmentEpoch {
        self.below
    }

    pub fn contains(&self, epoch: AttachmentEpoch) -> bool {
        epoch < self.below && !self.except.contains(&epoch)
    }

    /// Whether the connection is shut out. `host` is the name in its client's certificate.
    pub fn revokes(&self, attachment: Attachment, host: Option<NameHash>) -> bool {
        let is_host_detached = host.is_some_and(|host| self.names.contains(&host));
        let has_missed = |name, heard| heard < self.last_detachment(name);
        match attachment {
            Attachment::Host(epoch, heard) => {
                self.contains(epoch) || host.is_some_and(|host| has_missed(host, heard))
            }
            Attachment::Gateway(epoch, gateway, heard) => {
                is_host_detached || self.contains(epoch) || has_missed(gateway, heard)
            }
            Attachment::Unattached(gateway) => {
                self.revokes(Attachment::Renamed(gateway, Detachment(0)), host)
            }
            Attachment::Renamed(gateway, heard) => {
                is_host_detached || self.names.contains(&gateway) || heard < self.last_renaming()
            }
        }
    }

    /// Whether the attachment follows a detachment that is not known here. It counts only once that is,
    /// since a later detachment that had forgotten the same one would miss it.
    pub fn is_behind(&self, attachment: Attachment, host: Option<NameHash>) -> bool {
        match (attachment, host) {
            (Attachment::Host(_, heard), Some(name)) | (Attachment::Gateway(_, name, heard), _) => {
                heard > self.last_detachment(name)
            }
            _ => false,
        }
    }

    /// The names that have a detachment which `earlier` lacks.
    pub(crate) fn detached_since<'a>(
        &'a self,
        earlier: &'a Revocations,
    ) -> impl Iterator<Item = NameHash> {
        let again = self.detachments.iter().filter(|it| *it.1 > earlier.last_detachment(*it.0));
        self.names.difference(&earlier.names).chain(again.map(|(name, _)| name)).copied()
    }

    pub fn merge(&mut self, other: &Revocations) {
        let candidates = self.except.union(&other.except).copied();
        let live = candidates.filter(|epoch| !self.contains(*epoch) && !other.contains(*epoch));
        let names = &self.names | &other.names;
        let epochs = Revocations::below(self.below.max(other.below), live);
        let mut detachments = std::mem::take(&mut self.detachments);
        for (name, theirs) in &other.detachments {
            let ours = detachments.entry(*name).or_default();
            *ours = (*ours).max(*theirs);
        }
        let renamings = self.renamings.merged(other.renamings);
        *self = Revocations { names, detachments, renamings, ..epochs };
    }
}

/// The operator's latest order about some seats. It names their grants, so it harms no later holder
/// however late it arrives.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    pub serial: u64,
    pub grants: Vec<GrantId>,
}

/// Whether a volume whose data is still there has been deleted. Of two the greater holds, and each
/// change ends every token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Presence {
    /// Zero if it has never been deleted.
    pub serial: u64,
    /// The name that it got when it was last undeleted or renamed. An older catalog may have it under another.
    pub named: Option<NameHash>,
}

impl Presence {
    pub fn is_deleted(self) -> bool {
        self.serial > 0 && self.named.is_none()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencePolicy {
    pub revoked: Revocations,
    pub access: AccessSetting,
    /// Whether a host has been detached since the whole volume was last released. It could come back
    /// as any client that shows no certificate.
    pub has_detached_host: bool,
    pub release: Release,
    /// The clients that release 0.3 had fenced, until the next [`Release`]. They write only with a
    /// claimed grant, or from a process that has started since the upgrade.
    pub barred: BTreeSet<Client>,
    pub barred_as_of: BarsVersion,
    #[serde(default)]
    pub presence: Presence,
    /// The latest order to let members write again that have lost a split.
    #[serde(default, with = "since_20")]
    pub resumed: Release,
    /// For each host that has been registered anew, the revision below which its registrations open nothing.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub registrations: BTreeMap<NameHash, u64>,
    /// The volume's id for NVMe/TCP. It is set once.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub namespace: Option<u32>,
    /// The serial of the last of those that was for the whole volume, and so also for its writers without a seat.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub resumed_all: u64,
}

/// Orders the lists of fenced clients that 0.3 has left. A later one lacks those that have gone since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BarsVersion {
    /// The promotions, the view and the count by which 0.3 numbered its last change of writer.
    pub takeover: (u32, u32, u64),
    /// A log's list went on changing after that, and a policy's did not.
    pub is_from_log: bool,
}

impl FencePolicy {
    pub fn is_default(&self) -> bool {
        *self == FencePolicy::default()
    }

    /// Orders the seats of these grants to be emptied.
    pub fn add_release(&mut self, grants: Vec<GrantId>) {
        self.release = Release { serial: self.release.serial.saturating_add(1), grants };
        self.barred.clear();
    }

    pub fn oldest_registration(&self, host: NameHash) -> u64 {
        self.registrations.get(&host).copied().unwrap_or_default()
    }

    pub fn end_registrations_before(&mut self, host: NameHash, revision: u64) {
        self.registrations.insert(host, revision.max(self.oldest_registration(host)));
    }

    pub fn merge(&mut self, other: &FencePolicy) {
        self.has_detached_host =
            self.needs_certificates_despite(other) || other.needs_certificates_despite(self);
        self.revoked.merge(&other.revoked);
        self.access = self.access.max(other.access);
        self.presence = self.presence.max(other.presence);
        if other.resumed > self.resumed {
            self.resumed = other.resumed.clone();
        }
        for (host, revision) in &other.registrations {
            self.end_registrations_before(*host, *revision);
        }
        self.namespace = self.namespace.or(other.namespace);
        self.resumed_all = self.resumed_all.max(other.resumed_all);
        let order =
            other.release.cmp(&self.release).then(other.barred_as_of.cmp(&self.barred_as_of));
        if order.is_gt() {
            (self.release, self.barred) = (other.release.clone(), other.barred.clone());
            self.barred_as_of = other.barred_as_of;
        } else if order.is_eq() {
            self.barred.extend(other.barred.iter().cloned());
        }
    }

    /// A newer release lifts the need, unless it was made in ignorance of a detachment.
    fn needs_certificates_despite(&self, other: &FencePolicy) -> bool {
        self.has_detached_host
            && (self.release >= other.release
                || self.revoked.detached_since(&other.revoked).next().is_some())
    }

    /// Whether merging `other` into this would change nothing.
    pub fn includes(&self, other: &FencePolicy) -> bool {
        let mut merged = self.clone();
        merged.merge(other);
        merged == *self
    }
}

impl Validate for FencePolicy {
    fn validate(&self) -> Validity {
        let FencePolicy {
            revoked,
            access: _,
            has_detached_host: _,
            release,
            barred,
            barred_as_of: _,
            presence: _,
            resumed,
            registrations,
            namespace,
            resumed_all: _,
        } = self;
        at_most(registrations.len(), FENCE_ITEMS_MAX)?;
        require(
            namespace.is_none_or(|it| (1..u32::MAX - 1).contains(&it)),
            "no namespace has that id",
        )?;
        at_most(release.grants.len().max(resumed.grants.len()), 2 * (SEATS_MAX + 1))?;
        at_most(barred.len(), FENCE_ITEMS_MAX).and(revoked.validate())?;
        barred.iter().try_for_each(|client| host_name(&client.host))
    }
}

impl Validate for Revocations {
    fn validate(&self) -> Validity {
        let Revocations { below: _, except, names, detachments, renamings: _ } = self;
        at_most(except.len().max(names.len()).max(detachments.len()), FENCE_ITEMS_MAX)
    }
}
