//! The hosts' connections to the one volume that is fenced, and what is known about each.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::fence::{self, AttachmentEpoch, FencingToken, Revocations};
use twinsite_protocol::types::ids::{GatewayId, VolumeId};

use super::Verb;
use crate::agenda::{NEVER, Time};

pub(crate) struct Connections {
    /// Only these connections write to it.
    pub(crate) volume: Option<VolumeId>,
    pub(crate) all: Vec<Connection>,
    /// The connection that each write came by.
    pub(crate) writes: BTreeMap<Tag, usize>,
    /// Since when the current history is known to treat the volume as exclusive.
    pub(crate) exclusive_since: Time,
    /// All that the operator has ever ordered revoked.
    pub(crate) revoked: Revocations,
    pub(crate) unfence_ordered: bool,
}

/// Each time is [`NEVER`] until that has happened.
pub(crate) struct Connection {
    pub(crate) gateway: GatewayId,
    pub(crate) token: FencingToken,
    /// When its handshake began, and when that completed.
    pub(crate) requested: Time,
    pub(crate) opened: Time,
    /// When it ended, and whether its client ended it.
    pub(crate) ended: Time,
    pub(crate) by_client: bool,
    /// When the log was known to have heard of its end. A gateway's death counts at once.
    pub(crate) end_logged: Time,
    /// When a write that was issued to the exclusive volume was first acknowledged.
    pub(crate) became_writer: Time,
    /// A promotion has made it uncertain what the log knows of it.
    pub(crate) in_doubt: bool,
    pub(crate) fence: Option<Fence>,
}

/// No write of the connection may take effect after `since`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fence {
    pub(crate) since: Time,
    pub(crate) cause: Cause,
}

#[derive(Clone, Copy, Debug, serde::Serialize)]
pub(crate) enum Cause {
    Detachment(AttachmentEpoch),
    /// With the number of a takeover that includes it, if the manager is known to have heard.
    Takeover(Option<fence::TakeoverNumber>),
    Reconnection,
}

impl Default for Connections {
    fn default() -> Connections {
        Connections {
            volume: None,
            all: Vec::new(),
            writes: BTreeMap::new(),
            exclusive_since: NEVER,
            revoked: Revocations::default(),
            unfence_ordered: false,
        }
    }
}

impl Connections {
    /// What any other client does, in place of `verb`.
    pub(crate) fn permitted(&self, volume: VolumeId, verb: Verb) -> Verb {
        if self.volume == Some(volume) { Verb::Read } else { verb }
    }

    pub(crate) fn of_write(&self, tag: Tag) -> Option<&Connection> {
        self.writes.get(&tag).map(|index| &self.all[*index])
    }

    /// The other connections through the same gateway as this one.
    pub(crate) fn siblings(&self, index: usize) -> impl Iterator<Item = &Connection> {
        let gateway = self.all[index].gateway;
        let others = self.all.iter().enumerate().filter(move |(other, _)| *other != index);
        others.map(|(_, it)| it).filter(move |it| it.gateway == gateway)
    }
}

impl Connection {
    pub(crate) fn new(gateway: GatewayId, token: FencingToken, now: Time) -> Connection {
        Connection {
            gateway,
            token,
            requested: now,
            opened: NEVER,
            ended: NEVER,
            by_client: false,
            end_logged: NEVER,
            became_writer: NEVER,
            in_doubt: false,
            fence: None,
        }
    }

    pub(crate) fn has_session(&self) -> bool {
        matches!(self.token.connection, fence::Connection::Session(_))
    }

    pub(crate) fn is_open(&self) -> bool {
        self.opened < NEVER && self.ended == NEVER
    }
}
