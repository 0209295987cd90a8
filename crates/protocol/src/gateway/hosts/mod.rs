//! The hosts' connections: who each host is, and when each of its requests goes to the router.
//!
//! - `handshakes` gets each connection its token by a `greeting`, and `paths` orders those of one grant.
//! - `connection` takes its requests through admission.
//! - `grantee` records a process's grant, and takes the seat before the first write.
//! - `presence` waits for a seat's occupant to leave, and answers for the occupants that are here.
//! - `musters` shows the log who has outlasted the loss of a site.
//! - `backlog` sees to it that a write which waits here does not change who wins a seat.
//! - `registered` gives the writes of a registered host their marks, and `aborts` the old ones to those that have waited.
//! - `stamps` keeps out the late writes of hosts that have no seat.
//! - `repeats` sees to it that the log would recognise a write which its host sends again.
//! - `checks` finds out whether the host of a write that was held up still waits.
//! - `calls` has the gateway's own requests, and `running` those of the hosts.

mod aborts;
mod backlog;
mod calls;
mod checks;
mod connection;
mod grantee;
mod greeting;
mod handshakes;
mod musters;
mod paths;
mod presence;
mod registered;
mod repeats;
mod running;
mod shared;
mod stamps;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::calls::{Call, Question};
use self::connection::Connection;
use self::greeting::{Attempt, Greeting};
use self::paths::Turn;
use self::presence::StandIn;
use self::shared::Shared;
use super::admission::{Admission, Permit};
use super::interface::{ConnectionId, Demand, FormerPaths, HostEffect, HostEvent};
use super::router::{Cover, RouterInput};
use super::{Tag, VolumeAddress};
use crate::mutants::{self, Mutant};
use crate::types::fence::{Authority, FenceChange, FencingToken, Grant, GrantId, WriterStamp};
use crate::types::ids::{GroupId, ShardIndex, Site, VolumeId};
use crate::types::outcome::{Description, Failure, Outcome};
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::tables::Map;

/// What the router holds a write for.
#[derive(Clone, Copy)]
pub(super) enum Need {
    /// Proof that its host still waits.
    Check,
    /// The same, from after the gateway has heard of this stamp.
    Stamp(WriterStamp),
    Seat,
}

/// The driver bounds the number of connections.
pub(super) struct Hosts {
    greetings: Map<ConnectionId, Greeting>,
    connections: Map<ConnectionId, Connection>,
    stand_ins: Map<ConnectionId, StandIn>,
    musters: Map<VolumeId, musters::Muster>,
    shared: Shared,
    /// It is empty between turns, and is kept for its capacity.
    permits: Vec<(ConnectionId, Permit)>,
}

fn description(outcome: Outcome) -> Description {
    match outcome {
        Outcome::Described(description) => description,
        other => unreachable!("the router has let {other:?} pass for a description"),
    }
}

impl Hosts {
    pub(super) fn new(seed: u64, site: Site, admission: Admission) -> Hosts {
        let (greetings, connections, stand_ins, permits) = Default::default();
        Hosts {
            greetings,
            connections,
            stand_ins,
            musters: Map::default(),
            shared: Shared::new(seed, site, admission),
            permits,
        }
    }

    pub(super) fn handle(&mut self, now: Instant, id: ConnectionId, event: HostEvent) {
        match event {
            HostEvent::Connected(handshake) => self.connect(now, id, *handshake),
            HostEvent::ReadsSnapshotOf(volume) => self.update(now, id, |it, shared| {
                shared.admission.open_image(it.link.address.volume, volume);
            }),
            HostEvent::Follows(paths) => self.update(now, id, |it, shared| {
                let token = it.token();
                let host = it.host.as_mut().expect("only a registered host has paths");
                host.follow(shared, token, paths);
            }),
            HostEvent::Announced { demand, checks } => {
                if demand.writes && !self.connections[&id].has_written() {
                    self.finish_earlier_writes(id);
                }
                self.update(now, id, |it, shared| it.announce(now, shared, demand, checks));
                if !self.greetings.is_empty() {
                    self.retry(now, id);
                }
            }
            HostEvent::Withdrawn => self.update(now, id, |it, shared| it.withdraw(now, shared)),
            HostEvent::Fetching(tag) => self.update(now, id, |it, shared| it.fetch(shared, tag)),
            HostEvent::Unfetched(tag) => {
                self.update(now, id, |it, shared| it.drop_fetch(now, shared, tag));
            }
            HostEvent::Sent(tag, request, waited) => {
                self.update(now, id, |it, shared| it.send(now, shared, tag, request, waited));
            }
            HostEvent::Seen { check, is_there, checks } => {
                self.update(now, id, |it, shared| it.see(now, shared, check, is_there, checks));
            }
            HostEvent::Recorded(kept) if self.greetings.contains_key(&id) => {
                self.take_record(now, id, kept);
            }
            HostEvent::Recorded(Some(record))
                if self
                    .connections
                    .get(&id)
                    .is_some_and(|it| it.has_other_grant_than(record.grant)) =>
            {
                self.reopen(now, id, record);
            }
            HostEvent::Recorded(kept) => {
                self.update(now, id, |it, shared| it.note_recorded(shared, kept.is_some()));
            }
            HostEvent::Vouched(voucher) => self.take_voucher(now, id, voucher),
            HostEvent::Barred(failure) => self.update(now, id, |it, _| it.barred = failure),
            HostEvent::Unread { of, at_most } => self.take_unread(now, id, of, at_most),
            HostEvent::Settled => self.settle(now, id),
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
            crate::util::prefetch::prefetch(connection);
            change(connection, &mut self.shared);
            connection.advance(now, &mut self.shared);
        }
    }

