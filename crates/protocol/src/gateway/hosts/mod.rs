//! The hosts' connections: who each host is, and when each of its requests goes to the router.
//!
//! - `connection` takes one connection through its handshake, and its requests through admission.
//! - `grants` opens a grant's path, and takes its seat before the first write.
//! - `stamps` protects an anonymous connection's volume from the writes of hosts that have gone.
//! - `checks` finds out whether the host of a write that was held up still waits.
//! - `calls` has the gateway's own requests, and `running` those of the hosts.

mod calls;
mod checks;
mod connection;
mod grants;
mod running;
mod shared;
mod stamps;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::calls::Caller;
use self::connection::Connection;
use self::grants::Path;
use self::shared::Shared;
use super::interface::{ConnectionId, Demand, Handshake, HostEffect, HostEvent, Identity};
use super::router::RouterInput;
use super::{Failure, Outcome, Tag, VolumeAddress};
use crate::types::fence::{Authority, FenceChange, FencingToken, WriterStamp};
use crate::types::ids::GatewayId;
use crate::types::time::Instant;
use crate::util::tables::Map;

pub(super) struct Hosts {
    /// The driver bounds their number.
    connections: Map<ConnectionId, Connection>,
    shared: Shared,
}

impl Hosts {
    pub(super) fn new(gateway: GatewayId, seed: u64) -> Hosts {
        Hosts { connections: Map::default(), shared: Shared::new(gateway, seed) }
    }

    pub(super) fn handle(&mut self, now: Instant, id: ConnectionId, event: HostEvent) {
        match event {
            HostEvent::Connected(handshake) => self.connect(now, id, *handshake),
            HostEvent::Announced { demand, checks } => {
                if demand.writes && !self.connections[&id].has_written() {
                    self.finish_earlier_writes(id);
                }
                self.update(now, id, |it, shared| it.announce(now, shared, demand, checks));
            }
            HostEvent::Withdrawn => self.update(now, id, |it, shared| it.withdraw(now, shared)),
            HostEvent::Sent(tag, request, waited) => {
                self.update(now, id, |it, shared| it.send(now, shared, tag, request, waited));
            }
            HostEvent::Seen { check, is_there, checks } => {
                self.update(now, id, |it, shared| it.see(now, shared, check, is_there, checks));
            }
            HostEvent::Barred(failure) => self.connections[&id].barred = failure,
            HostEvent::Gone { answered } => self.disconnect(now, id, answered),
        }
    }

    /// Changes a connection, unless it has gone, and takes the steps that this has made possible.
    fn update(
        &mut self,
        now: Instant,
        id: ConnectionId,
        change: impl FnOnce(&mut Connection, &mut Shared),
    ) {
        if let Some(connection) = self.connections.get_mut(&id) {
            change(connection, &mut self.shared);
            connection.advance(now, &mut self.shared);
        }
    }

    fn connections_to(&self, address: VolumeAddress) -> impl Iterator<Item = &Connection> {
        let volume = self.shared.volumes.get(&address.volume);
        volume.into_iter().flat_map(|it| &it.connections).map(|id| &self.connections[id])
    }

    fn connect(&mut self, now: Instant, id: ConnectionId, handshake: Handshake) {
        let mut paths = self.connections_to(handshake.address).filter_map(Connection::path);
        let open_path = match handshake.identity {
            Identity::Process(grant) => paths.find_map(|path| path.of_process(grant)),
            _ => None,
        };
        self.shared.volumes.entry(handshake.address.volume).or_default().connections.insert(id);
        let connection = Connection::open(now, &mut self.shared, id, handshake, open_path);
        assert!(self.connections.insert(id, connection).is_none(), "a connection's id is reused");
    }

    fn disconnect(&mut self, now: Instant, id: ConnectionId, answered: bool) {
        let mut connection = self.connections.swap_remove(&id).expect("a connection goes once");
        let address = connection.link.address;
        connection.close(now, &mut self.shared);
        let others = &mut self.shared.volumes[&address.volume].connections;
        others.remove(&id);
        if others.is_empty() {
            self.shared.volumes.swap_remove(&address.volume);
        }
        if let Some((token, was_answered)) = connection.path().and_then(Path::to_leave) {
            self.leave(now, address, token, answered && was_answered);
        }
    }

