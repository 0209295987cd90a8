//! The part of a volume's fence state that both its log and the manager's catalog keep.
//!
//! Every field only moves forwards, and two policies are joined by [`FencePolicy::merge`]. The
//! sequencer merges the layout's policy into the log, and the manager merges what nodes report into
//! the catalog. So an old catalog takes nothing back, and a promoted log regains what it missed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::SessionId;
use crate::types::ids::{GatewayId, newtype};
use crate::types::position::View;
use crate::types::validate::{FENCE_ITEMS_MAX, Validate, Validity, at_most};

newtype! {
    /// Names one attachment of a volume to a host. A later attachment has a greater epoch.
    AttachmentEpoch(u64)
}
newtype! {
    /// Orders the detachments of one name from a volume. Zero stands for none.
    Detachment(u64)
}
newtype! {
    /// Counts the changes of a volume's [`Access`], which is shared in even epochs.
    AccessEpoch(u64)
}

/// Whether a volume takes writes from several clients at once, or from one at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "lowercase")]
pub enum Access {
    #[default]
    Shared,
    // Exclusive access fences a replaced host, so that its late writes never land on its
    // successor's. It is off by default because both sites must be able to write one volume, and
    // because each connection then costs a round trip and needs the group to serve. Turn it on for
    // every disk that belongs to one guest. The gain has no figure, and the check has not been
    // timed. See `journal/fencing-writers.md`.
    Exclusive,
}

impl std::fmt::Display for Access {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Access::Shared => "shared",
            Access::Exclusive => "exclusive",
        })
    }
}

impl AccessEpoch {
    pub fn access(self) -> Access {
        if self.0.is_multiple_of(2) { Access::Shared } else { Access::Exclusive }
    }

    /// Exceeds every epoch that was chosen before so many `promotions` of the group. The limit leaves
    /// the epoch room to rise, whatever a member says.
    pub fn first_after(promotions: u32) -> AccessEpoch {
        AccessEpoch(u64::from(promotions.min(1 << 16)) << 44)
    }

    /// The first epoch, from this one on, that has `access`.
    pub fn with(self, access: Access) -> AccessEpoch {
        AccessEpoch(self.0.saturating_add(u64::from(self.access() != access)))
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
}

impl Attachment {
    pub fn epoch(self) -> Option<AttachmentEpoch> {
        match self {
            Attachment::Host(epoch, _) | Attachment::Gateway(epoch, ..) => Some(epoch),
            Attachment::Unattached(_) => None,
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
}

impl Revocations {
    /// Revokes every epoch below `bound` but the `live` ones.
    pub fn below(bound: AttachmentEpoch, live: impl Iterator<Item = AttachmentEpoch>) -> Self {
        let except = live.filter(|epoch| *epoch < bound).collect();
        Revocations { below: bound, except, ..Revocations::default() }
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
            Attachment::Unattached(gateway) => is_host_detached || self.names.contains(&gateway),
        }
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
        *self = Revocations { names, detachments, ..epochs };
    }
}

/// Orders a volume's takeovers, across promotions too, by the view in which each write was made.
///
/// A survivor goes on in a later view than the uncommitted tail of a copy that it left behind,
/// which that copy commits if it is promoted. What is written after the promotion comes later than
/// both, however many views the survivor went through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TakeoverNumber {
    promotions: u32,
    view: u32,
    /// Counts the takeovers within that view.
    pub count: u64,
}

/// What may write to an exclusive volume at one time, by any number of connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    pub gateway: GatewayId,
    /// The name in the client's certificate, or else its address, unless that is the gateway's own.
    pub host: Option<NameHash>,
}

/// The latest write that fenced others, or was a session's first. It says enough to repeat that in a log that missed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    pub number: TakeoverNumber,
    pub writer: Writer,
    /// When it happened. Other writers' sessionless connections from earlier epochs are fenced.
    pub access: AccessEpoch,
    /// The sessionless connections of `writer` itself from before this epoch are fenced.
    pub sessionless_floor: AccessEpoch,
    /// The sessions that it left able to write, each with the name in its client's certificate.
    pub spared: Vec<(SessionId, Option<String>)>,
    /// The other sessions that their clients had not closed, which it or an earlier one has fenced.
    #[serde(default)]
    pub fenced: Vec<(SessionId, Option<String>)>,
    /// The policy's count at the time. A later request has let the clients of `fenced` in again.
    #[serde(default)]
    pub unfence_requests: u64,
}

impl Takeover {
    pub(crate) fn spares(&self, id: SessionId) -> bool {
        self.spared.iter().any(|(spared, _)| *spared == id)
    }

    /// The number of the takeover that follows `last`, by a write in `view`.
    pub(crate) fn next_number(last: Option<&Takeover>, view: View) -> TakeoverNumber {
        let start = TakeoverNumber { promotions: view.promotions, view: view.number, count: 0 };
        let latest = last.map_or(start, |last| last.number.max(start));
        TakeoverNumber { count: latest.count.saturating_add(1), ..latest }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencePolicy {
    pub revoked: Revocations,
    pub access: AccessEpoch,
    /// Raised by the operator, to let the clients that lost a fenced session connect afresh.
    pub unfence_requests: u64,
    pub takeover: Option<Takeover>,
}

impl FencePolicy {
    pub fn is_default(&self) -> bool {
        *self == FencePolicy::default()
    }

    pub fn merge(&mut self, other: &FencePolicy) {
        self.revoked.merge(&other.revoked);
        self.access = self.access.max(other.access);
        self.unfence_requests = self.unfence_requests.max(other.unfence_requests);
        if let Some(takeover) = other.takeover_after(self) {
            self.takeover = Some(takeover.clone());
        }
    }

    /// Whether merging `other` into this would change nothing.
    pub fn includes(&self, other: &FencePolicy) -> bool {
        let mut merged = self.clone();
        merged.merge(other);
        merged == *self
    }

    /// Who has written last, if any has since the volume became exclusive.
    pub fn writer(&self) -> Option<Writer> {
        self.takeover.as_ref().filter(|last| last.access == self.access).map(|last| last.writer)
    }

    /// Our takeover, if `other` has not got that far.
    pub(crate) fn takeover_after(&self, other: &FencePolicy) -> Option<&Takeover> {
        let theirs = other.takeover.as_ref().map(|last| last.number);
        self.takeover.as_ref().filter(|ours| Some(ours.number) > theirs)
    }

    /// The writer's sessionless connections from before this epoch are fenced.
    pub(crate) fn sessionless_floor(&self, writer: Writer) -> AccessEpoch {
        match &self.takeover {
            None => AccessEpoch::default(),
            Some(last) if last.writer == writer => last.sessionless_floor,
            Some(last) => last.access,
        }
    }
}

impl Validate for Revocations {
    fn validate(&self) -> Validity {
        let Revocations { below: _, except, names, detachments } = self;
        at_most(except.len().max(names.len()).max(detachments.len()), FENCE_ITEMS_MAX)
    }
}