    fn add(&mut self, connection: Connection) {
        let link = connection.link;
        self.shared.volumes.entry(link.address.volume).or_default().connections.insert(link.id);
        self.connections.insert(link.id, connection);
    }

    fn disconnect(&mut self, now: Instant, id: ConnectionId, answered: bool) {
        self.shared.cancel_questions(id);
        self.stand_ins.swap_remove(&id);
        match self.greetings.get_mut(&id) {
            Some(greeting)
                if matches!(
                    greeting.attempt,
                    Attempt::Draining(..) | Attempt::Asking | Attempt::Dating
                ) =>
            {
                greeting.has_gone = true;
            }
            Some(_) => _ = self.remove_greeting(now, id),
            None => {}
        }
        let Some(connection) = self.connections.swap_remove(&id) else { return };
        let (address, has_left) = (connection.link.address, connection.has_left);
        let is_lost = !answered && connection.has_written();
        let path = connection.close(now, &mut self.shared);
        let others = &mut self.shared.volumes[&address.volume].connections;
        others.remove(&id);
        if others.is_empty() {
            self.shared.volumes.swap_remove(&address.volume);
            self.shared.admission.close_image(address.volume);
        }
        if !has_left {
            self.leave(now, address, path, answered);
        }
        if is_lost && self.shared.paths.is_open(address.volume, path.0) {
            self.note_loss(id, address, path.0);
        }
    }

    /// Otherwise the log would take the host's next write of the same bytes for a repeat. Any volume may
    /// have become shared unnoticed.
    fn settle(&mut self, now: Instant, id: ConnectionId) {
        assert!(self.shared.is_stopping, "a path is left although it may still write");
        // The gateway's own connection for a guest shares its path, and has no host that could read a reply.
        let others = self.sharing_path_with(id).into_iter();
        let unwritten = Vec::from_iter(others.filter(|it| !self.connections[it].has_written()));
        for id in unwritten.into_iter().chain([id]) {
            if let Some(connection) = self.connections.get_mut(&id)
                && !std::mem::replace(&mut connection.has_left, true)
            {
                let (address, path) =
                    (connection.link.address, (connection.token(), connection.has_written()));
                self.leave(now, address, path, true);
            }
        }
    }

    /// Tells the log that a path has ended, if this was its last connection. A gateway that stops ends
    /// no path, because its guests still run and keep their locks. It only has their writes forgotten.
    fn leave(
        &mut self,
        now: Instant,
        address: VolumeAddress,
        (token, is_noted): (FencingToken, bool),
        answered: bool,
    ) {
        let Authority::Granted { seat, grant: number, path } = token.authority else { return };
        let grant = Grant { volume: address.volume, id: GrantId { era: token.era, number } };
        if let Some(ended) = self.shared.paths.close((grant, path), answered, is_noted) {
            let paths::Ended { path, was_answered, oldest } = ended;
            let oldest = if self.shared.is_stopping { path.next() } else { oldest };
            let authority = Authority::Granted { seat, grant: number, path };
            let token = FencingToken { authority, ..token };
            let change = Box::new(FenceChange::Leave { token, was_answered, oldest });
            self.shared.paths.enqueue(now, grant, Turn::Leave(address, change));
        }
        self.take_turn(now, grant);
    }