    /// Tells the log that a path has ended, or leaves that to one of its remaining connections.
    fn leave(&mut self, now: Instant, address: VolumeAddress, token: FencingToken, answered: bool) {
        let is_heir = |it: &&Connection| it.path().is_some_and(|path| path.has(token.authority));
        let heir = self.connections_to(address).find(is_heir).map(|it| it.link.id);
        match heir.and_then(|id| self.connections[&id].path_mut()) {
            Some(path) => path.inherit(answered),
            None => {
                let (change, shared) = (FenceChange::Leave { token, answered }, &mut self.shared);
                shared.calls.enqueue(now, &mut shared.to_router, Caller::Nobody, address, change);
            }
        }
    }

    /// Makes a connection's first write wait for the volume's running writes, if the same host has
    /// another connection to it. The host may have reconnected while its old connection still looks
    /// alive here, and an old write must not be applied after a new one.
    fn finish_earlier_writes(&mut self, id: ConnectionId) {
        let link = self.connections[&id].link;
        let is_alike = |it: &Connection| it.link.attachment.host == link.attachment.host;
        if self.connections_to(link.address).any(|it| it.link.id != id && is_alike(it)) {
            self.shared.running.hold_back_writes(&mut self.shared.admission, link.address.volume);
        }
    }

    /// Takes the router's answer to a host's request or to one of the gateway's own.
    pub(super) fn finish(
        &mut self,
        now: Instant,
        tag: Tag,
        result: Result<Outcome, Failure>,
        peer_wait: Duration,
    ) {
        let Shared { calls, running, admission, to_router, .. } = &mut self.shared;
        let Some((caller, address)) = calls.finish(now, to_router, tag) else {
            let finished = running.finish(now, admission, tag, peer_wait);
            let is_unserved = matches!(result, Err(Failure::Unavailable)) && finished.was_awaited;
            let id = finished.connection;
            self.update(now, id, |it, shared| it.note_done(shared, tag, finished.writes));
            return self.shared.effects.push((id, HostEffect::Done { tag, result, is_unserved }));
        };
        match (caller, result) {
            (Caller::Opener(id, path, attachment), Ok(Outcome::Opened { grant, .. }))
                if !self.connections.contains_key(&id) =>
            {
                let (authority, stamp) = (Authority::Granted(grant, path), WriterStamp::default());
                self.leave(now, address, FencingToken { attachment, authority, stamp }, false);
            }
            (Caller::Opener(id, ..) | Caller::Connection(id), result) => {
                self.update(now, id, |it, shared| it.take_answer(now, shared, result));
            }
            (Caller::Nobody, _) => {}
        }
    }

    /// The router holds a write until its host has been checked, for a new `stamp` if one is given.
    pub(super) fn check(&mut self, now: Instant, tag: Tag, stamp: Option<WriterStamp>) {
        let id = self.shared.running.await_host(now, tag);
        match self.connections.contains_key(&id) {
            true => self.update(now, id, |it, shared| it.check(now, shared, tag, stamp)),
            false => self.shared.abandon(now, tag),
        }
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.shared.running.set_aside_writes_of_silent_hosts(now, &mut self.shared.admission);
        while let Some(id) = self.shared.pop_due(now) {
            self.update(now, id, |_, _| {});
        }
    }

    pub(super) fn admit_waiting(&mut self, now: Instant) {
        for (id, permit) in self.shared.admission.advance(now) {
            assert!(self.connections.contains_key(&id), "a connection has gone, and still waits");
            self.update(now, id, |it, _| it.take_permit(now, permit));
        }
    }

    pub(super) fn set_resuming(&mut self, is_resuming: bool) {
        self.shared.admission.set_resuming(is_resuming);
    }

    pub(super) fn stop(&mut self) {
        self.shared.is_stopping = true;
    }

    pub(super) fn is_admitted(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(Connection::is_admitted)
    }

    pub(super) fn is_overdue(&self, now: Instant, id: ConnectionId, demand: Demand) -> bool {
        let address = self.connections[&id].link.address;
        !self.shared.is_stopping && self.shared.admission.is_overdue(now, address, demand)
    }

    pub(super) fn has_writes_under_way(&self) -> bool {
        self.shared.running.has_writes()
    }

    pub(super) fn take_router_inputs(&mut self) -> std::vec::Drain<'_, RouterInput> {
        self.shared.to_router.drain(..)
    }

    pub(super) fn take_effects(&mut self) -> impl Iterator<Item = (ConnectionId, HostEffect)> {
        self.shared.effects.drain(..)
    }
}
