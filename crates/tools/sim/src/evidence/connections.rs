//! The hosts' connections to the one volume that is fenced, and what is known about each.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::fence::{
    self, Attachment, FencingToken, Revocations, TakeoverNumber,
};
use twinsite_protocol::types::ids::{GatewayId, VolumeId};

use super::Verb;
use crate::event_queue::{NEVER, Time};

pub(crate) struct Connections {
    /// The fenced volume. Only these connections write to it.
    pub(crate) volume: Option<VolumeId>,
    pub(crate) all: Vec<Connection>,
    /// The connection that each write came by.
    pub(crate) writes: BTreeMap<Tag, usize>,
    /// The time since when the current timeline is known to treat the volume as exclusive.
    pub(crate) exclusive_since: Time,
    /// Every attachment that the operator has ever ordered revoked.
    pub(crate) revoked: Revocations,
    pub(crate) unfence_ordered: bool,
}

/// One host's connection to the fenced volume. Each time is [`NEVER`] until its event has happened.
pub(crate) struct Connection {
    pub(crate) gateway: GatewayId,
    pub(crate) token: FencingToken,
    /// When its handshake began, and when that completed.
    pub(crate) requested: Time,
    pub(crate) opened: Time,
    /// When it ended, and whether its client ended it.
    pub(crate) ended: Time,
    pub(crate) by_client: bool,
    /// When the log was known to have recorded the connection's end. If its gateway died, this is
    /// the time of death.
    pub(crate) end_logged: Time,
    /// When its first write was acknowledged, counting only writes issued while the volume was
    /// exclusive.
    pub(crate) became_writer: Time,
    /// Whether a promotion has made it uncertain what the log knows of this connection.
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
    Detachment(Attachment),
    /// Another host took the volume over. The number is that of a takeover which includes this
    /// fence, if the manager is known to have learned of one.
    Takeover(Option<TakeoverNumber>),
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
    /// Returns the request that an ordinary client sends instead of `verb`. Such a client only
    /// reads the fenced volume.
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
