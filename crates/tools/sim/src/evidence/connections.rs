//! The guests that use the volumes, their connections, and what is known about each.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::{ConnectionId, Identity};
use twinsite_protocol::types::fence::{
    Attachment, AttachmentEpoch, GrantId, ProcessRecord, Revocations,
};
use twinsite_protocol::types::ids::{GatewayId, Site, VolumeId};

use super::Verb;
use crate::agenda::{NEVER, Time};
use crate::topology::site_of_gateway;

pub(crate) struct Connections {
    /// The one volume that guests take from each other. Ordinary clients only read it.
    pub(crate) volume: Option<VolumeId>,
    /// The seat that they all ask for, if it is a shared volume for good.
    pub(crate) seat: Option<String>,
    /// Since when the current history is known to let only one guest write to it.
    pub(crate) guarded_since: Time,
    /// Since when it is known to have revoked each attachment.
    pub(crate) detached: BTreeMap<AttachmentEpoch, Time>,
    /// All that the operator has ever ordered revoked.
    pub(crate) revoked: Revocations,
    pub(crate) guests: Vec<Guest>,
    /// Indexed by id.
    pub(crate) all: Vec<Connection>,
}

/// What has one grant, or else one anonymous connection. Each time is [`NEVER`] until that has happened.
pub(crate) struct Guest {
    pub(crate) gateway: GatewayId,
    pub(crate) volume: VolumeId,
    pub(crate) attachment: Attachment,
    /// What it will say in its next handshake.
    pub(crate) identity: Identity,
    /// Whether it has asked for a lock.
    pub(crate) locks: bool,
    /// Whether its claim displaces a holder that is connected.
    pub(crate) seizes: bool,
    /// When its first handshake began, and when one first succeeded.
    pub(crate) started: Time,
    pub(crate) accepted: Time,
    /// When it got its grant, if the manager had vouched for its first handshake.
    pub(crate) granted_late: Option<Time>,
    /// When a write that was issued to the guarded volume was first acknowledged.
    pub(crate) became_writer: Time,
    pub(crate) replaced: Option<Fence>,
    /// When a promotion that lost writes has ended it.
    pub(crate) outdated: Time,
}

pub(crate) struct Connection {
    pub(crate) id: ConnectionId,
    pub(crate) guest: usize,
    /// When its handshake began, when that succeeded, and when its host stopped using it.
    pub(crate) requested: Time,
    pub(crate) opened: Time,
    pub(crate) ended: Time,
    /// When its guest had shown its grant on a newer connection, by which it has since written.
    pub(crate) superseded: Time,
    /// The last fence that the manager had heard of, if that has vouched for it. It then counts as opened
    /// only at its first success.
    pub(crate) voucher: Option<GrantId>,
}

/// No write of the connection may take effect after `since`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fence {
    pub(crate) since: Time,
    pub(crate) cause: Cause,
}

#[derive(Clone, Copy, Debug, serde::Serialize)]
pub(crate) enum Cause {
    Detachment,
    Promotion,
    Takeover,
    Claim,
    Reconnection,
}

impl Default for Connections {
    fn default() -> Connections {
        Connections {
            volume: None,
            seat: None,
            guarded_since: NEVER,
            detached: BTreeMap::new(),
            revoked: Revocations::default(),
            guests: Vec::new(),
            all: Vec::new(),
        }
    }
}

impl Connections {
    /// What an ordinary client does, in place of `verb`.
    pub(crate) fn permitted(&self, volume: VolumeId, verb: Verb) -> Verb {
        if self.volume == Some(volume) { Verb::Read } else { verb }
    }

    pub(crate) fn add_guest(
        &mut self,
        (gateway, volume): (GatewayId, VolumeId),
        attachment: Attachment,
        identity: Identity,
    ) -> usize {
        let [started, accepted, became_writer, outdated] = [NEVER; 4];
        self.guests.push(Guest {
            gateway,
            volume,
            attachment,
            locks: matches!(identity, Identity::Claim { terms, .. } if terms.locks),
            seizes: matches!(identity, Identity::Claim { terms, .. } if !terms.kind.is_handover()),
            identity,
            started,
            accepted,
            granted_late: None,
            became_writer,
            replaced: None,
            outdated,
        });
        self.guests.len() - 1
    }