    /// Makes a connection's first write wait for the volume's running writes, if the same host has
    /// another connection to it. The host may have reconnected while its old connection still looks
    /// alive here, and an old write must not be applied after a new one.
    fn finish_earlier_writes(&mut self, id: ConnectionId) {
        let link = self.connections[&id].link;
        let is_alike =
            |it: &ConnectionId| self.connections[it].link.certified_host == link.certified_host;
        let mut connections = self.shared.volumes[&link.address.volume].connections.iter();
        if connections.any(|it| *it != id && is_alike(it)) {
            self.shared.running.hold_back_writes(&mut self.shared.admission, link.address.volume);
        }
    }

    /// Takes the router's answer to a host's request or to one of the gateway's own.
    pub(super) fn finish(
        &mut self,
        now: Instant,
        tag: Tag,
        mut result: Result<Outcome, Failure>,
        peer_wait: Duration,
    ) {
        if let Some(Call { asker, turn_of, answers_for }) = self.shared.calls.finish(tag) {
            answers_for.iter().for_each(|grant| _ = self.shared.roll_calls.remove(grant));
            // Only a log of version 20 answers so, and no older request can say that it has waited.
            if let Err(Failure::Occupied(_)) = result {
                self.set_version(Version::TAGGED);
            }
            match asker {
                Some((id, Question::Handshake)) => self.take_shards_answer(now, id, result),
                Some((id, Question::Replies)) => self.end_round(now, id, result),
                Some((id, question)) => {
                    if let (Question::FirstUse, Ok(Outcome::Described(it))) =
                        (question, &mut result)
                    {
                        it.now = self.earlier_first_use(now, id).unwrap_or(it.now);
                    }
                    self.update(now, id, |it, shared| {
                        it.take_answer(now, shared, question, result)
                    });
                }
                None => {
                    let failure = result.err();
                    self.shared.end_last_word(now, tag, failure);
                    self.end_report(now, tag, failure)
                }
            }
            if let Some(grant) = turn_of {
                self.shared.paths.end_turn(grant);
                self.take_turn(now, grant);
            }
            return;
        }
        let peer_wait = result.is_ok().then_some(peer_wait);
        let finished = self.shared.running.finish(now, &mut self.shared.admission, tag, peer_wait);
        // The manager may be out of reach, and only a log that has entries of version 21 answers so.
        if let Err(Failure::Unsettled(_)) = result {
            self.set_version(Version::FACTS);
        }
        if result.is_ok() && !finished.may_succeed {
            result = Err(Failure::Bounced);
        }
        if matches!(result, Err(Failure::InDoubt)) && mutants::active(Mutant::AcknowledgeDoubt) {
            result = Ok(Outcome::Written);
        }
        let failure = result.as_ref().err().map(|it| finished.refusal.unwrap_or(*it));
        let result = result.map_err(|failure| {
            if let Some(connection) = self.connections.get_mut(&finished.connection) {
                connection.note_failure(now, &mut self.shared, tag, failure);
            }
            finished.refusal.unwrap_or(if failure.is_bounce() { Failure::Bounced } else { failure })
        });
        let is_unserved = matches!(result, Err(Failure::Unavailable)) && finished.was_awaited;
        let (id, mut is_round_due) = (finished.connection, false);
        self.update(now, id, |it, shared| {
            if finished.writes && result.is_ok() {
                it.note_landed(now, shared);
            }
            if finished.writes {
                it.end_write(now, shared, tag, failure);
                let was_judged = matches!(result, Ok(_) | Err(Failure::InDoubt));
                it.replies.note_reply(now, finished.date, result.is_ok(), was_judged);
                is_round_due = was_judged
                    && it.path_with_kept_writes().is_some()
                    && shared.in_force >= Version::TAGGED
                    && it.replies.take_due_round();
            }
            it.note_done(shared, tag, finished.writes);
        });
        self.shared.effects.push((id, HostEffect::Done { tag, result, is_unserved }));
        if is_round_due {
            self.count_unread(id);
        }
    }

    /// The driver announces a first write only after the queues of older connections, which a limit can make
    /// long. What their hosts have sent meanwhile is no backlog, and must count as later than that first use.
    fn earlier_first_use(&self, now: Instant, id: ConnectionId) -> Option<Index> {
        let newcomer = self.connections.get(&id)?;
        let mut others = self.shared.volumes[&newcomer.link.address.volume].connections.iter();
        others.find_map(|it| newcomer.date_if_outrun_by(now, &self.connections[it]))
    }

    pub(super) fn note_commit(&mut self, tag: Tag, at: Index) {
        let id = self.shared.running.connection_of(tag);
        let host = id.and_then(|id| self.connections.get_mut(&id)?.host.as_deref_mut());
        host.into_iter().for_each(|it| it.hear(at));
    }

