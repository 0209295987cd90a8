//! The policy and the tokens of format 12.

use serde::{Deserialize, Serialize};

use super::sessions::{SessionChange, validate_hosts};
pub use crate::types::fence::Connection;
use crate::types::fence::{Access, AccessEpoch, Attachment, NameHash, Revocations, WriterStamp};
use crate::types::ids::{GatewayId, Incarnation, VolumeId, newtype};
use crate::types::position::{Origin, View};
use crate::types::validate::{Validate, Validity};

#[derive(Deserialize)]
pub struct FencingToken {
    pub attachment: Attachment,
    pub host: Option<NameHash>,
    pub connection: Connection,
    pub stamp: WriterStamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionUpdate {
    pub origin: Origin,
    pub volume: VolumeId,
    pub number: SessionNumber,
    pub change: SessionChange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Fenced12")]
pub(crate) enum Fenced {
    Detached,
    Replaced,
    Reconnected,
}

newtype! {
    /// Counts the sessions of one run of a gateway.
    SessionNumber(u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionId {
    pub gateway: GatewayId,
    pub incarnation: Incarnation,
    pub number: SessionNumber,
}

impl SessionId {
    pub(super) fn of(origin: Origin, number: SessionNumber) -> SessionId {
        SessionId { gateway: origin.gateway, incarnation: origin.incarnation, number }
    }
}

impl AccessEpoch {
    pub(super) fn access(self) -> Access {
        if self.0.is_multiple_of(2) { Access::Shared } else { Access::Exclusive }
    }

    pub(super) fn first_exclusive_after(promotions: u32) -> AccessEpoch {
        AccessEpoch(u64::from(promotions.min(1 << 16)) << 44 | 1)
    }
}

/// Orders a volume's takeovers, across promotions too, by the view in which each write was made.
///
/// A survivor goes on in a later view than the uncommitted tail of a copy that it left behind,
/// which that copy commits if it is promoted. What is written after the promotion comes later than
/// both, however many views the survivor went through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TakeoverNumber {
    pub promotions: u32,
    pub view: u32,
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
        let start = TakeoverNumber { promotions: view.era.0, view: view.number, count: 0 };
        let latest = last.map_or(start, |last| last.number.max(start));
        TakeoverNumber { count: latest.count.saturating_add(1), ..latest }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "FencePolicy12")]
pub struct FencePolicy {
    pub revoked: Revocations,
    pub access: AccessEpoch,
    /// Raised by the operator, to let the clients that lost a fenced session connect afresh.
    pub unfence_requests: u64,
    pub takeover: Option<Takeover>,
}

impl FencePolicy {
    pub fn merge(&mut self, other: &FencePolicy) {
        self.revoked.merge(&other.revoked);
        self.access = self.access.max(other.access);
        self.unfence_requests = self.unfence_requests.max(other.unfence_requests);
        if let Some(takeover) = other.takeover_after(self) {
            self.takeover = Some(takeover.clone());
        }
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

impl Validate for FencePolicy {
    fn validate(&self) -> Validity {
        let mut lists = self.takeover.iter().flat_map(|it| [&it.spared, &it.fenced]);
        lists.try_for_each(|list| validate_hosts(list.iter().map(|(_, host)| host)))?;
        self.revoked.validate()
    }
}
