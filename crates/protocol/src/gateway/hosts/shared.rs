//! The state that all of a gateway's connections share.

use std::collections::BTreeSet;

use super::calls::{Caller, Calls};
use super::running::Running;
use crate::gateway::admission::Admission;
use crate::gateway::interface::{CheckId, ConnectionId, HostEffect, Proof};
use crate::gateway::router::{Command, RouterInput};
use crate::gateway::{Tag, VolumeAddress};
use crate::types::fence::{Attachment, WriterStamp};
use crate::types::ids::{GatewayId, VolumeId};
use crate::types::time::Instant;
use crate::util::rng::Rng;
use crate::util::tables::Map;

/// What never changes about a connection.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub(super) id: ConnectionId,
    pub(super) address: VolumeAddress,
    pub(super) attachment: Attachment,
}

/// A volume that has connections.
#[derive(Default)]
pub(super) struct OpenVolume {
    pub(super) connections: BTreeSet<ConnectionId>,
    /// The stamp that the gateway has last heard of.
    pub(super) stamp: WriterStamp,
}

pub(super) struct Shared {
    pub(super) gateway: GatewayId,
    pub(super) rng: Rng,
    pub(super) volumes: Map<VolumeId, OpenVolume>,
    pub(super) admission: Admission,
    pub(super) running: Running,
    pub(super) calls: Calls,
    /// Whether requests are now neither begun nor answered. Their hosts will send them again.
    pub(super) is_stopping: bool,
    /// When each connection that sits out a wait is to be looked at again.
    alarms: BTreeSet<(Instant, ConnectionId)>,
    last_check: CheckId,
    pub(super) to_router: Vec<RouterInput>,
    pub(super) effects: Vec<(ConnectionId, HostEffect)>,
}

impl Shared {
    pub(super) fn new(gateway: GatewayId, seed: u64) -> Shared {
        Shared {
            gateway,
            rng: Rng::new(seed),
            volumes: Map::default(),
            admission: Admission::default(),
            running: Running::default(),
            calls: Calls::default(),
            is_stopping: false,
            alarms: BTreeSet::new(),
            last_check: CheckId(0),
            to_router: Vec::new(),
            effects: Vec::new(),
        }
    }

    pub(super) fn newest_stamp(&mut self, link: Link) -> &mut WriterStamp {
        &mut self.volumes[&link.address.volume].stamp
    }

    /// Asks the shard something for a connection, which has one such question open at a time.
    pub(super) fn call(&mut self, link: Link, command: Command) {
        self.calls.start(&mut self.to_router, Caller::Connection(link.id), link.address, command);
    }

    pub(super) fn ask_for_check(&mut self, link: Link, proof: Proof) -> CheckId {
        self.last_check.0 += 1;
        self.effects.push((link.id, HostEffect::Check(self.last_check, proof)));
        self.last_check
    }

    /// Lets a write go on whose host has passed a check, for a new `stamp` if one is given.
    pub(super) fn resume(&mut self, tag: Tag, stamp: Option<WriterStamp>) {
        self.running.resume(&mut self.admission, tag);
        self.to_router.push(match stamp {
            Some(stamp) => RouterInput::Confirmed(tag, stamp),
            None => RouterInput::HostChecked(tag),
        });
    }

    pub(super) fn abandon(&mut self, now: Instant, tag: Tag) {
        self.running.note_left(now, tag);
        self.to_router.push(RouterInput::Abandon(tag));
    }

    pub(super) fn wake_at(&mut self, at: Instant, link: Link) {
        self.alarms.insert((at, link.id));
    }

    pub(super) fn pop_due(&mut self, now: Instant) -> Option<ConnectionId> {
        self.alarms.first().filter(|(at, _)| *at <= now)?;
        self.alarms.pop_first().map(|(_, id)| id)
    }
}