    pub(crate) fn get(&self, id: ConnectionId) -> &Connection {
        &self.all[id.0 as usize]
    }

    pub(crate) fn get_mut(&mut self, id: ConnectionId) -> &mut Connection {
        &mut self.all[id.0 as usize]
    }

    pub(crate) fn guest(&self, id: ConnectionId) -> &Guest {
        &self.guests[self.get(id).guest]
    }

    pub(crate) fn guest_mut(&mut self, id: ConnectionId) -> &mut Guest {
        &mut self.guests[self.all[id.0 as usize].guest]
    }

    /// An anonymous guest that has never been served is no older than one that reconnects.
    pub(crate) fn note_greeting(&mut self, id: ConnectionId, now: Time) {
        if self.get(id).voucher.is_none() {
            self.note_service(id, now);
        } else if !self.guest(id).is_anonymous() {
            self.guest_mut(id).accepted = self.guest(id).accepted.min(now);
        }
    }

    pub(crate) fn note_service(&mut self, id: ConnectionId, now: Time) {
        self.get_mut(id).opened = self.get(id).opened.min(now);
        self.guest_mut(id).accepted = self.guest(id).accepted.min(now);
    }

    /// The connections that their hosts still use, the oldest first.
    pub(crate) fn in_use(&self) -> impl DoubleEndedIterator<Item = &Connection> {
        self.all.iter().filter(|it| it.ended == NEVER)
    }

    /// The earliest reason why the connection may no longer read, or write if it `writes`.
    pub(crate) fn fence(&self, id: ConnectionId, writes: bool) -> Option<Fence> {
        let guest = self.guest(id);
        let detached = guest.attachment.epoch().and_then(|epoch| self.detached.get(&epoch));
        let fences = [
            detached.map(|since| Fence { since: *since, cause: Cause::Detachment }),
            Some(Fence { since: guest.outdated, cause: Cause::Promotion }),
            Some(Fence { since: self.get(id).superseded, cause: Cause::Reconnection }),
            guest.replaced,
        ];
        let applies =
            |it: &Fence| writes || matches!(it.cause, Cause::Detachment | Cause::Promotion);
        fences
            .into_iter()
            .flatten()
            .filter(|it| it.since < NEVER && applies(it))
            .min_by_key(|it| it.since)
    }
}

impl Guest {
    pub(crate) fn is_ordinary_process(&self) -> bool {
        let is_process =
            matches!(self.identity, Identity::NewProcess { .. } | Identity::Process { .. });
        is_process && self.attachment.epoch().is_none()
    }

    pub(crate) fn is_anonymous(&self) -> bool {
        self.identity == Identity::Anonymous
    }

    /// A registered host has paths through both sites' gateways, and is itself at one.
    pub(crate) fn site(&self) -> Site {
        match self.identity {
            Identity::Host { attached, .. } => attached.site,
            _ => site_of_gateway(self.gateway),
        }
    }

    /// Which registered host it is a path of, and the serial of that one's attachment.
    pub(crate) fn registered(&self) -> Option<(u8, AttachmentEpoch)> {
        let Identity::Host { attached, host_id, .. } = self.identity else { return None };
        Some((host_id[0], attached.serial))
    }

    /// Whether the manager had heard of `other`, or of a newer holder, when it vouched for this guest.
    pub(crate) fn was_vouched_after(&self, other: &Guest) -> bool {
        let Identity::Process { record, .. } = self.identity else { return false };
        match other.identity {
            Identity::Process { record: ProcessRecord { grant, .. }, .. }
            | Identity::Token { grant, .. } => {
                record.born.is_some_and(|it| it.number >= grant.id.number)
            }
            _ => false,
        }
    }

    pub(crate) fn has_claimed(&self) -> bool {
        matches!(self.identity, Identity::Claim { .. } | Identity::Token { .. })
    }
}