    /// The router holds a write until it has what it needs.
    pub(super) fn hold(&mut self, now: Instant, tag: Tag, need: Need) {
        let id = self.shared.running.await_host(now, tag);
        self.go_on(now, id, tag, need);
    }

    fn go_on(&mut self, now: Instant, id: ConnectionId, tag: Tag, need: Need) {
        match self.connections.get(&id) {
            Some(it) if self.shared.losses.hold(it.path(), tag, need) => {}
            Some(_) => self.update(now, id, |it, shared| it.hold(now, shared, tag, need)),
            None => self.shared.abandon(now, tag),
        }
    }

    pub(super) fn check_cover(&mut self, tag: Tag, cover: Box<Cover>) {
        match self.shared.running.connection_of(tag).and_then(|id| self.connections.get_mut(&id)) {
            Some(it) if it.host.is_none() => it.check_cover(&mut self.shared, cover),
            _ => self.shared.to_router.push(RouterInput::CoverChecked(cover, false)),
        }
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.shared.running.set_aside_writes_of_silent_hosts(now, &mut self.shared.admission);
        self.shared.admission.tick(now);
        self.musters.retain(|_, it| now < it.until);
        self.shared.repeat_last_words();
        self.shared.silences.tick(now);
        if std::mem::take(&mut self.shared.may_have_lapsed_paths) {
            self.connections.values_mut().for_each(|it| it.report_lapse(&mut self.shared));
        }
        while let Some(id) = self.shared.pop_due(now) {
            self.wake_greeting(now, id);
            self.update(now, id, |_, _| {});
        }
    }

    pub(super) fn admit_waiting(&mut self, now: Instant) {
        self.report_losses();
        while let Some(id) = self.shared.windows.pop_woken() {
            self.update(now, id, |_, _| {});
        }
        let mut permits = std::mem::take(&mut self.permits);
        self.shared.admission.advance(now, &mut permits);
        for (id, permit) in permits.drain(..) {
            assert!(self.connections.contains_key(&id), "a connection has gone, and still waits");
            self.update(now, id, |it, _| it.take_permit(now, permit));
        }
        self.permits = permits;
    }

    pub(super) fn note_lapse(&mut self, now: Instant, shard: (GroupId, ShardIndex)) {
        // Before that, no word of an abort renews the marks, so an old one may cost a later write an error.
        if self.shared.in_force >= Version::FACTS {
            self.shared.last_doubt = now;
        }
        *self.shared.lapses.entry(shard).or_default() += 1;
        self.shared.may_have_lapsed_paths = true;
    }

    /// A shard may have shown a newer version than the manager has told the driver of.
    pub(super) fn set_version(&mut self, in_force: Version) {
        self.shared.may_have_lapsed_paths |= in_force > self.shared.in_force;
        self.shared.in_force = self.shared.in_force.max(in_force);
    }

    pub(super) fn set_resuming(&mut self, is_resuming: bool) {
        self.shared.admission.set_resuming(is_resuming);
    }

    pub(super) fn admission(&mut self) -> &mut Admission {
        &mut self.shared.admission
    }

    pub(super) fn stop(&mut self) {
        self.shared.is_stopping = true;
    }

    pub(super) fn is_admitted(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(Connection::is_admitted)
    }

    pub(super) fn paths_of(&self, id: ConnectionId) -> FormerPaths {
        let paths = |it: &Connection| Some(it.host.as_ref()?.paths(it.token()));
        self.connections.get(&id).and_then(paths).unwrap_or_default()
    }

    pub(super) fn is_overdue(&self, now: Instant, id: ConnectionId, demand: Demand) -> bool {
        let link = self.connections.get(&id).map(|it| it.link);
        let link = link.or_else(|| Some(self.greetings.get(&id)?.link));
        !self.shared.is_stopping
            && link.is_some_and(|it| self.shared.admission.is_overdue(now, it.address, demand))
    }

    pub(super) fn has_writes_under_way(&self) -> bool {
        self.shared.running.has_writes()
    }

    pub(super) fn has_calls_under_way(&self) -> bool {
        !self.shared.calls.is_empty()
    }

    pub(super) fn take_router_inputs(&mut self) -> std::vec::Drain<'_, RouterInput> {
        self.shared.to_router.drain(..)
    }

    pub(super) fn take_effects(&mut self) -> impl Iterator<Item = (ConnectionId, HostEffect)> {
        self.shared.effects.drain(..)
    }
}
